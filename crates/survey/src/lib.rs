//! Turns the depots' measured radio links into advice for operators. No I/O.

mod graph;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use slotledger_core_api::LinkMeasurement;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_http_api::{DepotSurvey, Reach, Survey};
use slotledger_ledger::Ledger;

use crate::graph::Graph;

/// The protocol is sized for links that deliver 70%. Such a link rarely measures below this.
const GOOD_LINK_PERCENT: u8 = 50;
/// The protocol makes no use of a link that delivers less.
const WEAK_LINK_PERCENT: u8 = 15;
/// Coordinators are compared once this share of the main network has reported, so that most links of each are known.
const MIN_REPORTED_PERCENT: usize = 90;
const SUGGESTED_COORDINATOR_COUNT: usize = 3;

/// Returns the survey of the members and the joining depots of `ledger`, from the `measurements` that `own_depot` has.
pub fn analyze_links(ledger: &Ledger, own_depot: NodeIndex, measurements: &[LinkMeasurement]) -> Survey {
    let (committee, measurements) = (ledger.committee(), &select_current_measurements(own_depot, measurements));
    let links = Links::new(committee.node_count(), committee.members(), committee.get_link_depots(), measurements);
    links.create_survey(committee.quorum(), |depot| ledger.catalog().get_depot_name(depot))
}

/// Returns the measurements of the depots from which frames still reach `own_depot`, over any number of hops. The others
/// are out of date: two depots that are off would keep the link between them.
fn select_current_measurements(own_depot: NodeIndex, measurements: &[LinkMeasurement]) -> Vec<LinkMeasurement> {
    let find_percent = |row: &LinkMeasurement, sender: NodeIndex| *row.delivery_percents.get(usize::from(sender))?;
    let (mut reached_depots, mut frontier) = (NodeSet::from_iter([own_depot]), vec![own_depot]);
    while let Some(receiver) = frontier.pop() {
        let receiver_row = measurements.iter().find(|row| row.receiver == receiver);
        // Links are about symmetric, so the sender's word stands in for a missing measurement.
        let sender_percents = measurements.iter().filter_map(|row| Some((row.receiver, find_percent(row, receiver)?)));
        let mut percents = BTreeMap::from_iter(sender_percents);
        for (sender, percent) in (0..).zip(receiver_row.map_or(&[][..], |row| &row.delivery_percents)) {
            percents.extend(percent.map(|percent| (sender, percent)));
        }
        let senders =
            percents.into_iter().filter(|&(_, percent)| percent >= WEAK_LINK_PERCENT).map(|(sender, _)| sender);
        frontier.extend(senders.filter(|&sender| reached_depots.insert(sender)));
    }
    measurements.iter().filter(|row| reached_depots.contains(row.receiver)).cloned().collect()
}

struct Links<'a> {
    members: NodeSet,
    depots: NodeSet,
    /// By depot index.
    measurements: Vec<Option<&'a LinkMeasurement>>,
    /// The lower of the two ends' measurements, so that neither end can raise it alone.
    percents: Vec<Vec<Option<u8>>>,
}

impl<'a> Links<'a> {
    fn new(node_count: usize, members: NodeSet, depots: NodeSet, measurements: &'a [LinkMeasurement]) -> Self {
        let indexes = 0..node_count as NodeIndex;
        let measurements =
            Vec::from_iter(indexes.clone().map(|depot| measurements.iter().find(|row| row.receiver == depot)));
        let find_percent = |receiver: NodeIndex, sender: NodeIndex| {
            *measurements[usize::from(receiver)]?.delivery_percents.get(usize::from(sender))?
        };
        let combine_ends = |first: NodeIndex, second: NodeIndex| {
            let is_link = first != second && depots.contains(first) && depots.contains(second);
            find_percent(first, second).into_iter().chain(find_percent(second, first)).min().filter(|_| is_link)
        };
        let percents = indexes.clone().map(|first| indexes.clone().map(|second| combine_ends(first, second)).collect());
        Self { members, depots, percents: percents.collect(), measurements }
    }

