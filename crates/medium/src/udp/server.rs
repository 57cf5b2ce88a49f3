//! The medium process: one thread answers requests, and one delivers frames when they end.

use std::fs::File;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use slotledger_radio::{RadioParameters, ThreadClass, check_range, set_thread_class};

use super::is_transient;
use super::sessions::{MediumStatistics, Sessions};
use super::wire::MAX_DATAGRAM_BYTES;
use crate::{Channel, ChannelConfig, ConfigError, NodeIndex};

pub(super) const TIME_SCALE_RANGE: RangeInclusive<f64> = 0.001..=100.0;
/// How long an idle thread waits before it checks whether the server is stopping.
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The content of the medium's configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MediumConfig {
    /// The UDP address to bind. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The number of radios.
    pub node_count: usize,
    /// The seed of the terrain, the clocks and the losses.
    #[serde(default)]
    pub seed: u64,
    /// Channel time per wall time.
    #[serde(default = "get_default_time_scale")]
    pub time_scale: f64,
    /// The CSV file that gets one row per transmission, in the format of `frames.csv`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frame_log: Option<PathBuf>,
    /// The channel's parameters.
    #[serde(default)]
    pub channel: ChannelConfig,
    /// The timing of the radios.
    #[serde(default, skip_serializing_if = "RadioParameters::is_default")]
    pub radio: RadioParameters,
}

fn get_default_time_scale() -> f64 {
    1.0
}

/// Why the medium did not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum MediumError {
    /// A parameter is outside its range.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The socket failed.
    #[error("cannot use listen_address {0}: {1}")]
    Socket(SocketAddr, io::Error),
    /// The frame log failed.
    #[error("cannot write frame_log {0}: {1}")]
    FrameLog(PathBuf, csv::Error),
}

struct FrameLog {
    path: PathBuf,
    writer: csv::Writer<File>,
}

impl FrameLog {
    fn create(path: PathBuf) -> Result<Self, MediumError> {
        let result = csv::WriterBuilder::new().has_headers(false).from_path(&path);
        let mut log = Self { writer: result.map_err(|error| MediumError::FrameLog(path.clone(), error))?, path };
        log.append_row(["start_us", "sender", "payload_bytes", "receiver_count"])?;
        Ok(log)
    }

    /// Flushes each row, so that the file is complete even if the process is killed.
    fn append_row(&mut self, row: impl Serialize) -> Result<(), MediumError> {
        let result = self.writer.serialize(row).and_then(|()| Ok(self.writer.flush()?));
        result.map_err(|error| MediumError::FrameLog(self.path.clone(), error))
    }
}

struct Shared {
    socket: UdpSocket,
    address: SocketAddr,
    start_instant: Instant,
    time_scale: f64,
    sessions: Mutex<Sessions>,
    next_delivery_changed: Condvar,
    is_stopping: AtomicBool,
}

impl Shared {
    fn get_time_us(&self, instant: Instant) -> i64 {
        (instant.duration_since(self.start_instant).as_secs_f64() * 1e6 * self.time_scale) as i64
    }

    fn get_instant(&self, time_us: i64) -> Instant {
        self.start_instant + Duration::from_secs_f64(time_us.max(0) as f64 / 1e6 / self.time_scale)
    }

    /// Reads the time under the lock, so that the channel never sees it decrease.
    fn lock_sessions(&self) -> (MutexGuard<'_, Sessions>, i64) {
        let sessions = self.sessions.lock();
        (sessions, self.get_time_us(Instant::now()))
    }

    /// A failure means that one node is unreachable, which is a lost frame to it and must not affect the others.
    fn send_datagram(&self, address: SocketAddr, datagram: &[u8]) {
        let _ = self.socket.send_to(datagram, address);
    }

