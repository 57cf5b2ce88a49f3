//! The notes of this host's earlier imports at one depot. Each is a file in the state directory.

use std::{fs, path::PathBuf};

use anyhow::Context;
use slotledger_ceremony::files::{Access, format_json, read_json, replace_file};
use slotledger_records::import::ImportNote;

pub(super) struct NoteDirectory(PathBuf);

impl NoteDirectory {
    pub fn open(state_directory: PathBuf, chain_id: &str, depot: u16) -> anyhow::Result<Self> {
        let name = format!("{}-{depot}", chain_id.replace(|character: char| !character.is_ascii_hexdigit(), ""));
        let path = state_directory.join("imports").join(name);
        fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(path))
    }

    pub fn read_notes(&self) -> anyhow::Result<Vec<ImportNote>> {
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let paths =
            entries.with_context(|| format!("cannot read {}", self.0.display()))?.into_iter().map(|it| it.path());
        paths.filter(|path| path.extension().is_some_and(|it| it == "json")).map(|path| read_json(&path)).collect()
    }

    pub fn write_note(&self, note: &ImportNote) -> anyhow::Result<()> {
        replace_file(&self.0.join(note.format_name() + ".json"), &format_json(note)?, Access::Public)
    }
}
