/** @file The counter: scan cards, and hand over when the ledger says so. */

import { createIssueRequest, loadBasket, openBasketDialog } from "../basket.js";
import { createAlert, createButton, createElement, createPanel, updateText } from "../dom.js";
import { convertToQuantity, parseCardNumber } from "../forms.js";
import { describeError } from "../polling.js";
import { clearEntry, createQueueView } from "../queue-view.js";
import { isFinal, isIssue } from "../queue.js";
import { createScanForm } from "../scanner.js";

/** @import { Context, Household } from "../types.js" */

/**
 * @param {Context} context
 * @returns {HTMLElement}
 */
export function createCounterPage(context) {
  const { api, queue, signal } = context;
  let basket = loadBasket(context);
  /** @type {string | null} The entry whose card was scanned again. It is displayed first. */
  let selectedId = null;
  let previousScan = Promise.resolve();

  const alert = createAlert();
  const notice = createElement("p", { className: "hint", role: "status" });
  const basketList = createElement("ul", { className: "basket-lines" });
  const basketHint = createElement("p", { className: "hint" });
  const summary = createElement("p", { className: "hint" });
  const queueView = createQueueView(context, selectEntries);

  function selectEntries() {
    const entries = queue.entries.filter((entry) => isIssue(entry.request));
    return entries.sort((left, right) => Number(right.id === selectedId) - Number(left.id === selectedId));
  }

  function updateBasket() {
    const texts = basket.lines.map(({ item, amount }) => `${convertToQuantity(amount)} ${item}`);
    basketList.replaceChildren(...texts.map((text) => createElement("li", {}, text)));
    const scope = basket.isPerPerson ? "For each person" : "For each household";
    basketHint.textContent = texts.length > 0 ? scope : "Empty. Choose what each scan issues.";
  }

  function updateSummary() {
    const entries = selectEntries();
    const decidedCount = entries.filter(isFinal).length;
    const counts = `${decidedCount} decided, ${entries.length - decidedCount} waiting`;
    updateText(summary, entries.length > 0 ? counts : "Empty. Scan the next card at any time; results appear here.");
  }

  /** @param {string} text */
  async function issueBasket(text) {
    const card = parseCardNumber(text);
    if (basket.lines.length === 0) throw new Error("The basket is empty.");
    /** @type {Household | null} */
    const household = basket.isPerPerson ? await api.read(`households/${card}`) : null;
    // A card that may not collect has size 0. It is submitted with factor 1, so that the ledger gives the reason.
    const { id, isNew } = await queue.addEntry(
      createIssueRequest(basket, card, household?.size || 1),
      ({ request }) => isIssue(request) && request.household === card,
    );
    selectedId = isNew ? null : id;
    queueView.update();
    notice.textContent = isNew ? `Card ${card} joined the queue.` : `Card ${card} is already in the queue, now first.`;
  }

  /** @param {string} text */
  function handleScan(text) {
    alert.textContent = "";
    previousScan = previousScan
      .then(() => issueBasket(text))
      .catch((error) => {
        notice.textContent = "";
        alert.append(`Do not hand over for ${text}. ${describeError(error)} `);
      });
  }

  function editBasket() {
    openBasketDialog(context, basket, (newBasket) => {
      basket = newBasket;
      updateBasket();
    });
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (event.key !== "F2" || event.repeat || document.querySelector("dialog[open]")) return;
    const [firstEntry] = selectEntries();
    if (firstEntry && isFinal(firstEntry)) clearEntry(context, firstEntry.id);
  }

  document.addEventListener("keydown", handleKey, { signal });
  queue.addEventListener("change", updateSummary, { signal });
  updateBasket();
  updateSummary();

  const scanForm = createScanForm("Issue", handleScan, signal);
  const basketPanel = createPanel("Basket", createButton("Change", editBasket), basketHint, basketList);
  basketPanel.classList.add("basket");
  const keyHint = createElement(
    "p",
    { className: "hint key-hint" },
    createElement("kbd", {}, "F2"),
    " clears the first",
  );
  return createElement(
    "div",
    { className: "counter" },
    createElement("div", {}, createElement("section", { className: "panel" }, scanForm, alert, notice), basketPanel),
    createElement(
      "section",
      {},
      createElement("div", { className: "toolbar" }, createElement("h2", {}, "Queue"), summary, keyHint),
      queueView.element,
    ),
  );
}
