//! `slotledger keygen`.

use std::path::PathBuf;

use serde_json::json;
use slotledger_ceremony::{generate_key, get_key_paths};

use crate::output::{print_json, print_line};

/// Create a key pair for a depot or an officer
///
/// Writes STEM.key, which is secret and stays on this machine, and STEM.pub, which goes to the organizer.
#[derive(clap::Args)]
pub struct Arguments {
    /// The path of both files, without an extension
    #[arg(long = "output", value_name = "STEM")]
    output_stem: PathBuf,
    /// Print the public key and the paths as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let public_key = generate_key(&arguments.output_stem)?.public_key();
    let (secret_key_path, public_key_path) = get_key_paths(&arguments.output_stem);
    if arguments.json {
        let [secret_key_file, public_key_file] =
            [secret_key_path, public_key_path].map(|path| path.display().to_string());
        return print_json(
            &json!({"public_key": public_key, "secret_key_file": secret_key_file, "public_key_file": public_key_file}),
        );
    }
    print_line(format!(
        "Keep {} on this machine. Send {} to the organizer.",
        secret_key_path.display(),
        public_key_path.display()
    ))
}
