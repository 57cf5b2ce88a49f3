/** @file Shared types. Those with snake_case fields are the JSON of the HTTP API. Browsers never load this file. */

/** @typedef {"auditor" | "clerk" | "supervisor"} Role */
/** @typedef {{name: string, role: Role, depot: number}} Session */
/** @typedef {number | string} Quantity Base units, or text such as `12.5 kg`. */
/** @typedef {{item: string, quantity: Quantity, lot?: string | null}} Line */
/** @typedef {number | string} Card A number, or a card as printed. */

/**
 * @typedef {"expired" | "damaged" | "stolen" | "missing" | "found" | "cold_chain" | "scooping_loss" | "entry_error"
 *   | "recalled" | "opening" | "other"} ReasonCode
 */

/**
 * @typedef {object} Item
 * @property {string} code
 * @property {string | null} [name]
 * @property {string} category
 * @property {string} unit
 * @property {boolean} is_lot_tracked
 * @property {Record<string, number>} packs
 */

/**
 * @typedef {object} Catalog
 * @property {Item[]} items
 * @property {{code: string, kind: string, is_suspended: boolean}[]} recipients
 * @property {{name?: string | null}[]} [depots]
 * @property {{max_age_days: number, max_monthly_count: number, is_home_depot_only: boolean} | null} [late_issues]
 */

/**
 * @typedef {object} EntryRequest
 * @property {string} kind
 * @property {string} [item]
 * @property {Quantity} [quantity]
 * @property {string | null} [lot]
 * @property {Line[]} [lines]
 * @property {Card} [household]
 * @property {string} [recipient]
 * @property {number} [counterparty]
 * @property {string} [expires_on]
 * @property {number} [waybill]
 * @property {string} [loss_reason]
 * @property {string} [reason_code]
 * @property {Quantity} [book_quantity]
 * @property {boolean} [ignore_later_counts]
 * @property {number} [after_sequence]
 * @property {number} [target_sequence]
 * @property {Card} [new_card]
 * @property {string} [issued_on]
 * @property {string} [reference]
 * @property {string} [supplier]
 * @property {{item: string, lot: string, expires_on: string, quantity: number}[]} [expected_lots]
 * @property {string} [counted_on]
 * @property {boolean} [has_unbooked_documents]
 * @property {number[]} [counted_sequences]
 * @property {number[]} [uncounted_sequences]
 * @property {string} [occurred_on] A date or `now`.
 */

/** @typedef {{kind: string, item: string, quantity: number, lot: string | null, is_reversal: boolean}} Movement */
/** @typedef {{item: string, allowance: number | null, stock: number, available: number}} Remainder */
/** @typedef {{reason: string | null, rejection_code: string | null, remainders?: Remainder[]}} Prediction */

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
 * @property {number} [clock_step_s]
 * @property {boolean} [isSinceStart] Whether the node has run since it accepted the entry.
 * @property {string | null} [expired_lot]
 * @property {string | null} [exceeds_limit_on]
 * @property {boolean} [is_provisional]
 * @property {string | null} [source]
 * @property {EntryRequest} entry
 * @property {string | null} [date]
 * @property {Movement[] | null} [movements]
 * @property {Remainder[]} [remainders]
 * @property {{sequence: number | null} | null} [reversed_by]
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
 * @typedef {object} WaybillLine
 * @property {string} item
 * @property {number} sent_quantity
 * @property {number} confirmed_quantity
 * @property {number} lost_quantity
 * @property {ReasonCode | null} loss_reason
 * @property {number} returned_quantity
 * @property {number} remaining_quantity
 * @property {Lot[]} lots Those in transit.
 */

/**
 * @typedef {object} Waybill
 * @property {number} sender
 * @property {number} receiver
 * @property {number} waybill
 * @property {string | null} reference
 * @property {string} sent_on
 * @property {boolean} is_open
 * @property {number | null} [return_of]
 * @property {WaybillLine[]} lines
 */

/**
 * @typedef {object} Flag
 * @property {number} sequence
 * @property {string} date
 * @property {number | null} target_sequence
 * @property {Card | null} household
 * @property {string | null} submitted_by
 */

/**
 * @typedef {object} DepotStatus
 * @property {number} depot
 * @property {"member" | "suspended" | "removed"} membership
 * @property {string} condition
 * @property {string | null} problem
 * @property {number | null} lag_blocks
 * @property {number | null} last_heard_age_s
 * @property {string | null} software_version
 */

/**
 * @typedef {object} Cover
 * @property {string} item
 * @property {number} stock
 * @property {number} usable_stock
 * @property {number} in_transit
 * @property {number} usable_in_transit
 * @property {number | null} days_of_cover
 * @property {number | null} days_of_cover_after_arrival
 */

