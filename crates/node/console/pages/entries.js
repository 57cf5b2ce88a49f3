/** @file The entries that this depot's node accepted, from every device, and the open flags. */

import { openDismissDialog, openFlagDialog, openReverseDialog } from "../dialogs/corrections.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createHint,
  createNote,
  createPanel,
  createSelect,
  createTable,
  updateText,
} from "../dom.js";
import { fetchEntryPage } from "../entry-search.js";
import { describeDetails, describeExcess, describeGoods, describeResult, describeSubject } from "../entry-text.js";
import { getSubmissionState, isIssue } from "../entry.js";
import { formatDate, formatIdentifier, formatTime, getItemName } from "../format.js";
import { openDialog } from "../forms.js";
import { InputError, createLedgerPage } from "../ledger-page.js";
import { createScannableInput } from "../scanner.js";

/** @import { Column } from "../dom.js" */
/** @import { Search } from "../entry-search.js" */
/** @import { Catalog, Context, Flag, Submission } from "../types.js" */

const KINDS = [
  "issue",
  "late_issue",
  "receive",
  "transfer",
  "confirm",
  "return",
  "write_off",
  "count",
  "correct_expiry",
  "reverse",
  "flag",
  "replace_card",
  "register",
  "split_household",
  "merge_household",
  "request_stock",
  "message",
  "hold_lot",
];
const IRREVERSIBLE_KINDS = ["reverse", "flag", "admin", "message"];
const STATE_BADGES = /** @type {const} */ ({
  pending: ["wait", "Waiting"],
  applied: ["go", "Recorded"],
  excessive: ["wait", "Recorded, over the allowance"],
  reversed: ["stop", "Reversed"],
  dismissed: ["neutral", "Dismissed"],
  rejected: ["stop", "Refused"],
  unknown: ["stop", "Unknown"],
});
/** @type {Record<string, readonly ["wait" | "stop" | "neutral", string] | undefined>} By the code of the node's verdict. */
const HANDOVER_BADGES = {
  hand_over_offline: ["wait", "Handed over offline"],
  stored_offline: ["wait", "Stored offline"],
  already_given: ["wait", "Given on paper"],
  withdrawn: ["stop", "Withdrawn"],
  served_offline: ["neutral", "Served offline instead"],
};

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
  const kind = createSelect([
    ["", "Any"],
    ...KINDS.map((code) => /** @type {[string, string]} */ ([code, formatIdentifier(code)])),
  ]);
  const [date, text] = [createElement("input", { type: "date" }), createElement("input", { type: "search" })];
  const controls = {
    Card: card,
    Item: item,
    "Entry number": sequence,
    Kind: kind,
    "Booked on": date,
    "Lot, reference or recipient": text,
  };
  const fields = Object.entries(controls).map(([label, control]) => createField(label, control));
  return {
    element: createElement("search", { className: "filters", oninput: handleChange }, ...fields),
    /** @returns {Search} */
    getSearch() {
      if (!/^\d{0,15}$/.test(sequence.value.trim())) throw new InputError("An entry number has digits only.");
      const parameters = Object.fromEntries(
        Object.entries({ household: card, item, sequence }).map(([name, { value }]) => [
          name,
          value.trim() || undefined,
        ]),
      );
      return { parameters, kind: kind.value, date: date.value, text: text.value.trim() };
    },
    /** @param {Flag} flag */
    searchTarget({ target_sequence: targetSequence, household }) {
      Object.values(controls).forEach((control) => (control.value = ""));
      if (targetSequence === null) card.value = String(household);
      else sequence.value = String(targetSequence);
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
 * @param {Submission} row A pending entry, perhaps of a device that is flat or absent.
 * @returns {HTMLElement[]} The decisions about it that the user may make, if it is a household's issue.
 */
function listScanButtons({ api, queue, hasRole }, { id, entry, handover, decision }) {
  const isScan = ["issue", "basket"].includes(entry.kind) && entry.household !== undefined;
  if (!isScan || !(entry.is_offline || isIssue(entry)) || decision?.withdrawal_id) return [];
  const isWaiting = handover?.code === "waiting";
  const markAsGiven = () =>
    openDialog({
      title: `Were the goods of card ${entry.household} given on paper?`,
      children: [],
      submitLabel: "Yes, they were given",
      submit: () => api.markAsGiven(id),
    });
  const withdraw = () =>
    openDialog({
      title: `Withdraw the scan of card ${entry.household}?`,
      children: [createHint("Do this only if its goods have not left.")],
      submitLabel: "Withdraw the scan",
      submit: () => queue.addWithdrawal(id),
    });
  return [
    isWaiting && hasRole("clerk") && createButton("Given on paper", markAsGiven),
    hasRole(isWaiting ? "clerk" : "supervisor") && createButton("Withdraw", withdraw),
  ].filter((button) => button !== false);
}

/**
 * @param {Context} context
 * @returns {Column<Submission>[]}
 */
function createEntryColumns(context) {
  const { catalog, hasRole } = context;

  /** @param {Submission} row */
  function renderResult(row) {
    const state = getSubmissionState(row);
    const excess = state === "applied" && describeExcess(catalog, row);
    const isDismissed = state === "reversed" && row.entry.kind === "flag";
    const [className, label] =
      (state === "pending" && HANDOVER_BADGES[row.handover?.code ?? ""]) ||
      STATE_BADGES[excess ? "excessive" : isDismissed ? "dismissed" : state];
    return [createBadge(className, label), createNote(excess ? `${excess}.` : describeResult(row))];
  }

  /** @param {Submission} row */
  function renderAction(row) {
    if (row.status === "pending") return listScanButtons(context, row);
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
  const table = createTable(createEntryColumns(context), "");
  const emptyText = createElement("p", { className: "placeholder" });
  const newerButton = createButton("Newer", () => changePage(cursors.slice(0, -1)));
  const olderButton = createButton("Older", () => changePage([...cursors, lastTicket]));
  newerButton.disabled = olderButton.disabled = true;

  /** @param {number[]} newCursors */
  function changePage(newCursors) {
    cursors = newCursors;
    newerButton.disabled = olderButton.disabled = true;
    table.clear();
    emptyText.textContent = "";
    refresh();
  }

  return {
    element: createElement(
      "div",
      {},
      table.element,
      emptyText,
      createElement("div", { className: "buttons" }, newerButton, olderButton),
    ),
    changePage,
    /**
     * @param {Context["api"]["read"]} read
     * @param {Search} search
     * @returns {Promise<boolean>} Whether `search` may have a match.
     */
    async loadPage(read, search) {
      const requestedCursors = cursors;
      const { entries, nextBefore } = await fetchEntryPage(read, search, cursors.at(-1));
      if (requestedCursors === cursors) {
        table.update(entries);
        lastTicket = nextBefore ?? 0;
        newerButton.disabled = cursors.length === 0;
        olderButton.disabled = nextBefore === undefined;
        const hasOlder = entries.length === 0 && !olderButton.disabled;
        updateText(
          emptyText,
          entries.length > 0 ? "" : hasOlder ? "None so far. Older searches further back." : "No entries.",
        );
      }
      return entries.length > 0 || requestedCursors.length > 0 || nextBefore !== undefined;
    },
  };
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createEntriesPage(context) {
  const list = createSubmissionList(context, () => page.refresh());
  const unmatchedList = createSubmissionList(context, () => page.refresh());
  const search = createSearchForm(context.catalog, () =>
    [list, unmatchedList].forEach(({ changePage }) => changePage([])),
  );
  const flagTable = createTable(createFlagColumns(context, search.searchTarget), "");
  const flagPanel = Object.assign(createPanel("Flagged for a supervisor", flagTable.element), { hidden: true });
  const unmatchedSection = createElement(
    "div",
    { hidden: true },
    createElement("h3", {}, "Recorded before the depot's computer lost its disk"),
    unmatchedList.element,
  );

  const panels = [flagPanel, createPanel("Entries", search.element, list.element, unmatchedSection)];
  const page = createLedgerPage(context, panels, async (read) => {
    const filter = search.getSearch();
    /** @type {[boolean, boolean, {flags: Flag[]}]} */
    const [hasEntries, hasUnmatched, { flags }] = await Promise.all([
      list.loadPage(read, filter),
      unmatchedList.loadPage(read, { ...filter, parameters: { ...filter.parameters, without_id: true } }),
      read("flags", { depot: context.api.session.depot }),
    ]);
    list.element.hidden = hasUnmatched && !hasEntries;
    unmatchedSection.hidden = !hasUnmatched;
    flagTable.update(flags);
    flagPanel.hidden = flags.length === 0;
  });
  return page.element;
}
