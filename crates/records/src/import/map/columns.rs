//! The columns that an import understands, and their spellings.

use crate::import::read::words::{is_among, normalize_key, split_words};

/// The field that a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum, strum::Display, strum::EnumCount)]
#[strum(serialize_all = "snake_case")]
#[value(rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/import.md defines the columns")]
pub enum Column {
    Id,
    Date,
    Time,
    Status,
    Depot,
    Kind,
    Item,
    Quantity,
    Counted,
    Unit,
    Bin,
    Household,
    Counterparty,
    Origin,
    Destination,
    Recipient,
    Lot,
    ExpiresOn,
    Waybill,
    Supplier,
    Reference,
    LossReason,
    ReasonCode,
    BookQuantity,
    AfterSequence,
    TargetSequence,
    NewCard,
    Size,
    HomeDepot,
    /// KoboToolbox's number of a submission, which is unique on one server and survives edits.
    #[value(skip)]
    #[strum(serialize = "_id")]
    KoboId,
    /// The first `_uuid` of a submission.
    #[value(skip)]
    #[strum(serialize = "rootUuid")]
    KoboRootUuid,
    /// It changes with each edit of the submission.
    #[value(skip)]
    #[strum(serialize = "_uuid")]
    KoboUuid,
    /// The reviewer's verdict on the submission.
    #[value(skip)]
    #[strum(serialize = "_validation_status")]
    KoboValidationStatus,
    /// Present in the sheet of a repeat group, where several rows belong to one submission.
    #[value(skip)]
    #[strum(serialize = "_parent_index")]
    KoboParentIndex,
}

/// How surely a header cell names a column. Of the cells that name one column, the lowest rank is read.
pub(super) type Rank = usize;
pub(super) const OVERRIDE_RANK: Rank = 0;
const NAME_RANK: Rank = 1;

/// For each column, its names, and then in order of preference those that serve only if the header has no better one.
const SPELLINGS: &[(Column, &str, &str)] = &[
    (Column::Id, "id entryid", "transactionid recordid"),
    (
        Column::Date,
        "date issuedon issuedate dateissued dateofissue distributiondate dateofdistribution transactiondate countdate \
         datecounted countedon occurredon",
        "collectiondate datecollected datedistributed dateoccurred occurreddate dateevent datereceived receiveddate timestamp",
    ),
    (Column::Time, "time timecounted counttime timeofcount timeissued timeofissue timereceived", ""),
    (Column::Status, "status entrystatus transactionstatus cardstatus", ""),
    (Column::Depot, "depot", "depotname warehouse store site distributionpoint distributionsite fdp tallysheet"),
    (Column::Kind, "kind entrykind entrytype", "transactiontype movementtype"),
    (Column::Item, "item itemcode productcode", "sku commodity product itemname productname commodityname"),
    (
        Column::Quantity,
        "quantity qty",
        "itemquantity itemqty quantityissued qtyissued quantitydistributed qtydistributed quantityreceived qtyreceived",
    ),
    (Column::Counted, "counted countedquantity quantitycounted countedqty qtycounted physicalqoh physicalcount", ""),
    (
        Column::Unit,
        "unit uom unitofmeasure unitofmeasurement unitofissue itemunit quantityunit qtyunit",
        "units um measure",
    ),
    (Column::Bin, "bin binlocation", "shelf stack rack pallet storagelocation"),
    (Column::Household, "household card rationcard", "hh beneficiaryid beneficiarycode beneficiarycard"),
    (Column::Counterparty, "counterparty", "counterpartyname"),
    (Column::Origin, "fromdepot depotfrom sendingdepot", "from origin sender source"),
    (Column::Destination, "todepot depotto destinationdepot receivingdepot", "to destination"),
    (Column::Recipient, "recipient", ""),
    (Column::Lot, "lot batch lotbatch batchlot itemlot itembatch", ""),
    (
        Column::ExpiresOn,
        "expireson expires expiry expirydate dateexpiry dateofexpiry expiration expirationdate exp expdate bestbefore \
         bestbeforedate bbd useby",
        "",
    ),
    (Column::Waybill, "waybill wb", ""),
    (Column::Supplier, "supplier", "suppliername"),
    (Column::Reference, "reference", ""),
    (Column::LossReason, "lossreason", ""),
    (Column::ReasonCode, "reasoncode", "reason"),
    (Column::BookQuantity, "bookquantity bookqty book bookstock bookbalance", ""),
    (Column::AfterSequence, "aftersequence", ""),
    (Column::TargetSequence, "targetsequence", ""),
    (Column::NewCard, "newcard", ""),
    (
        Column::Size,
        "size householdsize familysize hhsize",
        "personshousehold personsperhousehold householdpersons householdmembers familymembers numberofpersons \
         numberofpeople noofpersons persons people members",
    ),
    (Column::HomeDepot, "homedepot", "homedepotname"),
    (Column::KoboRootUuid, "rootuuid metarootuuid", ""),
];
/// The metadata that dates a KoboToolbox submission whose form asks for no date. `end` changes with each edit.
const KOBO_DATES: [&str; 4] = ["today", "start", "timestamp", "_submission_time"];
const KOBO_DATE_RANK: Rank = 100;
/// The rank of the time at which a server received a submission. The event may have been days earlier.
pub(super) const UPLOAD_DATE_RANK: Rank = KOBO_DATE_RANK + 2;
/// Endings that do not change a name's meaning, as in `Batch No` and `Lot code`.
const IDENTIFIER_SUFFIXES: [&str; 8] = ["", "number", "num", "no", "nr", "n", "code", "id"];
/// Words that make a following slash mean "per", as in `Price/unit`.
const MEASURE_WORDS: &str = "price cost value weight amount ration rations kg g l ml children adults visits";

