//! Sums the votes of one plan, and leaves out invalid ones (rules A1 and A2).

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Scheme, Signature};

/// The votes and aggregates that a node has heard in one plan.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    votes: Vec<(NodeIndex, Signature)>,
    voters: NodeSet,
    /// Unverified aggregates, each with its sender.
    aggregates: Vec<(NodeIndex, Aggregate)>,
    /// The largest verified sum.
    sum: Option<Aggregate>,
}

/// The result of [`Tally::compute_sum`].
#[derive(Clone, Debug, Default)]
pub struct Summation {
    sum: Option<Aggregate>,
    /// The number of aggregates that the computation has used up.
    aggregate_count: usize,
    invalid_voters: NodeSet,
    invalid_aggregators: NodeSet,
}

impl Summation {
    /// Returns the nodes in whose windows an invalid vote or aggregate arrived.
    pub fn get_offenders(&self) -> NodeSet {
        self.invalid_voters.union(&self.invalid_aggregators)
    }
}

/// Returns the sum of `base` and `votes`, whose signers must be distinct.
fn add_votes(scheme: &Scheme, base: Option<Aggregate>, votes: &[(NodeIndex, Signature)]) -> Option<Aggregate> {
    let voters: NodeSet = votes.iter().map(|(voter, _)| *voter).collect();
    let signatures = base.iter().map(|base| &base.signature).chain(votes.iter().map(|(_, signature)| signature));
    let signers = base.map_or(voters, |base| base.signers.union(&voters));
    Some(Aggregate { signers, signature: scheme.add(signatures)? })
}

impl Tally {
    pub fn add_vote(&mut self, voter: NodeIndex, signature: Signature) {
        if self.voters.insert(voter) {
            self.votes.push((voter, signature));
        }
    }

    pub fn add_aggregate(&mut self, sender: NodeIndex, aggregate: Aggregate) {
        self.aggregates.push((sender, aggregate));
    }

    /// Returns the nodes whose votes arrived directly.
    pub fn voters(&self) -> NodeSet {
        self.voters
    }

    /// Returns the largest verified sum.
    pub fn sum(&self) -> Option<Aggregate> {
        self.sum
    }

    pub fn get_signers(&self) -> NodeSet {
        self.sum.map(|sum| sum.signers).unwrap_or_default()
    }

    /// Returns by how many signers [`Tally::compute_sum`] would enlarge the sum if everything were valid.
    pub fn count_unverified_signers(&self) -> usize {
        self.get_claimed_signers().len() - self.get_signers().len()
    }

    /// Returns the signers of the largest sum if everything were valid.
    pub fn get_claimed_signers(&self) -> NodeSet {
        let bases = self.aggregates.iter().map(|(_, aggregate)| aggregate.signers).chain([self.get_signers()]);
        bases.map(|base| base.union(&self.voters)).max_by_key(NodeSet::len).unwrap_or_default()
    }

    /// Adds the direct votes to the aggregate with which they give the most signers. That takes one call of `verify`,
    /// unless something is invalid. The votes of `suspects` are checked apart, which shortens the search.
    pub fn compute_sum(
        mut self,
        scheme: &Scheme,
        suspects: &NodeSet,
        verify: impl Fn(&Aggregate) -> bool,
    ) -> Summation {
        let mut summation = Summation { sum: self.sum, aggregate_count: self.aggregates.len(), ..Summation::default() };
        let count_signers = |base: &NodeSet| base.union(&self.voters.difference(suspects)).len();
        self.aggregates.retain(|(_, aggregate)| {
            count_signers(&aggregate.signers) > count_signers(&self.sum.map(|sum| sum.signers).unwrap_or_default())
        });
        self.aggregates.sort_by_key(|(_, aggregate)| count_signers(&aggregate.signers));
        loop {
            let heard = self.aggregates.pop();
            let base = heard.map(|(_, aggregate)| aggregate).or(self.sum);
            let mut votes = self.votes.clone();
            votes.retain(|(voter, _)| base.is_none_or(|base| !base.signers.contains(*voter)));
            if heard.is_none() && votes.is_empty() {
                return summation;
            }
            if let Some(sum) = add_votes(scheme, base, &votes).filter(&verify) {
                return Summation { sum: Some(sum), ..summation };
            }
            if let Some((sender, aggregate)) = heard
                && (votes.is_empty() || !verify(&aggregate))
            {
                summation.invalid_aggregators.insert(sender);
                continue;
            }
            let (doubtful, trusted): (Vec<_>, Vec<_>) = votes.iter().partition(|(voter, _)| suspects.contains(*voter));
            let mut groups: Vec<&[_]> = doubtful.chunks(1).chain([&trusted[..]]).collect();
            while let Some(group) = groups.pop() {
                match group {
                    _ if group.is_empty() || add_votes(scheme, None, group).is_some_and(|sum| verify(&sum)) => {}
                    [(voter, _)] => _ = summation.invalid_voters.insert(*voter),
                    _ => groups.extend(group.chunks(group.len().div_ceil(2))),
                }
            }
            votes.retain(|(voter, _)| !summation.invalid_voters.contains(*voter));
            return Summation { sum: add_votes(scheme, base, &votes), ..summation };
        }
    }

    /// Adopts the result of [`Tally::compute_sum`] on an earlier clone of this tally.
    pub fn apply_summation(&mut self, summation: &Summation) {
        self.aggregates.drain(..summation.aggregate_count);
        self.votes.retain(|(voter, _)| !summation.invalid_voters.contains(*voter));
        self.voters = self.voters.difference(&summation.invalid_voters);
        self.sum = self.sum.into_iter().chain(summation.sum).max_by_key(|sum| sum.signers.len());
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use slotledger_crypto::SecretKey;

    use super::*;

    #[test]
    fn sum_leaves_out_invalid_votes_and_aggregates() {
        let scheme = Scheme::stand_in();
        let secret_keys: Vec<_> = (0..12).map(|index| SecretKey::from_seed(&[index; 32])).collect();
        let public_keys: Vec<_> = secret_keys.iter().map(SecretKey::public_key).collect();
        let sign = |voter: NodeIndex, message: &[u8]| (voter, scheme.sign(&secret_keys[usize::from(voter)], message));
        let check_count = Cell::new(0);
        let verify = |aggregate: &Aggregate| {
            check_count.set(check_count.get() + 1);
            scheme.verify_aggregate(&public_keys, b"right", aggregate)
        };
        let mut tally = Tally::default();
        (0..6).map(|voter| sign(voter, b"right")).for_each(|(voter, signature)| tally.add_vote(voter, signature));
        tally.add_aggregate(1, add_votes(&scheme, None, &[sign(5, b"right"), sign(6, b"right")]).unwrap());
        tally.apply_summation(&tally.clone().compute_sum(&scheme, &NodeSet::new(), verify));
        assert_eq!((tally.get_signers(), check_count.get()), (NodeSet::full(7), 1));

        tally.add_vote(7, sign(7, b"right").1);
        tally.add_vote(8, sign(8, b"wrong").1);
        tally.add_aggregate(2, Aggregate { signers: NodeSet::full(12), signature: sign(2, b"right").1 });
        let summation = tally.clone().compute_sum(&scheme, &NodeSet::new(), verify);
        tally.apply_summation(&summation);
        assert_eq!(summation.get_offenders(), [2, 8].into_iter().collect());
        assert_eq!((tally.get_signers(), tally.count_unverified_signers()), (NodeSet::full(8), 0));
        assert!(verify(&tally.sum().unwrap()));
    }
}
