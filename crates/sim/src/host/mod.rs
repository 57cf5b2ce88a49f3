//! One depot's computer: the driver that connects the core to the simulated radio, disk and client.

mod processor;
mod requests;
mod storage;

use std::collections::VecDeque;

use rand::Rng;
use slotledger_adversary::{Adversary, Transmission};
use slotledger_core_api::{Core, Event as ProtocolEvent, JobResult, Output, Setup, Status, Ticket, WriteId};
use slotledger_crypto::{NodeIndex, SecretKey};
use slotledger_ledger::Ledger;
use slotledger_medium::TransmitError;
use slotledger_scenario::{DepotClient, to_seconds};
use tracing::span::EnteredSpan;

use crate::cores::create_core;
use crate::disk::{Disk, WriteBuffer};
use crate::queue::Event;
use crate::world::World;
use processor::Processor;

/// A process's socket keeps this many frames and drops later ones.
const SOCKET_BUFFER_FRAMES: usize = 256;

/// Whether the node answers clients.
#[derive(Clone, Copy, PartialEq)]
enum Readiness {
    Recovering,
    /// The core has recovered, and this write must be synced before the disk reflects that.
    AwaitingSync(WriteId),
    Ready,
}

/// The cause of a call into the core that an adversary intercepts.
enum Input<'a> {
    Frame(i64, &'a [u8]),
    Result(JobResult),
    Timer,
}

/// What a power cut destroys.
struct Process {
    node: Box<dyn Core>,
    processor: Processor,
    write_buffer: WriteBuffer,
    /// The height of the last commit that the core wrote, synced or not.
    written_height: u64,
    /// The greatest height that any honest node had committed when this process started.
    cluster_height_at_boot: u64,
    readiness: Readiness,
    /// The tickets in the core's queue, in order.
    queued_tickets: VecDeque<Ticket>,
    /// The submission that is answered once its write is synced.
    unanswered_ticket: Option<Ticket>,
    /// The time of the earliest queued wake-up.
    armed_wake_us: Option<i64>,
    /// The timestamps and bytes of the frames that arrived while the process was paused or busy.
    buffered_frames: VecDeque<(i64, Vec<u8>)>,
}

pub struct Host {
    index: NodeIndex,
    pub secret_key: SecretKey,
    pub disk: Disk,
    pub client: DepotClient,
    /// The time of the queued submit event.
    armed_submit_us: Option<i64>,
    process: Option<Process>,
    is_paused: bool,
    adversary: Option<Box<dyn Adversary>>,
    /// Whether the node has never been hostile.
    pub is_honest: bool,
}

impl Host {
    /// Creates a host that is powered off.
    pub fn new(index: NodeIndex, secret_key: SecretKey, client: DepotClient) -> Self {
        Self {
            index,
            secret_key,
            disk: Disk::default(),
            client,
            armed_submit_us: None,
            process: None,
            is_paused: false,
            adversary: None,
            is_honest: true,
        }
    }

    pub fn is_powered(&self) -> bool {
        self.process.is_some()
    }

    /// Returns the core's status and height, if its process runs.
    pub fn get_status(&self, world: &World) -> Option<(Status, u64)> {
        let node = &self.process.as_ref().filter(|_| !self.is_paused)?.node;
        Some((node.get_status(world.get_local_us(self.index)), node.ledger().height()))
    }

    pub fn get_ledger(&self) -> Option<&Ledger> {
        self.process.as_ref().map(|process| process.node.ledger())
    }

