//! Accepts connections, with limits on their number, header size, idle time and write time.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use super::problem::Problem;
use super::write_timeout::WriteTimeout;
use crate::config::Limits;

const MAX_HEADER_BYTES: usize = 16 * 1024;
/// The time within which an open connection must send its next request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Serves `listener` forever.
pub(crate) async fn serve_connections(
    listener: std::net::TcpListener,
    limits: Limits,
    router: axum::Router,
) -> io::Result<Infallible> {
    let mut listener = TcpListener::from_std(listener)?;
    let connection_limit = limits.connection_count.get();
    let write_timeout = Duration::from_secs(limits.write_timeout_s.get().into());
    let permits = Arc::new(Semaphore::new(connection_limit.into()));
    let service = TowerToHyperService::new(router);
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    // Without vectored writes, hyper copies each body into a buffer that the reply budget does not cover.
    builder.writev(true);
    loop {
        // Unlike the inherent method, this one retries after errors such as a full descriptor table.
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        let Ok(permit) = Arc::clone(&permits).try_acquire_owned() else {
            let _ = refuse_connection(stream, connection_limit);
            continue;
        };
        let _ = stream.set_nodelay(true);
        let connection =
            builder.serve_connection(TokioIo::new(WriteTimeout::new(stream, write_timeout)), service.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%error, "HTTP connection failed");
            }
            drop(permit);
        });
    }
}

/// Answers without reading the request, so that a refused connection holds no memory.
fn refuse_connection(stream: TcpStream, connection_limit: u16) -> io::Result<()> {
    let problem = Problem::unavailable(format!("all {connection_limit} connections are in use"));
    let body = serde_json::to_string(&problem.document)?;
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n\
         Content-Type: application/problem+json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    stream.into_std()?.write_all(response.as_bytes())
}
