//! Accepts connections, with limits on their number, header size, idle time and write time.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown};
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};
use tokio_util::either::Either;

use super::problem::Problem;
use super::tls::TlsServer;
use super::write_timeout::WriteTimeout;
use crate::config::Limits;

const MAX_HEADER_BYTES: usize = 16 * 1024;
/// The time within which an open connection must send its next request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The number of refused connections that stay open. They use descriptors of the node's reserve.
const MAX_REFUSED_CONNECTIONS: usize = 32;
/// The time for which a refused connection stays open.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DISCARDED_BYTES: u64 = 64 * 1024;

/// A client's address, and the task that serves it.
type Connection = (IpAddr, JoinHandle<()>);

/// A connection that has got its 503. Closing it before its request has arrived would reset it, and hide that reply.
struct RefusedConnection {
    stream: std::net::TcpStream,
    deadline: Instant,
}

impl Drop for RefusedConnection {
    /// Closing a socket with unread data resets it too. The stream does not block.
    fn drop(&mut self) {
        let _ = io::copy(&mut (&self.stream).take(MAX_DISCARDED_BYTES), &mut io::sink());
    }
}

/// Serves `listener` forever.
pub(crate) async fn serve_connections(
    listener: std::net::TcpListener,
    tls: Option<TlsServer>,
    limits: Limits,
    router: axum::Router,
) -> io::Result<Infallible> {
    let mut listener = TcpListener::from_std(listener)?;
    let tls = tls.map(Arc::new);
    let connection_limit = limits.connection_count.get();
    let write_timeout = Duration::from_secs(limits.write_timeout_s.get().into());
    let mut connections = Vec::<Connection>::new();
    let service = TowerToHyperService::new(router);
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    // Without vectored writes, hyper copies each body into a buffer that the reply budget does not cover.
    builder.writev(true);
    let mut refused_connections = VecDeque::<RefusedConnection>::new();
    loop {
        let deadline = refused_connections.front().map_or(Instant::now() + LINGER_TIMEOUT, |oldest| oldest.deadline);
        // Unlike the inherent method, this one retries after errors such as a full descriptor table.
        let Ok((stream, address)) = timeout_at(deadline, axum::serve::Listener::accept(&mut listener)).await else {
            refused_connections.pop_front();
            continue;
        };
        connections.retain(|(_, task)| !task.is_finished());
        if connections.len() >= connection_limit.into() && !evict_connection(&mut connections, address.ip()).await {
            // A reply would need a handshake, and so the memory that the limit protects.
            if tls.is_some() {
                continue;
            }
            if refused_connections.len() == MAX_REFUSED_CONNECTIONS {
                refused_connections.pop_front();
            }
            refused_connections.extend(refuse_connection(stream, connection_limit));
            continue;
        }
        let _ = stream.set_nodelay(true);
        let (stream, tls) = (WriteTimeout::new(stream, write_timeout), tls.clone());
        let (builder, service) = (builder.clone(), service.clone());
        let task = tokio::spawn(async move {
            let serve = async {
                // The box keeps the state of a handshake out of each plain connection's task.
                let stream = match &tls {
                    Some(tls) => Either::Right(Box::new(Box::pin(tls.accept_stream(stream)).await?)),
                    None => Either::Left(stream),
                };
                builder.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
            };
            if let Err(error) = serve.await {
                tracing::debug!(%error, "HTTP connection failed");
            }
        });
        connections.push((address.ip(), task));
    }
}

/// Closes the newest connection of the host with the most, if that would still have as many as `new_address`. Returns
/// whether it has. A client handles that like any lost reply.
async fn evict_connection(connections: &mut Vec<Connection>, new_address: IpAddr) -> bool {
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    connections.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
    let min_count = counts.get(&new_address).unwrap_or(&0) + 2;
    let indexes = (0..connections.len()).filter(|&index| counts[&connections[index].0] >= min_count);
    let Some(index) = indexes.max_by_key(|&index| counts[&connections[index].0]) else { return false };
    let (_, task) = connections.remove(index);
    task.abort();
    // Its descriptor is free once the task has ended.
    _ = task.await;
    true
}

/// Answers without reading the request, so that a refused connection holds no memory.
fn refuse_connection(stream: TcpStream, connection_limit: u16) -> io::Result<RefusedConnection> {
    let problem = Problem::unavailable(format!("all {connection_limit} connections are in use"));
    let body = serde_json::to_string(&problem.document)?;
    let response = format!(
        "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\n\
         Content-Type: application/problem+json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut stream = stream.into_std()?;
    stream.write_all(response.as_bytes())?;
    stream.shutdown(Shutdown::Write)?;
    Ok(RefusedConnection { stream, deadline: Instant::now() + LINGER_TIMEOUT })
}
