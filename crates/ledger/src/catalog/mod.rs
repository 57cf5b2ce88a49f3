//! The items that the ledger tracks, the institutions that may receive them, and the depots' names.

mod encoding;
mod period;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use unicode_normalization::UnicodeNormalization;

use crate::{ItemIndex, MAX_QUANTITY, MAX_STOCK, RecipientIndex, UtcOffset, fields::is_valid_text, unicode};

/// The largest number of items in a catalog.
pub const MAX_ITEM_COUNT: usize = 1024;
/// The largest number of recipients in a catalog.
pub const MAX_RECIPIENT_COUNT: usize = 4096;
const MAX_CODE_BYTES: usize = 32;
const MAX_NAME_BYTES: usize = 80;
const MAX_PACK_COUNT: usize = 8;

/// The class of an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Category {
    /// Food and household goods.
    Ration,
    /// Fuel.
    Fuel,
    /// Medicine.
    Medicine,
}

/// One catalog item. All quantities are in the base unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Item {
    /// The identifier in requests, matched without regard to ASCII case.
    pub code: String,
    /// The name that people see.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The class of the item.
    pub category: Category,
    /// The base unit.
    pub unit: String,
    /// The stock of every depot at genesis. Zero for an item that is added later.
    #[serde(default)]
    pub opening_stock: u64,
    /// The allowance per period for a household of size 1. Unless `is_limit_per_household`, it is multiplied by the size.
    #[serde(default)]
    pub household_limit: Option<u64>,
    /// Whether `household_limit` is the allowance of a household of any size.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_limit_per_household: bool,
    /// The length of a ration period. An item with `household_limit` has this or `period_months`.
    #[serde(default)]
    pub period_days: Option<u16>,
    /// The length of a ration period in calendar months.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period_months: Option<u8>,
    /// Whether stock is held by lot, with an expiry date.
    #[serde(default)]
    pub is_lot_tracked: bool,
    /// Further units that requests may use, each with its size in base units.
    #[serde(default)]
    pub packs: BTreeMap<String, u64>,
}

/// The class of a recipient that is not a household.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum RecipientKind {
    /// A health facility.
    Clinic,
    /// A power generator.
    Generator,
    /// A vehicle.
    Vehicle,
    /// Any other institution.
    Other,
}

/// A recipient that is not a household. Household limits do not apply to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recipient {
    /// The identifier in requests, matched without regard to ASCII case.
    pub code: String,
    /// The class of the recipient.
    pub kind: RecipientKind,
    /// Whether issues to the recipient are rejected.
    #[serde(default)]
    pub is_suspended: bool,
}

/// What people know a depot by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Depot {
    /// The name; empty if the depot has none.
    pub name: String,
}

/// The conditions under which depots may book goods that they handed out on paper.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LateIssuePolicy {
    /// The most days by which `issued_on` may precede the ledger's date.
    pub max_age_days: u16,
    /// The most late issues that one depot may book in a calendar month.
    pub max_monthly_count: u32,
    /// Whether only a household's home depot may book a late issue to it.
    pub is_home_depot_only: bool,
}

impl Default for LateIssuePolicy {
    fn default() -> Self {
        Self { max_age_days: 62, max_monthly_count: 10_000, is_home_depot_only: false }
    }
}

/// The items and recipients, against which requests are resolved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(remote = "Self")]
pub struct Catalog {
    /// The items by [`ItemIndex`].
    pub items: Vec<Item>,
    /// The recipients by [`RecipientIndex`].
    #[serde(default)]
    pub recipients: Vec<Recipient>,
    /// The depots' names by index. Depots beyond the list have none.
    #[serde(default)]
    pub depots: Vec<Depot>,
    /// The conditions for late issues, or `null` if they are rejected.
    #[serde(default)]
    pub late_issues: Option<LateIssuePolicy>,
    /// The valley's local time minus UTC. Every date of the ledger is local.
    #[serde(default, skip_serializing_if = "UtcOffset::is_zero")]
    pub utc_offset: UtcOffset,
}