impl Column {
    /// Matches a header cell. `is_group` tells whether the text before a slash can be the name of a form's group.
    pub(super) fn from_name(name: &str, is_kobo: bool, is_group: impl Fn(&str) -> bool) -> Option<(Self, Rank)> {
        let lowercase_name = name.to_ascii_lowercase();
        // The sheet of a repeat group copies its submission's columns with this prefix.
        let system_name = lowercase_name.strip_prefix("_submission_").filter(|name| *name != "time");
        let system_name = system_name.unwrap_or(&lowercase_name);
        if let Some(index) = KOBO_DATES.iter().position(|date_name| is_kobo && *date_name == system_name) {
            return Some((Self::Date, KOBO_DATE_RANK + index));
        }
        let column = match system_name {
            "_id" => Self::KoboId,
            "_uuid" => Self::KoboUuid,
            "meta/rootuuid" => Self::KoboRootUuid,
            "_validation_status" => Self::KoboValidationStatus,
            "_parent_index" => Self::KoboParentIndex,
            _ if name.starts_with('_') => return None,
            _ => {
                let stem = split_annotation(name).0;
                return find_spelling(name).or_else(|| find_spelling(stem)).or_else(|| {
                    let (prefix, question) = stem.rsplit_once('/')?;
                    find_spelling(question).filter(|_| is_group(prefix) && !is_measure(prefix))
                });
            }
        };
        Some((column, NAME_RANK))
    }
}

fn find_spelling(name: &str) -> Option<(Column, Rank)> {
    let key = normalize_key(name);
    IDENTIFIER_SUFFIXES.iter().filter_map(|suffix| key.strip_suffix(suffix)).filter(|key| !key.is_empty()).find_map(
        |key| {
            SPELLINGS.iter().find_map(|&(column, names, fallback_names)| {
                let get_fallback_rank =
                    || Some(NAME_RANK + 1 + fallback_names.split(' ').position(|name| name == key)?);
                Some((column, is_among(key, names).then_some(NAME_RANK).or_else(get_fallback_rank)?))
            })
        },
    )
}

fn is_measure(text: &str) -> bool {
    split_words(text).last().is_some_and(|word| {
        is_among(word, MEASURE_WORDS)
            || matches!(find_spelling(word), Some((Column::Quantity | Column::Size | Column::Unit, _)))
    })
}

/// Splits a header cell such as `Quantity (kg)` into the name and the bracketed text.
pub(super) fn split_annotation(name: &str) -> (&str, Option<&str>) {
    match name.strip_suffix([')', ']', '）']).and_then(|rest| rest.split_once(['(', '[', '（'])) {
        Some((name, annotation)) => (name.trim_end(), Some(annotation.trim())),
        None => (name, None),
    }
}
