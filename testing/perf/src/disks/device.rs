//! The process behind one emulated disk. It serves one file over FUSE, and answers each read and
//! write after a fixed delay, however many are in flight.
//!
//! For a [computed state](crate::computed) it also serves the old files, whose reads share the disk's bandwidth.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{
    Config, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite,
    Request, Session, SessionACL, WriteFlags,
};
use nix::sched::{CloneFlags, unshare};
use parking_lot::Mutex;
use rustix::mount::{MountFlags, mount};

use super::image::{Contents, Image};
use super::packed_image::PackedImage;
use crate::computed::files::OldFiles;

/// The line that the process prints once its file can be used.
pub(super) const READY: &str = "ready";
const DISK_BYTES: u64 = 64 << 30;
/// About what a disk of 4 TB has free beside a state of 2 TB.
const LARGE_DISK_BYTES: u64 = 1 << 40;
const FILE_MODE: &str = "100000";
const DIRECTORY_MODE: &str = "40000";
/// A disk that compresses needs a thread for each writer: the log, its zeroes, four of the collector, and compactions.
const PACKING_THREADS: usize = 8;
const IN_FLIGHT_MAX: u16 = 1024;
/// A sleeping thread wakes about this late, so the end of each delay is spent spinning.
const SPIN_TIME: Duration = Duration::from_micros(60);

/// Serve one emulated disk. `scenario --disks` starts this.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// An existing file to mount over.
    file: PathBuf,
    delay_microseconds: u64,
    bytes_per_second: NonZeroU64,
    /// Reads and writes share the bandwidth.
    #[arg(long)]
    half_duplex: bool,
    /// The folder of a generated state. The disk is then larger, and compresses what it holds.
    #[arg(long, requires = "old_files")]
    computed: Option<PathBuf>,
    /// Where to mount that state's old files.
    #[arg(long, requires = "computed")]
    old_files: Option<PathBuf>,
}

/// Serves the disk until the process is killed.
pub fn run(args: &Args) -> Result<()> {
    let fuse = mount_fuse(&args.file, FILE_MODE)?;
    let old_fuse =
        args.old_files.as_deref().map(|dir| mount_fuse(dir, DIRECTORY_MODE)).transpose()?;
    // The last process to leave a namespace unmounts its file systems, and waits for their last
    // writes. If that were this process, it would wait for itself for ever. So it leaves now.
    unshare(CloneFlags::CLONE_NEWNS)?;

    let mut config = Config::default();
    let (image, bytes): (Box<dyn Contents>, _) = if args.computed.is_some() {
        config.n_threads = Some(PACKING_THREADS);
        // Giving memory back stalls all threads, and so does touching it again.
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
        (Box::new(PackedImage::new(LARGE_DISK_BYTES)), LARGE_DISK_BYTES)
    } else {
        (Box::new(Mutex::new(Image::new(DISK_BYTES))), DISK_BYTES)
    };
    // A real disk does not wait for a core. The threads that start from here on inherit this.
    tidemark_task::prefer_short_time_slices();
    // By default Linux may fire a timer 50 us late, in order to save wake-ups.
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
    let line =
        || DelayLine::start(Duration::from_micros(args.delay_microseconds), args.bytes_per_second);
    let writes = line();
    let reads = if args.half_duplex { writes.clone() } else { line() };
    if let Some((state, fuse)) = args.computed.as_deref().zip(old_fuse) {
        let way = Arc::clone(&reads.way);
        OldFiles::open(state)?.serve(fuse.into(), move |arrived, bytes| way.due(arrived, bytes))?;
    }
    let device = Device { image, bytes, reads, writes };
    let session = Session::from_fd(device, fuse.into(), SessionACL::All, config)?;
    println!("{READY}");
    Ok(session.run()?)
}

fn mount_fuse(path: &Path, mode: &str) -> Result<File> {
    let fuse = File::options().read(true).write(true).open("/dev/fuse").context("no FUSE")?;
    let options = format!("fd={},rootmode={mode},user_id=0,group_id=0", fuse.as_raw_fd());
    mount("tidemark-perf", path, "fuse", MountFlags::NOATIME, &*CString::new(options)?)?;
    Ok(fuse)
}

/// One direction of the way to a disk. Requests take turns at its bandwidth, and then all wait out
/// the delay side by side.
struct Way {
    delay: Duration,
    bytes_per_second: NonZeroU64,
    busy_until: Mutex<Instant>,
}

impl Way {
    /// Gives a request its turn, and returns when it is done.
    fn due(&self, arrived: Instant, bytes: u32) -> Instant {
        let transfer_ns = u64::from(bytes) * 1_000_000_000 / self.bytes_per_second;
        let mut busy_until = self.busy_until.lock();
        *busy_until = busy_until.max(arrived) + Duration::from_nanos(transfer_ns);
        *busy_until + self.delay
    }
}

/// Answers the requests on a [`Way`] when they are due, in order.
#[derive(Clone)]
struct DelayLine {
    way: Arc<Way>,
    pending: Sender<(Instant, Box<dyn FnOnce() + Send>)>,
}

impl DelayLine {
    fn start(delay: Duration, bytes_per_second: NonZeroU64) -> Self {
        let (pending, requests) = channel::<(_, Box<dyn FnOnce() + Send>)>();
        std::thread::spawn(move || {
            for (due, answer) in requests {
                wait_until(due);
                answer();
            }
        });
        let way = Way { delay, bytes_per_second, busy_until: Instant::now().into() };
        Self { way: Arc::new(way), pending }
    }

    fn hold(&self, arrived: Instant, bytes: u32, answer: impl FnOnce() + Send + 'static) {
        let request = (self.way.due(arrived, bytes), Box::new(answer) as _);
        self.pending.send(request).expect("the thread lives as long as the line");
    }
}

fn wait_until(due: Instant) {
    std::thread::sleep(due.saturating_duration_since(Instant::now() + SPIN_TIME));
    while Instant::now() < due {
        std::hint::spin_loop();
    }
}

struct Device {
    image: Box<dyn Contents>,
    bytes: u64,
    reads: DelayLine,
    writes: DelayLine,
}

impl Filesystem for Device {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config.set_max_background(IN_FLIGHT_MAX).expect("it is not zero");
        config.set_congestion_threshold(IN_FLIGHT_MAX).expect("it is not zero");
        Ok(())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: self.bytes,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_hours(24), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let arrived = Instant::now();
        let len = self.bytes.saturating_sub(offset).min(size.into());
        let bytes = self.image.read(offset.min(self.bytes), len as usize);
        self.reads.hold(arrived, size, move || reply.data(&bytes));
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (arrived, size) = (Instant::now(), data.len() as u32);
        self.image.write(offset, data);
        self.writes.hold(arrived, size, move || reply.written(size));
    }

    /// The loop device passes on discards and writes of zeroes in this way.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if mode
            .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE)
        {
            self.image.discard(offset, length as usize);
            reply.ok();
        } else {
            reply.error(Errno::EOPNOTSUPP);
        }
    }
}
