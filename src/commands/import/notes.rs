//! The notes of earlier imports, which the depot's node keeps for all hosts.

use anyhow::Context;
use slotledger_client::ClientError;
use slotledger_http_api::{NewNote, Notes};
use slotledger_records::import::ImportNote;

use super::node_state::NodeReader;

/// Returns the node's notes, oldest first.
pub(super) fn read_node_notes(node: &NodeReader) -> anyhow::Result<Vec<ImportNote>> {
    let (mut import_notes, mut last_number) = (Vec::new(), 0);
    loop {
        let Notes { notes } = node.retry(|client| client.list_notes(last_number))?;
        let Some(last_note) = notes.last() else { return Ok(import_notes) };
        last_number = last_note.number;
        // Other programs may store notes too.
        import_notes.extend(notes.iter().filter_map(|note| serde_json::from_str(&note.text).ok()));
    }
}

/// Stores `texts` in order, unless the token is an auditor's, which decides nothing for others.
pub(super) fn write_node_notes(node: &NodeReader, texts: Vec<String>) -> anyhow::Result<()> {
    for note in texts.into_iter().map(|text| NewNote { text }) {
        match node.retry(|client| client.append_note(&note)) {
            Err(ClientError::Refused { status: 403, .. }) => break,
            result => result.context("cannot store the import's note on the node; repeat the command")?,
        };
    }
    Ok(())
}
