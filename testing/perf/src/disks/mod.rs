//! Gives each node a disk of its own, as it has in production.
//!
//! An emulated disk is a real ext4 with its journal, on a loop device, on a file that a [`device`]
//! process serves from an [`image`] in memory. So the file system makes as many trips to the
//! device as it really would, and each trip takes a known time.
//!
//! Nothing outlives this process, however it ends. The mounts are in a namespace of its own, a
//! loop device is freed with its mount, and the device processes die with their parent.

pub mod device;
mod image;
mod packed_image;

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use nix::sched::{CloneFlags, unshare};
use rustix::fs::{OFlags, major, minor};
use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount,
};
use serde::Serialize;
use tidemark_cluster::{Process, command_that_dies_with_parent};

use crate::command::output_of;

const DEFAULT_BANDWIDTH: ByteSize = ByteSize::gb(2);
const BANDWIDTH_MIN: ByteSize = ByteSize::mb(1);

/// The disks on which the nodes keep their data.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct DiskSettings {
    /// The kind of disk under each node. All but `shared` need root, and keep the data in memory.
    #[arg(long = "disks", value_enum, default_value_t)]
    pub kind: DiskKind,
    /// The bytes a second that a `fast` or `network` disk writes, and reads [default: 2GB].
    #[arg(long = "disk-bandwidth", value_name = "SIZE")]
    pub bandwidth: Option<ByteSize>,
    /// Reads and writes share that bandwidth, as they do on a cloud's volumes.
    #[arg(long = "disk-half-duplex", requires = "bandwidth")]
    pub is_half_duplex: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DiskKind {
    /// All nodes share the disk of --data-dir.
    #[default]
    Shared,
    /// A tmpfs, on which an fsync costs nothing.
    Memory,
    /// Like a local SSD: a direct write of 32 KiB takes 0.15 to 0.2 ms.
    Fast,
    /// Like a network volume: the same write takes 0.7 ms.
    Network,
}

impl DiskKind {
    /// How long an emulated device holds a request. The way to it and back adds about 0.15 ms.
    fn delay(self) -> Option<Duration> {
        match self {
            Self::Shared | Self::Memory => None,
            Self::Fast => Some(Duration::from_micros(30)),
            Self::Network => Some(Duration::from_micros(500)),
        }
    }
}

impl DiskSettings {
    /// Checks the settings, and enters a new mount namespace if they need one. Call this before
    /// starting any thread, since only later threads are in the namespace.
    pub fn prepare_process(self) -> Result<()> {
        if let Some(bandwidth) = self.bandwidth {
            ensure!(self.kind.delay().is_some(), "--disk-bandwidth needs --disks fast or network");
            ensure!(bandwidth >= BANDWIDTH_MIN, "--disk-bandwidth must be at least 1MB");
        }
        if self.kind != DiskKind::Shared {
            unshare(CloneFlags::CLONE_NEWNS).context("a disk for each node needs root")?;
            mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        }
        Ok(())
    }

    /// Makes these directories, and mounts an empty disk on each. An emulated one also serves the [old files](old_files_of) of
    /// the `computed` state.
    pub fn mount(self, dirs: &[PathBuf], computed: Option<&Path>) -> Result<Disks> {
        dirs.iter().try_for_each(fs::create_dir_all)?;
        let mut disks = Disks::default();
        if let Some(delay) = self.kind.delay() {
            // All devices start before any ext4 is mounted, so that none holds a copy of one.
            for dir in dirs {
                disks.start_device(dir, delay, self, computed)?;
            }
            let inodes = if computed.is_some() { 600_000 } else { 50_000 };
            dirs.iter().try_for_each(|dir| disks.mount_ext4(dir, inodes))?;
            disks.direct_write = Some(time_direct_write(&dirs[0])?);
        } else if self.kind == DiskKind::Memory {
            for dir in dirs {
                mount("tmpfs", dir, "tmpfs", MountFlags::empty(), c"mode=755")?;
                disks.mounts.push(dir.clone());
            }
        }
        Ok(disks)
    }
}

