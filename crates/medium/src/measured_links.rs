//! The CSV file of measured links, which `survey` writes and `sim` plays.

use std::collections::BTreeSet;
use std::io::{Read, Write};

use serde::{Deserialize, Serialize};

use crate::{Link, NodeIndex};

/// A dead link still interferes, with the power of one that delivers this share. No real link delivers every frame.
const DELIVERY_RANGE: (f64, f64) = (0.001, 0.999);

/// One row of the file. Both directions of the link are equal, and a link without a row is dead.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MeasuredLink {
    /// One end.
    pub first_depot: NodeIndex,
    /// The other end.
    pub second_depot: NodeIndex,
    /// The share of the frames that arrive, from 0 to 100.
    pub delivery_percent: f64,
}

/// Writes `links` with a header.
pub fn write_measured_links(output: impl Write, links: &[MeasuredLink]) -> Result<(), csv::Error> {
    let mut writer = csv::Writer::from_writer(output);
    links.iter().try_for_each(|link| writer.serialize(link))?;
    Ok(writer.flush()?)
}

/// Reads the links of a channel of `node_count` nodes. An error names the row.
pub fn read_measured_links(input: impl Read, node_count: usize) -> Result<Vec<MeasuredLink>, String> {
    let (mut links, mut pairs) = (Vec::new(), BTreeSet::new());
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(input);
    for row in reader.deserialize() {
        let link: MeasuredLink = row.map_err(|error| error.to_string())?;
        let MeasuredLink { first_depot: first, second_depot: second, delivery_percent } = link;
        if !(0.0..=100.0).contains(&delivery_percent) {
            return Err(format!(
                "the link {first},{second} has delivery_percent {delivery_percent}, expected 0 to 100"
            ));
        }
        if first == second || !pairs.insert((first.max(second), first.min(second))) {
            return Err(format!("the link {first},{second} is repeated, or joins a depot to itself"));
        }
        links.push(link);
    }
    match pairs.last().map_or(0, |&(last_depot, _)| usize::from(last_depot) + 1) {
        depot_count if depot_count == node_count => Ok(links),
        depot_count => Err(format!("the links are those of {depot_count} depots, but node_count is {node_count}")),
    }
}

/// Sets the loss of `link`, and the power at which Rayleigh fading causes that loss.
pub(crate) fn set_delivery(link: &mut Link, delivery_percent: f64) {
    let delivery = delivery_percent / 100.0;
    (link.loss, link.power) = (1.0 - delivery, -1.0 / delivery.clamp(DELIVERY_RANGE.0, DELIVERY_RANGE.1).ln());
}
