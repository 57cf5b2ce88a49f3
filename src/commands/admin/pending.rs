//! `slotledger admin pending`, and the verification of what a node says about a proposal.

use anyhow::ensure;
use serde_json::{Value, json};
use slotledger_crypto::Digest;
use slotledger_ledger::{AdminError, Fingerprint, Labels, PendingProposal, Proposal, replace_hidden_characters};

use super::preconditions::fetch_chain_id;
use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// List the proposals that wait for officers' approvals
#[derive(clap::Args)]
pub struct Arguments {
    /// Print every field as JSON, such as each household of a register
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// A pending proposal whose id and text are derived here from the bytes that an approval signs. The node may be hostile.
pub struct VerifiedProposal {
    pub id: Fingerprint,
    pub reply: PendingProposal,
    /// The operations and their labels, or why the signed bytes do not give any.
    pub content: Result<(Vec<Proposal>, Labels), AdminError>,
}

impl VerifiedProposal {
    pub fn new(reply: PendingProposal, chain_id: &Digest) -> Self {
        let content = reply.publication.decode_bundle(&reply.body).and_then(|bundle| {
            let has_labels = reply.labels.compute_hash() == bundle.labels_hash;
            has_labels.then(|| (bundle.to_proposals(bundle.nonce), reply.labels.clone())).ok_or(AdminError::OtherLabels)
        });
        Self { id: reply.publication.compute_id(chain_id), reply, content }
    }

    /// Returns the one of `replies` whose id starts with `id_prefix`.
    pub fn select(replies: Vec<PendingProposal>, chain_id: &Digest, id_prefix: &str) -> anyhow::Result<Option<Self>> {
        let proposals = replies.into_iter().map(|reply| Self::new(reply, chain_id));
        let mut proposals = Vec::from_iter(proposals.filter(|proposal| proposal.id.starts_with(id_prefix)));
        ensure!(
            proposals.len() <= 1,
            "{} pending proposals have an id that starts with {id_prefix:?}",
            proposals.len()
        );
        Ok(proposals.pop())
    }

    /// Returns why an approval would be in vain.
    pub fn find_error(&self) -> Option<String> {
        let node_error = || self.reply.error.as_deref().map(replace_hidden_characters);
        self.content.as_ref().err().map(AdminError::to_string).or_else(node_error)
    }

    pub fn format_text(&self, threshold: usize) -> String {
        let PendingProposal { publication, approver_names, .. } = &self.reply;
        let mut lines = vec![
            format!("proposal {}", self.id),
            format!(
                "published on {} by {} (index {}); expires after {}",
                publication.published_on,
                publication.publisher_name,
                publication.publisher,
                publication.get_expiry_date()
            ),
        ];
        lines.extend(self.list_descriptions());
        // Unsigned text is quoted, so that it cannot pass for a part of the proposal.
        lines.push(format!("{} of {threshold} approvals: {approver_names:?}", approver_names.len()));
        lines.extend(self.find_error().map(|error| format!("it cannot be approved: {error}")));
        Vec::from_iter(lines.iter().map(|line| replace_hidden_characters(line))).join("\n  ")
    }

    pub fn to_json(&self) -> Value {
        let PendingProposal { publication, approver_names, .. } = &self.reply;
        let proposals = self.content.iter().flat_map(|(proposals, _)| proposals);
        json!({
            "id": self.id.to_string(),
            "publisher": publication.publisher,
            "publisher_name": publication.publisher_name,
            "published_height": publication.published_height,
            "published_on": publication.published_on,
            "expires_on": publication.get_expiry_date(),
            "operations": Vec::from_iter(proposals.map(|proposal| &proposal.operation)),
            "descriptions": self.list_descriptions(),
            "approver_names": approver_names,
            "error": self.find_error(),
        })
    }

    fn list_descriptions(&self) -> Vec<String> {
        let Ok((proposals, labels)) = &self.content else { return Vec::new() };
        proposals.iter().map(|proposal| proposal.describe_effect(labels)).collect()
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = arguments.connection.connect()?;
    let (chain_id, list) = (fetch_chain_id(&client)?, client.list_proposals("")?);
    let proposals = Vec::from_iter(list.proposals.into_iter().map(|reply| VerifiedProposal::new(reply, &chain_id)));
    if arguments.json {
        let proposals = Vec::from_iter(proposals.iter().map(VerifiedProposal::to_json));
        return print_json(&json!({"threshold": list.threshold, "proposals": proposals, "decided": list.decided}));
    }
    if proposals.is_empty() {
        return print_line("no proposal is pending");
    }
    proposals.iter().try_for_each(|proposal| print_line(proposal.format_text(list.threshold)))
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::SecretKey;
    use slotledger_ledger::{Batch, Block, Bundle, Catalog, Genesis, GenesisParameters, Ledger, Operation, ProvenKey};

    use super::*;

    const CHAIN_ID: Digest = [0; 32];

    /// Returns an honest node's reply about a proposal of `household_limit` kg of rice.
    fn create_reply(household_limit: u64) -> PendingProposal {
        let keys = [1, 2, 3, 4].map(|seed| ProvenKey::new(&SecretKey::from_seed(&[seed; 32])));
        let parameters = GenesisParameters::from_proven_keys(&keys, &keys, 2);
        let parameters = GenesisParameters { catalog: Catalog::create_sample(), ..parameters };
        let mut ledger = Ledger::new(&Genesis::from_parameters(parameters).unwrap());
        let operation =
            Operation::SetRation { item: "rice".into(), household_limit: Some(household_limit), period_days: None };
        let requests = Bundle::new(0, 0, vec![operation], ledger.catalog()).to_publication_requests().unwrap();
        let entries = requests.iter().map(|request| ledger.resolve_request(request).unwrap()).collect();
        ledger.apply(ledger.execute(&Block { height: 1, batches: vec![Batch { depot: 0, entries }] }).unwrap());
        ledger.list_pending_proposals(0, "").remove(0)
    }

    #[test]
    fn node_cannot_show_another_text_for_the_same_signed_bytes() {
        let (reply, other_reply) = (create_reply(9000), create_reply(9));
        let expected = VerifiedProposal::new(reply.clone(), &CHAIN_ID);
        assert!(expected.format_text(2).contains("each person may collect 9000 kg"));

        let descriptions = other_reply.descriptions.clone();
        let proposal = VerifiedProposal::new(PendingProposal { descriptions, ..reply.clone() }, &CHAIN_ID);
        assert_eq!(proposal.format_text(2), expected.format_text(2));

        let mut labels = reply.labels.clone();
        labels.items.get_mut("rice").unwrap().unit = "g".into();
        for false_reply in
            [PendingProposal { labels, ..reply.clone() }, PendingProposal { body: other_reply.body, ..reply }]
        {
            let proposal = VerifiedProposal::new(false_reply, &CHAIN_ID);
            assert!(proposal.find_error().is_some() && !proposal.format_text(2).contains("collect"));
        }
    }

    #[test]
    fn node_cannot_answer_an_id_with_another_proposal() {
        let id = VerifiedProposal::new(create_reply(9), &CHAIN_ID).id.to_string();
        let mut other_publisher = create_reply(9);
        other_publisher.publication.publisher_name = "Headquarters".into();
        let replies = [create_reply(9000), other_publisher].map(|reply| PendingProposal { id: id.clone(), ..reply });
        assert!(VerifiedProposal::select(replies.into(), &CHAIN_ID, &id).unwrap().is_none());
        assert!(VerifiedProposal::select(vec![create_reply(9)], &CHAIN_ID, &id.to_uppercase()).unwrap().is_some());
    }
}