/// Mounted disks. Dropping them unmounts them, and their data is gone.
#[derive(Default)]
pub struct Disks {
    /// The median time of a direct write of 32 KiB to an idle disk, if the disks are emulated.
    pub direct_write: Option<Duration>,
    mounts: Vec<PathBuf>,
    devices: Vec<Process>,
}

impl Disks {
    fn start_device(
        &mut self,
        dir: &Path,
        delay: Duration,
        settings: DiskSettings,
        computed: Option<&Path>,
    ) -> Result<()> {
        let bandwidth = settings.bandwidth.unwrap_or(DEFAULT_BANDWIDTH);
        let file = device_file(dir);
        File::create(&file)?;
        let mut command = command_that_dies_with_parent(std::env::current_exe()?);
        command.arg("device").arg(&file);
        command.args([delay.as_micros().to_string(), bandwidth.as_u64().to_string()]);
        command.args(settings.is_half_duplex.then_some("--half-duplex"));
        if let Some(state) = computed {
            let old_files = old_files_of(dir);
            fs::create_dir(&old_files)?;
            command.arg("--computed").arg(state).arg("--old-files").arg(&old_files);
            self.mounts.push(old_files);
        }
        let (process, output) = Process::spawn_piped(command)?;
        self.devices.push(process);
        self.mounts.push(file);
        let line = BufReader::new(output).lines().next().transpose()?;
        ensure!(line.as_deref() == Some(device::READY), "an emulated disk did not start");
        Ok(())
    }

    fn mount_ext4(&mut self, dir: &Path, inodes: u32) -> Result<()> {
        let file = device_file(dir);
        // The inode tables are written now, and not in the background of a measurement.
        let format = format!(
            "-qF -J size=64 -N {inodes} -E lazy_itable_init=0,lazy_journal_init=1,nodiscard"
        );
        output_of(Command::new("mkfs.ext4").args(format.split(' ')).arg(&file))?;
        // A disk without a volatile cache is sent no flushes, and `nobarrier` has the same effect.
        output_of(
            Command::new("mount").args(["-o", "loop,nobarrier,discard"]).arg(&file).arg(dir),
        )?;
        self.mounts.push(dir.to_owned());
        // Without direct I/O, a loop device has only one request in flight.
        output_of(Command::new("losetup").arg("--direct-io=on").arg(block_device_of(dir)?))?;
        Ok(())
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        for path in self.mounts.iter().rev() {
            let _ = unmount(path, UnmountFlags::DETACH);
        }
    }
}

/// Where the old files of a computed state are, for the disk at `dir`.
pub fn old_files_of(dir: &Path) -> PathBuf {
    dir.with_extension("old")
}

fn device_file(dir: &Path) -> PathBuf {
    dir.with_extension("device")
}

fn block_device_of(dir: &Path) -> Result<PathBuf> {
    let number = fs::metadata(dir)?.dev();
    let device = fs::read_link(format!("/sys/dev/block/{}:{}", major(number), minor(number)))?;
    Ok(Path::new("/dev").join(device.file_name().context("a block device has no name")?))
}

fn time_direct_write(dir: &Path) -> Result<Duration> {
    const WRITES: usize = 200;
    const BYTES: usize = 32 << 10;
    const ALIGNMENT: usize = 4096;
    let (path, flags) = (dir.join("probe"), OFlags::DIRECT.bits().cast_signed());
    let file = File::options().write(true).create_new(true).custom_flags(flags).open(&path)?;
    fs::remove_file(path)?;
    let buffer = vec![1; BYTES + ALIGNMENT];
    let aligned = &buffer[buffer.as_ptr().align_offset(ALIGNMENT)..][..BYTES];
    let mut times = Vec::new();
    for _ in 0..WRITES {
        let began = Instant::now();
        file.write_all_at(aligned, 0)?;
        times.push(began.elapsed());
    }
    Ok(*times.select_nth_unstable(WRITES / 2).1)
}
