//! The benchmark's command line.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use slotledger_engines::{Contender, Goal, Signatures, TunedSystem, build_tables, scale_scenario};
use slotledger_scenario::{Distribution, Template, to_seconds};

/// Compares slotledger with other consensus engines on the same radio medium and workload.
#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Measures every system and prints the comparison as Markdown. RAYON_NUM_THREADS limits the cores used.
    Table(TableArguments),
    /// Plays one scenario on one outside system and prints its latency and airtime.
    Run(RunArguments),
}

#[derive(Args)]
struct TableArguments {
    /// The scenario templates.
    #[arg(default_values = ["../../scenarios/counter.toml", "../../scenarios/counter_silent.toml"])]
    templates: Vec<PathBuf>,
    /// Measures only these systems: slotledger, or names from systems.toml.
    #[arg(long, value_delimiter = ',')]
    systems: Vec<String>,
    /// The seeds of the latency runs. The rate search uses the first.
    #[arg(long, value_delimiter = ',', default_value = "1,2,3")]
    seeds: Vec<u64>,
    /// The signature scheme of the latency runs. The rate search always uses the stand-in.
    #[arg(long, value_enum, default_value = "bls")]
    signatures: Signatures,
}

#[derive(Args)]
struct RunArguments {
    /// A name from systems.toml.
    system: String,
    /// A scenario template, such as scenarios/counter.toml.
    template: PathBuf,
    /// Draws the workload, the silent nodes and the frame losses.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replaces the workload with one of this many entries per second, and selects the throughput settings.
    #[arg(long)]
    rate: Option<f64>,
    /// Reduces the cluster to this many nodes.
    #[arg(long, requires = "rate")]
    nodes: Option<usize>,
    /// Overrides a setting of systems.toml, as in repair.certificate_copies=3.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<toml::Table>,
    /// The signature scheme.
    #[arg(long, value_enum, default_value = "bls")]
    signatures: Signatures,
}

fn print_tables(arguments: TableArguments) -> Result<()> {
    let TableArguments { templates, systems, seeds, signatures } = arguments;
    let contenders = if systems.is_empty() {
        Contender::load_all()
    } else {
        systems.iter().map(|name| Contender::find(name)).collect::<Result<_>>()?
    };
    let templates: Vec<_> = templates.iter().map(|path| Template::load(path)).collect::<Result<_, _>>()?;
    print!("{}", build_tables(&contenders, &templates, signatures, &seeds)?);
    Ok(())
}

fn run_system(arguments: RunArguments) -> Result<()> {
    let RunArguments { system, template, seed, rate, nodes, overrides, signatures } = arguments;
    let tuned_system = TunedSystem::find(&system)?;
    let (mut scenario, _) = Template::load(&template)?.generate(seed)?;
    if let Some(rate_per_s) = rate {
        scenario = scale_scenario(&scenario, nodes.unwrap_or(scenario.node_count), rate_per_s, seed)?;
    }
    let goal = if rate.is_some() { Goal::Throughput } else { Goal::Latency };
    let measurement = tuned_system.build(&scenario, goal, &overrides)?.measure(&scenario, signatures, seed)?;
    let Distribution { p50, p99, max, .. } = Distribution::new(measurement.latencies_s);
    println!("p50 {p50:.2} s, p99 {p99:.2} s, max {max:.2} s, {} blocks", measurement.height);
    for (category, airtime_us) in measurement.airtime_us {
        println!("{category}: {:.0} s of airtime", to_seconds(airtime_us));
    }
    Ok(())
}

fn main() -> Result<()> {
    match Cli::parse().command {
        Command::Table(arguments) => print_tables(arguments),
        Command::Run(arguments) => run_system(arguments),
    }
}
