//! The text of each rejection, which clerks read.

use crate::{Amount, Catalog, Collection, MAX_STOCK, Rejection, Remainder};

impl Rejection {
    /// Returns the reason, with the names and display units of `catalog`.
    pub fn describe(&self, catalog: &Catalog) -> String {
        let find_item = |code: &str| catalog.get_item(catalog.find_item(code)?);
        let name_item = |code: &str| find_item(code).map_or(code, |item| item.get_name()).to_owned();
        let name_depot = |depot: &u16| catalog.get_depot_name(*depot);
        let format_quantity = |quantity: u64, unit: &str, code: &str| match find_item(code) {
            Some(item) => format!("{} of {}", item.format_quantity(quantity), item.get_name()),
            None => format!("{quantity} {unit} of {code}"),
        };
        let format_amount = |amount: &Amount| format_quantity(amount.quantity, &amount.unit, &amount.item);
        match self {
            Self::UnknownItem(index) => format!("item #{index} is not in the catalog"),
            Self::InsufficientStock(amount) => format!("insufficient stock: {} available", format_amount(amount)),
            Self::StockOverflow => format!("the stock would exceed the maximum of {MAX_STOCK}"),
            Self::HouseholdLimit { last_collection, remaining, renews_on } => {
                let cause = match last_collection {
                    Some(Collection { depot, date }) => {
                        format!("collected at {} on {}", name_depot(depot), date.format_day_and_month())
                    }
                    None => "over the household's allowance".to_owned(),
                };
                format!("{cause}; {} left until {}", format_amount(remaining), renews_on.format_day_and_month())
            }
            Self::UnregisteredCard(card) => format!("card {card} is not in the household register"),
            Self::SuspendedCard(card) => format!("card {card} is suspended"),
            Self::ReplacedCard { card, depot, date } => {
                format!("card {card} was replaced at {} on {}", name_depot(depot), date.format_day_and_month())
            }
            Self::CardInUse(card) => format!("card {card} is already in use"),
            Self::NotHomeDepot(depot) => {
                format!("only {}, the household's home depot, may replace its card", name_depot(depot))
            }
            Self::TooManyReplacements(count) => {
                format!("the household's card was replaced {count} times; officers must register it again first")
            }
            Self::CardQuotaExceeded => {
                "the depot has used its quota of card records; officers must register the household".to_owned()
            }
            Self::UnknownRecipient(index) => format!("recipient #{index} is not in the catalog"),
            Self::SuspendedRecipient(code) => format!("recipient {code} is suspended"),
            Self::InvalidCounterparty(depot) => format!("{} is not another active depot", name_depot(depot)),
            Self::InsufficientTransit { sender, available } => {
                format!("only {} in transit from {}", format_amount(available), name_depot(sender))
            }
            Self::UnknownWaybill { sender, waybill } => {
                format!("no open waybill {sender}-{waybill} for this item and depot")
            }
            Self::TooManyWaybills(limit) => {
                format!("the confirmation spans more than {limit} waybills; confirm them separately")
            }
            Self::TransitQuotaExceeded(limit) => {
                format!("the depot has too many unconfirmed transfers; the limit is {limit}")
            }
            Self::LotRequired(item) => format!("{} is tracked by lot; lot is required", name_item(item)),
            Self::LotNotTracked(item) => {
                format!("{} is not tracked by lot; it takes no lot and no expiry date", name_item(item))
            }
            Self::ExpiryRequired(lot) => format!("lot {lot} is new at this depot; its expiry date is required"),
            Self::ExpiryMismatch { lot, expires_on } => format!("lot {lot} is recorded with expiry date {expires_on}"),
            Self::ExpiredLot { lot, expires_on } => format!("lot {lot} expired on {expires_on}"),
            Self::RecalledLot(lot) => format!("lot {lot} is recalled"),
            Self::HeldLot { lot, sequence } => format!("lot {lot} is on hold at this depot since entry {sequence}"),
            Self::TooManyHolds(limit) => format!("the depot has {limit} lots on hold; a supervisor must release one"),
            Self::DailyMessageLimit(limit) => format!("the depot has sent its {limit} messages of today"),
            Self::TooManyRequests(limit) => {
                format!("the depot has {limit} open requests for stock; a supervisor must withdraw one")
            }
            Self::TooManyDepotLots(limit) => format!("a depot holds at most {limit} lots beyond two of each item"),
            Self::TooManyLots(limit) => format!("a depot holds at most {limit} lots of one item"),
            Self::NotReversible(sequence) => format!(
                "entry {sequence} of this depot cannot be reversed: it is too old, was not applied, \
                 is a closed transfer, is itself a reversal, or is a count, confirmation or card replacement of \
                 rule version 1"
            ),
            Self::AlreadyReversed { sequence, reversed_by } => {
                format!("entry {sequence} was already reversed by entry {reversed_by}")
            }
            Self::CorrectedByCount(sequence) => format!(
                "the count in entry {sequence} may already have made this change; reverse that count first and count \
                 again, or set ignore_later_counts if the goods moved after it or will be booked again unchanged"
            ),
            Self::OutdatedBookQuantity(sequence) => format!(
                "the ledger has not shown book_quantity since the count in entry {sequence}, which is too old to be \
                 replaced; count again, or omit book_quantity if the count is current"
            ),
            Self::SeveralExpiryDates(lot) => {
                format!("the depot holds lot {lot} with several expiry dates; count all of it, and omit expires_on")
            }
            Self::StockMoved(item) => format!(
                "officers have moved stock of {} since its last count, and this count may be older than that; count \
                 again, with the present stock as book_quantity, and with ignore_later_counts if it exceeds that",
                name_item(item)
            ),
            Self::CountedByReceiver { receiver, sequence } => format!(
                "the count in entry {sequence} of {} found a surplus that may be these goods; that depot must first \
                 count again without them, or set ignore_later_counts if no count there or here includes them or they \
                 will be booked again",
                name_depot(receiver)
            ),
            Self::CountedAtDestination { depot, sequence } => format!(
                "officers have since moved this stock to {}, whose count in entry {sequence} may already have made this \
                 change; that depot must reverse it first, or set ignore_later_counts if the goods moved after it",
                name_depot(depot)
            ),
            Self::CancelledWaybill { sender, waybill } => format!(
                "{} has taken back waybill {waybill}, whose goods may be this count's surplus; count again, and set \
                 ignore_later_counts if the surplus is still here",
                name_depot(sender)
            ),
            Self::LotUncertain(item) => format!(
                "the depot's usable lots of {} have changed since the handover; name the lot that was handed over",
                name_item(item)
            ),
            Self::AnswerRequired(item) => format!(
                "a count of {} and another entry may describe the same goods, and their order was not known when this \
                 one was accepted; enter it again to be asked",
                name_item(item)
            ),
            Self::SupersededCount { item, sequence: Some(sequence) } => {
                format!("count {sequence} of {} was taken after this one, and stands", name_item(item))
            }
            Self::SupersededCount { item, sequence: None } => {
                format!(
                    "officers moved the depot's stock of {} after this count was taken; count again",
                    name_item(item)
                )
            }
            Self::IrreversibleCount(sequence) => {
                format!("later entries rest on count {sequence}, so it cannot be reversed; count again instead")
            }
            Self::LoadCounted { receiver, sequence } => format!(
                "count {sequence} of {0} has put these goods in its stock, so only {0} can book their return",
                name_depot(receiver)
            ),
            Self::LoadAtDepartedDepot(receiver) => format!(
                "this load is in the stock of {0}; either {0} books its return once it is resumed, or officers move its \
                 stock and the destination counts without the load",
                name_depot(receiver)
            ),
            Self::LoadMoved { destination, item } => format!(
                "officers have moved this load into the stock of {0}, so {0} must first count its {1} without it",
                name_depot(destination),
                name_item(item)
            ),
            Self::CutOffUnknown => {
                "this node does not have all of the depot's entries since the count was taken; count again".to_owned()
            }
            Self::FutureDate { date, ledger_date } => format!("{date} is after today's date, {ledger_date}"),
            Self::EarlierPeriod { item, date } => {
                format!("{date} is in an earlier ration period of {}; book the goods as a late issue", name_item(item))
            }
            Self::UnusableStock { available, cause } => {
                format!(
                    "insufficient stock: {} available, because {}",
                    format_amount(available),
                    cause.describe(catalog)
                )
            }
            Self::TransferConfirmed(waybill) => {
                format!("transfer {waybill} has been confirmed in part; return its remainder instead")
            }
            Self::Admin(error) => error.to_string(),
            Self::NewerRulesRequired => "the entry needs rules that start once most depots have upgraded".to_owned(),
            Self::WithRemainders { cause, remainders } if remainders.len() == 1 => cause.describe(catalog),
            Self::WithRemainders { cause, remainders } => {
                let amounts = remainders
                    .iter()
                    .map(|Remainder { available, unit, item, .. }| format_quantity(*available, unit, item));
                format!("{}; this basket can have {}", cause.describe(catalog), Vec::from_iter(amounts).join(", "))
            }
            Self::LateIssuesDisabled => "officers have not enabled late issues".to_owned(),
            Self::LateIssueDate { first_date, last_date } => {
                format!("the date of a late issue must be from {first_date} to {last_date}")
            }
            Self::LateIssueAwayFromHome(card) => format!("only the home depot of card {card} may book a late issue"),
            Self::LateIssueLimit(limit) => {
                format!("the depot has booked its {limit} late issues of this month; officers can raise the limit")
            }
            Self::DailyHouseholdLimit(limit) => {
                format!("the depot has served its {limit} households of today; officers can raise the limit")
            }
            Self::DailyReplacementLimit(limit) => {
                format!("the depot has replaced its {limit} cards of today; officers can raise the limit")
            }
            Self::CardChanged(card) => format!("card {card} has been replaced or withdrawn since"),
            Self::RegistrationDisabled => "officers have not enabled registration at the depots".to_owned(),
            Self::RegistrationSizeLimit(limit) => {
                format!("a depot may register at most {limit} persons on one card; officers can register more")
            }
            Self::DailyRegistrationLimit(limit) => {
                format!("the depot has made its {limit} changes of the register of today; officers can raise the limit")
            }
            Self::TooFewMembers { card, member_count } => format!(
                "the size of card {card} is {member_count}; a split must leave at least one person, and a merge can move \
                 at most all"
            ),
            Self::SameHousehold(card) => format!("card {card} cannot be merged with itself"),
            Self::MergeAwayFromHome(depot) => {
                format!("only {}, the home depot of the household that they join, may add persons", name_depot(depot))
            }
            Self::HouseholdTooLarge(card) => format!("card {card} would be for more than 255 persons"),
            Self::TooManyHouseholdChanges(limit) => format!(
                "these households and their relatives have had {limit} recent or unconfirmed changes; officers can set \
                 their sizes"
            ),
            Self::MergedCard { card, target } => format!("the household of card {card} has joined card {target}"),
            Self::NotProvisional(sequence) => format!("officers have already confirmed or undone entry {sequence}"),
            Self::HouseholdChanged(card) => {
                format!("persons have since left or joined card {card}; that must be reversed first")
            }
            Self::HouseholdHasCollected(card) => format!(
                "card {card} has collected in this period; reverse those issues first, or ask officers to correct or \
                 revoke the household"
            ),
            Self::AwayFromHome(depot) => format!("this household collects only at {}", name_depot(depot)),
            Self::AwaitsAcknowledgement { depot, last_date } => format!(
                "{} may be serving these persons offline; they can collect here once it has acknowledged the change, \
                 or else after {}",
                name_depot(depot),
                last_date.format_day_and_month()
            ),
            Self::OfflineCounterDisabled => "officers have not enabled the offline counter".to_owned(),
            Self::NotHomeHousehold(card) => {
                format!("the offline counter serves only this depot's home households, and card {card} is not one")
            }
            Self::AlreadyBooked => "an earlier copy of this offline entry is in the ledger".to_owned(),
            Self::OfflineTagTooOld => {
                "the ledger can no longer tell whether this offline entry is booked; look for it in a report".to_owned()
            }
            Self::NothingToWithdraw => "the withdrawn scan has issued nothing".to_owned(),
            Self::UnknownLot(lot) => format!("the depot holds nothing of lot {lot}"),
            Self::ExpiryUnchanged { lot, expires_on } => format!("lot {lot} already has expiry date {expires_on}"),
            Self::UnknownEntry(sequence) => format!("this depot has no entry {sequence}"),
            Self::AlreadyFlagged(sequence) => format!("entry {sequence} has already flagged this"),
            Self::TooManyFlags(limit) => format!("the depot has {limit} open flags; a supervisor must close some"),
            Self::UnknownSubmitter(index) => format!("this depot has no submitter #{index}"),
            Self::ExpiryHistoryIncomplete(sequence) => format!(
                "the depot's expiry corrections since entry {sequence} are no longer recorded; close an open waybill \
                 at its receiver, and book the goods with a count or a receive"
            ),
        }
    }
}
