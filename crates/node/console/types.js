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
 * @property {boolean} [is_limit_per_household]
 * @property {Record<string, number>} packs
 */

/**
 * @typedef {object} Catalog
 * @property {Item[]} items
 * @property {string} [utc_offset]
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
 * @property {string} [occurred_on]
 * @property {boolean} [is_counted]
 * @property {string[]} [counted_ids]
 * @property {number[]} [counted_sequences]
 * @property {number[]} [uncounted_sequences]
 * @property {DistinctFrom} [distinct_from]
 * @property {number | string} [after_sequence]
 * @property {number} [target_sequence]
 * @property {boolean} [is_offline]
 * @property {string} [target_id]
 * @property {string} [replaces_id]
 * @property {Card} [new_card]
 * @property {number} [size]
 * @property {string} [issued_on]
 * @property {string} [reference]
 * @property {string} [supplier]
 * @property {string} [text]
 * @property {{item: string, lot: string, expires_on: string, quantity: number}[]} [expected_lots]
 * @property {string} [counted_on]
 * @property {boolean} [has_unbooked_documents]
 * @property {number[]} [counted_sequences]
 * @property {number[]} [uncounted_sequences]
 * @property {string} [occurred_on] A date or `now`.
 */

/** @typedef {{kind: string, item: string, quantity: number, lot: string | null, is_reversal: boolean}} Movement */
/** @typedef {{item: string, allowance: number | null, stock: number, available: number}} Remainder */
/** @typedef {{ids?: string[], sequences?: number[], includes_unlisted?: boolean}} DistinctFrom */

/**
 * @typedef {object} Prediction
 * @property {string | null} reason
 * @property {string | null} rejection_code
 * @property {Remainder[]} [remainders]
 * @property {string[]} [over_allowance]
 * @property {Movement[]} movements
 */

/** @typedef {{is_allowed: boolean, code: string, reason: string}} Handover */

/**
 * @typedef {object} Submission
 * @property {string} id
 * @property {"pending" | "committed" | "unknown"} status
 * @property {Handover} [handover] A reply that an earlier release has stored lacks it.
 * @property {{kind: "given" | "withdrawn" | "served_offline", withdrawal_id: string | null}} [decision]
 * @property {"hand_over" | "stored" | "booked"} [offline_outcome]
 * @property {"applied" | "rejected" | null} [outcome]
 * @property {string | null} [rejection_code]
 * @property {string | null} [reason]
 * @property {number | null} [height]
 * @property {number | null} [sequence]
 * @property {number} ticket
 * @property {string} submitted_by
 * @property {number} submitted_unix_ms
 * @property {string | null} [expired_lot]
 * @property {string[]} [over_allowance]
 * @property {number[]} [equal_sequences]
 * @property {boolean} [is_provisional]
 * @property {EntryRequest} entry
 * @property {string | null} [date]
 * @property {Movement[] | null} [movements]
 * @property {Movement[]} [predicted_movements]
 * @property {number} [accepted_sequence]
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
 * @property {number | null} [hold_sequence]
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
 * @property {"member" | "joining" | "suspended" | "removed"} membership
 * @property {string} condition
 * @property {string | null} problem
 * @property {number | null} lag_blocks
 * @property {number | null} last_heard_age_s
 * @property {string | null} software_version
 */

/**
 * @typedef {object} Supply
 * @property {string} item
 * @property {number} stock
 * @property {number} usable_stock
 * @property {number} in_transit
 * @property {number} usable_in_transit
 * @property {number} uncollected
 * @property {number} next_entitlements
 * @property {number} other_use
 * @property {number} requested
 * @property {number} shortage
 * @property {number} surplus
 * @property {string | null} runs_short_on
 */

/**
 * @typedef {object} SuggestedTransfer
 * @property {number} sender
 * @property {number} receiver
 * @property {string} item
 * @property {number} quantity
 * @property {string | null} lot
 * @property {string | null} expires_on
 * @property {string} needed_on
 */

/**
 * @typedef {object} StockRequest
 * @property {number} depot
 * @property {number} sequence
 * @property {string} date
 * @property {number | null} counterparty
 * @property {boolean} is_open
 * @property {{item: string, quantity: number, remaining_quantity: number, fills: {sender: number, waybill: number, quantity: number}[]}[]} lines
 */

/**
 * @typedef {object} Message
 * @property {number} depot
 * @property {string} date
 * @property {number | null} counterparty
 * @property {string} text
 * @property {string | null} submitted_by
 */

/**
 * @typedef {object} Overview
 * @property {string} date
 * @property {number} observed_days
 * @property {(Supply & {unassigned_need?: number})[]} totals
 * @property {{depot: number, membership: string, items: Supply[]}[]} depots
 * @property {SuggestedTransfer[]} suggested_transfers
 * @property {number} suggested_transfer_count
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
 * @property {"registered" | "unregistered" | "unknown" | "suspended" | "replaced" | "merged"} status
 * @property {number} size 0 if the card may not collect.
 * @property {number | null} home_depot
 * @property {Card | null} replaced_by
 * @property {Card | null} merged_into
 * @property {boolean} is_provisional
 * @property {Allowance[]} allowances
 */

/**
 * @typedef {object} OfflineCounter
 * @property {boolean} is_enabled
 * @property {boolean} is_open
 * @property {boolean} can_open
 * @property {boolean} awaits_resend
 * @property {string | null} closed_reason
 * @property {string} last_date
 */

/**
 * @typedef {object} Status
 * @property {number} height
 * @property {string} state
 * @property {boolean} stale
 * @property {string} date
 * @property {string | null} [depot_date]
 * @property {string | null} [date_alarm]
 * @property {OfflineCounter} offline_counter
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
 * @property {{depot: number, is_online: boolean, failed_term_count: number}[]} coordinators
 * @property {{limit_percent: number, available_us: number, capacity_us: number} | null} airtime
 * @property {Record<string, number>} counters
 * @property {{late_frame_count: number}} radio
 */

/** @typedef {{number: string, unit: string}} Amount A decimal number as it was typed, and its unit. */
/** @typedef {{lines: {item: string, amount: Amount}[], isPerPerson: boolean}} Basket */

/** @typedef {import("./queue-types.js").NewQueueEntry} NewQueueEntry */
/** @typedef {import("./queue-types.js").QueueEntry} QueueEntry */
/** @typedef {Pick<Context, "api" | "queue" | "statusFeed">} Services */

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