    /// Starts the process from the disk.
    pub fn boot(&mut self, world: &mut World) {
        let _span = self.enter_span(world);
        let ledger = self.load_ledger(world);
        let written_height = ledger.height();
        let setup = Setup {
            index: self.index,
            secret_key: self.secret_key.clone(),
            link_key: world.link_key.clone(),
            scheme: world.scheme.clone(),
            ledger,
            voting_state: self.disk.voting_state.clone(),
            pending_entries: self.disk.pending_entries.iter().cloned().collect(),
            is_last_sender: self.disk.is_last_sender,
            download: self.disk.download.clone(),
            block_store: Box::new(self.disk.chain.clone()),
            seed: world.rng.random(),
            radio: world.radio,
            options: world.options,
        };
        tracing::info!(height = written_height, "boot");
        let node = match create_core(setup, world.get_local_us(self.index)) {
            Ok(node) => node,
            Err(error) => return world.report_violation(self.index, format!("cannot start: {error}")),
        };
        self.process = Some(Process {
            node,
            processor: Processor::default(),
            write_buffer: WriteBuffer::default(),
            written_height,
            cluster_height_at_boot: world.safety.get_height(),
            readiness: Readiness::Recovering,
            queued_tickets: self.disk.pending_entries.iter().map(|(ticket, _)| *ticket).collect(),
            unanswered_ticket: None,
            armed_wake_us: None,
            buffered_frames: VecDeque::new(),
        });
        self.finish_inputs(world);
        self.arm_submit(world);
    }

    /// Ends the process and drops its unsynced writes.
    pub fn crash(&mut self, world: &mut World) {
        if let Some(ticket) = self.process.take().and_then(|process| process.unanswered_ticket) {
            self.reply_failed(world, ticket, None);
        }
    }

    pub fn set_paused(&mut self, world: &mut World, is_paused: bool) {
        self.is_paused = is_paused;
        self.run_process(world);
    }

    /// Makes the node hostile, or with `None` lets it follow the protocol again.
    pub fn set_adversary(&mut self, world: &mut World, adversary: Option<Box<dyn Adversary>>) {
        self.is_honest &= adversary.is_none();
        self.adversary = adversary;
        self.run_process(world);
    }

    pub fn handle_frame(&mut self, world: &mut World, frame_start_us: i64, payload: &[u8]) {
        let _span = self.enter_span(world);
        let Some(process) = &mut self.process else { return };
        if !self.is_paused && process.processor.busy_until_us <= world.now_us && process.buffered_frames.is_empty() {
            self.deliver_input(world, Input::Frame(frame_start_us, payload));
            self.finish_inputs(world);
        } else if process.buffered_frames.len() < SOCKET_BUFFER_FRAMES {
            process.buffered_frames.push_back((frame_start_us, payload.to_vec()));
        }
    }

    /// Does all of the process's work that is due.
    pub fn run_process(&mut self, world: &mut World) {
        let _span = self.enter_span(world);
        let Some(process) = &mut self.process else { return };
        process.armed_wake_us.take_if(|armed_us| *armed_us <= world.now_us);
        // As on a real node, the timer's thread gets the core before the frames that have queued up.
        if self.drain_outputs(world) {
            self.deliver_input(world, Input::Timer);
        }
        self.finish_inputs(world);
    }

    /// Handles outputs and waiting inputs until none is left or the core is busy, and queues the next wake-up.
    fn finish_inputs(&mut self, world: &mut World) {
        while self.drain_outputs(world)
            && let Some(process) = &mut self.process
        {
            if let Some(result) = process.processor.poll_result(world.now_us) {
                self.deliver_input(world, Input::Result(result));
            } else if let Some((frame_start_us, payload)) = process.buffered_frames.pop_front() {
                self.deliver_input(world, Input::Frame(frame_start_us, &payload));
            } else if !self.finish_sync(world) {
                break;
            }
        }
        self.arm_wake_up(world);
    }

    fn deliver_input(&mut self, world: &World, input: Input) {
        let Some(Process { node, processor, .. }) = &mut self.process else { return };
        let (core, now_us) = (&mut **node, world.get_local_us(self.index));
        // An attacker's computer is arbitrarily fast.
        processor.verify_us = if self.adversary.is_some() { 0 } else { world.verify_us };
        processor.run_inline(world.now_us, || match (input, &mut self.adversary) {
            (Input::Frame(start_us, payload), Some(adversary)) => {
                adversary.handle_frame(core, now_us, start_us, payload)
            }
            (Input::Frame(start_us, payload), None) => core.handle_frame(now_us, start_us, payload),
            (Input::Result(result), Some(adversary)) => adversary.handle_computed(core, now_us, result),
            (Input::Result(result), None) => core.handle_computed(now_us, result),
            (Input::Timer, Some(adversary)) => adversary.handle_timer(core, now_us),
            (Input::Timer, None) if core.next_timer_us() <= now_us => core.handle_timer(now_us),
            (Input::Timer, None) => {}
        });
    }

