//! The nemesis chooses the faults of a random run.
//!
//! Faults that are drawn evenly seldom line up into anything dangerous. So each seed draws only a few
//! *fault plans*, some of which have several steps, and repeats them at random times. It also draws
//! a few *triggers*: moments such as a vote or an install, at which it strikes the node concerned.

use fastrand::Rng;
use tidemark_disk::{Fault as IoFault, Restore};
use tidemark_log::Mode;
use tidemark_replica::Space;

use crate::agenda::{SECOND, TICK, Time};
use crate::coverage::CoverageMark;
use crate::disks::Damage::{Flipped, FlippedWithMark, Truncated, Zeroed};
use crate::disks::DiskFault;
use crate::faults::{Fault, Stop};
use crate::machine::{MachineSet, number_of};
use crate::network::Connection;
use crate::operator::member_id;
use crate::plan::{FIRST_MIXED_SEED, Plan};
use crate::random::pick;
use crate::world::World;

/// Schedules some faults, from now on.
type FaultPlan = fn(&mut Nemesis, &mut World);

/// A plan that is listed twice is twice as likely.
const FAULT_PLANS: [FaultPlan; 29] = [
    Nemesis::crash,
    Nemesis::crash_several,
    Nemesis::crash_several,
    Nemesis::restart_in_turn,
    Nemesis::pause,
    Nemesis::reset_connections,
    Nemesis::run_out_of_room,
    Nemesis::hold_up_compaction,
    Nemesis::partition,
    Nemesis::partition,
    Nemesis::degrade_disk,
    Nemesis::damage,
    Nemesis::damage,
    Nemesis::corrupt,
    Nemesis::old_copy,
    Nemesis::unmount,
    Nemesis::change_membership,
    Nemesis::move_leader,
    Nemesis::depose,
    Nemesis::stall_leader,
    Nemesis::slow_down_leader,
    Nemesis::lose_tail_and_meet_the_laggards,
    Nemesis::lose_tail_and_meet_the_laggards,
    Nemesis::damage_last_write,
    Nemesis::lose_what_a_learner_saw,
    Nemesis::leave_behind,
    Nemesis::shrink,
    Nemesis::init_again,
    Nemesis::empty_the_initial_members,
];

const TRIGGERS: [CoverageMark; 11] = [
    CoverageMark::Voted,
    CoverageMark::Elected,
    CoverageMark::ElectedInDoubt,
    CoverageMark::SuffixTruncated,
    CoverageMark::PrefixTruncated,
    CoverageMark::Reset,
    CoverageMark::Doubt,
    CoverageMark::DoubtEnded,
    CoverageMark::Installed,
    CoverageMark::MembershipAppended,
    CoverageMark::WriteAnswered,
];

pub struct Nemesis {
    rng: Rng,
    fault_plans: Vec<FaultPlan>,
    triggers: Vec<CoverageMark>,
    /// Whether it damages more disks than the cluster is promised to survive unaided.
    exceeds_tolerance: bool,
    /// The longest pause between two fault plans.
    gap_max: Time,
    /// When the next fault plan begins.
    next_at: Time,
    /// Triggers are ignored until then, so that the cluster gets somewhere.
    next_trigger_from: Time,
    ends_at: Time,
    has_awaited_bids: bool,
}

impl Nemesis {
    pub fn new(plan: &Plan) -> Self {
        let seed = plan.seed;
        let mut rng = Rng::with_seed(seed.rotate_left(32) ^ u64::from_le_bytes(*b"nemesis!"));
        let (fault_plans, triggers) = (rng.usize(1..=5), rng.usize(..=3));
        let mut fault_plans: Vec<_> =
            (0..fault_plans).map(|_| pick(&mut rng, FAULT_PLANS)).collect();
        // In `FAULT_PLANS`, it would change the meaning of every seed.
        if seed >= FIRST_MIXED_SEED && seed.is_multiple_of(11) {
            fault_plans.push(Self::hide_old_copy_from_witnesses);
        }
        if plan.has_moves() {
            fault_plans.push(Self::move_seat);
        }
        if plan.has_priorities() {
            fault_plans.push(Self::await_bids);
        }
        Self {
            fault_plans,
            has_awaited_bids: false,
            triggers: (0..triggers).map(|_| pick(&mut rng, TRIGGERS)).collect(),
            exceeds_tolerance: rng.u8(..4) == 0,
            gap_max: pick(&mut rng, [15, 50, 100]) * TICK,
            next_at: pick(&mut rng, [0, 15, 30, 30]) * TICK,
            next_trigger_from: 0,
            ends_at: rng.u64(120..400) * TICK,
            rng,
        }
    }

