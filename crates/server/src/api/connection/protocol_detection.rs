//! Finds out which version of HTTP a client speaks, and keeps load balancers away from a node that can do nothing for their calls.
//!
//! etcd's Go client takes turns among all the nodes that complete HTTP/2's handshake, and never resends a
//! refused write. So a node on a new disk does not complete it until it can pass calls to the leader. Nor does one
//! that has halted or been removed, and it also sends away the clients that it has.
//!
//! But `tidemark init` and `tidemark status` must reach such a node. A balancer sends no call and no ping
//! before the server's half of the handshake, and those commands do. Whoever does so is served.

use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};

use crate::api::connection::authority::{HEADERS, PREFACE};
use crate::observe::shared_status::SharedStatus;

/// The connection is closed after this, so that a client which tries one address at a time moves on.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A client's half of the handshake is far shorter.
const HANDSHAKE_BYTES_MAX: usize = 1024;
const FRAME_HEADER_BYTES: usize = 9;
const PING: u8 = 6;
/// A client that sends nothing for this long is disconnected.
const SILENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(in crate::api) enum Protocol {
    Http1,
    /// This includes whatever is no HTTP at all, which h2 then refuses.
    Http2,
}

/// Waits until the client may be served, and returns what has been read from it meanwhile. Returns `None`
/// if its connection should be closed.
pub(in crate::api) async fn admit(
    stream: &mut (impl AsyncRead + Unpin),
    status: &SharedStatus,
) -> Option<(Protocol, Vec<u8>)> {
    // HTTP/1 begins with a verb, and HTTP/2 with `PRI`.
    let mut received = vec![0; 3];
    tokio::time::timeout(SILENCE_MAX, stream.read_exact(&mut received)).await.ok()?.ok()?;
    if received.iter().all(u8::is_ascii_uppercase) && !PREFACE.starts_with(&received) {
        return Some((Protocol::Http1, received));
    }
    let wait = async {
        while status.deters_clients() && !is_insistent(&received) {
            tokio::select! {
                read = stream.read_buf(&mut received) => {
                    read.ok().filter(|bytes| *bytes > 0)?;
                }
                () = status.renewed() => {}
            }
        }
        Some(())
    };
    tokio::time::timeout(WAIT_MAX, wait).await.ok()??;
    Some((Protocol::Http2, received))
}

/// Whether a client that has sent this goes on without waiting for the server.
fn is_insistent(received: &[u8]) -> bool {
    let mut frame = PREFACE.len();
    while let Some(&[high, middle, low, kind]) = received.get(frame..frame + 4) {
        if matches!(kind, HEADERS | PING) {
            return true;
        }
        frame += FRAME_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize;
    }
    received.len() > HANDSHAKE_BYTES_MAX
}
