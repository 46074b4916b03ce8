//! A machine: what outlasts its process.

use std::fmt;
use std::path::Path;

use bytes::Bytes;
use tidemark_log::FaultDisk;
use tidemark_replica::{Identity, Name, Space};

use crate::agenda::Time;
use crate::disks::{Backup, DiskFault, Rollback, UnmountedDisk};
use crate::host::process::Process;
use crate::host::state::State;
use crate::plan::Plan;

pub const LOG_DIR: &str = "/data/log";
pub const RUNTIME_DIR: &str = "/run";

/// Some of the machines, of which there are at most seven.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct MachineSet(u8);

impl MachineSet {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u8::MAX);

    pub fn of(machines: impl IntoIterator<Item = usize>) -> Self {
        Self(machines.into_iter().fold(0, |bits, machine| bits | 1 << machine))
    }

    pub fn has(self, machine: usize) -> bool {
        self.0 & (1 << machine) != 0
    }

    pub fn add(&mut self, machine: usize) {
        self.0 |= 1 << machine;
    }

    pub fn remove(&mut self, machine: usize) {
        self.0 &= !(1 << machine);
    }

    pub fn others(self) -> Self {
        Self(!self.0)
    }
}

impl fmt::Debug for MachineSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The eighth bit marks a complement.
        let (words, listed) = if self.has(7) { ("all but ", self.others()) } else { ("", *self) };
        let names: Vec<Name> = (0..7).filter(|it| listed.has(*it)).map(name_of).collect();
        write!(f, "{words}[{}]", names.join(" "))
    }
}

pub fn name_of(machine: usize) -> Name {
    format!("n{machine}").into()
}

/// The reverse of [`name_of`], which also serves for an address.
pub fn number_of(name: &str) -> usize {
    usize::from(name.as_bytes()[1] - b'0')
}

/// What a machine is started with. It is chosen before the first start, and never changes.
#[derive(Clone, Copy)]
pub struct CommandLine {
    /// Those in `--initial-cluster`.
    pub listed: MachineSet,
    pub join: bool,
}

pub struct Machine {
    pub name: Name,
    pub command_line: CommandLine,
    pub disk: FaultDisk,
    /// The state as it was last flushed.
    pub stored: State,
    pub process: Option<Box<Process>>,
    /// Rises at every start and stop, so that work dies with its process. Zero until the first.
    pub incarnation: u64,
    /// When it is started next, if it is down and anyone means to.
    pub boot_at: Option<Time>,
    pub paused_until: Time,
    /// Until then, each operation of its log takes up to this long.
    pub slow: (Time, Time),
    /// Until then, its log does nothing, it flushes no entries, and it applies none.
    pub writes_from: Time,
    pub flushes_from: Time,
    pub applies_from: Time,
    /// Until then, reads and snapshots of the state hang.
    pub state_io_from: Time,
    /// What its process is told of the room on its disk.
    pub space: Space,
    /// Until then, its disk may refuse writes.
    pub failing_until: Time,
    /// How many changes of the disk the next boot survives.
    pub boot_trap: Option<u64>,
    /// Whether the runtime directory is as its last process left it.
    pub has_runtime: bool,
    /// What its disk suffers before the next boot.
    pub harms: Vec<DiskFault>,
    /// It has been harmed, and has not yet been seen to be a sound voter again.
    pub harmed: bool,
    /// Its log may have rot that a scrub would find.
    pub rotten: bool,
    pub backup: Option<Backup>,
    pub shelved: Option<UnmountedDisk>,
    pub rollback: Option<Rollback>,
    /// The latest identity that is known to be on its disk.
    pub saved: Bytes,
}

impl Machine {
    pub fn new(number: usize, initial_members: usize, seed: u64) -> Self {
        let disk = FaultDisk::new(seed);
        disk.mount_volatile(Path::new(RUNTIME_DIR)).expect("a new disk does not fail");
        Self {
            name: name_of(number),
            command_line: CommandLine { listed: MachineSet::of(0..initial_members), join: false },
            disk,
            stored: State::default(),
            process: None,
            incarnation: 0,
            boot_at: None,
            paused_until: 0,
            slow: (0, 0),
            writes_from: 0,
            flushes_from: 0,
            applies_from: 0,
            state_io_from: 0,
            space: Space::Ample,
            failing_until: 0,
            boot_trap: None,
            has_runtime: false,
            harms: Vec::new(),
            harmed: false,
            rotten: false,
            backup: None,
            shelved: None,
            rollback: None,
            saved: Bytes::new(),
        }
    }

    pub fn saved_identity(&self) -> Option<Identity> {
        Identity::decode(&self.saved).ok()
    }
}

pub fn log_config(plan: &Plan) -> tidemark_log::Config {
    let mut config = tidemark_log::Config::new(LOG_DIR, RUNTIME_DIR);
    config.mode = plan.tier;
    config.segment_size = plan.segment_size;
    config.recycled_segments_max = 2;
    // As in the server. The simulator keeps the time itself, so any delay will do.
    config.mark_delay = std::time::Duration::from_millis(2);
    config
}
