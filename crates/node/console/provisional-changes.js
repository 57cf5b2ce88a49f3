/** @file The depot's changes of the register that officers have not reviewed yet. */

import { createPanel, createTable } from "./dom.js";
import { describeSubject } from "./entry-text.js";
import { formatDate } from "./format.js";

/** @import { Column } from "./dom.js" */
/** @import { Card, Context } from "./types.js" */

/** @typedef {{kind: string, household: Card, source: Card | null, size: number, date: string}} ProvisionalChange */

const INITIAL_ROW_COUNT = 10;

/**
 * The panel is hidden while no change is provisional.
 * @param {Context} context
 * @returns {{element: HTMLElement, load: (read: Context["api"]["read"]) => Promise<void>}}
 */
export function createProvisionalPanel({ api, catalog }) {
  /** @type {Column<ProvisionalChange>[]} */
  const columns = [
    {
      title: "Change",
      render: ({ kind, household, source, size }) =>
        describeSubject(catalog, { kind, household: source ?? household, new_card: household, size }),
      className: "key",
    },
    { title: "Date", render: ({ date }) => formatDate(date) },
  ];
  const table = createTable(columns, "", INITIAL_ROW_COUNT);
  const element = createPanel("Waiting for the officers' review", table.element);
  element.hidden = true;
  return {
    element,
    async load(read) {
      /** @type {{changes: ProvisionalChange[]}} */
      const { changes } = await read("register/provisional", { depot: api.session.depot });
      table.update(changes.toReversed());
      element.hidden = changes.length === 0;
    },
  };
}
