//! The officers' signature files in a release directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use slotledger_crypto::{NodeIndex, PublicKey, Scheme, SecretKey, Signature};
use slotledger_files::{Access, format_json, read_json, replace_file};
use slotledger_ledger::Officers;

use crate::release::{Release, SIGNATURE_EXTENSION, is_signature_path, list_files};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile {
    public_key: PublicKey,
    signature: Signature,
}

/// Checks the files of `directory` against `release`, and writes the signature there. Returns the path of its file.
pub fn sign_release(release: &Release, directory: &Path, secret_key: &SecretKey) -> anyhow::Result<PathBuf> {
    release.check_files(directory)?;
    let public_key = secret_key.public_key();
    let file = SignatureFile { public_key, signature: Scheme::bls().sign(secret_key, &release.get_message()) };
    let path = directory.join(format!("officer-{}.{SIGNATURE_EXTENSION}", hex::encode(&public_key.to_bytes()[..8])));
    replace_file(&path, &format_json(&file)?, Access::Public)?;
    Ok(path)
}

/// Returns how many of `officers` have signed `release` in `directory`. If they are fewer than the threshold, the error
/// gives the reason for each file that does not count.
pub fn verify_signatures(release: &Release, directory: &Path, officers: &Officers) -> anyhow::Result<usize> {
    ensure!(officers.threshold > 0, "the ledger has no officers, so nobody can sign a release");
    let (mut signers, mut reasons) = (BTreeSet::new(), String::new());
    for path in list_files(directory)?.iter().filter(|path| is_signature_path(path)) {
        match verify_signature(release, path, officers).map(|officer_index| signers.insert(officer_index)) {
            Ok(true) => {}
            Ok(false) => reasons += &format!("; {} repeats an officer's signature", path.display()),
            Err(error) => reasons += &format!("; {error:#}"),
        }
    }
    let (signer_count, threshold) = (signers.len(), officers.threshold);
    ensure!(signer_count >= threshold, "the release has {signer_count} of {threshold} officers' signatures{reasons}");
    Ok(signer_count)
}

fn verify_signature(release: &Release, path: &Path, officers: &Officers) -> anyhow::Result<NodeIndex> {
    let SignatureFile { public_key, signature } = read_json(path)?;
    let Ok(officer_index) = officers.find_index(&public_key) else {
        anyhow::bail!("the key in {} is not that of a current officer", path.display());
    };
    ensure!(
        Scheme::bls().verify(&public_key, &release.get_message(), &signature),
        "{} is not a signature on this release file",
        path.display()
    );
    Ok(officer_index)
}
