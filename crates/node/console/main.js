/** @file The entry point: sign-in. */

import { Api, hasStatus } from "./api.js";
import { createAlert, createElement, createField } from "./dom.js";
import { describeError, startPolling } from "./polling.js";
import { startShell } from "./shell.js";

const TOKEN_KEY = "slotledger/v1/token";

function signOut() {
  localStorage.removeItem(TOKEN_KEY);
  location.reload();
}

/** Moves a token from `#token=…` to the storage, so that it does not stay in the address bar. */
function takeTokenFromUrl() {
  const token = /^#token=(.+)/.exec(location.hash)?.[1];
  if (!token) return;
  localStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
}

/** Displays the sign-in form, and tries the stored token until the node accepts or refuses it. */
function startSignIn() {
  const input = createElement("input", { type: "password", required: true, pattern: String.raw`\s*[!-~]+\s*` });
  const alert = createAlert();
  const form = createElement(
    "form",
    { className: "panel sign-in" },
    createElement("h1", {}, "Depot console"),
    createField("Access token", input),
    alert,
    createElement("button", { className: "primary" }, "Sign in"),
  );
  const signedIn = new AbortController();

  async function tryStoredToken() {
    const token = localStorage.getItem(TOKEN_KEY);
    if (!token) return;
    try {
      await startShell(await Api.connect(token), signOut);
      signedIn.abort();
    } catch (error) {
      alert.textContent = hasStatus(error, 401) ? "This node does not accept that token." : describeError(error);
      if (hasStatus(error, 401)) localStorage.removeItem(TOKEN_KEY);
    }
  }

  document.body.replaceChildren(createElement("main", {}, form));
  input.focus();
  const wake = startPolling({ task: tryStoredToken, intervalMs: 1000, reportError() {}, signal: signedIn.signal });
  form.onsubmit = (event) => {
    event.preventDefault();
    localStorage.setItem(TOKEN_KEY, input.value.trim());
    wake();
  };
}

addEventListener("storage", (event) => event.key === TOKEN_KEY && location.reload());
addEventListener("hashchange", () => location.hash.startsWith("#token=") && location.reload());
takeTokenFromUrl();
startSignIn();
