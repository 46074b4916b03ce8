//! Identifies this machine and its runtime directory, so that a disk knows when it has come from another.
//!
//! To take one machine for two only delays the operator's word by five minutes. To take two for one skips that
//! wait, so whatever is in doubt counts as unknown.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use rustix::time::{ClockId, clock_gettime};
use tidemark_replica::Host;

use crate::config::{Config, is_default_runtime_dir};

const MACHINE_ID: &str = "/etc/machine-id";
/// These tell apart the clones of an image that has a machine id. Only root can read the second.
const MORE_SIGNS: [&str; 2] = ["/proc/sys/kernel/hostname", "/sys/class/dmi/id/product_uuid"];
const INTERFACES: &str = "/sys/class/net";
const OVERLAYFS_MAGIC: rustix::fs::FsWord = 0x794c_7630;

pub(crate) fn identify(config: &Config) -> Host {
    let dir = config.runtime_dir.as_path();
    // A log that opens in one of the default directories removes its file from all the others.
    let shared = dir.parent().filter(|_| is_default_runtime_dir(&config.data_dir, dir));
    Host {
        machine: machine(),
        runtime_dir: hash(shared.unwrap_or(dir).as_os_str().as_bytes()),
        booted_at: booted_at(),
    }
}

fn booted_at() -> Option<u64> {
    let [now, uptime] = [ClockId::Realtime, ClockId::Boottime].map(clock_gettime);
    u64::try_from(now.tv_sec - uptime.tv_sec).ok()
}

/// The addresses of the network cards, which any user can read. Bridges and the like have no device, and come and go.
fn card_addresses() -> BTreeSet<Vec<u8>> {
    let interfaces = fs::read_dir(INTERFACES).into_iter().flatten().flatten().map(|it| it.path());
    let cards = interfaces.filter(|it| it.join("device").exists());
    cards.flat_map(|it| fs::read(it.join("address"))).collect()
}

fn machine() -> Option<u64> {
    // A file of a container's image is the same on every machine.
    if rustix::fs::statfs(MACHINE_ID).ok()?.f_type == OVERLAYFS_MAGIC {
        return None;
    }
    let mut signs = fs::read(MACHINE_ID).ok().filter(|id| id.trim_ascii().len() == 32)?;
    signs.extend(MORE_SIGNS.iter().flat_map(|path| fs::read(path).unwrap_or_default()));
    signs.extend(card_addresses().into_iter().flatten());
    Some(hash(&signs))
}

pub(crate) fn hash(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}
