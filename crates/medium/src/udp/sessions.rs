//! Maps requests and deliveries between the radios' sessions and the channel. No I/O.

use std::collections::VecDeque;
use std::net::SocketAddr;

use serde::Serialize;

use super::wire::{ClockResponse, Command, DecodeError, Request, Response, VERSION, decode_message, encode_message};
use crate::{Channel, Delivery, NodeIndex, TransmitError};

/// How many ended sessions per node are remembered, so that their delayed datagrams do not power the radio on again.
const MAX_ENDED_SESSIONS: usize = 16;

/// The medium's counters since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct MediumStatistics {
    /// The number of radios that have power now.
    pub attached_node_count: usize,
    /// The number of completed transmissions.
    pub frame_count: u64,
    /// The number of frames dropped for a lead under 15 ms.
    pub late_frame_count: u64,
    /// The number of datagrams that were malformed or asked for an impossible transmission.
    pub invalid_request_count: u64,
}

#[derive(Clone, Copy)]
struct Session {
    session_id: u64,
    clock_id: u32,
    address: SocketAddr,
}

#[derive(Clone, Default)]
struct Port {
    session: Option<Session>,
    ended_session_ids: VecDeque<u64>,
}

pub struct Sessions {
    pub channel: Channel,
    pub statistics: MediumStatistics,
    ports: Vec<Port>,
    time_scale: f64,
}

impl Sessions {
    pub fn new(mut channel: Channel, time_scale: f64) -> Self {
        let node_count = channel.node_count();
        (0..node_count).for_each(|node| channel.power_off(0, node as NodeIndex));
        Self { channel, statistics: MediumStatistics::default(), ports: vec![Port::default(); node_count], time_scale }
    }

    /// Returns the datagram to send back to `address`, if any.
    pub fn handle_datagram(&mut self, now_us: i64, address: SocketAddr, datagram: &[u8]) -> Option<Vec<u8>> {
        match decode_message(datagram) {
            Ok(request) => self.handle_request(now_us, address, request).as_ref().map(encode_message),
            Err(error) => {
                self.statistics.invalid_request_count += 1;
                matches!(error, DecodeError::UnsupportedVersion(_)).then(|| vec![VERSION])
            }
        }
    }

    /// Returns one datagram for each receiver of `delivery`.
    pub fn encode_delivery(&mut self, delivery: &Delivery) -> Vec<(SocketAddr, Vec<u8>)> {
        self.statistics.frame_count += 1;
        (delivery.receptions.iter())
            .filter_map(|reception| {
                let Session { clock_id, address, .. } = self.ports[usize::from(reception.receiver)].session?;
                let payload = delivery.get_payload(reception).to_vec();
                Some((
                    address,
                    encode_message(&Response::Frame { clock_id, start_us: reception.timestamp_us, payload }),
                ))
            })
            .collect()
    }

    pub fn power_off(&mut self, now_us: i64, node: NodeIndex) {
        let port = &mut self.ports[usize::from(node)];
        if let Some(session) = port.session.take() {
            port.ended_session_ids.truncate(MAX_ENDED_SESSIONS - 1);
            port.ended_session_ids.push_front(session.session_id);
            self.statistics.attached_node_count -= 1;
            self.channel.power_off(now_us, node);
        }
    }

    fn handle_request(&mut self, now_us: i64, address: SocketAddr, request: Request) -> Option<Response> {
        let Request { node, session_id, command } = request;
        let Some(port) = self.ports.get(usize::from(node)) else {
            self.statistics.invalid_request_count += 1;
            return Some(Response::UnknownNode { node_count: self.ports.len() as u16 });
        };
        if port.ended_session_ids.contains(&session_id) {
            return Some(Response::Detached);
        }
        let session = port.session.filter(|session| session.session_id == session_id);
        match command {
            Command::ReadClock { tag } => {
                let clock_id = session.map_or_else(|| self.power_on(now_us, node), |session| session.clock_id);
                self.ports[usize::from(node)].session = Some(Session { session_id, clock_id, address });
                Some(Response::Clock(ClockResponse {
                    tag,
                    clock_id,
                    clock_us: self.channel.to_local_us(node, now_us),
                    time_scale: self.time_scale,
                    late_frame_count: self.channel.get_late_frame_count(node),
                }))
            }
            Command::Transmit { clock_id, start_us, variants } => {
                session.filter(|session| session.clock_id == clock_id)?;
                match self.channel.transmit_variants(now_us, node, start_us, variants) {
                    Ok(_) => {}
                    Err(TransmitError::Late(_)) => self.statistics.late_frame_count += 1,
                    Err(_) => self.statistics.invalid_request_count += 1,
                }
                None
            }
        }
    }

    /// Returns the new clock id. A node's first boot keeps the configured initial clock offset.
    fn power_on(&mut self, now_us: i64, node: NodeIndex) -> u32 {
        self.power_off(now_us, node);
        if self.ports[usize::from(node)].ended_session_ids.is_empty() {
            self.channel.start_listening(now_us, node);
        } else {
            self.channel.power_on(now_us, node);
        }
        self.statistics.attached_node_count += 1;
        rand::random()
    }
}
