//! The installed and the staged executable of one host.
//!
//! A release is staged exactly while `slotledger-staged` exists, and the record then describes it. Each step below is
//! durable before the next starts, so a power cut leaves a complete executable installed, and the steps can be repeated.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use slotledger_crypto::Digest;
use slotledger_files::{Access, create_durable_directory, lock_file, replace_file};

use crate::release::{RELEASE_FILE, Release, get_executable_name};
use crate::time::read_clock;

/// The systemd unit of the node.
pub const SERVICE_NAME: &str = "slotledger.service";
/// The systemd unit that waits for the takeover time.
pub const TAKEOVER_SERVICE_NAME: &str = "slotledger-takeover.service";

/// It precedes `/usr/bin` in the search paths of shells and of systemd, so a takeover changes no file of a package.
const EXECUTABLE_DIRECTORY: &str = "usr/local/bin";
const PACKAGE_DIRECTORY: &str = "usr/bin";
/// It has a copy of the last accepted release file. The node's user cannot write there.
const RECORD_DIRECTORY: &str = "usr/local/share/slotledger";
/// The file in [`RECORD_DIRECTORY`] with the id of the ledger that the node had at its first start, in hexadecimal.
const CHAIN_ID_FILE: &str = "chain-id";
const UNIT_DIRECTORY: &str = "etc/systemd/system";
/// Lets the node write beside its key, which the units of releases before 0.3.0 forbid.
const DROP_IN_PATH: &str = "slotledger.service.d/key-directory.conf";

const INSTALLED_FILE: &str = "slotledger";
const STAGED_FILE: &str = "slotledger-staged";
const PREVIOUS_FILE: &str = "slotledger-previous";
const TEMPORARY_FILE: &str = ".slotledger-temporary";

/// The file system of a host.
pub struct Host {
    root_directory: PathBuf,
}

/// What a host has accepted.
pub struct HostState {
    /// The last accepted release, which may have taken over or been cancelled since.
    pub release: Release,
    /// Whether it waits for its takeover time.
    pub is_staged: bool,
}

impl Host {
    /// `root_directory` is `/`, except in tests and for a mounted disk image.
    pub fn new(root_directory: PathBuf) -> Self {
        Self { root_directory }
    }

    /// Returns `None` if the host has never accepted a release.
    pub fn read_state(&self) -> anyhow::Result<Option<HostState>> {
        let directory = self.root_directory.join(RECORD_DIRECTORY);
        let is_staged = self.get_executable_path(STAGED_FILE).try_exists()?;
        let has_record = is_staged || directory.join(RELEASE_FILE).try_exists()?;
        has_record.then(|| Ok(HostState { release: Release::read(&directory)?, is_staged })).transpose()
    }

    /// Records the host's ledger, unless one is recorded. Only then does it call `read_chain_id`, since the node's user can
    /// replace the genesis file once the node has run.
    pub fn record_chain_id(&self, read_chain_id: impl FnOnce() -> anyhow::Result<Digest>) -> anyhow::Result<()> {
        if self.read_chain_id()?.is_some() {
            return Ok(());
        }
        let path = self.root_directory.join(RECORD_DIRECTORY).join(CHAIN_ID_FILE);
        replace_file(&path, &hex::encode(read_chain_id()?), Access::Public)
    }

    /// Returns, in hexadecimal, the chain of the last accepted release or else the recorded one.
    fn read_chain_id(&self) -> anyhow::Result<Option<String>> {
        if let Some(state) = self.read_state()? {
            return Ok(Some(hex::encode(state.release.manifest().chain_id)));
        }
        let path = self.root_directory.join(RECORD_DIRECTORY).join(CHAIN_ID_FILE);
        path.try_exists()?.then(|| slotledger_files::read_text(&path)).transpose()
    }

    /// Returns the executable that the node's unit starts.
    pub fn find_installed_executable(&self) -> Option<PathBuf> {
        let paths =
            [EXECUTABLE_DIRECTORY, PACKAGE_DIRECTORY].map(|it| self.root_directory.join(it).join(INSTALLED_FILE));
        paths.into_iter().find(|path| path.exists())
    }

