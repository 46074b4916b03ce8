//! Everything that can happen next, and what it does.
//!
//! There are no messages in flight. A step is one exchange between the nodes that it names, and any
//! step may be put off for ever, which stands for pauses, partitions and lost messages.

use super::promises::Violation;
use super::rules::{Mode, Mutant, Outcome, Rules, WINDOW};
use super::state::{
    Entry, Kind, Leadership, Membership, Node, Position, SEATS_MAX, Seat, State, common_prefix,
};
use super::{counts, extensions};

/// How far a write gets on its way to the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reach {
    /// The page cache.
    Written,
    /// The disk.
    Synced,
    /// The disk, and a further fsync has made the ack mark cover it.
    Marked,
}

/// What a node with a damaged tail still has, to tell how far its log went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Evidence {
    /// Only the process was killed, so the exact mark is in the runtime directory.
    RuntimeMark,
    /// The power failed. The ack mark on the disk is readable.
    DiskMark,
    /// The power failed, and the ack mark is damaged too.
    Nothing,
}

/// One thing that happens. Each number names a seat, unless its field says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum Step {
    /// The founders create a cluster.
    Bootstrap,
    /// A candidate is elected by the seats whose bits are set in `heard`.
    Elect { candidate: Seat, heard: u8 },
    /// A leader appends a client's write.
    Write { leader: Seat },
    /// A leader adds the node in `seat` as a voter, or removes that seat's voter.
    ChangeMembership { leader: Seat, seat: Seat },
    /// A node, which may be the leader itself, takes the leader's log up to the index `through`.
    Replicate { leader: Seat, to: Seat, through: u8, reach: Reach },
    /// The same, but the leader does not get the acknowledgement.
    ReplicateUnheard { leader: Seat, to: Seat, through: u8, reach: Reach },
    /// A follower of that leader begins to count commits itself.
    BeginCount { leader: Seat, follower: Seat },
    /// A follower that counts is given a voter's acknowledgement, which may be its own.
    Share { from: Seat, to: Seat },
    /// A leader finds that its machine was suspended, and starts again.
    LoseTime { leader: Seat },
    /// A voter takes the next entry of another's log.
    Extend { from: Seat, to: Seat },
    /// A node loses what it has not synced.
    PowerCut { seat: Seat },
    /// A stopped node loses all but `kept` entries of its log.
    DamageTail { seat: Seat, kept: u8, evidence: Evidence },
    /// A node is started on an empty disk.
    EmptyDisk { seat: Seat },
    /// A node loses its log and its id, and keeps its state.
    LoseLog { seat: Seat },
    /// An operator copies a disk.
    TakeCopy { seat: Seat },
    /// An operator puts that copy back.
    RestoreCopy,
    /// A member that `to` knows to be removed makes up a membership of those two.
    Lie { liar: Seat, to: Seat },
    /// A node without a leader is shown the later membership of an outsider, and may take it.
    Claim { outsider: Seat, to: Seat },
}

/// Lists the steps that are possible in `state`.
pub(super) fn possible(rules: Rules, state: &State, steps: &mut Vec<Step>) {
    let founders_are_empty = state.nodes.iter().all(|it| !it.is_founder || it.membership.is_none());
    // The operator runs `init` once.
    if state.histories == 0 || (founders_are_empty && rules.has(Mutant::BootstrapWithoutInit)) {
        steps.push(Step::Bootstrap);
    }
    if state.copy.is_some_and(|copy| !is_hopeless(rules, state, copy)) {
        steps.push(Step::RestoreCopy);
    }
    counts::possible(state, steps);
    extensions::possible(state, steps);
    for (seat, node) in state.nodes.iter().enumerate() {
        let Some(membership) = &node.membership else { continue };
        if node.leadership.is_some() {
            possible_for_leader(rules, state, seat, steps);
        } else if state.budget.elections > 0 && state.is_present(membership, seat) {
            let present = state.present_voters(membership).fold(0, |bits, it| bits | 1 << it);
            let subsets =
                (1..=present).filter(|bits| bits & !present == 0 && bits & 1 << seat != 0);
            steps.extend(subsets.map(|heard| Step::Elect { candidate: seat, heard }));
        }
        possible_faults(rules, state, seat, steps);
        let outsiders = (0..state.nodes.len()).filter(|it| membership.voters[*it].is_none());
        for outsider in outsiders.filter(|_| node.leadership.is_none()) {
            steps.push(Step::Claim { outsider, to: seat });
            steps.extend((state.budget.lies > 0).then_some(Step::Lie { liar: outsider, to: seat }));
        }
    }
}

