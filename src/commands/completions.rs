//! `slotledger completions`.

use clap::CommandFactory;
use clap_complete::Shell;

use crate::CommandLine;
use crate::output::print_line;

/// Print a shell's completion script
#[derive(clap::Args)]
pub struct Arguments {
    /// The shell
    shell: Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut CommandLine::command(), "slotledger", &mut script);
    print_line(String::from_utf8(script)?)
}
