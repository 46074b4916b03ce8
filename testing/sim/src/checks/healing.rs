//! The liveness check that ends every run. The faults stop, and the cluster must come back by itself.
//!
//! 1. A bare majority must serve writes, while the other voters are off, deaf, mute or hung. If
//!    some of it have rebooted, it may first ask the operator to vouch for them.
//! 2. Every member must catch up with no write to help it, since a cluster may be idle for hours.
//! 3. Every member must serve under writes, and its watcher must get the latest one.
//! 4. Every lease must end, and the leader must then rest.
//!
//! The cluster is excused only if it says that it waits for an operator, and its disks really are
//! too damaged for it to go on.

use tidemark_kv::Keys;
use tidemark_log::{Index, Mode};
use tidemark_replica::{Member, Membership, Replica, Space, Waiting};

use super::leases::leases;
use super::survivors::check_survivors;
use crate::agenda::{SECOND, TICK, Time};
use crate::clients::RequestKind;
use crate::cluster::Cluster;
use crate::coverage::CoverageMark;
use crate::faults::Stop;
use crate::holders::TTL_SECONDS_MAX;
use crate::host::process::{Process, Work};
use crate::latency::LatencyProfile;
use crate::machine::{Io, IoDelays, MachineSet, name_of, number_of};
use crate::recovery::{adopt_waiting_nodes, rejoin_contradicted_nodes};
use crate::trace::{self, note};
use crate::violation::{Checked, broken, require};
use crate::world::{Event, World};

/// How long each stage may take: thirty seconds at the server's default tick.
const HEALING_MAX: Time = 1200 * TICK;
/// How long a cluster must stick to its excuse.
const EXCUSE_MIN: Time = 100 * TICK;
/// More than the smallest backlog, which a leader with a hung disk could take.
const MAJORITY_WRITES: u64 = 16;
/// The time between two looks at a cluster that heals.
const ROUND: Time = 6 * TICK;

/// Ends the faults and runs the stages. Returns the mark for the way in which the run ended.
pub fn heal(world: &mut World) -> Checked<CoverageMark> {
    end_faults(world);
    if !is_split_by_fork(world) {
        serve_without_a_minority(world)?;
    }
    end_faults(world);

    let began = world.now();
    let is_level = |it: &World| it.cluster().has_caught_up(it.history.last_committed().index);
    if let Some(end) = await_healing(world, None, is_level)? {
        return Ok(end);
    }

    let goal = world.history.last_committed().index + 1;
    let all_serve = |world: &World| {
        let members = world.history.membership().map_or(&[][..], |it| &it.members);
        let serves = |it: &Member| world.calls.has_served_since(number_of(&it.peer_address), began);
        members.iter().all(serves)
            && world.calls.has_written_since(began)
            && world.cluster().has_caught_up(goal)
    };
    if let Some(end) = await_healing(world, Some(RequestKind::Put), all_serve)? {
        return Ok(end);
    }
    await_watchers(world)?;
    if world.plan.has_range_tombstones() {
        await_sweeps(world)?;
    }
    if world.plan.has_leases { await_expiries(world) } else { Ok(CoverageMark::Healed) }
}

/// Whoever leads now must sweep what was hidden under any earlier leader.
fn await_sweeps(world: &mut World) -> Checked {
    let end = world.now() + HEALING_MAX;
    while !world.history.record(world.history.last_committed())?.state.range_tombstones().is_empty()
    {
        require!(world.now() < end, Liveness, "hidden rows stay{}", world.cluster().describe());
        world.step()?;
    }
    Ok(())
}

