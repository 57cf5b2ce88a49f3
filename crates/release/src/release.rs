//! The release file. Each release reads that of its successor, so its format cannot change within one upgrade.

use std::collections::BTreeMap;
use std::env::consts::ARCH;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use semver::Version;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use slotledger_crypto::Digest;
use slotledger_files::{Access, create_file, format_json, read_text};
use slotledger_ledger::Fingerprint;

use crate::time::{Time, read_clock};

/// The name of the release file in a release directory.
pub const RELEASE_FILE: &str = "release.json";
/// An executable's name is this and the output of `uname -m`.
pub const EXECUTABLE_PREFIX: &str = "slotledger-";
pub(crate) const SIGNATURE_EXTENSION: &str = "sig";
/// No other message that an officer signs starts with it.
const SIGNATURE_DOMAIN: &[u8] = b"slotledger/4/release";

/// The content of a release file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The only ledger whose nodes install the release.
    #[serde(with = "hex")]
    pub chain_id: Digest,
    /// The version that the executables print.
    #[serde(with = "as_text")]
    pub version: Version,
    /// The time from which the release runs.
    #[serde(with = "as_text")]
    pub takeover_time: Time,
    /// A host installs no release file that is older than the last one that it has accepted.
    #[serde(with = "as_text")]
    pub created_at: Time,
    /// The hash of each file by name, in hexadecimal. It is SHA-256, so that `sha256sum` can check a first executable.
    pub sha256: BTreeMap<String, String>,
}

/// A release file. Officers sign its text.
#[derive(Clone, Debug, PartialEq)]
pub struct Release {
    pub(crate) text: String,
    manifest: Manifest,
}

impl Release {
    /// Creates the release file of `directory`, which lists every file there but signatures.
    pub fn create(directory: &Path, chain_id: Digest, version: Version, takeover_time: Time) -> anyhow::Result<Self> {
        let created_at = read_clock().with_timezone(takeover_time.offset());
        ensure!(takeover_time > created_at, "the takeover time {takeover_time} has passed; it is {created_at}");
        let mut sha256 = BTreeMap::new();
        // The signatures on an earlier release file may remain, and officers will replace them.
        for path in list_files(directory)?.into_iter().filter(|path| !is_signature_path(path)) {
            let name = path.file_name().and_then(|name| name.to_str());
            let name = name.with_context(|| format!("the name of {} is not UTF-8", path.display()))?;
            sha256.insert(name.to_owned(), hash_file(&path)?);
        }
        ensure!(
            sha256.keys().any(|name| name.starts_with(EXECUTABLE_PREFIX)),
            "{} has no executable; expected a file such as {}",
            directory.display(),
            get_executable_name()
        );
        let manifest = Manifest { chain_id, version, takeover_time, created_at, sha256 };
        let text = format_json(&manifest)?;
        create_file(&directory.join(RELEASE_FILE), &text, Access::Public)?;
        Ok(Self { text, manifest })
    }

    /// Reads the release file of `directory`.
    pub fn read(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(RELEASE_FILE);
        let text = read_text(&path)?;
        let manifest = serde_json::from_str(&text).with_context(|| format!("{} is invalid", path.display()))?;
        Ok(Self { text, manifest })
    }

    /// Returns the content.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns what people compare by voice. It determines the signed bytes.
    pub fn compute_fingerprint(&self) -> Fingerprint {
        Fingerprint::compute(&self.get_message())
    }

    /// Fails unless `directory` has every listed file with its hash, and beside them only signatures and hidden files.
    pub fn check_files(&self, directory: &Path) -> anyhow::Result<()> {
        for path in list_files(directory)? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_exempt = name == RELEASE_FILE || is_signature_path(&path) || name.starts_with('.');
            ensure!(
                self.manifest.sha256.contains_key(&*name) || is_exempt,
                "{} is not signed: the release file does not list it",
                path.display()
            );
        }
        self.manifest.sha256.keys().try_for_each(|name| self.check_file(name, &directory.join(name)))
    }

    pub(crate) fn check_file(&self, name: &str, path: &Path) -> anyhow::Result<()> {
        let (expected_hash, hash) = (self.get_hash(name)?, hash_file(path)?);
        ensure!(
            hash == expected_hash,
            "{} is damaged or replaced: its SHA-256 is {hash}, but the release file has {expected_hash} for {name}",
            path.display()
        );
        Ok(())
    }

    pub(crate) fn get_hash(&self, name: &str) -> anyhow::Result<&str> {
        Ok(self.manifest.sha256.get(name).with_context(|| format!("the release file does not list {name}"))?)
    }

    pub(crate) fn get_message(&self) -> Vec<u8> {
        [SIGNATURE_DOMAIN, self.text.as_bytes()].concat()
    }
}

/// Returns the name of this architecture's executable in a release directory.
pub fn get_executable_name() -> String {
    format!("{EXECUTABLE_PREFIX}{ARCH}")
}

/// Returns the regular files of `directory`, in order of name.
pub(crate) fn list_files(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> = paths.with_context(|| format!("cannot read {}", directory.display()))?;
    paths.retain(|path| path.is_file());
    paths.sort();
    Ok(paths)
}

pub(crate) fn is_signature_path(path: &Path) -> bool {
    path.extension() == Some(SIGNATURE_EXTENSION.as_ref())
}

fn hash_file(path: &Path) -> anyhow::Result<String> {
    let compute_hash = || -> anyhow::Result<String> {
        ensure!(fs::metadata(path)?.is_file(), "it is not a regular file");
        let (mut file, mut hasher, mut buffer) = (File::open(path)?, Sha256::new(), vec![0; 1 << 16]);
        while let length @ 1.. = file.read(&mut buffer)? {
            hasher.update(&buffer[..length]);
        }
        Ok(hex::encode(hasher.finalize()))
    };
    compute_hash().with_context(|| format!("cannot read {}", path.display()))
}

/// Serializes with `Display` and `FromStr`.
mod as_text {
    use std::fmt::Display;
    use std::str::FromStr;

    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(value: &impl Display, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(deserializer: D) -> Result<T, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts that run release 0.4.0 must be able to verify the files of every later release.
    #[test]
    fn format_and_signed_bytes_are_pinned() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("slotledger-aarch64"), "abc").unwrap();
        let takeover_time = "2999-03-20T02:00:00+08:00".parse().unwrap();
        let release = Release::create(directory.path(), [0xab; 32], Version::new(0, 5, 0), takeover_time).unwrap();
        let expected_text = format!(
            r#"{{
  "chain_id": "{}",
  "version": "0.5.0",
  "takeover_time": "2999-03-20 02:00:00 +08:00",
  "created_at": "{}",
  "sha256": {{
    "slotledger-aarch64": "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
  }}
}}
"#,
            "ab".repeat(32),
            release.manifest.created_at
        );
        assert_eq!(String::from_utf8(release.get_message()).unwrap(), format!("slotledger/4/release{expected_text}"));
        assert_eq!(Release::read(directory.path()).unwrap(), release);
    }
}
