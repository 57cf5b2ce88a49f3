//! The server and the radio driver over loopback sockets.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use slotledger_medium::*;
use slotledger_radio::*;

const TIMEOUT: Duration = Duration::from_secs(20);
/// Long enough for a busy machine to hand the frame over in time.
const LEAD_US: i64 = 500_000;

fn create_config(time_scale: f64) -> MediumConfig {
    MediumConfig {
        listen_address: "127.0.0.1:0".parse().unwrap(),
        node_count: 3,
        seed: 1,
        time_scale,
        frame_log: None,
        radio: Default::default(),
        channel: ChannelConfig { loss: 0.0, clock_offset_ms: 36e6, ..ChannelConfig::default() },
    }
}

fn connect_radio(server: &MediumServer, node: NodeIndex) -> UdpRadio {
    UdpRadio::connect(server.local_address(), node, RadioParameters::DEFAULT, TIMEOUT).unwrap()
}

fn transmit_after(radio: &UdpRadio, lead_us: i64, payload: &[u8]) {
    radio.transmit(radio.read_clock_us() + lead_us, payload).unwrap();
}

fn receive_frame(radio: &UdpRadio) -> ReceivedFrame {
    radio.receive(TIMEOUT).unwrap().expect("no frame arrived within TIMEOUT")
}

/// Drives `radios` and discards their frames until `condition` holds.
fn wait_until(radios: &[&UdpRadio], condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within TIMEOUT");
        for radio in radios {
            radio.receive(Duration::from_millis(10)).unwrap();
        }
    }
}

#[test]
fn frame_arrives_with_the_model_timestamp_and_is_logged() {
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("frames.csv");
    let config = MediumConfig { frame_log: Some(log_path.clone()), ..create_config(1.0) };
    let model = Channel::new(&config.channel, 3, config.seed).unwrap();
    let server = MediumServer::start(&config).unwrap();
    let [sender, receiver] = [0, 1].map(|node| connect_radio(&server, node));
    let local_start_us = sender.read_clock_us() + LEAD_US;
    sender.transmit(local_start_us, &[5; 255]).unwrap();

    let frame = receive_frame(&receiver);
    let start_us = model.to_true_us(0, local_start_us);
    assert_eq!(frame.payload, [5; 255]);
    assert!((frame.start_us - model.to_local_us(1, start_us)).abs() <= RadioParameters::DEFAULT.jitter_us);
    assert!(server.get_time_us() >= start_us + RadioParameters::DEFAULT.get_airtime_us(255));
    assert!(receiver.read_clock_us() >= frame.start_us + RadioParameters::DEFAULT.get_airtime_us(255));
    server.stop().unwrap();
    let expected = format!("start_us,sender,payload_bytes,receiver_count\n{start_us},0,255,1\n");
    assert_eq!(std::fs::read_to_string(log_path).unwrap(), expected);
}

#[test]
fn clock_estimate_is_within_its_error_bound_at_a_reduced_time_scale() {
    let config = create_config(0.25);
    let model = Channel::new(&config.channel, 3, config.seed).unwrap();
    let server = MediumServer::start(&config).unwrap();
    let radio = connect_radio(&server, 2);
    assert_eq!(radio.receive(Duration::from_millis(500)).unwrap(), None);
    let (before_us, clock_us, after_us) = (server.get_time_us(), radio.read_clock_us(), server.get_time_us());
    let error_us = radio.get_status().clock_error_us + 3;
    assert!((before_us - error_us..=after_us + error_us).contains(&model.to_true_us(2, clock_us)));
    assert_eq!(server.get_instant(1_000_000) - server.get_instant(0), Duration::from_secs(4));
    assert_eq!(radio.get_wall_time_until(clock_us + 1_000_000_000).as_secs().div_ceil(100), 40);
}

#[test]
fn late_frame_is_reported_to_the_radio_and_the_controller() {
    let server = MediumServer::start(&create_config(1.0)).unwrap();
    let radio = connect_radio(&server, 0);
    transmit_after(&radio, -LEAD_US, b"late");
    wait_until(&[&radio], || radio.get_status().late_frame_count == 1);
    let expected = MediumStatistics { attached_node_count: 1, late_frame_count: 1, ..MediumStatistics::default() };
    assert_eq!(server.get_statistics(), expected);
}

