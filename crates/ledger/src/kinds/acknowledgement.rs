//! `acknowledgement`: a node has received the changes that wait for its offline counter.

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_ACKNOWLEDGEMENT, write_subtag},
};
use crate::{
    Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Rejection,
    fields::{FieldReader, FieldWriter},
    rules::Executor,
    state::OfflineDepot,
};

/// The order of the exponential-Golomb code of a height.
const HEIGHT_ORDER: u32 = 22;

/// The depot's node has the state at `height`, and its offline entries from earlier states precede this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    /// That height.
    pub height: u32,
}

impl Acknowledgement {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self { height: reader.read_golomb(HEIGHT_ORDER, "height")? })
    }
}

impl Kind for Acknowledgement {
    fn get_properties(&self) -> Properties<'_> {
        Properties { rule_version: 4, class: Class::System, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, SUBTAG_ACKNOWLEDGEMENT);
        writer.write_golomb(HEIGHT_ORDER, self.height.into());
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        EntryRequest::new(EntryKind::Acknowledgement)
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_acknowledgement(self.height);
        Ok(())
    }
}

impl Executor<'_> {
    fn execute_acknowledgement(&mut self, height: u32) {
        let record = self.get_offline_depot(self.depot);
        // No node has the state of the executing block, whose later entries may still make changes.
        let acknowledged_height = height.min(self.create_notice().height - 1);
        if acknowledged_height > record.acknowledged_height {
            self.transaction.put(self.depot, &OfflineDepot { acknowledged_height, ..record });
            self.release_holds(acknowledged_height);
        }
    }
}
