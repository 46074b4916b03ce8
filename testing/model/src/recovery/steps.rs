//! Everything that can happen next, and what it does.
//!
//! A step is one exchange between the machines that it names, and any step may be put off for ever,
//! which stands for stopped nodes and partitions. The operator may run any command at any moment.

use super::promises::{self, Violation};
use super::rules::{Mutant, Rules};
use super::state::{
    Address, Cluster, ClusterNumber, Disk, Entry, Halt, Identity, Revision, Role, State,
    last_revision,
};

/// How far the time of day moves between two runs of `init`. No cluster takes so many writes.
const TIME_BETWEEN_INITS: Revision = 16;

/// One thing that happens. Each number is an address, or a set of addresses as bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Step {
    /// A node is elected by `quorum`, and commits a write on it. Only the leader learns of the commit.
    Commit { leader: Address, quorum: u8 },
    /// A node is elected, appends a write, and is cut off.
    Propose { leader: Address },
    /// A node takes the leader's log. If it is a learner, it becomes the voter of its seat.
    Follow { leader: Address, at: Address },
    /// A leader commits a membership that names the disk in one of its seats as a learner.
    Admit { leader: Address, at: Address },
    /// A disk that belongs to no cluster takes up a member's membership. It may have dialled a node
    /// of another cluster before.
    Join { at: Address, member: Address, has_dialled: Option<Address> },
    /// A node starts, and can reach at least the node at `reaches`, if any.
    Start { at: Address, reaches: Option<Address> },
    /// A running node exchanges hellos with another.
    Dial { at: Address, reaches: Address },
    /// The operator runs `recover --accept-loss`.
    AcceptLoss { at: Address },
    /// The operator runs `recover --rejoin`.
    Rejoin { at: Address },
    /// The operator takes a backup.
    Backup { at: Address },
    /// The operator restores the backup on an empty disk.
    Restore { at: Address },
    /// The operator runs `init`.
    Init(Init),
    /// A volume fails to mount, so that the node starts on an empty disk. Or it is mounted again.
    SwapVolume { at: Address },
    /// A disk loses its log, and keeps its state.
    LoseLog { at: Address },
    /// A seed's state loses its last entry.
    DamageSeed { at: Address },
    /// A member forgets its last write and keeps its id, as when a VM is reverted with its memory.
    RollBack { at: Address },
}

/// The circumstances of one `init`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Init {
    /// The machines in `--initial-cluster`.
    pub members: u8,
    /// Those of them that do not answer.
    pub silent: u8,
    /// A leader that one of them hears.
    pub hears: Option<Address>,
    /// Whether the clock is behind every revision.
    pub has_slow_clock: bool,
    /// Whether this is the same run of the command that created the last cluster.
    pub is_repetition: bool,
}

/// Lists the steps that may be possible in `state`.
pub(super) fn possible(rules: Rules, state: &State, steps: &mut Vec<Step>) {
    let (budget, addresses) = (&state.budget, 0..state.machines.len());
    for at in addresses.clone() {
        let disk = state.disk(at);
        if let Some(cluster) = state.led_by(at) {
            possible_for_leader(rules, state, (at, cluster), steps);
        }
        for other in addresses.clone().filter(|it| *it != at) {
            let Some(theirs) = state.disk(other).cluster() else { continue };
            if disk.cluster().is_some_and(|ours| ours != theirs) {
                steps.push(Step::Start { at, reaches: Some(other) });
                steps.push(Step::Dial { at, reaches: other });
            } else if state.disk(other).takes_part_in(theirs)
                && state.machines[at].has_seat_in(theirs)
                && rules.may_join(disk, theirs)
            {
                let is_foreign =
                    |it: &Address| state.disk(*it).cluster().is_some_and(|it| it != theirs);
                let dialled = addresses.clone().filter(is_foreign).map(Some).chain([None]);
                steps.extend(dialled.map(|has_dialled| Step::Join {
                    at,
                    member: other,
                    has_dialled,
                }));
            }
        }
        let (is_empty, is_member) = (disk.identity == Identity::Empty, disk.cluster().is_some());
        let (has_state, has_spare) = (disk.applied > 0, state.machines[at].unmounted.is_some());
        let may_be_seed = !budget.recovers_only_witnesses || disk.halt == Some(Halt::Contradicted);
        let lost_logs = if is_member { budget.lost_logs } else { budget.lost_logs_of_seeds };
        let candidates = [
            (disk.halt.is_some(), Step::Start { at, reaches: None }),
            (budget.seeds > 0 && may_be_seed, Step::AcceptLoss { at }),
            (budget.inits > 0 && !is_empty, Step::Rejoin { at }),
            (budget.backups > 0 && is_member && has_state, Step::Backup { at }),
            (budget.seeds > 0 && is_empty, Step::Restore { at }),
            (budget.unmounted_volumes > 0 || has_spare, Step::SwapVolume { at }),
            (lost_logs > 0 && !is_empty && has_state, Step::LoseLog { at }),
            (
                budget.damaged_seeds > 0 && disk.seed().is_some() && has_state,
                Step::DamageSeed { at },
            ),
            (budget.rollbacks > 0 && is_member && !disk.log.is_empty(), Step::RollBack { at }),
        ];
        steps.extend(candidates.into_iter().filter_map(|(may, step)| may.then_some(step)));
    }
    if budget.inits > 0 {
        (1..1 << addresses.end).for_each(|members| possible_inits(rules, state, members, steps));
    }
}