    /// When the faults end and the healing begins.
    pub fn ends_at(&self) -> Time {
        self.ends_at
    }

    /// Schedules the faults that are due. The caller calls this after every step.
    pub fn act(&mut self, world: &mut World) {
        let now = world.now();
        if now >= self.next_at {
            self.next_at = now + self.rng.u64(1..self.gap_max);
            self.fault_plans[self.rng.usize(..self.fault_plans.len())](self, world);
        }
        let triggered = world.coverage.just_reached(&self.triggers);
        if let Some(machine) =
            triggered.filter(|_| now >= self.next_trigger_from && self.rng.bool())
        {
            self.next_trigger_from = now + self.rng.u64(..50 * TICK);
            self.strike(world, machine);
        }
    }

    /// Schedules one fault for a machine that has just reached a trigger.
    fn strike(&mut self, world: &mut World, machine: usize) {
        let soon = pick(&mut self.rng, [0, 0, TICK / 4, TICK, 4 * TICK]);
        let (delay, lasts) = (self.rng.u64(..=soon), self.draw_duration());
        match self.rng.u8(..7) {
            0 | 1 => self.stop(world, delay, machine),
            2 => world
                .inject_after(delay, Fault::CrashAfter { machine, changes: self.rng.u64(..12) }),
            3 => {
                world
                    .inject_after(delay, Fault::Isolate { side: MachineSet::of([machine]), lasts });
            }
            4 => world.inject_after(delay, Fault::Pause { machine, lasts }),
            5 => self.cut_power(world, delay, MachineSet::ALL),
            _ => self.lose_tail(world, delay, machine, lasts / 8),
        }
    }

    fn draw_duration(&mut self) -> Time {
        let ticks = pick(&mut self.rng, [3, 20, 50, 120]);
        self.rng.u64(1..ticks * TICK)
    }

    /// Any machine, but most often the leader.
    fn victim(&mut self, world: &World) -> usize {
        let anyone = self.rng.usize(..world.machines.len());
        world.leader().filter(|_| self.rng.u8(..3) == 0).unwrap_or(anyone)
    }

    fn some_machines(&mut self, world: &World) -> MachineSet {
        MachineSet::of((0..world.machines.len()).filter(|_| self.rng.bool()))
    }

    /// The machines of the voters, in any order.
    fn voters(&mut self, world: &World) -> Vec<usize> {
        let mut voters: Vec<usize> = match world.history.membership() {
            Some(membership) => membership.voters().map(|it| number_of(&it.name)).collect(),
            None => (0..world.plan.initial_members).collect(),
        };
        self.rng.shuffle(&mut voters);
        voters
    }

    /// Whether this disk may lose data now. Usually a majority of sound disks must remain.
    fn may_damage(&mut self, world: &World, machine: usize) -> bool {
        let voters = self.voters(world);
        let sound = voters.iter().filter(|it| **it != machine && !world.disks[**it].is_damaged());
        // If every disk forgot a cluster that has not committed yet, `init` would rightly go on.
        let exceeds_tolerance = self.exceeds_tolerance && !world.history.is_empty();
        exceeds_tolerance || sound.count() > voters.len() / 2
    }

