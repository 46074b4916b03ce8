//! A memory limit that counts the page cache, so that a small state can stand for a huge one.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

const ADVICE: &str = "run as root, or name a delegated memory cgroup with --cgroup";

/// A cgroup of our own. Drop it after its processes have ended.
pub(super) struct Cgroup(PathBuf);

impl Cgroup {
    /// Made below this process's own cgroup by default, so that any limit on that still holds.
    pub(super) fn new(parent: Option<&Path>, name: &str, limit_bytes: u64) -> Result<Self> {
        let parent = parent.map_or_else(own_cgroup, |parent| Ok(parent.into()))?;
        let dir = parent.join(format!("tidemark-{}-{name}", std::process::id()));
        let context = || format!("cannot limit memory under {}: {ADVICE}", parent.display());
        fs::create_dir(&dir).with_context(context)?;
        let cgroup = Self(dir);
        let version_1 = cgroup.0.join("memory.limit_in_bytes");
        let limit = if version_1.exists() { version_1 } else { cgroup.0.join("memory.max") };
        fs::write(limit, limit_bytes.to_string()).with_context(context)?;
        Ok(cgroup)
    }

    pub(super) fn admit(&self, pid: u32) -> Result<()> {
        fs::write(self.0.join("cgroup.procs"), pid.to_string()).context(ADVICE)
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_dir(&self.0) {
            eprintln!("cannot remove {}: {error}", self.0.display());
        }
    }
}

fn own_cgroup() -> Result<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup")?;
    let under = |mark: &str, root: &str| {
        let path = memberships.lines().find_map(|line| line.split_once(mark))?.1;
        Some(Path::new(root).join(path))
    };
    let version_1 = under(":memory:/", "/sys/fs/cgroup/memory");
    version_1.or_else(|| under("::/", "/sys/fs/cgroup")).context(ADVICE)
}
