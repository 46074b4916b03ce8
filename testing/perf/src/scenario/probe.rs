//! Times bare fsyncs beside a measurement, to show what the disk and the scheduler gave any program.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use tidemark_bench::Percentiles;

const PERIOD: Duration = Duration::from_millis(5);
const BLOCK: [u8; 4096] = [1; 4096];

/// Runs `task`, and meanwhile overwrites and syncs one block in `dir` every few milliseconds. Each
/// latency includes how late the thread woke.
pub(super) fn beside_probe<T>(
    dir: &Path,
    task: impl FnOnce() -> Result<T>,
) -> Result<(T, Percentiles)> {
    let (file, is_done) = (tempfile::tempfile_in(dir)?, AtomicBool::new(false));
    file.write_all_at(&BLOCK, 0)?;
    file.sync_all()?;
    std::thread::scope(|scope| {
        let prober = scope.spawn(|| probe(&file, &is_done));
        let outcome = task();
        is_done.store(true, Relaxed);
        Ok((outcome?, prober.join().expect("the probe does not panic")?))
    })
}

fn probe(file: &File, is_done: &AtomicBool) -> Result<Percentiles> {
    let mut latencies = Vec::new();
    while latencies.is_empty() || !is_done.load(Relaxed) {
        let due = Instant::now() + PERIOD;
        std::thread::sleep(PERIOD);
        file.write_all_at(&BLOCK, 0)?;
        file.sync_data()?;
        latencies.push(due.elapsed());
    }
    latencies.sort();
    let at = |share: f64| {
        latencies[((latencies.len() - 1) as f64 * share) as usize].as_secs_f64() * 1000.0
    };
    Ok(Percentiles { p50_ms: at(0.5), p99_ms: at(0.99), p999_ms: at(0.999), max_ms: at(1.0) })
}
