//! The driver against the model of the chip, on the virtual clock, and against the bytes of Semtech's driver.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_radio::{RadioError, RadioParameters, ReceivedFrame};

use crate::board::Board;
use crate::chip::{CONTINUOUS_RECEPTION, Chip, opcode};
use crate::model::ModelBoard;
use crate::self_test::run_self_test;
use crate::transceiver::Transceiver;
use crate::{ModelConfig, RECOMMENDED_PARAMETERS, Sx1262Config, measure_host};

const PARAMETERS: RadioParameters = RECOMMENDED_PARAMETERS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    BusyIsHigh,
    Dio1IsOpen,
    MisoIsOpen,
    /// The thread does not run for the given time after a transfer with this opcode.
    Stall(u8, i64),
}

/// The model, with a log of the transfers and an optional defect.
struct TestBoard {
    model: ModelBoard,
    transfers: Vec<String>,
    defect: Option<Defect>,
}

impl Board for TestBoard {
    fn read_clock_us(&self) -> i64 {
        self.model.read_clock_us()
    }

    fn transfer_bytes(&mut self, bytes: &mut [u8]) -> Result<(), RadioError> {
        self.transfers.push(hex::encode(&bytes));
        let opcode = bytes[0];
        self.model.transfer_bytes(bytes)?;
        match self.defect {
            Some(Defect::MisoIsOpen) => bytes.fill(0),
            Some(Defect::Stall(stalled_opcode, duration_us)) if stalled_opcode == opcode => {
                (self.model.now_us, self.defect) = (self.model.now_us + duration_us, None);
            }
            _ => {}
        }
        Ok(())
    }

    fn read_busy_line(&mut self) -> Result<bool, RadioError> {
        Ok(self.model.read_busy_line()? || self.defect == Some(Defect::BusyIsHigh))
    }

    fn set_reset_line(&mut self, is_active: bool) -> Result<(), RadioError> {
        self.model.set_reset_line(is_active)
    }

    fn wait_for_edge(&mut self, deadline_us: i64) -> Result<Option<i64>, RadioError> {
        Ok(self.model.wait_for_edge(deadline_us)?.filter(|_| self.defect != Some(Defect::Dio1IsOpen)))
    }
}

fn create_chip(config: Sx1262Config, parameters: RadioParameters) -> Chip<TestBoard> {
    config.validate(&parameters).unwrap();
    let model = ModelBoard::new(&config, ModelConfig::default(), parameters, 1);
    Chip::new(TestBoard { model, transfers: Vec::new(), defect: None }, config, parameters)
}

/// Returns a transceiver that has passed the self-test, and a time at which it is receiving.
fn start_transceiver(parameters: RadioParameters) -> (Transceiver<TestBoard>, i64) {
    let mut chip = create_chip(Sx1262Config { tcxo_voltage: Some(1.8), ..Sx1262Config::default() }, parameters);
    chip.initialize().unwrap();
    let report = run_self_test(&mut chip).unwrap();
    report.check_limits().unwrap();
    assert_eq!(chip.board.model.chip.outgoing_frames, [], "the self-test transmits nothing");
    let start_us = chip.board.read_clock_us() + 20_000;
    (Transceiver::new(chip, report.calibration), start_us)
}

/// Returns the frames that the driver has received, and those that the chip has transmitted.
fn run_until(transceiver: &mut Transceiver<TestBoard>, end_us: i64) -> [Vec<ReceivedFrame>; 2] {
    let mut received_frames = Vec::new();
    while transceiver.chip.board.read_clock_us() < end_us {
        received_frames.extend(transceiver.run_step().unwrap());
    }
    [received_frames, std::mem::take(&mut transceiver.chip.board.model.chip.outgoing_frames)]
}

fn add_incoming_frame(transceiver: &mut Transceiver<TestBoard>, start_us: i64, payload: &[u8]) {
    transceiver.chip.board.model.chip.incoming_frames.push_back(ReceivedFrame { start_us, payload: payload.into() });
}