#[test]
fn power_cut_cancels_queued_frames_and_a_reboot_gets_a_new_clock() {
    let server = MediumServer::start(&create_config(1.0)).unwrap();
    let [old_radio, receiver] = [0, 1].map(|node| connect_radio(&server, node));
    transmit_after(&old_radio, 4 * LEAD_US, b"cancelled");
    // The server handles datagrams in order, so the frame is queued once this connection is answered.
    connect_radio(&server, 2);
    server.power_off(0);
    let new_radio = connect_radio(&server, 0);
    assert!((new_radio.read_clock_us() - old_radio.read_clock_us()).abs() > 10_000_000);
    transmit_after(&new_radio, 5 * LEAD_US, b"rebooted");
    assert_eq!(receive_frame(&receiver).payload, b"rebooted");
    assert!(matches!(old_radio.receive(TIMEOUT), Err(RadioError::Detached)));
}

#[test]
fn partition_and_variants_select_the_receivers() {
    let server = MediumServer::start(&create_config(1.0)).unwrap();
    let [sender, first, second] = [0, 1, 2].map(|node| connect_radio(&server, node));
    server.set_partitions(&[vec![2]]);
    transmit_after(&sender, LEAD_US, b"partitioned");
    assert_eq!(receive_frame(&first).payload, b"partitioned");
    server.set_partitions(&[]);
    let variants = [1, 2].map(|node| Variant { payload: vec![node as u8], receivers: Some(vec![node]) });
    sender.transmit_variants(sender.read_clock_us() + LEAD_US, variants.to_vec()).unwrap();
    assert_eq!([receive_frame(&first).payload, receive_frame(&second).payload], [[1], [2]]);
}

#[test]
fn radios_reattach_to_a_restarted_medium_without_a_clock_step() {
    let server = MediumServer::start(&create_config(1.0)).unwrap();
    let [sender, receiver] = [0, 1].map(|node| connect_radio(&server, node));
    let config = MediumConfig { listen_address: server.local_address(), seed: 2, ..create_config(1.0) };
    let (start_instant, start_clock_us) = (Instant::now(), receiver.read_clock_us());
    server.stop().unwrap();
    let server = MediumServer::start(&config).unwrap();
    wait_until(&[&sender, &receiver], || server.get_statistics().attached_node_count == 2);
    assert_eq!(sender.receive(Duration::from_millis(500)).unwrap(), None);
    transmit_after(&sender, LEAD_US, b"reattached");
    let elapsed_us = receive_frame(&receiver).start_us - start_clock_us;
    assert!((LEAD_US..start_instant.elapsed().as_micros() as i64 + LEAD_US).contains(&elapsed_us));
}

#[test]
fn invalid_input_is_refused_and_the_server_continues() {
    let server = MediumServer::start(&create_config(1.0)).unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    for datagram in [&[][..], &[1, 0xff], &[2, 0, 0, 0, 0]] {
        socket.send_to(datagram, server.local_address()).unwrap();
    }
    let mut buffer = [0; 8];
    let length = socket.recv(&mut buffer).unwrap();
    assert_eq!(buffer[..length], [1]);
    let error = UdpRadio::connect(server.local_address(), 3, RadioParameters::DEFAULT, TIMEOUT).err().unwrap();
    assert_eq!(error.to_string(), "the node index is 3, but the medium's node_count is 3");
    assert!(matches!(connect_radio(&server, 0).transmit(0, &[0; 256]), Err(RadioError::PayloadTooLong(256))));
    assert_eq!(server.get_statistics().invalid_request_count, 4);
    let error = MediumServer::start(&create_config(0.0)).err().unwrap();
    assert_eq!(error.to_string(), "time_scale is 0, expected 0.001 to 100");
}

#[test]
fn connect_times_out_without_a_response() {
    let silent_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let result =
        UdpRadio::connect(silent_socket.local_addr().unwrap(), 0, RadioParameters::DEFAULT, Duration::from_millis(100));
    assert!(matches!(result, Err(RadioError::Timeout(_))));
}

#[test]
#[should_panic(expected = "known bug: the medium has no authentication")]
fn client_without_a_secret_cannot_take_the_radio_of_a_running_node() {
    let server = MediumServer::start(&create_config(1.0)).unwrap();
    let _radio = connect_radio(&server, 0);
    let result = UdpRadio::connect(server.local_address(), 0, RadioParameters::DEFAULT, TIMEOUT);
    assert!(result.is_err(), "known bug: the medium has no authentication");
}
