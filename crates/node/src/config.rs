//! The node's configuration file and the secrets that it names.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::{Deserialize, Deserializer, Serialize};
use slotledger_core_api::Options;
use slotledger_crypto::{LinkKey, NodeIndex, SecretKey};
use slotledger_http_api::Role;
use slotledger_ledger::Genesis;
use slotledger_radio::RadioParameters;
use slotledger_sx1262::Sx1262Config;

const MIN_TOKEN_LENGTH: usize = 16;
/// The keys of `[options]` that earlier releases read. They are accepted and have no effect.
const OBSOLETE_OPTION_KEYS: [&str; 2] = ["core", "always_sign_batches"];

/// The content of a node's TOML configuration file. Relative paths start at the file's directory.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This depot's index in the committee.
    pub index: NodeIndex,
    /// The genesis file.
    pub genesis_file: PathBuf,
    /// A file that holds the signing key as hexadecimal text.
    pub secret_key_file: PathBuf,
    /// A file that holds the link key as hexadecimal text.
    pub link_key_file: PathBuf,
    /// The directory for ledger state. The node creates it.
    pub data_dir: PathBuf,
    /// The address of the HTTP API.
    #[serde(default = "Config::get_default_listen_address")]
    pub listen_address: SocketAddr,
    /// Whether `listen_address` may be other than loopback without `tls`, so that tokens travel in clear text.
    #[serde(default, skip_serializing_if = "is_default")]
    pub allow_clear_text: bool,
    /// The UDP address of the medium, as `host:port`. A node with a physical radio has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub medium_address: Option<String>,
    /// Whether the host's clock keeps time without power. By default it does if the kernel has a real-time clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_clock_chip: Option<bool>,
    /// The timing of the radios, which must be the same at every node.
    #[serde(default, skip_serializing_if = "RadioParameters::is_default")]
    pub radio: RadioParameters,
    /// If present, the radio is an SX1262.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sx1262: Option<Sx1262Config>,
    /// A file to which the node appends `unix_us,height,block_hash,state_root` at startup and after the sync of each
    /// block, before any client learns of the block. It is meant for measurements and grows without bound.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commit_log_file: Option<PathBuf>,
    /// The protocol's design switches.
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "deserialize_options")]
    pub options: Options,
    /// If present, `listen_address` serves HTTPS instead of HTTP.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsConfig>,
    /// The limits on HTTP requests.
    #[serde(default)]
    pub limits: Limits,
    /// The bearer tokens that the HTTP API accepts.
    #[serde(default)]
    pub tokens: Vec<Token>,
    /// The file that [`Config::load`] read. A running node follows the changes of its `tokens`.
    #[serde(skip)]
    pub source_path: Option<PathBuf>,
}

/// The node's identity in TLS. It is read when the node starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// A PEM file with the node's certificate, followed by any intermediate ones.
    pub certificate_file: PathBuf,
    /// A PEM file with the certificate's private key.
    pub key_file: PathBuf,
}

/// The limits on HTTP requests.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The sustained rate, and the largest burst, of requests with one token.
    pub requests_per_s: NonZeroU32,
    /// The number of open connections. Further ones get 503 and are closed.
    pub connection_count: NonZeroU16,
    /// The time after which a connection whose client does not read its reply is closed.
    pub write_timeout_s: NonZeroU16,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            requests_per_s: const { NonZeroU32::new(2000).unwrap() },
            connection_count: const { NonZeroU16::new(512).unwrap() },
            write_timeout_s: const { NonZeroU16::new(20).unwrap() },
        }
    }
}

/// A bearer token and its holder.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// The holder's name. The ledger records it with each of the holder's entries, so every depot can read it.
    pub name: String,
    /// The holder's permissions.
    pub role: Role,
    /// The secret: at least 16 printable ASCII characters without spaces.
    pub token: String,
}

impl Token {
    /// Returns the paths of the empty files that mark this secret as revoked: in the data directory and beside the key. Either
    /// may outlive the other, and restoring an earlier backup deletes neither.
    pub(crate) fn list_revocation_paths(&self, data_directory: &Path, secret_key_file: &Path) -> [PathBuf; 2] {
        let hash = blake3::derive_key("slotledger revoked token", self.token.as_bytes());
        let name = format!("revoked-{}", hex::encode(&hash[..16]));
        [data_directory.join(&name), secret_key_file.with_file_name(name)]
    }
}

/// The reason why the configuration file or a file that it names is unusable.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The file cannot be read.
    #[error("cannot read {path}: {cause}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Users other than the owner have access to a file that holds secrets.
    #[error("{path} holds secrets but has mode {mode:03o}; run `chmod 600` on it")]
    Permissions {
        /// The file.
        path: PathBuf,
        /// The file's permission bits.
        mode: u32,
    },
    /// The file's content is invalid.
    #[error("{path} is invalid: {cause}")]
    Invalid {
        /// The file.
        path: PathBuf,
        /// The violated rule.
        cause: String,
    },
}