    fn stop(&mut self, world: &mut World, delay: Time, machine: usize) {
        let how = pick(
            &mut self.rng,
            [Stop::Kill, Stop::Kill, Stop::PowerLoss, Stop::PowerLoss, Stop::Clean],
        );
        world.inject_after(delay, Fault::Stop { machine, how, down: self.draw_duration() / 2 + 1 });
    }

    fn cut_power(&mut self, world: &mut World, delay: Time, machines: MachineSet) {
        let down_max = self.draw_duration() / 2 + 2;
        for machine in (0..world.machines.len()).filter(|it| machines.has(*it)) {
            let (how, down) = (Stop::PowerLoss, self.rng.u64(1..down_max));
            world.inject_after(delay, Fault::Stop { machine, how, down });
        }
    }

    /// Stops a machine and damages its disk, or only cuts its power if the cluster cannot spare it.
    fn stop_and_damage(
        &mut self,
        world: &mut World,
        delay: Time,
        machine: usize,
        fault: DiskFault,
        down: Time,
    ) {
        let mut how = pick(&mut self.rng, [Stop::Kill, Stop::Kill, Stop::PowerLoss, Stop::Clean]);
        if !fault.loses_data() || self.may_damage(world, machine) {
            // It counts from now, or several plans could each take the last disk to spare.
            if fault.loses_data() {
                world.disks[machine].mark_damaged();
            }
            world.inject_after(delay, Fault::Disk { machine, fault });
        } else {
            how = Stop::PowerLoss;
        }
        world.inject_after(delay, Fault::Stop { machine, how, down: down + 1 });
        if self.rng.u8(..5) == 0 {
            world.inject_after(delay, Fault::CrashAfter { machine, changes: self.rng.u64(..40) });
        }
    }

    /// Makes a machine lose the end of its log.
    fn lose_tail(&mut self, world: &mut World, delay: Time, machine: usize, down: Time) {
        if world.plan.mode == Mode::Relaxed && self.rng.u8(..4) != 0 {
            return world.inject_after(delay, Fault::Stop { machine, how: Stop::PowerLoss, down });
        }
        let fault =
            if self.rng.u8(..8) == 0 { DiskFault::Emptied } else { DiskFault::tail(&mut self.rng) };
        self.stop_and_damage(world, delay, machine, fault, down);
    }

    fn crash(&mut self, world: &mut World) {
        let machine = self.victim(world);
        if self.rng.u8(..3) == 0 {
            world.inject_after(0, Fault::CrashAfter { machine, changes: self.rng.u64(..40) });
        } else {
            self.stop(world, 0, machine);
        }
    }

    fn crash_several(&mut self, world: &mut World) {
        let machines = if self.rng.bool() { MachineSet::ALL } else { self.some_machines(world) };
        if self.rng.u8(..4) != 0 {
            // Sometimes their fsyncs hang first, so that there is more to lose.
            let lasts = pick(&mut self.rng, [0, 0, 0, 20 * TICK]);
            for machine in (0..world.machines.len()).filter(|it| lasts > 0 && machines.has(*it)) {
                world.inject_after(0, Fault::HungSync { machine, lasts });
            }
            return self.cut_power(world, lasts, machines);
        }
        for machine in (0..world.machines.len()).filter(|it| machines.has(*it)) {
            self.stop(world, 0, machine);
        }
    }

    /// A rolling restart, by an operator who does not always wait for one node before the next.
    fn restart_in_turn(&mut self, world: &mut World) {
        let mut delay = 0;
        for machine in self.voters(world) {
            world.inject_after(delay, Fault::Terminate { machine });
            delay += self.draw_duration() / 4;
        }
    }

    fn reset_connections(&mut self, world: &mut World) {
        for _ in 0..self.rng.u8(1..8) {
            let (from, to) = (self.victim(world), self.victim(world));
            if from != to {
                let fault = Fault::Reset { from, to, loses: self.rng.bool() };
                world.inject_after(self.rng.u64(..10 * TICK), fault);
            }
        }
    }

