/** @file DOM construction. Strings always become text nodes and are never parsed as markup. */

/** @typedef {Node | string | null | false} Child `null` and `false` are skipped. */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/**
 * @param {string} label
 * @param {(event: MouseEvent) => unknown} handleClick
 * @param {string} [className]
 * @returns {HTMLButtonElement}
 */
export function createButton(label, handleClick, className = "") {
  return createElement("button", { type: "button", className, onclick: handleClick }, label);
}

/**
 * @param {string} label
 * @param {HTMLElement} control
 * @returns {HTMLLabelElement}
 */
export function createField(label, control) {
  control.ariaLabel = label;
  return createElement("label", { className: "field" }, createElement("span", {}, label), control);
}

/**
 * @param {[value: string, label: string][]} options
 * @param {string} [selectedValue]
 * @returns {HTMLSelectElement}
 */
export function createSelect(options, selectedValue) {
  const elements = options.map(([value, label]) => new Option(label, value, false, value === selectedValue));
  return createElement("select", { required: true }, ...elements);
}

/**
 * @param {string} title
 * @param {Child[]} children
 * @returns {HTMLElement}
 */
export function createPanel(title, ...children) {
  return createElement(
    "section",
    { className: "panel", ariaLabel: title },
    createElement("h2", {}, title),
    ...children,
  );
}

/**
 * @param {string} text
 * @returns {HTMLElement}
 */
export function createHint(text) {
  return createElement("p", { className: "hint" }, text);
}

/**
 * @param {Child[]} children
 * @returns {HTMLElement} A secondary line of a table cell.
 */
export function createNote(...children) {
  return createElement("small", {}, ...children);
}

/**
 * @param {"go" | "wait" | "stop" | "neutral"} className
 * @param {string} text
 * @returns {HTMLElement}
 */
export function createBadge(className, text) {
  return createElement("mark", { className }, text);
}

/** @returns {HTMLParagraphElement} A live region for error messages, hidden while it is empty. */
export function createAlert() {
  return createElement("p", { className: "alert", role: "alert" });
}

/**
 * Sets `element`'s text only if it differs, so that a live region does not announce it again.
 * @param {Element} element
 * @param {string} text
 */
export function updateText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Replaces `parent`'s children but retains each equal one, so that a refresh loses neither the focus nor a click.
 * A retained child keeps its event handlers, which must therefore depend only on data that the child displays.
 * @param {Element} parent
 * @param {Element[]} newChildren
 */
export function updateChildren(parent, newChildren) {
  const unusedChildren = new Set(parent.children);
  const children = newChildren.map((newChild) => {
    const child = [...unusedChildren].find((oldChild) => oldChild.isEqualNode(newChild)) ?? newChild;
    unusedChildren.delete(child);
    return child;
  });
  unusedChildren.forEach((child) => child.remove());
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
}

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title Empty for a column of buttons.
 * @property {(row: Row) => Child | Child[]} render
 * @property {string} [className]
 */

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {string} emptyText
 * @param {number} [initialRowCount] Further rows are displayed on request.
 * @returns {{element: HTMLElement, update: (rows: Row[]) => void, clear: () => void}}
 */
export function createTable(columns, emptyText, initialRowCount = Infinity) {
  const headers = columns.map(({ title, className = "" }) => createElement(title ? "th" : "td", { className }, title));
  const body = createElement("tbody");
  const table = createElement(
    "table",
    { className: "data" },
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    body,
  );
  const placeholder = createElement("p", { className: "placeholder" });
  let maxRowCount = initialRowCount;
  /** @type {Row[]} */
  let allRows = [];
  const expandButton = createButton("", () => {
    maxRowCount = Infinity;
    update(allRows);
  });

  /** @param {Row[]} rows */
  function update(rows) {
    allRows = rows;
    updateChildren(body, rows.slice(0, maxRowCount).map(renderRow));
    updateText(placeholder, rows.length === 0 ? emptyText : "");
    updateText(expandButton, `Show ${rows.length - maxRowCount} more`);
    table.hidden = rows.length === 0;
    expandButton.hidden = rows.length <= maxRowCount;
  }

  function clear() {
    table.hidden = expandButton.hidden = true;
    placeholder.textContent = "Loading…";
  }

  /** @param {Row} row */
  function renderRow(row) {
    const cells = columns.map(({ title, render, className = "" }) => {
      const cell = createElement("td", { className }, ...[render(row)].flat());
      cell.dataset.title = title;
      return cell;
    });
    return createElement("tr", {}, ...cells);
  }

  clear();
  return { element: createElement("div", {}, table, placeholder, expandButton), clear, update };
}
