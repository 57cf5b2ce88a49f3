//! Transmits nothing.

use slotledger_protocol::wire::Frame;

use super::Strategy;
use crate::context::{Context, Turn};

pub struct Silent;

impl Strategy for Silent {
    fn use_turn(&mut self, _: &mut Context, _: &Turn, _: Frame) {}
}