    fn serve_requests(&self) -> Result<(), MediumError> {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (length, address) = match self.socket.recv_from(&mut buffer) {
                Ok(received) => received,
                Err(error) if is_transient(&error) => continue,
                Err(error) => return Err(MediumError::Socket(self.address, error)),
            };
            let (mut sessions, now_us) = self.lock_sessions();
            let previous_delivery_us = sessions.channel.next_delivery_us();
            let response = sessions.handle_datagram(now_us, address, &buffer[..length]);
            if sessions.channel.next_delivery_us() != previous_delivery_us {
                self.next_delivery_changed.notify_one();
            }
            drop(sessions);
            if let Some(datagram) = response {
                self.send_datagram(address, &datagram);
            }
        }
        Ok(())
    }

    fn deliver_frames(&self, mut frame_log: Option<FrameLog>) -> Result<(), MediumError> {
        while !self.is_stopping.load(Ordering::Relaxed) {
            let (mut sessions, now_us) = self.lock_sessions();
            let Some(delivery) = sessions.channel.poll_delivery(now_us) else {
                let poll_instant = Instant::now() + STOP_POLL_INTERVAL;
                let next_instant = sessions.channel.next_delivery_us().map(|time_us| self.get_instant(time_us));
                let deadline = next_instant.map_or(poll_instant, |instant| instant.min(poll_instant));
                self.next_delivery_changed.wait_until(&mut sessions, deadline);
                continue;
            };
            let datagrams = sessions.encode_delivery(&delivery);
            drop(sessions);
            for (address, datagram) in datagrams {
                self.send_datagram(address, &datagram);
            }
            if let Some(log) = &mut frame_log {
                log.append_row(delivery.record)?;
            }
        }
        Ok(())
    }
}

/// A running medium, and the control interface for whoever plays a scenario on it. The controls are not on the network,
/// so a node cannot learn true time from them. Dropping the value stops the server.
pub struct MediumServer {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Result<(), MediumError>>>,
}

impl MediumServer {
    /// Binds the socket and starts the threads. True time 0 is now.
    pub fn start(config: &MediumConfig) -> Result<Self, MediumError> {
        check_range("time_scale", config.time_scale, TIME_SCALE_RANGE)?;
        let channel = Channel::new(&config.channel, config.node_count, config.seed)?.with_radio(config.radio)?;
        let to_socket_error = |error| MediumError::Socket(config.listen_address, error);
        let socket = UdpSocket::bind(config.listen_address).map_err(to_socket_error)?;
        socket.set_read_timeout(Some(STOP_POLL_INTERVAL)).map_err(to_socket_error)?;
        let frame_log = config.frame_log.clone().map(FrameLog::create).transpose()?;
        let shared = Arc::new(Shared {
            address: socket.local_addr().map_err(to_socket_error)?,
            socket,
            start_instant: Instant::now(),
            time_scale: config.time_scale,
            sessions: Mutex::new(Sessions::new(channel, config.time_scale)),
            next_delivery_changed: Condvar::new(),
            is_stopping: AtomicBool::new(false),
        });
        let mut server = Self { shared, threads: Vec::new() };
        server.spawn_thread(Shared::serve_requests);
        server.spawn_thread(|shared| shared.deliver_frames(frame_log));
        Ok(server)
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.shared.address
    }

    /// Returns the current true time.
    pub fn get_time_us(&self) -> i64 {
        self.shared.get_time_us(Instant::now())
    }

    /// Returns the instant at which true time is `time_us`. True time 0 and `time_scale` determine all others.
    pub fn get_instant(&self, time_us: i64) -> Instant {
        self.shared.get_instant(time_us)
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> MediumStatistics {
        self.shared.sessions.lock().statistics
    }

    /// See [`Channel::set_partitions`].
    pub fn set_partitions(&self, partitions: &[Vec<NodeIndex>]) {
        self.shared.sessions.lock().channel.set_partitions(partitions);
    }

    /// Cuts the power of `node`'s radio, as [`Channel::power_off`]. Call it right after killing the node's process. The
    /// radio has power again, with a new clock offset, when a new process connects.
    pub fn power_off(&self, node: NodeIndex) {
        let (mut sessions, now_us) = self.shared.lock_sessions();
        sessions.power_off(now_us, node);
    }

    /// Blocks until the server fails.
    pub fn wait(mut self) -> Result<(), MediumError> {
        self.join_threads()
    }

    /// Stops the server, and returns the error that stopped it earlier, if any. The frame log is then complete.
    pub fn stop(self) -> Result<(), MediumError> {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.wait()
    }

    fn spawn_thread(&mut self, run: impl FnOnce(&Shared) -> Result<(), MediumError> + Send + 'static) {
        let shared = Arc::clone(&self.shared);
        self.threads.push(thread::spawn(move || {
            set_thread_class(ThreadClass::LatencySensitive);
            let result = run(&shared);
            shared.is_stopping.store(true, Ordering::Relaxed);
            result
        }));
    }

    fn join_threads(&mut self) -> Result<(), MediumError> {
        let results: Vec<_> = self.threads.drain(..).map(JoinHandle::join).collect();
        results.into_iter().try_for_each(|result| result.expect("a medium thread panicked"))
    }
}

impl Drop for MediumServer {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        // A caller that needs the error calls `stop`.
        let _ = self.join_threads();
    }
}
