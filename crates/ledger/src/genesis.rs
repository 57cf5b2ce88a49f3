//! The genesis file: the initial state and the root of trust of one ledger.

use std::{
    collections::HashSet,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, PublicKey, Signature};

use crate::{
    AdminError, Card, Catalog, CatalogError, Committee, CommitteeError, Date, Depot, FIRST_RULE_VERSION, Item,
    JOINING_WEIGHT, LateIssuePolicy, Officers, ProvenKey, RULE_VERSION, Recipient, Register, UtcOffset,
    admin::{check_no_negation, validate_officer_names},
    binary::append_value,
};

/// One depot at genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisNode {
    /// The node's key.
    #[serde(with = "crate::compact")]
    pub public_key: PublicKey,
    /// The depot's share of spare airtime.
    pub weight: u16,
}

/// The content of a genesis, before validation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisParameters {
    /// The rules of the first block, and the version of the genesis file.
    pub rule_version: u32,
    /// A label that distinguishes ledgers with otherwise equal parameters.
    pub name: String,
    /// The first day of every item's first ration period.
    pub start_date: Date,
    /// The depots by index.
    pub nodes: Vec<GenesisNode>,
    /// The items and recipients.
    pub catalog: Catalog,
    /// The signers of administrative operations. Without officers, the settings never change.
    pub officers: Officers,
    /// The officers' names by index, or none.
    pub officer_names: Vec<String>,
    /// The depots that lead in turn, or none for an open election.
    pub coordinators: Vec<NodeIndex>,
    /// The initial register. While it is empty, every card number is a household of size 1.
    pub households: Register,
    /// The proof of each node's key, then of each officer's. A file after version 1 is refused without them.
    pub proofs_of_possession: Vec<Signature>,
}