    fn run_out_of_room(&mut self, world: &mut World) {
        let machine = self.victim(world);
        let space = pick(&mut self.rng, [Space::Tight, Space::Low, Space::Critical]);
        world.inject_after(0, Fault::Room { machine, space });
        world.inject_after(2 * self.draw_duration(), Fault::Room { machine, space: Space::Ample });
    }

    fn hold_up_compaction(&mut self, world: &mut World) {
        let (machine, percent) = (self.victim(world), pick(&mut self.rng, [30, 70, 100]));
        world.inject_after(0, Fault::CompactionBehind { machine, percent });
        world.inject_after(self.draw_duration(), Fault::CompactionBehind { machine, percent: 0 });
    }

    fn pause(&mut self, world: &mut World) {
        let (machine, lasts) = (self.victim(world), self.draw_duration());
        let fault = if lasts.is_multiple_of(2) {
            Fault::Pause { machine, lasts }
        } else {
            Fault::Suspend { machine, lasts }
        };
        world.inject_after(0, fault);
    }

    fn partition(&mut self, world: &mut World) {
        let (one, other) =
            (MachineSet::of([self.victim(world)]), MachineSet::of([self.victim(world)]));
        let (some, lasts) = (self.some_machines(world), self.draw_duration());
        let cut = |from, to| Fault::Cut { from, to, lasts };
        let faults = match self.rng.u8(..7) {
            6 => {
                let connection =
                    if self.rng.bool() { Connection::Bulk } else { Connection::Control };
                vec![Fault::CutOneConnection { to: some, connection, lasts }]
            }
            0 => vec![Fault::Isolate { side: one, lasts }],
            1 => vec![Fault::Isolate { side: some, lasts }],
            2 => vec![cut(one, MachineSet::ALL)],
            3 => vec![cut(MachineSet::ALL, one)],
            4 => vec![cut(one, other), cut(other, one)],
            _ => vec![cut(some, self.some_machines(world))],
        };
        for fault in faults {
            world.inject_after(0, fault);
        }
    }

    /// A disk is slow, hung, full or failing for a while.
    fn degrade_disk(&mut self, world: &mut World) {
        let (machine, lasts) = (self.victim(world), self.draw_duration());
        let what = pick(&mut self.rng, [IoFault::Write, IoFault::Sync]);
        let fault = match self.rng.u8(..6) {
            4 => Fault::HungSync { machine, lasts },
            5 if lasts.is_multiple_of(2) => Fault::HungStateDisk { machine, lasts },
            5 => Fault::HungState { machine, lasts },
            0 => Fault::SlowDisk { machine, step: 6 * TICK, lasts },
            1 => Fault::SlowDisk { machine, step: 10_000 * TICK, lasts },
            _ if world.plan.mode == Mode::Relaxed && !self.may_damage(world, machine) => return,
            2 => Fault::FullDisk { machine, lasts },
            _ => Fault::FailingDisk { machine, what, after: self.rng.u64(..10), lasts },
        };
        world.inject_after(0, fault);
    }

    fn damage(&mut self, world: &mut World) {
        let (machine, down) = (self.victim(world), self.draw_duration() / 2);
        let fault = match self.rng.u8(..12) {
            0 => DiskFault::RuntimeLost,
            1 => DiskFault::OneMetaLost,
            2 => DiskFault::MetaLost,
            3 => DiskFault::ListLost,
            4 | 5 => DiskFault::StateLost,
            6 | 7 => DiskFault::Emptied,
            _ => DiskFault::tail(&mut self.rng),
        };
        self.stop_and_damage(world, 0, machine, fault, down);
    }

    fn corrupt(&mut self, world: &mut World) {
        let machine = self.victim(world);
        let (log, state) = (Fault::CorruptLog { machine }, Fault::CorruptState { machine });
        if self.exceeds_tolerance && self.rng.u8(..16) == 0 {
            // A bug in applying strikes every node alike.
            for machine in self.voters(world) {
                world.inject_after(0, Fault::MisapplyEntry { machine });
            }
        } else if self.may_damage(world, machine) {
            world.inject_after(
                0,
                pick(&mut self.rng, [log, log, state, Fault::MisapplyEntry { machine }]),
            );
        }
    }

