//! The schema of the state. State roots cover the order of its tables, so a new rule version only appends one.
//!
//! A table without the type of its identifier belongs to one entry kind, whose file implements [`Record`].

use slotledger_crypto::NodeIndex;

use super::*;
use crate::{CardNumber, Catalog, Committee, ItemIndex, Officers, OperationResult, RegistrationPolicy};

macro_rules! define_tables {
    ($($record:ident $(: $id:ty)?),* $(,)?) => {
        /// One range of keys for each type of record.
        pub(crate) enum Table {
            $($record),*
        }

        $($(impl Record for $record {
            type Id = $id;
            const TABLE: Table = Table::$record;
        })?)*
    };
}

define_tables! {
    Globals: (),
    DepotRecord: NodeIndex,
    QuotaUsage: NodeIndex,
    Stock: (NodeIndex, ItemIndex),
    CardRecord: CardNumber,
    Waybill: (Route, u64),
    WaybillRoute: (NodeIndex, u64),
    UndoRecord: (NodeIndex, u64),
    RecalledLots: ItemIndex,
    CalendarRecord: (),
    Catalog: (),
    Committee: (),
    Officers: (),
    LinkKeyRecord: (),
    FragmentRecord: (NodeIndex, u8),
    ScheduledProposal: (u64, u32),
    OperationResult: u64,
    RuleVersion: (),
    Settings: (),
    DepotActivity: NodeIndex,
    CountLog: (NodeIndex, ItemIndex),
    Shipment: (NodeIndex, u64),
    ClosedShipments: NodeIndex,
    Flag: (NodeIndex, u64),
    SubmitterName: (NodeIndex, u8),
    SuspendedDepot: NodeIndex,
    NextRegisterIndex: (),
    IndexedCard: u32,
    CardHash: (u32, u32),
    SaltSeed: (),
    ExpiryLog: NodeIndex,
    DisabledLateIssues: (),
    LegacyProposalCount: (),
    AppliedProposal: (u64, u32),
    DateHistory: (),
    ItemHistory: ItemIndex,
    ReplacementOrigin: CardNumber,
    RefundedRanges: NodeIndex,
    RetainedShipments: NodeIndex,
    Reassignment: CardNumber,
    FormerActivity: NodeIndex,
    CountHistory: (NodeIndex, ItemIndex),
    LotHistory: (NodeIndex, ItemIndex),
    RecallDates: ItemIndex,
    CommitteeChangeCount: (),
    LotHistoryStart: (),
    LastRestart: NodeIndex,
    DateJumps: (),
    UpgradeRecord: (),
    SuspensionNonces: CardNumber,
    RescheduledProposal: (u64, u32),
    CorrectedReport: NodeIndex,
    WaybillEpochs: NodeIndex,
    CancelledArrivals: (NodeIndex, ItemIndex),
    PrecedingCount: (NodeIndex, u64),
    ClearedUsages: (CardNumber, u32),
    ReplacementChange: (CardNumber, u32),
    DateRecord: (),
    CountRulesStart: (),
    LastCounts: (NodeIndex, ItemIndex),
    ExternalChanges: (NodeIndex, ItemIndex),
    EmptiedLots: (NodeIndex, ItemIndex),
    CountEffects: (NodeIndex, u64),
    WaybillFacts: (NodeIndex, u64),
    SystemEntries: NodeIndex,
    Coordinators: (),
    BundleRecord: (u64, u32),
    OfficerNames: (),
    PublicationRecord: (NodeIndex, u64),
    PublishedBody: (NodeIndex, u64),
    Decision: u64,
    ReadinessReport: NodeIndex,
    RegistrationPolicy: (),
    NextChangeId: (),
    ProvisionalChange: ChangeId,
    SettledChange: ChangeId,
    ChangeLink: (CardNumber, (u16, u32)),
    MergedHousehold: CardNumber,
    LastMove: CardNumber,
    DailyChangeCount: NodeIndex,
    RequestRecord,
    MessageRecord,
    LotHolds,
    OfflineSettings: (),
    OfflineDepot: NodeIndex,
    HouseholdHold: (CardNumber, NodeIndex),
    HoldLink: (NodeIndex, (u32, CardNumber)),
    BookedTags: (NodeIndex, (u32, u16)),
    Overdraws: CardNumber,
    ReplacedLimits: ItemIndex,
    ReassignmentHeight: CardNumber,
    ReopenedCard: CardNumber,
    ScheduledBundle: u64,
    UndoneEntries: NodeIndex,
    SignedBasis: u64,
    Shortages: (NodeIndex, ItemIndex),
    BootEntries: NodeIndex,
    ChangeAcceptance: ChangeId,
    FormerHome: (CardNumber, NodeIndex),
    SizeChanges: CardNumber,
    FormerLateIssues: (),
    RegisterRequirement: (),
    DepotPresence: NodeIndex,
    RetractedLots: (NodeIndex, ItemIndex),
}