fn list_payloads(frames: &[ReceivedFrame]) -> Vec<&[u8]> {
    frames.iter().map(|frame| &frame.payload[..]).collect()
}

/// `tests/semtech/record` prints the expected bytes.
#[test]
fn spi_bytes_equal_those_of_semtech() {
    let mut transfers = Vec::new();
    for (frequency_hz, bit_rate, overhead_bytes, power_dbm, tcxo_voltage) in [
        (869_525_000, 50_000, 11, 22, None),
        (869_450_001, 38_400, 10, -9, Some(1.8)),
        (433_920_000, 77_777, 14, 10, Some(2.2)),
        (915_000_000, 100_000, 32, 14, Some(3.3)),
    ] {
        let config = Sx1262Config { frequency_hz, power_dbm, tcxo_voltage, ..Sx1262Config::default() };
        let mut chip = create_chip(config, RadioParameters { bit_rate, overhead_bytes, ..PARAMETERS });
        chip.board.transfers.push("# initialize".into());
        chip.initialize().unwrap();
        chip.board.transfers.push("# transmit".into());
        chip.load_frame(&[1, 2, 3]).unwrap();
        chip.start_transmission().unwrap();
        chip.board.wait_for_edge(i64::MAX).unwrap().unwrap();
        chip.board.transfers.push("# receive".into());
        chip.prepare_reception().unwrap();
        chip.start_reception(CONTINUOUS_RECEPTION).unwrap();
        assert!(chip.is_receiving().unwrap());
        let frame = ReceivedFrame { start_us: chip.board.read_clock_us(), payload: vec![9; 5] };
        chip.board.model.chip.incoming_frames.push_back(frame);
        chip.board.wait_for_edge(i64::MAX).unwrap().unwrap();
        chip.take_interrupts().unwrap();
        let (length, offset) = chip.find_payload().unwrap();
        assert_eq!(chip.read_buffer(length, offset).unwrap(), [9; 5]);
        transfers.append(&mut chip.board.transfers);
    }
    assert_eq!(transfers, Vec::from_iter(include_str!("../tests/semtech/transfers.txt").lines()));
}

#[test]
fn frames_at_the_limits_of_the_radio_table_keep_their_bytes_and_times() {
    let (mut transceiver, mut start_us) = start_transceiver(PARAMETERS);
    let (mut rng, mut expected_frames) = (ChaCha8Rng::seed_from_u64(1), [Vec::new(), Vec::new()]);
    let mut is_own = false;
    for _ in 0..3_000 {
        let length = [1, 255, rng.random_range(1..=255)][rng.random_range(0..3)];
        let payload: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        let was_own = std::mem::replace(&mut is_own, rng.random());
        start_us += match (was_own, is_own) {
            (true, true) => PARAMETERS.frame_gap_us,
            (false, false) => 0,
            _ => PARAMETERS.turnaround_us,
        };
        if is_own {
            transceiver.queue_frame(start_us, payload.clone());
        } else {
            add_incoming_frame(&mut transceiver, start_us, &payload);
        }
        expected_frames[usize::from(is_own)].push(ReceivedFrame { start_us, payload });
        start_us += PARAMETERS.get_airtime_us(length);
    }
    let mut error_sum_us = 0;
    for (frames, expected_frames) in run_until(&mut transceiver, start_us + 10_000).iter().zip(&expected_frames) {
        assert_eq!(frames.len(), expected_frames.len());
        assert_eq!(list_payloads(frames), list_payloads(expected_frames));
        let errors_us = frames.iter().zip(expected_frames).map(|(frame, expected)| frame.start_us - expected.start_us);
        error_sum_us += errors_us.map(i64::abs).max().unwrap();
    }
    assert!(error_sum_us <= PARAMETERS.jitter_us, "error_sum_us is {error_sum_us}");
    assert_eq!(transceiver.late_frame_count, 0);
}