fn possible_for_leader(
    rules: Rules,
    state: &State,
    (leader, cluster): (Address, ClusterNumber),
    steps: &mut Vec<Step>,
) {
    if state.budget.writes > 0 && rules.may_serve(state, cluster) {
        let majority = state.majority(cluster, Role::Voter);
        let quorums = subsets(state.supporters(leader))
            .filter(|it| it & 1 << leader != 0 && it.count_ones() as usize == majority);
        steps.extend(quorums.map(|quorum| Step::Commit { leader, quorum }));
        steps.push(Step::Propose { leader });
    }
    for (at, machine) in state.machines.iter().enumerate().filter(|(at, _)| *at != leader) {
        let is_named = machine.disk.role_in(cluster).is_some();
        if is_named && machine.disk.takes_part_in(cluster) {
            steps.push(Step::Follow { leader, at });
        }
        if !is_named && machine.has_seat_in(cluster) && rules.wants_to_join(&machine.disk, cluster)
        {
            steps.push(Step::Admit { leader, at });
        }
    }
}

fn possible_inits(rules: Rules, state: &State, members: u8, steps: &mut Vec<Step>) {
    for silent in subsets(members).filter(|it| rules.creator(state, members, *it).is_some()) {
        let init = Init { members, silent, ..Init::default() };
        steps.push(Step::Init(init));
        if state.budget.slow_clocks > 0 {
            steps.push(Step::Init(Init { has_slow_clock: true, ..init }));
        }
        if rules.has(Mutant::IdIgnoresCreator) && state.clusters.len() > 1 {
            steps.push(Step::Init(Init { is_repetition: true, ..init }));
        }
        // A leader is heard only at the addresses of its own members.
        let is_heard = |leader: &Address| {
            let has_seat = |cluster| {
                state.addresses(members).any(|at| state.machines[at].has_seat_in(cluster))
            };
            state.led_by(*leader).is_some_and(has_seat)
        };
        if rules.has(Mutant::InitBesideLiveCluster) {
            let leaders = state.addresses(!members).filter(is_heard);
            steps.extend(leaders.map(|it| Step::Init(Init { hears: Some(it), ..init })));
        }
    }
}

fn subsets(bits: u8) -> impl Iterator<Item = u8> {
    (0..=bits).filter(move |it| it & !bits == 0)
}

