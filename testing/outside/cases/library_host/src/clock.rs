//! The real disk, with a clock that can skip the time for which a member sits out.
//!
//! The file `clock=` has the seconds that were skipped. All copies of a member share it, so their leases run out as they
//! would have. With `patient=1`, nothing is skipped.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, ThreadId};
use std::time::Duration;

use tidemark_log::disk::{File, Lock, OpenMode, Stat};
use tidemark_log::{Disk, RealDisk};
use tidemark_log_raft_rs::Awaited;

use crate::{number, setting};

/// The threads that renew a lease, each once a second, and have read the clock since its last leap.
static RENEWERS: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());

#[derive(Debug)]
pub struct Clock(AtomicU64);

impl Clock {
    pub fn new() -> Arc<Self> {
        let skipped = setting("clock").and_then(|path| std::fs::read_to_string(path).ok()?.parse().ok());
        Arc::new(Self(skipped.unwrap_or(0).into()))
    }

    pub fn skip(&self, awaited: Option<Awaited<u64>>) -> io::Result<()> {
        let (Some(Awaited::Lease { left }), Some(path), 0) = (awaited, setting("clock"), number("patient", 0)) else { return Ok(()) };
        // One leap would be a freeze, which stops the log. So it gets the time to renew its lease in between.
        let seconds = left.as_secs() + 1;
        let mut renewers = RENEWERS.lock().unwrap();
        renewers.clear();
        self.0.fetch_add(seconds / 2, Ordering::SeqCst);
        drop(renewers);
        while RENEWERS.lock().unwrap().len() < 1 + number("shared", 0) as usize {
            thread::sleep(Duration::from_millis(10));
        }
        self.0.fetch_add(seconds - seconds / 2, Ordering::SeqCst);
        std::fs::write(path, self.0.load(Ordering::SeqCst).to_string())
    }
}

macro_rules! as_the_real_disk {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $kind),*) -> $result { RealDisk.$name($($argument),*) })*
    };
}

impl Disk for Clock {
    fn uptime(&self) -> Duration {
        let (mut renewers, own) = (RENEWERS.lock().unwrap(), thread::current());
        if own.name() == Some("log-syncer") && !renewers.contains(&own.id()) {
            renewers.push(own.id());
        }
        RealDisk.uptime() + Duration::from_secs(self.0.load(Ordering::SeqCst))
    }

    as_the_real_disk! {
        open(path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>>;
        stat(path: &Path) -> io::Result<Stat>;
        list(dir: &Path) -> io::Result<Vec<String>>;
        create_dir(path: &Path) -> io::Result<()>;
        remove_dir(path: &Path) -> io::Result<()>;
        remove_file(path: &Path) -> io::Result<()>;
        rename(from: &Path, to: &Path) -> io::Result<()>;
        hard_link(from: &Path, to: &Path) -> io::Result<()>;
        sync_dir(dir: &Path) -> io::Result<()>;
        lock(dir: &Path) -> io::Result<Box<dyn Lock>>;
        nonce() -> u64;
        boot_id() -> u64;
    }
}
