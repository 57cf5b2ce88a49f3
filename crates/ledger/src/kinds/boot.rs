//! `boot`: a node has started.

use super::{
    Class, Kind, Properties,
    tags::{TAG_BOOT, write_tag},
};
use crate::{
    Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Rejection,
    fields::{FieldReader, FieldWriter},
    rules::Executor,
};

/// The depot's node has started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Boot {
    /// The random identifier of that start.
    pub boot_id: u64,
}

impl Boot {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { boot_id: reader.read_fixed(u64::BITS)? })
    }
}

impl Kind for Boot {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 1, class: Class::System, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_tag(writer, TAG_BOOT);
        writer.write_fixed(u64::BITS, self.boot_id);
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        EntryRequest::new(EntryKind::Boot)
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        match executor.has_version_4_rules() {
            true => executor.delete_own_readiness_report(),
            false => executor.record_restart(),
        }
        Ok(())
    }
}
