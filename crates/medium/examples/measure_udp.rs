//! Measures the UDP medium with 150 radios and 100 frames/s for 20 s: clock error, delivery delay and lost datagrams.

use std::error::Error;
use std::thread;
use std::time::Duration;

use slotledger_medium::*;
use slotledger_radio::*;

const NODE_COUNT: i64 = 150;
const FRAME_INTERVAL_US: i64 = 10_000;
const FRAME_COUNT: i64 = 2_000;
const FIRST_FRAME_US: i64 = 2_000_000;
const PAYLOAD: [u8; 40] = [0; 40];

/// Returns the clock error and the delivery delay at each reception.
fn run_node(server: &MediumServer, model: &Channel, node: NodeIndex) -> Result<Vec<(i64, i64)>, RadioError> {
    let radio = UdpRadio::connect(server.local_address(), node, RadioParameters::DEFAULT, Duration::from_secs(5))?;
    for index in (i64::from(node)..FRAME_COUNT).step_by(NODE_COUNT as usize) {
        radio.transmit(model.to_local_us(node, FIRST_FRAME_US + index * FRAME_INTERVAL_US), &PAYLOAD)?;
        thread::sleep(Duration::from_millis(50));
    }
    let mut samples = Vec::new();
    while let Some(frame) = radio.receive(Duration::from_secs(3))? {
        let (before_us, clock_us, after_us) = (server.get_time_us(), radio.read_clock_us(), server.get_time_us());
        let estimate_us = model.to_true_us(node, clock_us);
        let end_us = model.to_true_us(node, frame.start_us) + RadioParameters::DEFAULT.get_airtime_us(PAYLOAD.len());
        samples.push(((estimate_us - estimate_us.clamp(before_us, after_us)).abs(), before_us - end_us));
    }
    Ok(samples)
}

fn print_percentiles(name: &str, mut values: Vec<i64>) {
    values.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50} us, p99 {p99} us, max {max} us");
}

fn main() -> Result<(), Box<dyn Error>> {
    let config = MediumConfig {
        listen_address: "127.0.0.1:0".parse()?,
        node_count: NODE_COUNT as usize,
        seed: 1,
        time_scale: 1.0,
        frame_log: None,
        radio: Default::default(),
        channel: ChannelConfig { loss: 0.0, clock_drift_ppm: 100.0, ..ChannelConfig::default() },
    };
    let model = &Channel::new(&config.channel, config.node_count, config.seed)?;
    let server = &MediumServer::start(&config)?;
    let samples = thread::scope(|scope| {
        let spawn_node = |node| scope.spawn(move || run_node(server, model, node));
        let threads: Vec<_> = (0..NODE_COUNT as NodeIndex).map(spawn_node).collect();
        threads.into_iter().map(|thread| thread.join().expect("a node panicked")).collect::<Result<Vec<_>, _>>()
    })?;
    let (errors_us, delays_us): (Vec<_>, Vec<_>) = samples.into_iter().flatten().unzip();
    println!("{} of {} receptions; {:?}", errors_us.len(), FRAME_COUNT * (NODE_COUNT - 1), server.get_statistics());
    print_percentiles("clock error", errors_us);
    print_percentiles("delivery delay", delays_us);
    Ok(())
}
