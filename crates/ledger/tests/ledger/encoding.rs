//! The radio encoding of entries.

use proptest::{collection::vec, option, prelude::*};
use slotledger_ledger::{
    Beneficiary, Boot, Card, Confirm, ConfirmLines, Convoy, CorrectExpiry, Count, Date, DateReport, DecodeError,
    EncodeError, EncodedEntry, Entry, FlagTarget, Fragment, HouseholdEntry, Issue, LateIssue, Line, LotHold,
    MAX_ENTRY_BYTES, MAX_QUANTITY, Message, REGISTER_INDEX_BASE, ReasonCode, Receive, ReplaceCard, Return, Reverse,
    StockRequest, Transfer, WriteOff,
};
use strum::VariantArray;

use crate::workload::Workload;

/// Returns integers of every bit length up to `bit_count`.
fn generate_integer(bit_count: u32) -> impl Strategy<Value = u64> + Clone {
    (any::<u64>(), 64 - bit_count..64).prop_map(|(value, shift)| value >> shift)
}

fn generate_entry() -> impl Strategy<Value = Entry> {
    let quantity = (generate_integer(40), 0..6_u32)
        .prop_map(|(value, exponent)| (value * 10_u64.pow(exponent)).clamp(1, MAX_QUANTITY));
    let index = generate_integer(16).prop_map(|value| value as u16);
    let card = prop_oneof![generate_integer(53), generate_integer(32).prop_map(|index| REGISTER_INDEX_BASE + index)];
    let new_card = prop_oneof![
        generate_integer(53).prop_map(Card::from),
        "[A-Z][0-9A-Z/-]{0,26}[0-9]".prop_map(|text| text.parse().unwrap())
    ];
    let line = (index.clone(), quantity.clone(), option::weighted(0.3, "[0-9A-Z/._-]{1,20}"))
        .prop_map(|(item, quantity, lot)| Line { item, quantity, lot: lot.map(|lot| lot.parse().unwrap()) })
        .boxed();
    let date = any::<u16>().prop_map(Date::from_epoch_days);
    let reason = option::of(prop::sample::select(ReasonCode::VARIANTS));
    let beneficiary =
        prop_oneof![card.clone().prop_map(Beneficiary::Household), index.clone().prop_map(Beneficiary::Recipient)];
    prop_oneof![
        (beneficiary.clone(), vec(line.clone(), 1..=8), date.clone())
            .prop_map(|(beneficiary, lines, issued_on)| Entry::LateIssue(LateIssue { beneficiary, lines, issued_on })),
        (line.clone(), option::of(index.clone())).prop_map(|(line, counterparty)| {
            Entry::StockRequest(StockRequest { lines: vec![Line { lot: None, ..line }], counterparty })
        }),
        ("[a-zé<>]{1,60}", option::of(index.clone()))
            .prop_map(|(text, counterparty)| Entry::Message(Message { text, counterparty })),
        index.clone().prop_map(|item| Entry::LotHold(LotHold { item, lot: "K7".parse().unwrap() })),
        (vec(line.clone(), 1..9), index.clone(), option::of("[a-zé/0-9]{1,20}"))
            .prop_map(|(lines, counterparty, reference)| Entry::Convoy(Convoy { lines, counterparty, reference })),
        (vec(line.clone(), 1..9), index.clone(), generate_integer(64), reason.clone()).prop_map(
            |(lines, counterparty, waybill, loss_reason)| Entry::ConfirmLines(ConfirmLines {
                lines,
                counterparty,
                waybill,
                loss_reason
            })
        ),
        (option::of(index.clone()), generate_integer(64), reason.clone(), any::<bool>()).prop_map(
            |(counterparty, waybill, reason, ignores_later_counts)| Entry::Return(Return {
                counterparty,
                waybill,
                reason,
                ignores_later_counts
            })
        ),
        prop_oneof![generate_integer(64).prop_map(FlagTarget::Entry), card.clone().prop_map(FlagTarget::Card)]
            .prop_map(Entry::Flag),
        (index.clone(), date.clone()).prop_map(|(item, expires_on)| Entry::CorrectExpiry(CorrectExpiry {
            item,
            lot: "K7".parse().unwrap(),
            expires_on
        })),
        (line.clone(), option::of(date.clone()))
            .prop_map(|(line, expires_on)| Entry::Receive(Receive { line, expires_on })),
        (beneficiary, prop_oneof![vec(line.clone(), 1), vec(line.clone(), 2..=8)])
            .prop_map(|(beneficiary, lines)| Entry::Issue(Issue { beneficiary, lines })),
        (line.clone(), index.clone()).prop_map(|(line, counterparty)| Entry::Transfer(Transfer { line, counterparty })),
        (line.clone(), index, option::of(generate_integer(64)), reason.clone()).prop_map(
            |(line, counterparty, waybill, reason)| {
                Entry::Confirm(Confirm { line, counterparty, waybill, loss_reason: waybill.and(reason) })
            }
        ),
        (line.clone(), reason.clone()).prop_map(|(line, reason)| Entry::WriteOff(WriteOff { line, reason })),
        (line, option::of(quantity), option::of(date.clone()), reason.clone(), any::<bool>()).prop_map(
            |(line, book_quantity, expires_on, reason, ignores_later_counts)| Entry::Count(Count {
                line,
                book_quantity,
                expires_on,
                reason,
                ignores_later_counts
            })
        ),
        (generate_integer(64), reason, any::<bool>()).prop_map(|(sequence, reason, ignores_later_counts)| {
            Entry::Reverse(Reverse { sequence, reason, ignores_later_counts })
        }),
        (card.clone(), new_card.clone(), 1..=u8::MAX, 0..4).prop_map(|(source, new_card, size, form)| {
            Entry::Household(match form {
                0 => HouseholdEntry::Register { card: new_card, size },
                1 => HouseholdEntry::Split { source, new_card, size },
                _ => HouseholdEntry::Merge { source, new_card, size: (form == 2).then_some(size) },
            })
        }),
        (card, new_card).prop_map(|(old_card, new_card)| Entry::ReplaceCard(ReplaceCard { old_card, new_card })),
        date.clone().prop_map(|date| Entry::DateReport(DateReport::Calendar { date })),
        date.prop_map(|date| Entry::DateReport(DateReport::CorrectedCalendar { date })),
        Just(Entry::DateReport(DateReport::DateAbstention)),
        any::<u16>().prop_map(|change_count| Entry::DateReport(DateReport::ElapsedDay { change_count })),
        any::<u64>().prop_map(|boot_id| Entry::Boot(Boot { boot_id })),
        (any::<u8>(), vec(any::<u8>(), 0..=123)).prop_map(|(last_index, data)| Entry::Admin(Fragment {
            index: last_index / 2,
            last_index,
            data
        })),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn entry_round_trips_and_is_self_delimiting(entry in generate_entry(), suffix in vec(any::<u8>(), 0..4)) {
        prop_assume!(!matches!(entry.encode(), Err(EncodeError::TooLong(_))));
        let encoded_entry = entry.encode().unwrap();
        prop_assert_eq!(encoded_entry.decode(), entry);
        let bytes = [encoded_entry.as_bytes(), &suffix].concat();
        prop_assert_eq!(EncodedEntry::split_first(&bytes), Ok((encoded_entry.clone(), &suffix[..])));
        let truncated_bytes = &bytes[..encoded_entry.as_bytes().len() - 1];
        prop_assert_eq!(EncodedEntry::split_first(truncated_bytes), Err(DecodeError::Truncated));
    }

    #[test]
    fn arbitrary_bytes_decode_canonically_or_fail(bytes in vec(prop_oneof![any::<u8>(), Just(0), Just(255)], 0..300)) {
        if let Ok((entry, remainder)) = EncodedEntry::split_first(&bytes) {
            prop_assert!(entry.as_bytes().len() <= MAX_ENTRY_BYTES);
            prop_assert_eq!([entry.as_bytes(), remainder].concat(), bytes.clone());
            let (body, plain_entry) = (entry.split_submitter().1, entry.decode().encode().unwrap());
            prop_assert_eq!(body.strip_suffix(plain_entry.as_bytes()).map(<[u8]>::is_empty), Some(!entry.has_facts()));
        }
    }

    #[test]
    fn flipped_bit_never_gives_the_same_entry(entry in generate_entry(), bit_index in any::<prop::sample::Index>()) {
        prop_assume!(entry.encode().is_ok());
        let mut bytes = entry.encode().unwrap().as_bytes().to_vec();
        let bit_index = bit_index.index(bytes.len() * 8);
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        prop_assert_ne!(EncodedEntry::split_first(&bytes).map(|(entry, _)| entry.decode()), Ok(entry));
    }
}

#[test]
fn issue_has_the_documented_bits() {
    let entry = Entry::Issue(Issue {
        beneficiary: Beneficiary::Household(17),
        lines: vec![Line { item: 0, quantity: 5, lot: None }],
    });
    // The short form, card 17, item 0, exponent 0, mantissa rank 4 and two bits of padding.
    let expected_bits = concat!("0", "000000000000010001", "000", "00", "000100", "00");
    assert_eq!(entry.encode().unwrap().as_bytes(), u32::from_str_radix(expected_bits, 2).unwrap().to_be_bytes());
    assert_eq!(hex::encode(EncodedEntry::boot(1).as_bytes()), "c80000000000000008");
}

#[test]
fn issue_averages_about_four_bytes() {
    let entries: Vec<_> = Workload::new(150, 1).take(100_000).map(|(_, entry)| entry).collect();
    let compute_mean_bytes = |is_included: fn(&&Entry) -> bool| {
        let lengths: Vec<_> =
            entries.iter().filter(is_included).map(|entry| entry.encode().unwrap().as_bytes().len()).collect();
        lengths.iter().sum::<usize>() as f64 / lengths.len() as f64
    };
    let (issue_bytes, entry_bytes) =
        (compute_mean_bytes(|entry| matches!(entry, Entry::Issue(_))), compute_mean_bytes(|_| true));
    println!("{issue_bytes:.3} bytes per issue, {entry_bytes:.3} per entry");
    assert!(issue_bytes < 4.2 && entry_bytes < 4.2);
}
