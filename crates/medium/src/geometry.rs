//! The valley's dimensions and the properties of a link, which all topologies share.

pub(crate) const DEAD_LINK_SHARE: f64 = 0.05;
pub(crate) const VALLEY_LENGTH_KM: f64 = 30.0;
pub(crate) const VALLEY_WIDTH_KM: f64 = 8.0;
pub(crate) const LIGHT_KM_PER_US: f64 = 0.299_792_458;
pub(crate) const SHADOWING_DEVIATION_DB: f64 = 6.0;
/// The path loss law diverges at distance 0, so shorter distances count as this.
pub(crate) const MIN_DISTANCE_KM: f64 = 0.01;
/// The centre of each side valley's opening. A side valley is perpendicular to the main one.
pub(crate) const SIDE_VALLEYS: [(f64, f64); 2] = [(19.0, VALLEY_WIDTH_KM), (10.0, 0.0)];

/// The fixed properties of one directed link. Both directions are equal.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// The mean loss probability, before collisions; 1 on a dead link.
    pub loss: f64,
    /// The received power, linear: relative to an unshadowed link of 1 km in `valley`, and to the sensitivity in `ridge`.
    pub power: f64,
    /// The propagation delay.
    pub delay_us: i64,
}

pub(crate) type Pair = (usize, usize, Link);
