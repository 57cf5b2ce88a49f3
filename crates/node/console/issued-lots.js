/** @file Whether the lots of recorded issues may still be handed over. */

/** @import { Context, Lot, QueueEntry } from "./types.js" */

/** @typedef {Pick<Lot, "item" | "lot" | "is_recalled" | "is_expired" | "hold_sequence">} LotState */

/**
 * The node lists only the lots in stock, and an issue or a write-off may have emptied one.
 * @param {Pick<Context, "api" | "statusFeed">} services
 * @param {string} item
 * @param {Set<string>} codes
 * @param {Lot[]} heldLots
 * @returns {Promise<LotState[]>}
 */
async function fetchItemLots({ api, statusFeed }, item, codes, heldLots) {
  /** @param {string} code */
  const selectRows = (code) => heldLots.filter((row) => row.item === item && row.lot === code);
  const emptyCodes = [...codes].filter((code) => selectRows(code).length === 0);
  if (emptyCodes.length === 0) return [...codes].flatMap(selectRows);
  const [{ lots: recalledCodes }, { submissions }] = await Promise.all([
    api.read(`recalls/${encodeURIComponent(item)}`),
    api.searchSubmissions({ item, without_card: true }),
  ]);
  const emptyLots = emptyCodes.map((lot) => {
    const expiresOn = submissions.find(
      ({ entry, outcome, reversed_by: reversal }) =>
        outcome === "applied" && !reversal && entry.lot === lot && entry.expires_on,
    )?.entry.expires_on;
    const isExpired = expiresOn !== undefined && expiresOn < statusFeed.lastStatus.date;
    return { item, lot, is_recalled: recalledCodes.includes(lot), is_expired: isExpired };
  });
  return [...[...codes].flatMap(selectRows), ...emptyLots];
}

/**
 * @param {Pick<Context, "api" | "statusFeed">} services
 * @param {QueueEntry[]} issues
 * @returns {Promise<LotState[]>} The lots that `issues` drew from.
 */
export async function fetchIssuedLots(services, issues) {
  /** @type {Map<string, Set<string>>} */
  const codesByItem = new Map();
  for (const { item, lot } of issues.flatMap(({ submission }) => submission?.movements ?? [])) {
    if (lot) codesByItem.set(item, (codesByItem.get(item) ?? new Set()).add(lot));
  }
  if (codesByItem.size === 0) return [];
  const { lots } = await services.api.read("lots", { depot: services.api.session.depot });
  const itemLots = [...codesByItem].map(([item, codes]) => fetchItemLots(services, item, codes, lots));
  return (await Promise.all(itemLots)).flat();
}
