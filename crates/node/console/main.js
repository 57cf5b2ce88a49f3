/** @file The entry point: sign-in. */

import { Api, hasStatus } from "./api.js";
import { createAlert, createElement, createField, createHint } from "./dom.js";
import { describeError, startPolling } from "./polling.js";
import { startScanRouting } from "./scanner.js";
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
  const [alert, scanAlert] = [createAlert(), createAlert()];
  const progress = createHint("Connecting…");
  const field = createField("Access token", input);
  const button = createElement("button", { className: "primary" }, "Sign in");
  const form = createElement(
    "form",
    { className: "panel sign-in" },
    createElement("h1", {}, "Depot console"),
    progress,
    field,
    alert,
    button,
  );
  const signedIn = new AbortController();

  /**
   * While the stored token is tried, a scan into the field would replace it.
   * @param {boolean} isConnecting
   */
  function updateForm(isConnecting) {
    field.hidden = button.hidden = isConnecting;
    progress.hidden = !isConnecting;
    if (!isConnecting) input.focus();
  }

  async function tryStoredToken() {
    const token = localStorage.getItem(TOKEN_KEY);
    if (!token) return;
    updateForm(true);
    try {
      await startShell(await Api.connect(token), signOut, scanAlert);
      signedIn.abort();
    } catch (error) {
      alert.textContent = hasStatus(error, 401) ? "This depot does not accept that token." : describeError(error);
      if (!hasStatus(error, 401)) return;
      localStorage.removeItem(TOKEN_KEY);
      updateForm(false);
    }
  }

  document.body.replaceChildren(createElement("main", {}, scanAlert, form));
  updateForm(false);
  startScanRouting(scanAlert);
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