/// The state after `step`, unless the step turns out to be impossible.
pub(super) fn take(rules: Rules, before: &State, step: Step) -> Option<State> {
    let mut state = before.clone();
    match step {
        Step::Commit { leader, quorum } => commit(&mut state, leader, quorum)?,
        Step::Propose { leader } => propose(&mut state, leader)?,
        Step::Follow { leader, at } => follow(rules, &mut state, leader, at)?,
        Step::Admit { leader, at } => {
            state.machines[at].name_disk(before.disk(leader).cluster()?, Role::Learner);
        }
        Step::Join { at, member, has_dialled } => {
            join(&mut state, at, before.disk(member).cluster()?);
            if let Some(other) = has_dialled {
                meet(rules, &mut state, (at, other), !rules.has(Mutant::ForgetEarlierHellos))?;
            }
        }
        Step::Start { at, reaches } => {
            state.machines[at].disk.halt.take_if(|_| rules.has(Mutant::ForgetHalt));
            if let Some(other) = reaches {
                meet(rules, &mut state, (at, other), !rules.has(Mutant::ServeBeforeDialling))?;
            }
        }
        Step::Dial { at, reaches } => meet(rules, &mut state, (at, reaches), true)?,
        Step::AcceptLoss { at } => {
            state.budget.seeds -= 1;
            state.machines[at].disk = as_seed(rules, before, before.disk(at))?;
        }
        Step::Rejoin { at } => state.machines[at].disk = Disk::default(),
        Step::Backup { at } => {
            state.budget.backups -= 1;
            let mut copy = *before.disk(at);
            copy.truncate(copy.applied.into());
            state.backup = as_seed(rules, before, &copy);
        }
        Step::Restore { at } => {
            state.budget.seeds -= 1;
            state.machines[at].disk = before.backup?;
        }
        Step::Init(circumstances) => init(rules, &mut state, circumstances)?,
        Step::SwapVolume { at } => {
            let machine = &mut state.machines[at];
            state.budget.unmounted_volumes -= u8::from(machine.unmounted.is_none());
            machine.disk = machine.unmounted.replace(machine.disk).unwrap_or_default();
        }
        Step::LoseLog { at } => lose_log(rules, &mut state, at)?,
        Step::DamageSeed { at } => {
            state.budget.damaged_seeds -= 1;
            state.machines[at].disk.truncate(before.disk(at).log.len() - 1);
        }
        Step::RollBack { at } => roll_back(&mut state, at)?,
    }
    if promises::gives_up_data(before, step, &state) {
        state.broken = Some(Violation::GaveUpData);
    }
    (state != *before).then_some(state)
}

fn propose(state: &mut State, leader: Address) -> Option<()> {
    let first_revision = state.cluster(state.disk(leader).cluster()?).first_revision;
    state.budget.writes -= 1;
    state.term += 1;
    let log = &mut state.machines[leader].disk.log;
    log.push(Entry { term: state.term, revision: last_revision(log).max(first_revision) + 1 });
    Some(())
}

fn commit(state: &mut State, leader: Address, quorum: u8) -> Option<()> {
    propose(state, leader)?;
    let source = *state.disk(leader);
    let cluster = source.cluster()?;
    for at in state.addresses(quorum) {
        let disk = &mut state.machines[at].disk;
        if is_contradicted(disk, &source) {
            return None;
        }
        (disk.log, disk.applied) = (source.log, disk.applied.max(source.applied));
        if disk.has_met_successor {
            state.broken = Some(Violation::ServedBesideSuccessor);
        }
    }
    state.machines[leader].disk.applied = source.log.len() as u8;
    if quorum == 1 << leader && state.majority(cluster, Role::Learner) > 1 {
        state.broken = Some(Violation::SingleCopy);
    }
    let history = &mut state.clusters[usize::from(cluster)].history;
    if !source.log.starts_with(history) {
        state.broken = Some(Violation::TwoHistories);
    }
    *history = source.log;
    Some(())
}

fn is_contradicted(disk: &Disk, leader: &Disk) -> bool {
    !leader.log.starts_with(disk.state())
}

fn follow(rules: Rules, state: &mut State, leader: Address, at: Address) -> Option<()> {
    let source = *state.disk(leader);
    let machine = &mut state.machines[at];
    if is_contradicted(&machine.disk, &source) {
        if !rules.has(Mutant::WipeWhenContradicted) {
            machine.disk.halt = Some(Halt::Contradicted);
            return Some(());
        }
        machine.disk.truncate(0);
    }
    (machine.disk.log, machine.disk.applied) =
        (source.log, machine.disk.applied.max(source.applied));
    machine.name_disk(source.cluster()?, Role::Voter);
    Some(())
}

fn join(state: &mut State, at: Address, cluster: ClusterNumber) {
    let has_leader = (0..state.machines.len()).any(|it| state.led_by(it) == Some(cluster));
    let disk = &mut state.machines[at].disk;
    if disk.role_in(cluster).is_none() && !has_leader {
        state.broken = Some(Violation::CapturedEmptyDisk);
    }
    disk.truncate(0);
    disk.identity = Identity::Member(cluster);
}

