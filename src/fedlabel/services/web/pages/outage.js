// Finds the cause when no replica completes a request.

import { callAnyReplica, sleep } from "./api.js";

const DIAGNOSIS_INTERVAL_MS = 3000;
const DIAGNOSIS_TIMEOUT_MS = 5000;
const UNREACHABLE_WARNING =
  "No server answers. If the servers are stopped, rounds wait, saved data is kept, and sites that " +
  "are running keep labeling. Check this device's network connection, and then start the servers.";
const SLOW_WARNING =
  "The servers and their store are up, but the response is late. Requests are retried. " +
  "Check the servers' load and logs if this persists.";

async function diagnoseOutage() {
  try {
    const { warnings, nodes } = await callAnyReplica("/health/nodes", DIAGNOSIS_TIMEOUT_MS);
    return { warnings: warnings.length ? warnings : [SLOW_WARNING], nodes };
  } catch {
    return { warnings: [UNREACHABLE_WARNING], nodes: [] };
  }
}

/** Return `request`. While it is overdue, call `showOutage({ warnings, nodes })` repeatedly. */
export function watchRequest(request, showOutage) {
  let isPending = true;
  const runDiagnoses = async () => {
    await sleep(DIAGNOSIS_INTERVAL_MS);
    const diagnosis = isPending && (await diagnoseOutage());
    if (!isPending) return;
    showOutage(diagnosis);
    runDiagnoses();
  };
  runDiagnoses();
  return request.finally(() => (isPending = false));
}
