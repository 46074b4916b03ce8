//! The process behind one emulated disk. It serves one file over FUSE, and answers each read and
//! write after a fixed delay, however many are in flight.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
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

use super::image::Image;

/// The line that the process prints once its file can be used.
pub(super) const READY: &str = "ready";
const DISK_BYTES: u64 = 64 << 30;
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
}

/// Serves the disk until the process is killed.
pub fn run(args: &Args) -> Result<()> {
    let fuse = File::options().read(true).write(true).open("/dev/fuse").context("no FUSE")?;
    let options = format!("fd={},rootmode=100000,user_id=0,group_id=0", fuse.as_raw_fd());
    mount("tidemark-perf", &args.file, "fuse", MountFlags::empty(), &*CString::new(options)?)?;
    // The last process to leave a namespace unmounts its file systems, and waits for their last
    // writes. If that were this process, it would wait for itself for ever. So it leaves now.
    unshare(CloneFlags::CLONE_NEWNS)?;

    let delay = Duration::from_micros(args.delay_microseconds);
    let line = || DelayLine::start(delay, args.bytes_per_second);
    let image = Image::new(DISK_BYTES).into();
    // A real disk does not wait for a core. The threads that start from here on inherit this.
    tidemark_task::prefer_short_time_slices();
    let writes = line();
    let reads = if args.half_duplex { writes.clone() } else { line() };
    let device = Device { image, reads, writes };
    let session = Session::from_fd(device, fuse.into(), SessionACL::All, Config::default())?;
    println!("{READY}");
    Ok(session.run()?)
}

/// One direction of the way to a disk. Requests take turns at its bandwidth, and then all wait out
/// the delay side by side.
#[derive(Clone)]
struct DelayLine(Sender<Pending>);

struct Pending {
    arrived: Instant,
    bytes: u32,
    answer: Box<dyn FnOnce() + Send>,
}

impl DelayLine {
    fn start(delay: Duration, bytes_per_second: NonZeroU64) -> Self {
        let (line, requests) = channel();
        let mut busy_until = Instant::now();
        std::thread::spawn(move || {
            // By default Linux may fire a timer 50 us late, in order to save wake-ups.
            let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
            for Pending { arrived, bytes, answer } in requests {
                let transfer_ns = u64::from(bytes) * 1_000_000_000 / bytes_per_second;
                busy_until = busy_until.max(arrived) + Duration::from_nanos(transfer_ns);
                wait_until(busy_until + delay);
                answer();
            }
        });
        Self(line)
    }

    fn hold(&self, arrived: Instant, bytes: u32, answer: impl FnOnce() + Send + 'static) {
        let pending = Pending { arrived, bytes, answer: Box::new(answer) };
        self.0.send(pending).expect("the thread lives as long as the line");
    }
}

fn wait_until(due: Instant) {
    std::thread::sleep(due.saturating_duration_since(Instant::now() + SPIN_TIME));
    while Instant::now() < due {
        std::hint::spin_loop();
    }
}

struct Device {
    image: Mutex<Image>,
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
            size: DISK_BYTES,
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
        let len = DISK_BYTES.saturating_sub(offset).min(size.into());
        let bytes = self.image.lock().read(offset.min(DISK_BYTES), len as usize);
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
        self.image.lock().write(offset, data);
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
            self.image.lock().discard(offset, length as usize);
            reply.ok();
        } else {
            reply.error(Errno::EOPNOTSUPP);
        }
    }
}
