// The sign-in form and the header that all pages share.

import { ApiError, callApi, storage } from "./api.js";
import { createBadge, createElement } from "./dom.js";

const TOKEN_PATTERN = /^[\w.~+/=-]+$/;

function createSignInForm(tokenName) {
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
    createElement("p", { className: "muted" }, "The token is kept until you close this tab."),
  );
  return { form, input, message };
}

async function fetchSession(roles) {
  if (!TOKEN_PATTERN.test(storage.get("token"))) throw new ApiError(401, "this is not a token");
  const session = await callApi("GET", "/v1/session");
  if (roles.includes(session.role)) return session;
  throw new ApiError(403, `this page is for an ${roles.join(" or ")}, not an ${session.role}`);
}

async function signIn(roles, tokenName) {
  const { form, input, message } = createSignInForm(tokenName);
  form.addEventListener("submit", (event) => event.preventDefault());
  for (;;) {
    if (storage.get("token") !== null) {
      try {
        const session = await fetchSession(roles);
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

function signOut() {
  sessionStorage.clear();
  location.reload();
}

/** Resolve with the session, and show the page, once a token with one of `roles` is known. */
export async function startSession(roles, tokenName) {
  // Browsers refuse a service worker if the certificate is untrusted. Only reloads depend on it.
  navigator.serviceWorker?.register("/service-worker.js", { type: "module" }).catch(() => {});
  const header = document.querySelector("header");
  const offlineBadge = createBadge("bad", "No connection, retrying");
  offlineBadge.hidden = true;
  header.append(offlineBadge);
  addEventListener("connection", (event) => (offlineBadge.hidden = event.detail));

  const session = await signIn(roles, tokenName);
  addEventListener("unauthorized", signOut);
  header.append(
    createElement("span", { className: "muted" }, `${session.name} · ${session.site ?? "alliance"}`),
    createElement("button", { onclick: signOut }, "Sign out"),
  );
  document.querySelector("main").hidden = false;
  return session;
}
