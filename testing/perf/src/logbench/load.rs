//! The two ways of offering entries: on a schedule, and as fast as possible.

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::contender::Running;
use super::traffic::Traffic;

/// At full speed, this many appends are in flight at any time.
const APPENDS_IN_FLIGHT: usize = 128;
const APPEND_BYTES: usize = 256 << 10;

/// Microseconds from when each entry was due to when it was acknowledged.
#[derive(Default)]
pub struct Timing {
    micros: Vec<u32>,
    syncs: u64,
}

impl Timing {
    pub fn merge(mut self, other: Self) -> Self {
        self.micros.extend(other.micros);
        self.micros.sort_unstable();
        self.syncs += other.syncs;
        self
    }

    pub fn at(&self, quantile: f64) -> u32 {
        self.micros[((self.micros.len() - 1) as f64 * quantile) as usize]
    }

    pub fn to_json(&self) -> serde_json::Value {
        serde_json::json!({
            "p50_us": self.at(0.5),
            "p99_us": self.at(0.99),
            "p999_us": self.at(0.999),
            "max_us": self.at(1.0),
            "fsyncs_per_entry": self.syncs as f64 / self.micros.len() as f64,
        })
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.at(quantile));
        let syncs = self.syncs as f64 / self.micros.len() as f64;
        write!(f, "{p50} {p99} {p999} {max} {syncs:.3}")
    }
}

pub const TIMING_COLUMNS: &str = "p50 p99 p99.9 max (µs), fsyncs/entry";

/// Offers entries at an even rate, whatever the log does, until `go_on` returns false.
pub fn paced(
    running: &mut Running,
    traffic: &Traffic,
    rate: u64,
    mut go_on: impl FnMut(&mut Running, Duration) -> Result<bool>,
) -> Result<Timing> {
    let (first, syncs, start) = (running.last + 1, running.syncs(), Instant::now());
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
    Ok(Timing::default().merge(Timing { micros, syncs: running.syncs() - syncs }))
}

/// Appends at full speed until `go_on` returns false for the entries and bytes so far, and returns
/// those two counts.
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
