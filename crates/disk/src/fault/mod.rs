//! A file system in memory that fails on request, the same way for the same seed.

mod content;
mod damage;
mod handle;
mod tree;

use std::collections::BTreeSet;
use std::fmt;
use std::io;
use std::panic::Location;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use rustix::io::Errno;

pub use damage::{DirImage, Restore};
use tree::Tree;

/// An operation that can be made to fail with an I/O error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Reading a file.
    Read,
    /// Writing a file, which leaves any prefix of the write behind; or changing a name or length.
    Write,
    /// Syncing a file or directory. The file's pages count as clean afterwards, written or not:
    /// they stay readable until they are evicted, and a later sync does not write them.
    Sync,
}

type SyncFilter = Arc<dyn Fn(&'static Location<'static>, &Path) -> bool + Send + Sync>;

/// A seeded, fault-injecting [`Disk`](crate::Disk). Clones share one file system.
///
/// It tells a [process crash](Self::crash) from a [power loss](Self::power_loss). Writes and
/// syncs cost in proportion to the bytes that they touch, and pages of zeroes take no memory.
#[derive(Clone)]
pub struct FaultDisk(
    Arc<Mutex<State>>,
    /// A copy of the uptime, since a clock must answer while a [filter](Self::filter_syncs) holds up a sync.
    Arc<Mutex<Duration>>,
);

#[derive(Clone)]
struct State {
    tree: Tree,
    rng: Rng,
    /// Handles and locks of an earlier process are dead.
    process: u64,
    boot: Option<u64>,
    uptime: Duration,
    locked: BTreeSet<u64>,
    changes: u64,
    reads: u64,
    halt_at: Option<u64>,
    /// For each kind of fault, how many such operations succeed first, and how many then fail.
    fail_in: [(u64, u64); 3],
    failing: [bool; 3],
    capacity_bytes: Option<u64>,
    out_of_descriptors: bool,
    garble: bool,
    forgetting: bool,
    forks: Option<Vec<FaultDisk>>,
    sync_filter: Option<SyncFilter>,
    hanging_dir: Option<std::path::PathBuf>,
}

impl FaultDisk {
    /// An empty file system.
    pub fn new(seed: u64) -> Self {
        Self::of(State {
            tree: Tree::new(),
            rng: Rng::with_seed(seed),
            process: 0,
            boot: Some(1),
            uptime: Duration::ZERO,
            locked: BTreeSet::new(),
            changes: 0,
            reads: 0,
            halt_at: None,
            fail_in: [(0, 0); 3],
            failing: [false; 3],
            capacity_bytes: None,
            out_of_descriptors: false,
            garble: false,
            forgetting: false,
            forks: None,
            sync_filter: None,
            hanging_dir: None,
        })
    }

    fn of(state: State) -> Self {
        let uptime = Arc::new(Mutex::new(state.uptime));
        Self(Arc::new(Mutex::new(state)), uptime)
    }

    /// Kills the process: its handles and locks die, and the page cache stays. It also ends a
    /// halt, and cancels failures that [`fail_after`](Self::fail_after) has yet to deliver.
    pub fn crash(&self) {
        self.0.lock().crash();
    }

    /// Cuts the power, and boots again. Besides what [`crash`](Self::crash) does:
    ///
    /// - each file's unsynced writes are dropped, kept, kept with the last one torn at any byte,
    ///   or kept sector by sector in any order;
    /// - any of the unsynced creates, renames and unlinks are undone;
    /// - volatile directories are emptied.
    pub fn power_loss(&self) {
        let state = &mut *self.0.lock();
        state.crash();
        state.boot = state.boot.map(|boot| boot + 1);
        if state.forgetting {
            state.tree.forget_unsynced_writes();
        }
        state.tree.lose_power(&mut state.rng, state.garble);
    }

    // Off by default for the reason below. It finds bugs that need a torn sector. That gain was not
    // measured. Turn it on for code that claims to survive torn sectors. See
    // journal/bugs/a-blank-mark-stops-a-sound-cluster.md.
    /// Whether a power loss may fill a sector that was being written with noise or zeroes, old
    /// bytes included. Off at first: most software assumes that it cannot.
    pub fn set_garbling(&self, garble: bool) {
        self.0.lock().garble = garble;
    }

    // Off by default, because a seeded choice reaches more states. How many more bugs it finds was
    // not measured. Turn it on when a test needs several disks to lose the same write. No journal
    // entry covers it.
    /// Whether a power loss drops every unsynced write, rather than a seeded choice of them. Losing
    /// a replicated write takes several disks at their worst at once, which chance seldom gives.
    pub fn set_forgetting(&self, forgetting: bool) {
        self.0.lock().forgetting = forgetting;
    }

    /// Makes each sync of a file under `dir` wait, until this is called again.
    pub fn hang_syncs_in(&self, dir: Option<&Path>) {
        self.0.lock().hanging_dir = dir.map(Into::into);
    }

    /// Makes the boot id unreadable from now on, as it is where `/proc/sys` is hidden.
    pub fn hide_boot_id(&self) {
        self.0.lock().boot = None;
    }

    /// Sets the machine's [uptime](crate::Disk::uptime), which nothing else changes.
    pub fn set_uptime(&self, uptime: Duration) {
        let mut state = self.0.lock();
        state.uptime = uptime;
        *self.1.lock() = uptime;
    }