    /// Takes a backup of a disk, or brings an earlier backup back.
    fn old_copy(&mut self, world: &mut World) {
        let machine = self.victim(world);
        if !world.disks[machine].has_backup() || self.rng.u8(..4) == 0 {
            return world.inject_after(0, Fault::Backup { machine });
        }
        let (new_files, in_place) = (Some(Restore::NewFiles), Some(Restore::InPlace));
        let log = pick(&mut self.rng, [new_files, new_files, in_place, in_place, in_place, None]);
        let fault = DiskFault::OldCopy { log, state: log.is_none() || self.rng.u8(..4) != 0 };
        let down = self.draw_duration() / 2;
        self.stop_and_damage(world, 0, machine, fault, down);
    }

    /// The others see a node restart. Its disk then goes back to before that, while it can hear nobody.
    fn hide_old_copy_from_witnesses(&mut self, world: &mut World) {
        let (machine, later) = (self.victim(world), self.rng.u64(10..30) * TICK);
        let (to, lasts) = (MachineSet::of([machine]), self.rng.u64(30..90) * TICK);
        world.inject_after(0, Fault::Backup { machine });
        world.inject_after(1, Fault::Stop { machine, how: Stop::Kill, down: 1 });
        world.inject_after(later, Fault::Cut { from: MachineSet::ALL, to, lasts });
        let fault = DiskFault::OldCopy { log: Some(Restore::InPlace), state: true };
        self.stop_and_damage(world, later, machine, fault, 1);
        self.next_at = self.next_at.max(world.now() + later + lasts);
    }

    fn unmount(&mut self, world: &mut World) {
        let (machine, down, away) =
            (self.victim(world), self.draw_duration() / 4, self.draw_duration() / 2);
        if self.may_damage(world, machine) {
            self.stop_and_damage(world, 0, machine, DiskFault::Unmounted, down);
            self.stop_and_damage(world, down + away, machine, DiskFault::Remounted, down);
        }
    }

    fn change_membership(&mut self, world: &mut World) {
        let Some(membership) = world.history.membership() else { return };
        let machine = self.rng.usize(..world.machines.len());
        let seat = member_id(membership, machine);
        let fault = match seat {
            None => Fault::Add { machine, learner: self.rng.bool() },
            Some(id) if membership.voters().all(|it| it.public_id() != id) && self.rng.bool() => {
                Fault::Promote { machine }
            }
            Some(_) => Fault::Remove { machine },
        };
        if seat.is_none() && self.rng.u8(..4) == 0 {
            world.inject_after(0, Fault::Misconfigure { machine });
        }
        world.inject_after(0, fault);
    }

    /// A seat moves to a machine that has none, which may be a former member's. At times it is moved back at once.
    fn move_seat(&mut self, world: &mut World) {
        let Some(membership) = world.history.membership() else { return };
        let free = (0..world.machines.len()).filter(|it| member_id(membership, *it).is_none());
        let Some(to) = self.rng.choice(free.collect::<Vec<_>>()) else { return };
        let machine = self.victim(world);
        world.inject_after(0, Fault::Move { machine, to });
        if self.rng.u8(..3) == 0 {
            world.inject_after(self.draw_duration() / 2, Fault::Move { machine: to, to: machine });
        }
    }

    /// A follower bids only after 10 s with one leader, which hands over 2 s later. So once in a run, the faults rest until about then.
    fn await_bids(&mut self, world: &mut World) {
        if !std::mem::replace(&mut self.has_awaited_bids, true) {
            let rest = self.rng.u64(10 * SECOND..13 * SECOND);
            self.next_at = world.now() + rest;
            self.next_trigger_from = world.now() + 10 * SECOND;
            self.ends_at += rest + 2 * SECOND;
        }
    }