/// A grant that was lost on its way to the leader may be sent again seconds after the faults have ended.
fn await_expiries(world: &mut World) -> Checked<CoverageMark> {
    let (began, lasts) = (world.now(), (TTL_SECONDS_MAX.cast_unsigned() + 3) * SECOND);
    while world.now() < began.max(world.calls.leases.last_started_at) + lasts {
        world.step()?;
    }
    let last = world.history.record(world.history.last_committed())?;
    let (left, last_write) = (leases(&last.state), last.last_write);
    // A state that was damaged before the faults ended may show it only now.
    if !left.is_empty() && rightly_awaits_operator(world.cluster(), world.plan.mode) {
        return Ok(CoverageMark::AwaitsOperator);
    }
    require!(left.is_empty(), Leases, "{left:?} do not end{}", world.cluster().describe());
    world.run_for(SECOND)?;
    let rests = world.history.record(world.history.last_committed())?.last_write == last_write;
    require!(rests || world.plan.compactor.is_some(), Leases, "the clock runs without leases");
    Ok(CoverageMark::Healed)
}

fn end_faults(world: &mut World) {
    trace::locate(world.now(), None);
    note!("HEALING");
    world.stop_injecting();
    world.network.heal();
    world.clients.stop();
    world.latency = LatencyProfile::HEALTHY;
    // An operation that began on a slow disk would otherwise keep that fault in force.
    world.agenda.hasten(world.latency.unsynced_max, |event| {
        matches!(event, Event::Work { work: Work::Log(_) | Work::SyncTimer, .. })
    });
    for machine in 0..world.machines.len() {
        let it = &mut world.machines[machine];
        it.io = IoDelays::default();
        it.space = Space::Ample;
        it.log_room_bytes = None;
        world.disks[machine].heal(it.process.is_some());
        if let Some(process) = &mut it.process {
            process.applier.will_misapply = false;
        }
        if it.boot_at.is_some() {
            world.boot_after(machine, 1);
        }
    }
}

/// A sound majority must serve, whatever keeps the others away, unless a rule of doubt needs them.
fn serve_without_a_minority(world: &mut World) -> Checked {
    let Some(membership) = world.history.membership().cloned() else { return Ok(()) };
    let mut voters: Vec<usize> = membership.voters().map(|it| number_of(&it.name)).collect();
    // Half of the time, the leader is among the absent.
    let leader = world.leader().filter(|_| world.rng.bool());
    world.rng.shuffle(&mut voters);
    voters.sort_by_key(|it| Some(*it) == leader);
    let (present, absent) = voters.split_at(membership.majority());
    for &machine in absent {
        keep_away(world, machine)?;
    }
    // If only an absent voter knows of a removal, the others still need the node that was removed.
    let reachable: Vec<usize> =
        (0..world.machines.len()).filter(|it| !absent.contains(it)).collect();
    let acknowledged = |world: &World| world.coverage.count(CoverageMark::WriteAnswered);
    let (deadline, goal) = (world.now() + HEALING_MAX / 2, acknowledged(world) + MAJORITY_WRITES);
    while acknowledged(world) < goal {
        let cluster = world.cluster();
        if majority_may_wait(cluster, world.plan.mode, &membership, present)
            || smaller_side_of_fork(world, present) > 0
        {
            return Ok(());
        }
        let in_time = world.now() < deadline;
        if !in_time && has_missed_a_promotion(cluster, &membership, present) {
            return Ok(());
        }
        require!(in_time, Liveness, "{present:?} do not serve alone{}", cluster.describe());
        for &machine in present.iter().cycle().take(4) {
            world.request(machine, RequestKind::Put);
        }
        adopt_waiting_nodes(world, &reachable)?;
        world.run_for(ROUND / 2)?;
    }
    world.coverage.add(CoverageMark::MajorityServed);
    Ok(())
}

/// Whether one of the `present` voters has just been promoted, and none of them knows. That is an open bug, which
/// `a_majority_serves_although_it_has_yet_to_learn_of_a_promotion` shows. No operator has been told of that promotion.
fn has_missed_a_promotion(cluster: Cluster<'_>, latest: &Membership, present: &[usize]) -> bool {
    present.iter().all(|machine| {
        cluster.replica(*machine).map(|it| &it.identity().membership).is_some_and(|known| {
            let voters = known.voters().filter(|it| present.contains(&number_of(&it.name)));
            known.voters().count() + 1 == latest.voters().count()
                && voters.count() < known.majority()
        })
    })
}

