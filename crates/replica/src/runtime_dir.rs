//! Tells the operator why a start counts as a reboot although the machine may not have rebooted.
//! No decision depends on this.

use tidemark_log::{Found, Unvouched};

const EMPTIED: &str = "This node's runtime directory was emptied or changed while the machine stayed up, so this \
    start counts as one after a power cut. In a container, give --runtime-dir a tmpfs of the host";
const UNKNOWN_BOOT: &str = "This node cannot read /proc/sys/kernel/random/boot_id, so every start counts as \
    one after a power cut. Let it read that file";

/// What the operator should put right, if anything. `last_boot_id` is that of this disk's last start.
pub(crate) fn complaint(found: &Found, last_boot_id: u64) -> Option<&'static str> {
    match found.unvouched? {
        Unvouched::NoFile if found.boot_id == last_boot_id && found.copied.is_none() => {
            Some(EMPTIED)
        }
        Unvouched::UnknownBoot => Some(UNKNOWN_BOOT),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_log::{Config, FaultDisk, Log, Meta};

    use super::*;

    #[test]
    fn an_emptied_directory_is_told_from_a_restart_and_from_a_reboot() {
        let disk = FaultDisk::new(1);
        disk.mount_volatile("/run".as_ref()).unwrap();
        let examine = || Log::examine(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
        let first_boot = examine().boot_id;
        drop(examine().accept_stepped(Meta::default()).unwrap());
        assert_eq!(complaint(&examine(), first_boot), None);
        disk.delete("/run".as_ref()).unwrap();
        assert_eq!(complaint(&examine(), first_boot), Some(EMPTIED));
        disk.power_loss();
        assert_eq!(complaint(&examine(), first_boot), None);
        disk.hide_boot_id();
        assert_eq!(complaint(&examine(), first_boot), Some(UNKNOWN_BOOT));
    }
}