/// A validated genesis. It serializes as `genesis.json` and is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "GenesisFile", into = "GenesisFile")]
pub struct Genesis {
    parameters: Arc<GenesisParameters>,
    committee: Arc<Committee>,
    chain_id: Digest,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GenesisFile {
    version: u32,
    #[serde(with = "hex")]
    chain_id: Digest,
    quorum: usize,
    name: String,
    start_date: Date,
    items: Vec<Item>,
    recipients: Vec<Recipient>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    depots: Vec<Depot>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    late_issues: Option<LateIssuePolicy>,
    #[serde(default, skip_serializing_if = "UtcOffset::is_zero")]
    utc_offset: UtcOffset,
    officers: Officers,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    officer_names: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    coordinators: Vec<NodeIndex>,
    nodes: Vec<GenesisNode>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    proofs_of_possession: Vec<Signature>,
    households: Register,
}

/// A genesis is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// The file has an unknown format version.
    #[error("genesis version {0} is not supported; expected {FIRST_RULE_VERSION} to {RULE_VERSION}")]
    UnsupportedVersion(u32),
    /// The file was edited after it was generated.
    #[error("{0} does not match the content of the genesis; generate the file again instead of editing it")]
    DerivedFieldMismatch(&'static str),
    /// The register lists a card twice.
    #[error("card {0} appears twice in households")]
    DuplicateCard(Card),
    /// The catalog names more depots than there are.
    #[error("the catalog names {0} depots, but there are only {1}")]
    TooManyDepotNames(usize, usize),
    /// A genesis of the first version has a later version's fields.
    #[error("genesis version 1 has no names, months, late issues or cards other than 32-bit numbers")]
    NewerVersionRequired,
    /// A genesis before version 4 has the named field of that version.
    #[error("genesis version {0} has no {1}")]
    UnsupportedField(u32, &'static str),
    /// The number of proofs of possession is not the number of keys.
    #[error("proofs_of_possession has {0} proofs; expected {1}, one for each node and officer")]
    WrongProofCount(usize, usize),
    /// The named holder's key may have been derived from other keys in order to forge their signatures.
    #[error("the proof of possession of {0} is invalid")]
    InvalidProof(String),
    /// The catalog is invalid.
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    /// The nodes are invalid.
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    /// The officers or a registration are invalid.
    #[error(transparent)]
    Admin(#[from] AdminError),
}

impl GenesisParameters {
    /// The `start_date` of [`GenesisParameters::new`]: 2025-01-01. A deployment sets its own.
    pub const DEFAULT_START_DATE: Date = Date::from_epoch_days(20_089);

    /// Returns parameters with equal weights and without officers, recipients or register.
    pub fn new(items: Vec<Item>, public_keys: impl IntoIterator<Item = PublicKey>) -> Self {
        Self {
            rule_version: RULE_VERSION,
            name: String::new(),
            start_date: Self::DEFAULT_START_DATE,
            nodes: public_keys.into_iter().map(|public_key| GenesisNode { public_key, weight: 1 }).collect(),
            catalog: Catalog { items, ..Catalog::default() },
            officers: Officers::default(),
            officer_names: Vec::new(),
            coordinators: Vec::new(),
            households: Register::default(),
            proofs_of_possession: Vec::new(),
        }
    }

    /// Returns parameters with equal weights, the proofs that a genesis file needs, and no catalog or register.
    pub fn from_proven_keys(node_keys: &[ProvenKey], officer_keys: &[ProvenKey], threshold: usize) -> Self {
        Self {
            officers: Officers { threshold, public_keys: officer_keys.iter().map(|key| key.public_key).collect() },
            proofs_of_possession: node_keys.iter().chain(officer_keys).map(|key| key.proof_of_possession).collect(),
            ..Self::new(Vec::new(), node_keys.iter().map(|key| key.public_key))
        }
    }

    fn verify_possession(&self) -> Result<(), GenesisError> {
        let node_keys = self.nodes.iter().map(|node| node.public_key);
        let keys: Vec<_> = node_keys.chain(self.officers.public_keys.iter().copied()).collect();
        let proofs = &self.proofs_of_possession;
        if self.rule_version == FIRST_RULE_VERSION && proofs.is_empty() {
            return Ok(());
        }
        if proofs.len() != keys.len() {
            return Err(GenesisError::WrongProofCount(proofs.len(), keys.len()));
        }
        if PublicKey::verify_all_possessions(&keys, proofs) {
            return Ok(());
        }
        let index = keys.iter().zip(proofs).take_while(|(key, proof)| key.verify_possession(proof)).count();
        Err(GenesisError::InvalidProof(match index.checked_sub(self.nodes.len()) {
            Some(officer) => format!("officer {officer}"),
            None => format!("depot {index}"),
        }))
    }

    /// Hashes an explicit list of fields, so that a new field cannot change the identifier of an existing ledger.
    /// A key determines its proof of possession, so the list omits the proofs.
    fn compute_chain_id(&self) -> Digest {
        let Self {
            rule_version,
            name,
            start_date,
            nodes,
            catalog,
            officers,
            officer_names,
            coordinators,
            households,
            proofs_of_possession: _,
        } = self;
        let mut input = format!("slotledger/{rule_version}/genesis").into_bytes();
        append_value(&(name, start_date, nodes, catalog, officers, households), &mut input);
        if !officer_names.is_empty() {
            append_value(&("officer_names", officer_names), &mut input);
        }
        if !coordinators.is_empty() {
            append_value(&("coordinators", coordinators), &mut input);
        }
        blake3::hash(&input).into()
    }
}

impl Genesis {
    /// Returns the genesis of [`GenesisParameters::new`].
    pub fn new(items: Vec<Item>, public_keys: impl IntoIterator<Item = PublicKey>) -> Result<Self, GenesisError> {
        Self::from_parameters(GenesisParameters::new(items, public_keys))
    }

    /// Validates `parameters` and derives the chain id from them.
    pub fn from_parameters(parameters: GenesisParameters) -> Result<Self, GenesisError> {
        if !(FIRST_RULE_VERSION..=RULE_VERSION).contains(&parameters.rule_version) {
            return Err(GenesisError::UnsupportedVersion(parameters.rule_version));
        }
        let GenesisParameters { catalog, nodes, households, .. } = &parameters;
        if catalog.depots.len() > nodes.len() {
            return Err(GenesisError::TooManyDepotNames(catalog.depots.len(), nodes.len()));
        }
        if parameters.rule_version == FIRST_RULE_VERSION
            && !(catalog.is_legacy() && households.iter().all(|household| household.card.is_legacy()))
        {
            return Err(GenesisError::NewerVersionRequired);
        }
        let version_4_fields = [
            ("utc_offset", !catalog.utc_offset.is_zero()),
            ("is_limit_per_household", catalog.items.iter().any(|item| item.is_limit_per_household)),
            ("officer_names", !parameters.officer_names.is_empty()),
            ("coordinators", !parameters.coordinators.is_empty()),
        ];
        if let Some((field, _)) =
            version_4_fields.into_iter().find(|&(_, is_set)| is_set && parameters.rule_version < 4)
        {
            return Err(GenesisError::UnsupportedField(parameters.rule_version, field));
        }
        parameters.catalog.validate()?;
        parameters.officers.validate()?;
        validate_officer_names(&parameters.officer_names, &parameters.officers)?;
        if let Some(depot) = parameters.nodes.iter().position(|node| [0, JOINING_WEIGHT].contains(&node.weight)) {
            return Err(CommitteeError::InvalidWeight(depot).into());
        }
        let (public_keys, weights) = parameters.nodes.iter().map(|node| (node.public_key, node.weight)).unzip();
        let committee = Committee::new(public_keys, weights)?;
        check_no_negation(committee.public_keys(), "depot")?;
        check_no_negation(&parameters.officers.public_keys, "officer")?;
        committee.validate_coordinators(&parameters.coordinators)?;
        validate_register(&parameters.households, &committee)?;
        let chain_id = parameters.compute_chain_id();
        Ok(Self { parameters: Arc::new(parameters), committee: Arc::new(committee), chain_id })
    }

    /// Returns the hash of the parameters. Every signature covers it.
    pub fn chain_id(&self) -> Digest {
        self.chain_id
    }

    /// Returns the rule version of height 1.
    pub fn rule_version(&self) -> u32 {
        self.parameters.rule_version
    }

    /// Returns the signers of height 1.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// Returns the initial catalog.
    pub fn catalog(&self) -> &Catalog {
        &self.parameters.catalog
    }

    /// Returns the parameters.
    pub fn parameters(&self) -> &GenesisParameters {
        &self.parameters
    }
}

fn validate_register(register: &Register, committee: &Committee) -> Result<(), GenesisError> {
    // A set of the cards themselves would set the node's peak memory.
    let (mut seen_hashes, hasher) = (HashSet::with_capacity(register.len()), RandomState::new());
    for (index, registration) in register.iter().enumerate() {
        registration.validate(committee)?;
        let card = registration.card;
        if !seen_hashes.insert(hasher.hash_one(card)) && register.iter().take(index).any(|other| other.card == card) {
            return Err(GenesisError::DuplicateCard(card));
        }
    }
    Ok(())
}

impl TryFrom<GenesisFile> for Genesis {
    type Error = GenesisError;

    fn try_from(file: GenesisFile) -> Result<Self, GenesisError> {
        let GenesisFile {
            version,
            chain_id,
            quorum,
            name,
            start_date,
            items,
            recipients,
            depots,
            late_issues,
            utc_offset,
            officers,
            officer_names,
            coordinators,
            nodes,
            households,
            proofs_of_possession,
        } = file;
        let catalog = Catalog { items, recipients, depots, late_issues, utc_offset };
        let genesis = Self::from_parameters(GenesisParameters {
            rule_version: version,
            name,
            start_date,
            nodes,
            catalog,
            officers,
            officer_names,
            coordinators,
            households,
            proofs_of_possession,
        })?;
        if genesis.chain_id != chain_id {
            return Err(GenesisError::DerivedFieldMismatch("chain_id"));
        }
        if genesis.committee.quorum() != quorum {
            return Err(GenesisError::DerivedFieldMismatch("quorum"));
        }
        genesis.parameters.verify_possession()?;
        Ok(genesis)
    }
}

impl From<Genesis> for GenesisFile {
    fn from(genesis: Genesis) -> Self {
        let (chain_id, quorum) = (genesis.chain_id, genesis.committee.quorum());
        let GenesisParameters {
            rule_version,
            name,
            start_date,
            nodes,
            catalog: Catalog { items, recipients, depots, late_issues, utc_offset },
            officers,
            officer_names,
            coordinators,
            households,
            proofs_of_possession,
        } = Arc::unwrap_or_clone(genesis.parameters);
        Self {
            version: rule_version,
            chain_id,
            quorum,
            name,
            start_date,
            items,
            recipients,
            depots,
            late_issues,
            utc_offset,
            officers,
            officer_names,
            coordinators,
            nodes,
            households,
            proofs_of_possession,
        }
    }
}
