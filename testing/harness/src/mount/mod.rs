//! Mounts a [`FaultDisk`] with FUSE, so that an unchanged server runs on it, RocksDB included.
//!
//! To cut a node's power, call [`Mount::hang`], kill the process, call [`Mount::fail_waiting`],
//! reap the process, and call [`Mount::power_cycle`]. In that order no fsync completes after the
//! cut, and the process never sees an error that it could act on.

mod blob_events;
mod filesystem;
mod gate;
mod inodes;

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{BackgroundSession, Config, MountOption};
use rustix::mount::{UnmountFlags, unmount};
use tidemark_disk::FaultDisk;

pub use self::blob_events::BlobEvent;
use self::blob_events::BlobEventCounts;
use self::filesystem::DiskFilesystem;
pub use self::gate::{Access, Breakpoint};
use self::gate::{Gate, GateState};

/// An fsync occupies one FUSE thread while it sleeps, and a node has a few under way at once.
const THREADS: usize = 4;

/// One node's disk. Dropping it unmounts it, and its files are gone.
pub struct Mount {
    path: PathBuf,
    disk: FaultDisk,
    gate: Arc<Gate>,
    blob_events: Arc<BlobEventCounts>,
    session: Option<BackgroundSession>,
}

impl Mount {
    /// Mounts an empty disk on an existing directory.
    pub fn new(path: &Path, seed: u64) -> io::Result<Self> {
        Self::of(path, FaultDisk::new(seed))
    }

    /// Mounts a disk as it is, such as the fork of another.
    pub fn of(path: &Path, disk: FaultDisk) -> io::Result<Self> {
        let path = path.to_owned();
        let mut mount =
            Self { path, disk, gate: Arc::default(), blob_events: Arc::default(), session: None };
        mount.attach()?;
        Ok(mount)
    }

    /// Finds out whether this machine lets us mount, and if not, why.
    pub fn probe() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        Self::new(dir.path(), 0).map(drop)
    }

    /// Returns the disk, so that it can be made to fill up, fail or ignore fsyncs. Change its files
    /// only through the mount.
    pub fn disk(&self) -> &FaultDisk {
        &self.disk
    }

    /// Makes the sector at `offset` unreadable, in the `file` that has this path under the mount.
    pub fn spoil_sector(&self, file: &Path, offset: u64) -> io::Result<()> {
        let inside = file.strip_prefix(&self.path).map_err(io::Error::other)?;
        self.disk.spoil_sector(&Path::new("/").join(inside), offset)
    }

    /// Returns how often an event has happened on this disk, across power cuts.
    pub fn count(&self, event: BlobEvent) -> u64 {
        self.blob_events.count(event)
    }

    /// Sets how long each fsync takes.
    pub fn set_sync_time(&self, sync_time: Duration) {
        self.gate.set_sync_time(sync_time);
    }

    /// Makes every operation wait. A process cannot die while one of its own does.
    pub fn hang(&self) {
        self.gate.set_state(GateState::Hung);
    }

    /// Hangs the disk at a chosen operation.
    pub fn set_breakpoint(&self, breakpoint: Breakpoint) {
        self.gate.set_breakpoint(breakpoint);
    }

    /// Whether operations are waiting, or would.
    pub fn is_hung(&self) -> bool {
        self.gate.state() == GateState::Hung
    }

    /// Fails, without effect, the operations that are waiting and all later ones.
    pub fn fail_waiting(&self) {
        self.gate.set_state(GateState::Dead);
    }

    /// Lets operations through again, and takes away the breakpoint.
    pub fn release(&self) {
        self.gate.set_state(GateState::Open);
    }

    /// Loses what was not synced, and mounts what is left afresh. Nothing may be using it.
    pub fn power_cycle(&mut self) -> io::Result<()> {
        self.abort_connection();
        self.remount()
    }

    fn remount(&mut self) -> io::Result<()> {
        self.detach()?;
        self.disk.power_loss();
        // The old gate stays dead, for any copy of the old mount.
        self.gate = Arc::new(self.gate.successor());
        self.attach()
    }

    fn attach(&mut self) -> io::Result<()> {
        let mut config = Config::default();
        config.mount_options = vec![MountOption::FSName("tidemark-harness".to_owned())];
        config.n_threads = Some(THREADS);
        let filesystem =
            DiskFilesystem::new(self.disk.clone(), self.gate.clone(), self.blob_events.clone());
        self.session = Some(fuser::spawn_mount(filesystem, &self.path, &config)?);
        Ok(())
    }

    /// A new mount namespace copies every mount, and a copy keeps the FUSE connection alive after we
    /// have unmounted ours. This ends it for all copies, if we have the privileges.
    fn abort_connection(&self) {
        self.fail_waiting();
        if self.session.is_some() {
            let _ = unmount(&self.path, UnmountFlags::FORCE | UnmountFlags::DETACH);
        }
    }

    fn detach(&mut self) -> io::Result<()> {
        self.fail_waiting();
        match self.session.take().map_or(Ok(()), BackgroundSession::umount_and_join) {
            // Only a copy is left, and nothing passes its gate.
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy && self.is_unmounted() => {
                Ok(())
            }
            result => result,
        }
    }

    fn is_unmounted(&self) -> bool {
        let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
        device(&self.path).is_some_and(|own| self.path.parent().and_then(device) == Some(own))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.abort_connection();
        let _ = self.detach();
    }
}