fn keep_away(world: &mut World, machine: usize) -> Checked {
    let (it, how) = (MachineSet::of([machine]), world.rng.u8(..4));
    note!("n{machine} is {}", ["off", "deaf", "mute", "hung"][usize::from(how)]);
    match how {
        0 => {
            world.stop(machine, Stop::PowerLoss)?;
            world.boot_after(machine, 2 * HEALING_MAX);
        }
        1 => world.network.cut(MachineSet::ALL, it, Time::MAX),
        2 => world.network.cut(it, MachineSet::ALL, Time::MAX),
        _ => world.machines[machine].io.hang(Io::Log, Time::MAX),
    }
    Ok(())
}

/// Whether the `present` voters, a bare majority of `membership`, are not promised to serve.
fn majority_may_wait(
    cluster: Cluster<'_>,
    mode: Mode,
    membership: &Membership,
    present: &[usize],
) -> bool {
    let is_in_doubt = |machine: &usize| is_rightly_in_doubt(cluster, *machine);
    cluster.disks.iter().any(crate::disks::Disk::is_damaged)
        || cluster.history.membership().map(|it| &it.members) != Some(&membership.members)
        || pairs_to_come(cluster, present)
            .iter()
            .any(|it| it.voters().any(|it| !present.contains(&number_of(&it.name))))
        || (mode == Mode::Relaxed && present.iter().any(is_in_doubt))
}

/// Whether the node says that it may have lost entries, and some fault has given it cause to.
fn is_rightly_in_doubt(cluster: Cluster<'_>, machine: usize) -> bool {
    let disk = &cluster.disks[machine];
    let has_cause = cluster.history.may_have_lost_entries(machine)
        || disk.is_damaged()
        || disk.runtime_was_ever_lost();
    has_cause && cluster.replica(machine).is_some_and(|it| it.identity().doubt.ack_mark().is_some())
}

/// Reads from every machine, and maybe writes, until `done`. Returns the mark of an excuse if the
/// cluster has one instead.
fn await_healing(
    world: &mut World,
    write: Option<RequestKind>,
    done: impl Fn(&World) -> bool,
) -> Checked<Option<CoverageMark>> {
    let (deadline, mut excused_since) = (world.now() + HEALING_MAX, None);
    while world.now() < deadline {
        for machine in 0..world.machines.len() {
            world.request(machine, RequestKind::Read);
            if let Some(write) = write {
                world.request(machine, write);
            }
        }
        let blocker = world.operator.disk_that_blocks_init(world.cluster());
        if let Some(machine) = blocker.or_else(|| copy_that_is_awaited(world)) {
            world.disks[machine].empty_at_next_boot();
            world.stop_and_restart(machine, Stop::Kill)?;
        }
        rejoin_contradicted_nodes(world)?;
        if has_only_a_bare_majority(world) {
            adopt_waiting_nodes(world, &(0..world.machines.len()).collect::<Vec<_>>())?;
        }
        world.run_for(ROUND)?;
        if done(world) {
            return Ok(None);
        }
        let (cluster, now) = (world.cluster(), world.now());
        if cluster.has_majority_diverged() {
            return Ok(Some(CoverageMark::UndetectableDivergence));
        }
        let is_excused =
            rightly_awaits_operator(cluster, world.plan.mode) || is_split_by_fork(world);
        excused_since = is_excused.then(|| excused_since.unwrap_or(now));
        if excused_since.is_some_and(|since| now >= since + EXCUSE_MIN) {
            // Beside a fork, a position no longer names one entry.
            if !world.may_fork_spread {
                check_survivors(cluster, world.plan.mode)?;
            }
            return Ok(Some(CoverageMark::AwaitsOperator));
        }
    }
    broken!(Liveness, "the cluster has not healed{}", world.cluster().describe())
}

