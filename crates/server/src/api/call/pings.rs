//! Round trips to a client, by HTTP/2's PING.
//!
//! A connection keeps its frames in order. So the answer to a ping follows every cancellation that the client sent before
//! it got that ping, and a link that has lost a cancellation never answers.

use std::future::poll_fn;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use h2::{Ping, PingPong};
use tokio::sync::Mutex;

/// The pings of one connection. h2 allows one at a time, so the calls that wait together share the next.
pub(in crate::api) struct Pings {
    sent: AtomicU64,
    /// h2's handle, and how many pings have been answered.
    line: Mutex<(PingPong, u64)>,
}

impl Pings {
    pub fn new(handle: PingPong) -> Self {
        Self { sent: 0.into(), line: Mutex::new((handle, 0)) }
    }

    /// Waits for the answer to a ping that is sent after this call. Cancelling it leaves that ping to the next caller.
    pub async fn round_trip(&self) -> Result<(), h2::Error> {
        let earlier = self.sent.load(SeqCst);
        let (handle, answered) = &mut *self.line.lock().await;
        while *answered <= earlier {
            if *answered == self.sent.load(SeqCst) {
                // It is counted first, or a caller could take it for one that is yet to be sent.
                self.sent.fetch_add(1, SeqCst);
                handle.send_ping(Ping::opaque())?;
            }
            poll_fn(|cx| handle.poll_pong(cx)).await?;
            *answered += 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_ping_that_was_sent_before_a_call_does_not_count_for_it() {
        let (near, far) = tokio::io::duplex(1 << 10);
        let (_calls, client) = h2::client::handshake(near).await.unwrap();
        let mut server = h2::server::Builder::new().handshake::<_, Bytes>(far).await.unwrap();
        let pings = Pings::new(server.ping_pong().unwrap());
        tokio::spawn(async move { server.accept().await.is_some() });
        assert!(pings.round_trip().now_or_never().is_none());

        tokio::spawn(client);
        let (one, other) = tokio::join!(pings.round_trip(), pings.round_trip());
        assert!(one.is_ok() && other.is_ok());
        assert_eq!(pings.sent.load(SeqCst), 2);
    }
}
