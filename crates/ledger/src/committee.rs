//! The depots that sign blocks.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, MAX_NODE_COUNT, NodeIndex, NodeSet, PublicKey};

/// The largest airtime weight of a depot.
pub const MAX_WEIGHT: u16 = 1000;
/// The weight that marks a *joining* depot. It has the link key and follows the ledger, but is no member yet.
pub const JOINING_WEIGHT: u16 = u16::MAX;
/// The most coordinators that officers can name.
pub const MAX_COORDINATOR_COUNT: usize = 16;
const MIN_MEMBER_COUNT: usize = 4;
const HASH_DOMAIN: &[u8] = b"slotledger/1/committee";

/// The signers of one height. A suspended or removed depot keeps its index and its last key, with weight 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "CommitteeFields", into = "CommitteeFields")]
pub struct Committee {
    public_keys: Vec<PublicKey>,
    weights: Vec<u16>,
    members: NodeSet,
    joining_depots: NodeSet,
    hash: Digest,
}

#[derive(Serialize, Deserialize)]
struct CommitteeFields {
    public_keys: Vec<PublicKey>,
    weights: Vec<u16>,
}

/// Keys and weights do not form a committee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitteeError {
    /// There is no member, or there are too many depots.
    #[error("a committee has 1 to {MAX_NODE_COUNT} depots, each with one key and one weight")]
    InvalidSize,
    /// This depot has the key of a depot with a lower index.
    #[error("the public key of depot {0} is also another depot's")]
    DuplicateKey(usize),
    /// This depot's weight is out of range.
    #[error("the weight of depot {0} must be 1 to {MAX_WEIGHT}")]
    InvalidWeight(usize),
    /// This depot does not exist or was removed.
    #[error("depot {0} is not a committee member")]
    NotMember(NodeIndex),
    /// A removal would leave a committee that tolerates no fault.
    #[error("at least {MIN_MEMBER_COUNT} depots must remain")]
    TooFewMembers,
    /// The list of coordinators is too long, or names a depot twice.
    #[error("the coordinators must be at most {MAX_COORDINATOR_COUNT} distinct depots")]
    InvalidCoordinators,
}

/// A suspended depot with the weight that it resumes with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DepotWeight {
    /// The depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// Its share of spare airtime.
    pub weight: u16,
}

impl Committee {
    /// Returns the committee with these keys and weights by depot. Weight 0 marks a removed depot, and
    /// [`JOINING_WEIGHT`] a joining one.
    pub fn new(public_keys: Vec<PublicKey>, weights: Vec<u16>) -> Result<Self, CommitteeError> {
        if public_keys.len() > MAX_NODE_COUNT
            || public_keys.len() != weights.len()
            || weights.iter().all(|&weight| weight == 0 || weight == JOINING_WEIGHT)
        {
            return Err(CommitteeError::InvalidSize);
        }
        let mut seen_keys = HashSet::new();
        let (mut members, mut joining_depots) = (NodeSet::new(), NodeSet::new());
        let mut hasher = blake3::Hasher::new();
        hasher.update(HASH_DOMAIN);
        for (depot, (public_key, &weight)) in public_keys.iter().zip(&weights).enumerate() {
            if !seen_keys.insert(public_key) {
                return Err(CommitteeError::DuplicateKey(depot));
            }
            match weight {
                0 => {}
                1..=MAX_WEIGHT => _ = members.insert(depot as NodeIndex),
                JOINING_WEIGHT => _ = joining_depots.insert(depot as NodeIndex),
                _ => return Err(CommitteeError::InvalidWeight(depot)),
            }
            hasher.update(&public_key.to_bytes()).update(&weight.to_be_bytes());
        }
        Ok(Self { public_keys, weights, members, joining_depots, hash: hasher.finalize().into() })
    }

    /// Returns the size of the slot ring, removed depots included.
    pub fn node_count(&self) -> usize {
        self.public_keys.len()
    }

    /// Returns the depots that may sign and submit.
    pub fn members(&self) -> NodeSet {
        self.members
    }

    /// Returns the wave of depots that become members together, once enough of them are ready.
    pub fn joining_depots(&self) -> NodeSet {
        self.joining_depots
    }

    /// Returns the depots that get the link key: the members and the joining depots.
    pub fn get_link_depots(&self) -> NodeSet {
        self.members.union(&self.joining_depots)
    }

    /// Returns the keys by depot, removed depots included.
    pub fn public_keys(&self) -> &[PublicKey] {
        &self.public_keys
    }

    /// Returns the weights by depot, as [`Committee::new`] takes them.
    pub fn weights(&self) -> &[u16] {
        &self.weights
    }

    /// Returns the number of faulty members that the committee tolerates.
    pub fn max_faulty(&self) -> usize {
        count_max_faulty(self.members.len())
    }

    /// Returns half of the members, rounded up: more than can be faulty, and no more than are honest.
    pub fn half(&self) -> usize {
        self.members().len().div_ceil(2)
    }

    /// Returns the smallest number of signers for which any two such sets share an honest member.
    pub fn quorum(&self) -> usize {
        count_quorum(self.members.len())
    }

    /// Returns how many members and joining depots must be ready before the wave enters: the quorum that follows it,
    /// and a quarter of the faults that it tolerates, but at least `min_margin` of them, so that the next restart of a
    /// node stalls nothing.
    pub fn count_required_ready(&self, min_margin: usize) -> usize {
        let max_faulty = count_max_faulty(self.get_link_depots().len());
        self.count_wave_quorum() + (max_faulty / 4).max(min_margin.min(max_faulty))
    }

