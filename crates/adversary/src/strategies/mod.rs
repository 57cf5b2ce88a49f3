//! The strategies, one in each file.

mod aimed_babble;
mod babble;
mod censor;
mod equivocate;
mod garbage;
mod replay;
mod silent;
mod spam;
mod time_lie;
mod withhold;

use slotledger_crypto::NodeIndex;
use slotledger_protocol::plan::Plan;
use slotledger_protocol::wire::Frame;
use slotledger_scenario::{FaultKind, Strategy as StrategyName};

use crate::context::{Context, Turn};

/// The decisions of a hostile node. The provided methods leave the core's behaviour unchanged.
pub trait Strategy: Send {
    /// Returns what the core receives instead of `frame`, which started at `grid_us`.
    fn filter_frame(&mut self, _: &mut Context, _sender: NodeIndex, _grid_us: i64, frame: Frame) -> Option<Frame> {
        Some(frame)
    }

    /// Transmits in `turn`, in which an honest node would send `frame`.
    fn use_turn(&mut self, context: &mut Context, turn: &Turn, frame: Frame);

    /// Called when the core starts to follow `plan`.
    fn handle_plan(&mut self, _: &mut Context, _plan: &Plan) {}

    /// Called when this node leads and its next directive is due. Unless the strategy issues a plan, the core does.
    fn lead_step(&mut self, _: &mut Context) {}

    /// Returns when [`Strategy::handle_timer`] is due, on the node's clock. It also runs with each of the core's timers.
    fn next_timer_us(&self) -> Option<i64> {
        None
    }

    fn handle_timer(&mut self, _: &mut Context) {}
}

/// Returns the strategy of the node at `position` in the node list of a fault of `kind`, if that kind is hostile.
pub fn create_strategy(kind: &FaultKind, position: usize) -> Option<Box<dyn Strategy>> {
    Some(match kind {
        FaultKind::Byzantine(name) => match name.resolve(position) {
            StrategyName::Silent => Box::new(silent::Silent),
            StrategyName::Equivocate => Box::<equivocate::Equivocate>::default(),
            StrategyName::Censor | StrategyName::Eclipse => Box::<censor::Censor>::default(),
            StrategyName::Spam => Box::<spam::Spam>::default(),
            StrategyName::Garbage => Box::<garbage::Garbage>::default(),
            StrategyName::Withhold | StrategyName::Covert => Box::<withhold::Withhold>::default(),
            StrategyName::TimeLie => Box::new(time_lie::TimeLie),
            StrategyName::Replay => Box::<replay::Replay>::default(),
            name => unimplemented!("{name:?} attacks the leased core"),
        },
        FaultKind::Babble { airtime_share, victims, period_us } if victims.is_empty() => {
            Box::new(babble::Babble::new(*airtime_share, *period_us))
        }
        FaultKind::Babble { airtime_share, victims, .. } => {
            Box::new(aimed_babble::AimedBabble::new(*airtime_share, victims.iter().copied().collect()))
        }
        _ => return None,
    })
}