/// No rule can save a sole voter from an unseen rollback, until those that join it have all that it committed alone.
fn is_hopeless(rules: Rules, state: &State, (seat, copy): (Seat, Node)) -> bool {
    let alone = state.promises.committed_alone();
    let others = state.nodes.iter().enumerate().filter(|(other, _)| *other != seat);
    let mut joined = others.map(|(_, node)| node).filter(|it| it.membership.is_some()).peekable();
    let has_copies = joined.peek().is_some()
        && joined.all(|node| node.log[..node.marked.into()].starts_with(alone));
    rules.hides_rollbacks && copy.is_sole_voter() && !has_copies
}

fn possible_for_leader(rules: Rules, state: &State, leader: Seat, steps: &mut Vec<Step>) {
    let node = &state.nodes[leader];
    let (Some(membership), Some(leadership)) = (&node.membership, &node.leadership) else { return };
    if state.budget.writes > 0 {
        steps.push(Step::Write { leader });
    }

    // One change at a time, and none before the leader has committed in its term.
    let uncommitted = &node.log[leadership.committed.into()..];
    if state.budget.changes > 0
        && node.position(leadership.committed).term == node.term
        && !uncommitted.iter().any(|entry| matches!(entry.kind, Kind::Membership(_)))
    {
        for (seat, other) in state.nodes.iter().enumerate().filter(|(seat, _)| *seat != leader) {
            let may_join = other.history().is_none_or(|it| it == membership.history);
            // No rule can save a sole voter from a rollback.
            let may_leave = !rules.hides_rollbacks || membership.voter_count() > 2;
            let is_voter = membership.voters[seat].is_some();
            let may_change = if is_voter { may_leave } else { may_join && other.term <= node.term };
            if may_change {
                steps.push(Step::ChangeMembership { leader, seat });
            }
        }
    }

    let reaches: &[Reach] = match rules.mode {
        Mode::Strict => &[Reach::Synced, Reach::Marked],
        Mode::Relaxed => &[Reach::Written, Reach::Marked],
    };
    // A node that knows of a leader's removal believes nothing that it says.
    let listens = |it: &Node| {
        let knows_more = it.membership.filter(|theirs| theirs.index > membership.index);
        it.term <= node.term && knows_more.is_none_or(|theirs| state.is_present(&theirs, leader))
    };
    let is_counted = state.nodes.iter().any(|it| it.count.is_some() && it.term == node.term);
    for to in state.present_voters(membership).filter(|it| listens(&state.nodes[*it])) {
        let matching = common_prefix(&node.log, &state.nodes[to].log);
        for through in matching.max(1)..=node.len() {
            let replicate = |&reach| Step::Replicate { leader, to, through, reach };
            steps.extend(reaches.iter().map(replicate));
            let unheard = |&reach| Step::ReplicateUnheard { leader, to, through, reach };
            steps.extend(reaches.iter().filter(|_| is_counted).map(unheard));
        }
    }
}

fn possible_faults(rules: Rules, state: &State, seat: Seat, steps: &mut Vec<Step>) {
    let (node, budget) = (&state.nodes[seat], &state.budget);
    let has_effect = rules.mode == Mode::Relaxed
        || rules.hides_rollbacks
        || node.leadership.is_some()
        || node.shared > 0;
    if budget.power_cuts > 0 && has_effect {
        steps.push(Step::PowerCut { seat });
    }
    // After the last election, damage can only leave the cluster stuck. That is a violation only
    // while fewer than half of the disks have had a fault, so further damage is not worth a search.
    let is_minority = 2 * (state.promises.disk_faults() + 1) < state.nodes.len();
    let may_damage = budget.damaged_tails > 0 && (budget.elections > 0 || is_minority);
    for kept in (0..node.durable).filter(|_| may_damage) {
        let evidence = [Evidence::RuntimeMark, Evidence::DiskMark, Evidence::Nothing];
        steps.extend(evidence.map(|evidence| Step::DamageTail { seat, kept, evidence }));
    }
    if budget.empty_disks > 0 {
        steps.push(Step::EmptyDisk { seat });
    }
    if budget.lost_logs > 0 {
        steps.push(Step::LoseLog { seat });
    }
    if budget.old_copies > 0 {
        steps.push(Step::TakeCopy { seat });
    }
}

