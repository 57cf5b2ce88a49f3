/** @file A household's allowances in the current period. */

import { createButton, createElement, createTable, updateText } from "../dom.js";
import { openReplaceCardDialog } from "../entry-dialogs.js";
import { formatQuantity } from "../format.js";
import { parseCardNumber } from "../forms.js";
import { createLedgerPage } from "../ledger-page.js";
import { createScanForm } from "../scanner.js";

/** @import { Column } from "../dom.js" */
/** @import { Allowance, Context, Household } from "../types.js" */

/**
 * @param {Household} household
 * @returns {string}
 */
function describeHousehold({ status, size, home_depot: homeDepot, replaced_by: newCard }) {
  switch (status) {
    case "registered":
      return `Household of ${size}${homeDepot === null ? "" : `, home depot ${homeDepot}`}`;
    case "unregistered":
      return "Not in the register; counts as a household of 1";
    case "unknown":
      return "May not collect: not in the register";
    case "suspended":
      return "May not collect: suspended";
    case "replaced":
      return `May not collect: replaced by card ${newCard}`;
  }
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createHouseholdsPage(context) {
  const { api, catalog, hasRole, signal } = context;
  let cardText = "";

  /** @type {(title: string, field: "limit" | "used" | "remaining") => Column<Allowance>} */
  const createQuantityColumn = (title, field) => ({
    title,
    render: (row) => formatQuantity(catalog, row.item, row[field]),
    className: "number",
  });
  const table = createTable(
    [
      { title: "Item", render: ({ item }) => item, className: "key" },
      createQuantityColumn("Allowance", "limit"),
      createQuantityColumn("Collected", "used"),
      createQuantityColumn("Left", "remaining"),
      { title: "Renews", render: (row) => row.renews_on },
      {
        title: "Last collection",
        render: ({ last_collection: last }) => last && [last.date, createElement("small", {}, `Depot ${last.depot}`)],
      },
    ],
    "No allowances.",
  );
  const title = createElement("h2");
  const statusText = createElement("p");
  const replaceCard = () => openReplaceCardDialog(context, parseCardNumber(cardText));
  const replaceButton = createButton("Replace card", replaceCard);
  const toolbar = createElement("div", { className: "toolbar" }, title, statusText, replaceButton);
  const result = createElement(
    "section",
    { className: "panel", ariaLabel: "Household", hidden: true },
    toolbar,
    table.element,
  );

  /** @param {string} text */
  function handleScan(text) {
    cardText = text;
    result.hidden = true;
    page.refresh();
  }

  const scanPanel = createElement("section", { className: "panel" }, createScanForm("Look up", handleScan, signal));
  const page = createLedgerPage(context, [scanPanel, result], async () => {
    const requestedText = cardText;
    if (!requestedText) return null;
    /** @type {Household} */
    const household = await api.read(`households/${parseCardNumber(requestedText)}`);
    if (requestedText !== cardText) return null;
    updateText(title, `Card ${parseCardNumber(cardText)}`);
    updateText(statusText, describeHousehold(household));
    statusText.className = household.size > 0 ? "hint" : "alert";
    replaceButton.hidden = household.status !== "registered" || !hasRole("supervisor");
    table.update(household.allowances);
    result.hidden = false;
    return household.height;
  });
  return page.element;
}
