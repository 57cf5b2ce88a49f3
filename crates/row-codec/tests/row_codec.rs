//! Round trips, size limits and compression of the row codec.

use std::sync::Arc;

use proptest::{collection::vec, prelude::*};
use rand::{Rng as _, SeedableRng};
use rand_chacha::ChaCha8Rng;
use slotledger_ledger::{
    Beneficiary, Confirm, EncodedEntry, Entry, Issue, Line, MAX_CARD_NUMBER, MAX_QUANTITY, REGISTER_INDEX_BASE,
};
use slotledger_row_codec::{
    MAX_ENTRIES_PER_BYTE, MAX_EXPANSION_FACTOR, MAX_RECORDED_ROW_COUNT, RowDecodeError, RowModel, RowStatistics,
    set_model_sharing,
};

type Batch = Vec<EncodedEntry>;

fn create_issue(card: u64, lines: &[Line]) -> EncodedEntry {
    Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines: lines.to_vec() }).encode().unwrap()
}

/// Returns batches of one or two visits, each with 1 to 5 lines, which `create_entries` turns into entries.
fn generate_visits(seed: u64, create_entries: impl Fn(&mut ChaCha8Rng, &[Line]) -> Batch) -> Vec<Batch> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut generate_visit = || {
        let portions = (0..).zip([6, 900, 450, 1, 3]).take(rng.random_range(1..=5));
        let create_line = |(item, portion)| Line { item, quantity: portion * rng.random_range(1..=10_u64), lot: None };
        let lines: Vec<_> = portions.map(create_line).collect();
        create_entries(rng, &lines)
    };
    (0..400).map(|index| (0..=index % 2).flat_map(|_| generate_visit()).collect()).collect()
}

fn generate_counter_batches(seed: u64, first_card: u64, card_count: u64) -> Vec<Batch> {
    generate_visits(seed, |rng, lines| {
        let card = first_card + rng.random_range(0..card_count);
        lines.chunks(1).map(|line| create_issue(card, line)).collect()
    })
}

/// Draws entries by parsing random bytes, which reaches every kind that the ledger has.
fn generate_arbitrary_entries(seed: u64, entry_count: usize) -> Batch {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let candidates = std::iter::repeat_with(|| {
        let mut bytes: [u8; 128] = std::array::from_fn(|_| rng.random::<u8>() & rng.random::<u8>());
        rng.fill(&mut bytes[..2]);
        EncodedEntry::split_first(&bytes).map(|(entry, _)| vec![entry; rng.random_range(1..=2)])
    });
    candidates.flatten().flatten().take(entry_count).collect()
}

fn train_model(batches: &[Batch]) -> RowModel {
    let mut statistics = RowStatistics::new();
    batches.iter().for_each(|batch| statistics.record_batch(batch));
    RowModel::from_statistics(&statistics)
}

fn create_models() -> [RowModel; 3] {
    let arbitrary_batches: Vec<_> = (0..100).map(|seed| generate_arbitrary_entries(seed, 20)).collect();
    [RowModel::new(), train_model(&generate_counter_batches(0, 0, 1 << 32)), train_model(&arbitrary_batches)]
}

/// Checks that `batches` round-trip, and returns the encoded bytes per entry.
fn measure_row_bytes(model: &RowModel, batches: &[Batch]) -> f64 {
    let mut byte_count = 0;
    for batch in batches {
        let bytes = model.encode(batch);
        assert_eq!(model.decode(&bytes).as_ref(), Ok(batch));
        byte_count += bytes.len();
    }
    byte_count as f64 / batches.concat().len() as f64
}

#[test]
fn entries_of_every_kind_round_trip_under_every_model() {
    let batches: Vec<_> = (0..3000).map(|seed| generate_arbitrary_entries(seed, seed as usize % 12)).collect();
    let entries = batches.concat();
    let has_modelled_kind = |entry: &EncodedEntry| matches!(entry.decode(), Entry::Receive(_) | Entry::Issue(_));
    assert!(entries.iter().any(|entry| entry.has_facts() && has_modelled_kind(entry)));
    let raw_row_bytes = entries.iter().map(|entry| entry.as_bytes().len()).sum::<usize>() as f64 / entries.len() as f64;
    for model in create_models() {
        assert!(measure_row_bytes(&model, &batches) < raw_row_bytes + 4.0);
    }
}

