//! One seed of every template in `scenarios/` meets its promise-level limits, or else the documented bound.

use std::fs;
use std::path::{Path, PathBuf};

use slotledger_scenario::{Figure, Level, Template};
use slotledger_sim::{Settings, simulate};

const SEED: u64 = 1;

/// The templates that miss their promise-level limits on most seeds, and their bound in `docs/guarantees.md`.
const UNMET_NAMES: [&str; 2] = ["covert", "proposer_hunt"];
const UNMET_MAX_SLOTS: f64 = 1800.0;

fn get_template_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn check_scenario(name: &str) {
    let template = Template::load(&get_template_directory().join(format!("{name}.toml"))).unwrap();
    let (scenario, mut limits) = template.generate(SEED).unwrap();
    if UNMET_NAMES.contains(&name) {
        limits.promise = [(Figure::MaxSlots, UNMET_MAX_SLOTS)].into();
    }
    // The main job and the small cluster cover BLS. The stand-in shortens the other runs.
    let uses_stand_in_signatures = !matches!(name, "burst" | "small");
    let settings = Settings { seed: SEED, uses_stand_in_signatures, ..Settings::default() };
    let run = simulate(&scenario, &settings).unwrap();
    assert_eq!(run.violation, None, "{name} with seed {SEED}");
    let (figures, failures) = limits.check(&scenario, &run.record, Level::Promise);
    let first_failures = &failures[..failures.len().min(10)];
    assert!(failures.is_empty(), "{name} with seed {SEED}: {first_failures:#?}\n{figures:?}");
}

macro_rules! define_tests {
    ($($name:ident,)*) => {
        const NAMES: &[&str] = &[$(stringify!($name)),*];
        $(
            #[test]
            fn $name() {
                check_scenario(stringify!($name));
            }
        )*
    };
}

define_tests! {
    babble,
    babble_aimed,
    babble_periodic,
    blackout,
    burst,
    burst_loss,
    burst_zipf,
    capacity,
    churn,
    common_loss,
    counter,
    counter_capacity,
    counter_mixed,
    counter_silent,
    covert,
    eclipse,
    equivocate,
    fork_attempt,
    garbage,
    hostile_proposer,
    hot_depot,
    mixed,
    partition,
    pause,
    proposer_hunt,
    quiet,
    random,
    scale,
    silent,
    slow_host,
    slow_radio,
    small,
    spam,
    sudden_crash,
    time_lie,
    valley,
    valley_blackout,
    withhold,
}

#[test]
fn every_template_has_a_test() {
    let file_names = fs::read_dir(get_template_directory()).unwrap().map(|entry| entry.unwrap().file_name());
    let mut names: Vec<_> =
        file_names.filter_map(|name| Some(name.to_str()?.strip_suffix(".toml")?.to_owned())).collect();
    names.sort();
    assert_eq!(names, NAMES);
}