/// The state after `step`, unless the step turns out to be impossible.
pub(super) fn take(rules: Rules, before: &State, step: Step) -> Option<State> {
    let mut state = before.clone();
    match step {
        Step::Bootstrap => bootstrap(&mut state),
        Step::Elect { candidate, heard } => elect(rules, &mut state, candidate, heard)?,
        Step::Write { leader } => {
            state.budget.writes -= 1;
            append(&mut state.nodes[leader], Kind::Write);
        }
        Step::ChangeMembership { leader, seat } => change_membership(&mut state, leader, seat),
        Step::Replicate { leader, to, through, reach } => {
            let ack = replicate(rules, &mut state, (leader, to), through, reach);
            acknowledge(rules, &mut state, leader, to, ack);
        }
        Step::ReplicateUnheard { leader, to, through, reach } => {
            replicate(rules, &mut state, (leader, to), through, reach);
        }
        Step::BeginCount { leader, follower } => counts::begin(&mut state, leader, follower),
        Step::Share { from, to } => counts::share(rules, &mut state, from, to)?,
        Step::LoseTime { leader } => counts::lose_time(&mut state, leader)?,
        Step::Extend { from, to } => extensions::extend(rules, &mut state, from, to)?,
        Step::PowerCut { seat } => {
            state.budget.power_cuts -= 1;
            cut_power(rules, &mut state.nodes[seat]);
        }
        Step::DamageTail { seat, kept, evidence } => {
            state.budget.damaged_tails -= 1;
            state.promises.note_disk_fault();
            damage_tail(rules, &mut state.nodes[seat], kept, evidence);
        }
        Step::EmptyDisk { seat } => empty_disk(rules, &mut state, seat),
        Step::LoseLog { seat } => lose_log(&mut state, seat),
        Step::TakeCopy { seat } => {
            state.budget.old_copies -= 1;
            state.copy = Some((seat, state.nodes[seat]));
        }
        Step::RestoreCopy => restore_copy(rules, &mut state),
        Step::Lie { liar, to } => lie(&mut state, liar, to)?,
        Step::Claim { outsider, to } => claim(rules, &mut state, outsider, to)?,
    }
    if rules.mode == Mode::Relaxed {
        note_what_is_synced(&mut state);
    }
    (state != *before).then_some(state)
}

fn bootstrap(state: &mut State) {
    let mut voters = [None; SEATS_MAX];
    for (voter, node) in voters.iter_mut().zip(&state.nodes) {
        *voter = node.is_founder.then_some(node.disk);
    }
    let membership = Membership { history: state.histories, index: 0, voters };
    state.histories += 1;
    for node in state.nodes.iter_mut().filter(|node| node.is_founder) {
        node.membership = Some(membership);
    }
}

fn append(leader: &mut Node, kind: Kind) {
    let history = leader.history().expect("a leader belongs to a cluster");
    leader.log.push(Entry { history, term: leader.term, kind });
}

fn elect(rules: Rules, state: &mut State, candidate: Seat, heard: u8) -> Option<()> {
    let membership = state.nodes[candidate].membership?;
    let seats = || (0..SEATS_MAX).filter(|seat| heard & 1 << seat != 0);
    let ballots: Vec<&Node> = seats().map(|seat| &state.nodes[seat]).collect();
    let last = state.nodes[candidate].last();
    let gone = rules.gone(state, &membership, last);
    let outcome = rules.judge(&membership, last, &ballots, gone);
    if outcome == Outcome::Lost
        || rules.may_not_be_alone(state, candidate)
        || rules.awaits_third(state, &state.nodes[candidate], &ballots)
        || rules.awaits_pair(state, &state.nodes[candidate], heard)
    {
        return None;
    }
    let term = ballots.iter().map(|node| node.term).max()? + 1;
    check_winner(rules, state, candidate, outcome);

    state.budget.elections -= 1;
    seats().for_each(|seat| state.nodes[seat].enter_term(term));
    let leader = &mut state.nodes[candidate];
    leader.leadership = Some(Leadership::default());
    if outcome == Outcome::WonInDoubt && !rules.has(Mutant::RelaxedNoVoids) {
        (0..WINDOW).for_each(|_| append(leader, Kind::Void));
    } else {
        // The entry that opens a term stands for the leader's first write.
        append(leader, Kind::Write);
    }
    leader.target = Some(leader.len());
    Some(())
}

