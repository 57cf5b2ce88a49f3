/** @file Shared types. Those with snake_case fields are the JSON of the HTTP API. Browsers never load this file. */

/** @typedef {"auditor" | "clerk" | "supervisor"} Role */
/** @typedef {{name: string, role: Role, depot: number}} Session */
/** @typedef {number | string} Quantity Base units, or text such as `12.5 kg`. */
/** @typedef {{item: string, quantity: Quantity, lot?: string}} Line */

/**
 * @typedef {"expired" | "damaged" | "stolen" | "missing" | "found" | "cold_chain" | "scooping_loss" | "entry_error"
 *   | "recalled" | "opening" | "other"} ReasonCode
 */

/**
 * @typedef {object} Item
 * @property {string} code
 * @property {string} category
 * @property {string} unit
 * @property {number | null} period_days
 * @property {boolean} is_lot_tracked
 * @property {Record<string, number>} packs
 */

/** @typedef {{items: Item[], recipients: {code: string, kind: string, is_suspended: boolean}[]}} Catalog */

/**
 * @typedef {object} EntryRequest
 * @property {string} kind
 * @property {string} [item]
 * @property {Quantity} [quantity]
 * @property {string} [lot]
 * @property {Line[]} [lines]
 * @property {number} [household]
 * @property {string} [recipient]
 * @property {number} [counterparty]
 * @property {string} [expires_on]
 * @property {number} [waybill]
 * @property {string} [loss_reason]
 * @property {string} [reason_code]
 * @property {Quantity} [book_quantity]
 * @property {number} [target_sequence]
 * @property {number} [new_card]
 */

/**
 * @typedef {object} Submission
 * @property {string} id
 * @property {"pending" | "committed" | "unknown"} status
 * @property {"applied" | "rejected" | null} [outcome]
 * @property {string | null} [reason]
 * @property {number | null} [height]
 * @property {number | null} [sequence]
 * @property {number} ticket
 * @property {string} submitted_by
 * @property {number} submitted_unix_ms
 * @property {EntryRequest} entry
 */

/** @typedef {{depot: number, item: string, stock: number}} Balance */

/**
 * @typedef {object} Lot
 * @property {number} depot
 * @property {string} item
 * @property {string} lot
 * @property {number} quantity
 * @property {string} expires_on
 * @property {boolean} is_expired
 * @property {boolean} is_recalled
 */

/**
 * @typedef {object} Transfer
 * @property {number} sender
 * @property {number} receiver
 * @property {number} waybill
 * @property {string} item
 * @property {number} sent_quantity
 * @property {number} remaining_quantity
 * @property {string} sent_on
 * @property {Lot[]} lots
 */

/**
 * @typedef {object} Allowance
 * @property {string} item
 * @property {number} limit
 * @property {number} used
 * @property {number} remaining
 * @property {string} renews_on
 * @property {{depot: number, date: string} | null} last_collection
 */

/**
 * @typedef {object} Household
 * @property {number} height
 * @property {"registered" | "unregistered" | "unknown" | "suspended" | "replaced"} status
 * @property {number} size 0 if the card may not collect.
 * @property {number | null} home_depot
 * @property {number | null} replaced_by
 * @property {Allowance[]} allowances
 */

/**
 * @typedef {object} Status
 * @property {number} height
 * @property {"ready" | "no_radio" | "not_a_member" | "synchronizing" | "catching_up" | "recovering" | "no_quorum"
 *   | "electing" | "stalled"} state
 * @property {string} explanation
 * @property {number} node_count
 * @property {number} quorum
 * @property {boolean} is_clock_synchronized
 * @property {number | null} slot
 * @property {number | null} slot_owner
 * @property {number | null} leader
 * @property {string | null} step
 * @property {number[]} voters
 * @property {number[]} heard_nodes
 * @property {number} commit_age_us
 * @property {number} pending_count
 * @property {boolean} is_jamming_suspected
 * @property {number[]} offenders
 * @property {number[]} suspects
 * @property {Record<string, number>} counters
 * @property {{late_frame_count: number}} radio
 */

/** @typedef {{number: string, unit: string}} Amount A decimal number as it was typed, and its unit. */
/** @typedef {{lines: {item: string, amount: Amount}[], isPerPerson: boolean}} Basket */

/**
 * @typedef {object} QueueEntry
 * @property {number} key The IndexedDB key, which increases with each insertion.
 * @property {string} id
 * @property {string} author The name of the token that created the entry.
 * @property {number} createdUnixMs
 * @property {EntryRequest} request
 * @property {"queued" | "pending" | "applied" | "reversed" | "rejected" | "refused" | "unknown"} state The node has
 *   accepted a `pending` entry, but not a `queued` one. The ledger `rejected` an entry; the node `refused` a request.
 * @property {number | null} firstTriedHeight `null` until the first try.
 * @property {Submission} [submission] The node's latest reply.
 * @property {string} [reason]
 * @property {string | null} [warning] The rejection that the node predicted before the first try.
 */

/**
 * @typedef {object} Context What a page receives.
 * @property {import("./api.js").Api} api
 * @property {Catalog} catalog Updated in place.
 * @property {import("./queue.js").Queue} queue
 * @property {import("./status-feed.js").StatusFeed} statusFeed
 * @property {(role: Role) => boolean} hasRole
 * @property {AbortSignal} signal Aborts when the user leaves the page.
 */

export {};
