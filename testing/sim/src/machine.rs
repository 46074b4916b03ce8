//! A simulated machine, on which one process after another runs. Machines are known by their
//! numbers, and machine 3 has the name `n3`. Their disks are in [`crate::disks`].

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use tidemark_core::CpuShares;
use tidemark_log::Index;
use tidemark_replica::{
    ClusterVersion, Host, KnownCommit, MachineRecord, Name, RUNTIME_LEASE, SeededNode, Space,
};

use crate::agenda::{SECOND, Time, as_duration};
use crate::host::process::Process;

pub const AMPLE_CPU: CpuShares = CpuShares { running: 100, waiting: 10, rounds_per_second: 4000 };

pub fn name_of(machine: usize) -> Name {
    format!("n{machine}").parse().expect("it is not empty")
}

pub fn address_of(machine: usize) -> String {
    format!("n{machine}:2380")
}

/// The reverse of both [`name_of`] and [`address_of`].
pub fn number_of(name: &str) -> usize {
    usize::from(name.as_bytes()[1] - b'0')
}

#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub struct Machine {
    pub name: Name,
    /// The peer address that its next process gives as its own. Messages find it by its name all the same.
    pub address: String,
    /// What its next process takes for its machine and its runtime directory.
    pub host: Host,
    /// What it remembers outside its disk.
    pub record: Option<MachineRecord>,
    /// The commit that it remembers there.
    pub recorded_commit: Option<KnownCommit>,
    /// The latest cluster version that its next process has.
    pub program: ClusterVersion,
    pub process: Option<Box<Process>>,
    /// Rises at every start and stop, so that the events of a dead process can be dropped.
    pub incarnation: u64,
    /// When the next process starts, if the machine is down and a start is scheduled.
    pub boot_at: Option<Time>,
    /// Until then the process is frozen, as by SIGSTOP.
    pub paused_until: Time,
    pub io: IoDelays,
    /// The `--leader-priority` of its next process.
    pub leader_priority: u32,
    /// What the process is told of the free space on its disk.
    pub space: Space,
    /// How much its log may take in each tick. Without this, that is 1 MiB during the alarm.
    pub log_room_bytes: Option<u64>,
    /// The operator gives the next process the wrong `--durability`.
    pub will_be_misconfigured: bool,
    /// What the process is told of its use of the CPU. This does not slow it down.
    pub cpu: CpuShares,
    /// What its clock says. It stands still, and the operator's request has the real time.
    pub time_of_day: Duration,
    /// How far its monotonic clock is behind, because the whole machine was stopped or restored.
    pub lost_time: Time,
    /// How far it has jumped ahead.
    pub gained_time: Time,
    /// Since when that clock has stood still, if it does.
    pub suspended_at: Option<Time>,
    /// From here on, its log has entries that a restored leader gave the positions of others.
    pub fork: Option<Index>,
    /// It has gone back to an image of itself, so a witness may rightly expose it.
    pub is_from_image: bool,
    /// A scenario has made the checks forget a part of its history, so it may be exposed or halt.
    pub was_restored: bool,
    /// The operator has vouched for it in this boot, so a member that it has yet to meet may make it count as rebooted.
    pub was_vouched_for: bool,
    /// Two processes of one member have run at once. The age of one can then look like time that this machine has lost.
    pub may_meet_twins: bool,
    /// When it last ran with a working log, and within reach of a majority.
    in_touch_at: Time,
    /// When an absence from that last came near the length of a lease.
    long_absent_at: Option<Time>,
    /// While the machine is down, a rehearsal answers at its address.
    pub rehearsal: Option<SeededNode>,
}

impl Machine {
    pub fn new(number: usize) -> Self {
        Self {
            name: name_of(number),
            address: address_of(number),
            host: Host { machine: Some(number as u64), runtime_dir: 0, booted_at: None },
            record: None,
            recorded_commit: None,
            program: ClusterVersion::NEWEST,
            process: None,
            incarnation: 0,
            boot_at: None,
            paused_until: 0,
            io: IoDelays::default(),
            space: Space::Ample,
            log_room_bytes: None,
            will_be_misconfigured: false,
            leader_priority: 0,
            cpu: AMPLE_CPU,
            time_of_day: Duration::ZERO,
            lost_time: 0,
            gained_time: 0,
            suspended_at: None,
            fork: None,
            is_from_image: false,
            was_restored: false,
            was_vouched_for: false,
            may_meet_twins: false,
            in_touch_at: 0,
            long_absent_at: None,
            rehearsal: None,
        }
    }

