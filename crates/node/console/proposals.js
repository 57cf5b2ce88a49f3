/** @file The proposals that wait for officers' approvals. */

import { createElement, createHint, createNote, createPanel, createTable } from "./dom.js";
import { formatDate } from "./format.js";

/** @import { Column } from "./dom.js" */
/** @import { Context } from "./types.js" */

/**
 * @typedef {object} PendingProposal
 * @property {string} id
 * @property {{publisher_name: string}} publication
 * @property {string} expires_on
 * @property {string[]} descriptions
 * @property {string[]} approver_names
 * @property {string | null} error
 */

const INITIAL_ROW_COUNT = 5;

/**
 * The panel is hidden while no proposal is pending.
 * @returns {{element: HTMLElement, load: (read: Context["api"]["read"]) => Promise<void>}}
 */
export function createProposalPanel() {
  let threshold = 0;
  /** @type {Column<PendingProposal>[]} */
  const columns = [
    { title: "Proposal", render: ({ id }) => id.slice(0, 9), className: "key" },
    { title: "From", render: (row) => row.publication.publisher_name },
    { title: "Expires", render: (row) => formatDate(row.expires_on) },
    {
      title: "Approvals",
      render: ({ approver_names: names }) => [`${names.length} of ${threshold}`, createNote(names.join(", "))],
    },
    {
      title: "Change",
      render: ({ descriptions, error }) => [
        ...descriptions.map((text) => createElement("div", {}, text)),
        error !== null && createNote(`It cannot be approved: ${error}`),
      ],
      className: "wide",
    },
  ];
  const table = createTable(columns, "", INITIAL_ROW_COUNT);
  const moreHint = createHint("More may be pending; slotledger admin pending lists all.");
  const element = createPanel("Proposals for officers", table.element, moreHint);
  element.hidden = true;
  return {
    element,
    async load(read) {
      /** @type {{threshold: number, proposals: PendingProposal[], next_publisher: number | null}} */
      const reply = await read("admin/proposals", {});
      threshold = reply.threshold;
      table.update(reply.proposals);
      element.hidden = reply.proposals.length === 0;
      moreHint.hidden = reply.next_publisher === null;
    },
  };
}
