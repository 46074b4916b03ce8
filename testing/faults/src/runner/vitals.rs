//! Puts the runner's own condition on the timeline, so that a reader can tell a starved runner from
//! a faulty cluster. Nothing here judges or excuses anything.

use std::time::{Duration, Instant};

use tidemark_harness::runtime::network_runtime;
use tokio::task::JoinSet;

use super::harness::Harness;
use crate::load::Errors;
use crate::run::Timeline;

/// A timer among the proxies fires this often, and is noted if it is as much too late.
const PERIOD: Duration = Duration::from_millis(100);

pub(super) struct Vitals {
    errors_noted: Errors,
    _timer: JoinSet<()>,
}

impl Vitals {
    pub fn start(timeline: &Timeline) -> Self {
        let (timeline, mut timer) = (timeline.clone(), JoinSet::new());
        let note_stalls = async move {
            loop {
                let due = Instant::now() + PERIOD;
                tokio::time::sleep(PERIOD).await;
                let late = due.elapsed();
                if late > PERIOD {
                    timeline.note(format!("    the runner's proxies stood still for {late:.0?}"));
                }
            }
        };
        timer.spawn_on(note_stalls, network_runtime().handle());
        Self { errors_noted: Errors::new(), _timer: timer }
    }
}

impl Harness {
    /// Notes the errors that clients have got since the last call, and the size of the disks.
    pub fn note_vitals(&mut self) {
        let errors = self.run.load.errors();
        for (message, count) in &errors {
            let new = count - self.vitals.errors_noted.get(message).unwrap_or(&0);
            if new > 0 {
                self.run.timeline.note(format!("    {new} more calls failed with: {message}"));
            }
        }
        self.vitals.errors_noted = errors;
        if self.is_mounted() {
            let bytes: u64 = self.machines.mounts.iter().map(|it| it.disk().used_bytes()).sum();
            self.run.timeline.note(format!("    the disks hold {} MiB in memory", bytes >> 20));
        }
    }
}