/// The memberships of two voters that have yet to commit, and that the next commit would need: those in
/// a leader's log, or else in the longest among these `machines`.
fn pairs_to_come<'a>(cluster: Cluster<'a>, machines: &[usize]) -> Vec<&'a Membership> {
    let candidates =
        || cluster.processes().filter(|it| machines.contains(&it.machine) && is_voter(it));
    let longest = candidates()
        .map(|it| it.last)
        .max()
        .filter(|_| !candidates().any(|it| it.core.replica().is_leader()));
    let leaders = cluster.processes().filter(|it| it.core.replica().is_leader());
    let deciding = leaders.chain(candidates().filter(|it| Some(it.last) == longest));
    let pending = deciding.flat_map(|it| &it.core.replica().identity().pending);
    pending.filter(|it| it.voters().count() == 2).collect()
}

fn all_machines(cluster: Cluster<'_>) -> Vec<usize> {
    (0..cluster.machines.len()).collect()
}

/// Whether this damaged disk may have acknowledged more than any other voter holds. The others cannot tell
/// whether one of them held that too, and was rolled back.
fn has_lost_the_longest_log(cluster: Cluster<'_>, damaged: &Process) -> bool {
    let replica = damaged.core.replica();
    let own = replica.is_leader().then_some(damaged.last);
    let reached = replica.identity().doubt.ack_mark().max(own);
    let mut others = cluster.processes().filter(|it| is_voter(it) && it.machine != damaged.machine);
    cluster.disks[damaged.machine].is_damaged() && others.all(|it| Some(it.last) < reached)
}

/// The operator vouches for no copy, and so gives up what only it holds. Only a relaxed cluster without
/// a leader may ask for that, and only if that disk has had a fault, and its log really is longer than
/// every voter's.
fn copy_that_is_awaited(world: &World) -> Option<usize> {
    let cluster = world.cluster();
    if world.plan.mode == Mode::Strict || cluster.leader().is_some() {
        return None;
    }
    let longest = cluster.processes().filter(|it| is_voter(it)).map(|it| it.last).max();
    let is_said = |words: Waiting| {
        cluster.processes().any(|it| it.core.replica().waiting().as_ref() == Some(&words))
    };
    let is_rightly_named = |it: &Process| {
        let (disk, identity) = (&cluster.disks[it.machine], it.core.replica().identity());
        let may_be_copy = disk.is_rolled_back() || disk.may_be_taken_for_a_copy();
        let has_lost_id = disk.is_damaged() && identity.membership.member(identity.disk).is_none();
        (may_be_copy && is_said(Waiting::LongerCopy(name_of(it.machine))))
            || (has_lost_id && is_said(Waiting::LongerState(name_of(it.machine))))
    };
    let mut longer = cluster.processes().filter(|it| Some(it.last) > longest);
    longer.find(|it| is_rightly_named(it)).map(|it| it.machine)
}

fn is_voter(process: &Process) -> bool {
    let identity = process.core.replica().identity();
    identity.membership.is_voter(identity.disk)
}

/// Whether bad disks leave at most a bare majority of the voters. Otherwise no number of reboots may call
/// for an operator.
fn has_only_a_bare_majority(world: &World) -> bool {
    let cluster = world.cluster();
    let is_bad = |voter: &&Member| {
        cluster.processes().filter(|it| it.machine == number_of(&voter.name)).any(|it| {
            it.core.replica().identity().disk != voter.disk
                || (world.plan.mode == Mode::Strict && has_lost_the_longest_log(cluster, it))
        })
    };
    let is_bare = |membership: &Membership| {
        let bad = membership.voters().filter(is_bad).count();
        bad > 0 && membership.voters().count() <= membership.majority() + bad
    };
    cluster.processes().map(|it| it.core.replica().identity()).any(|identity| {
        let is_pair = identity.membership.voters().count() == 2;
        let pending = identity.pending.iter().filter(|_| is_pair);
        pending.chain([&identity.membership]).any(is_bare)
    })
}