/// A new leader must hold every write that its history has acknowledged.
fn check_winner(rules: Rules, state: &mut State, winner: Seat, outcome: Outcome) {
    let (node, promises) = (state.nodes[winner], &state.promises);
    if promises.history() != node.history() || promises.is_all_held_by(&node.log) {
        return;
    }
    if rules.mode == Mode::Relaxed && outcome == Outcome::WonInDoubt {
        let kept = promises.held_by(&node.log);
        let membership = node.membership.expect("a candidate belongs to a cluster");
        let has_more = |seat: Seat| promises.held_by(&state.nodes[seat].log) > kept;
        let is_still_on_a_disk = membership.voter_seats().any(has_more);
        state.promises.note_relaxed_loss(kept, is_still_on_a_disk);
    } else {
        state.promises.report(Violation::LostWrite);
    }
}

/// A new voter has first caught up as a learner.
fn change_membership(state: &mut State, leader: Seat, seat: Seat) {
    state.budget.changes -= 1;
    let source = state.nodes[leader];
    let mut voters = source.membership.expect("a leader belongs to a cluster").voters;
    if voters[seat].take().is_none() {
        let learner = &mut state.nodes[seat];
        let (membership, term, log, len) =
            (source.membership, source.term, source.log, source.len());
        let empty = learner.emptied(learner.disk);
        *learner = Node { membership, term, log, durable: len, marked: len, ..empty };
        voters[seat] = Some(learner.disk);
    }
    append(&mut state.nodes[leader], Kind::Membership(voters));
}

/// Returns what `to` then acknowledges.
fn replicate(
    rules: Rules,
    state: &mut State,
    (leader, to): (Seat, Seat),
    through: u8,
    reach: Reach,
) -> u8 {
    let source = state.nodes[leader];
    let is_current = rules.confirms(state, &source);
    let node = &mut state.nodes[to];
    node.enter_term(source.term);
    if node.membership.map(|it| it.index) < source.membership.map(|it| it.index) {
        node.membership = source.membership;
    }
    if node.doubt.is_some() || node.is_unconfirmed {
        node.target.get_or_insert(source.len());
    }
    let matching = common_prefix(&node.log, &source.log);
    if matching < through {
        if matching < node.len() {
            node.truncate(matching);
            if rules.mode == Mode::Relaxed {
                node.doubt = node.doubt.min(Some(node.last()));
            }
        }
        node.log.extend_from_slice(&source.log[matching.into()..through.into()]);
    }

    let is_synced = node.durable == node.len();
    match reach {
        Reach::Written => {}
        Reach::Synced if is_synced => {}
        Reach::Synced => {
            (node.marked, node.durable) = (node.durable, node.len());
        }
        Reach::Marked => (node.marked, node.durable) = (node.len(), node.len()),
    }
    if node.doubt.is_some() || node.is_unconfirmed {
        counts::recall_shares(rules, node);
    }
    if rules.has_caught_up(node, through) {
        node.doubt = None;
        node.is_unconfirmed &= !is_current;
        node.target.take_if(|_| !node.is_unconfirmed);
    }
    rules.ack(node, through)
}

