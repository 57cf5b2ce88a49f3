//! The node's driver for the UDP medium.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use slotledger_radio::{MAX_PAYLOAD_BYTES, Radio, RadioError, RadioParameters, RadioStatus, ReceivedFrame};

use super::clock_estimate::ClockEstimate;
use super::is_transient;
use super::server::TIME_SCALE_RANGE;
use super::wire::{ClockResponse, Command, DecodeError, Request, Response, decode_message, encode_message};
use crate::{NodeIndex, Variant};

/// The wall time between clock requests while the error bound is at most `TARGET_ERROR_US`.
const SLOW_REQUEST_INTERVAL_US: i64 = 1_000_000;
/// The wall time between clock requests otherwise.
const FAST_REQUEST_INTERVAL_US: i64 = 200_000;
const TARGET_ERROR_US: i64 = 700;
/// The wall time without a clock response after which the radio reports that it is disconnected.
const CONNECTION_TIMEOUT_US: i64 = 5_000_000;
/// Responses with larger timestamps are malformed; the bound keeps the arithmetic from overflowing.
const MAX_TIMESTAMP_US: u64 = 1 << 52;
const MAX_RESPONSE_BYTES: usize = 512;

/// The socket, with the session's identity and the host's monotonic clock.
struct Connection {
    socket: UdpSocket,
    node: NodeIndex,
    session_id: u64,
    start_instant: Instant,
}

impl Connection {
    fn get_host_us(&self) -> i64 {
        self.start_instant.elapsed().as_micros() as i64
    }

    fn send_command(&self, command: Command) {
        // A failure means that the medium is unreachable: the frame is lost, and `RadioStatus` reports the outage.
        let _ = self.socket.send(&encode_message(&Request { node: self.node, session_id: self.session_id, command }));
    }

    fn request_clock(&self) {
        self.send_command(Command::ReadClock { tag: self.get_host_us() as u64 });
    }

    /// Returns `None` on a timeout or a malformed datagram, and turns refusals into errors.
    fn receive_response(&self, timeout_us: i64) -> Result<Option<Response>, RadioError> {
        let mut buffer = [0; MAX_RESPONSE_BYTES];
        self.socket.set_read_timeout(Some(Duration::from_micros(timeout_us.max(1) as u64)))?;
        let length = match self.socket.recv(&mut buffer) {
            Ok(length) => length,
            Err(error) if is_transient(&error) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        match decode_message(&buffer[..length]) {
            Ok(Response::Detached) => Err(RadioError::Detached),
            Ok(Response::UnknownNode { node_count }) => Err(RadioError::UnknownNode { node: self.node, node_count }),
            Err(DecodeError::UnsupportedVersion(version)) => Err(RadioError::UnsupportedVersion(version)),
            result => Ok(result.ok().filter(|response| self.is_in_range(response))),
        }
    }

    fn is_in_range(&self, response: &Response) -> bool {
        match response {
            Response::Clock(clock) => {
                clock.tag <= self.get_host_us() as u64
                    && clock.clock_us.unsigned_abs() < MAX_TIMESTAMP_US
                    && TIME_SCALE_RANGE.contains(&clock.time_scale)
            }
            Response::Frame { start_us, payload, .. } => {
                start_us.unsigned_abs() < MAX_TIMESTAMP_US && payload.len() <= MAX_PAYLOAD_BYTES
            }
            Response::UnknownNode { .. } | Response::Detached => true,
        }
    }
}

struct State {
    estimate: ClockEstimate,
    /// The highest clock value reported so far.
    clock_floor_us: i64,
    last_request_host_us: i64,
    last_response_host_us: i64,
    late_frame_count: u64,
}

/// A radio on the UDP medium. It never reads the host's wall clock, so steps of that clock do not affect it.
pub struct UdpRadio {
    connection: Connection,
    parameters: RadioParameters,
    state: Mutex<State>,
}

impl UdpRadio {
    /// Powers on the radio of `node`, retrying until the medium answers or `timeout` passes. This detaches any earlier
    /// process of that node.
    pub fn connect(
        medium_address: SocketAddr,
        node: NodeIndex,
        parameters: RadioParameters,
        timeout: Duration,
    ) -> Result<Self, RadioError> {
        let bind_address: IpAddr =
            if medium_address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((bind_address, 0))?;
        socket.connect(medium_address)?;
        let connection = Connection { socket, node, session_id: rand::random(), start_instant: Instant::now() };
        while connection.start_instant.elapsed() < timeout {
            connection.request_clock();
            let retry_host_us = connection.get_host_us() + FAST_REQUEST_INTERVAL_US;
            while let remaining_us @ 1.. = retry_host_us - connection.get_host_us() {
                if let Some(Response::Clock(response)) = connection.receive_response(remaining_us)? {
                    return Ok(Self::from_first_response(connection, parameters, &response));
                }
            }
        }
        Err(RadioError::Timeout(timeout))
    }

