//! The two ways of offering entries: on a schedule, and flat out.

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::contender::Running;
use super::traffic::Traffic;

/// Flat out, this much is on its way at any time.
const APPENDS_IN_FLIGHT: usize = 128;
const APPEND_BYTES: usize = 256 << 10;

/// Microseconds from when each entry was due to when it was acknowledged.
#[derive(Default)]
pub struct Timing {
    micros: Vec<u32>,
    flushes: u64,
}

impl Timing {
    pub fn merge(mut self, other: Self) -> Self {
        self.micros.extend(other.micros);
        self.micros.sort_unstable();
        self.flushes += other.flushes;
        self
    }

    pub fn at(&self, quantile: f64) -> u32 {
        self.micros[((self.micros.len() - 1) as f64 * quantile) as usize]
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.at(quantile));
        let flushes = self.flushes as f64 / self.micros.len() as f64;
        write!(f, "{p50} {p99} {p999} {max} {flushes:.3}")
    }
}

pub const TIMING_COLUMNS: &str = "p50 p99 p99.9 max (µs), flushes/entry";

/// Open loop: entries are due evenly, whatever the answers do. `go_on` is asked as they are.
pub fn paced(
    running: &mut Running,
    traffic: &Traffic,
    rate: u64,
    mut go_on: impl FnMut(&mut Running, Duration) -> Result<bool>,
) -> Result<Timing> {
    let (first, flushes, start) = (running.last + 1, running.flushes(), Instant::now());
    let steps_before = running.progress.steps.lock().len();
    let due = |index: u64| start + Duration::from_nanos((index - first) * 1_000_000_000 / rate);
    while go_on(running, due(running.last + 1) - start)? {
        let entry = traffic.entry(running.last + 1);
        // Sleeping is too coarse for 25 µs, and its lateness would count against everyone.
        while Instant::now() < due(entry.index.0) {
            std::hint::spin_loop();
        }
        running.submit(vec![entry])?;
    }
    wait_for(running, running.last)?;
    let mut micros = Vec::new();
    for &(last, at) in &running.progress.steps.lock()[steps_before..] {
        let acknowledged = first + micros.len() as u64..=last;
        micros.extend(acknowledged.map(|index| (at - due(index)).as_micros() as u32));
    }
    Ok(Timing::default().merge(Timing { micros, flushes: running.flushes() - flushes }))
}

/// Appends until `go_on` says no to the entries and bytes so far, and returns those.
pub fn flat_out(
    running: &mut Running,
    traffic: &Traffic,
    go_on: impl Fn(u64, u64) -> bool,
) -> Result<(u64, u64)> {
    let (before, mut bytes, mut in_flight) = (running.last, 0, VecDeque::new());
    while go_on(running.last - before, bytes) {
        let (mut entries, mut len) = (Vec::new(), 0);
        while len < APPEND_BYTES {
            entries.push(traffic.entry(running.last + 1 + entries.len() as u64));
            len += entries[entries.len() - 1].payload.len();
        }
        running.submit(entries)?;
        bytes += len as u64;
        in_flight.push_back(running.last);
        if in_flight.len() == APPENDS_IN_FLIGHT {
            wait_for(running, in_flight.pop_front().unwrap_or_default())?;
        }
    }
    wait_for(running, running.last)?;
    Ok((running.last - before, bytes))
}

fn wait_for(running: &Running, index: u64) -> Result<()> {
    while running.progress.last()? < index {
        std::thread::sleep(Duration::from_micros(100));
    }
    Ok(())
}
