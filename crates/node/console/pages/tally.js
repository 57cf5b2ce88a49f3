/** @file The paper fallback: tally sheets to print, and booking their rows afterwards. */

import { createBasketInput, getBasketLines, loadBasket } from "../basket.js";
import { openEntryDialog } from "../dialogs/entry-dialog.js";
import { createButton, createElement, createField, createHint, createNote, createPanel, updateText } from "../dom.js";
import { MAX_LINE_COUNT, normalizeCard } from "../entry.js";
import { findItem, formatCount, formatDate, getDepotName, getItemName } from "../format.js";
import { createIgnoreCountsInput } from "../forms.js";
import { createLedgerPage } from "../ledger-page.js";
import { convertToAmount, convertToBaseUnits, formatInputNumber } from "../quantity.js";
import { createScannableInput } from "../scanner.js";

/** @import { Basket, Catalog, Context, Item } from "../types.js" */

/** Fits one A4 or Letter page. */
const SHEET_ROW_COUNT = 20;

/**
 * @param {Context} context
 * @returns {Item[]} The basket's items or, without a basket, the rations.
 */
function listSheetItems(context) {
  const { catalog } = context;
  const basketItems = loadBasket(context).lines.flatMap(({ item }) => findItem(catalog, item) ?? []);
  const rations = catalog.items.filter(({ category }) => category === "ration");
  return basketItems.length > 0 ? basketItems : rations.slice(0, MAX_LINE_COUNT);
}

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
    return `${formatInputNumber(number)} ${unit} per ${isPerPerson ? "person" : "household"}`;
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
  const headers = [["Row"], ["Card number"], ...itemHeaders, ["Signature"]].map((children) =>
    createElement("th", {}, ...children),
  );
  const rows = Array.from({ length: SHEET_ROW_COUNT }, (_, rowIndex) => {
    const emptyCells = headers.slice(1).map(() => createElement("td"));
    return createElement("tr", {}, createElement("td", {}, String(rowIndex + 1)), ...emptyCells);
  });
  /** @param {string[]} labels */
  const createBlanks = (...labels) =>
    createElement("p", { className: "blanks" }, ...labels.map((label) => createElement("span", {}, label)));
  return createElement(
    "section",
    { className: "sheet", ariaLabel: "Tally sheet" },
    createElement("h2", {}, `Tally sheet: ${getDepotName(catalog, api.session.depot)}`),
    createBlanks("Date", "Sheet number", "Clerk"),
    createHint(
      "Use a new sheet each day. Write what each household took. Circle the row if its card was also scanned at the counter, so that it is not booked twice.",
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
 * Opens the dialog for one row, and again for the next row after each Submit.
 * @param {Context} context
 * @param {{card: string, date: string, ignoresLaterCounts?: boolean}} [previousRow]
 */
function openRowDialog(context, previousRow) {
  const { catalog, statusFeed } = context;
  const date = createElement("input", {
    type: "date",
    required: true,
    max: statusFeed.lastStatus.date,
    value: previousRow?.date ?? "",
  });
  const card = Object.assign(createScannableInput(), { autofocus: previousRow !== undefined });
  const goods = createBasketInput(catalog, [...new Set([...listSheetItems(context), ...catalog.items])]);
  const lotInputs = new Map(
    catalog.items.filter((item) => item.is_lot_tracked).map(({ code }) => [code, createElement("input")]),
  );
  const lotFields = [...lotInputs].map(([item, input]) => createField(`Lot of ${getItemName(catalog, item)}`, input));
  const ignoreCounts = createIgnoreCountsInput(previousRow?.ignoresLaterCounts);
  const hint = previousRow
    ? `Card ${previousRow.card} of ${formatDate(previousRow.date)} is saved. Enter the next row, or cancel to see the results.`
    : "Enter what the household took. It is recorded even if it is over the allowance.";
  openEntryDialog(
    context,
    "Book a row",
    [
      createHint(hint),
      createField("Date on the sheet", date),
      createField("Card number", card),
      goods.element,
      ...lotFields,
      ignoreCounts.element,
    ],
    () => ({
      kind: "late_issue",
      household: normalizeCard(card.value),
      issued_on: date.value,
      lines: getBasketLines(catalog, { lines: goods.getLines() }).map((line) => ({
        ...line,
        lot: lotInputs.get(line.item)?.value.trim() || undefined,
      })),
      ignore_later_counts: ignoreCounts.getValue(),
    }),
    () => openRowDialog(context, { card: card.value, date: date.value, ignoresLaterCounts: ignoreCounts.getValue() }),
  );
}

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createTallyPage(context) {
  const policyText = createHint("");
  const bookButton = createButton("Book a sheet", () => openRowDialog(context));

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
