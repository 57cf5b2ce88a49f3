/** @file The types of the queue's entries, which browsers keep across releases. Browsers never load this file. */

/** @import { Question } from "./question.js" */
/** @import { DistinctFrom, EntryRequest, Remainder, Submission } from "./types.js" */

/**
 * @typedef {object} NewQueueEntry
 * @property {string} id
 * @property {string} author The name of the token that may submit the entry.
 * @property {number} createdUnixMs
 * @property {EntryRequest} request
 * @property {"queued" | "pending" | "applied" | "reversed" | "rejected" | "refused" | "unknown" | "booked"} state The
 *   node has accepted a `pending` entry, but not a `queued` one. The ledger `rejected` an entry; the node `refused` a
 *   request. A `booked` entry of the offline counter is in the ledger, and had its verdict before.
 * @property {number | null} firstTriedHeight `null` until the first try.
 * @property {number} [openTryCount] The tries that the node has not refused.
 * @property {{displayedHeight: number, displayedDate?: string}} [duplicateCheck] The user cannot have seen the effect of
 *   later blocks, and has made the entry on that date of the ledger or later.
 * @property {string} [prerequisiteId] The entry that must be applied before this one is sent.
 * @property {string} [replacedId] The entry that is removed when this one is inserted.
 * @property {Question} [question] The entry waits until the user answers it, or its cause ends.
 * @property {number} [askedUnixMs] When `question` was stored. Its answers may expire.
 * @property {boolean} [isAwaitingIssue] Whether `question` is about a pending issue, whose result may settle it.
 * @property {Record<string, any>} [answers] The fields of the user's answers, which `request` includes.
 * @property {Submission} [submission] The node's latest reply.
 * @property {string} [reason]
 * @property {string | null} [warning] The rejection that the node predicted before the first try.
 * @property {Remainder[]} [remainders] What an issue that exceeds the allowance or the stock could get instead.
 * @property {string | null} [ledgerDate] The ledger's date at the commit.
 * @property {boolean} [isScan] Whether an existing entry for the card takes precedence.
 * @property {boolean} [isPerPerson] Whether `request` must still be multiplied by the household's size.
 * @property {string} [basketText] The basket at the time of the scan, as JSON.
 * @property {string} [scanSuffix] The second part of a card that may be two inputs joined together.
 * @property {boolean} [isRescanned]
 * @property {number} [rescanCount] The number of scans since the result.
 * @property {boolean} [isAfterRefusal] Whether the entry replaced a refusal of the same card.
 * @property {number | null} [unclearedSequence] The issue of an earlier visit whose card this entry replaced.
 * @property {boolean} [isAdopted] Whether `submission` is an earlier entry that the node found, not this one's own.
 * @property {DistinctFrom} [earlierIssues] All the issues that an adopted scan would have repeated.
 * @property {boolean} [wasDelayed] Whether the issue waited through an outage, in which clerks use tally sheets.
 * @property {boolean} [isGivenOnPaper] Whether the clerk has handed the goods over without a verdict.
 * @property {boolean} [isPaperReported] Whether the node has accepted that mark. It is absent until the node answers.
 * @property {string} [decisionRefusal] Why the node has refused to withdraw or replace this scan.
 * @property {string} [tabId] The tab in which the card was scanned.
 * @property {string[]} [repeatingTabIds] The other tabs in which it was scanned again.
 * @property {EntryRequest} [offlineEntry] What the offline counter has accepted. It is sent again if the node loses it.
 * @property {boolean} [isCleared] Whether the entry is only kept for that case, and is not displayed.
 * @property {boolean} [isAlreadyGiven] Whether the goods of this offline issue had left before its verdict.
 * @property {boolean} [needsFlag] Whether the clerk reported a wrong card before the issue had a sequence to flag.
 */

/** @typedef {NewQueueEntry & {key: number}} QueueEntry `key` is the IndexedDB key, which increases with each insertion. */

export {};