    /// Two voters are removed one right after the other, and the leader restarts meanwhile.
    fn shrink(&mut self, world: &mut World) {
        let mut delay = 0;
        for machine in self.voters(world).into_iter().take(2) {
            world.inject_after(delay, Fault::Remove { machine });
            delay += self.rng.u64(..2 * TICK);
        }
        if let Some(machine) = world.leader() {
            self.stop(world, delay, machine);
        }
    }

    /// An operator runs `init` on a cluster that exists.
    fn init_again(&mut self, world: &mut World) {
        let machine = self.victim(world);
        for repetition in 0..40 {
            world.inject_after(repetition * TICK, Fault::Init { machine });
        }
    }

    /// Leadership goes away and comes back while reads of the first term are still under way.
    fn move_leader(&mut self, world: &mut World) {
        world.inject_after(0, Fault::MoveLeader { machine: self.voters(world)[0] });
        if let Some(machine) = world.leader().filter(|_| self.rng.bool()) {
            world.inject_after(self.rng.u64(..12 * TICK), Fault::MoveLeader { machine });
        }
    }

    /// The leader is far from the others for long enough to give way.
    fn slow_down_leader(&mut self, world: &mut World) {
        let Some(machine) = world.leader() else { return };
        let lasts = self.rng.u64(80..200) * TICK;
        world.inject_after(0, Fault::Distant { machine, delay: 2 * TICK });
        world.inject_after(lasts, Fault::Distant { machine, delay: 0 });
    }

    /// The leader's state hangs for so long that it takes back the work which waits for it.
    fn stall_leader(&mut self, world: &mut World) {
        let Some(machine) = world.leader() else { return };
        let lasts = self.rng.u64(20..80) * TICK;
        world.inject_after(0, Fault::HungStateDisk { machine, lasts });
    }

    /// A leader goes on evaluating alone, and later leads again.
    fn depose(&mut self, world: &mut World) {
        let Some(machine) = world.leader() else { return };
        let lasts = self.rng.u64(14..40) * TICK;
        world.inject_after(0, Fault::Isolate { side: MachineSet::of([machine]), lasts });
        world.inject_after(lasts + self.rng.u64(..12 * TICK), Fault::MoveLeader { machine });
    }

    /// A bare majority commits alone. Then some of it lose their tails, and meet the voters that never
    /// got those entries.
    fn lose_tail_and_meet_the_laggards(&mut self, world: &mut World) {
        let Some(leader) = world.leader() else { return };
        let mut ahead = self.voters(world);
        let minority = ahead.len().saturating_sub(1) / 2;
        let behind: Vec<usize> =
            ahead.iter().copied().filter(|it| *it != leader).take(minority).collect();
        ahead.retain(|it| !behind.contains(it));
        let (lead, lasts) = (self.rng.u64(TICK..20 * TICK), self.rng.u64(20..70) * TICK);
        world.inject_after(
            0,
            Fault::Isolate { side: MachineSet::of(behind.iter().copied()), lasts: lead },
        );

        let (losers, rest) = ahead.split_at(pick(&mut self.rng, [1, 1, 1, ahead.len()]));
        world.inject_after(
            lead,
            Fault::Isolate { side: MachineSet::of(rest.iter().copied()), lasts },
        );
        for &machine in losers {
            let down = self.rng.u64(1..4 * TICK);
            self.lose_tail(world, lead, machine, down);
            if self.rng.u8(..3) == 0 {
                let again = lead + down + self.rng.u64(1..3 * TICK);
                let how = pick(&mut self.rng, [Stop::Kill, Stop::PowerLoss]);
                world.inject_after(again, Fault::Stop { machine, how, down: 1 });
            }
        }
        // Sometimes it first hears a little from the old leader.
        if self.rng.u8(..3) == 0 {
            let glimpse = lead + self.rng.u64(..6 * TICK);
            let (from, to) =
                (MachineSet::of(rest.iter().copied()), MachineSet::of(losers.iter().copied()));
            world.inject_after(lead, Fault::Cut { from, to, lasts: 0 });
            world.inject_after(lead, Fault::Cut { from: to, to: from, lasts: 0 });
            world.inject_after(glimpse, Fault::Isolate { side: from, lasts });
        }
        self.next_at = self.next_at.max(world.now() + lead + lasts / 2);
    }