    /// Returns the medium's channel time per wall time.
    pub fn get_time_scale(&self) -> f64 {
        self.state.lock().estimate.time_scale
    }

    /// Like [`Radio::transmit`], for a hostile sender that chooses the receivers and their bytes.
    pub fn transmit_variants(&self, start_us: i64, variants: Vec<Variant>) -> Result<(), RadioError> {
        if let Some(variant) = variants.iter().find(|variant| variant.payload.len() > MAX_PAYLOAD_BYTES) {
            return Err(RadioError::PayloadTooLong(variant.payload.len()));
        }
        let ClockEstimate { clock_id, shift_us, .. } = self.state.lock().estimate;
        let start_us = start_us.saturating_sub(shift_us);
        self.connection.send_command(Command::Transmit { clock_id, start_us, variants });
        Ok(())
    }

    fn from_first_response(connection: Connection, parameters: RadioParameters, response: &ClockResponse) -> Self {
        let host_us = connection.get_host_us();
        let state = State {
            estimate: ClockEstimate::new(response, host_us),
            clock_floor_us: response.clock_us,
            last_request_host_us: response.tag as i64,
            last_response_host_us: host_us,
            late_frame_count: response.late_frame_count,
        };
        Self { connection, parameters, state: Mutex::new(state) }
    }

    /// Requests the clock if that is due, and returns the host time at which to call this again.
    fn poll_clock_request(&self) -> i64 {
        let host_us = self.connection.get_host_us();
        let mut state = self.state.lock();
        let is_accurate = state.estimate.get_error_us(host_us) <= TARGET_ERROR_US;
        let interval_us = if is_accurate { SLOW_REQUEST_INTERVAL_US } else { FAST_REQUEST_INTERVAL_US };
        if host_us >= state.last_request_host_us + interval_us {
            state.last_request_host_us = host_us;
            self.connection.request_clock();
        }
        state.last_request_host_us + interval_us
    }

    fn handle_response(&self, response: Response) -> Option<ReceivedFrame> {
        let host_us = self.connection.get_host_us();
        let mut state = self.state.lock();
        match response {
            Response::Clock(response) => {
                state.estimate.merge_sample(ClockEstimate::new(&response, host_us));
                state.last_response_host_us = host_us;
                state.late_frame_count = response.late_frame_count;
                None
            }
            Response::Frame { clock_id, start_us, payload } if clock_id == state.estimate.clock_id => {
                let start_us = start_us + state.estimate.shift_us;
                state.clock_floor_us =
                    state.clock_floor_us.max(start_us + self.parameters.get_airtime_us(payload.len()));
                Some(ReceivedFrame { start_us, payload })
            }
            _ => None,
        }
    }
}

impl Radio for UdpRadio {
    fn read_clock_us(&self) -> i64 {
        let mut state = self.state.lock();
        state.clock_floor_us = state.clock_floor_us.max(state.estimate.get_clock_us(self.connection.get_host_us()));
        state.clock_floor_us
    }

    fn get_wall_time_until(&self, deadline_us: i64) -> Duration {
        let remaining_us = deadline_us.saturating_sub(self.read_clock_us()).max(0);
        Duration::from_micros((remaining_us as f64 / self.get_time_scale()).ceil() as u64)
    }

    fn transmit(&self, start_us: i64, payload: &[u8]) -> Result<(), RadioError> {
        self.transmit_variants(start_us, vec![Variant { payload: payload.to_vec(), receivers: None }])
    }

    fn receive(&self, timeout: Duration) -> Result<Option<ReceivedFrame>, RadioError> {
        let timeout_us = i64::try_from(timeout.as_micros()).unwrap_or(i64::MAX);
        let deadline_host_us = self.connection.get_host_us().saturating_add(timeout_us);
        loop {
            let wake_host_us = self.poll_clock_request().min(deadline_host_us);
            let response = self.connection.receive_response(wake_host_us - self.connection.get_host_us())?;
            let frame = response.and_then(|response| self.handle_response(response));
            if frame.is_some() || self.connection.get_host_us() >= deadline_host_us {
                return Ok(frame);
            }
        }
    }

    fn get_status(&self) -> RadioStatus {
        let host_us = self.connection.get_host_us();
        let state = self.state.lock();
        RadioStatus {
            is_connected: host_us - state.last_response_host_us < CONNECTION_TIMEOUT_US,
            late_frame_count: state.late_frame_count,
            clock_error_us: state.estimate.get_error_us(host_us),
        }
    }
}
