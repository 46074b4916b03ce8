//! Limits that the kernel enforces on a node. Both versions of cgroups are supported.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{major, minor};

const ADVICE: &str = "run as root, or name a delegated cgroup with --cgroup";

/// A cgroup of our own. Drop it after its processes have ended.
///
/// Without a `parent`, it is made below this process's own cgroup, whose limits so still hold.
pub struct Cgroup(PathBuf);

impl Cgroup {
    /// Limits memory, including the page cache, so that a small state can stand for a huge one.
    pub fn limiting_memory(parent: Option<&Path>, bytes: u64) -> Result<Self> {
        let bytes = bytes.to_string();
        Self::new(parent, "memory", [("memory.limit_in_bytes", &bytes), ("memory.max", &bytes)])
    }

    /// Allows this many write operations a second to the disk that holds `dir`.
    pub fn limiting_writes(parent: Option<&Path>, dir: &Path, writes: u64) -> Result<Self> {
        let device = fs::metadata(dir)?.dev();
        let mut device =
            PathBuf::from(format!("/sys/dev/block/{}:{}", major(device), minor(device)));
        if device.join("partition").exists() {
            device.push("..");
        }
        let disk = fs::read_to_string(device.join("dev")).context("--data-dir is not on a disk")?;
        let disk = disk.trim();
        let (old, new) = (format!("{disk} {writes}"), format!("{disk} wiops={writes}"));
        Self::new(parent, "blkio", [("blkio.throttle.write_iops_device", &old), ("io.max", &new)])
    }

    /// Allows the time of this many cores. It is granted every 10 ms, so that a process which runs
    /// out is slow, and does not look frozen.
    pub fn limiting_cpu(parent: Option<&Path>, cores: f64) -> Result<Self> {
        const PERIOD_US: f64 = 10_000.0;
        let quota_us = (cores * PERIOD_US).round().max(1000.0);
        let (old, new) = (PERIOD_US.to_string(), format!("{quota_us} {PERIOD_US}"));
        let cgroup = Self::new(parent, "cpu", [("cpu.cfs_period_us", &old), ("cpu.max", &new)])?;
        let old_quota = cgroup.0.join("cpu.cfs_quota_us");
        if old_quota.exists() {
            fs::write(old_quota, quota_us.to_string()).context(ADVICE)?;
        }
        Ok(cgroup)
    }

    /// Moves a process into this cgroup.
    pub fn admit(&self, pid: u32) -> Result<()> {
        fs::write(self.0.join("cgroup.procs"), pid.to_string()).context(ADVICE)
    }

    /// Moves this process into a cgroup that limits memory, until the result is dropped. The
    /// processes that it starts meanwhile begin there too.
    pub fn enter(&self) -> Result<Inside> {
        let inside = Inside { outside: own_cgroup("memory")? };
        self.admit(std::process::id())?;
        Ok(inside)
    }

    /// Drops the clean pages, directory entries and inodes that its processes have brought into the
    /// kernel's caches, unless they are in use.
    pub fn reclaim_memory(&self) -> Result<()> {
        let old = self.0.join("memory.force_empty");
        if old.exists() {
            return fs::write(old, "0").context(ADVICE);
        }
        // This reports that it has reclaimed less than it was asked to.
        match fs::write(self.0.join("memory.reclaim"), "1024G") {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            reclaimed => reclaimed.context(ADVICE),
        }
    }

    /// Makes the cgroup. `settings` holds a file name and its contents for each version of cgroups.
    fn new(parent: Option<&Path>, controller: &str, settings: [(&str, &str); 2]) -> Result<Self> {
        let parent = parent.map_or_else(|| own_cgroup(controller), |parent| Ok(parent.into()))?;
        let dir = parent.join(format!("tidemark-{:08x}", fastrand::u32(..)));
        let context = || format!("cannot limit {controller} under {}: {ADVICE}", parent.display());
        fs::create_dir(&dir).with_context(context)?;
        let cgroup = Self(dir);
        let offered = settings.iter().find(|(file, _)| cgroup.0.join(file).exists());
        let (file, contents) = offered.with_context(context)?;
        fs::write(cgroup.0.join(file), contents).with_context(context)?;
        Ok(cgroup)
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.0) {
            eprintln!("cannot remove {}: {error}", self.0.display());
        }
    }
}

/// Moves this process back to the cgroup that it came from, when it is dropped.
pub struct Inside {
    outside: PathBuf,
}

impl Drop for Inside {
    fn drop(&mut self) {
        let pid = std::process::id().to_string();
        if let Err(error) = fs::write(self.outside.join("cgroup.procs"), pid) {
            eprintln!("cannot return to {}: {error}", self.outside.display());
        }
    }
}

fn own_cgroup(controller: &str) -> Result<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    // Version 2 has one hierarchy, which has no name.
    let in_hierarchy = |name: &str| {
        let path = memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|it| it == name).then_some(path)
        })?;
        Some(Path::new("/sys/fs/cgroup").join(name).join(path))
    };
    in_hierarchy(controller).or_else(|| in_hierarchy("")).context(ADVICE)
}
