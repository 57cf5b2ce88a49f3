//! The `slotledger` command. Each subcommand is a file under `commands/` with an `Arguments` type and a `run` function.

// These macros panic if the stream is closed or its device is full; `output` has the replacements.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod answer_arguments;
mod bulk_submission;
mod commands;
mod connection;
mod key_files;
mod output;
mod progress;
mod questions;
#[cfg(feature = "simulation")]
mod shutdown;

use std::io;
use std::process::ExitCode;

use clap::Parser;

/// A Byzantine fault tolerant stock ledger for depots that share one lossy radio channel.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match CommandLine::parse().command.run() {
        Ok(()) => ExitCode::SUCCESS,
        // The reader of standard output, such as `head`, has all that it wants.
        Err(error) if error.downcast_ref::<io::Error>().is_some_and(is_broken_pipe) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_diagnostic(format!("error: {error:#}"));
            ExitCode::FAILURE
        }
    }
}

fn is_broken_pipe(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::BrokenPipe
}
