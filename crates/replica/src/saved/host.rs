//! Which runtime directory, on which machine, has last confirmed a disk.

use serde::{Deserialize, Serialize};

/// Where a process runs, as far as that decides which runtime directory it finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// Identifies the machine across its reboots, if anything does.
    pub machine: Option<u64>,
    /// Identifies the runtime directory among those of that machine.
    pub runtime_dir: u64,
}

/// One boot of a [`Host`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostBoot {
    pub host: Host,
    /// Zero if it is unknown.
    pub boot: u64,
}

impl HostBoot {
    /// Whether both are known to be of one runtime directory on one machine.
    pub fn is_same_host(self, other: Self) -> bool {
        let is_same_boot = self.boot != 0 && self.boot == other.boot;
        let is_same_machine =
            self.host.machine.is_some() && self.host.machine == other.host.machine;
        (is_same_boot || is_same_machine) && self.host.runtime_dir == other.host.runtime_dir
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_unknown_matches_nothing() {
        let on =
            |machine, boot, runtime_dir| HostBoot { host: Host { machine, runtime_dir }, boot };
        assert!(on(Some(1), 1, 1).is_same_host(on(Some(1), 2, 1)), "a reboot");
        assert!(on(None, 1, 1).is_same_host(on(None, 1, 1)), "a new container");
        assert!(!on(Some(1), 1, 1).is_same_host(on(Some(1), 1, 2)), "another runtime directory");
        assert!(!on(Some(1), 1, 1).is_same_host(on(Some(2), 2, 1)));
        assert!(!on(None, 1, 1).is_same_host(on(None, 2, 1)));
        assert!(!on(None, 0, 1).is_same_host(on(None, 0, 1)));
    }
}