#[test]
fn frame_within_the_frame_gap_is_dropped_and_counted() {
    let (mut transceiver, start_us) = start_transceiver(PARAMETERS);
    let second_start_us = start_us + PARAMETERS.get_airtime_us(1) + PARAMETERS.frame_gap_us - 1;
    for (start_us, byte) in [(start_us + 50_000, 3), (second_start_us, 2), (start_us, 1), (start_us, 4)] {
        transceiver.queue_frame(start_us, vec![byte]);
    }
    assert_eq!(list_payloads(&run_until(&mut transceiver, start_us + 60_000)[1]), [[1], [3]]);
    assert_eq!(transceiver.late_frame_count, 2);
}

#[test]
fn stalled_host_drops_its_frame_instead_of_transmitting_it_late() {
    let (mut transceiver, start_us) = start_transceiver(PARAMETERS);
    transceiver.chip.board.defect = Some(Defect::Stall(opcode::WRITE_BUFFER, 1_500));
    transceiver.queue_frame(start_us, vec![1]);
    add_incoming_frame(&mut transceiver, start_us + 5_000, &[2, 2]);
    transceiver.queue_frame(start_us + 10_000, vec![3]);
    let [received_frames, transmitted_frames] = run_until(&mut transceiver, start_us + 20_000);
    assert_eq!([list_payloads(&received_frames), list_payloads(&transmitted_frames)], [[&[2, 2][..]], [&[3]]]);
    assert_eq!(transceiver.late_frame_count, 1);
}

#[test]
fn stalled_host_never_returns_a_frame_with_the_time_of_another() {
    for stalled_opcode in [opcode::GET_IRQ_STATUS, opcode::CLEAR_IRQ_STATUS] {
        let (mut transceiver, start_us) = start_transceiver(PARAMETERS);
        transceiver.chip.board.defect = Some(Defect::Stall(stalled_opcode, 3_500));
        for index in 0..3 {
            add_incoming_frame(&mut transceiver, start_us + 3_000 * i64::from(index), &[index]);
        }
        let [frames, _] = run_until(&mut transceiver, start_us + 20_000);
        assert_eq!(frames.last().unwrap().payload, [2], "reception continues");
        for frame in frames {
            let error_us = frame.start_us - start_us - 3_000 * i64::from(frame.payload[0]);
            assert!(error_us.abs() <= PARAMETERS.jitter_us, "frame {:?} is off by {error_us} us", frame.payload);
        }
    }
}

#[test]
fn chip_that_has_lost_its_settings_is_noticed_and_restarted() {
    let (mut transceiver, start_us) = start_transceiver(PARAMETERS);
    run_until(&mut transceiver, start_us);
    let failure_us = transceiver.chip.board.read_clock_us();
    transceiver.chip.board.model.chip.reset(failure_us);
    let error = (0..100).find_map(|_| transceiver.run_step().err()).unwrap();
    assert!(error.to_string().contains("stopped receiving"), "{error}");
    transceiver.restart_chip().unwrap();
    add_incoming_frame(&mut transceiver, failure_us + 1_100_000, &[7]);
    assert_eq!(list_payloads(&run_until(&mut transceiver, failure_us + 1_200_000)[0]), [[7]]);
}

