//! Prints bytes and time per row for a scenario's `workload.csv`: `measure_rows WORKLOAD [BLOCK_INTERVAL_MS]`.
//!
//! Models are trained on the first half of the batches and measured on the second.

use std::{collections::BTreeMap, env, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use slotledger_ledger::{
    Beneficiary, Confirm, EncodedEntry, Entry, Issue, Line, REGISTER_INDEX_BASE, Receive, Transfer, WriteOff,
};
use slotledger_row_codec::{MAX_RECORDED_ROW_COUNT, RowModel, RowStatistics};

const REGISTER_SIZE: u64 = 200_000;

type Batch = Vec<EncodedEntry>;
/// Time in milliseconds, depot, kind, item, quantity, household and counterparty.
type WorkloadRow = (u64, u16, String, String, u64, Option<u64>, Option<u16>);

fn read_batches(path: &str, interval_ms: u64, has_register: bool) -> Result<Vec<Batch>> {
    let (mut batches, mut item_indexes) = (BTreeMap::<_, Batch>::new(), BTreeMap::new());
    for row in csv::Reader::from_path(path)?.deserialize() {
        let (time_ms, depot, kind, item, quantity, household, counterparty): WorkloadRow = row?;
        let item_count = item_indexes.len() as u16;
        let line = Line { item: *item_indexes.entry(item).or_insert(item_count), quantity, lot: None };
        let entry = match (kind.as_str(), household, counterparty) {
            ("issue", Some(card), _) => {
                let card = if has_register { REGISTER_INDEX_BASE + card % REGISTER_SIZE } else { card };
                Entry::Issue(Issue { beneficiary: Beneficiary::Household(card), lines: vec![line] })
            }
            ("transfer", _, Some(counterparty)) => Entry::Transfer(Transfer { line, counterparty }),
            ("confirm", _, Some(counterparty)) => {
                Entry::Confirm(Confirm { line, counterparty, waybill: None, loss_reason: None })
            }
            ("receive", ..) => Entry::Receive(Receive { line, expires_on: None }),
            ("write_off", ..) => Entry::WriteOff(WriteOff { line, reason: None }),
            _ => bail!("the {kind} row at {time_ms} ms is not supported"),
        };
        batches.entry((time_ms / interval_ms, depot)).or_default().push(entry.encode()?);
    }
    Ok(batches.into_values().collect())
}

fn measure_model(batches: &[Batch], max_training_row_count: usize) -> Result<()> {
    let (training_batches, test_batches) = batches.split_at(batches.len() / 2);
    let (mut statistics, mut training_row_count, start) = (RowStatistics::new(), 0, Instant::now());
    for batch in training_batches {
        if training_row_count < max_training_row_count {
            statistics.record_batch(batch);
            training_row_count += batch.len().min(MAX_RECORDED_ROW_COUNT);
        }
    }
    let (record_ns, start) = (start.elapsed().as_nanos() as usize / training_row_count.max(1), Instant::now());
    let model = RowModel::from_statistics(&statistics);
    let (build_us, start) = (start.elapsed().as_micros(), Instant::now());
    let row_count: usize = test_batches.iter().map(Vec::len).sum();
    let encoded: Vec<_> = test_batches.iter().map(|batch| model.encode(batch)).collect();
    let (encode_ns, start) = (start.elapsed().as_nanos() as usize / row_count, Instant::now());
    let decoded = encoded.iter().map(|bytes| model.decode(bytes)).collect::<Result<Vec<_>, _>>()?;
    let decode_ns = start.elapsed().as_nanos() as usize / row_count;
    ensure!(decoded == test_batches, "a batch did not round-trip");
    let row_bytes = encoded.concat().len() as f64 / row_count as f64;
    println!(
        "  {training_row_count:6} training rows: {row_bytes:.3} bytes/row; record {record_ns}, encode {encode_ns}, \
         decode {decode_ns} ns/row; model {build_us} us"
    );
    Ok(())
}

fn main() -> Result<()> {
    let path = env::args().nth(1).context("usage: measure_rows WORKLOAD [BLOCK_INTERVAL_MS]")?;
    let interval_ms = env::args().nth(2).map_or(Ok(2500), |text| text.parse())?;
    for has_register in [false, true] {
        let batches = read_batches(&path, interval_ms, has_register)?;
        let entries = batches.concat();
        ensure!(!entries.is_empty(), "{path} has no rows");
        let row_bytes = entries.iter().map(|entry| entry.as_bytes().len()).sum::<usize>() as f64 / entries.len() as f64;
        let batch_rows = entries.len() as f64 / batches.len() as f64;
        println!("register {has_register}: {batch_rows:.1} rows/batch, {row_bytes:.2} bytes/row uncompressed");
        [0, 100, 1500, 3000, 6000, 12_000].into_iter().try_for_each(|row_count| measure_model(&batches, row_count))?;
    }
    Ok(())
}
