//! The notes of earlier imports at one depot: those of all hosts on its node, and this host's in the state directory.

use std::{fs, path::PathBuf};

use anyhow::Context;
use slotledger_ceremony::files::{Access, read_json, replace_file};
use slotledger_client::ClientError;
use slotledger_http_api::{NewNote, Notes};
use slotledger_records::import::ImportNote;

use super::node_state::NodeReader;

const NOTE_EXTENSION: &str = "json";
/// The file with [`ImportNote::booked_rows`].
const ROWS_EXTENSION: &str = "rows";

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

/// Each note is one or two files.
pub(super) struct NoteDirectory(PathBuf);

impl NoteDirectory {
    pub fn open(state_directory: PathBuf, chain_id: &str, depot: u16) -> anyhow::Result<Self> {
        let name = format!("{}-{depot}", chain_id.replace(|character: char| !character.is_ascii_hexdigit(), ""));
        let path = state_directory.join("imports").join(name);
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(path))
    }

    /// Returns the notes, oldest first. Reads the booked rows only if the node `has_lost_ids`.
    pub fn read_notes(&self, has_lost_ids: bool) -> anyhow::Result<Vec<ImportNote>> {
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries = entries.with_context(|| format!("cannot read {}", self.0.display()))?.into_iter();
        let paths = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with('.')).map(|it| it.path());
        let read_note = |path: PathBuf| {
            let mut note: ImportNote = read_json(&path)?;
            let rows_path = path.with_extension(ROWS_EXTENSION);
            if has_lost_ids && rows_path.exists() {
                note.booked_rows = read_json(&rows_path)?;
            }
            anyhow::Ok(note)
        };
        let notes = paths.filter(|path| path.extension().is_some_and(|it| it == NOTE_EXTENSION)).map(read_note);
        let mut notes: Vec<_> = notes
            .collect::<Result<_, _>>()
            .context("the note of an earlier import is damaged; restore or delete that file")?;
        notes.sort_by_key(|note| note.unix_ms);
        Ok(notes)
    }

    pub fn write_note(&self, note: &ImportNote) -> anyhow::Result<()> {
        let path = self.0.join(format!("{}-{}", note.unix_ms, note.get_version()));
        if !note.booked_rows.is_empty() {
            replace_file(
                &path.with_extension(ROWS_EXTENSION),
                &serde_json::to_string(&note.booked_rows)?,
                Access::Secret,
            )?;
        }
        replace_file(&path.with_extension(NOTE_EXTENSION), &serde_json::to_string(note)?, Access::Secret)
    }
}
