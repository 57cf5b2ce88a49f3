//! The changes that the command line can propose.

use std::path::PathBuf;

use slotledger_ledger::{Card, Date, LotCode, RecipientKind, UtcOffset};

use super::review::ReviewArguments;

#[derive(Clone, clap::Parser)]
#[command(name = "CHANGE", no_binary_name = true)]
pub enum Change {
    /// Add an item, or change the fields that the file names
    SetItem {
        /// A JSON file with one item, as in the genesis file
        file: PathBuf,
    },
    /// Set an item's allowance per person and period, or without options remove its limit
    SetRation {
        item: String,
        /// The allowance, such as 12 or "12.5 kg" [default: unchanged]
        #[arg(long, value_name = "QUANTITY")]
        limit: Option<String>,
        /// The length of a period in days [default: unchanged]
        #[arg(long, value_name = "DAYS")]
        period_days: Option<u16>,
        /// The length of a period in calendar months
        #[arg(long, value_name = "MONTHS", conflicts_with = "period_days")]
        period_months: Option<u8>,
        /// Whom the allowance is for [default: unchanged, and at first each person]
        #[arg(long, value_parser = ["person", "household"])]
        per: Option<String>,
    },
    /// Add or change a recipient that is not a household
    SetRecipient {
        code: String,
        /// clinic, generator, vehicle or other
        kind: RecipientKind,
        /// Reject issues to the recipient
        #[arg(long)]
        suspended: bool,
        /// End its suspension
        #[arg(long, conflicts_with = "suspended")]
        active: bool,
    },
    /// Register or change one household; `import` reads a whole register
    SetHousehold {
        card: Card,
        /// The number of persons; 0 suspends the card [default: unchanged]
        size: Option<u8>,
        /// The depot that replaces the card and serves the household offline [default: unchanged]
        #[arg(long, value_name = "DEPOT")]
        home_depot: Option<String>,
    },
    /// Set whether supervisors may register, split and merge households; an omitted option keeps its value
    SetRegistration {
        #[arg(action = clap::ArgAction::Set)]
        is_enabled: bool,
        /// The most such changes of one depot in a day [initially: 100]
        #[arg(long, value_name = "COUNT")]
        daily_count: Option<u32>,
        /// The most persons in a household that a supervisor registers [initially: 15]
        #[arg(long, value_name = "PERSONS")]
        max_size: Option<u8>,
    },
    /// Set where a household collects
    SetCollection {
        /// any_depot or home_depot
        policy: slotledger_ledger::CollectionPolicy,
    },
    /// Set whether supervisors may open the offline counter while their node cannot commit
    SetOfflineCounter {
        #[arg(action = clap::ArgAction::Set)]
        is_enabled: bool,
    },
    /// Make supervisors' registrations, splits and merges final
    #[command(alias = "confirm-household")]
    ConfirmHouseholds(ReviewArguments),
    /// Undo supervisors' registrations, splits and merges, and suspend their new cards
    #[command(alias = "revoke-household")]
    RevokeHouseholds(ReviewArguments),
    /// Remove a household's home depot
    ClearHomeDepot { card: Card },
    /// Return a household to a card that was replaced
    RestoreCard { card: Card },
    /// Undo the card replacements and provisional households of depots, and return the allowances that they charged
    UndoDepots {
        #[arg(required = true)]
        depots: Vec<String>,
        /// The first date to undo, with all entries of that date
        #[arg(long, value_name = "YYYY-MM-DD", required_unless_present = "after_sequence")]
        since: Option<Date>,
        /// The number of the depot's last entry that stands
        #[arg(long, value_name = "NUMBER", conflicts_with = "since")]
        after_sequence: Option<u64>,
    },
    /// Enable, cap or disable late issues; an omitted option keeps its value
    SetLateIssues {
        #[arg(action = clap::ArgAction::Set)]
        is_enabled: bool,
        /// The most days between a handover and its late issue
        #[arg(long, value_name = "DAYS")]
        max_age_days: Option<u16>,
        /// The most late issues of one depot in a calendar month
        #[arg(long, value_name = "COUNT")]
        max_monthly_count: Option<u32>,
        /// Whether only a household's home depot may book one
        #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
        home_depot_only: Option<bool>,
    },
    /// Set how many households each depot may affect in a day; an omitted option keeps its value
    #[group(required = true)]
    SetDepotLimits {
        /// The households that it may issue rations to
        #[arg(long, value_name = "COUNT")]
        daily_households: Option<u32>,
        /// The cards that it may replace
        #[arg(long, value_name = "COUNT")]
        daily_replacements: Option<u32>,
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
    /// Set the ledger's date: forwards, as after a long outage, or back to the date that half of the depots report
    SetDate {
        /// YYYY-MM-DD
        date: Date,
        /// Also apply the scheduled operations that cannot be taken back, such as a change of members, keys or officers
        #[arg(long)]
        apply_scheduled: bool,
    },
    /// Set the valley's time zone, which decides when its dates change
    SetUtcOffset {
        /// The local time minus UTC, such as +08:00
        #[arg(allow_hyphen_values = true)]
        utc_offset: UtcOffset,
    },
    /// Replace all officers
    SetOfficers {
        /// The number of signatures that an operation needs
        threshold: usize,
        /// The new officers' .pub files, each named after its officer unless NAME= states the name
        #[arg(value_name = "[NAME=]FILE", required = true)]
        public_key_files: Vec<PathBuf>,
    },
    /// Drop a scheduled operation
    Cancel { nonce: u64 },
    /// Name the depots that lead in turn; without any, the leader is elected among all
    SetCoordinators { depots: Vec<String> },
    /// Set a depot's share of spare airtime
    SetWeight { depot: String, weight: u16 },
    /// Replace a node's key, and the link key that it held
    ReplaceKey {
        depot: String,
        #[command(flatten)]
        node: NewNodeArguments,
    },
    /// Add joining depots, which become members together once enough of their nodes have caught up
    AddDepots {
        /// The nodes' .pub files. Each file or its directory has the depot's name, unless NAME= states it
        #[arg(value_name = "[NAME=]FILE", required = true)]
        public_key_files: Vec<PathBuf>,
        /// The file to create for `genesis join` at the new nodes; it holds the link key, sealed to each depot
        #[arg(long = "link-keys", value_name = "FILE")]
        link_keys_path: PathBuf,
    },
    /// Add one depot, which counts toward the quorum at once
    AddDepot(NewNodeArguments),
    /// Name a depot
    SetDepotName { depot: String, name: String },
    /// Take depots out of the quorum until they are resumed, and replace the link key that they held
    #[command(alias = "suspend-depot")]
    SuspendDepots {
        #[arg(required = true)]
        depots: Vec<String>,
    },
    /// Return suspended depots to the quorum, with their stock
    #[command(alias = "resume-depot")]
    ResumeDepots {
        #[arg(required = true)]
        depots: Vec<String>,
        /// Also write the sealed link key here, for `genesis join` at a depot with a new node
        #[arg(long = "link-keys", value_name = "FILE")]
        link_keys_path: Option<PathBuf>,
    },
    /// Move all stock of a suspended or removed depot to an active one
    MoveStock {
        from: String,
        to: String,
        /// Whether the destination's last counts already include the moved goods
        #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
        is_counted: Option<bool>,
        /// The items that it has counted, unless it has counted all
        #[arg(long, value_name = "ITEM", num_args = 1.., conflicts_with = "is_counted")]
        counted_items: Vec<String>,
    },
    /// Remove a depot permanently, and replace the link key that it held
    RemoveDepot { depot: String },
    /// Replace the link key
    RotateLinkKey {
        /// Also write the sealed key here, for `genesis join` at nodes that miss the change
        #[arg(long = "link-keys", value_name = "FILE")]
        link_keys_path: Option<PathBuf>,
    },
}

impl Change {
    /// Parses the words of `text`, which are quoted as in a shell.
    pub fn parse_text(text: &str) -> Result<Self, String> {
        let words = shlex::split(text).ok_or("a quotation is not closed")?;
        <Self as clap::Parser>::try_parse_from(words).map_err(|error| error.to_string())
    }
}

#[derive(Clone, clap::Args)]
pub struct NewNodeArguments {
    /// The new node's .pub file
    pub public_key_file: PathBuf,
    /// The file to create for `genesis join` at the new node; it holds the link key, sealed to each depot
    #[arg(long = "link-keys", value_name = "FILE")]
    pub link_keys_path: PathBuf,
}