impl ConfigError {
    pub(crate) fn invalid(path: &Path, cause: impl ToString) -> Self {
        Self::Invalid { path: path.into(), cause: cause.to_string() }
    }
}

impl Config {
    /// Reads and validates the file at `path`, and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self =
            toml::from_str(&read_secret_file(path)?).map_err(|error| ConfigError::invalid(path, error))?;
        config.validate_tokens().map_err(|cause| ConfigError::invalid(path, cause))?;
        config.validate_radio().map_err(|cause| ConfigError::invalid(path, cause))?;
        config.source_path = Some(path.into());
        let directory = path.parent().unwrap_or(path);
        let required_paths =
            [&mut config.genesis_file, &mut config.secret_key_file, &mut config.link_key_file, &mut config.data_dir];
        let tls_paths = config.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        for path in required_paths.into_iter().chain(&mut config.commit_log_file).chain(tls_paths) {
            *path = directory.join(&path);
        }
        // The file may be a backup from before a revocation.
        let list_markers = |token: &Token| token.list_revocation_paths(&config.data_dir, &config.secret_key_file);
        config.tokens.retain(|token| !list_markers(token).iter().any(|path| path.exists()));
        Ok(config)
    }

    /// Returns the `listen_address` of a file that sets none.
    pub fn get_default_listen_address() -> SocketAddr {
        ([127, 0, 0, 1], 7001).into()
    }

    /// Returns whether other hosts would reach the API without TLS, although `allow_clear_text` is not set.
    pub fn needs_clear_text_setting(&self) -> bool {
        !self.listen_address.ip().to_canonical().is_loopback() && self.tls.is_none() && !self.allow_clear_text
    }

    /// Reads `genesis_file`.
    pub fn load_genesis(&self) -> Result<Genesis, ConfigError> {
        let path = &self.genesis_file;
        let file = fs::File::open(path).map_err(|cause| ConfigError::Read { path: path.clone(), cause })?;
        // With 200,000 registered cards the file has 17 MB, so it is streamed.
        serde_json::from_reader(io::BufReader::new(file)).map_err(|error| ConfigError::invalid(path, error))
    }

    /// Reads `secret_key_file`.
    pub fn load_secret_key(&self) -> Result<SecretKey, ConfigError> {
        load_key(&self.secret_key_file)
    }

    /// Reads `link_key_file`.
    pub fn load_link_key(&self) -> Result<LinkKey, ConfigError> {
        load_key(&self.link_key_file).map(|HexKey(bytes)| LinkKey(bytes))
    }

    fn validate_radio(&self) -> Result<(), String> {
        self.radio.validate().map_err(|error| error.to_string())?;
        self.sx1262.iter().try_for_each(|sx1262| sx1262.validate(&self.radio))?;
        match (&self.medium_address, self.sx1262.as_ref().map(|sx1262| sx1262.model)) {
            (None, None) => Err("the node has no radio; set medium_address, or add an [sx1262] table".into()),
            (None, Some(Some(_))) => Err("[sx1262.model] needs medium_address".into()),
            (Some(_), Some(None)) => Err("medium_address and [sx1262] select two radios; remove one".into()),
            _ => Ok(()),
        }
    }

    fn validate_tokens(&self) -> Result<(), String> {
        for (token_index, Token { name, token, .. }) in self.tokens.iter().enumerate() {
            if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(format!(
                    "the token of {name:?} must have at least {MIN_TOKEN_LENGTH} printable ASCII characters and no space"
                ));
            }
            if let Some(other) = self.tokens[..token_index].iter().find(|other| other.token == *token) {
                return Err(format!("{:?} and {name:?} have the same token", other.name));
            }
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(transparent)]
struct HexKey(#[serde(with = "hex")] [u8; 16]);

fn load_key<Key: DeserializeOwned>(path: &Path) -> Result<Key, ConfigError> {
    Key::deserialize(StrDeserializer::<ValueError>::new(read_secret_file(path)?.trim()))
        .map_err(|error| ConfigError::invalid(path, error))
}

pub(crate) fn read_secret_file(path: &Path) -> Result<String, ConfigError> {
    let to_read_error = |cause| ConfigError::Read { path: path.into(), cause };
    let mode = fs::metadata(path).map_err(to_read_error)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(ConfigError::Permissions { path: path.into(), mode });
    }
    fs::read_to_string(path).map_err(to_read_error)
}

fn deserialize_options<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Options, D::Error> {
    let mut table = toml::Table::deserialize(deserializer)?;
    table.retain(|key, _| !OBSOLETE_OPTION_KEYS.contains(&key));
    table.try_into().map_err(serde::de::Error::custom)
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
