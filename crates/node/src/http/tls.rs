//! TLS for the HTTP API.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_util::io::InspectReader;

use crate::config::{ConfigError, TlsConfig, read_secret_file};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The bytes that an unfinished handshake may have received. A browser sends about 2 KiB, and rustls would buffer 64 KiB.
const MAX_HANDSHAKE_BYTES: usize = 8 * 1024;
/// The encrypted bytes that one connection may hold for a slow reader. The reply budget does not cover them.
const SEND_BUFFER_BYTES: usize = 8 * 1024;

/// The node's certificate and key.
pub(crate) struct TlsServer {
    acceptor: TlsAcceptor,
}

impl TlsServer {
    pub fn load(TlsConfig { certificate_file, key_file }: &TlsConfig) -> Result<Self, ConfigError> {
        let text = std::fs::read(certificate_file)
            .map_err(|cause| ConfigError::Read { path: certificate_file.clone(), cause })?;
        let certificates = CertificateDer::pem_slice_iter(&text).collect::<Result<Vec<_>, _>>().ok();
        let certificates = (certificates.filter(|certificates| !certificates.is_empty()))
            .ok_or_else(|| ConfigError::invalid(certificate_file, "expected certificates in PEM format"))?;
        let key = PrivateKeyDer::from_pem_slice(read_secret_file(key_file)?.as_bytes())
            .map_err(|_| ConfigError::invalid(key_file, "expected an unencrypted private key in PEM format"))?;
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_no_client_auth()
            .with_single_cert(certificates, key);
        let config = config.map_err(|error| {
            ConfigError::invalid(key_file, format!("it does not fit {}: {error}", certificate_file.display()))
        })?;
        Ok(Self { acceptor: Arc::new(config).into() })
    }

    /// Runs the server's side of the handshake on `stream`.
    pub async fn accept_stream<Stream: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: Stream,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<Stream>> {
        let byte_count = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&byte_count);
        let stream = InspectReader::new(stream, move |bytes: &[u8]| _ = counter.fetch_add(bytes.len(), Relaxed));
        let mut accept =
            self.acceptor.accept_with(stream, |connection| connection.set_buffer_limit(Some(SEND_BUFFER_BYTES)));
        let handshake = poll_fn(|context| match Pin::new(&mut accept).poll(context) {
            Poll::Pending if byte_count.load(Relaxed) > MAX_HANDSHAKE_BYTES => {
                Poll::Ready(Err(io::Error::other(format!("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes"))))
            }
            poll => poll,
        });
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
}