    /// One voter falls behind, and the rest lose power. Some of them return at once with a damaged
    /// last write, and the others stay away for a while.
    fn damage_last_write(&mut self, world: &mut World) {
        let voters = self.voters(world);
        let Some((&behind, ahead)) = voters.split_first() else { return };
        let (lead, away) = (self.rng.u64(TICK..8 * TICK), self.rng.u64(20..70) * TICK);
        world.inject_after(0, Fault::Isolate { side: MachineSet::of([behind]), lasts: lead });
        for (place, &machine) in ahead.iter().enumerate() {
            let is_damaged = place < voters.len() / 2 && self.may_damage(world, machine);
            if is_damaged {
                let damage = pick(&mut self.rng, [Flipped, FlippedWithMark, Zeroed, Truncated]);
                world.disks[machine].mark_damaged();
                world
                    .inject_after(lead, Fault::Disk { machine, fault: DiskFault::Tail(damage, 8) });
            }
            let down = if is_damaged { 1 } else { away };
            world.inject_after(lead, Fault::Stop { machine, how: Stop::PowerLoss, down });
        }
        self.next_at = self.next_at.max(world.now() + lead + away / 2);
    }

    /// The voters all lose power, and a learner does not.
    fn lose_what_a_learner_saw(&mut self, world: &mut World) {
        let (machine, voters) = (world.machines.len() - 1, self.voters(world));
        if !world.machines[machine].has_ever_started() {
            return world.inject_after(0, Fault::Add { machine, learner: true });
        }
        self.cut_power(world, 0, MachineSet::of(voters));
    }

    /// The cluster grows if it can. Then every initial member starts on an empty disk at once, because
    /// the disks were replaced or failed to mount. The operator does not run `init` again.
    fn empty_the_initial_members(&mut self, world: &mut World) {
        let (initial_members, voters) = (world.plan.initial_members, self.voters(world));
        if let Some(machine) =
            (initial_members..world.machines.len()).find(|it| !voters.contains(it))
        {
            return world.inject_after(0, Fault::Add { machine, learner: false });
        }
        let (down, away, come_back) =
            (self.draw_duration() / 4, self.draw_duration(), self.rng.u8(..4) != 0);
        let can_spare_them =
            voters.iter().filter(|it| **it >= initial_members).count() > voters.len() / 2;
        if world.history.is_empty() || !(come_back || can_spare_them || self.exceeds_tolerance) {
            return;
        }
        let mut restart = |delay, fault| {
            for machine in 0..initial_members {
                let how = pick(&mut self.rng, [Stop::Kill, Stop::PowerLoss, Stop::Clean]);
                world.inject_after(delay, Fault::Disk { machine, fault });
                world.inject_after(delay, Fault::Stop { machine, how, down: down + 1 });
            }
        };
        restart(0, if come_back { DiskFault::Unmounted } else { DiskFault::Emptied });
        if come_back {
            restart(down + away, DiskFault::Remounted);
        }
        self.next_at = self.next_at.max(world.now() + 2 * down + away);
    }

    /// One machine is away for long enough to need a checkpoint. Sometimes no entries reach it for a
    /// while after that, so that it falls behind again while a slow transfer is under way.
    fn leave_behind(&mut self, world: &mut World) {
        let (side, lasts) = (MachineSet::of([self.victim(world)]), self.rng.u64(30..100) * TICK);
        world.inject_after(0, Fault::Isolate { side, lasts });
        self.next_at = self.next_at.max(world.now() + lasts);
        if self.rng.bool() {
            let (connection, again) = (Connection::Bulk, lasts / 2);
            world.inject_after(
                lasts,
                Fault::CutOneConnection { to: side, connection, lasts: again },
            );
            world.latency.fetch.usual_max = 2 * lasts;
            self.next_at += again;
        }
    }
}
