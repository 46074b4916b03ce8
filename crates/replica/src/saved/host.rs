//! Which runtime directory, on which machine, has last confirmed a disk.

use serde::{Deserialize, Serialize};

/// Where a process runs, as far as that decides which runtime directory it finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// Identifies the machine across its reboots, if anything does.
    pub machine: Option<u64>,
    /// Identifies the runtime directory among those of that machine.
    pub runtime_dir: u64,
    /// When the machine booted, in seconds since 1970, if that is known.
    #[serde(skip)]
    pub booted_at: Option<u64>,
}

/// One boot of a [`Host`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostBoot {
    pub host: Host,
    /// Zero if it is unknown.
    pub boot: u64,
    /// A time at which that boot still lasted, in seconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ran_at: Option<u64>,
}

impl HostBoot {
    /// Whether `other`, which runs now, is known to have the same runtime directory on the same machine.
    ///
    /// Two clones of an image share every id. But one machine cannot have booted again while its last boot
    /// lasted. If the twin counted as the same, a moved disk would be confirmed while its original still is.
    pub fn is_same_host(self, other: Self) -> bool {
        let is_same_boot = self.boot != 0 && self.boot == other.boot;
        let do_boots_overlap =
            self.ran_at.zip(other.host.booted_at).is_some_and(|(ran, booted)| booted < ran);
        let is_same_machine = self.host.machine.is_some()
            && self.host.machine == other.host.machine
            && !do_boots_overlap;
        (is_same_boot || is_same_machine) && self.host.runtime_dir == other.host.runtime_dir
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(machine: Option<u64>, boot: u64, runtime_dir: u64) -> HostBoot {
        HostBoot {
            host: Host { machine, runtime_dir, booted_at: Some(100 * boot) },
            boot,
            ran_at: None,
        }
    }

    #[test]
    fn a_machine_that_booted_while_the_disk_ran_is_another_whatever_its_ids() {
        let ran_until = |time| HostBoot { ran_at: Some(time), ..on(Some(1), 1, 1) };
        assert!(ran_until(190).is_same_host(on(Some(1), 2, 1)), "a reboot");
        assert!(ran_until(210).is_same_host(on(Some(1), 1, 1)), "the same boot");
        assert!(!ran_until(210).is_same_host(on(Some(1), 2, 1)));
    }

    #[test]
    fn what_is_unknown_matches_nothing() {
        assert!(on(Some(1), 1, 1).is_same_host(on(Some(1), 2, 1)), "a reboot");
        assert!(on(None, 1, 1).is_same_host(on(None, 1, 1)), "a new container");
        assert!(!on(Some(1), 1, 1).is_same_host(on(Some(1), 1, 2)), "another runtime directory");
        assert!(!on(Some(1), 1, 1).is_same_host(on(Some(2), 2, 1)));
        assert!(!on(None, 1, 1).is_same_host(on(None, 2, 1)));
        assert!(!on(None, 0, 1).is_same_host(on(None, 0, 1)));
    }
}