    fn create_survey(&self, quorum: usize, get_name: impl Fn(NodeIndex) -> String) -> Survey {
        // A verdict is certain if it is the same whether the unknown links are all dead or all good.
        let graphs = [false, true].map(|is_unknown_good| self.create_graph(is_unknown_good));
        let [(network, gateways), (best_network, best_gateways)] =
            graphs.map(|graph| (graph.find_main_network(), graph.find_gateways()));
        let describe_depot = |depot: NodeIndex| {
            let index = usize::from(depot);
            let good_link_count = self.count_links(depot, |percent| percent >= GOOD_LINK_PERCENT);
            let weak_link_count =
                self.count_links(depot, |percent| (WEAK_LINK_PERCENT..GOOD_LINK_PERCENT).contains(&percent));
            let is_joined = |network: &NodeSet| network.len() > 1 && network.contains(depot);
            let reach = match (is_joined(&network), is_joined(&best_network)) {
                _ if self.measurements.iter().all(Option::is_none) => Reach::Unknown,
                (true, _) if gateways[index].is_none() => Reach::Connected,
                (true, true) if best_gateways[index].is_some() => Reach::OneGateway,
                (false, false) if good_link_count + weak_link_count == 0 => Reach::NoLinks,
                (false, false) => Reach::WeakLinks,
                _ => Reach::Unknown,
            };
            DepotSurvey {
                depot,
                name: get_name(depot),
                reach,
                gateway: best_gateways[index].filter(|_| reach == Reach::OneGateway),
                good_link_count,
                weak_link_count,
                measurement_age_s: self.measurements[index].map(|row| (row.age_us / 1_000_000) as u64),
                is_relayed: self.measurements[index].is_some_and(|row| row.is_relayed),
                delivery_percents: self.percents[index].clone(),
            }
        };
        let depots = Vec::from_iter(self.depots.iter().map(describe_depot));
        let has_reported = |depot: &NodeIndex| self.measurements[usize::from(*depot)].is_some();
        let is_complete = depots.iter().all(|depot| depot.reach != Reach::Unknown)
            && (network.len() == 1
                || 100 * network.iter().filter(has_reported).count() >= MIN_REPORTED_PERCENT * network.len());
        let connected_members = if network.len() > 1 { network.intersection(&self.members) } else { NodeSet::new() };
        Survey {
            quorum,
            connected_member_count: connected_members.len(),
            good_link_percent: GOOD_LINK_PERCENT,
            is_complete,
            suggested_coordinators: if is_complete { self.suggest_coordinators(connected_members) } else { Vec::new() },
            depots,
        }
    }

    /// A leader must reach every member. So each link counts by the square root of its delivery: a first weak link to a
    /// depot is worth more than the same gain on a good one.
    fn suggest_coordinators(&self, candidates: NodeSet) -> Vec<NodeIndex> {
        let compute_score = |depot: NodeIndex| -> u32 {
            let percents = self.members.iter().filter_map(|member| self.get_percent(depot, member));
            let scores = Vec::from_iter(percents.map(|percent| (1_000_000 * u32::from(percent)).isqrt()));
            scores.iter().sum::<u32>() / scores.len().max(1) as u32
        };
        let mut depots = Vec::from_iter(candidates.iter());
        depots.sort_by_cached_key(|&depot| Reverse(compute_score(depot)));
        depots.truncate(SUGGESTED_COORDINATOR_COUNT);
        depots
    }

    /// A link between two depots without any sign of life is never good: all depots that are off would form a network.
    fn create_graph(&self, is_unknown_good: bool) -> Graph {
        let has_sign_of_life = |depot: &NodeIndex| {
            self.measurements[usize::from(*depot)].is_some()
                || self.count_links(*depot, |percent| percent >= WEAK_LINK_PERCENT) > 0
        };
        let running_depots = NodeSet::from_iter(self.depots.iter().filter(has_sign_of_life));
        let is_good = |first: NodeIndex, second: NodeIndex| match self.get_percent(first, second) {
            Some(percent) => percent >= GOOD_LINK_PERCENT,
            None => is_unknown_good && (running_depots.contains(first) || running_depots.contains(second)),
        };
        let find_neighbors = |first| self.depots.iter().filter(|&second| is_good(first, second)).collect();
        Graph { neighbors: (0..self.percents.len() as NodeIndex).map(find_neighbors).collect(), members: self.members }
    }

    fn count_links(&self, depot: NodeIndex, predicate: impl Fn(u8) -> bool) -> usize {
        self.percents[usize::from(depot)].iter().flatten().filter(|&&percent| predicate(percent)).count()
    }

