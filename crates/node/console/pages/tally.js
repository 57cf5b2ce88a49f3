/** @file The paper fallback: tally sheets to print, and booking their rows afterwards. */

import { listSheetItems, loadBasket } from "../basket.js";
import { openSheetDialog } from "../dialogs/tally-row.js";
import { createButton, createElement, createHint, createNote, createPanel, updateText } from "../dom.js";
import { formatCount, getDepotName } from "../format.js";
import { createLedgerPage } from "../ledger-page.js";
import { convertToAmount, convertToBaseUnits, formatInputNumber } from "../quantity.js";

/** @import { Basket, Catalog, Context, Item } from "../types.js" */

/** A sheet with more items than this is printed in landscape. */
const MAX_PORTRAIT_ITEM_COUNT = 3;
/** Each fits one A4 or Letter page. */
const SHEET_ROW_COUNTS = { portrait: 20, landscape: 12 };

/**
 * @param {Catalog["late_issues"]} policy
 * @returns {string}
 */
function describePolicy(policy) {
  if (!policy) return "Officers have not allowed issues on paper, so a sheet cannot be booked.";
  const households = policy.is_home_depot_only ? "this depot's households only" : "any household";
  const limits = `within ${formatCount(policy.max_age_days, "day")}, up to ${formatCount(policy.max_monthly_count, "row")} a month`;
  return `Issues on paper are allowed for ${households}. A supervisor books them ${limits}.`;
}

/**
 * @param {Item} item
 * @param {Basket} basket
 * @returns {string} The ration in the unit of the item's column; empty if the basket lacks it or it is no longer valid.
 */
function describeRation(item, { lines, isPerPerson }) {
  const line = lines.find((candidate) => candidate.item === item.code);
  if (!line) return "";
  try {
    const { number, unit } = convertToAmount(item, convertToBaseUnits(item, line.amount));
    return `${formatInputNumber(number)} ${unit} per ${isPerPerson && !item.is_limit_per_household ? "person" : "household"}`;
  } catch {
    // Officers have removed or changed the pack. The counter says so at the next scan.
    return "";
  }
}

/**
 * @param {Context} context
 * @returns {HTMLElement} Its column titles are those that `slotledger import` reads.
 */
function createSheet(context) {
  const { api, catalog } = context;
  const basket = loadBasket(context);
  const itemHeaders = listSheetItems(context).map((item) => {
    const note = describeRation(item, basket);
    return [`${item.name ?? item.code} (${convertToAmount(item, 0).unit})`, note ? createNote(note) : null];
  });
  const orientation = itemHeaders.length > MAX_PORTRAIT_ITEM_COUNT ? "landscape" : "portrait";
  const headers = [["Row"], ["Card number"], ["Household size"], ...itemHeaders, ["Signature"]].map((children) =>
    createElement("th", {}, ...children),
  );
  const rows = Array.from({ length: SHEET_ROW_COUNTS[orientation] }, (_, rowIndex) => {
    const emptyCells = headers.slice(1).map(() => createElement("td"));
    return createElement("tr", {}, createElement("td", {}, String(rowIndex + 1)), ...emptyCells);
  });
  /** @param {string[]} labels */
  const createBlanks = (...labels) =>
    createElement("p", { className: "blanks" }, ...labels.map((label) => createElement("span", {}, label)));
  return createElement(
    "section",
    { className: `sheet ${orientation}`, ariaLabel: "Tally sheet" },
    createElement("h2", {}, `Tally sheet: ${getDepotName(catalog, api.session.depot)}`),
    createBlanks("Date", "Sheet number", "Clerk"),
    createHint(
      "Use a new sheet each day. Write what each household took, also if its card was scanned. Every row must be booked.",
    ),
    createElement(
      "table",
      {},
      createElement("thead", {}, createElement("tr", {}, ...headers)),
      createElement("tbody", {}, ...rows),
    ),
    createBlanks("Booked by", "Booked on"),
  );
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createTallyPage(context) {
  const policyText = createHint("");
  const bookButton = createButton("Book a sheet", () => openSheetDialog(context));

  /** @param {Catalog} catalog */
  function updatePolicy({ late_issues: policy }) {
    updateText(policyText, describePolicy(policy));
    bookButton.hidden = !policy || !context.hasRole("supervisor");
  }

  updatePolicy(context.catalog);
  const panel = createPanel(
    "Issues on paper",
    createElement(
      "p",
      {},
      "Print sheets in advance, and use them when the counter cannot confirm issues. The columns follow the counter's basket.",
    ),
    policyText,
    createElement(
      "div",
      { className: "buttons" },
      createButton("Print a sheet", () => print(), "primary"),
      bookButton,
    ),
  );
  const preview = createElement("div", { className: "panel sheet-preview" }, createSheet(context));
  return createLedgerPage(context, [panel, preview], async (read) => updatePolicy(await read("catalog"))).element;
}
