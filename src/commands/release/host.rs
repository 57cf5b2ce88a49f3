//! The subcommands of `slotledger release` that act on this host.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use slotledger_node::Config;
use slotledger_release::{
    Host, HostState, Release, SERVICE_NAME, TAKEOVER_SERVICE_NAME, Time, Version, check_clock, read_clock,
};

use super::Report;
use super::verify::{self, SignedRelease};

/// The clock is polled, since it may be set during the wait.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long before or after midnight a running ledger may change its date.
const DATE_TOLERANCE: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct HostArguments {
    /// The directory that stands for /
    #[arg(long = "root", env = "SLOTLEDGER_ROOT", value_name = "DIR", default_value = "/", hide = true)]
    root_directory: PathBuf,
}

/// As root, verify a release and stage it on this host; the node keeps running until the takeover time
#[derive(clap::Args)]
pub struct InstallArguments {
    /// The true date and time from a phone or watch, in the UTC offset of the takeover time, such as "2027-03-14 09:30".
    /// This host's clock must agree
    #[arg(long, value_name = "TIME")]
    current_time: String,
    /// The release's fingerprint, which the organizer gives by voice. It is required after the takeover time, and if the
    /// node's ledger does not have today's date
    #[arg(long, value_name = "FINGERPRINT")]
    fingerprint: Option<String>,
    #[command(flatten)]
    host: HostArguments,
    #[command(flatten)]
    source: verify::Arguments,
}

#[derive(clap::Args)]
pub struct RecordChainArguments {
    /// The node's configuration file
    #[arg(long = "config", value_name = "FILE")]
    config_path: PathBuf,
    #[command(flatten)]
    host: HostArguments,
}

impl HostArguments {
    fn open_host(&self) -> Host {
        Host::new(self.root_directory.clone())
    }
}

pub fn install_release(arguments: &InstallArguments) -> anyhow::Result<Report> {
    let signed_release = arguments.source.read_signed_release()?;
    let (host, manifest) = (arguments.host.open_host(), signed_release.release.manifest().clone());
    let version = &manifest.version;
    if let Some(path) = host.find_installed_executable() {
        let installed_version = read_version(&path)?;
        ensure!(
            *version > installed_version,
            "release {version} is not later than {installed_version}, which is installed as {}",
            path.display()
        );
    }
    let clock = read_clock().with_timezone(manifest.takeover_time.offset());
    check_clock(clock, &arguments.current_time)?;
    // Once accepted, such a file would exclude every file that is created before that time.
    ensure!(
        (manifest.created_at - clock).num_minutes() < 2,
        "the release file was created at {}, which is in the future; correct the organizer's clock and create it again",
        manifest.created_at
    );
    check_fingerprint(&signed_release, clock, arguments.fingerprint.as_deref())?;
    let SignedRelease { release, signer_summary, config, .. } = signed_release;
    host.stage_release(
        &release,
        &arguments.source.directory,
        &config.secret_key_file,
        |path| check_executable(path, version, &arguments.source.config_path),
        || run_systemctl(&["enable", TAKEOVER_SERVICE_NAME]),
    )?;
    run_systemctl(&["restart", TAKEOVER_SERVICE_NAME])?;
    let report = report_staged_release(release);
    Ok(Report { explanation: format!("{signer_summary}\n{}", report.explanation), ..report })
}

/// Requires `fingerprint` if the release's signers may be former officers, or if its file has expired. No error names the
/// file's own fingerprint, which the technician could copy.
fn check_fingerprint(signed_release: &SignedRelease, clock: Time, fingerprint: Option<&str>) -> anyhow::Result<()> {
    const REMEDY: &str =
        "ask the organizer by voice for the fingerprint of the current release, and pass --fingerprint";
    let SignedRelease { release, ledger_date, utc_offset, .. } = signed_release;
    if let Some(fingerprint) = fingerprint {
        ensure!(
            release.compute_fingerprint().is_equal_to(fingerprint),
            "the release file does not have the fingerprint {fingerprint}, so it is not the organizer's current one"
        );
        return Ok(());
    }
    let takeover_time = release.manifest().takeover_time;
    ensure!(
        clock < takeover_time,
        "the takeover time {takeover_time} has passed, so this host would switch at once, also to a withdrawn release; {REMEDY}"
    );
    let get_date = |time: Time| utc_offset.get_date(time.timestamp_millis().max(0) as u64);
    ensure!(
        (get_date(clock - DATE_TOLERANCE)..=get_date(clock + DATE_TOLERANCE)).contains(ledger_date),
        "the node's ledger has the date {ledger_date}, but today is {}, so it may have missed a change of officers; {REMEDY}",
        get_date(clock)
    );
    Ok(())
}

