//! How long a client waits for a call that a task of this node serves with requests of its own.
//!
//! A follower is cut off. An operator's grant of a role times out there, and he then revokes the role at another node. If the
//! task's write outlived its client, it would wait for a leader, and grant the role after that.

use std::pin::Pin;
use std::time::{Duration, Instant};

use tidemark_core::Failure;
use tidemark_kv::Refusal;
use tokio::time::timeout_at;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

/// Completes when a client's patience is [ended](Patience::end).
pub(in crate::api) type GivenUp = Pin<Box<WaitForCancellationFutureOwned>>;

/// The default has no deadline. All clones end together.
#[derive(Clone, Default)]
pub(in crate::api) struct Patience {
    /// The deadline, and the length of the core's ticks.
    deadline: Option<(Instant, Duration)>,
    ended: CancellationToken,
}

impl Patience {
    /// That of a call which has just arrived.
    pub fn of(timeout: Option<Duration>, tick: Duration) -> Self {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        Self { deadline: deadline.map(|it| (it, tick)), ..Self::default() }
    }

    pub fn end(&self) {
        self.ended.cancel();
    }

    pub fn given_up(&self) -> GivenUp {
        Box::pin(self.ended.clone().cancelled_owned())
    }

    /// Waits for something that changes nothing, but no longer than the client does.
    pub async fn bound<T>(
        &self,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let work = self.ended.run_until_cancelled(work);
        let outcome = match self.deadline {
            Some((deadline, _)) => timeout_at(deadline.into(), work).await.ok().flatten(),
            None => work.await,
        };
        outcome.unwrap_or_else(|| Err(Refusal::Cancelled.into()))
    }

    /// For how long the core may work on a request that begins now, unless the client has given up.
    pub fn ticks_left(&self) -> Option<u64> {
        if self.ended.is_cancelled() {
            return None;
        }
        let Some((deadline, tick)) = self.deadline else { return Some(u64::MAX) };
        let left = deadline.checked_duration_since(Instant::now())?;
        Some((left.div_duration_f64(tick) as u64).saturating_add(1))
    }
}
