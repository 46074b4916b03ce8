//! Notices that the process or its disk has stood still, for a host whose safety depends on that.
//!
//! B is frozen, or its disk hangs. A copy of its disk waits out B's lease and acknowledges entry 10. If B woke and went on,
//! it would help to elect a leader without that entry. So a lease is renewed only up to the moment since which the log has
//! waited for its disk. One that has lapsed is never renewed, and the log stops.

use std::sync::Arc;
use std::time::Duration;

use crate::mutex::Mutex;
use crate::{Error, Result, Ticket};

/// A log that has been idle for this long does not know whether its disk still answers.
const PROBE_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Lease {
    /// The uptime at which the process and its disk were last known to run.
    pub ran_at: Duration,
    /// The longest pause that the host allows, if it holds a lease.
    pub length: Option<Duration>,
    /// A shorter length, and the uptime from which it holds. A wait that began before that is judged by the earlier one.
    shorter: Option<(Duration, Duration)>,
    /// The logs that hold up its renewal while they wait.
    waits: Vec<Arc<Mutex<DiskWait>>>,
}

impl Lease {
    pub fn since(ran_at: Duration) -> Self {
        Self { ran_at, length: None, shorter: None, waits: Vec::new() }
    }

    pub fn depend_on(&mut self, wait: Arc<Mutex<DiskWait>>) {
        self.waits.push(wait);
    }

    pub fn hold(&mut self, length: Duration, now: Duration) {
        match (self.length, self.shorter) {
            (None, _) => self.length = Some(length),
            (Some(held), None) | (_, Some((held, _))) if held <= length => {}
            _ => self.shorter = Some((length, now)),
        }
    }

    /// Whether it is held, and nothing has renewed it lately.
    pub fn wants_probe(&self, now: Duration) -> bool {
        self.length.is_some() && now.saturating_sub(self.ran_at) >= PROBE_AFTER
    }

    /// A lease that has lapsed stays so.
    pub fn release(&mut self, now: Duration) {
        if self.check(now).is_ok() {
            (self.length, self.shorter) = (None, None);
        }
    }

    pub fn check(&self, now: Duration) -> Result<()> {
        for (lease, from) in self.length.map(|it| (it, self.ran_at)).into_iter().chain(self.shorter)
        {
            let paused = now.saturating_sub(self.ran_at.max(from));
            if paused > lease {
                return Err(Error::LeaseLapsed { paused, lease });
            }
        }
        Ok(())
    }

    pub fn renew(&mut self, now: Duration) -> Result<()> {
        self.check(now)?;
        let waits = self.waits.iter().filter_map(|wait| wait.lock().since);
        self.ran_at = waits.fold(now, Duration::min);
        Ok(())
    }
}

/// Since when a log has waited for its disk without an answer. A log that has stopped waits for ever.
#[derive(Debug, Default)]
pub(crate) struct DiskWait {
    since: Option<Duration>,
    submitted: Ticket,
    durable: Ticket,
    has_stopped: bool,
}

impl DiskWait {
    pub fn is_waiting(&self) -> bool {
        self.since.is_some()
    }

    pub fn note_submitted(&mut self, ticket: Ticket, now: impl FnOnce() -> Duration) {
        self.submitted = self.submitted.max(ticket);
        if self.submitted > self.durable {
            self.since.get_or_insert_with(now);
        }
    }

    pub fn note_durable(&mut self, ticket: Ticket, now: Duration) {
        self.durable = ticket;
        self.note_answer(now);
    }

    /// A disk that refuses a write for lack of space has answered too.
    pub fn note_answer(&mut self, now: Duration) {
        if !self.has_stopped {
            self.since = (self.submitted > self.durable).then_some(now);
        }
    }

    pub fn note_stopped(&mut self, now: Duration) {
        self.has_stopped = true;
        self.since.get_or_insert(now);
    }
}
