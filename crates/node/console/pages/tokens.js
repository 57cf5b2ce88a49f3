/** @file The access tokens of this depot's staff. */

import { createButton, createElement, createField, createHint, createPanel, createTable } from "../dom.js";
import { createChoiceSelect, openDialog } from "../forms.js";
import { createLedgerPage } from "../ledger-page.js";

/** @import { Column } from "../dom.js" */
/** @import { Context, Role } from "../types.js" */

/** @typedef {{name: string, role: Role}} Holder */

const REFRESH_INTERVAL_MS = 10_000;
const ROLE_LABELS = { auditor: "Auditor", clerk: "Clerk", supervisor: "Supervisor" };

/**
 * @param {Holder & {token: string}} newToken
 * @returns {HTMLElement}
 */
function renderSecret({ name, token }) {
  const link = new URL(`#token=${token}`, location.href).href;
  const createOutput = (/** @type {string} */ value) =>
    createElement("input", { value, readOnly: true, dir: "ltr", className: "secret" });
  return createPanel(
    "New token",
    createElement("p", {}, createElement("bdi", {}, name)),
    createHint("Give the token or the link to its holder now. It is not shown again."),
    createField("Token", createOutput(token)),
    createField("Sign-in link", createOutput(link)),
  );
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createTokensPage(context) {
  const { api } = context;
  const secret = createElement("div");

  function openAddDialog() {
    const name = createElement("input", { required: true, autocomplete: "off", dir: "auto" });
    const role = createChoiceSelect(Object.entries(ROLE_LABELS));
    const hint = createHint("Every depot can read this name beside the holder's entries.");
    openDialog({
      title: "Add a token",
      children: [createField("Name", name), hint, createField("Role", role)],
      submitLabel: "Save",
      submit: async () => secret.replaceChildren(renderSecret(await api.addToken(name.value, role.value))),
      handleSuccess: () => refresh(),
    });
  }

  /** @param {Holder} holder */
  function openRevokeDialog({ name }) {
    const hint = createHint("The holder loses access at once. Scans that their device has not sent stay on it.");
    openDialog({
      title: "Revoke the token",
      children: [createElement("p", {}, createElement("bdi", {}, name)), hint],
      submitLabel: "Revoke",
      submit: () => api.revokeToken(name),
      handleSuccess() {
        secret.replaceChildren();
        refresh();
      },
    });
  }

  /** @type {Column<Holder>[]} */
  const columns = [
    { title: "Name", render: ({ name }) => createElement("bdi", {}, name), className: "key message-text" },
    { title: "Role", render: ({ role }) => ROLE_LABELS[role] },
    {
      title: "",
      render: (row) => row.name !== api.session.name && createButton("Revoke", () => openRevokeDialog(row)),
      className: "actions",
    },
  ];
  const table = createTable(columns, "This depot has no tokens.");
  const panel = createPanel("Tokens", createButton("Add a token", openAddDialog, "inline"), table.element);
  const loadTokens = async (/** @type {Context["api"]["read"]} */ read) => table.update((await read("tokens")).tokens);
  const { element, refresh } = createLedgerPage(context, [secret, panel], loadTokens, REFRESH_INTERVAL_MS);
  return element;
}
