//! `return`: the remainder of a waybill goes back. It is reversed as a confirmation is.

use slotledger_crypto::NodeIndex;

use super::{
    Class, Kind, Properties,
    tags::{SUBTAG_RETURN, SUBTAG_UNCHECKED_RETURN, write_subtag},
};
use crate::{
    Catalog, DecodeError, EncodeError, EntryKind, EntryRequest, ReasonCode, Rejection, RequestError,
    fields::{FieldReader, FieldWriter, SEQUENCE_ORDER, read_depot, write_depot},
    request::take_field,
    rules::Executor,
    state::{Destination, Settlement, Shipment},
};

/// The remainder of a waybill goes back to its sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Return {
    /// The sender, to which the receiver opens a new waybill. Without it, the sender takes the goods into stock.
    pub counterparty: Option<NodeIndex>,
    /// The waybill.
    pub waybill: u64,
    /// The cause.
    pub reason: Option<ReasonCode>,
    /// Whether the submitter states that no count has included the returned goods.
    pub ignores_later_counts: bool,
}

impl Return {
    pub(super) fn read_fields(reader: &mut FieldReader, ignores_later_counts: bool) -> Result<Self, DecodeError> {
        Ok(Self {
            counterparty: reader.read_option(read_depot)?,
            waybill: reader.read_golomb(SEQUENCE_ORDER, "waybill")?,
            reason: reader.read_option(FieldReader::read_reason)?,
            ignores_later_counts,
        })
    }

    pub(super) fn take_fields(request: &mut EntryRequest) -> Result<Self, RequestError> {
        Ok(Self {
            counterparty: request.counterparty.take(),
            waybill: take_field(&mut request.waybill, request.kind, "waybill")?,
            reason: request.reason_code.take(),
            ignores_later_counts: std::mem::take(&mut request.ignore_later_counts),
        })
    }
}

impl Kind for Return {
    fn get_properties(&self) -> Properties<'_> {
        let rule_version = if self.ignores_later_counts { 3 } else { 2 };
        Properties { rule_version, class: Class::Stock, lines: &[], card: None }
    }

    fn validate(&self) -> Result<(), EncodeError> {
        Ok(())
    }

    fn write_fields(&self, writer: &mut FieldWriter) {
        write_subtag(writer, if self.ignores_later_counts { SUBTAG_UNCHECKED_RETURN } else { SUBTAG_RETURN });
        writer.write_option(self.counterparty, write_depot);
        writer.write_golomb(SEQUENCE_ORDER, self.waybill);
        writer.write_option(self.reason, FieldWriter::write_reason);
    }

    fn into_request(self, _: &Catalog) -> EntryRequest {
        EntryRequest {
            counterparty: self.counterparty,
            waybill: Some(self.waybill),
            reason_code: self.reason,
            ignore_later_counts: self.ignores_later_counts,
            ..EntryRequest::new(EntryKind::Return)
        }
    }

    fn execute(self, executor: &mut Executor, _: Option<String>) -> Result<(), Rejection> {
        executor.execute_return(self.counterparty, self.waybill)
    }
}

impl Executor<'_> {
    /// At the receiver, the remainder goes onto a new waybill, because only the sender can say that it has arrived.
    fn execute_return(&mut self, counterparty: Option<NodeIndex>, number: u64) -> Result<(), Rejection> {
        let sender = counterparty.unwrap_or(self.depot);
        let shipment = self.get_open_shipment(sender, number, counterparty.and(Some(self.depot)))?;
        let (delivered, receiver) = (self.take_remainder(sender, number, &shipment, |_, _| true), shipment.receiver);
        let destination = if counterparty.is_some() {
            self.check_counterparty(sender)?;
            self.record_turnaround(sender, &delivered, false);
            if self.has_version_4_rules() {
                self.remove_counted_loads(sender, &delivered)?;
            } else if let Some(sequence) = self.find_counted_cargo(sender, shipment.sent_on, &delivered, false) {
                return Err(Rejection::CorrectedByCount(sequence));
            }
            self.open_shipment(
                Shipment { receiver: sender, return_of: Some(number), ..Shipment::default() },
                &delivered,
            )?;
            Destination::ReturnWaybill
        } else {
            match self.has_frozen_rules() {
                true => self.cancel_arrivals(&shipment, &delivered, None)?,
                false => self.cancel_loads(receiver, &delivered)?,
            }
            self.restore_sent_stock(receiver, &delivered)?;
            Destination::SenderStock
        };
        self.record_settlement(Settlement { destination, sender, receiver, delivered, lost: Vec::new() }, None);
        Ok(())
    }
}