fn rightly_awaits_operator(cluster: Cluster<'_>, mode: Mode) -> bool {
    // The only disk that knew of the latest membership may be among those that were lost.
    // What an outsider has heard of it does not count, since no member believes an outsider.
    let identities = || cluster.processes().map(|it| it.core.replica().identity());
    let is_believed = |disk| {
        identities().any(|it| [it.disk, disk].iter().all(|id| it.membership.member(*id).is_some()))
    };
    let known = identities().filter(|it| is_believed(it.disk)).map(|it| &it.membership);
    let known = known.filter(|it| it.cluster.is_some()).max_by_key(|it| it.position);
    pairs_to_come(cluster, &all_machines(cluster))
        .pop()
        .or(known)
        .or(cluster.history.membership())
        .is_some_and(|membership| {
            is_beyond_repair(cluster, mode, membership) && calls_for_operator(cluster, membership)
        })
}

/// Whether the voters hold both sides of a fork and say so, and neither side has a quorum. After a power
/// cut, a relaxed election needs every disk.
fn is_split_by_fork(world: &World) -> bool {
    let (cluster, mode) = (world.cluster(), world.plan.mode);
    let Some(membership) = cluster.history.membership() else { return false };
    let voters = || {
        let is_voter = |it: &&Process| membership.is_voter(it.core.replica().identity().disk);
        cluster.processes().filter(is_voter)
    };
    let doubts = || voters().map(|it| it.core.replica().identity().doubt);
    let needed = if mode == Mode::Relaxed && doubts().any(|it| it.ack_mark().is_some()) {
        voters().count()
    } else {
        membership.majority() + usize::from(doubts().any(|it| !it.is_confirmed()))
    };
    let machines: Vec<usize> = voters().map(|it| it.machine).collect();
    let smaller_side = smaller_side_of_fork(world, &machines);
    smaller_side > 0 && machines.len() - smaller_side < needed
}

/// How many of these nodes hold the side of a fork that fewer of them do. None counts until one says so.
fn smaller_side_of_fork(world: &World, machines: &[usize]) -> usize {
    let cluster = world.cluster();
    let nodes = || cluster.processes().filter(|it| machines.contains(&it.machine));
    let says_so = nodes().any(|it| matches!(it.core.replica().waiting(), Some(Waiting::Forked(_))));
    if world.may_fork_spread && says_so {
        cluster.history.smaller_side(nodes().map(|it| (it.machine, it.last)))
    } else {
        0
    }
}

/// Whether the disks are too damaged for the cluster to go on safely by itself.
fn is_beyond_repair(cluster: Cluster<'_>, mode: Mode, membership: &Membership) -> bool {
    let voters = membership.voters().count();
    let sound = membership.voters().filter(|it| !cluster.disks[number_of(&it.name)].is_damaged());
    let sound = sound.count();
    // A relaxed entry can be on one disk only, if the others that had it lost power.
    let has_lost_every_copy = mode == Mode::Relaxed
        && sound < voters
        && rebuildable(cluster) < cluster.history.last_committed().index;
    sound < membership.majority()
        || has_lost_every_copy
        || (mode == Mode::Relaxed && sound < voters && may_hold_last_copy(cluster, membership))
}

/// Whether a leader waits for an entry that no voter can read, and too few of the others are out of doubt
/// to show that it never committed.
fn may_hold_last_copy(cluster: Cluster<'_>, membership: &Membership) -> bool {
    let voters = || cluster.processes().filter(|it| is_voter(it));
    let replicas = || voters().map(|it| it.core.replica());
    let followers = voters().filter(|it| !it.core.replica().is_leader());
    let sure = followers.filter(|it| !is_rightly_in_doubt(cluster, it.machine));
    let is_blocked = |it: &Replica| match it.waiting() {
        Some(Waiting::UnreadableEntry { index, .. }) => no_voter_can_read(cluster, index),
        _ => false,
    };
    sure.count() < membership.majority() && replicas().any(is_blocked)
}

