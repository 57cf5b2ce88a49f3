/** @file The entries that this depot's node accepted, from every device. */

import { createButton, createElement, createPanel, createTable } from "../dom.js";
import { openReverseDialog } from "../entry-dialogs.js";
import { describeGoods, describeSubject, formatIdentifier, formatTime } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { getSubmissionState } from "../queue.js";

/** @import { Column } from "../dom.js" */
/** @import { Context, Submission } from "../types.js" */

const PAGE_SIZE = 50;
const REVERSIBLE_KINDS = ["receive", "issue", "basket", "transfer", "write_off"];

/**
 * @param {Submission} submission
 * @returns {HTMLElement[]}
 */
function renderResult(submission) {
  const state = getSubmissionState(submission);
  const className = state === "applied" ? "go" : state === "pending" ? "wait" : "stop";
  const detail = submission.reason ?? (submission.height ? `Block ${submission.height}` : "");
  return [createElement("mark", { className }, formatIdentifier(state)), createElement("small", {}, detail)];
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createEntriesPage(context) {
  const { api, catalog, hasRole } = context;
  /** @type {number[]} The `before` parameter of each page after the first, up to the displayed one. */
  const cursors = [];
  let lastTicket = 0;

  /** @param {Submission} row */
  function renderReverseButton(row) {
    const isReversible = row.outcome === "applied" && REVERSIBLE_KINDS.includes(row.entry.kind);
    return hasRole("supervisor") && isReversible && createButton("Reverse", () => openReverseDialog(context, row));
  }

  /** @type {Column<Submission>[]} */
  const columns = [
    { title: "Entry", render: ({ entry }) => describeSubject(entry), className: "key" },
    { title: "Number", render: ({ sequence }) => String(sequence ?? "") },
    { title: "Goods", render: ({ entry }) => describeGoods(catalog, entry).join(", ") },
    {
      title: "Submitted",
      render: (row) => [
        createElement("bdi", { title: row.id }, row.submitted_by),
        createElement("small", {}, formatTime(row.submitted_unix_ms)),
      ],
    },
    { title: "Result", render: renderResult },
    { title: "", render: renderReverseButton, className: "actions" },
  ];
  const table = createTable(columns, "No entries.");

  /** @param {() => unknown} moveCursor */
  function changePage(moveCursor) {
    moveCursor();
    newerButton.disabled = olderButton.disabled = true;
    page.refresh();
  }

  const newerButton = createButton("Newer", () => changePage(() => cursors.pop()));
  const olderButton = createButton("Older", () => changePage(() => cursors.push(lastTicket)));
  newerButton.disabled = olderButton.disabled = true;
  const buttons = createElement("div", { className: "buttons" }, newerButton, olderButton);

  const page = createLedgerPage(context, [createPanel("Entries", table.element, buttons)], async () => {
    const before = cursors.at(-1);
    /** @type {{height: number, entries: Submission[]}} */
    const { height, entries } = await api.read("entries", {
      limit: PAGE_SIZE,
      ...(before !== undefined && { before }),
    });
    if (before !== cursors.at(-1)) return null;
    table.update(entries);
    lastTicket = entries.at(-1)?.ticket ?? 0;
    newerButton.disabled = before === undefined;
    olderButton.disabled = entries.length < PAGE_SIZE;
    return height;
  });
  return page.element;
}