/**
 * @typedef {object} Overview
 * @property {Cover[]} totals
 * @property {{depot: number, membership: string, items: Cover[]}[]} depots
 * @property {(Lot & {sender: number | null, waybill: number | null})[]} expiring_lots
 * @property {number} expiring_lot_count
 * @property {(Omit<Waybill, "lines" | "is_open"> & {item: string, remaining_quantity: number, age_days: number})[]} old_waybills
 * @property {number} old_waybill_count
 * @property {DepotStatus[]} depots_down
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
 * @property {Card | null} replaced_by
 * @property {Allowance[]} allowances
 */

/**
 * @typedef {object} Status
 * @property {number} height
 * @property {string} state
 * @property {boolean} stale
 * @property {string} date
 * @property {string | null} [date_alarm]
 * @property {{last_height: number}[]} history_gaps
 * @property {string} software_version
 * @property {number} rule_version
 * @property {number} member_count
 * @property {number[]} depots_to_call
 * @property {DepotStatus[]} depots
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
 * @property {number[]} suspects
 * @property {Record<string, number>} counters
 * @property {{late_frame_count: number}} radio
 */

/** @typedef {{number: string, unit: string}} Amount A decimal number as it was typed, and its unit. */
/** @typedef {{lines: {item: string, amount: Amount}[], isPerPerson: boolean}} Basket */

/**
 * @typedef {object} DuplicateCheck
 * @property {number} displayedHeight The user cannot have seen the effect of later blocks.
 * @property {string[]} acceptedKeys The similar entries in spite of which the user has submitted.
 */

/**
 * @typedef {object} NewQueueEntry
 * @property {string} id
 * @property {string} author The name of the token that may submit the entry.
 * @property {number} createdUnixMs
 * @property {EntryRequest} request
 * @property {"queued" | "pending" | "applied" | "reversed" | "rejected" | "refused" | "unknown"} state The node has
 *   accepted a `pending` entry, but not a `queued` one. The ledger `rejected` an entry; the node `refused` a request.
 * @property {number | null} firstTriedHeight `null` until the first try.
 * @property {Submission} [submission] The node's latest reply.
 * @property {string} [reason]
 * @property {string | null} [warning] The rejection that the node predicted before the first try.
 * @property {Remainder[]} [remainders] What a refused issue could get instead.
 * @property {string | null} [ledgerDate] The ledger's date at the commit.
 * @property {boolean} [isScan] Whether an existing entry for the card takes precedence.
 * @property {boolean} [isPerPerson] Whether `request` must still be multiplied by the household's size.
 * @property {string} [basketText] The basket at the time of the scan, as JSON.
 * @property {string} [scanSuffix] The second part of a card that may be two inputs joined together.
 * @property {boolean} [isRescanned]
 * @property {number} [rescanCount] The number of scans since the result.
 * @property {boolean} [isAfterRefusal] Whether the entry replaced a refusal of the same card.
 * @property {number | null} [unclearedSequence] The issue of an earlier visit whose card this entry replaced.
 * @property {number | null} [reversedSequence] Likewise, if that issue was reversed. It counts while the node shows it as recent.
 * @property {string} [replacedId] The entry that is removed when this one is inserted.
 * @property {boolean} [needsCardCheck] Whether the node is asked for an earlier issue, as for a scan.
 * @property {number[]} [acceptedSequences] The earlier issues in spite of which the clerk has issued again.
 * @property {boolean} [isGapAccepted] Whether the clerk has issued again although a gap in the history may hide an issue.
 * @property {boolean} [isGapRefusal] Whether the entry was refused for that reason.
 * @property {string} [awaitedId] A pending issue to the same card. It counts as recent, however long it takes to commit.
 * @property {number} [openTryCount] The tries that the node has not refused.
 * @property {boolean} [isAdopted] Whether `submission` is an earlier issue, which the scan found at the node.
 * @property {DuplicateCheck} [duplicateCheck] A dialog's check, which runs again before each try.
 * @property {Submission[]} [duplicates] What that check found. The entry waits until the user accepts them.
 * @property {string} [prerequisiteId] The entry that must be applied before this one is sent.
 */

/** @typedef {NewQueueEntry & {key: number}} QueueEntry `key` is the IndexedDB key, which increases with each insertion. */

/**
 * @typedef {object} Context What a page receives.
 * @property {import("./api.js").Api} api
 * @property {Catalog} catalog Updated in place.
 * @property {import("./queue.js").Queue} queue
 * @property {import("./status-feed.js").StatusFeed} statusFeed
 * @property {import("./delivery.js").Delivery} delivery
 * @property {import("./revalidation.js").Revalidation} revalidation
 * @property {number} [displayedHeight] The height of the ledger data on the page.
 * @property {(role: Role) => boolean} hasRole
 * @property {AbortSignal} signal Aborts when the user leaves the page.
 */

export {};
