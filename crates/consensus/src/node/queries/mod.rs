//! The decisions that need several components. No function here changes the node.

mod diagnosis;
mod eligibility;
mod proofs;
mod recovery;
mod report;
mod status;
mod waves;