/// An acknowledgement stays with the leader even if its sender then forgets the entries.
fn acknowledge(rules: Rules, state: &mut State, leader: Seat, from: Seat, ack: u8) {
    // A quorum has elected the leader since it started.
    let is_unconfirmed = state.nodes[from].is_unconfirmed && from != leader;
    let node = &mut state.nodes[leader];
    let (Some(mut membership), Some(mut leadership)) = (node.membership, node.leadership) else {
        unreachable!("only a leader is acknowledged");
    };
    leadership.acks[from] = ack;
    leadership.unconfirmed[from] = is_unconfirmed;
    let reached = rules.commit_index(&membership, &node.log, &leadership);
    let has_committed = reached > leadership.committed && node.position(reached).term == node.term;
    if has_committed {
        if rules.hides_rollbacks && membership.voter_count() == 1 {
            state.promises.note_committed_alone(reached);
        }
        leadership.committed = reached;
        for (entry, index) in node.log.iter().zip(1..=reached).skip(membership.index.into()) {
            if let Kind::Membership(voters) = entry.kind {
                membership = Membership { index, voters, ..membership };
            }
        }
    }
    node.membership = Some(membership);
    node.leadership = Some(leadership);
    if has_committed {
        state.promises.note_commit(&node.log[..reached.into()]);
    }
}

fn cut_power(rules: Rules, node: &mut Node) {
    node.forget_memory();
    node.is_unconfirmed = rules.hides_rollbacks;
    node.truncate(node.durable);
    counts::recall_shares(rules, node);
    if rules.mode == Mode::Relaxed {
        node.doubt = node.doubt.max(Some(node.last()));
    }
}

fn damage_tail(rules: Rules, node: &mut Node, kept: u8, evidence: Evidence) {
    let mark = match evidence {
        Evidence::RuntimeMark => Some(node.last()),
        Evidence::DiskMark if rules.mode == Mode::Strict => {
            (kept < node.marked).then(|| node.position(node.marked))
        }
        Evidence::DiskMark | Evidence::Nothing => Some(Position::end_of(node.term)),
    };
    node.doubt = node.doubt.max(mark);
    node.forget_memory();
    node.truncate(kept);
    counts::recall_shares(rules, node);
}

fn empty_disk(rules: Rules, state: &mut State, seat: Seat) {
    state.budget.empty_disks -= 1;
    state.promises.note_disk_fault();
    let node = &mut state.nodes[seat];
    *node = if rules.has(Mutant::EmptyDiskKeepsId) {
        Node { membership: node.membership, ..node.emptied(node.disk) }
    } else {
        node.emptied(node.disk + 1)
    };
}

fn lose_log(state: &mut State, seat: Seat) {
    state.budget.lost_logs -= 1;
    state.promises.note_disk_fault();
    let Node { membership, log, disk, .. } = state.nodes[seat];
    let node = &mut state.nodes[seat];
    *node = Node { membership, log, ..node.emptied(disk + 1) };
    node.truncate(state.promises.held_by(&log));
}

/// An old copy that is recognised as one keeps its data under a new id. Any other has merely rebooted.
fn restore_copy(rules: Rules, state: &mut State) {
    let (seat, mut copy) = state.copy.take().expect("there is a copy");
    state.promises.note_disk_fault();
    copy.forget_memory();
    if rules.hides_rollbacks {
        copy.is_unconfirmed = true;
    } else if !rules.has(Mutant::OldCopyKeepsId) {
        copy.disk = state.nodes[seat].disk + 1;
    }
    state.nodes[seat] = copy;
}

fn lie(state: &mut State, liar: Seat, to: Seat) -> Option<()> {
    state.budget.lies -= 1;
    let voters =
        std::array::from_fn(|seat| [liar, to].contains(&seat).then(|| state.nodes[seat].disk));
    state.nodes[liar].lie =
        Some(Membership { index: u8::MAX, voters, ..state.nodes[liar].membership? });
    Some(())
}

fn claim(rules: Rules, state: &mut State, outsider: Seat, to: Seat) -> Option<()> {
    let (ours, claimed) = (state.nodes[to].membership?, state.nodes[outsider].shown()?);
    let is_later = claimed.index > ours.index && state.is_present(&claimed, to);
    (is_later && rules.is_seconded(state, &ours, claimed)).then_some(())?;
    state.nodes[to].membership = Some(claimed);
    Some(())
}

fn note_what_is_synced(state: &mut State) {
    let synced = |node: &Node| state.promises.held_by(&node.log).min(node.durable);
    let mut synced: Vec<u8> = state.nodes.iter().map(synced).collect();
    synced.sort_unstable();
    state.promises.note_synced_by_majority(synced[synced.len() / 2]);
}
