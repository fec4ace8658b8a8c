// The sign-in form and the header that all pages share.

import { ApiError, callApi, storage } from "./api.js";
import { createBadge, createElement, createNote } from "./dom.js";
import { watchRequest } from "./outage.js";
import { createSingleSignOnControls, isSingleSignOn, requireProviderLogin } from "./single-sign-on.js";

const SIGN_OUT_TIMEOUT_MS = 4000;
const TOKEN_PATTERN = /^[\w.~+/=-]+$/;

const ticker = new Worker("ticker.js");

/** Resolve at the next polling time, also in a background tab. */
export const waitForTick = () =>
  new Promise((resolve) => ticker.addEventListener("message", resolve, { once: true }));

function createSignInForm(roles, tokenName) {
  const input = createElement("input", {
    id: "token",
    type: "password",
    required: true,
    autocomplete: "current-password",
  });
  const message = createElement("p", { className: "error", role: "alert" });
  const form = createElement(
    "form",
    { className: "card sign-in" },
    createElement("h1", {}, "Sign in"),
    createElement("label", { htmlFor: "token" }, tokenName),
    input,
    createElement("button", { className: "primary" }, "Sign in"),
    message,
    createNote("The token is kept until you close this tab."),
  );
  const showError = (error) => (message.textContent = `Sign-in failed: ${error.message}.`);
  createSingleSignOnControls(roles, showError).then((controls) => {
    form.querySelector("h1").after(...controls);
    if (controls.length) input.nextSibling.className = "";
  }, showError);
  return { form, input, message };
}

async function fetchSession(roles) {
  if (!TOKEN_PATTERN.test(storage.get("token"))) throw new ApiError(401, "this is not a token");
  const session = await callApi("GET", "/v1/session");
  if (roles.includes(session.role)) return session;
  throw new ApiError(403, `this page is for an ${roles.join(" or ")}, not an ${session.role}`);
}

/** A page for another role drops the token, but keeps the data in case its owner signs in again. */
function clearForeignData(session) {
  if (storage.get("session")?.name === session.name) return;
  const token = storage.get("token");
  storage.clear();
  storage.set("token", token);
}

async function signIn(roles, tokenName) {
  const { form, input, message } = createSignInForm(roles, tokenName);
  form.addEventListener("submit", (event) => event.preventDefault());
  message.textContent = storage.get("signOutReason");
  const showOutage = ({ warnings }) => (message.textContent = warnings.join(" "));
  for (;;) {
    if (storage.get("token") !== null) {
      try {
        const session = await watchRequest(fetchSession(roles), showOutage);
        clearForeignData(session);
        storage.set("session", session);
        form.remove();
        return session;
      } catch (error) {
        message.textContent = `Sign-in failed: ${error.message}.`;
        storage.set("token", null);
      }
    }
    document.body.append(form);
    input.focus();
    input.select();
    await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
    storage.set("token", input.value.trim());
  }
}

function describeRejection({ message }) {
  if (isSingleSignOn(storage.get("session"))) return "Your session has ended.";
  const cause = / expired at /.test(message) ? "has expired" : "was revoked";
  return `Your token ${cause}. Ask your operator for a new one.`;
}

/**
 * Erase the token and all data of the session, and return to the sign-in form. The entries of
 * `getUnsavedData()` are kept for the next sign-in under the same name.
 */
function endSession(reason = null, getUnsavedData = () => null) {
  document.querySelector("main").hidden = true;
  // Running requests can write to the storage until the page is unloaded.
  addEventListener("pagehide", () => {
    const [{ name }, unsavedData] = [storage.get("session"), getUnsavedData()];
    storage.clear();
    if (unsavedData) {
      for (const entry of Object.entries({ ...unsavedData, session: { name } })) storage.set(...entry);
      reason += ` Sign in as ${name} in this tab to save your last answer.`;
    }
    storage.set("signOutReason", reason);
  });
  window.onbeforeunload = null;
  location.reload();
}

/** The tab erases the token anyway, so an outage does not prevent signing out. */
async function revokeSession() {
  const hasProvider = isSingleSignOn(storage.get("session"));
  if (hasProvider) requireProviderLogin();
  const signal = AbortSignal.timeout(hasProvider ? SIGN_OUT_TIMEOUT_MS : SIGN_OUT_TIMEOUT_MS / 4);
  const request = callApi("POST", "/v1/sign-out", { signal, timeoutMs: SIGN_OUT_TIMEOUT_MS / 2 });
  await request.catch(() => {});
}

async function signOut(confirmSignOut, handleRejection) {
  storage.set("isSigningOut", true);
  document.querySelector("main").hidden = true;
  const text = "Signing out as soon as your last answer is saved. Leave this tab open.";
  document.body.append(createElement("p", { className: "card sign-in", role: "status" }, text));
  if (await confirmSignOut()) {
    removeEventListener("unauthorized", handleRejection);
    await revokeSession();
    return endSession();
  }
  storage.set("isSigningOut", false);
  storage.set("isStopped", true);
  window.onbeforeunload = null;
  location.reload();
}

/** Detect a revocation on a page that sends no other request. */
async function pollSession() {
  for (;;) {
    await waitForTick();
    storage.set("session", await callApi("GET", "/v1/session"));
  }
}

/**
 * Resolve with the session, and show the page, once a token with one of `roles` is known.
 * Signing out waits for `confirmSignOut()`, and is cancelled if that resolves with false.
 * `getUnsavedData` is as in `endSession`, and applies if the server rejects the token.
 */
export async function startSession(roles, tokenName, confirmSignOut = () => true, getUnsavedData) {
  // Browsers refuse a service worker if the certificate is untrusted. Only reloads depend on it.
  navigator.serviceWorker?.register("service-worker.js", { type: "module" }).catch(() => {});
  const header = document.querySelector("header");
  const offlineBadge = createBadge("bad", "No connection, retrying");
  offlineBadge.hidden = true;
  header.append(offlineBadge);
  addEventListener("connection", (event) => (offlineBadge.hidden = event.detail));

  const isSignedIn = roles.includes(storage.get("session")?.role) && storage.get("token");
  const session = isSignedIn ? storage.get("session") : await signIn(roles, tokenName);
  const handleRejection = ({ detail }) => endSession(describeRejection(detail), getUnsavedData);
  addEventListener("unauthorized", handleRejection, { once: true });
  addEventListener("unhandledrejection", (event) => {
    if (event.reason.status === 401) event.preventDefault();
  });
  const button = createElement("button", {}, "Sign out");
  button.addEventListener("click", () => signOut(confirmSignOut, handleRejection), { once: true });
  header.append(createNote(`${session.name} · ${session.site ?? "alliance"}`), button);
  document.querySelector("main").hidden = false;
  if (storage.get("isSigningOut")) queueMicrotask(() => button.click());
  pollSession();
  return session;
}