pub fn record_chain(arguments: &RecordChainArguments) -> anyhow::Result<()> {
    // The unit's mask would hide the new directories from `release status` of other users.
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o022));
    arguments.host.open_host().record_chain_id(|| Ok(Config::load(&arguments.config_path)?.load_genesis()?.chain_id()))
}

pub fn get_status(arguments: &HostArguments) -> anyhow::Result<Report> {
    let host = arguments.open_host();
    let Some(HostState { release, is_staged: true }) = host.read_state()? else {
        return Ok(report_no_staged_release("no release is staged"));
    };
    host.check_staged_executable(&release)?;
    run_systemctl(&["is-active", TAKEOVER_SERVICE_NAME])
        .with_context(|| format!("release {} is staged, but nothing waits for its time", release.manifest().version))?;
    Ok(report_staged_release(release))
}

pub fn cancel_release(arguments: &HostArguments) -> anyhow::Result<Report> {
    ensure!(arguments.open_host().cancel_release()?, "no release is staged");
    Ok(report_no_staged_release("the staged release is removed"))
}

pub fn wait_for_takeover(arguments: &HostArguments) -> anyhow::Result<Report> {
    let host = arguments.open_host();
    loop {
        if let Some(release) = host.take_over_if_due(|| run_systemctl(&["try-restart", SERVICE_NAME]))? {
            let explanation = "the release has taken over".into();
            return Ok(Report { release: Some(release), state: "installed", explanation });
        }
        if !host.read_state()?.is_some_and(|state| state.is_staged) {
            return Ok(report_no_staged_release("no release is staged"));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn report_staged_release(release: Release) -> Report {
    let takeover_time = release.manifest().takeover_time;
    let clock = read_clock().with_timezone(takeover_time.offset());
    let delay = match (takeover_time - clock).num_seconds() {
        ..=0 => "now".into(),
        delay_s => format!("in {} h {} min {} s", delay_s / 3600, delay_s / 60 % 60, delay_s % 60),
    };
    let explanation = format!("staged; it takes over {delay}, by this host's clock of {}", clock.format("%F %T %:z"));
    Report { release: Some(release), state: "staged", explanation }
}

fn report_no_staged_release(explanation: &str) -> Report {
    Report { release: None, state: "not_staged", explanation: explanation.into() }
}

/// Finds while the technician is present what would stop the new release at the takeover.
fn check_executable(path: &Path, version: &Version, config_path: &Path) -> anyhow::Result<()> {
    let actual_version = read_version(path).context("the release does not run on this host")?;
    ensure!(
        actual_version == *version,
        "the release file names version {version}, but its executable is \"slotledger {actual_version}\""
    );
    run_command(Command::new(path).args(["node", "--check", "--config"]).arg(config_path))
        .with_context(|| format!("release {version} would not start with this node's files"))?;
    Ok(())
}

fn read_version(executable_path: &Path) -> anyhow::Result<Version> {
    let output = run_command(Command::new(executable_path).arg("--version"))?;
    let version = output.trim().strip_prefix("slotledger ").and_then(|text| text.parse().ok());
    version.with_context(|| format!("{} prints {:?} instead of a version", executable_path.display(), output.trim()))
}

fn run_systemctl(arguments: &[&str]) -> anyhow::Result<()> {
    run_command(Command::new("systemctl").args(arguments)).map(drop)
}

/// Returns the standard output.
fn run_command(command: &mut Command) -> anyhow::Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(output.status.success(), "{command:?} ended with {}: {}{}", output.status, stdout.trim(), stderr.trim());
    Ok(stdout.into())
}
