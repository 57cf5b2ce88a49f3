//! One node's operating system process.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A command that is either running or not. Dropping the value kills the process.
pub(crate) struct NodeProcess {
    command: Vec<String>,
    log_path: PathBuf,
    /// Not yet reaped, so its process id cannot name another process.
    child: Option<Child>,
    is_paused: bool,
}

impl NodeProcess {
    pub(crate) fn new(command: Vec<String>, log_path: PathBuf) -> Self {
        Self { command, log_path, child: None, is_paused: false }
    }

    /// Sets the command of later starts.
    pub(crate) fn set_command(&mut self, command: Vec<String>) {
        self.command = command;
    }

    pub(crate) fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns whether the process is started and not paused.
    pub(crate) fn is_running(&self) -> bool {
        self.child.is_some() && !self.is_paused
    }

    /// Starts the process unless it is started. Its output is appended to the log file.
    pub(crate) fn start(&mut self) -> anyhow::Result<()> {
        if self.child.is_none() {
            let log_file = (File::options().create(true).append(true).open(&self.log_path))
                .with_context(|| format!("cannot open {}", self.log_path.display()))?;
            let mut command = Command::new(&self.command[0]);
            command.args(&self.command[1..]).stdin(Stdio::null()).stdout(log_file.try_clone()?).stderr(log_file);
            self.child = Some(command.spawn().with_context(|| format!("cannot run {}", self.command[0]))?);
        }
        Ok(())
    }

    /// Sends SIGKILL and waits for the exit.
    pub(crate) fn kill(&mut self) -> anyhow::Result<()> {
        self.is_paused = false;
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGSTOP and waits until every thread has stopped, or sends SIGCONT.
    pub(crate) fn set_paused(&mut self, is_paused: bool) -> anyhow::Result<()> {
        let Some(child) = self.child.as_ref().filter(|_| is_paused != self.is_paused) else { return Ok(()) };
        let process_id = Pid::from_child(child);
        kill_process(process_id, if is_paused { Signal::STOP } else { Signal::CONT })?;
        if is_paused {
            waitid(WaitId::Pid(process_id), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        }
        self.is_paused = is_paused;
        Ok(())
    }

    /// Sends SIGTERM without waiting.
    pub(crate) fn request_exit(&mut self) -> anyhow::Result<()> {
        if let Some(child) = &self.child {
            kill_process(Pid::from_child(child), Signal::TERM)?;
        }
        self.set_paused(false)
    }

    /// Waits for the exit until `deadline`, then kills the process.
    pub(crate) fn wait_for_exit(&mut self, deadline: Instant) -> anyhow::Result<()> {
        while self.child.is_some() && self.poll_exit()?.is_none() && Instant::now() < deadline {
            thread::sleep(EXIT_POLL_INTERVAL);
        }
        self.kill()
    }

    /// Reaps the process if it has exited. Returns each exit once.
    pub(crate) fn poll_exit(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        let exit_status = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if exit_status.is_some() {
            (self.child, self.is_paused) = (None, false);
        }
        Ok(exit_status)
    }

    /// Describes an exit, with the log's last line.
    pub(crate) fn describe_exit(&self, exit_status: ExitStatus) -> String {
        let log_text = fs::read_to_string(&self.log_path).unwrap_or_default();
        let last_line = log_text.lines().next_back().unwrap_or_default();
        format!("exited ({exit_status}); {} ends with: {last_line}", self.log_path.display())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        // A failure means that the process is gone already.
        let _ = self.kill();
    }
}
