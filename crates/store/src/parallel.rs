//! Shares a list of jobs among a few threads.

use std::thread;

use parking_lot::Mutex;

use crate::error::StoreError;

/// Each thread reads the disk about half of the time, so these keep two or three cores busy.
pub(crate) const THREADS_MAX: usize = 6;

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
/// No job begins after one has failed. If the system refuses threads, the caller's own does all jobs.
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
    thread::scope(|scope| {
        let spawn =
            |_| thread::Builder::new().name("transfer".into()).spawn_scoped(scope, take_jobs);
        let others: Vec<_> = (1..count).flat_map(spawn).collect();
        let own = take_jobs();
        let others = others.into_iter().map(|it| it.join().expect("a job does not panic"));
        others.chain([own]).collect()
    })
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
