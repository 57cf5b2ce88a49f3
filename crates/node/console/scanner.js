/**
 * @file Card input by keyboard, or by a barcode scanner that acts as one. A scan is recognized by its timing: a burst of
 * characters that ends with Enter.
 */

import { createButton, createElement, createField } from "./dom.js";

/** A longer interval between two keys ends a burst. */
const MAX_BURST_INTERVAL_MS = 500;
/** The median interval between a scanner's keys is at most this. A fast typist's is about 100 ms. */
const MAX_SCAN_INTERVAL_MS = 60;
/** Text that was unchanged for longer may belong to another household. */
const ABANDONED_TEXT_MS = 5000;

/** The latest burst of characters, the value that its target had before it, and whether that was just typed. */
let burst = {
  target: /** @type {EventTarget | null} */ (null),
  oldValue: "",
  text: "",
  timesMs: [-Infinity],
  isContinuation: false,
};
/** The time of an input event is that of its dispatch, which a busy device delays; the time of a key is not. */
let lastKeyMs = 0;

/**
 * @param {KeyboardEvent} event
 * @returns {boolean}
 */
function isCharacter(event) {
  return /^\S$/u.test(event.key) && !event.ctrlKey && !event.altKey && !event.metaKey;
}

/**
 * @param {EventTarget | null} target
 * @returns {target is HTMLInputElement | HTMLSelectElement}
 */
function hasValue(target) {
  return target instanceof HTMLInputElement || target instanceof HTMLSelectElement;
}

/**
 * @param {number} enterTimeMs
 * @returns {boolean} Whether Enter at `enterTimeMs` completes a scan.
 */
function isEndOfScan(enterTimeMs) {
  const intervalsMs = burst.timesMs.map((timeMs, index) => (burst.timesMs[index + 1] ?? enterTimeMs) - timeMs);
  const fastCount = intervalsMs.filter((intervalMs) => intervalMs <= MAX_SCAN_INTERVAL_MS).length;
  return Number(intervalsMs.at(-1)) <= MAX_BURST_INTERVAL_MS && 2 * fastCount >= intervalsMs.length;
}

/**
 * @param {HTMLInputElement | HTMLSelectElement} field
 * @param {string} value
 */
function setValue(field, value) {
  field.value = value;
  for (const type of ["input", "change"]) field.dispatchEvent(new Event(type, { bubbles: true }));
}

/**
 * Keeps `field` invalid until the user edits it or chooses one of `values`.
 * @param {HTMLInputElement | HTMLSelectElement} field
 * @param {string[]} values
 */
function askForValue(field, values) {
  const question = "Which is it?";
  const buttons = values.map((value) => createButton(value, () => setValue(field, value)));
  const element = createElement("output", { className: "invalid" }, question, ...buttons);
  (field.closest("label") ?? field).after(element);
  field.setCustomValidity(question);
  const removeQuestion = () => {
    element.remove();
    field.setCustomValidity("");
  };
  field.addEventListener("input", removeQuestion, { once: true });
}

/**
 * Routes every scan. The page's card field receives all characters typed outside other fields and dialogs. A scan into a
 * field of class `scannable` replaces its value. Any other scan is undone, so that it neither becomes a quantity nor
 * activates a button.
 * @param {HTMLElement} pageAlert Reports the scans that were undone outside a dialog.
 */
export function startScanRouting(pageAlert) {
  /** @param {string} text */
  function reportIgnoredScan(text) {
    const alert = [...document.querySelectorAll("dialog[open] [role=alert]")].at(-1) ?? pageAlert;
    alert.append(` The scan of ${text} was ignored: no card was expected.`);
    alert.scrollIntoView({ block: "nearest" });
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    if (document.activeElement?.matches("[type=password]")) return;
    const isSpaceInScan = event.key === " " && event.timeStamp - Number(burst.timesMs.at(-1)) <= MAX_SCAN_INTERVAL_MS;
    if (isSpaceInScan && document.activeElement?.matches("button, select, summary, [type=checkbox]"))
      event.preventDefault();
    lastKeyMs = event.timeStamp;
    const cardField = document.querySelector("dialog[open]") ? null : findCardField();
    if (isCharacter(event) || isSpaceInScan) {
      cardField?.focus();
      const target = document.activeElement;
      const pauseMs = target === burst.target ? event.timeStamp - Number(burst.timesMs.at(-1)) : Infinity;
      if (pauseMs > MAX_BURST_INTERVAL_MS) {
        const isContinuation = pauseMs <= ABANDONED_TEXT_MS;
        burst = { target, oldValue: hasValue(target) ? target.value : "", text: "", timesMs: [], isContinuation };
      }
      burst.text += event.key;
      burst.timesMs.push(event.timeStamp);
    } else if (event.key === "Enter" && event.target !== cardField && event.target === burst.target) {
      if (!isEndOfScan(event.timeStamp)) return;
      const { target, oldValue, text, isContinuation } = burst;
      burst.target = null;
      event.preventDefault();
      const isScannable = hasValue(target) && target.classList.contains("scannable");
      // A few quick keys at the end of a typed number have the timing of a scan.
      if (isScannable && isContinuation && target.value !== text) return askForValue(target, [target.value, text]);
      if (hasValue(target)) setValue(target, isScannable ? text : oldValue);
      if (!isScannable) reportIgnoredScan(text);
    }
  }

  document.addEventListener("keydown", handleKey, { capture: true });
}

/** @returns {HTMLInputElement | null} The field of the page's scan form. */
export function findCardField() {
  return document.querySelector(".scan-form input");
}

/** @returns {HTMLInputElement} It has no `maxLength`, which would truncate a wrong barcode to a valid one. */
export function createScannableInput() {
  return createElement("input", {
    className: "scannable",
    autocomplete: "off",
    autocapitalize: "characters",
    spellcheck: false,
    required: true,
  });
}

/**
 * @param {string} submitLabel
 * @param {(text: string, suffix: string | null) => void} handleScan Receives the field's text and, if that may be two
 *   inputs joined together, the second of them.
 * @returns {HTMLFormElement}
 */
export function createScanForm(submitLabel, handleScan) {
  const input = Object.assign(createScannableInput(), { placeholder: "Scan or type", required: false });
  const button = createElement("button", { className: "primary" }, submitLabel);
  const form = createElement("form", { className: "scan-form" }, createField("Card number", input), button);
  let lastEditMs = 0;
  let leftoverText = "";

  input.onbeforeinput = ({ inputType, data }) => {
    // Scanners that are built into a phone insert the whole barcode at once.
    const isWholeText = inputType !== "insertCompositionText" && Number(data?.length) > 1;
    if (!inputType.startsWith("insert") || input.selectionStart !== input.value.length) leftoverText = "";
    else if (isWholeText || lastKeyMs - lastEditMs > ABANDONED_TEXT_MS) leftoverText = input.value;
    lastEditMs = lastKeyMs;
  };
  input.onkeydown = ({ key, timeStamp }) => {
    if (key === "Enter" && burst.target === input && isEndOfScan(timeStamp)) {
      leftoverText = input.value === burst.text ? "" : burst.oldValue;
    }
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    const [text, suffix] = [input.value.trim(), input.value.slice(leftoverText.length).trim()];
    input.value = leftoverText = "";
    burst.target = null;
    if (text) handleScan(text, suffix && suffix !== text ? suffix : null);
  };
  return form;
}
