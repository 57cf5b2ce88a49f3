/** @file The entries that this depot's node accepted, from every device, and the open flags. */

import { openDismissDialog, openFlagDialog, openReverseDialog } from "../dialogs/corrections.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createNote,
  createPanel,
  createSelect,
  createTable,
} from "../dom.js";
import { describeDetails, describeGoods, describeResult, describeSubject } from "../entry-text.js";
import { getSubmissionState, isIssue } from "../entry.js";
import { formatDate, formatTime, getItemName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { createScannableInput } from "../scanner.js";

/** @import { Column } from "../dom.js" */
/** @import { Catalog, Context, Flag, Submission } from "../types.js" */

const PAGE_SIZE = 50;
const IRREVERSIBLE_KINDS = ["reverse", "admin"];
const STATE_BADGES = /** @type {const} */ ({
  pending: ["wait", "Waiting"],
  applied: ["go", "Recorded"],
  reversed: ["stop", "Reversed"],
  rejected: ["stop", "Refused"],
  unknown: ["stop", "Unknown"],
});

/**
 * @param {Catalog} catalog
 * @param {() => void} handleChange
 */
function createSearchForm(catalog, handleChange) {
  const card = Object.assign(createScannableInput(), { type: "search", required: false });
  const item = createSelect([
    ["", "Any"],
    ...catalog.items.map(({ code }) => /** @type {[string, string]} */ ([code, getItemName(catalog, code)])),
  ]);
  const sequence = createElement("input", { type: "search", inputMode: "numeric", autocomplete: "off" });
  const fields = [createField("Card", card), createField("Item", item), createField("Entry number", sequence)];
  return {
    element: createElement("search", { className: "filters", oninput: handleChange }, ...fields),
    /** @returns {Record<string, string | undefined>} */
    getParameters() {
      if (!/^\d{0,15}$/.test(sequence.value.trim())) throw new Error("An entry number has digits only.");
      return Object.fromEntries(
        Object.entries({ card, item, sequence }).map(([name, { value }]) => [name, value.trim() || undefined]),
      );
    },
    /** @param {Flag} flag */
    searchTarget({ target_sequence: targetSequence, household }) {
      [card.value, item.value, sequence.value] = [
        String(targetSequence === null ? household : ""),
        "",
        String(targetSequence ?? ""),
      ];
      handleChange();
    },
  };
}

/**
 * @param {Context} context
 * @param {(flag: Flag) => void} searchTarget
 * @returns {Column<Flag>[]}
 */
function createFlagColumns(context, searchTarget) {
  return [
    {
      title: "Flagged",
      render: ({ household, target_sequence: targetSequence }) =>
        [household !== null && `Card ${household}`, targetSequence !== null && `Entry ${targetSequence}`]
          .filter(Boolean)
          .join(", "),
      className: "key",
    },
    { title: "By", render: (flag) => createElement("bdi", {}, flag.submitted_by ?? "") },
    { title: "Date", render: (flag) => formatDate(flag.date) },
    {
      title: "",
      render: (flag) => [
        createButton("Show", () => searchTarget(flag)),
        context.hasRole("supervisor") &&
          Object.assign(
            createButton("Dismiss", () => openDismissDialog(context, flag)),
            { id: `flag-${flag.sequence}` },
          ),
      ],
      className: "actions",
    },
  ];
}

/**
 * @param {Context} context
 * @returns {Column<Submission>[]}
 */
function createEntryColumns(context) {
  const { catalog, hasRole } = context;

  /** @param {Submission} row */
  function renderResult(row) {
    const [className, label] = STATE_BADGES[getSubmissionState(row)];
    return [createBadge(className, label), createNote(describeResult(row))];
  }

  /** @param {Submission} row */
  function renderAction(row) {
    if (getSubmissionState(row) !== "applied" || IRREVERSIBLE_KINDS.includes(row.entry.kind)) return null;
    if (hasRole("supervisor")) return createButton("Reverse", () => openReverseDialog(context, row));
    return hasRole("clerk") && isIssue(row.entry) && createButton("Flag", () => openFlagDialog(context, row));
  }

  return [
    {
      title: "Entry",
      render: ({ entry, sequence }) => [
        describeSubject(catalog, entry),
        typeof sequence === "number" && createNote(`Entry ${sequence}`),
      ],
      className: "key",
    },
    {
      title: "Goods",
      render: (row) => [
        ...describeGoods(catalog, row).map((text) => createElement("div", {}, text)),
        ...describeDetails(catalog, row).map((text) => createNote(text)),
      ],
      className: "wide",
    },
    {
      title: "Submitted",
      render: (row) => [
        createElement("bdi", { title: row.id }, row.submitted_by),
        // The time of submission is lost with the id.
        createNote(row.id ? formatTime(row.submitted_unix_ms) : formatDate(row.date ?? "")),
      ],
    },
    { title: "Result", render: renderResult },
    { title: "", render: renderAction, className: "actions" },
  ];
}

/**
 * A table of submissions with buttons for its pages.
 * @param {Context} context
 * @param {() => void} refresh
 */
function createSubmissionList(context, refresh) {
  /** @type {number[]} The `before` parameter of each page after the first, up to the displayed one. */
  let cursors = [];
  let lastTicket = 0;
  const table = createTable(createEntryColumns(context), "No entries.");
  const newerButton = createButton("Newer", () => changePage(cursors.slice(0, -1)));
  const olderButton = createButton("Older", () => changePage([...cursors, lastTicket]));
  newerButton.disabled = olderButton.disabled = true;

  /** @param {number[]} newCursors */
  function changePage(newCursors) {
    cursors = newCursors;
    newerButton.disabled = olderButton.disabled = true;
    table.clear();
    refresh();
  }

  return {
    element: createElement(
      "div",
      {},
      table.element,
      createElement("div", { className: "buttons" }, newerButton, olderButton),
    ),
    changePage,
    /**
     * @param {Context["api"]["read"]} read
     * @param {Record<string, string | boolean | undefined>} filter
     * @returns {Promise<boolean>} Whether `filter` has a match.
     */
    async loadPage(read, filter) {
      const requestedCursors = cursors;
      /** @type {{entries: Submission[]}} */
      const { entries } = await read("entries", { ...filter, limit: PAGE_SIZE, before: cursors.at(-1) });
      if (requestedCursors === cursors) {
        table.update(entries);
        lastTicket = entries.at(-1)?.ticket ?? 0;
        newerButton.disabled = cursors.length === 0;
        olderButton.disabled = entries.length < PAGE_SIZE;
      }
      return entries.length > 0 || requestedCursors.length > 0;
    },
  };
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createEntriesPage(context) {
  const list = createSubmissionList(context, () => page.refresh());
  const orphanList = createSubmissionList(context, () => page.refresh());
  const search = createSearchForm(context.catalog, () =>
    [list, orphanList].forEach(({ changePage }) => changePage([])),
  );
  const flagTable = createTable(createFlagColumns(context, search.searchTarget), "");
  const flagPanel = Object.assign(createPanel("Flagged for a supervisor", flagTable.element), { hidden: true });
  const orphanSection = createElement(
    "div",
    { hidden: true },
    createElement("h3", {}, "Recorded before the depot's computer lost its disk"),
    orphanList.element,
  );

  const panels = [flagPanel, createPanel("Entries", search.element, list.element, orphanSection)];
  const page = createLedgerPage(context, panels, async (read) => {
    const filter = search.getParameters();
    /** @type {[boolean, boolean, {flags: Flag[]}]} */
    const [hasEntries, hasOrphans, { flags }] = await Promise.all([
      list.loadPage(read, filter),
      orphanList.loadPage(read, { ...filter, without_id: true }),
      read("flags", { depot: context.api.session.depot }),
    ]);
    list.element.hidden = hasOrphans && !hasEntries;
    orphanSection.hidden = !hasOrphans;
    flagTable.update(flags);
    flagPanel.hidden = flags.length === 0;
  });
  return page.element;
}
