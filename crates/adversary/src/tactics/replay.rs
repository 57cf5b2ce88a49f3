//! Retransmits old frames. It holds the link key, so it seals them for their new time.

use std::mem::discriminant;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Content, Context, Tactic, Turn};

const MAX_RECORDED_COUNT: usize = 400;
/// Frames are recorded in runs, so that the symbols of one object can add up when they are replayed.
const RUN_SLOTS: u32 = 3;
const RUN_INTERVAL_SLOTS: u32 = 47;

#[derive(Default)]
pub struct Replay {
    recorded_turns: Vec<Turn>,
}

impl Tactic for Replay {
    fn observe_frame(&mut self, context: &mut Context, decode: &dyn Fn() -> Option<Turn>) {
        if context.time.slot() % RUN_INTERVAL_SLOTS < RUN_SLOTS {
            self.recorded_turns.extend(decode());
            if self.recorded_turns.len() > MAX_RECORDED_COUNT {
                self.recorded_turns.swap_remove(context.coalition.rng.random_range(0..MAX_RECORDED_COUNT));
            }
        }
    }

    /// Sends what was once sent in a window of the same kind, so that the receivers do not discard it at once.
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if context.is_leading() && !context.coalition.rng.random_ratio(1, 3) {
            return;
        }
        let get_kind = |turn: &Turn| (turn.is_owner_window(), turn.duty.as_ref().map(discriminant));
        let fits = |old: &&Turn| {
            turn.is_owner_window() || old.get_frame().is_some_and(|frame| frame.to_bytes().len() <= turn.body_bytes)
        };
        // A plan's first symbols arrive before their windows are known.
        let is_similar = |old: &&Turn| get_kind(old) == get_kind(turn) || get_kind(old) == (false, None);
        let old = self.recorded_turns.iter().filter(is_similar).filter(fits).choose(&mut context.coalition.rng);
        let content: Option<Content> = old.map(|old| old.variants[0].0.clone());
        content.into_iter().for_each(|content| turn.set_content(content));
    }
}
