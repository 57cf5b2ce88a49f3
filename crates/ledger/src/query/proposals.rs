//! The proposals that wait for officers' approvals, and what became of the latest ones.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;

use crate::{
    Date, Labels, Ledger, Officers, OperationResult, Publication,
    state::{Decision, OfficerNames, PublicationRecord, PublishedBody},
};

/// A hostile publisher could otherwise make a reply a hundred times as large as its bundle.
const MAX_DESCRIPTION_CHARS: usize = 1000;

/// A proposal that waits for approvals. An officer's program trusts only `publication`, which it signs, and `body` and
/// `labels`, which it verifies against that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct PendingProposal {
    /// 128 bits of the hash of what an approval signs.
    pub id: String,
    /// What an approval signs.
    pub publication: Publication,
    /// The last date on which officers can approve it.
    pub expires_on: Date,
    /// The bundle of operations in postcard form, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub body: Vec<u8>,
    /// The units and names that its description uses.
    #[schema(value_type = Object)]
    pub labels: Labels,
    /// Each operation in words, cut off after 1,000 characters.
    pub descriptions: Vec<String>,
    /// The indexes of the officers who have approved it.
    #[schema(value_type = Vec<u16>)]
    pub approvers: Vec<NodeIndex>,
    /// Their names.
    pub approver_names: Vec<String>,
    /// Why the ledger would reject an approval, or null.
    pub error: Option<String>,
}

/// A published proposal whose approvals reached the threshold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct DecidedProposal {
    /// The `id` that it had while it was pending.
    pub id: String,
    /// The nonces that its operations got; only that of the first if it was rejected.
    pub nonces: Vec<u64>,
    /// Their results. An operation that is still scheduled has none.
    pub results: Vec<OperationResult>,
}

impl Ledger {
    /// Returns the name of each officer, or text such as "officer 2" for one who has none.
    pub fn list_officer_names(&self) -> Vec<String> {
        let OfficerNames(names) = self.state.get(()).unwrap_or_default();
        let get_name = |index| names.get(index).filter(|name: &&String| !name.is_empty()).cloned();
        let officer_count = self.state.get::<Officers>(()).map_or(0, |officers| officers.public_keys.len());
        (0..officer_count).map(|index| get_name(index).unwrap_or_else(|| format!("officer {index}"))).collect()
    }

    /// Returns the pending proposals of `publisher` whose id starts with `id_prefix`, oldest first. It decodes them,
    /// which can take a tenth of a second.
    pub fn list_pending_proposals(&self, publisher: NodeIndex, id_prefix: &str) -> Vec<PendingProposal> {
        let records = self.state.scan::<PublicationRecord>((publisher, 0)..=(publisher, u64::MAX));
        let records =
            records.filter(|(_, record)| record.publication.compute_id(&self.chain_id).starts_with(id_prefix));
        let mut proposals = Vec::from_iter(
            records.filter_map(|(id, record)| Some(self.describe_publication(record, self.state.get(id)?))),
        );
        proposals.sort_by_key(|proposal| proposal.publication.published_height);
        proposals
    }

    /// Returns the latest decided proposals whose id starts with `id_prefix`, in order of nonce.
    pub fn list_decided_proposals(&self, id_prefix: &str) -> Vec<DecidedProposal> {
        let (_, _, results) = self.create_executor().list_operations();
        let describe_decision = |(first_nonce, decision): (u64, Decision)| {
            let id = decision.publication_id.filter(|id| id.starts_with(id_prefix))?.to_string();
            let nonces = Vec::from_iter(first_nonce..first_nonce + decision.nonce_count);
            let results = results.iter().filter(|result| nonces.contains(&result.nonce)).cloned().collect();
            Some(DecidedProposal { id, nonces, results })
        };
        self.state.scan(0..=u64::MAX).filter_map(describe_decision).collect()
    }

    fn describe_publication(&self, record: PublicationRecord, PublishedBody(body): PublishedBody) -> PendingProposal {
        let PublicationRecord { publication, approvers } = record;
        let bundle = publication.decode_bundle(&body);
        let labels =
            bundle.as_ref().ok().and_then(|bundle| bundle.verify_labels(self.catalog()).ok()).unwrap_or_default();
        let descriptions = bundle.iter().flat_map(|bundle| bundle.to_proposals(0)).map(|proposal| {
            let text = proposal.describe_effect(&labels);
            text.char_indices().nth(MAX_DESCRIPTION_CHARS).map_or(text.clone(), |(end, _)| format!("{}…", &text[..end]))
        });
        let names = self.list_officer_names();
        PendingProposal {
            id: publication.compute_id(&self.chain_id).to_string(),
            expires_on: publication.get_expiry_date(),
            descriptions: descriptions.collect(),
            approver_names: approvers.iter().filter_map(|&index| names.get(usize::from(index)).cloned()).collect(),
            error: bundle
                .and_then(|it| self.create_executor().check_assumptions(&it, &publication))
                .err()
                .map(|it| it.to_string()),
            publication,
            body,
            labels,
            approvers,
        }
    }
}
