//! Limits each connection's share of the node's work, so that a greedy client slows only itself.
//!
//! A call takes some *units* of its connection's share before it goes to the backend, and waits if
//! the connection has used them all. Every call is first attempted with a small allowance. One that
//! turns out to need a long scan or a large reply comes back unapplied, and is sent again as a
//! *costly* call. A connection has only two of those under way, and the backend serves them in the
//! order of arrival, so connections take turns whichever node they came to.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use http::HeaderValue;
use tidemark_core::{Allowance, Failure, Reply};
use tidemark_kv::{Cancellation, Refusal, Request};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::budget::Account;
use crate::admission::Attempt;
use crate::api::backend::Backend;

/// The units that a connection has for reads. It has as many again for writes. At 2 ms a call, one
/// connection can still make 250,000 small writes a second.
const SHARE_UNITS: usize = 512;
/// A call takes one unit, and one more for each of these in its request.
const UNIT_BYTES: usize = 4 << 10;
/// A call that names a range or many keys takes this many more: it may visit a thousand rows.
const WIDE_UNITS: usize = 31;
const COSTLY_CALLS_MAX: usize = 2;
/// A call that has waited this long for its connection's share is refused.
const SHARE_WAIT_MAX: Duration = Duration::from_secs(5);
/// How often a costly call is sent before its client is told of contention.
const COSTLY_ATTEMPTS_MAX: usize = 6;

/// One connection's shares of reads, of writes and of costly calls.
pub(super) struct Session {
    account: Arc<Account>,
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
    costly: Arc<Semaphore>,
}

/// Tracks how far a call has come, in case it has to be ended early. Dropping it cancels the work
/// that is still being done for the call.
#[derive(Default)]
pub(super) struct CallState {
    cancellation: Cancellation,
    in_backend: AtomicBool,
}

impl CallState {
    /// The failure of a call whose deadline has passed.
    pub(super) fn timed_out(&self, is_write: bool) -> Failure {
        if is_write && self.in_backend.load(Relaxed) {
            Failure::OutcomeUnknown("the call's deadline passed".to_owned())
        } else {
            Refusal::Cancelled.into()
        }
    }
}

impl Drop for CallState {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}

impl Session {
    pub(super) fn new(account: Arc<Account>) -> Self {
        let [reads, writes, costly] =
            [SHARE_UNITS, SHARE_UNITS, COSTLY_CALLS_MAX].map(|it| Arc::new(Semaphore::new(it)));
        Self { account, reads, writes, costly }
    }

    /// Serves a validated request. `reply_bytes` is the size of reply that needs no reservation.
    pub(super) async fn serve(
        &self,
        backend: &Backend,
        request: Arc<Request>,
        reply_bytes: usize,
        state: &CallState,
    ) -> Result<Reply, Failure> {
        let share = if request.is_read_only() { &self.reads } else { &self.writes };
        let units = units(&request);
        let turn = match Arc::clone(share).try_acquire_many_owned(units) {
            Ok(turn) => turn,
            Err(_) => Box::pin(wait_for(share, units)).await?,
        };
        let allowance = Allowance { costly: false, reply_bytes };
        let others = SHARE_UNITS - share.available_permits() - units as usize;
        match attempt(backend, &request, allowance, (Arc::new(turn), others), state).await {
            Err(why) if raised_allowance(allowance, &request, &why).is_some() => {
                Box::pin(self.serve_costly(backend, &request, allowance, why, state)).await
            }
            answer => answer,
        }
    }

    /// Repeats a call with a larger allowance. The memory for the reply is reserved before each
    /// attempt.
    ///
    /// A write cannot be refused once it is committed. Without the reservation, 400 small
    /// transactions that each return 15 MB would make the node hold 6 GB.
    async fn serve_costly(
        &self,
        backend: &Backend,
        request: &Arc<Request>,
        mut allowance: Allowance,
        mut why: Failure,
        state: &CallState,
    ) -> Result<Reply, Failure> {
        let turn = Arc::clone(&self.costly).acquire_owned().await.expect("it is never closed");
        let turn = Arc::new(turn);
        for _ in 0..COSTLY_ATTEMPTS_MAX {
            let Some(more) = raised_allowance(allowance, request, &why) else { break };
            allowance = more;
            let _reserved = self.account.charge(allowance.reply_bytes)?;
            match attempt(backend, request, allowance, (Arc::clone(&turn), 0), state).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => why = failure,
            }
        }
        Err(why)
    }
}

