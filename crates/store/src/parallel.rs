//! Shares work among a few threads. If the system refuses them, the caller's own thread does it all.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use parking_lot::Mutex;

use crate::error::StoreError;

/// Each thread reads the disk about half of the time, so these keep two or three cores busy.
pub(crate) const THREADS_MAX: usize = 6;

/// Runs `helper` on up to `count` new threads of the caller's name, and meanwhile `own`, which is told how many have started.
fn with_helpers<T: Send, R>(
    count: usize,
    helper: impl Fn() -> T + Sync,
    own: impl FnOnce(usize) -> R,
) -> (Vec<T>, R) {
    let name = thread::current().name().unwrap_or("transfer").to_owned();
    thread::scope(|scope| {
        let spawn = |_| thread::Builder::new().name(name.clone()).spawn_scoped(scope, &helper);
        let helpers: Vec<_> = (0..count).flat_map(spawn).collect();
        let own = own(helpers.len());
        (helpers.into_iter().map(|it| it.join().expect("a job does not panic")).collect(), own)
    })
}

/// Runs two tasks at once. If that is refused, `other` runs after `own`.
pub(crate) fn both<T: Send, R>(other: impl Fn() -> T + Sync, own: impl FnOnce() -> R) -> (T, R) {
    let (mut others, own) = with_helpers(1, &other, |_| own());
    (others.pop().unwrap_or_else(other), own)
}

/// Runs `work` on `count` jobs at a time, and passes the results to `take` in the jobs' order.
pub(crate) fn in_order<J: Sync, T: Send>(
    (count, jobs): (usize, &[J]),
    work: impl Fn(&J) -> Result<T, StoreError> + Sync,
    mut take: impl FnMut(&J, T) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let (senders, results): (Vec<SyncSender<_>>, Vec<_>) =
        jobs.iter().map(|_| sync_channel(0)).unzip();
    let waiting = Mutex::new(jobs.iter().zip(senders));
    let take_jobs = || {
        std::iter::from_fn(|| waiting.lock().next())
            .all(|(job, sender)| sender.send(work(job)).is_ok())
    };
    let take_results = |helpers| {
        jobs.iter().zip(results).try_for_each(|(job, result)| {
            let result =
                if helpers == 0 { work(job) } else { result.recv().expect("a job does not panic") };
            take(job, result?)
        })
    };
    with_helpers(count.min(jobs.len()), take_jobs, take_results).1
}

/// Runs `work` on all of a few jobs at once.
pub(crate) fn map<J: Sync, T: Send>(jobs: &[J], work: impl Fn(&J) -> T + Sync) -> Vec<T> {
    let mut results = Vec::new();
    let take = |_: &J, result| {
        results.push(result);
        Ok(())
    };
    in_order((jobs.len(), jobs), |job| Ok(work(job)), take).expect("neither step fails");
    results
}

/// Runs `work` on each job, with a `start` value for each thread, and returns those values.
pub(crate) fn fold_in_parallel<J: Sync, T: Send>(
    jobs: &[J],
    start: impl Fn() -> T + Sync,
    work: impl Fn(&mut T, &J) -> Result<(), StoreError> + Sync,
) -> Result<Vec<T>, StoreError> {
    fold_on_threads(THREADS_MAX.min(jobs.len()), jobs.iter(), start, work)
}

/// The same on this many threads, for jobs that one thread at a time may take long to produce.
///
/// No job begins after one has failed.
pub(crate) fn fold_on_threads<J, T: Send>(
    count: usize,
    jobs: impl Iterator<Item = J> + Send,
    start: impl Fn() -> T + Sync,
    work: impl Fn(&mut T, J) -> Result<(), StoreError> + Sync,
) -> Result<Vec<T>, StoreError> {
    let jobs = Mutex::new(Some(jobs.fuse()));
    let next_job = || jobs.lock().as_mut()?.next();
    let take_jobs = || {
        let mut own = start();
        while let Some(job) = next_job() {
            work(&mut own, job).inspect_err(|_| *jobs.lock() = None)?;
        }
        Ok(own)
    };
    let (others, own) = with_helpers(count.saturating_sub(1), take_jobs, |_| take_jobs());
    others.into_iter().chain([own]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_job_is_done_once_and_any_failure_is_returned() {
        let jobs: Vec<u64> = (1..=1000).collect();
        let sum_unless = |bad| {
            let add = |sum: &mut u64, job: &u64| {
                *sum += job;
                if *job == bad { Err(StoreError::donor("bad")) } else { Ok(()) }
            };
            fold_in_parallel(&jobs, || 0, add).map(|sums| sums.iter().sum::<u64>())
        };
        assert_eq!(sum_unless(0), Ok(500_500));
        assert_eq!(sum_unless(700), Err(StoreError::donor("bad")));
    }
}