    fn get_percent(&self, first: NodeIndex, second: NodeIndex) -> Option<u8> {
        self.percents[usize::from(first)][usize::from(second)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE_COUNT: NodeIndex = 12;

    /// Depots 0 to 5 hear each other. 6 and 7 are a chain behind 5, and 8 has two gateways. 9 and 10 hear each other well,
    /// and 0 badly. 11 is off.
    fn get_true_percent(first: NodeIndex, second: NodeIndex) -> u8 {
        match (first.min(second), first.max(second)) {
            (_, ..=5) | (5, 6) | (6, 7) | (4 | 5, 8) | (9, 10) => 80,
            (0, 9) | (4, 6) => 20,
            _ => 0,
        }
    }

    fn measure_links(receivers: impl IntoIterator<Item = NodeIndex>) -> Vec<LinkMeasurement> {
        let measure_row = |receiver| LinkMeasurement {
            receiver,
            delivery_percents: (0..NODE_COUNT).map(|sender| Some(get_true_percent(receiver, sender))).collect(),
            age_us: 0,
            is_relayed: false,
        };
        receivers.into_iter().map(measure_row).collect()
    }

    fn create_survey(members: NodeSet, measurements: &[LinkMeasurement]) -> Survey {
        let (depots, measurements) = (NodeSet::full(NODE_COUNT.into()), &select_current_measurements(0, measurements));
        Links::new(NODE_COUNT.into(), members, depots, measurements).create_survey(8, |_| String::new())
    }

    fn list_verdicts(survey: &Survey) -> Vec<(Reach, Option<NodeIndex>)> {
        survey.depots[5..].iter().map(|depot| (depot.reach, depot.gateway)).collect()
    }

    #[test]
    fn each_kind_of_reach_is_found() {
        let survey = create_survey(NodeSet::full(12), &measure_links(0..11));
        let (connected, behind_5, weak) =
            ((Reach::Connected, None), (Reach::OneGateway, Some(5)), (Reach::WeakLinks, None));
        assert_eq!(
            list_verdicts(&survey),
            [connected, behind_5, behind_5, connected, weak, weak, (Reach::NoLinks, None)]
        );
        assert_eq!((survey.connected_member_count, &survey.suggested_coordinators[..]), (9, &[5, 4, 0][..]));
        assert_eq!((survey.depots[6].good_link_count, survey.depots[6].weak_link_count), (2, 1));
    }

    #[test]
    fn no_subset_of_the_measurements_gives_a_false_all_clear_or_a_false_gateway() {
        let expected = create_survey(NodeSet::full(12), &measure_links(0..11));
        let mut unknown_count = 0;
        // The surveying depot 0 has its own measurement.
        for mask in (1..1 << 11).step_by(2) {
            let survey =
                create_survey(NodeSet::full(12), &measure_links((0..11).filter(|depot| mask >> depot & 1 == 1)));
            assert_eq!(survey.suggested_coordinators.is_empty(), !survey.is_complete);
            for (depot, expected) in survey.depots.iter().zip(&expected.depots) {
                // Behind a weak link whose far end has not reported, nothing shows that a depot runs.
                let is_hidden = (depot.depot, depot.reach) == (10, Reach::NoLinks) && mask >> 9 == 0;
                // Depot 7 depends on 6 as well as on 5.
                let is_gateway = depot.gateway == expected.gateway || (depot.depot, depot.gateway) == (7, Some(6));
                let is_equal = depot.reach == expected.reach && is_gateway;
                assert!(is_equal || is_hidden || depot.reach == Reach::Unknown, "mask {mask:#b}: {depot:?}");
                unknown_count += usize::from(depot.reach == Reach::Unknown);
            }
        }
        assert!(unknown_count > 0);
        assert!(create_survey(NodeSet::full(12), &[]).depots.iter().all(|depot| depot.reach == Reach::Unknown));
    }

    #[test]
    fn link_counts_by_its_worse_direction() {
        let mut measurements = measure_links(0..11);
        measurements[8].delivery_percents.fill(Some(0));
        measurements[9].delivery_percents.fill(Some(100));
        let survey = create_survey(NodeSet::full(12), &measurements);
        assert_eq!([survey.depots[8].reach, survey.depots[9].reach], [Reach::NoLinks, Reach::WeakLinks]);
    }

    #[test]
    fn depots_that_are_no_longer_heard_do_not_keep_the_links_of_their_last_measurements() {
        let mut measurements = measure_links(0..11);
        for row in &mut measurements[..6] {
            row.delivery_percents[6] = Some(7);
        }
        let survey = create_survey(NodeSet::full(12), &measurements);
        assert_eq!(list_verdicts(&survey)[1..3], [(Reach::NoLinks, None); 2]);
    }

    #[test]
    fn joining_depot_is_served_but_is_no_gateway() {
        let survey = create_survey((0..12).filter(|&depot| depot != 6).collect(), &measure_links(0..11));
        assert_eq!(list_verdicts(&survey)[1..3], [(Reach::OneGateway, Some(5)), (Reach::WeakLinks, None)]);
        assert_eq!(survey.connected_member_count, 7);
    }
}
