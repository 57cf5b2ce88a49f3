//! A line fit that a third of the senders cannot move far (rule T2).

use slotledger_crypto::NodeIndex;

use crate::time::SLOT_US;

const ITERATION_COUNT: usize = 3;
/// A sender pulls the line by its residual, up to this and the jitter, divided by the number of senders.
const MAX_PULL_US: f64 = 60.0;
/// A correction is always accepted if the median distance from the line is then at most this and the jitter.
const NOISE_US: f64 = 20.0;
/// With fewer points the liars are too often the majority of one half, so outliers are removed first.
const MIN_UNFILTERED_POINT_COUNT: usize = 128;
/// An inlier is within this and twice the jitter of the consensus line.
const BASE_INLIER_RESIDUAL_US: f64 = 60.0;

/// A sample, relative to the present time and the present line.
#[derive(Clone, Copy, Debug)]
pub struct Point {
    pub sender: NodeIndex,
    pub time_us: f64,
    pub residual_us: f64,
}

/// The line to add to the present line.
#[derive(Clone, Copy, Debug, Default)]
pub struct Correction {
    pub offset_us: f64,
    pub rate: f64,
}

impl Correction {
    fn get_residual_us(&self, point: &Point) -> f64 {
        point.residual_us - self.offset_us - self.rate * point.time_us
    }
}

/// Returns the line through the median of `points` at the present rate.
pub fn fit_offset<'a>(points: impl IntoIterator<Item = &'a Point>) -> Correction {
    Correction { offset_us: get_median(points.into_iter().map(|point| point.residual_us)), rate: 0.0 }
}

/// `points` is not empty, and ascends in time.
pub fn fit_correction(mut points: Vec<Point>, jitter_us: f64) -> Correction {
    if points.len() < MIN_UNFILTERED_POINT_COUNT {
        let max_residual_us = BASE_INLIER_RESIDUAL_US + 2.0 * jitter_us;
        let line = find_consensus_line(&points, max_residual_us);
        points.retain(|point| line.get_residual_us(point).abs() <= max_residual_us);
    }
    let count = points.len();
    let older = average_by_sender(&mut points[..count.div_ceil(2)].to_vec());
    let newer = average_by_sender(&mut points[count / 2..]);
    let resistant_line = fit_resistant_line(&older, &newer);
    let get_distance_us =
        |line: Correction| get_median(older.iter().chain(&newer).map(|point| line.get_residual_us(point).abs()));
    let parallel_line = fit_offset(older.iter().chain(&newer));
    // By chance the liars can be the majority of one half. The line through that half then misses most points.
    let is_plausible = get_distance_us(resistant_line) <= (NOISE_US + jitter_us).max(get_distance_us(parallel_line));
    let line = if is_plausible { resistant_line } else { parallel_line };
    // A median alone lets two groups stay apart, if each hears mostly itself. One Huber step pulls them together.
    let limit_us = MAX_PULL_US + jitter_us;
    let pull_us: f64 = newer.iter().map(|point| line.get_residual_us(point).clamp(-limit_us, limit_us)).sum();
    Correction { offset_us: line.offset_us + pull_us / newer.len() as f64, ..line }
}

/// Returns the line with the least truncated residuals (MSAC), among those through the points half a window apart and
/// those through one point at the present rate.
fn find_consensus_line(points: &[Point], max_residual_us: f64) -> Correction {
    let create_line =
        |point: &Point, rate: f64| Correction { offset_us: point.residual_us - rate * point.time_us, rate };
    let pair_lines = points.iter().zip(&points[points.len() / 2..]).map(|(older, newer)| {
        create_line(
            newer,
            (newer.residual_us - older.residual_us) / (newer.time_us - older.time_us).max(SLOT_US as f64),
        )
    });
    let get_cost_ns = |line: &Correction| {
        let costs_us = points.iter().map(|point| line.get_residual_us(point).abs().min(max_residual_us));
        (costs_us.sum::<f64>() * 1e3) as i64
    };
    let lines = points.iter().map(|point| create_line(point, 0.0)).chain(pair_lines);
    lines.min_by_key(get_cost_ns).unwrap_or_default()
}

/// Tukey's resistant line: both halves have a median residual of zero.
fn fit_resistant_line(older: &[Point], newer: &[Point]) -> Correction {
    let [older_us, newer_us] = [older, newer].map(|half| get_median(half.iter().map(|point| point.time_us)));
    let mut line = Correction::default();
    for _ in 0..ITERATION_COUNT {
        let [older_residual_us, newer_residual_us] =
            [older, newer].map(|half| get_median(half.iter().map(|point| line.get_residual_us(point))));
        let rate_step = (newer_residual_us - older_residual_us) / (newer_us - older_us).max(SLOT_US as f64);
        line.offset_us += newer_residual_us - rate_step * newer_us;
        line.rate += rate_step;
    }
    line
}

/// Gives each sender one point, so that a liar with a good link weighs no more than an honest node with a bad one.
fn average_by_sender(points: &mut [Point]) -> Vec<Point> {
    points.sort_by_key(|point| point.sender);
    (points.chunk_by(|left, right| left.sender == right.sender))
        .map(|chunk| Point {
            sender: chunk[0].sender,
            time_us: chunk.iter().map(|point| point.time_us).sum::<f64>() / chunk.len() as f64,
            residual_us: chunk.iter().map(|point| point.residual_us).sum::<f64>() / chunk.len() as f64,
        })
        .collect()
}

fn get_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    let count = values.len();
    let (lower_values, upper_median, _) = values.select_nth_unstable_by(count / 2, f64::total_cmp);
    if count.is_multiple_of(2) {
        (lower_values.iter().copied().fold(f64::MIN, f64::max) + *upper_median) / 2.0
    } else {
        *upper_median
    }
}
