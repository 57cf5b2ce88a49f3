//! `slotledger token`.

use std::path::PathBuf;

use serde_json::json;
use slotledger_node::{Config, Role, add_token, revoke_token};

use crate::output::{print_json, print_line, print_table};

/// Add, list and revoke a node's API tokens
///
/// Run it on the node's machine. A running node follows the change from its next request.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file
    #[arg(
        long = "config",
        env = "SLOTLEDGER_CONFIG",
        value_name = "FILE",
        default_value = "/etc/slotledger/node.toml",
        global = true
    )]
    config_path: PathBuf,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token and print its secret
    Add {
        /// The holder, whom the ledger records with each entry
        name: String,
        /// auditor, clerk or supervisor
        #[arg(long, default_value = "clerk", value_parser = parse_role)]
        role: Role,
    },
    /// List the holders and their roles, without the secrets
    List,
    /// Invalidate a holder's token
    Revoke {
        /// The holder
        name: String,
    },
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    text.parse().map_err(|_| "expected auditor, clerk or supervisor")
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { config_path, json, action } = arguments;
    match action {
        Action::Add { name, role } => {
            let token = add_token(&config_path, &name, role)?;
            if json { print_json(&token) } else { print_line(token.token) }
        }
        Action::List => {
            let tokens = Config::load(&config_path)?.tokens.into_iter();
            if json {
                return print_json(&Vec::from_iter(
                    tokens.map(|token| json!({"name": token.name, "role": token.role})),
                ));
            }
            let rows = tokens.map(|token| [token.name, token.role.to_string()]);
            print_table([["name", "role"].map(String::from)].into_iter().chain(rows))
        }
        Action::Revoke { name } => {
            revoke_token(&config_path, &name, false)?;
            if json {
                print_json(&json!({"revoked": name}))
            } else {
                print_line(format!("revoked the token of {name}"))
            }
        }
    }
}