#[test]
fn extreme_values_round_trip() {
    let line = Line { item: u16::MAX, quantity: MAX_QUANTITY - 1, lot: Some("_".repeat(20).parse().unwrap()) };
    let confirmation = Entry::Confirm(Confirm {
        line: line.clone(),
        counterparty: u16::MAX,
        waybill: Some(1 << 60),
        loss_reason: None,
    });
    let lines = [line];
    let batches =
        [vec![create_issue(0, &lines), create_issue(MAX_CARD_NUMBER, &lines), confirmation.encode().unwrap()]];
    for model in [RowModel::new(), train_model(&vec![batches[0].clone(); 10])] {
        assert_eq!(model.decode(&model.encode(&batches[0])).unwrap(), batches[0]);
    }
}

#[test]
fn no_entries_are_no_bytes() {
    assert_eq!(RowModel::new().encode(&[]), [0_u8; 0]);
    assert_eq!(RowModel::new().decode(&[]), Ok(Vec::new()));
}

#[test]
fn counter_rows_meet_their_size_targets() {
    // The limits are for no training, for about 100 rows and for about 1,800.
    for (first_card, card_count, limits) in [
        (0, 1_000_000_000, [3.4, 2.5, 2.1]),
        (REGISTER_INDEX_BASE, 200_000, [3.0, 2.0, 1.6]),
        (412_000_000_000, 200_000, [3.8, 2.0, 1.6]),
    ] {
        let [training, batches] = [1, 2].map(|seed| generate_counter_batches(seed, first_card, card_count));
        for (batch_count, limit) in [0, 22, 400].into_iter().zip(limits) {
            let row_bytes = measure_row_bytes(&train_model(&training[..batch_count]), &batches);
            assert!(row_bytes < limit, "cards from {first_card}, {batch_count} training batches: {row_bytes} bytes");
        }
    }
}

#[test]
fn a_date_that_all_rows_state_costs_under_a_byte_per_row() {
    // The facts "occurred on day 20,000".
    const DATE_PREFIX: [u8; 3] = [0xf6, 0x9c, 0x40];
    let add_date = |entry: &EncodedEntry| EncodedEntry::from_bytes(&[&DATE_PREFIX, entry.as_bytes()].concat()).unwrap();
    let undated_batches = [1, 2].map(|seed| generate_counter_batches(seed, 0, 1_000_000_000));
    let dated_batches = (undated_batches.each_ref())
        .map(|batches| Vec::from_iter(batches.iter().map(|batch| batch.iter().map(add_date).collect())));
    let [undated_bytes, dated_bytes] = [undated_batches, dated_batches]
        .map(|[training, batches]| measure_row_bytes(&train_model(&training), &batches));
    assert!(dated_bytes < undated_bytes + 1.0, "{dated_bytes} bytes against {undated_bytes}");
}

#[test]
fn a_basket_with_a_submitter_takes_under_five_bytes() {
    let [training, batches] = [1, 2].map(|seed| {
        generate_visits(seed, |rng, lines| {
            let basket = create_issue(REGISTER_INDEX_BASE + rng.random_range(0..200_000), lines);
            vec![EncodedEntry::from_bytes(&[&[rng.random_range(0xf8..=0xfa)], basket.as_bytes()].concat()).unwrap()]
        })
    });
    let basket_bytes = measure_row_bytes(&train_model(&training), &batches);
    assert!(basket_bytes < 5.0, "{basket_bytes} bytes");
}

#[test]
fn a_prefix_is_the_longest_that_fits() {
    let entries = [generate_counter_batches(3, 0, 200_000)[..8].concat(), generate_arbitrary_entries(3, 10)].concat();
    for model in create_models() {
        let encodings: Vec<_> = (0..=entries.len()).map(|count| model.encode(&entries[..count])).collect();
        for max_bytes in 0..400 {
            let expected_count = encodings.iter().rposition(|bytes| bytes.len() <= max_bytes).unwrap();
            assert_eq!(model.encode_prefix(&entries, max_bytes), (expected_count, encodings[expected_count].clone()));
        }
    }
}

