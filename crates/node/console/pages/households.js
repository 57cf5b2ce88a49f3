/** @file A household's allowances in the current period, and its changes. */

import { getHouseholdPath } from "../api.js";
import { createQuantityColumn } from "../columns.js";
import { openFlagCardDialog, openReplaceCardDialog } from "../dialogs/corrections.js";
import { openMergeDialog, openRegisterDialog, openSplitDialog } from "../dialogs/household.js";
import { createButton, createElement, createNote, createTable, updateText } from "../dom.js";
import { getLines, normalizeCard } from "../entry.js";
import { formatDate, getDepotName, getItemName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { createProvisionalPanel } from "../provisional-changes.js";
import { createScanForm } from "../scanner.js";

/** @import { Column } from "../dom.js" */
/** @import { Allowance, Card, Catalog, Context, Household, Submission } from "../types.js" */

/**
 * @param {Catalog} catalog
 * @param {Household} household
 * @returns {string}
 */
function describeHousehold(catalog, household) {
  const { status, size, home_depot: homeDepot, is_provisional: isProvisional } = household;
  switch (status) {
    case "registered":
      return [
        `Household of ${size}`,
        homeDepot !== null && `registered at ${getDepotName(catalog, homeDepot)}`,
        isProvisional && "provisional",
      ]
        .filter(Boolean)
        .join(", ");
    case "unregistered":
      return "Not in the register; counts as a household of 1";
    case "unknown":
      return "May not collect: not in the register";
    case "suspended":
      return "May not collect: suspended";
    case "replaced":
      return `May not collect: replaced by card ${household.replaced_by}`;
    case "merged":
      return `May not collect: has joined card ${household.merged_into}`;
  }
}

/**
 * @param {Allowance} allowance According to the ledger.
 * @param {Submission[]} pendingEntries Those of the household.
 * @param {number} depot The node's.
 * @returns {Allowance} It includes the goods that the offline counter has handed over.
 */
function addOfflineHandovers(allowance, pendingEntries, depot) {
  let { used, remaining, last_collection: lastCollection } = allowance;
  for (const { entry, decision } of pendingEntries) {
    const isReplaced = decision && (decision.kind !== "given" || decision.withdrawal_id);
    if (!entry.is_offline || !["issue", "basket"].includes(entry.kind) || isReplaced) continue;
    const date = entry.occurred_on ?? "";
    for (const { quantity } of getLines(entry).filter(({ item }) => item === allowance.item)) {
      if (date >= (lastCollection?.date ?? "")) lastCollection = { depot, date };
      if (date < allowance.renews_on) [used, remaining] = [used + Number(quantity), remaining - Number(quantity)];
    }
  }
  return { ...allowance, used, remaining: Math.max(0, remaining), last_collection: lastCollection };
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createHouseholdsPage(context) {
  const { api, catalog, hasRole } = context;
  /** @type {Card} */
  let card = "";
  let size = 0;

  /** @type {Column<Allowance>[]} */
  const columns = [
    { title: "Item", render: ({ item }) => getItemName(catalog, item), className: "key" },
    createQuantityColumn(catalog, "Allowance", "limit"),
    createQuantityColumn(catalog, "Collected", "used"),
    createQuantityColumn(catalog, "Left", "remaining"),
    { title: "Renews", render: (row) => formatDate(row.renews_on) },
    {
      title: "Last collection",
      render: ({ last_collection: last }) =>
        last && [formatDate(last.date), createNote(getDepotName(catalog, last.depot))],
    },
  ];
  const table = createTable(columns, "No allowances.");
  const title = createElement("h2");
  const statusText = createElement("p");
  const replaceButton = createButton("Replace card", () => openReplaceCardDialog(context, card));
  const registerButton = createButton("Register this card", () => openRegisterDialog(context, card));
  const splitButton = createButton("Split", () => openSplitDialog(context, card, size));
  const mergeButton = createButton("Move to another card", () => openMergeDialog(context, card, size));
  const provisionalPanel = createProvisionalPanel(context);
  const flagButton = hasRole("clerk") && createButton("Flag for a supervisor", () => openFlagCardDialog(context, card));
  const result = createElement(
    "section",
    { className: "panel three-columns", ariaLabel: "Household", hidden: true },
    createElement("div", { className: "toolbar" }, title, statusText),
    table.element,
    createElement("div", { className: "buttons" }, flagButton, replaceButton, registerButton, splitButton, mergeButton),
  );

  const scanForm = createScanForm("Look up", (text, suffix) => {
    card = normalizeCard(suffix ?? text);
    result.hidden = true;
    page.refresh();
  });
  const page = createLedgerPage(
    context,
    [createElement("section", { className: "panel" }, scanForm), result, provisionalPanel.element],
    async (read) => {
      await provisionalPanel.load(read);
      const requestedCard = card;
      if (card === "") return;
      /** @type {Household} */
      const household = await read(getHouseholdPath(card));
      // It follows the first read, so that an entry which commits in between is not added twice.
      /** @type {{entries: Submission[]}} */
      const { entries } = await read("entries", { status: "pending", household: requestedCard });
      if (requestedCard !== card) return;
      updateText(title, `Card ${card}`);
      updateText(statusText, describeHousehold(catalog, household));
      statusText.className = household.size > 0 ? "hint" : "alert";
      size = household.size;
      replaceButton.hidden = mergeButton.hidden = household.status !== "registered" || !hasRole("supervisor");
      splitButton.hidden = replaceButton.hidden || size < 2;
      registerButton.hidden = !["unknown", "unregistered"].includes(household.status) || !hasRole("supervisor");
      table.update(household.allowances.map((row) => addOfflineHandovers(row, entries, api.session.depot)));
      result.hidden = false;
    },
  );
  return page.element;
}