    /// Stages this architecture's executable from `directory`. The caller has verified the signatures on `release`.
    ///
    /// `check_executable` gets a copy that has the signed hash, and `enable_unit` must enable [`TAKEOVER_SERVICE_NAME`]
    /// and reload the units.
    pub fn stage_release(
        &self,
        release: &Release,
        directory: &Path,
        secret_key_path: &Path,
        check_executable: impl FnOnce(&Path) -> anyhow::Result<()>,
        enable_unit: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let _lock = self.acquire_lock()?;
        self.check_successor(release)?;
        let (name, temporary_path) = (get_executable_name(), self.get_executable_path(TEMPORARY_FILE));
        let source_path = directory.join(&name);
        release.check_file(&name, &source_path)?;
        // The medium may return other bytes at a second read, so only the check of the copy counts.
        let result = (copy_executable(&source_path, &temporary_path))
            .with_context(|| format!("cannot copy {} to {}", source_path.display(), temporary_path.display()))
            .and_then(|()| release.check_file(&name, &temporary_path))
            .and_then(|()| check_executable(&temporary_path))
            .and_then(|()| self.install_units(secret_key_path, enable_unit))
            .and_then(|()| {
                let record_path = self.root_directory.join(RECORD_DIRECTORY).join(RELEASE_FILE);
                replace_file(&record_path, &release.text, Access::Public)
            })
            .and_then(|()| self.rename_temporary_file(STAGED_FILE));
        result.and(self.remove_executable(TEMPORARY_FILE))
    }

    /// Fails unless the staged executable has its signed hash.
    pub fn check_staged_executable(&self, release: &Release) -> anyhow::Result<()> {
        release.check_file(&get_executable_name(), &self.get_executable_path(STAGED_FILE))
    }

    /// Removes the staged executable, and returns whether there was one. The record stays, as a guard against replays.
    pub fn cancel_release(&self) -> anyhow::Result<bool> {
        let _lock = self.acquire_lock()?;
        let is_staged = self.get_executable_path(STAGED_FILE).try_exists()?;
        self.remove_executable(STAGED_FILE).map(|()| is_staged)
    }