    /// Creates a directory that stands for `/run`: a crash keeps its files, a power loss does not.
    pub fn mount_volatile(&self, dir: &Path) -> io::Result<()> {
        crate::Disk::create_dir_all(self, dir)?;
        let tree = &mut self.0.lock().tree;
        let path = dir.ancestors().map(|dir| tree.find(dir)).collect::<io::Result<Vec<_>>>()?;
        tree.inode(path[0]).volatile = true;
        tree.sync_where(|dir| path.contains(&dir));
        Ok(())
    }

    /// How many writes, syncs and changes of names or lengths there have been.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    /// How many reads of files there have been.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// Lets `changes` more changes through and fails everything after them, until a crash or
    /// power loss. This is how to stop a process in the middle of something.
    pub fn halt_after(&self, changes: u64) {
        let mut state = self.0.lock();
        state.halt_at = Some(state.changes.saturating_add(changes));
    }

    /// Whether a change has run into [`halt_after`](Self::halt_after).
    pub fn is_halted(&self) -> bool {
        self.0.lock().alive().is_err()
    }

    /// Fails one operation of this kind, after `successes` more have succeeded.
    pub fn fail_after(&self, fault: Fault, successes: u64) {
        self.fail_for_a_while(fault, successes, 1);
    }

    /// Like [`fail_after`](Self::fail_after), but fails that many operations in a row.
    pub fn fail_for_a_while(&self, fault: Fault, successes: u64, failures: u64) {
        self.0.lock().fail_in[fault as usize] = (successes, failures);
    }

    /// Fails every operation of this kind, or stops doing so. It outlasts crashes.
    pub fn set_failing(&self, fault: Fault, failing: bool) {
        self.0.lock().failing[fault as usize] = failing;
    }

    /// Refuses to let the files' lengths add up to more than this. Volatile files are free.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Fails every call that needs a new file descriptor with `EMFILE`, or stops doing so. Open
    /// files keep working. A crash ends it.
    pub fn set_out_of_descriptors(&self, out: bool) {
        self.0.lock().out_of_descriptors = out;
    }

    /// What counts towards the capacity.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().tree.used_bytes()
    }

    /// An independent copy of the whole machine, with its unsynced state and a seed of its own.
    #[must_use]
    pub fn fork(&self) -> Self {
        self.0.lock().fork()
    }

    /// Starts or stops taking a [`fork`](Self::fork) before every change. One run of a workload
    /// then yields every point at which it could have crashed.
    pub fn record_forks(&self, record: bool) {
        self.0.lock().forks = record.then(Vec::new);
    }

    /// The forks recorded since the last call, oldest first.
    pub fn take_forks(&self) -> Vec<Self> {
        self.0.lock().forks.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Shows `keep` the source line and the path of every sync. Those that it refuses succeed and
    /// do nothing, which tells whether a crash test would notice their absence. Forks inherit it.
    pub fn filter_syncs(
        &self,
        keep: impl Fn(&'static Location<'static>, &Path) -> bool + Send + Sync + 'static,
    ) {
        self.0.lock().sync_filter = Some(Arc::new(keep));
    }
}

impl fmt::Debug for FaultDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("FaultDisk").finish_non_exhaustive()
    }
}

impl State {
    fn crash(&mut self) {
        self.process += 1;
        self.locked.clear();
        self.halt_at = None;
        self.out_of_descriptors = false;
        self.fail_in = [(0, 0); 3];
        self.tree.close_all();
    }

    fn fork(&mut self) -> FaultDisk {
        let forks = self.forks.take();
        let fork = State { rng: self.rng.fork(), ..self.clone() };
        self.forks = forks;
        FaultDisk::of(fork)
    }

    fn alive(&self) -> io::Result<()> {
        if self.halt_at.is_some_and(|at| self.changes > at) { Err(broken()) } else { Ok(()) }
    }

    fn take_descriptor(&self) -> io::Result<()> {
        if self.out_of_descriptors { Err(Errno::MFILE.into()) } else { Ok(()) }
    }

    /// Comes before every change.
    fn begin_change(&mut self) -> io::Result<()> {
        self.alive()?;
        if self.forks.is_some() {
            let fork = self.fork();
            self.forks.get_or_insert_default().push(fork);
        }
        self.changes += 1;
        self.alive()
    }

    /// Fails if a fault of this kind is due.
    fn inject(&mut self, fault: Fault) -> io::Result<()> {
        let (successes, failures) = &mut self.fail_in[fault as usize];
        let due = *successes == 0 && *failures > 0;
        *successes = successes.saturating_sub(1);
        *failures -= u64::from(due);
        if due || self.failing[fault as usize] { Err(broken()) } else { Ok(()) }
    }

    fn keeps_sync(&self, caller: &'static Location<'static>, path: &Path) -> bool {
        self.sync_filter.as_ref().is_none_or(|keep| keep(caller, path))
    }

    /// Fails if a file cannot grow to `len`.
    fn reserve(&self, number: u64, len: u64) -> io::Result<()> {
        let growth = len.saturating_sub(self.tree.stat(number).len);
        let counts = growth > 0 && !self.tree.inodes[&number].volatile;
        match self.capacity_bytes {
            Some(bytes) if counts && self.tree.used_bytes().saturating_add(growth) > bytes => {
                Err(Errno::NOSPC.into())
            }
            _ => Ok(()),
        }
    }
}

fn broken() -> io::Error {
    Errno::IO.into()
}