    /// Returns the quorum after the joining depots have entered.
    pub fn count_wave_quorum(&self) -> usize {
        count_quorum(self.get_link_depots().len())
    }

    /// Returns `depot`'s share of spare airtime relative to other depots, or 0 if it is not a member.
    pub fn get_weight(&self, depot: NodeIndex) -> u16 {
        if self.members.contains(depot) { self.weights[usize::from(depot)] } else { 0 }
    }

    /// Returns the hash by which a block header commits to the committee.
    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// Returns the committee in which `depot` has `weight`.
    pub fn set_weight(&self, depot: NodeIndex, weight: u16) -> Result<Self, CommitteeError> {
        let index = self.get_member_index(depot)?;
        if !(1..=MAX_WEIGHT).contains(&weight) {
            return Err(CommitteeError::InvalidWeight(index));
        }
        self.derive(|_, weights| weights[index] = weight)
    }

    /// Returns the committee in which `depot`, which may be suspended, has `public_key`.
    pub fn replace_key(&self, depot: NodeIndex, public_key: PublicKey) -> Result<Self, CommitteeError> {
        let index = self.get_index(depot)?;
        self.derive(|public_keys, _| public_keys[index] = public_key)
    }

    /// Returns the committee with a further depot of weight 1.
    pub fn add_depot(&self, public_key: PublicKey) -> Result<Self, CommitteeError> {
        self.derive(|public_keys, weights| {
            public_keys.push(public_key);
            weights.push(1);
        })
    }

    /// Returns the committee with a further joining depot for each of `new_keys`.
    pub fn add_joining_depots(&self, new_keys: &[PublicKey]) -> Result<Self, CommitteeError> {
        self.derive(|public_keys, weights| {
            public_keys.extend(new_keys);
            weights.resize(public_keys.len(), JOINING_WEIGHT);
        })
    }

    /// Returns the committee in which the joining depots are members of weight 1.
    pub(crate) fn admit_joining_depots(&self) -> Self {
        let admit_depots =
            |weights: &mut Vec<u16>| self.joining_depots.iter().for_each(|it| weights[usize::from(it)] = 1);
        self.derive(|_, weights| admit_depots(weights)).expect("the keys are those of a valid committee")
    }

    /// Returns the committee without `depot`, which may be suspended or joining.
    pub fn remove_depot(&self, depot: NodeIndex) -> Result<Self, CommitteeError> {
        let index = self.get_index(depot)?;
        match self.members.contains(depot) {
            true => self.suspend_depots(&[depot]),
            false => self.derive(|_, weights| weights[index] = 0),
        }
    }

    /// Returns the committee without the members `depots`.
    pub fn suspend_depots(&self, depots: &[NodeIndex]) -> Result<Self, CommitteeError> {
        let indexes: HashSet<_> = depots.iter().map(|&depot| self.get_member_index(depot)).collect::<Result<_, _>>()?;
        if self.members.len() < MIN_MEMBER_COUNT + indexes.len() {
            return Err(CommitteeError::TooFewMembers);
        }
        self.derive(|_, weights| indexes.into_iter().for_each(|index| weights[index] = 0))
    }

    /// Returns the committee in which `depots` are members again.
    pub fn resume_depots(&self, depots: &[DepotWeight]) -> Result<Self, CommitteeError> {
        let mut weights = self.weights.clone();
        for &DepotWeight { depot, weight } in depots {
            let index = self.get_index(depot)?;
            if !(1..=MAX_WEIGHT).contains(&weight) {
                return Err(CommitteeError::InvalidWeight(index));
            }
            weights[index] = weight;
        }
        Self::new(self.public_keys.clone(), weights)
    }

    /// Checks that `depots` can be the coordinators.
    pub(crate) fn validate_coordinators(&self, depots: &[NodeIndex]) -> Result<(), CommitteeError> {
        let indexes: HashSet<_> = depots.iter().map(|&depot| self.get_member_index(depot)).collect::<Result<_, _>>()?;
        let is_valid = indexes.len() == depots.len() && depots.len() <= MAX_COORDINATOR_COUNT;
        is_valid.then_some(()).ok_or(CommitteeError::InvalidCoordinators)
    }

    fn get_index(&self, depot: NodeIndex) -> Result<usize, CommitteeError> {
        Some(depot.into()).filter(|&index| index < self.node_count()).ok_or(CommitteeError::NotMember(depot))
    }

    fn get_member_index(&self, depot: NodeIndex) -> Result<usize, CommitteeError> {
        self.members.contains(depot).then_some(depot.into()).ok_or(CommitteeError::NotMember(depot))
    }

    fn derive(&self, change: impl FnOnce(&mut Vec<PublicKey>, &mut Vec<u16>)) -> Result<Self, CommitteeError> {
        let (mut public_keys, mut weights) = (self.public_keys.clone(), self.weights.clone());
        change(&mut public_keys, &mut weights);
        Self::new(public_keys, weights)
    }
}

fn count_max_faulty(member_count: usize) -> usize {
    (member_count - 1) / 3
}

fn count_quorum(member_count: usize) -> usize {
    (member_count + count_max_faulty(member_count)) / 2 + 1
}

impl TryFrom<CommitteeFields> for Committee {
    type Error = CommitteeError;

    fn try_from(fields: CommitteeFields) -> Result<Self, CommitteeError> {
        Self::new(fields.public_keys, fields.weights)
    }
}

impl From<Committee> for CommitteeFields {
    fn from(committee: Committee) -> Self {
        Self { public_keys: committee.public_keys, weights: committee.weights }
    }
}