/// A catalog breaks a constraint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    /// A code or unit name is empty, too long or has a forbidden character.
    #[error("{0:?} must be 1 to {MAX_CODE_BYTES} letters, digits, '_', '-' or '.', starting with a letter or digit")]
    InvalidCode(String),
    /// Two items or two recipients have the same code.
    #[error("code {0:?} appears twice")]
    DuplicateCode(String),
    /// A name is malformed.
    #[error("name {0:?} must have 1 to {MAX_NAME_BYTES} bytes and no space at either end, and must not be a number")]
    InvalidName(String),
    /// A name would identify two items or two depots.
    #[error("name {0:?} also identifies another item or depot")]
    DuplicateName(String),
    /// An item's fields are inconsistent or out of range.
    #[error("item {code:?}: {cause}")]
    InvalidItem {
        /// The item's code.
        code: String,
        /// The constraint that it breaks.
        cause: String,
    },
    /// The catalog is empty or too large.
    #[error("a catalog has 1 to {MAX_ITEM_COUNT} items and at most {MAX_RECIPIENT_COUNT} recipients")]
    InvalidSize,
}

impl Item {
    /// Returns an item without a household limit, lots or packs.
    pub fn new(code: &str, category: Category, unit: &str, opening_stock: u64) -> Self {
        Self {
            code: code.to_owned(),
            name: None,
            category,
            unit: unit.to_owned(),
            opening_stock,
            household_limit: None,
            is_limit_per_household: false,
            period_days: None,
            period_months: None,
            is_lot_tracked: false,
            packs: BTreeMap::new(),
        }
    }

    /// Sets the allowance per person and period.
    pub fn with_limit(self, household_limit: u64, period_days: u16) -> Self {
        Self { household_limit: Some(household_limit), period_days: Some(period_days), ..self }
    }

    /// Returns the allowance of a household of `size` persons in one period, or `None` if the item has no limit.
    pub fn get_limit(&self, size: u64) -> Option<u64> {
        Some(self.household_limit? * if self.is_limit_per_household { size.min(1) } else { size })
    }

    /// Adds a unit of `size` base units.
    pub fn with_pack(mut self, name: &str, size: u64) -> Self {
        self.packs.insert(name.to_owned(), size);
        self
    }

    /// Returns the name, or the code if the item has none.
    pub fn get_name(&self) -> &str {
        self.name.as_deref().unwrap_or(&self.code)
    }

    fn validate(&self) -> Result<(), CatalogError> {
        validate_codes([&self.unit].into_iter().chain(self.packs.keys()))?;
        let cause = if self.period_days.is_some() && self.period_months.is_some() {
            "period_days and period_months are mutually exclusive".to_owned()
        } else if self.period_months.is_some() && (self.household_limit.is_none() || self.period_months == Some(0)) {
            "period_months must be positive and needs household_limit".to_owned()
        } else if self.period_months.is_none() && self.household_limit.is_some() != self.period_days.is_some() {
            "household_limit and period_days must be given together".to_owned()
        } else if self.period_days == Some(0) {
            "period_days must be positive".to_owned()
        } else if self.household_limit > Some(MAX_QUANTITY) {
            format!("household_limit exceeds {MAX_QUANTITY}")
        } else if self.opening_stock > MAX_STOCK {
            format!("opening_stock exceeds {MAX_STOCK}")
        } else if self.is_lot_tracked && self.opening_stock > 0 {
            "opening_stock must be 0 if is_lot_tracked is set; receive each lot instead".to_owned()
        } else if self.packs.len() > MAX_PACK_COUNT
            || self.packs.values().any(|size| !(1..=MAX_QUANTITY).contains(size))
        {
            format!("packs must hold at most {MAX_PACK_COUNT} units of 1 to {MAX_QUANTITY} base units")
        } else {
            return Ok(());
        };
        Err(CatalogError::InvalidItem { code: self.code.clone(), cause })
    }
}

