//! The driver's thread, behind the [`Radio`] interface.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender, TryRecvError};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use slotledger_radio::{
    MAX_LEAD_US, MAX_PAYLOAD_BYTES, MIN_LEAD_US, Radio, RadioConnector, RadioError, RadioParameters, RadioStatus,
    ReceivedFrame, ThreadClass, set_thread_class,
};

use crate::board::{Board, Host};
use crate::chip::Chip;
#[cfg(target_os = "linux")]
use crate::linux::open_board;
use crate::model::ModelBoard;
use crate::self_test::{SelfTestReport, run_self_test};
use crate::transceiver::{MAX_QUEUED_FRAME_COUNT, Transceiver};
use crate::{ModelConfig, Sx1262Config};

/// The wall time between two attempts to reset a chip that has failed.
const RESTART_INTERVAL: Duration = Duration::from_millis(200);

#[cfg(not(target_os = "linux"))]
fn open_board(_config: &Sx1262Config) -> Result<(ModelBoard, Arc<dyn Host>), RadioError> {
    Err(RadioError::Unsuitable("an SX1262 needs Linux".into()))
}

/// The [`RadioConnector`] of the SX1262. Connecting resets the chip and runs the self-test, which takes about two seconds.
pub struct Sx1262Connector {
    config: Sx1262Config,
    parameters: RadioParameters,
    model: Option<(ModelConfig, Box<dyn RadioConnector>)>,
}

impl Sx1262Connector {
    /// `config` must have passed [`Sx1262Config::validate`]. Its `model` needs `medium`, on which it transmits.
    pub fn new(config: Sx1262Config, parameters: RadioParameters, medium: Option<Box<dyn RadioConnector>>) -> Self {
        let model = config.model.map(|model| (model, medium.expect("a model of the chip needs a medium")));
        Self { config, parameters, model }
    }

    fn start_radio<B: Board + Send + 'static>(
        &self,
        (board, host): (B, Arc<dyn Host>),
        class: ThreadClass,
    ) -> Result<Arc<dyn Radio>, RadioError> {
        let (chip, report) = test_chip(Chip::new(board, self.config.clone(), self.parameters), class)?;
        tracing::info!(measurements = ?report.measurements, "SX1262 self-test finished");
        report.check_limits()?;
        let (transmit_sender, transmit_receiver) = mpsc::sync_channel(MAX_QUEUED_FRAME_COUNT);
        let (frame_sender, frame_receiver) = mpsc::sync_channel(MAX_QUEUED_FRAME_COUNT);
        let health = Arc::new(Health::default());
        let radio =
            Sx1262Radio { host, transmit_sender, frame_receiver: frame_receiver.into(), health: health.clone() };
        thread::Builder::new().name("sx1262".into()).spawn(move || {
            set_thread_class(class);
            let transceiver = Transceiver::new(chip, report.calibration);
            if let Err(error) = run_driver(transceiver, &transmit_receiver, &frame_sender, &health) {
                // The send fails only if the radio has been dropped.
                let _ = frame_sender.send(Err(error));
            }
        })?;
        Ok(Arc::new(radio))
    }
}

impl RadioConnector for Sx1262Connector {
    fn connect(&self, timeout: Duration) -> Result<Arc<dyn Radio>, RadioError> {
        match &self.model {
            None => self.start_radio(open_board(&self.config)?, ThreadClass::RealTime),
            Some((model, medium)) => {
                let board = ModelBoard::new(&self.config, *model, self.parameters, rand::random());
                self.start_radio(board.attach_medium(medium.connect(timeout)?)?, ThreadClass::LatencySensitive)
            }
        }
    }
}

/// Resets the chip and runs only the self-test. `config` must have passed [`Sx1262Config::validate`].
pub fn measure_host(config: &Sx1262Config, parameters: RadioParameters) -> Result<SelfTestReport, RadioError> {
    match config.model {
        None => Ok(test_chip(Chip::new(open_board(config)?.0, config.clone(), parameters), ThreadClass::RealTime)?.1),
        Some(model) => {
            let board = ModelBoard::new(config, model, parameters, rand::random());
            Ok(test_chip(Chip::new(board, config.clone(), parameters), ThreadClass::LatencySensitive)?.1)
        }
    }
}

