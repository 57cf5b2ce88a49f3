//! The serialized forms of items and catalogs. The binary ones extend the released layouts.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Catalog, Category, Depot, Item, LateIssuePolicy, Recipient};
use crate::{UtcOffset, layout::Layout};

/// `code`, `category`, `unit`, `opening_stock`, `household_limit`, `period_days`, `is_lot_tracked` and `packs`.
type LegacyItem = (String, Category, String, u64, Option<u64>, Option<u16>, bool, BTreeMap<String, u64>);
/// With `name` and `period_months`.
type ItemV2 = (LegacyItem, Option<String>, Option<u8>);
type ItemLayout = Layout<LegacyItem, ItemExtension>;
type LegacyCatalog = (Vec<Item>, Vec<Recipient>);
type CatalogV2 = (LegacyCatalog, Vec<Depot>, Option<LateIssuePolicy>);
type CatalogLayout = Layout<LegacyCatalog, CatalogExtension>;

/// The layout of rule version 2, or that of version 4 with `is_limit_per_household`.
struct ItemExtension(ItemV2, bool);

impl Serialize for ItemExtension {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Self(fields, is_limit_per_household), marker) = (self, &(Item::create_marker(), None, None));
        let layout = match !is_limit_per_household && fields != marker {
            true => Layout::Legacy(fields),
            false => Layout::Extended((fields, is_limit_per_household)),
        };
        layout.serialize(marker, serializer)
    }
}

impl<'de> Deserialize<'de> for ItemExtension {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Layout::deserialize((Item::create_marker(), None, None), deserializer)? {
            Layout::Legacy(fields) => Self(fields, false),
            Layout::Extended((fields, is_limit_per_household)) => Self(fields, is_limit_per_household),
        })
    }
}

/// The layout of rule version 2, or that of version 4.
struct CatalogExtension(CatalogV2, UtcOffset);

impl Serialize for CatalogExtension {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (Self(fields, utc_offset), marker) = (self, &CatalogV2::default());
        let layout = match utc_offset.is_zero() && fields != marker {
            true => Layout::Legacy(fields),
            false => Layout::Extended((fields, utc_offset)),
        };
        layout.serialize(marker, serializer)
    }
}

impl<'de> Deserialize<'de> for CatalogExtension {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Layout::deserialize(CatalogV2::default(), deserializer)? {
            Layout::Legacy(fields) => Self(fields, UtcOffset::default()),
            Layout::Extended((fields, utc_offset)) => Self(fields, utc_offset),
        })
    }
}

impl Item {
    /// Returns whether the item uses only fields of the first rule version.
    pub(crate) fn is_legacy(&self) -> bool {
        self.name.is_none() && self.period_months.is_none() && !self.is_limit_per_household
    }

    fn into_legacy(self) -> LegacyItem {
        let Self { code, category, unit, opening_stock, household_limit, period_days, is_lot_tracked, packs, .. } =
            self;
        (code, category, unit, opening_stock, household_limit, period_days, is_lot_tracked, packs)
    }

    fn create_marker() -> LegacyItem {
        Self::new("", Category::Ration, "", 0).into_legacy()
    }
}

impl Serialize for Item {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let (fields, marker) = (self.clone().into_legacy(), Self::create_marker());
        let layout = match self.is_legacy() && fields != marker {
            true => ItemLayout::Legacy(fields),
            false => ItemLayout::Extended(ItemExtension(
                (fields, self.name.clone(), self.period_months),
                self.is_limit_per_household,
            )),
        };
        layout.serialize(marker, serializer)
    }
}

impl<'de> Deserialize<'de> for Item {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let ItemExtension((fields, name, period_months), is_limit_per_household) =
            match ItemLayout::deserialize(Self::create_marker(), deserializer)? {
                Layout::Legacy(fields) => ItemExtension((fields, None, None), false),
                Layout::Extended(fields) => fields,
            };
        let (code, category, unit, opening_stock, household_limit, period_days, is_lot_tracked, packs) = fields;
        Ok(Self {
            code,
            name,
            category,
            unit,
            opening_stock,
            household_limit,
            period_days,
            is_limit_per_household,
            period_months,
            is_lot_tracked,
            packs,
        })
    }
}

impl Catalog {
    /// Returns whether the catalog uses only fields of the first rule version.
    pub(crate) fn is_legacy(&self) -> bool {
        self.depots.is_empty()
            && self.late_issues.is_none()
            && self.utc_offset.is_zero()
            && self.items.iter().all(Item::is_legacy)
    }
}

impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { items, recipients, depots, late_issues, utc_offset } = self.clone();
        let layout = match self.is_legacy() && !items.is_empty() {
            true => CatalogLayout::Legacy((items, recipients)),
            false => CatalogLayout::Extended(CatalogExtension(((items, recipients), depots, late_issues), utc_offset)),
        };
        layout.serialize(LegacyCatalog::default(), serializer)
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        Ok(match CatalogLayout::deserialize(LegacyCatalog::default(), deserializer)? {
            Layout::Legacy((items, recipients)) => Self { items, recipients, ..Self::default() },
            Layout::Extended(CatalogExtension(((items, recipients), depots, late_issues), utc_offset)) => {
                Self { items, recipients, depots, late_issues, utc_offset }
            }
        })
    }
}