impl Catalog {
    /// Returns the catalog of a new demonstration cluster.
    pub fn create_sample() -> Self {
        let items = vec![
            Item::new("rice", Category::Ration, "kg", 100_000).with_limit(50, 30).with_pack("bag", 25),
            Item::new("beans", Category::Ration, "g", 20_000_000).with_limit(15_000, 30),
            Item::new("oil", Category::Ration, "ml", 9_000_000).with_limit(4_500, 30),
            Item::new("kerosene", Category::Fuel, "l", 20_000).with_limit(10, 7),
            Item::new("diesel", Category::Fuel, "l", 20_000).with_pack("drum", 200),
            Item::new("paracetamol", Category::Medicine, "tablet", 50_000).with_pack("box", 100),
            Item { is_lot_tracked: true, ..Item::new("amoxicillin", Category::Medicine, "dose", 0) },
        ];
        let recipients = [("clinic-1", RecipientKind::Clinic), ("generator-1", RecipientKind::Generator)]
            .map(|(code, kind)| Recipient { code: code.to_owned(), kind, is_suspended: false });
        Self { items, recipients: recipients.into(), late_issues: Some(LateIssuePolicy::default()), ..Self::default() }
    }

    /// Returns the item at `index`.
    pub fn get_item(&self, index: ItemIndex) -> Option<&Item> {
        self.items.get(usize::from(index))
    }

    /// Returns the index of the item whose code, or else whose name, is `text`.
    pub fn find_item(&self, text: &str) -> Option<ItemIndex> {
        let is_equivalent = |item: &Item| is_same_text(&item.code, text) || is_same_text(item.get_name(), text);
        self.find_operation_item(text).or_else(|| Some(self.items.iter().position(is_equivalent)? as ItemIndex))
    }

    /// As [`Catalog::find_item`], without Unicode normalization. The results of stored operations depend on it.
    pub(crate) fn find_operation_item(&self, text: &str) -> Option<ItemIndex> {
        let has_name = |item: &Item| item.name.as_ref().is_some_and(|name| is_same_name(name, text));
        let index = self.items.iter().position(|item| item.code.eq_ignore_ascii_case(text));
        index.or_else(|| self.items.iter().position(has_name)).map(|index| index as ItemIndex)
    }

    /// Returns `item` with the values that it omits taken from the catalog.
    pub(crate) fn complete_item(&self, item: &Item) -> Item {
        let old_item = self.find_operation_item(&item.code).and_then(|index| self.get_item(index));
        let Some(old_item) = old_item else { return item.clone() };
        let period_source = if item.period_days.is_some() || item.period_months.is_some() { item } else { old_item };
        let mut packs = old_item.packs.clone();
        packs.extend(item.packs.clone());
        packs.retain(|_, size| *size > 0);
        Item {
            name: item.name.clone().or_else(|| old_item.name.clone()),
            household_limit: item.household_limit.or(old_item.household_limit),
            is_limit_per_household: item.is_limit_per_household || old_item.is_limit_per_household,
            period_days: period_source.period_days,
            period_months: period_source.period_months,
            packs,
            ..item.clone()
        }
    }

    /// Returns the name of `depot`, or text such as "depot 17" if it has none. [`Catalog::find_depot`] resolves it to
    /// `depot`, even if another depot is named "Depot 17".
    pub fn get_depot_name(&self, depot: NodeIndex) -> String {
        if let Some(Depot { name }) = self.depots.get(usize::from(depot)).filter(|it| !it.name.is_empty()) {
            return name.clone();
        }
        let default_names = [format!("depot {depot}"), format!("unnamed depot {depot}")];
        default_names.into_iter().find(|name| self.find_depot(name) == Some(depot)).unwrap_or(depot.to_string())
    }

    /// Returns the depot that `text` names: by name, or by index as in "17" or "depot 17". An index may not exist.
    /// "depot 17" names none if another depot has that number in its name, as "Depot No. 17" has.
    pub fn find_depot(&self, text: &str) -> Option<NodeIndex> {
        let parse_default_name = || {
            let text = text.trim().to_lowercase();
            let index = text.trim_start_matches("unnamed ").trim_start_matches("depot").trim_start().parse().ok()?;
            let has_number = |name: &str| name.split(|it: char| !it.is_ascii_digit()).any(|it| it.parse() == Ok(index));
            let is_taken = (0..).zip(&self.depots).any(|(other, depot)| other != index && has_number(&depot.name));
            (text.starts_with("unnamed ") || !is_taken).then_some(index)
        };
        // Names are compared without their spaces, so "12" would otherwise select the depot named "1 2".
        let index = text.trim().parse().ok().filter(|_| text.trim().bytes().all(|byte| byte.is_ascii_digit()));
        index.or_else(|| self.find_named_depot(text)).or_else(parse_default_name)
    }

