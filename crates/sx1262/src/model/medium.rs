//! Joins the model's virtual clock to a medium that runs in real time.
//!
//! The chip transmits at once, but the medium needs each frame [`MIN_LEAD_US`] ahead. So the driver reaches each of its
//! deadlines [`LOOKAHEAD_US`] before the medium does. A frame that ends in between is then overdue. The model receives it
//! if the chip was listening throughout, and sets the virtual clock back to its end while the driver reads it.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use slotledger_radio::{MIN_LEAD_US, Radio, RadioError, RadioStatus, ReceivedFrame, ThreadClass, set_thread_class};

use crate::board::Host;

/// Less than the lead with which the core hands over a frame, so that the driver gets the frames in time to order them.
const LOOKAHEAD_US: i64 = MIN_LEAD_US + 6_000;
/// The wall time between two checks whether the medium is still in use.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub enum Event {
    Frame(ReceivedFrame),
    WakeUp,
    Failure(RadioError),
}

pub struct MediumPort {
    medium: Arc<dyn Radio>,
    events: Receiver<Event>,
}

impl MediumPort {
    /// Starts the thread that receives from `medium`. It ends after both results have been dropped.
    pub fn start(medium: Arc<dyn Radio>) -> Result<(Self, Arc<dyn Host>), RadioError> {
        let (event_sender, events) = mpsc::channel();
        let host = Arc::new(MediumHost { medium: medium.clone(), event_sender: event_sender.clone() });
        let weak_medium = Arc::downgrade(&medium);
        thread::Builder::new()
            .name("sx1262-model".into())
            .spawn(move || forward_frames(&weak_medium, &event_sender))?;
        Ok((Self { medium, events }, host))
    }

    /// Returns `None` once the virtual clock may advance to `deadline_us`.
    pub fn wait_for_event(&self, deadline_us: i64) -> Option<Event> {
        self.events.recv_timeout(self.medium.get_wall_time_until(deadline_us - LOOKAHEAD_US)).ok()
    }

    pub fn transmit_frame(&self, frame: &ReceivedFrame) -> Result<(), RadioError> {
        self.medium.transmit(frame.start_us, &frame.payload)
    }
}

fn forward_frames(medium: &Weak<dyn Radio>, event_sender: &Sender<Event>) {
    set_thread_class(ThreadClass::LatencySensitive);
    // A send fails only after the port has been dropped.
    while let Some(medium) = medium.upgrade() {
        match medium.receive(STOP_CHECK_INTERVAL) {
            Ok(frame) => frame.into_iter().for_each(|frame| drop(event_sender.send(Event::Frame(frame)))),
            Err(error) => return drop(event_sender.send(Event::Failure(error))),
        }
    }
}

struct MediumHost {
    medium: Arc<dyn Radio>,
    event_sender: Sender<Event>,
}

impl Host for MediumHost {
    fn read_clock_us(&self) -> i64 {
        self.medium.read_clock_us()
    }

    fn get_wall_time_until(&self, deadline_us: i64) -> Duration {
        self.medium.get_wall_time_until(deadline_us)
    }

    fn wake_driver(&self) {
        // The send fails only after the driver's thread has ended.
        let _ = self.event_sender.send(Event::WakeUp);
    }

    fn get_status(&self) -> RadioStatus {
        self.medium.get_status()
    }
}
