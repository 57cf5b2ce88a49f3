//! Keeps tokens off the network in clear text, unless the operator has chosen that.
//!
//! Earlier releases had no `allow_clear_text`, and refuse a file that has it. So the first start after an upgrade records
//! the address that such a release served in the data directory, and that address stays allowed.

use std::fs;

use slotledger_files::{Access, replace_file};

use crate::config::{Config, ConfigError};
use crate::storage::has_earlier_format;

const ADDRESS_FILE: &str = "clear-text.address";

/// Fails if the node would serve clear text against its operator's choice. Returns whether the choice was made under an
/// earlier release, and is not recorded yet.
pub(crate) fn check_clear_text(config: &Config) -> Result<bool, ConfigError> {
    let address = config.listen_address;
    let is_recorded = || fs::read_to_string(config.data_dir.join(ADDRESS_FILE)).ok() == Some(address.to_string());
    if !config.needs_clear_text_setting() || is_recorded() {
        return Ok(false);
    }
    let cause = format!(
        "listen_address is {address} without a [tls] table, so anyone on that network could read the tokens; add [tls], or \
         put `allow_clear_text = true` at the top of the file"
    );
    let create_error = || ConfigError::invalid(&config.source_path.clone().unwrap_or_default(), cause);
    has_earlier_format(&config.data_dir).then_some(true).ok_or_else(create_error)
}

/// Like [`check_clear_text`], and records an earlier release's choice. It must precede the migration of the database.
pub(crate) fn adopt_clear_text(config: &Config) -> Result<(), ConfigError> {
    if check_clear_text(config)? {
        let path = config.data_dir.join(ADDRESS_FILE);
        replace_file(&path, &config.listen_address.to_string(), Access::Secret)
            .map_err(|error| ConfigError::invalid(&path, format!("{error:#}")))?;
    }
    if config.needs_clear_text_setting() {
        tracing::warn!(address = %config.listen_address, "tokens travel in clear text, as before the upgrade; add [tls]");
    }
    Ok(())
}
