//! Counts the depots that the current leader has left waiting (rule C4). None of it is proof.

use slotledger_link::GridTime;

use super::table::Peers;

/// A depot whose request is ignored in this many rounds of a term is starved. Over uneven links it takes one more.
const MAX_IGNORED_ROUND_COUNT: u8 = 2;

impl Peers {
    /// Returns the number of depots that have asked the current leader before `time` and at least `round_count`
    /// rounds ago, and have been in no block since.
    pub fn count_waiting_depots(&self, time: GridTime, round_count: usize) -> usize {
        let time = round_count.checked_sub(1).map_or(time, |index| time.min(self.rounds().get_start(index)));
        self.iter()
            .filter(|peer| {
                peer.demand.unused_grant_count() == 0
                    && peer.starvation.request_time().is_some_and(|request_time| request_time < time)
                    // A depot that has failed since its request no longer waits.
                    && self.rounds().count_rounds_since(peer.progress.report_time()) < 3
            })
            .count()
    }

    /// Like [`Self::count_waiting_depots`], for those that at least `block_count` blocks have left out.
    pub fn count_skipped_depots(&self, time: GridTime, block_count: usize) -> usize {
        self.count_waiting_depots(time.min(self.rounds().get_block_start(block_count - 1)), 0)
    }

    /// Returns how many more depots' unscheduled batches the current leader has ignored than included, and the same for
    /// the laggards among them. It counts the batches after which at least `round_count` rounds have started.
    pub fn count_ignored_batches(&self, round_count: usize) -> (usize, usize) {
        let rounds = self.rounds();
        let count_batches = |needs_lag: bool| {
            let batches = self.iter().filter_map(|peer| Some((peer.starvation.first_batch()?, peer)));
            let batches = batches.filter(|(batch, _)| {
                // A round without a new block, as for an amendment, has no room for a batch. Three in a row are too many.
                let min_count =
                    if round_count == 0 || rounds.get_block_start(0) > batch.time { round_count } else { 3 };
                rounds.count_rounds_since(batch.time) >= min_count && (batch.is_lagging || !needs_lag)
            });
            let (included, mut ignored): (Vec<_>, Vec<_>) =
                batches.partition(|(batch, peer)| peer.demand.batch_time() > batch.time);
            // A certificate proves that the depot has the blocks, and a window in which it can ask for room.
            ignored.retain(|(_, peer)| {
                let is_voting = peer.starvation.vote_time().is_some_and(|time| rounds.count_rounds_since(time) < 3);
                !is_voting || !needs_lag && peer.starvation.request_time().is_some()
            });
            ignored.len().saturating_sub(included.len())
        };
        (count_batches(false), count_batches(true))
    }

    /// Returns the number of depots whose requests the current leader has ignored.
    pub fn count_starved_depots(&self) -> usize {
        let max_count = MAX_IGNORED_ROUND_COUNT + u8::from(self.channel().has_uneven_links());
        self.iter().filter(|peer| peer.starvation.ignored_round_count() >= max_count).count()
    }
}
