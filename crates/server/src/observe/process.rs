//! The metrics of the process, under the names that Prometheus's own libraries give them.

use std::time::UNIX_EPOCH;
use std::{fmt, fs};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

/// Reads them at each scrape. Those that need `/proc` are left out where there is none.
#[derive(Clone, Copy, Debug)]
pub(super) struct Process {
    started_at_second: u64,
}

impl Process {
    pub fn starting_now() -> Self {
        Self { started_at_second: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() }
    }
}

impl Collector for Process {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        encoder
            .encode_descriptor(
                "cpu_seconds",
                "CPU time in the process and the kernel.",
                None,
                MetricType::Counter,
            )?
            .encode_counter::<NoLabelSet, _, u64>(
                &(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9),
                None,
            )?;
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let field = |name: &str| {
            let rest = status.lines().find_map(|line| line.strip_prefix(name))?;
            rest.split_whitespace().next()?.parse::<u64>().ok()
        };
        for (name, help, value) in [
            ("resident_memory_bytes", "Resident memory.", field("VmRSS:").map(|kib| kib << 10)),
            ("virtual_memory_bytes", "Virtual memory.", field("VmSize:").map(|kib| kib << 10)),
            ("threads", "Threads.", field("Threads:")),
            (
                "open_fds",
                "Open files and sockets.",
                fs::read_dir("/proc/self/fd").ok().map(|all| all.count() as u64),
            ),
            (
                "max_fds",
                "The limit on open files and sockets.",
                getrlimit(Resource::Nofile).current,
            ),
            (
                "start_time_seconds",
                "When the node started, in Unix time.",
                Some(self.started_at_second),
            ),
        ] {
            if let Some(value) = value {
                encoder
                    .encode_descriptor(name, help, None, MetricType::Gauge)?
                    .encode_gauge(&value)?;
            }
        }
        Ok(())
    }
}
