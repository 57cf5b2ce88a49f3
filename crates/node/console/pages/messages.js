/** @file The messages from and for this depot. */

import { openEntryDialog } from "../dialogs/entry-dialog.js";
import { createCounterpartySelect } from "../dialogs/line-list.js";
import { createButton, createElement, createField, createHint, createNote, createPanel, createTable } from "../dom.js";
import { formatDate, getDepotName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { markMessagesRead } from "../notices.js";

/** @import { Column } from "../dom.js" */
/** @import { Context, Message } from "../types.js" */

const MAX_TEXT_BYTES = 120;
const MAX_ROW_COUNT = 500;
const INITIAL_ROW_COUNT = 20;
const REFRESH_INTERVAL_MS = 5000;
const ALL_DEPOTS = "all";

/**
 * @param {Context} context
 * @param {number} [counterparty]
 */
function openMessageDialog(context, counterparty) {
  const depotSelect = createCounterpartySelect(context, [[ALL_DEPOTS, "All depots"]], counterparty);
  const input = createElement("input", { required: true, dir: "auto", autocomplete: "off" });
  const meter = createElement("meter", { max: MAX_TEXT_BYTES, value: 0, ariaLabel: "Length of the message" });
  input.oninput = () => {
    const byteCount = new TextEncoder().encode(input.value.trim()).length;
    meter.value = byteCount;
    input.setCustomValidity(byteCount > MAX_TEXT_BYTES ? "This is too long for one message. Shorten it." : "");
  };
  const hint = createHint("A depot can send 20 messages a day. Staff at every depot can read them.");
  const children = [createField("To", depotSelect), createField("Message", input), meter, hint];
  openEntryDialog(context, "Write a message", children, () => ({
    kind: "message",
    counterparty: depotSelect.value === ALL_DEPOTS ? undefined : Number(depotSelect.value),
    text: input.value,
  }));
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createMessagesPage(context) {
  const { api, catalog, hasRole } = context;
  const { depot } = api.session;
  /** @type {Column<Message>[]} */
  const columns = [
    {
      title: "From",
      render: (row) => [getDepotName(catalog, row.depot), createNote(createElement("bdi", {}, row.submitted_by))],
      className: "key",
    },
    {
      title: "To",
      render: ({ counterparty }) => (counterparty === null ? "All depots" : getDepotName(catalog, counterparty)),
    },
    { title: "Date", render: (row) => formatDate(row.date) },
    { title: "Message", render: ({ text }) => createElement("bdi", {}, text), className: "wide message-text" },
    {
      title: "",
      render: (row) =>
        hasRole("clerk") && row.depot !== depot && createButton("Reply", () => openMessageDialog(context, row.depot)),
      className: "actions",
    },
  ];
  const table = createTable(columns, "There are no messages.", INITIAL_ROW_COUNT);
  const writeButton = createButton("Write a message", () => openMessageDialog(context), "inline");
  const panel = createPanel("Messages", hasRole("clerk") && writeButton, table.element);

  /** @param {Context["api"]["read"]} read */
  async function loadMessages(read) {
    /** @type {{height: number, messages: Message[]}} */
    const { height, messages } = await read("messages", { depot, limit: MAX_ROW_COUNT });
    table.update(messages);
    markMessagesRead(api, height);
  }

  return createLedgerPage(context, [panel], loadMessages, REFRESH_INTERVAL_MS).element;
}
