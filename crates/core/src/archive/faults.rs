//! The failures that an archiver still cares about.

use std::mem::discriminant;

use tidemark_mutant::mutant;

use super::io::Job;

/// Work that is still wanted is tried again well within this time.
const MEMORY_MILLIS: u64 = 60_000;

/// The last failure of each kind of job, with its time, oldest first.
#[derive(Default)]
pub(super) struct Faults(Vec<(Job, String, u64)>);

impl Faults {
    pub fn note(&mut self, job: Job, why: String, now: u64) {
        self.clear(job);
        self.0.push((job, why, now));
    }

    /// Forgets the failure of this kind of job.
    pub fn clear(&mut self, job: Job) {
        self.0.retain(|(it, ..)| discriminant(it) != discriminant(&job));
    }

    pub fn keep_only(&mut self, job: Job) {
        self.0.retain(|(it, ..)| *it == job);
    }

    /// Forgets each failure that has not recurred, apart from that of a base whose next try is still running.
    ///
    /// The reply to the last create of the night is lost, although the manifest exists. No later create would succeed,
    /// and the alarm would last until the morning.
    pub fn expire(&mut self, now: u64, is_taking_base: bool) {
        mutant!(KeepAlarmForEver => return);
        self.0.retain(|(job, _, at)| {
            now - at < MEMORY_MILLIS || (*job == Job::Base && is_taking_base)
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Job, &str)> {
        self.0.iter().map(|(job, why, _)| (*job, why.as_str()))
    }
}