    fn enter_span(&self, world: &World) -> EnteredSpan {
        tracing::error_span!("node", index = self.index, time_s = to_seconds(world.now_us)).entered()
    }

    /// Carries out everything that the core and the adversary ask for after an input. Returns `false` instead if the
    /// process is off, paused or busy.
    fn drain_outputs(&mut self, world: &mut World) -> bool {
        while let Some(process) = &mut self.process
            && !self.is_paused
            && process.processor.busy_until_us <= world.now_us
        {
            match (process.node.poll_output(), &mut self.adversary) {
                (Some(Output::Transmit { start_us, payload, .. }), Some(adversary)) => {
                    adversary.handle_transmit(&*process.node, world.get_local_us(self.index), start_us, &payload);
                }
                (Some(Output::Transmit { start_us, payload, .. }), None) => {
                    world.profile.record_frame(&payload);
                    match world.channel.transmit(world.now_us, self.index, start_us, payload) {
                        Ok(_) => {}
                        Err(error @ TransmitError::Late(_)) => tracing::warn!(%error, "frame dropped"),
                        Err(error) => world.report_violation(self.index, format!("sent an invalid frame: {error}")),
                    }
                }
                (Some(Output::Write { id, write }), _) => self.queue_write(world, id, write),
                (Some(Output::Event(event)), _) => self.handle_event(world, &event),
                (Some(Output::Compute(job)), _) => process.processor.push_job(job),
                (None, adversary) => {
                    let transmission = adversary.as_deref_mut().and_then(Adversary::poll_transmission);
                    let Some(Transmission { start_us, variants }) = transmission else { return true };
                    if let Err(error) = world.channel.transmit_variants(world.now_us, self.index, start_us, variants) {
                        tracing::warn!(%error, "hostile frame dropped");
                    }
                }
            }
        }
        false
    }

    /// Starts a due sync, and queues a wake-up for the next thing that is due unless an earlier one is queued.
    fn arm_wake_up(&mut self, world: &mut World) {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) else { return };
        let mut wake_us = process.processor.busy_until_us;
        if wake_us <= world.now_us {
            let hostile_timer_us = self.adversary.as_ref().map(|adversary| adversary.next_timer_us(&*process.node));
            let timer_us =
                world.channel.to_true_us(self.index, hostile_timer_us.unwrap_or_else(|| process.node.next_timer_us()));
            let sync_end_us = process.write_buffer.start_sync(world.now_us + world.sync_us);
            let ends_us = sync_end_us.into_iter().chain(process.processor.get_job_end_us());
            wake_us = ends_us.fold(timer_us, i64::min).max(world.now_us);
        }
        if process.armed_wake_us.is_none_or(|armed_us| wake_us < armed_us) {
            process.armed_wake_us = Some(wake_us);
            world.events.push(wake_us, Event::Wake(self.index));
        }
    }

    fn handle_event(&mut self, world: &mut World, event: &ProtocolEvent) {
        let Some(process) = &mut self.process else { return };
        tracing::debug!(?event);
        world.profile.record_event(world.now_us, self.index, event, &process.queued_tickets);
        if *event != ProtocolEvent::Recovered {
            return;
        }
        let (height, expected_height) = (process.node.ledger().height(), process.cluster_height_at_boot);
        if self.is_honest && height < expected_height {
            let cause = format!("serves reads at height {height}, but {expected_height} was committed before its boot");
            world.report_violation(self.index, cause);
        }
        match process.write_buffer.get_last_id() {
            Some(id) => process.readiness = Readiness::AwaitingSync(id),
            None => self.start_serving(world),
        }
    }
}
