//! Takes a call's bytes out of h2 as soon as they arrive, for a call that is served on another thread.
//!
//! h2 keeps whatever a stream has not read, up to the flow-control window, and nothing is charged for
//! that. Each small frame also keeps a whole read buffer alive. Eight clients that sent a watch stream
//! requests faster than it served them took a node to four times its memory limit.
//!
//! So the connection's own task copies the bytes here after each of its turns, and charges them.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use h2::RecvStream;
use parking_lot::Mutex;
use tidemark_core::Failure;
use tokio::sync::watch;

use crate::api::budget::{Charge, Pool};

/// The most that the reader takes at once, since it is charged only for the message that it reads.
const CHUNK_BYTES_MAX: usize = 1 << 10;

/// The reading end of a call's bytes.
pub(in crate::api) struct Inbox {
    unread: Arc<Mutex<Unread>>,
    arrivals: watch::Receiver<()>,
}

struct Unread {
    bytes: VecDeque<u8>,
    /// It covers the capacity of `bytes`.
    charge: Charge,
    /// Where the charge begins.
    pool: Pool,
    /// How the client's side of the stream has ended, if it has.
    end: Option<Result<(), Failure>>,
}

impl Inbox {
    /// Returns an inbox and the work that fills it, which the connection must poll after each turn.
    pub fn new(mut body: RecvStream, charge: Charge) -> (Self, impl Future<Output = ()> + use<>) {
        let unread = Unread { bytes: VecDeque::new(), pool: charge.pool(), charge, end: None };
        let (unread, (arrived, arrivals)) = (Arc::new(Mutex::new(unread)), watch::channel(()));
        let inbox = Self { unread: Arc::clone(&unread), arrivals };
        let fill = async move {
            let copy = async {
                while let Some(chunk) = next_chunk(&mut body).await? {
                    unread.lock().add(&chunk)?;
                    arrived.send_replace(());
                }
                Ok(())
            };
            tokio::select! {
                end = copy => unread.lock().end = Some(end),
                () = arrived.closed() => {}
            }
        };
        (inbox, fill)
    }

    /// The next bytes, or `None` after the last. It is safe to cancel this and call it again.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        self.next_up_to(CHUNK_BYTES_MAX).await
    }

    /// The same with another limit.
    pub async fn next_up_to(&mut self, bytes_max: usize) -> Result<Option<Bytes>, Failure> {
        let mut is_filling = true;
        loop {
            if let Some(next) = self.unread.lock().take(bytes_max) {
                return next;
            }
            if !is_filling {
                return Err(Failure::Abandoned);
            }
            is_filling = self.arrivals.changed().await.is_ok();
        }
    }
}

impl Unread {
    fn add(&mut self, chunk: &[u8]) -> Result<(), Failure> {
        let (length, capacity) = (self.bytes.len(), self.charge.bytes());
        if length + chunk.len() > capacity {
            let wanted = (length + chunk.len()).max(capacity + capacity / 4);
            self.charge.grow(wanted - capacity)?;
            self.bytes.reserve_exact(wanted - length);
        }
        self.bytes.extend(chunk);
        // A stream takes no more requests while its client reads no replies.
        self.charge.await_client(true);
        Ok(())
    }

    /// Returns `None` if the reader has to wait. A failure comes before any bytes that are left.
    fn take(&mut self, bytes_max: usize) -> Option<Result<Option<Bytes>, Failure>> {
        if self.bytes.is_empty() || matches!(self.end, Some(Err(_))) {
            return Some(self.end.clone()?.map(|()| None));
        }
        let chunk: Vec<u8> = self.bytes.drain(..self.bytes.len().min(bytes_max)).collect();
        self.charge.await_client(false);
        if self.bytes.len() <= self.charge.bytes() / 2 {
            self.bytes.shrink_to_fit();
            self.charge.correct_to(self.bytes.len());
        }
        if self.bytes.is_empty() {
            self.charge = self.charge.account().empty(self.pool);
        }
        self.charge.await_client(true);
        Some(Ok(Some(chunk.into())))
    }
}

/// The next bytes of a stream, or `None` after the last. They are part of h2's read buffer.
pub(in crate::api) async fn next_chunk(body: &mut RecvStream) -> Result<Option<Bytes>, Failure> {
    let Some(chunk) = body.data().await else { return Ok(None) };
    let chunk = chunk.map_err(|_| Failure::Abandoned)?;
    let _ = body.flow_control().release_capacity(chunk.len());
    Ok(Some(chunk))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::budget::Budget;

    #[test]
    fn an_inbox_that_is_never_empty_is_charged_only_for_what_it_holds() {
        let budget = Budget::new(0);
        let charge = budget.open_account().empty(Pool::Urgent);
        let mut unread = Unread { bytes: VecDeque::new(), pool: Pool::Urgent, charge, end: None };
        unread.add(&vec![0; 75_000]).unwrap();
        for _ in 0..20_000 {
            unread.add(&[0; 1000]).unwrap();
            unread.take(1000).unwrap().unwrap();
            assert!((unread.bytes.capacity()..100_000).contains(&budget.held_bytes()));
        }
        while unread.take(1000).is_some() {}
        assert_eq!((budget.held_bytes(), unread.bytes.capacity()), (0, 0));
    }
}
