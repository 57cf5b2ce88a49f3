//! `admin`: a fragment of an officers' message, or a node's announcement or readiness report. It has no reversal.

use super::{
    Class, Kind, Properties,
    tags::{TAG_ADMIN, write_tag},
};
use crate::{
    AdminError, Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, Fragment, MAX_FRAGMENT_BYTES, Rejection,
    RequestError,
    fields::{FieldReader, FieldWriter},
    request::take_field,
    rules::Executor,
    state::FragmentRecord,
};

const LENGTH_BITS: u32 = 7;

impl Fragment {
    pub(super) fn read_fields(reader: &mut FieldReader) -> Result<Self, DecodeError> {
        Ok(Self {
            index: reader.read_fixed(u8::BITS)? as u8,
            last_index: reader.read_fixed(u8::BITS)? as u8,
            data: reader.read_bytes(LENGTH_BITS)?,
        })
    }

    pub(super) fn take_fields(request: &mut EntryRequest) -> Result<Self, RequestError> {
        take_field(&mut request.fragment, request.kind, "fragment")
    }
}

impl Kind for Fragment {
    fn get_properties(&self) -> Properties<'_> {
        let is_generated = self.get_announced_rule_version().is_some() || self.is_readiness_report();
        // Counts and withdrawals name pending entries by numbers that omit only the entries of this class.
        let class = if is_generated || self.is_overtaking() { Class::System } else { Class::Operation };
        Properties { rule_version: 1, class, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        let is_valid = self.data.len() <= MAX_FRAGMENT_BYTES && self.index <= self.last_index;
        is_valid.then_some(()).ok_or(EncodeError::InvalidFragment)
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_tag(writer, TAG_ADMIN);
        writer.write_fixed(u8::BITS, self.index.into());
        writer.write_fixed(u8::BITS, self.last_index.into());
        writer.write_bytes(LENGTH_BITS, &self.data);
    }

    fn into_request(mut self, _: &Catalog) -> EntryRequest {
        if self.is_overtaking() {
            self.data.remove(0);
            return EntryRequest { fragment: Some(self), ..EntryRequest::new(EntryKind::Admin) };
        }
        match self.get_announced_rule_version() {
            Some(_) => EntryRequest::new(EntryKind::Boot),
            None => EntryRequest { fragment: Some(self), ..EntryRequest::new(EntryKind::Admin) },
        }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        Ok(executor.execute_fragment(self)?)
    }
}

impl Executor<'_> {
    fn execute_fragment(&mut self, fragment: Fragment) -> Result<(), AdminError> {
        self.has_announcement |= fragment.get_announced_rule_version().is_some();
        let Fragment { index, last_index, data } = fragment;
        let expected_fragment = self.depot_record.expected_fragment;
        if index > 0 && expected_fragment != Some((index, last_index)) {
            return Err(AdminError::UnexpectedFragment(index));
        }
        let stored_count = expected_fragment.map_or(0, |(expected_index, _)| expected_index);
        if index < last_index {
            self.check_depot_bytes((usize::from(index) + 1) * MAX_FRAGMENT_BYTES)?;
            if index == 0 {
                self.delete_fragments(stored_count);
            }
            self.transaction.put((self.depot, index), &FragmentRecord(data));
            self.depot_record.expected_fragment = Some((index + 1, last_index));
            return Ok(());
        }
        // Reassembling an operation and verifying its signature take milliseconds, so a depot gets one failure per block.
        if std::mem::replace(&mut self.has_failed_authorization, true) {
            return Err(AdminError::EarlierFailure);
        }
        let stored_fragments = self.transaction.scan::<FragmentRecord>((self.depot, 0)..=(self.depot, u8::MAX));
        let bytes: Vec<u8> = stored_fragments.take(index.into()).flat_map(|(_, record)| record.0).chain(data).collect();
        self.execute_message(&bytes)?;
        // From rule version 4, an approval may pass between the fragments of another message.
        if last_index > 0 || self.has_frozen_rules() {
            self.delete_fragments(stored_count);
            self.depot_record.expected_fragment = None;
        }
        self.has_failed_authorization = false;
        Ok(())
    }
}
