// Sign-in through the organization's OpenID Connect provider. Its state stays in this tab.

import { callApi, storage } from "./api.js";
import { createElement } from "./dom.js";
import { BASE_URL } from "./settings.js";

const REDIRECT_URI = `${BASE_URL}/sso`;
/** A code works only once, so a slow provider must not cause a retry. */
const REQUEST_OPTIONS = { timeoutMs: 30_000, reportsOutage: true };
/** It outlives the tab, so that the next person at this browser does not get the same account. */
const SIGN_OUT_KEY = `${BASE_URL}/hasSignedOut`;

export const isSingleSignOn = ({ name }) => name.startsWith("sso:");

export const requireProviderLogin = () => localStorage.setItem(SIGN_OUT_KEY, "true");

async function startSingleSignOn(roles) {
  const body = { redirect_uri: REDIRECT_URI, force_login: SIGN_OUT_KEY in localStorage };
  const options = { body, ...REQUEST_OPTIONS };
  const { url, ...secrets } = await callApi("POST", "/v1/sso/authorizations", options);
  storage.set("authorization", { ...secrets, roles, returnUrl: location.href });
  location.assign(url);
}

/** Resolve with the controls for a page that accepts `roles`, or with none. */
export async function createSingleSignOnControls(roles, showError) {
  const description = await callApi("GET", "/v1/sso");
  if (!description) return [];
  const onclick = () => startSingleSignOn(roles).catch(showError);
  const properties = { type: "button", className: "primary", onclick };
  const controls = [createElement("button", properties, "Use single sign-on")];
  if (description.logout_url && SIGN_OUT_KEY in localStorage) {
    const link = { href: description.logout_url, target: "_blank" };
    controls.push(createElement("a", link, "Sign out at the identity provider too"));
  }
  return controls;
}

async function redeemCode(parameters, { state, code_verifier, roles }) {
  if (!state || state !== parameters.get("state")) throw new Error("this tab did not start it");
  if (!parameters.has("code")) {
    const reason = parameters.get("error_description") ?? parameters.get("error");
    throw new Error(`the identity provider answered “${reason}”`);
  }
  const body = { redirect_uri: REDIRECT_URI, code: parameters.get("code"), code_verifier, roles };
  return (await callApi("POST", "/v1/sso/sessions", { body, ...REQUEST_OPTIONS })).token;
}

/** Store the token or the reason of a failure, and resolve with the page that started it. */
export async function completeSingleSignOn(parameters) {
  const authorization = storage.get("authorization") ?? {};
  storage.set("authorization", null);
  try {
    storage.set("token", await redeemCode(parameters, authorization));
    // Without a role, the page asks whose token this is, and drops the data of another user.
    storage.set("session", { name: storage.get("session")?.name });
    storage.set("signOutReason", null);
    localStorage.removeItem(SIGN_OUT_KEY);
  } catch (error) {
    storage.set("signOutReason", `Sign-in failed: ${error.message}.`);
  }
  return authorization.returnUrl ?? `${BASE_URL}/`;
}
