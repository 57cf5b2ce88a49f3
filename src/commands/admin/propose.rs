//! `slotledger admin propose`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use hex::FromHex;
use slotledger_ceremony::files::{Access, create_file, format_json, read_json};
use slotledger_ceremony::{SealedLinkKey, compute_fingerprint};
use slotledger_client::Client;
use slotledger_crypto::{Digest, LinkKey, NodeIndex, SecretKey};
use slotledger_http_api::Signers;
use slotledger_ledger::{
    AdminView, Card, Catalog, Committee, Date, LinkKeyRotation, LotCode, Operation, Proposal, ProvenKey, Quantity,
    Recipient, RecipientKind, Registration,
};

use super::documents::{FORMAT_VERSION, ProposalFile};
use crate::connection::ConnectionArguments;

use crate::output::print_diagnostic;

/// Write a proposal file for the officers to sign
///
/// It holds the ledger's next nonce, so submit it before you propose another.
#[derive(clap::Args)]
#[command(mut_args(|argument| argument.global(true)))]
pub struct Arguments {
    /// The proposal file to create
    #[arg(long = "output", value_name = "FILE", default_value = "proposal.json")]
    output_path: PathBuf,
    /// The first height that the change governs [default: it applies when it commits]
    #[arg(long, value_name = "HEIGHT")]
    effective_height: Option<u64>,
    /// Print the proposal as JSON
    #[arg(long)]
    json: bool,
    #[command(subcommand)]
    change: Change,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Add an item, or change its category, ration and packs
    SetItem {
        /// A JSON file with one item, as in the genesis file
        file: PathBuf,
    },
    /// Set an item's allowance per person and period, or remove its limit
    SetRation {
        item: String,
        /// The allowance, such as 12 or "12.5 kg" [default: no limit]
        #[arg(long, value_name = "QUANTITY", requires = "period_days")]
        limit: Option<String>,
        /// The length of a period
        #[arg(long, value_name = "DAYS", requires = "limit")]
        period_days: Option<u16>,
    },
    /// Add or change a recipient that is not a household
    SetRecipient {
        code: String,
        /// clinic, generator, vehicle or other
        kind: RecipientKind,
        /// Reject issues to the recipient
        #[arg(long)]
        suspended: bool,
    },
    /// Register or change one household; `import` reads a whole register
    SetHousehold {
        card: Card,
        /// The number of persons; 0 suspends the card
        size: u8,
        /// The only depot that may replace the card
        #[arg(long, value_name = "DEPOT")]
        home_depot: Option<NodeIndex>,
    },
    /// Set whether issues to unregistered cards are rejected
    SetRegisterRequired {
        #[arg(action = clap::ArgAction::Set)]
        is_required: bool,
    },
    /// Clear what a household has collected of an item in this period
    RestoreAllowance { card: Card, item: String },
    /// Block issues of a lot at every depot
    RecallLot { item: String, lot: LotCode },
    /// End a recall
    ReleaseLot { item: String, lot: LotCode },
    /// Set the ledger's date, as after a long outage
    SetDate {
        /// YYYY-MM-DD
        date: Date,
    },
    /// Replace all officers
    SetOfficers {
        /// The number of signatures that an operation needs
        threshold: usize,
        /// The new officers' .pub files
        #[arg(required = true)]
        public_key_files: Vec<PathBuf>,
    },
    /// Drop a scheduled operation
    Cancel { nonce: u64 },
    /// Set a depot's share of spare airtime
    SetWeight { depot: NodeIndex, weight: u16 },
    /// Replace a node's key, and the link key that it held
    ReplaceKey {
        depot: NodeIndex,
        #[command(flatten)]
        node: NewNodeArguments,
    },
    /// Add a depot with the next index
    AddDepot(NewNodeArguments),
    /// Remove a depot, and replace the link key that it held
    RemoveDepot { depot: NodeIndex },
    /// Replace the link key
    RotateLinkKey {
        /// Also write the sealed key here, for `genesis join` at nodes that miss the change
        #[arg(long = "link-keys", value_name = "FILE")]
        link_keys_path: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct NewNodeArguments {
    /// The new node's .pub file
    public_key_file: PathBuf,
    /// The file to create for `genesis join` at the new node; it holds the link key, sealed to each depot
    #[arg(long = "link-keys", value_name = "FILE")]
    link_keys_path: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { output_path, effective_height, json, change, connection } = arguments;
    ensure!(!output_path.exists(), "{} exists already", output_path.display());
    let client = connection.connect()?;
    write_proposals(&client, vec![build_operation(change, &client)?], effective_height.unwrap_or(0), &output_path, json)
}

/// Creates a proposal file in which `operations` have the ledger's next nonces, and prints it.
pub fn write_proposals(
    client: &Client,
    operations: Vec<Operation>,
    effective_height: u64,
    output_path: &Path,
    is_json: bool,
) -> anyhow::Result<()> {
    let view: AdminView = client.read("/v1/admin", &[])?;
    ensure!(!view.officers.public_keys.is_empty(), "the ledger has no officers, so its settings cannot change");
    let proposals =
        (view.next_nonce..).zip(operations).map(|(nonce, operation)| Proposal { nonce, effective_height, operation });
    let file =
        ProposalFile { version: FORMAT_VERSION, chain_id: fetch_chain_id(client)?, proposals: proposals.collect() };
    create_file(output_path, &format_json(&file)?, Access::Public)?;
    file.print(is_json)
}

/// Checks what it can against the node's state, so that officers do not sign an operation that must fail.
fn build_operation(change: Change, client: &Client) -> anyhow::Result<Operation> {
    let catalog: Catalog = client.read("/v1/catalog", &[])?;
    let find_item = |code: &str| {
        let item = catalog.find_item(code).and_then(|index| catalog.get_item(index));
        item.with_context(|| format!("item {code:?} is not in the catalog"))
    };
    let Signers { nodes, .. } = client.read("/v1/committee", &[])?;
    let (public_keys, weights) = nodes.into_iter().map(|node| (node.public_key, node.weight)).unzip();
    let committee = Committee::new(public_keys, weights)?;
    let operation = match change {
        Change::SetItem { file } => Operation::SetItem(read_json(&file)?),
        Change::SetRation { item, limit, period_days } => {
            let item = find_item(&item)?;
            let household_limit = limit.map(|limit| Quantity::from(&*limit).to_base_units(item)).transpose()?;
            Operation::SetRation { item: item.code.clone(), household_limit, period_days }
        }
        Change::SetRecipient { code, kind, suspended } => {
            Operation::SetRecipient(Recipient { code, kind, is_suspended: suspended })
        }
        Change::SetHousehold { card, size, home_depot } => {
            Operation::RegisterHouseholds(vec![Registration { card, size, home_depot }])
        }
        Change::SetRegisterRequired { is_required } => Operation::SetRegisterRequired(is_required),
        Change::RestoreAllowance { card, item } => {
            Operation::RestoreAllowance { card, item: find_item(&item)?.code.clone() }
        }
        Change::RecallLot { item, lot } => Operation::RecallLot { item: find_item(&item)?.code.clone(), lot },
        Change::ReleaseLot { item, lot } => Operation::ReleaseLot { item: find_item(&item)?.code.clone(), lot },
        Change::SetDate { date } => Operation::SetDate(date),
        Change::SetOfficers { threshold, public_key_files } => {
            let keys = public_key_files.iter().map(|path| read_json(path)).collect::<Result<_, _>>()?;
            Operation::SetOfficers { threshold, keys }
        }
        Change::Cancel { nonce } => {
            let view: AdminView = client.read("/v1/admin", &[])?;
            let proposal = view.scheduled.iter().find(|proposal| proposal.nonce == nonce);
            let proposal = proposal.with_context(|| format!("no operation with nonce {nonce} is scheduled"))?;
            Operation::CancelScheduled { nonce, effective_height: proposal.effective_height }
        }
        Change::SetWeight { depot, weight } => {
            committee.set_weight(depot, weight)?;
            Operation::SetWeight { depot, weight }
        }
        Change::ReplaceKey { depot, node } => {
            let key: ProvenKey = read_json(&node.public_key_file)?;
            let rotation =
                rotate_link_key(client, committee.replace_key(depot, key.verify()?)?, Some(&node.link_keys_path))?;
            Operation::ReplaceKey { depot, key, rotation }
        }
        Change::AddDepot(node) => {
            let key: ProvenKey = read_json(&node.public_key_file)?;
            let rotation = rotate_link_key(client, committee.add_depot(key.verify()?)?, Some(&node.link_keys_path))?;
            Operation::AddDepot { key, rotation }
        }
        Change::RemoveDepot { depot } => {
            Operation::RemoveDepot { depot, rotation: rotate_link_key(client, committee.remove_depot(depot)?, None)? }
        }
        Change::RotateLinkKey { link_keys_path } => {
            Operation::RotateLinkKey { rotation: rotate_link_key(client, committee, link_keys_path.as_deref())? }
        }
    };
    Ok(operation)
}

/// Seals a new random link key to `committee`. The key itself is never written.
fn rotate_link_key(
    client: &Client,
    committee: Committee,
    link_keys_path: Option<&Path>,
) -> anyhow::Result<LinkKeyRotation> {
    let link_key = LinkKey(rand::random());
    let rotation = LinkKeyRotation::seal(&link_key, &SecretKey::from_seed(&rand::random()), &committee);
    if let Some(path) = link_keys_path {
        create_file(path, &format_json(&SealedLinkKey::new(committee, rotation.clone()))?, Access::Public)?;
        print_diagnostic(format!(
            "`genesis join` must print the fingerprint {}",
            compute_fingerprint(&fetch_chain_id(client)?, &link_key)
        ));
    }
    Ok(rotation)
}

fn fetch_chain_id(client: &Client) -> anyhow::Result<Digest> {
    Digest::from_hex(client.get_status()?.chain_id).context("the node's chain_id is malformed")
}