    /// If a staged release is due, installs its executable, calls `restart_node` and returns the release.
    pub fn take_over_if_due(
        &self,
        restart_node: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<Release>> {
        let _lock = self.acquire_lock()?;
        let is_due = |state: &HostState| state.is_staged && read_clock() >= state.release.manifest().takeover_time;
        let Some(HostState { release, .. }) = self.read_state()?.filter(is_due) else { return Ok(None) };
        self.check_staged_executable(&release)?;
        let installed_path = self.get_executable_path(INSTALLED_FILE);
        // An interrupted takeover may have installed it already.
        if release.check_file(&get_executable_name(), &installed_path).is_err() {
            if installed_path.exists() {
                self.link_executable(INSTALLED_FILE, PREVIOUS_FILE)?;
            }
            self.link_executable(STAGED_FILE, INSTALLED_FILE)?;
        }
        // The node must not migrate its database while a power cut could bring the previous executable back.
        self.sync_executable_directory()?;
        restart_node()?;
        self.remove_executable(STAGED_FILE)?;
        Ok(Some(release))
    }

    fn check_successor(&self, release: &Release) -> anyhow::Result<()> {
        let (next, chain_id) = (release.manifest(), hex::encode(release.manifest().chain_id));
        // The node's user can replace the genesis file, and with it the officers, but not this record.
        if let Some(recorded_id) = self.read_chain_id()?.filter(|recorded_id| *recorded_id != chain_id) {
            bail!(
                "the release is for the chain {chain_id}, but this host has recorded the chain {recorded_id}; if you have \
                 moved the host to another ledger, delete {}",
                self.root_directory.join(RECORD_DIRECTORY).display()
            );
        }
        let Some(state) = self.read_state()?.filter(|state| state.release != *release) else { return Ok(()) };
        let last = state.release.manifest();
        ensure!(
            next.created_at > last.created_at,
            "the release file was created at {}, but this host has accepted a later one, of {} for release {}",
            next.created_at,
            last.created_at,
            last.version
        );
        ensure!(
            !state.is_staged,
            "release {} is staged for {}, and a host stages one release at a time; to replace it, run \
             `release cancel` first",
            last.version,
            last.takeover_time
        );
        Ok(())
    }

    fn install_units(
        &self,
        secret_key_path: &Path,
        enable_unit: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let directory = self.root_directory.join(UNIT_DIRECTORY);
        replace_file(&directory.join(DROP_IN_PATH), &format_drop_in(secret_key_path)?, Access::Public)?;
        let unit = include_str!("slotledger-takeover.service");
        replace_file(&directory.join(TAKEOVER_SERVICE_NAME), unit, Access::Public)?;
        let links_directory = directory.join("multi-user.target.wants");
        let describe_failure = || format!("cannot write {}", links_directory.display());
        create_durable_directory(&links_directory).with_context(describe_failure)?;
        enable_unit()?;
        // `systemctl enable` does not sync its link.
        sync_directory(&links_directory).with_context(describe_failure)
    }

    fn acquire_lock(&self) -> anyhow::Result<File> {
        let directory = self.root_directory.join(RECORD_DIRECTORY);
        let lock_path = directory.join("lock");
        if !directory.exists() {
            create_durable_directory(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        }
        lock_file(&lock_path, File::options().append(true).create(true))
            .with_context(|| format!("cannot lock {}", lock_path.display()))
    }

    fn get_executable_path(&self, name: &str) -> PathBuf {
        self.root_directory.join(EXECUTABLE_DIRECTORY).join(name)
    }

    /// Atomically replaces `target_name` with a hard link, which needs no free space.
    fn link_executable(&self, source_name: &str, target_name: &str) -> anyhow::Result<()> {
        let [source_path, temporary_path] = [source_name, TEMPORARY_FILE].map(|name| self.get_executable_path(name));
        self.remove_executable(TEMPORARY_FILE)?;
        fs::hard_link(source_path, &temporary_path)
            .with_context(|| format!("cannot create {}", temporary_path.display()))?;
        self.rename_temporary_file(target_name)
    }

    fn rename_temporary_file(&self, target_name: &str) -> anyhow::Result<()> {
        let target_path = self.get_executable_path(target_name);
        fs::rename(self.get_executable_path(TEMPORARY_FILE), &target_path)
            .with_context(|| format!("cannot replace {}", target_path.display()))?;
        self.sync_executable_directory()
    }

    fn remove_executable(&self, name: &str) -> anyhow::Result<()> {
        let path = self.get_executable_path(name);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot remove {}", path.display())),
            Ok(()) => self.sync_executable_directory(),
        }
    }

    fn sync_executable_directory(&self) -> anyhow::Result<()> {
        let directory = self.root_directory.join(EXECUTABLE_DIRECTORY);
        sync_directory(&directory).with_context(|| format!("cannot sync {}", directory.display()))
    }
}

fn format_drop_in(secret_key_path: &Path) -> anyhow::Result<String> {
    let key_path = std::path::absolute(secret_key_path)?;
    let directory = key_path.with_file_name("");
    let directory = fs::canonicalize(&directory).with_context(|| format!("cannot read {}", directory.display()))?;
    let key_path = directory.join(key_path.file_name().unwrap_or_default());
    let is_special = |character: char| character.is_control() || "\"\\%".contains(character);
    ensure!(
        key_path.to_str().is_some_and(|text| !text.contains(is_special)),
        "secret_key_file is {key_path:?}, which a systemd unit cannot name; use a path without \", \\ and %"
    );
    Ok(format!(
        "# Written by `slotledger release install`. The node writes its vote record beside its secret key.\n\
         [Service]\nReadWritePaths=\"-{}\"\nReadOnlyPaths=\"-{}\"\n",
        directory.display(),
        key_path.display()
    ))
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Creates `target_path` anew, since a leftover file may be a hard link to the installed executable.
fn copy_executable(source_path: &Path, target_path: &Path) -> io::Result<()> {
    create_durable_directory(&target_path.with_file_name(""))?;
    if target_path.try_exists()? {
        fs::remove_file(target_path)?;
    }
    let mut target = File::create_new(target_path)?;
    io::copy(&mut File::open(source_path)?, &mut target)?;
    target.set_permissions(Permissions::from_mode(0o755))?;
    target.sync_all()
}