/// Unmounts what a runner that was killed left on `path`, if anything.
pub fn clear_stale(path: &Path) {
    let dead = |error: io::Error| error.kind() == io::ErrorKind::NotConnected;
    if std::fs::read_dir(path).is_err_and(dead) {
        let _ = unmount(path, UnmountFlags::DETACH);
    }
}

/// Returns whether FUSE is available for a test of `what`, as [`can_run`] does.
pub fn can_mount(what: &str) -> bool {
    can_run(what, Mount::probe().map_err(|error| format!("FUSE cannot be mounted here: {error}")))
}

/// Returns whether a probe has found that this machine allows a test of `what`.
///
/// If it does not, this says so directly on standard error, since the test harness hides the output
/// of a test that passes. It also appends a line to the file `$TESTS_NOT_RUN`, which `make test`
/// prints at its end.
pub fn can_run(what: &str, probe: Result<(), String>) -> bool {
    let Err(reason) = probe else { return true };
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let line = format!("NOT RUN: {what} ({test}): {reason}\n");
    let _ = write!(io::stderr(), "\n{line}");
    if let Some(path) = std::env::var_os("TESTS_NOT_RUN") {
        let list = std::fs::File::options().create(true).append(true).open(path);
        list.and_then(|mut it| it.write_all(line.as_bytes())).expect("the list can be written");
    }
    false
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    /// This runs the next test in an environment where the probe has no directory to mount on.
    #[test]
    fn a_test_that_cannot_mount_passes_but_is_listed() -> io::Result<()> {
        let (dir, test) = (tempfile::tempdir()?, "a_power_cut_keeps_what_was_synced");
        let list = dir.path().join("not-run");
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(test).env("TMPDIR", dir.path().join("none")).env("TESTS_NOT_RUN", &list);
        let output = command.output()?;
        assert!(output.status.success(), "{output:?}");
        for said in [fs::read_to_string(list)?, String::from_utf8_lossy(&output.stderr).into()] {
            assert!(said.contains("NOT RUN") && said.contains(test), "{said}");
        }
        Ok(())
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_can_take_the_rest() -> io::Result<()> {
        if !can_mount("a power cut") {
            return Ok(());
        }
        let dir = tempfile::tempdir()?;
        let (kept, exposed) = (dir.path().join("kept"), dir.path().join("exposed"));
        let mut losses = 0;
        for seed in 0..10 {
            let mut mount = Mount::new(dir.path(), seed)?;
            fs::write(&exposed, "synced")?;
            File::open(&exposed)?.sync_all()?;
            fs::hard_link(&exposed, &kept)?;
            fs::remove_file(&exposed)?;
            File::open(dir.path())?.sync_all()?;
            fs::write(&exposed, "not synced")?;
            let identity = |file: fs::Metadata| (file.ino(), file.created().ok());
            let before = identity(fs::metadata(&kept)?);

            mount.power_cycle()?;
            assert_eq!(fs::read_to_string(&kept)?, "synced");
            assert_eq!(identity(fs::metadata(&kept)?), before);
            losses += usize::from(!fs::read(&exposed).is_ok_and(|left| left == b"not synced"));
        }
        assert!(losses > 0);
        Ok(())
    }

    #[test]
    fn a_power_cut_does_not_wait_for_a_copy_of_the_mount_in_another_namespace() -> io::Result<()> {
        beside_a_copy_of_the_mount(Mount::power_cycle)
    }

    #[test]
    fn a_power_cut_outlasts_such_a_copy_without_the_privilege_to_abort_it() -> io::Result<()> {
        beside_a_copy_of_the_mount(Mount::remount)
    }

    fn beside_a_copy_of_the_mount(cut_power: fn(&mut Mount) -> io::Result<()>) -> io::Result<()> {
        if !can_mount("a power cut") {
            return Ok(());
        }
        let dir = tempfile::tempdir()?;
        let mut mount = Mount::new(dir.path(), 0)?;
        let mut bystander = Command::new("unshare");
        bystander.args(["--mount", "sh", "-c", "echo ready; cat"]);
        let mut bystander = bystander.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        // Without the privilege to make a namespace it exits, and this is an ordinary power cut.
        let _ = bystander.stdout.take().expect("it was piped").read(&mut [0; 16])?;

        let outcome = cut_power(&mut mount).and_then(|()| fs::write(dir.path().join("new"), ""));
        // This closes its input, which ends it.
        bystander.wait()?;
        outcome
    }
}