    fn find_named_depot(&self, text: &str) -> Option<NodeIndex> {
        let index = self.depots.iter().position(|depot| !depot.name.is_empty() && is_same_name(&depot.name, text));
        let index = index.or_else(|| self.depots.iter().position(|depot| is_same_text(&depot.name, text)));
        index.map(|index| index as NodeIndex)
    }

    /// Returns the index of the recipient with `code`.
    pub fn find_recipient(&self, code: &str) -> Option<RecipientIndex> {
        let is_equivalent = |recipient: &Recipient| is_same_text(&recipient.code, code);
        let find_equivalent = || Some(self.recipients.iter().position(is_equivalent)? as RecipientIndex);
        self.find_operation_recipient(code).or_else(find_equivalent)
    }

    /// As [`Catalog::find_recipient`], without Unicode normalization. The results of stored operations depend on it.
    pub(crate) fn find_operation_recipient(&self, code: &str) -> Option<RecipientIndex> {
        let index = self.recipients.iter().position(|recipient| recipient.code.eq_ignore_ascii_case(code));
        index.map(|index| index as RecipientIndex)
    }

    /// Checks the catalog's size, its codes and every item.
    pub fn validate(&self) -> Result<(), CatalogError> {
        if !(1..=MAX_ITEM_COUNT).contains(&self.items.len()) || self.recipients.len() > MAX_RECIPIENT_COUNT {
            return Err(CatalogError::InvalidSize);
        }
        validate_codes(self.items.iter().map(|item| &item.code))?;
        validate_codes(self.recipients.iter().map(|recipient| &recipient.code))?;
        for (index, name) in (0..).zip(&self.items).filter_map(|(index, item)| Some((index, item.name.as_ref()?))) {
            validate_name(name, self.find_item(name) == Some(index))?;
        }
        for (index, Depot { name }) in self.depots.iter().enumerate().filter(|(_, depot)| !depot.name.is_empty()) {
            validate_name(name, self.find_named_depot(name).map(usize::from) == Some(index))?;
        }
        self.items.iter().try_for_each(Item::validate)
    }
}

/// Compares names without regard to letter case and spacing.
fn is_same_name(left: &str, right: &str) -> bool {
    let [left, right] = [left, right]
        .map(|name| name.chars().filter(|&it| !unicode::is_whitespace(it)).flat_map(unicode::iter_lowercase));
    left.eq(right)
}

/// As [`is_same_name`] for `text` outside ASCII, whose accents may be composed or combining. Lookups try this last, so it
/// does not change which catalogs are valid.
fn is_same_text(name: &str, text: &str) -> bool {
    !text.is_ascii() && !name.is_empty() && is_same_name(&String::from_iter(name.nfc()), &String::from_iter(text.nfc()))
}

fn validate_name(name: &str, is_unique: bool) -> Result<(), CatalogError> {
    if !is_valid_text(name, MAX_NAME_BYTES) || name.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(CatalogError::InvalidName(name.to_owned()));
    }
    is_unique.then_some(()).ok_or_else(|| CatalogError::DuplicateName(name.to_owned()))
}

/// Checks that `codes` are well-formed and distinct without regard to ASCII case.
fn validate_codes<'a>(codes: impl Iterator<Item = &'a String>) -> Result<(), CatalogError> {
    let mut seen_codes = std::collections::BTreeSet::new();
    for code in codes {
        let is_well_formed = code.len() <= MAX_CODE_BYTES
            && code.starts_with(unicode::is_alphanumeric)
            && code.chars().all(|character| unicode::is_alphanumeric(character) || "_-.".contains(character));
        if !is_well_formed {
            return Err(CatalogError::InvalidCode(code.clone()));
        }
        if !seen_codes.insert(code.to_ascii_lowercase()) {
            return Err(CatalogError::DuplicateCode(code.clone()));
        }
    }
    Ok(())
}