fn no_voter_can_read(cluster: Cluster<'_>, index: Index) -> bool {
    let mut voters = cluster.processes().filter(|it| is_voter(it));
    voters.all(|it| it.log.reader().entries(index, index, 0).is_err())
}

/// Whether some node says that only an operator can help.
fn calls_for_operator(cluster: Cluster<'_>, membership: &Membership) -> bool {
    let can_give_state = |it: &Replica| it.has_complete_state() && it.may_answer();
    let has_donor = membership
        .voters()
        .any(|voter| cluster.replica(number_of(&voter.name)).is_some_and(can_give_state));
    cluster.processes().any(|process| match process.core.replica().waiting() {
        Some(
            Waiting::DisksGone { .. }
            | Waiting::PossibleLoss
            | Waiting::Unconfirmed { .. }
            | Waiting::MayNotBeAlone { .. }
            | Waiting::BehindRecord { .. }
            | Waiting::BehindCommit(_)
            | Waiting::Orphaned
            | Waiting::NeedsInit { .. },
        ) if cluster.leader().is_none() => true,
        // A caller that is a member must name the remedy itself. An outsider cannot see whose disk is gone.
        Some(ref own @ Waiting::Claimed { has_leader: false, ref caller }) => {
            let is_outsider = cluster.replica(number_of(caller)).is_some_and(|caller| {
                let identity = caller.identity();
                match caller.waiting() {
                    Some(Waiting::NoSeat { .. }) => true,
                    Some(Waiting::NoMajority { silent }) => {
                        identity.membership.member(identity.disk).is_none()
                            && silent.contains(&name_of(process.machine))
                    }
                    _ => false,
                }
            });
            let names_remedy = own.to_string().contains("tidemark recover");
            cluster.leader().is_none() && is_outsider && names_remedy
        }
        Some(Waiting::DisksGone { .. }) => {
            !pairs_to_come(cluster, &all_machines(cluster)).is_empty()
        }
        Some(Waiting::UnreadableEntry { index, .. }) => no_voter_can_read(cluster, index),
        Some(Waiting::Fetching { donor: None, .. }) => !has_donor,
        _ => false,
    })
}

/// How far the committed entries could be rebuilt from all the sound states and readable logs.
fn rebuildable(cluster: Cluster<'_>) -> Index {
    let states = cluster.processes().map(|it| &it.applier).filter(|it| !it.is_corrupt());
    let positions = states.map(|it| it.state.position());
    let mut reached =
        positions.filter(|it| cluster.history.is_committed(*it)).max().unwrap_or_default().index;
    let holds = |process: &Process, index| {
        let read = process.log.reader().entries(index, index, 0);
        read.is_ok_and(|entries| cluster.history.is_committed(entries[0].position()))
    };
    while cluster.processes().any(|it| holds(it, reached + 1)) {
        reached = reached + 1;
    }
    reached
}

/// In a healed cluster, the watcher on each sound member must come to have the latest write.
fn await_watchers(world: &mut World) -> Checked {
    let last_event = world.history.record(world.history.last_committed())?.last_event;
    let deadline = world.now() + 100 * TICK;
    loop {
        let cluster = world.cluster();
        let lags = |it: &&Process| !it.watcher.has_received(last_event) && cluster.is_sound(it);
        let Some(Process { machine, watcher, .. }) = cluster.processes().find(lags) else {
            return Ok(());
        };
        require!(world.now() < deadline, Liveness, "n{machine}'s watcher is stuck at {watcher}");
        world.run_for(TICK)?;
    }
}
