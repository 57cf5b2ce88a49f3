//! Limits how far a leader may raise the round, so that a hostile one cannot put votes out of reach (rule V4).
//!
//! Each term at a height may raise the round by four times as much as the term before. So an honest leader can always
//! pass the rounds that its predecessors reached, even with nodes that never saw those rounds.

use slotledger_voting::Round;

/// The most by which the first term at a height may raise the round.
pub const FIRST_ROUND_STEP: Round = 1 << 16;
const MAX_ROUND_STEP: Round = 1 << 40;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Rounds {
    highest: Round,
    limit: Round,
    step: Round,
}

impl Default for Rounds {
    fn default() -> Self {
        Self { highest: 0, limit: FIRST_ROUND_STEP, step: FIRST_ROUND_STEP }
    }
}

impl Rounds {
    /// Returns the highest round seen within the limit. A leader proposes above it.
    pub fn highest(&self) -> Round {
        self.highest
    }

    /// Returns the highest round to which a leader skips on hearsay. It leaves half of the term's step unused, so that
    /// a node with a lower limit, as after a reboot, gains on the round with every term.
    pub fn get_skip_limit(&self) -> Round {
        self.limit - self.step.min(self.limit) / 2
    }

    pub fn start_term(&mut self) {
        self.step = (self.step * 4).min(MAX_ROUND_STEP);
        self.limit = self.limit.max(self.highest.saturating_add(self.step));
    }

    /// Records a proposal's round and returns whether the node may vote in it.
    pub fn admit(&mut self, round: Round) -> bool {
        self.highest = self.highest.max(round.min(self.limit));
        round <= self.limit
    }

    /// Records a round that is known to be within an honest node's limit: one with a quorum, or of this node's own vote.
    pub fn record_proven(&mut self, round: Round) {
        if round > self.limit {
            self.limit = round.saturating_add(FIRST_ROUND_STEP);
        }
        self.highest = self.highest.max(round);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a term in which a false `StaleRound` makes the leader skip as far as it may. Returns its round.
    fn skip_in_new_term(leader: &mut Rounds) -> Round {
        leader.start_term();
        let round = leader.get_skip_limit() + 1;
        assert!(leader.admit(round));
        round
    }

    #[test]
    fn rebooted_node_reaches_the_round_although_every_leader_skips() {
        for missed_term_count in 1..=20 {
            let mut leader = Rounds::default();
            for _ in 0..missed_term_count {
                skip_in_new_term(&mut leader);
            }
            let mut rebooted = Rounds::default();
            let is_admitted = (0..100).any(|_| {
                rebooted.start_term();
                rebooted.admit(skip_in_new_term(&mut leader))
            });
            assert!(is_admitted, "missed_term_count = {missed_term_count}");
        }
    }
}
