//! Closes a connection whose client does not read its reply.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

/// Each byte that the client accepts extends the deadline at this rate, so a slow link can finish a long reply.
const MIN_BYTES_PER_S: f64 = 8192.0;

/// A stream whose writes fail once a reply is `timeout` behind [`MIN_BYTES_PER_S`]. A flush ends a reply.
pub(super) struct WriteTimeout<Stream> {
    stream: Stream,
    timeout: Duration,
    /// Set from the first blocked write until the next flush.
    deadline: Option<Pin<Box<Sleep>>>,
}

impl<Stream> WriteTimeout<Stream> {
    pub fn new(stream: Stream, timeout: Duration) -> Self {
        Self { stream, timeout, deadline: None }
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for WriteTimeout<Stream> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for WriteTimeout<Stream> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let Self { stream, timeout, deadline } = self.get_mut();
        let Poll::Ready(byte_count) = Pin::new(stream).poll_write_vectored(context, slices)? else {
            let deadline = deadline.get_or_insert_with(|| Box::pin(tokio::time::sleep(*timeout)));
            return deadline.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()));
        };
        if let Some(deadline) = deadline {
            let extended_deadline = deadline.deadline() + Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_S);
            deadline.as_mut().reset(extended_deadline);
        }
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.deadline = None;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn write_reply(read_bytes_per_s: usize) -> io::Result<()> {
        let (server, mut client) = tokio::io::duplex(read_bytes_per_s);
        tokio::spawn(async move {
            while client.read_exact(&mut vec![0; read_bytes_per_s]).await.is_ok() {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        WriteTimeout::new(server, Duration::from_secs(20)).write_all(&vec![0; 1 << 20]).await
    }

    #[tokio::test(start_paused = true)]
    async fn reply_times_out_only_below_the_minimum_rate() {
        write_reply(9000).await.unwrap();
        assert_eq!(write_reply(100).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