    /// Reads its monotonic clock, for a process that runs.
    pub fn read_clock(&mut self, now: Time) -> Time {
        self.lost_time += self.suspended_at.take().map_or(0, |since| now - since);
        now + self.gained_time - self.lost_time
    }

    pub fn note_touch(&mut self, now: Time, is_in_touch: bool) {
        if self.is_long_absent(now) {
            self.long_absent_at = Some(now);
        }
        if is_in_touch {
            self.in_touch_at = now;
        }
    }

    /// Whether its lease may rightly lapse now. A node takes a moment to notice that it is in touch again.
    pub fn may_lose_lease(&self, now: Time) -> bool {
        self.is_long_absent(now) || self.long_absent_at.is_some_and(|at| now < at + 2 * SECOND)
    }

    fn is_long_absent(&self, now: Time) -> bool {
        as_duration(now + self.gained_time - self.in_touch_at + 2 * SECOND) > RUNTIME_LEASE
    }

    /// False for a spare that the operator has not started yet.
    pub fn has_ever_started(&self) -> bool {
        self.incarnation > 0
    }
}

/// A kind of I/O that can hang by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Io {
    /// Everything that the log does.
    Log,
    /// The fsync of entries.
    LogSync,
    /// Reads of old entries.
    LogRead,
    /// Applying entries to the state.
    Apply,
    /// Reads and snapshots of the state.
    State,
}

/// The I/O of one machine that is hung or slow for a while.
#[derive(Default)]
pub struct IoDelays {
    hung_until: [Time; 5],
    slow_until: Time,
    slow_step_max: Time,
}

impl IoDelays {
    pub fn hang(&mut self, io: Io, until: Time) {
        self.hung_until[io as usize] = until;
    }

    pub fn is_hung(&self, io: Io, now: Time) -> bool {
        now < self.hung_until[io as usize] || (io == Io::LogSync && self.is_hung(Io::Log, now))
    }

    /// Makes each operation of the log take up to `step_max` longer.
    pub fn slow_down_log(&mut self, step_max: Time, until: Time) {
        self.slow_step_max = step_max;
        self.slow_until = until;
    }

    /// The extra delay of an operation of the log that begins now. It ends with the fault.
    pub fn draw_log_delay(&self, now: Time, rng: &mut Rng) -> Time {
        match self.slow_until.saturating_sub(now) {
            0 => 0,
            left => rng.u64(..=self.slow_step_max).min(left),
        }
    }
}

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
        // No machine has the eighth bit, so a set that has it is a complement.
        let (words, listed) = if self.has(7) { ("all but ", self.others()) } else { ("", *self) };
        let names: Vec<Name> = (0..7).filter(|it| listed.has(*it)).map(name_of).collect();
        write!(f, "{words}[{}]", names.join(" "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hung_log_syncs_nothing_but_a_hung_sync_leaves_writes_alone() {
        let mut delays = IoDelays::default();
        delays.hang(Io::LogSync, 20);
        assert!(delays.is_hung(Io::LogSync, 19) && !delays.is_hung(Io::Log, 19));
        assert!(!delays.is_hung(Io::LogSync, 20));
        delays.hang(Io::Log, 30);
        assert!(delays.is_hung(Io::LogSync, 29) && !delays.is_hung(Io::Apply, 29));
    }

    #[test]
    fn a_slow_operation_ends_with_the_fault() {
        let (mut delays, rng) = (IoDelays::default(), &mut Rng::with_seed(0));
        delays.slow_down_log(1 << 40, 100);
        assert_eq!(delays.draw_log_delay(90, rng), 10);
        assert_eq!(delays.draw_log_delay(100, rng), 0);
    }

    #[test]
    fn a_complement_is_shown_by_what_it_leaves_out() {
        let set = MachineSet::of([0, 3]);
        assert_eq!(format!("{set:?}, {:?}", set.others()), "[n0 n3], all but [n0 n3]");
    }
}
