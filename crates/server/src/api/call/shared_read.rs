//! Lets any number of callers share one read, if it began after they asked.

use tidemark_core::Failure;
use tokio::sync::{mpsc, oneshot};

use crate::api::call::shutting_down;

type Outcome = Result<u64, Failure>;

/// A read of a revision, of which one at most is under way.
pub(in crate::api) struct SharedRead(mpsc::UnboundedSender<oneshot::Sender<Outcome>>);

impl SharedRead {
    /// Also returns the task that makes the reads, so that no caller can hold up another.
    pub fn new<F: Future<Output = Outcome>>(
        read: impl Fn() -> F,
    ) -> (Self, impl Future<Output = ()>) {
        let (ask, mut asked) = mpsc::unbounded_channel::<oneshot::Sender<Outcome>>();
        let task = async move {
            let mut callers = Vec::new();
            while asked.recv_many(&mut callers, usize::MAX).await > 0 {
                let outcome = read().await;
                // A failure is also that of those who have come meanwhile, so that nobody waits for two.
                if outcome.is_err() {
                    callers.extend(std::iter::from_fn(|| asked.try_recv().ok()));
                }
                for caller in std::mem::take(&mut callers) {
                    _ = caller.send(outcome.clone());
                }
            }
        };
        (Self(ask), task)
    }

    /// Returns the result of a read that began after this call.
    pub async fn get(&self) -> Outcome {
        let (answer, answered) = oneshot::channel();
        _ = self.0.send(answer);
        answered.await.unwrap_or_else(|_| Err(shutting_down()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn those_who_come_during_a_read_share_the_next_one_or_its_failure() {
        let failed = || Err(Failure::NoLeader);
        let outcomes = Mutex::new([Ok(1), Ok(2), failed(), Ok(3), Ok(4)].into_iter());
        let (shared, task) = SharedRead::new(move || {
            let outcome = outcomes.lock().next().unwrap();
            async {
                sleep(Duration::from_secs(1)).await;
                outcome
            }
        });
        tokio::spawn(task);
        let ask_after = async |millis| {
            sleep(Duration::from_millis(millis)).await;
            shared.get().await
        };
        let three = || join_all([0, 100, 200].map(ask_after));
        assert_eq!(three().await, [Ok(1), Ok(2), Ok(2)]);
        assert_eq!(three().await, [failed(), failed(), failed()]);
        assert_eq!(three().await, [Ok(3), Ok(4), Ok(4)]);
    }
}