#[test]
fn a_repetitive_batch_is_padded_and_is_refused_without_its_padding() {
    let batches = [vec![create_issue(7, &[Line { item: 0, quantity: 1, lot: None }]); 1000]];
    let model = train_model(&batches);
    let bytes = model.encode(&batches[0]);
    assert_eq!(bytes.len(), 500);
    assert_eq!(model.decode(&bytes).unwrap(), batches[0]);
    assert_eq!(model.decode(&bytes[..499]), Err(RowDecodeError::ExpansionLimit));
    assert_eq!(model.encode_prefix(&batches[0], 100).0, 200);
}

#[test]
fn equal_histories_give_equal_models_after_rare_values_are_dropped() {
    let history: Vec<_> = (0..1000).map(|seed| generate_arbitrary_entries(seed, 64)).collect();
    let entries = history[990..].concat();
    assert_eq!(train_model(&history).encode(&entries), train_model(&history).encode(&entries));
}

#[test]
fn the_radio_format_is_pinned() {
    let batches = generate_counter_batches(4, 0, 1_000_000_000);
    let encodings = [RowModel::new(), train_model(&batches)].map(|model| hex::encode(model.encode(&batches[1])));
    assert_eq!(encodings, ["5db2e927f4e67965ef89797a", "a06b9ab158c93dab7e80"]);
}

#[test]
fn arbitrary_bytes_decode_within_the_expansion_limits() {
    let models = create_models();
    let byte_strategy = prop_oneof![4 => any::<u8>(), 1 => Just(0), 1 => Just(0xff)];
    proptest!(ProptestConfig::with_cases(20_000), |(bytes in vec(byte_strategy, 0..60))| {
        for entries in models.iter().filter_map(|model| model.decode(&bytes).ok()) {
            let entry_bytes: usize = entries.iter().map(|entry| entry.as_bytes().len()).sum();
            prop_assert!(entries.len() <= MAX_ENTRIES_PER_BYTE * bytes.len());
            prop_assert!(entry_bytes <= MAX_EXPANSION_FACTOR * bytes.len());
            for entry in entries {
                prop_assert_eq!(EncodedEntry::from_bytes(entry.as_bytes()), Ok(entry));
            }
        }
    });
}

#[test]
fn shared_model_is_reused_only_for_equal_batches_and_gives_the_same_results() {
    let batches = generate_counter_batches(0, 0, 1 << 32);
    let slices: Vec<_> = batches.iter().map(Vec::as_slice).collect();
    let private_model = RowModel::train(&slices);
    assert!(!Arc::ptr_eq(&private_model, &RowModel::train(&slices)));
    set_model_sharing(true);
    let shared_model = RowModel::train(&slices);
    assert!(!Arc::ptr_eq(&shared_model, &RowModel::train(&slices[1..])));
    assert!(Arc::ptr_eq(&shared_model, &RowModel::train(&slices)));
    for batch in batches.iter().chain(&batches) {
        let bytes = private_model.encode(batch);
        assert_eq!(shared_model.encode(batch), bytes);
        assert_eq!(shared_model.decode(&bytes).as_ref(), Ok(batch));
        assert_eq!(shared_model.decode(&bytes[1..]), private_model.decode(&bytes[1..]));
    }
    set_model_sharing(false);
}

/// Returns the bytes per row of batches of 30 visits, under a model of batches that `select_training` derives from such.
fn measure_long_batches(
    create_entries: impl Fn(&mut ChaCha8Rng, &[Line]) -> Batch,
    select_training: fn(Vec<Batch>) -> Vec<Batch>,
) -> f64 {
    let [training, batches] = [1, 2].map(|seed| generate_visits(seed, &create_entries));
    measure_row_bytes(&train_model(&select_training(training)), &merge_batches(batches))
}

fn merge_batches(batches: Vec<Batch>) -> Vec<Batch> {
    batches.chunks(20).map(<[_]>::concat).collect()
}