async fn wait_for(share: &Arc<Semaphore>, units: u32) -> Result<OwnedSemaphorePermit, Failure> {
    let turn = timeout(SHARE_WAIT_MAX, Arc::clone(share).acquire_many_owned(units)).await;
    Ok(turn.map_err(|_| Failure::Overloaded)?.expect("it is never closed"))
}

async fn attempt(
    backend: &Backend,
    request: &Arc<Request>,
    allowance: Allowance,
    (turn, other_units): (Arc<OwnedSemaphorePermit>, usize),
    state: &CallState,
) -> Result<Reply, Failure> {
    let cancellation = state.cancellation.clone();
    let attempt = Attempt { allowance, cancellation, _share: Some(turn), other_units };
    state.in_backend.store(true, Relaxed);
    let answer = backend.kv(Arc::clone(request), attempt).await;
    state.in_backend.store(false, Relaxed);
    answer
}

fn units(request: &Request) -> u32 {
    let wide = if request.is_wide() { WIDE_UNITS } else { 0 };
    (1 + wide + request.encoded_len() / UNIT_BYTES).min(SHARE_UNITS) as u32
}

/// The allowance with which to try again after this failure, if any would help. Each of these
/// failures means that nothing was written.
fn raised_allowance(allowance: Allowance, request: &Request, why: &Failure) -> Option<Allowance> {
    match *why {
        Failure::Refused(Refusal::TooCostly | Refusal::Contended) => {
            Some(Allowance { costly: true, ..allowance })
        }
        // Only a draft has its reply encoded away from the driver's thread. The eighth is for
        // keys that are put before the next attempt.
        Failure::ReplyTooLarge(bytes) => Some(Allowance {
            costly: allowance.costly || !request.is_read_only(),
            reply_bytes: allowance.reply_bytes.max(bytes.saturating_add(bytes / 8)),
        }),
        _ => None,
    }
}

/// Reads a `grpc-timeout` header: up to eight digits and a unit.
pub(super) fn parse_timeout(header: &HeaderValue) -> Option<Duration> {
    let (unit, digits) = header.as_bytes().split_last().filter(|(_, digits)| digits.len() <= 8)?;
    let count: u64 = std::str::from_utf8(digits).ok()?.parse().ok()?;
    Some(match unit {
        b'H' => Duration::from_hours(count),
        b'M' => Duration::from_mins(count),
        b'S' => Duration::from_secs(count),
        b'm' => Duration::from_millis(count),
        b'u' => Duration::from_micros(count),
        b'n' => Duration::from_nanos(count),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use tidemark_etcd::pb::PutRequest;

    use super::*;

    #[test]
    fn a_timeout_is_read_as_grpc_defines_it() {
        let parse = |text| parse_timeout(&HeaderValue::from_static(text));
        assert_eq!(parse("250m"), Some(Duration::from_millis(250)));
        assert_eq!(parse("99999999H"), Some(Duration::from_hours(99_999_999)));
        for malformed in ["", "S", "5", "5s", "-5S", "123456789S"] {
            assert_eq!(parse(malformed), None, "{malformed}");
        }
    }

    #[test]
    fn a_write_that_may_have_happened_is_never_sent_again() {
        let put = Request::Put(PutRequest::default());
        let allowance = Allowance { costly: false, reply_bytes: 100 };
        assert_eq!(
            raised_allowance(allowance, &put, &Failure::OutcomeUnknown(String::new())),
            None
        );
        let more = raised_allowance(allowance, &put, &Failure::ReplyTooLarge(800));
        assert_eq!(more, Some(Allowance { costly: true, reply_bytes: 900 }));
    }
}