/// Initializes `chip` and runs the self-test, in a thread that is scheduled like the driver's.
fn test_chip<B: Board + Send>(mut chip: Chip<B>, class: ThreadClass) -> Result<(Chip<B>, SelfTestReport), RadioError> {
    let run_test = move || {
        set_thread_class(class);
        chip.initialize()?;
        run_self_test(&mut chip).map(|report| (chip, report))
    };
    thread::scope(|scope| scope.spawn(run_test).join().expect("the self-test does not panic"))
}

#[derive(Default)]
struct Health {
    has_failed: AtomicBool,
    /// The frames that `transmit` has refused.
    refused_frame_count: AtomicU64,
    /// The frames that the driver's thread has not transmitted on time.
    late_frame_count: AtomicU64,
}

/// Runs until the radio is dropped or permanently unusable. It takes no lock that a thread of lower priority can hold.
fn run_driver<B: Board>(
    mut transceiver: Transceiver<B>,
    transmit_receiver: &Receiver<(i64, Vec<u8>)>,
    frame_sender: &SyncSender<Result<ReceivedFrame, RadioError>>,
    health: &Health,
) -> Result<(), RadioError> {
    loop {
        match transmit_receiver.try_recv() {
            Ok((start_us, payload)) => {
                transceiver.queue_frame(start_us, payload);
                continue;
            }
            Err(TryRecvError::Disconnected) => return Ok(()),
            Err(TryRecvError::Empty) => {}
        }
        let had_failed = health.has_failed.load(Ordering::Relaxed);
        let result = if had_failed { transceiver.restart_chip().map(|()| None) } else { transceiver.run_step() };
        health.late_frame_count.store(transceiver.late_frame_count, Ordering::Relaxed);
        health.has_failed.store(result.is_err(), Ordering::Relaxed);
        match result {
            // If the node does not read its frames, they are lost.
            Ok(Some(frame)) => drop(frame_sender.try_send(Ok(frame))),
            Ok(None) if had_failed => tracing::info!("the SX1262 works again"),
            Ok(None) => {}
            Err(RadioError::Io(_)) if had_failed => thread::sleep(RESTART_INTERVAL),
            Err(RadioError::Io(error)) => tracing::warn!(%error, "the SX1262 has failed; resetting it"),
            Err(error) => return Err(error),
        }
    }
}

struct Sx1262Radio {
    host: Arc<dyn Host>,
    transmit_sender: SyncSender<(i64, Vec<u8>)>,
    frame_receiver: Mutex<Receiver<Result<ReceivedFrame, RadioError>>>,
    health: Arc<Health>,
}

impl Radio for Sx1262Radio {
    fn read_clock_us(&self) -> i64 {
        self.host.read_clock_us()
    }

    fn get_wall_time_until(&self, deadline_us: i64) -> Duration {
        self.host.get_wall_time_until(deadline_us)
    }

    fn transmit(&self, start_us: i64, payload: &[u8]) -> Result<(), RadioError> {
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(RadioError::PayloadTooLong(payload.len()));
        }
        let is_queued = (MIN_LEAD_US..=MAX_LEAD_US).contains(&start_us.saturating_sub(self.read_clock_us()))
            && self.transmit_sender.try_send((start_us, payload.to_vec())).is_ok();
        self.health.refused_frame_count.fetch_add(u64::from(!is_queued), Ordering::Relaxed);
        self.host.wake_driver();
        Ok(())
    }

    fn receive(&self, timeout: Duration) -> Result<Option<ReceivedFrame>, RadioError> {
        match self.frame_receiver.lock().recv_timeout(timeout) {
            Ok(result) => result.map(Some),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => Err(RadioError::Unsuitable("the driver's thread has ended".into())),
        }
    }

    fn get_status(&self) -> RadioStatus {
        let (Health { has_failed, refused_frame_count, late_frame_count }, status) =
            (&*self.health, self.host.get_status());
        RadioStatus {
            is_connected: status.is_connected && !has_failed.load(Ordering::Relaxed),
            late_frame_count: status.late_frame_count
                + refused_frame_count.load(Ordering::Relaxed)
                + late_frame_count.load(Ordering::Relaxed),
            ..status
        }
    }
}