#[test]
fn self_test_refuses_each_value_that_the_host_cannot_keep() {
    let (host, config) = (ModelConfig::default(), Sx1262Config::default());
    let list_refused_names = |model, spi_speed_hz, parameters| {
        let report = measure_host(&Sx1262Config { model: Some(model), spi_speed_hz, ..config.clone() }, parameters);
        let message = report.unwrap().check_limits().err().map(|error| error.to_string()).unwrap_or_default();
        let names = ["turnaround_us", "jitter_us", "frame_gap_us", "read_delay_us"];
        Vec::from_iter(names.into_iter().filter(|name| message.contains(name))).join(" ")
    };
    for (model, spi_speed_hz, parameters, expected_names) in [
        (host, config.spi_speed_hz, PARAMETERS, ""),
        (host, config.spi_speed_hz, RadioParameters::DEFAULT, "turnaround_us jitter_us frame_gap_us"),
        (host, config.spi_speed_hz, RadioParameters { frame_gap_us: 500, ..PARAMETERS }, "frame_gap_us"),
        (host, config.spi_speed_hz, RadioParameters { turnaround_us: 800, ..PARAMETERS }, "turnaround_us"),
        (host, config.spi_speed_hz, RadioParameters { jitter_us: 30, ..PARAMETERS }, "jitter_us"),
        (host, 4_000_000, PARAMETERS, "turnaround_us frame_gap_us"),
        (
            ModelConfig { max_wake_latency_us: 2_000, ..host },
            config.spi_speed_hz,
            PARAMETERS,
            "turnaround_us jitter_us frame_gap_us read_delay_us",
        ),
    ] {
        assert_eq!(list_refused_names(model, spi_speed_hz, parameters), expected_names, "{model:?}, {parameters:?}");
    }
}

#[test]
fn wiring_defect_is_named() {
    for (defect, expected_message) in
        [(Defect::BusyIsHigh, "busy_line"), (Defect::MisoIsOpen, "SPI wires"), (Defect::Dio1IsOpen, "dio1_line")]
    {
        let mut chip = create_chip(Sx1262Config::default(), PARAMETERS);
        chip.board.defect = Some(defect);
        let error = chip.initialize().and_then(|()| run_self_test(&mut chip)).unwrap_err();
        assert!(error.to_string().contains(expected_message), "{defect:?}: {error}");
    }
    let module = Sx1262Config { tcxo_voltage: Some(1.8), ..Sx1262Config::default() };
    let mut chip = Chip::new(create_chip(module, PARAMETERS).board, Sx1262Config::default(), PARAMETERS);
    assert!(chip.initialize().unwrap_err().to_string().contains("tcxo_voltage"));
}

#[test]
fn model_refuses_commands_that_break_the_data_sheet() {
    let mut chip = create_chip(Sx1262Config::default(), PARAMETERS);
    let get_message = |board: &mut TestBoard, bytes: &mut [u8]| board.transfer_bytes(bytes).unwrap_err().to_string();
    assert!(get_message(&mut chip.board, &mut [opcode::GET_STATUS, 0]).contains("while BUSY is high"));
    assert!(chip.start_transmission().unwrap_err().to_string().contains("precedes"));
    chip.initialize().unwrap();
    assert!(get_message(&mut chip.board, &mut [opcode::SET_PACKET_TYPE, 0]).contains("invalid in the mode"));
}

#[test]
fn invalid_setting_is_named() {
    let config = Sx1262Config::default();
    for (config, parameters, expected_message) in [
        (Sx1262Config { power_dbm: 27, ..config.clone() }, PARAMETERS, "sx1262.power_dbm is 27, expected -9 to 22"),
        (Sx1262Config { tcxo_voltage: Some(2.0), ..config.clone() }, PARAMETERS, "sx1262.tcxo_voltage is 2, expected"),
        (Sx1262Config { dio1_line: config.busy_line, ..config.clone() }, PARAMETERS, "expected three lines"),
        (config.clone(), RadioParameters { overhead_bytes: 5, ..PARAMETERS }, "overhead_bytes with an SX1262 is 5"),
        (
            config.clone(),
            RadioParameters { duty_limit_percent: 11, ..PARAMETERS },
            "duty_limit_percent is 11, expected 10",
        ),
        (config, RadioParameters { bit_rate: 200_000, ..PARAMETERS }, "bit_rate with an SX1262 is 200000"),
    ] {
        let message = config.validate(&parameters).unwrap_err();
        assert!(message.contains(expected_message), "{message}");
    }
}
