//! Chooses a node's memory limit, so that it fits the container or the service that the node runs in.

use std::fs;

use bytesize::{ByteSize, GIB, MIB};

use super::ConfigError;

const DEFAULT_BYTES: u64 = 2 * GIB;
/// The program, its threads and the smallest queues take about 100 MiB whatever the limit. Under load, a
/// node took 231% of a limit of 64 MiB, 120% of 128 MiB, and under 90% of this one.
const LIMIT_BYTES_MIN: u64 = 256 * MIB;

/// The most memory that a node takes.
#[derive(Debug)]
pub(super) struct Limit {
    pub bytes: u64,
    /// What a default limit may grow to, for the filters and indexes of a large state.
    pub grown_bytes_max: u64,
    /// What to tell an operator who has chosen more than the process may have.
    pub warning: Option<String>,
}

impl Limit {
    /// `given` is `--memory-limit`, and `cgroup_bytes` is what the kernel allows of the `machine_bytes`.
    pub fn choose(
        given: Option<ByteSize>,
        cgroup_bytes: Option<u64>,
        machine_bytes: u64,
    ) -> Result<Self, ConfigError> {
        let allowed = ByteSize(cgroup_bytes.unwrap_or(u64::MAX));
        match given {
            Some(given) if given.as_u64() < LIMIT_BYTES_MIN => Err(ConfigError(
                "--memory-limit must be at least 256MiB, because a node cannot keep a smaller one"
                    .to_owned(),
            )),
            Some(given) => {
                let warning = (given > allowed).then(|| format!(
                    "--memory-limit is {given}, but this process's cgroup allows only {allowed}, so \
                     the kernel may kill it. Lower the one, or raise the other"
                ));
                Ok(Self { bytes: given.as_u64(), grown_bytes_max: given.as_u64(), warning })
            }
            None if allowed.as_u64() < LIMIT_BYTES_MIN => Err(ConfigError(format!(
                "this process's cgroup allows {allowed}, and the least --memory-limit is 256MiB: \
                 give its container or service more memory"
            ))),
            None => {
                // The cgroup is also charged for the page cache and for the sockets' buffers.
                let bytes = (allowed.as_u64() / 4 * 3).clamp(LIMIT_BYTES_MIN, DEFAULT_BYTES);
                // A state that needs more also needs most of the machine for its page cache.
                let grown_bytes_max = bytes.max(allowed.as_u64().min(machine_bytes) / 4);
                Ok(Self { bytes, grown_bytes_max, warning: None })
            }
        }
    }
}

/// Half of what the machine and the cgroup have beyond the node's limit. The tables and other programs need some too.
pub(super) fn page_cache_bytes(
    limit_bytes: u64,
    cgroup_bytes: Option<u64>,
    machine_bytes: u64,
) -> u64 {
    cgroup_bytes.unwrap_or(u64::MAX).min(machine_bytes).saturating_sub(limit_bytes) / 2
}

/// The machine's memory, or 0 if that is unknown.
pub(super) fn machine_bytes() -> u64 {
    let info = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let line = info.lines().find_map(|line| line.strip_prefix("MemTotal:")).unwrap_or_default();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap_or(0) << 10
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_fits_the_cgroup() {
        let default_mib =
            |cgroup_mib| Limit::choose(None, Some(cgroup_mib * MIB), 0).unwrap().bytes / MIB;
        assert_eq!([256, 384, 2048, 8192].map(default_mib), [256, 288, 1536, 2048]);
        assert_eq!(Limit::choose(None, None, 0).unwrap().bytes, 2 * GIB);
        let refusal = Limit::choose(None, Some(255 * MIB), 0).unwrap_err();
        assert!(refusal.to_string().contains("--memory-limit"));
    }

    #[test]
    fn only_a_default_grows_and_only_to_a_quarter_of_the_machine_or_the_cgroup() {
        let grown_gib = |given: Option<u64>, cgroup: Option<u64>, machine: u64| {
            let (given, cgroup) = (given.map(ByteSize::gib), cgroup.map(|it| it * GIB));
            Limit::choose(given, cgroup, machine * GIB).unwrap().grown_bytes_max / GIB
        };
        assert_eq!([4, 16, 64].map(|machine| grown_gib(None, None, machine)), [2, 4, 16]);
        assert_eq!(grown_gib(None, Some(16), 64), 4);
        assert_eq!(grown_gib(Some(3), None, 64), 3);
    }

    #[test]
    fn values_get_half_of_the_memory_that_is_left() {
        assert_eq!(
            [None, Some(16), Some(3)].map(|cgroup| page_cache_bytes(4, cgroup, 64)),
            [30, 6, 0]
        );
    }

    #[test]
    fn a_given_limit_above_the_cgroups_is_kept_and_warned_of() {
        let within =
            |cgroup_bytes| Limit::choose(Some(ByteSize(GIB)), Some(cgroup_bytes), 0).unwrap();
        assert_eq!(within(GIB).warning, None);
        let Limit { bytes, warning, .. } = within(GIB / 2);
        assert!(bytes == GIB && warning.unwrap().contains("--memory-limit"));
    }
}