#[test]
fn long_batches_stay_near_their_entropy_after_short_or_truncated_training_batches() {
    let truncate_batches = |batches: Vec<Batch>| {
        batches.chunks(10).map(|part| part.concat().into_iter().take(MAX_RECORDED_ROW_COUNT).collect()).collect()
    };
    // A visit has a card, one of 5 line counts, and on average 3 lines with one of 10 quantities.
    let visit_bytes = |card_count: u64| ((card_count as f64 * 5.0).log2() + 3.0 * 10_f64.log2()) / 8.0;
    for select_training in [|batches| batches, truncate_batches] as [fn(_) -> _; 2] {
        for (first_card, card_count) in [(0, 1_000_000_000), (REGISTER_INDEX_BASE, 200_000)] {
            let draw_card = |rng: &mut ChaCha8Rng| first_card + rng.random_range(0..card_count);
            let create_rows = |rng: &mut ChaCha8Rng, lines: &[Line]| {
                let card = draw_card(rng);
                lines.chunks(1).map(|line| create_issue(card, line)).collect()
            };
            let create_basket = |rng: &mut ChaCha8Rng, lines: &[Line]| {
                let add_lot = |line: &Line| Line { lot: Some("B-2027".parse().unwrap()), ..line.clone() };
                vec![create_issue(draw_card(rng), &Vec::from_iter(lines.iter().map(add_lot)))]
            };
            let ratios = [
                3.0 * measure_long_batches(create_rows, select_training),
                measure_long_batches(create_basket, select_training),
            ]
            .map(|byte_count| byte_count / visit_bytes(card_count));
            assert!(ratios[0] < 1.05 && ratios[1] < 1.1, "cards from {first_card}: {ratios:?}");
        }
    }
}

/// Returns 3 lines with one of 5 quantities each, and with `lots` if there are any.
fn draw_lines(rng: &mut ChaCha8Rng, lots: &[String]) -> Vec<Line> {
    let create_line = |item: u16| Line {
        item,
        quantity: rng.random_range(1..=5),
        lot: lots.get(usize::from(item)).map(|lot| lot.parse().unwrap()),
    };
    (0..lots.len().max(3) as u16).map(create_line).collect()
}

/// Adds the facts of an issue of the offline counter on day 20,000, with `number` from 1,984 to 4,031 in its tag.
fn add_offline_tag(entry: &EncodedEntry, number: u128) -> EncodedEntry {
    let fields =
        [(5, 0b11110), (2, 3), (16, 20_000), (7, 1 << 6), (21, 812), (6, 0b11_1110), (11, number - 1984), (4, 0)];
    let bits = fields.into_iter().fold(0, |bits, (bit_count, value)| bits << bit_count | value);
    let entry = EncodedEntry::from_bytes(&[&bits.to_be_bytes()[7..], entry.as_bytes()].concat()).unwrap();
    assert_eq!(entry.get_offline_tag().map(|tag| tag.number.into()), Some(number));
    entry
}

/// The entropy of such a basket is 4.6 bytes.
#[test]
fn offline_backlog_takes_under_six_bytes_per_basket_under_a_model_that_has_seen_none() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let baskets = Vec::from_iter((0..300).map(|_| (rng.random_range(0..1_000_000_000), draw_lines(rng, &[]))));
    for (line_count, max_bytes) in [(3, 6.0), (1, 7.0)] {
        let entries =
            baskets.iter().flat_map(|(card, lines)| lines.chunks(line_count).map(|lines| create_issue(*card, lines)));
        let entries = Vec::from_iter(entries.zip(2000..).map(|(entry, number)| add_offline_tag(&entry, number)));
        let batches = Vec::from_iter(entries.chunks(300 / line_count).map(<[_]>::to_vec));
        for model in [RowModel::new(), train_model(&generate_counter_batches(0, 0, 1_000_000_000))] {
            let basket_bytes = measure_row_bytes(&model, &batches) * (3 / line_count) as f64;
            assert!(basket_bytes < max_bytes, "{basket_bytes} bytes with {line_count} lines per entry");
        }
    }
}

#[test]
fn basket_with_six_recent_lots_of_its_depot_takes_under_eight_bytes() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut draw_lot = || String::from_iter((0..20).map(|_| rng.random_range('A'..='Z')));
    let depot_lots = Vec::from_iter((0..150).map(|_| [(); 6].map(|()| draw_lot())));
    let [training, batches] = [(); 2].map(|()| {
        let create_batch =
            |lots: &[String; 6]| vec![create_issue(rng.random_range(0..1_000_000_000), &draw_lines(rng, lots))];
        Vec::from_iter(depot_lots.iter().cycle().take(1500).map(create_batch))
    });
    let basket_bytes = measure_row_bytes(&train_model(&training), &batches);
    assert!(basket_bytes < 8.0, "{basket_bytes} bytes");
}