/// The node at `at` can reach the one at `other`, and finds out what is there if it `dials`.
fn meet(
    rules: Rules,
    state: &mut State,
    (at, other): (Address, Address),
    dials: bool,
) -> Option<()> {
    let (ours, theirs) = (state.disk(at).cluster()?, state.disk(other).cluster()?);
    let is_members_address = state.machines[other].has_seat_in(ours);
    let must_stop = is_members_address && promises::is_successor(state, theirs, ours);
    let stops = dials
        && rules.is_replaced_by(state.cluster(ours), state.cluster(theirs), is_members_address);
    let disk = &mut state.machines[at].disk;
    disk.has_met_successor |= must_stop;
    disk.halt = disk.halt.or(stops.then_some(Halt::Replaced));
    if stops && !must_stop {
        state.broken = Some(Violation::HaltedWithoutCause);
    }
    if stops && rules.has(Mutant::WipeWhenFenced) {
        *disk = Disk::default();
    }
    Some(())
}

/// A seed has a new id, and has applied its whole log.
fn as_seed(rules: Rules, state: &State, disk: &Disk) -> Option<Disk> {
    let identity = Identity::Seed(rules.seed_of(state, disk)?);
    Some(Disk { identity, log: disk.log, applied: disk.log.len() as u8, ..Disk::default() })
}

fn init(rules: Rules, state: &mut State, init: Init) -> Option<()> {
    let creator = rules.creator(state, init.members, init.silent)?;
    let (number, seed) = (state.clusters.len() as ClusterNumber, state.disk(creator).seed());
    state.budget.inits -= 1;
    state.budget.slow_clocks -= u8::from(init.has_slow_clock);
    let id = if init.is_repetition { state.cluster(number - 1).id } else { number };
    let time_of_day = if init.has_slow_clock { 0 } else { number * TIME_BETWEEN_INITS };

    for at in state.addresses(init.members) {
        let machine = &mut state.machines[at];
        let role = rules.first_role(&machine.disk, seed.is_some());
        let holds_other_data = !machine.disk.log.is_empty() && (at != creator || seed.is_none());
        if init.silent & 1 << at != 0 {
            machine.seats[usize::from(number)] = Some(role);
            state.broken = state.broken.or(holds_other_data.then_some(Violation::InitIgnoredData));
            continue;
        }
        if holds_other_data {
            machine.disk = Disk::default();
        }
        machine.name_disk(number, role);
    }

    let mut cluster = Cluster { id, root: id, ..Cluster::default() };
    let disk = &mut state.machines[creator].disk;
    disk.identity = Identity::Member(number);
    if let Some(seed) = seed {
        cluster = rules.cluster_from(seed, id, time_of_day);
        state.term += 1;
        disk.log.push(Entry { term: state.term, revision: cluster.first_revision });
        (disk.applied, cluster.history) = (disk.log.len() as u8, disk.log);
    }
    state.clusters.push(cluster);
    if let Some(leader) = init.hears {
        let is_replaced = promises::is_successor(state, number, state.disk(leader).cluster()?);
        state.machines[leader].disk.has_met_successor |= is_replaced;
    }
    Some(())
}

fn lose_log(rules: Rules, state: &mut State, at: Address) -> Option<()> {
    let disk = &mut state.machines[at].disk;
    match disk.identity {
        Identity::Seed(_) => state.budget.lost_logs_of_seeds -= 1,
        _ => state.budget.lost_logs -= 1,
    }
    disk.truncate(disk.applied.into());
    let Disk { log, applied, .. } = *disk;
    let cluster = disk.cluster().or(disk.seed().map(|it| it.cluster_id))?;
    *disk = Disk { identity: rules.identity_without_log(cluster), log, applied, ..Disk::default() };
    Some(())
}

/// No rule can keep a write that a voter forgets unseen, so the write leaves the cluster's history.
/// Every other promise still holds, and so a node that has applied it must keep it.
fn roll_back(state: &mut State, at: Address) -> Option<()> {
    state.budget.rollbacks -= 1;
    let disk = &mut state.machines[at].disk;
    let forgotten = *disk.log.last()?;
    disk.truncate(disk.log.len() - 1);
    state.clusters[usize::from(disk.cluster()?)].history.retain(|entry| *entry < forgotten);
    Some(())
}
