//! The file beside the secret key that names a committee which the ledger has had (rule R7).

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use atomic_write_file::AtomicWriteFile;
use serde::{Deserialize, Serialize};
use slotledger_core_api::TrustedCommittee;
use slotledger_crypto::Digest;

#[derive(Serialize, Deserialize)]
struct Record {
    #[serde(with = "hex")]
    chain_id: Digest,
    trusted: TrustedCommittee,
}

/// The file is unusable.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the trusted committee in {path}: {cause}")]
pub struct TrustedCommitteeError {
    path: PathBuf,
    cause: io::Error,
}

/// Returns the committee beside `secret_key_file`, unless there is none for the ledger `chain_id`.
pub(crate) fn read_trusted_committee(
    secret_key_file: &Path,
    chain_id: Digest,
) -> Result<Option<TrustedCommittee>, TrustedCommitteeError> {
    run_with_file(secret_key_file, |path| match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => {
            let record: Record = serde_json::from_slice(&bytes?)?;
            Ok((record.chain_id == chain_id).then_some(record.trusted))
        }
    })
}

/// Durably replaces the committee beside `secret_key_file`.
pub fn write_trusted_committee(
    secret_key_file: &Path,
    chain_id: Digest,
    trusted: TrustedCommittee,
) -> Result<(), TrustedCommitteeError> {
    run_with_file(secret_key_file, |path| {
        let mut file = AtomicWriteFile::open(path)?;
        file.write_all(&serde_json::to_vec(&Record { chain_id, trusted })?)?;
        file.commit()
    })
}

fn run_with_file<T>(
    secret_key_file: &Path,
    operation: impl FnOnce(&Path) -> io::Result<T>,
) -> Result<T, TrustedCommitteeError> {
    let path = secret_key_file.with_extension("committee");
    operation(&path).map_err(|cause| TrustedCommitteeError { path, cause })
}
