//! What only a leader does: it proposes entries, sends them to each follower, reads old ones back
//! for those that lag, counts commits, and chooses a successor.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidemark_kv::kind::Kind;
use tidemark_log::{Entry, Index, Mode, Position, Term};
use tidemark_mutant::mutant;

use crate::agreement::log_stream::LogStream;
use crate::agreement::pulse::Pulse;
use crate::agreement::read_index::ReadIndex;
use crate::config::ELECTION_TICKS;
use crate::ids::DiskId;
use crate::node::consensus::{FollowerProgress, RaftRole};
use crate::node::context::Context;
use crate::protocol::status::LeaderDirective;
use crate::safety::quorum::{self, Voice};
use crate::saved::history::History;
use crate::saved::membership::Member;
use crate::serving::catch_up::{StateTracker, safe_to_skip};
use crate::serving::fitness::Fitness;
use crate::serving::headway::STUCK_TICKS;

/// With fewer appends than this in flight to a follower, new entries are sent at once.
const UNPACED_APPENDS: usize = 4;
/// Into about how many appends a steady stream of entries is cut, for each round trip and fsync.
const APPENDS_PER_ROUND_TRIP: u64 = 8;
/// How long a leader whose fsync hangs may hold up every commit: 1.2 s by default.
const BLOCKED_TICKS_MAX: u64 = 4 * ELECTION_TICKS;
/// How long a corrupt entry is given to commit through the followers that already have it.
const CORRUPT_ENTRY_TICKS_MAX: u64 = 2 * ELECTION_TICKS;

/// What the leader knows about a follower beyond what raft-rs knows. It is forgotten when that
/// follower restarts.
#[derive(Default)]
struct Follower {
    /// Its [catch-up target](crate::saved::doubt::CatchUpTarget), once it has been given one.
    target: Option<Position>,
    /// An entry that it has acknowledged, and that is not in this log, and the tick when it first did.
    foreign_entry: Option<(Position, u64)>,
    /// The old entries that are on their way to it.
    stream: LogStream,
    /// How often it has been asked to take over, and has not.
    offers: u32,
    /// Whether it has said, in this term, that it is [confirmed](crate::safety::quorum).
    is_confirmed: bool,
}

/// The state of a leader. It is dropped with the term.
pub(crate) struct Leadership {
    term: Term,
    opening: Index,
    /// The end of the log at the last poll. No message has carried anything later.
    announced: Index,
    read_index: ReadIndex,
    pulse: Pulse,
    followers: BTreeMap<DiskId, Follower>,
    /// The sizes of the proposals that are not yet committed.
    uncommitted: VecDeque<(Index, usize)>,
    uncommitted_bytes: usize,
    /// The last corrupt entry that a follower needs before it can commit, and since which tick.
    unreadable: Option<(Index, u64)>,
    /// The last entry that has been unreadable for too long.
    held_up_at: Index,
    /// The tick since which the voters that answer have been no quorum, because of reboots.
    needs_one_more_since: Option<u64>,
}

impl Leadership {
    /// Takes up the duties of a leader that raft-rs has just elected.
    pub fn begin(cx: &mut Context, won_in_doubt: bool) -> Self {
        assert_eq!(cx.raft.role(), RaftRole::Leader);
        // raft-rs has just appended the term's first entry.
        let (term, first) = (cx.raft.term(), cx.raft.next_index() - 1);
        let mut leadership = Self {
            term,
            opening: first,
            announced: first,
            read_index: ReadIndex::default(),
            pulse: Pulse::default(),
            followers: BTreeMap::new(),
            uncommitted: VecDeque::new(),
            uncommitted_bytes: 0,
            unreadable: None,
            held_up_at: Index(0),
            needs_one_more_since: None,
        };
        tracing::info!(term = term.0, "elected leader");
        if won_in_doubt {
            assert_eq!(cx.mode(), Mode::Relaxed, "a strict cluster never goes on after a loss");
            leadership.void_lost_indexes(cx);
        }
        leadership
    }

    /// An index whose write may have been lost is never given to another write.
    ///
    /// A client was told that its booking has revision 10, which a power cut then took. If another
    /// booking got revision 10, a comparison against that revision would succeed for both. Every
    /// lost write was within the ack window of some voter's durable log, and ours is the longest,
    /// so that many *void entries* fill every index that a lost write can have had.
    fn void_lost_indexes(&mut self, cx: &mut Context) {
        mutant!(NoVoidEntries => return);
        for _ in 0..cx.ack_window() {
            self.opening = self.propose(cx, Kind::Void, Bytes::new()).index;
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// The last of the entries that open the term: its first entry, and any void entries.
    pub fn opening(&self) -> Index {
        self.opening
    }

    pub fn pulse(&self) -> &Pulse {
        &self.pulse
    }

    pub fn read_index(&self) -> &ReadIndex {
        &self.read_index
    }

    pub fn read_index_mut(&mut self) -> &mut ReadIndex {
        &mut self.read_index
    }

    pub fn propose(&mut self, cx: &mut Context, kind: Kind, payload: Bytes) -> Position {
        let bytes = payload.len();
        let position = cx.raft.append_as_leader(kind as u8, payload);
        assert_eq!(position.term, self.term, "a leader proposes only in its own term");
        self.uncommitted.push_back((position.index, bytes));
        self.uncommitted_bytes += bytes;
        position
    }

    /// Whether too much waits for a majority, or for this node's own disk.
    pub fn is_backlogged(&self, cx: &Context) -> bool {
        self.uncommitted_bytes.max(cx.durability.unwritten_bytes()) >= cx.config.backlog_bytes_max
    }

    /// Sends whatever is new.
    pub fn poll(&mut self, cx: &mut Context, state: &StateTracker) {
        let (last, committed) = (cx.last().index, cx.raft.commit_index());
        assert!(self.announced <= last, "a leader's log only grows");
        while let Some((_, bytes)) = self.uncommitted.pop_front_if(|it| it.0 <= committed) {
            self.uncommitted_bytes -= bytes;
        }
        let has_new_entries = self.announced < last;
        self.announced = last;
        if has_new_entries {
            send_new_entries(cx);
        }
        self.read_index.poll(cx, has_new_entries);
        self.stream_old_entries(cx, state);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.pulse.tick(cx);
        self.read_index.tick(cx);
        if cx.now.is_multiple_of(ELECTION_TICKS) {
            for (disk, progress) in cx.raft.followers() {
                self.followers.entry(disk).or_default().stream.check_for_stall(progress.matched);
            }
        }
    }

    /// A follower that has restarted may hold less than it acknowledged, so the leader forgets it.
    ///
    /// C acknowledges entry 10 and loses it. raft-rs never sends what it takes for acknowledged, so
    /// C would never catch up, and would stay in doubt for ever.
    pub fn rewind(&mut self, cx: &mut Context, follower: DiskId) {
        self.followers.remove(&follower);
        mutant!(NoRewind => return);
        cx.raft.rewind(follower);
    }

    /// Notes what a follower says of itself in a message of this term.
    pub fn note_confirmed(&mut self, follower: DiskId, is_confirmed: bool) {
        self.followers.entry(follower).or_default().is_confirmed = is_confirmed;
    }

    /// Commits what a [quorum](crate::safety::quorum) has acknowledged.
    pub fn commit(&self, cx: &mut Context) {
        if cx.raft.role() != RaftRole::Leader || cx.raft.term() != self.term {
            return;
        }
        let is_confirmed = |disk: DiskId| {
            mutant!(CountUnconfirmedAck => return true);
            // A quorum has elected this process, so its log has all that was ever committed.
            disk == cx.disk() || self.followers.get(&disk).is_some_and(|it| it.is_confirmed)
        };
        let acknowledged = |it: &Member| Some((cx.raft.matched(it.disk)?, is_confirmed(it.disk)));
        let index = quorum::committable(cx, acknowledged);
        cx.raft.commit_acknowledged(index);
    }

    /// Notes that a follower has acknowledged an entry which is not in this log.
    pub fn note_foreign_entry(&mut self, follower: DiskId, entry: Position, now: u64) {
        let noted = &mut self.followers.entry(follower).or_default().foreign_entry;
        if noted.is_none_or(|(known, _)| known != entry) {
            *noted = Some((entry, now));
        }
    }

    /// What this leader has to tell a member.
    pub fn directive_for(
        &mut self,
        cx: &Context,
        state: &StateTracker,
        disk: DiskId,
    ) -> Option<LeaderDirective> {
        let opens = cx.peers.opens(disk)?;
        let floor = state.floor_for(cx, disk);
        let behind = (cx.raft.progress(disk)?.next <= floor.index).then_some(floor);
        let skip_to = behind.and_then(|floor| safe_to_skip(cx, state).filter(|to| *to >= floor));
        // The follower's last commit is no earlier than the start of its log.
        let status = cx.membership().member(disk).and_then(|member| cx.peers.latest(member));
        let since = status.filter(|_| behind.is_none()).map(|it| it.base).unwrap_or_default();
        let openings = cx.identity.openings.since(since.term);
        let mut history = History::default();
        if cx.mode() == Mode::Strict {
            history.clone_from(&cx.identity.history);
            history.extend(cx.log().terms(), cx.raft.committed());
            history.forget_before(since.index);
        }
        mutant!(RecordOnlyIfBehind => if behind.is_none() { history = History::default() });
        let follower = self.followers.entry(disk).or_default();
        let target = *follower.target.get_or_insert(cx.last());
        let foreign_entry = follower.foreign_entry;
        let contradicted = foreign_entry.filter(|(entry, at)| self.contradicts(cx, *entry, *at));
        let (contradicted, committed) = (contradicted.map(|it| it.0), cx.raft.commit_index());
        Some(LeaderDirective {
            opens,
            target,
            behind,
            history,
            openings,
            skip_to,
            contradicted,
            committed,
        })
    }

    /// Whether to tell a follower that we lack an entry, which it held as committed at our tick
    /// `noted_at`. It may be this leader that is out of date, until another entry has committed there
    /// or a majority has been seen in our term since.
    ///
    /// A relaxed follower is told in the second case only if we cannot commit without those like it.
    /// Otherwise it waits for that commit, after which it may give way by itself.
    fn contradicts(&self, cx: &Context, entry: Position, noted_at: u64) -> bool {
        let is_majority = |test: &dyn Fn(&Member) -> bool| {
            let such = cx.membership().voters().filter(|it| it.disk == cx.disk() || test(it));
            such.count() >= cx.membership().majority()
        };
        let is_confirmed = is_majority(&|voter| {
            cx.status_of(voter).is_some_and(|status| status.term == self.term)
                && cx.peers.has_echoed(&voter.name, noted_at + 1)
        });
        let can_commit = is_majority(&|voter| {
            self.followers.get(&voter.disk).is_none_or(|it| it.foreign_entry.is_none())
        });
        entry.index <= cx.raft.commit_index()
            || (is_confirmed && (cx.mode() == Mode::Strict || !can_commit))
    }

    // Entries that are no longer in memory.

    fn stream_old_entries(&mut self, cx: &mut Context, state: &StateTracker) {
        let first_recent = cx.log().first_recent();
        for (disk, _) in cx.raft.followers().filter(|(_, it)| it.next < first_recent) {
            self.followers.entry(disk).or_default();
        }
        for (disk, follower) in &mut self.followers {
            let lags = cx.raft.progress(*disk).is_some_and(|it| it.next < first_recent);
            let floor = if lags { state.floor_for(cx, *disk).index } else { Index(0) };
            follower.stream.poll(cx, *disk, floor);
        }
    }

    /// The disk has answered one read from that index, which now waits for the host's throttle.
    pub fn handle_log_read_throttled(&mut self, from: Index) {
        if let Some(follower) = self.followers.values_mut().find(|it| it.stream.awaits_disk(from)) {
            follower.stream.handle_read_throttled(from);
        }
    }

    /// Takes the entries that were read for a follower, or none if they could not be read.
    pub fn handle_log_read(
        &mut self,
        cx: &mut Context,
        state: &StateTracker,
        from: Index,
        mut entries: Vec<Entry>,
    ) {
        // Two followers may each have a read from that index, of which one hangs.
        let waiting = self.followers.iter_mut().filter(|(_, it)| it.stream.is_reading(from));
        let Some((&disk, follower)) = waiting.min_by_key(|(_, it)| it.stream.awaits_disk(from))
        else {
            return;
        };
        let is_needed_now = cx.raft.progress(disk).is_some_and(|it| it.next >= from);
        let blocks_commit = cx.raft.commit_index() < from && from <= state.corrupt_through();
        if entries.is_empty()
            && is_needed_now
            && blocks_commit
            && self.unreadable.is_none_or(|(known, _)| from > known)
        {
            self.unreadable = Some((from, cx.now));
        }
        // The read may be from an earlier term of ours. If its last entry stands, they all do.
        if !entries.last().is_some_and(|last| cx.log().holds(last.position())) {
            entries.clear();
        }
        if entries.is_empty() && is_needed_now {
            cx.raft.probe_after_heartbeat(disk);
        }
        follower.stream.handle_read(&cx.config, from, entries);
    }

    /// A corrupt entry that has failed to commit for too long. It can be sent to nobody, and no
    /// state covers it until it commits.
    pub fn entry_that_cannot_commit(&mut self, cx: &Context) -> Option<Index> {
        self.unreadable.take_if(|(index, _)| *index <= cx.raft.commit_index());
        let is_due = |(_, since): &mut (Index, u64)| cx.now >= *since + CORRUPT_ENTRY_TICKS_MAX;
        let (index, _) = self.unreadable.take_if(is_due)?;
        self.held_up_at = index;
        Some(index)
    }

    /// The last such entry, until it has committed.
    pub fn held_up_at(&self, cx: &Context) -> Option<Index> {
        Some(self.held_up_at).filter(|index| *index > cx.raft.commit_index())
    }

    // Passing leadership on.

    /// Whether the voters that answer have for two election timeouts been a majority, and no quorum.
    ///
    /// raft-rs counts them as enough. Their leases would keep a confirmed majority, which this node
    /// cannot reach, from electing a leader that can commit.
    pub fn has_long_needed_one_more(&mut self, cx: &Context) -> bool {
        mutant!(LeadWithoutQuorum => return false);
        let since = self.needs_one_more_since.unwrap_or(cx.now);
        self.needs_one_more_since = quorum::needs_one_more(cx).then_some(since);
        self.needs_one_more_since.is_some_and(|since| cx.now >= since + 2 * ELECTION_TICKS)
    }

    /// Whether nothing has committed for long, this node's log hangs, and the others could elect a leader.
    ///
    /// A's disk hangs. B has every entry, and C needs old ones that A cannot read. Nothing commits without
    /// C, so no follower gets [ahead of A](Self::give_way_if_unfit). Nor can a hand-over be relied on,
    /// since the successor may need such entries too. So A steps down.
    pub fn is_blocked_by_own_log(&self, cx: &Context, fitness: &Fitness) -> bool {
        mutant!(LeadWithHungLog => return false);
        let voice = |voter: &Member| {
            let cannot_vote = voter.disk == cx.disk() && cx.durability.is_stuck();
            if cannot_vote { Voice::Absent } else { quorum::expected_voice(cx, voter) }
        };
        fitness.uncommitted_ticks() >= BLOCKED_TICKS_MAX
            && (cx.durability.stuck_ticks() >= BLOCKED_TICKS_MAX
                || self.longest_read_ticks(cx) >= STUCK_TICKS)
            && quorum::is_quorum(cx.membership().voters().map(voice))
    }

    /// For how long the oldest read for a follower has waited for the disk.
    fn longest_read_ticks(&self, cx: &Context) -> u64 {
        let reads = self.followers.values().filter_map(|it| it.stream.awaits_disk_since());
        reads.map(|began| cx.now - began).max().unwrap_or(0)
    }

    /// The last entry of the reads that have lasted `ticks`, if this node is the only voter.
    pub fn hung_through(&self, cx: &Context, ticks: u64) -> Option<Index> {
        let since = cx.now.checked_sub(ticks).filter(|_| cx.membership().voters().count() == 1)?;
        self.followers.values().filter_map(|it| it.stream.hung_through(since)).max()
    }

    /// Hands over if a read for a follower has lasted `ticks_max`, and returns whether it did.
    ///
    /// C needs old entries, and A's read of them hangs. A and B go on committing, so nothing else
    /// makes A give way, and C would never catch up although B has those entries too.
    pub fn give_way_if_read_hangs(
        &mut self,
        cx: &mut Context,
        fitness: &Fitness,
        ticks_max: u64,
    ) -> bool {
        mutant!(LeadWithHungLog => return false);
        let needs_no_read = |cx: &Context, voter: &Member| {
            cx.raft.matched(voter.disk).is_some_and(|it| it + 1 >= cx.log().first_recent())
        };
        self.longest_read_ticks(cx) >= ticks_max && self.hand_over(cx, fitness, needs_no_read)
    }

    /// Hands over if another voter could do the work that this node cannot.
    pub fn give_way_if_unfit(&mut self, cx: &mut Context, state: &StateTracker, fitness: &Fitness) {
        if cx.durability.stuck_ticks() >= 2 * ELECTION_TICKS {
            // If every disk is as slow, an election would only make it worse.
            let still_syncs = |cx: &Context, voter: &Member| {
                let status = cx.peers.latest(voter);
                status.is_some_and(|it| it.progress.durable_commit > cx.durability.durable())
            };
            if self.hand_over(cx, fitness, still_syncs) {
                tracing::warn!("giving way: this node's disk has stopped syncing");
            }
        } else if self.hand_over(cx, fitness, |cx, voter| fitness.is_healthier(cx, voter)) {
            let why =
                if fitness.stall().is_some() { "state has stalled" } else { "disk is nearly full" };
            tracing::warn!("giving way: this node's {why}");
        } else if !self.may_evaluate(cx, state)
            && self.hand_over(cx, fitness, |cx, voter| state.is_far_behind(cx, voter))
        {
            tracing::info!("giving way to a node whose state is further along");
        }
    }

    /// Whether the state has applied everything from before this term.
    pub fn may_evaluate(&self, cx: &Context, state: &StateTracker) -> bool {
        state.applied() >= self.opening && state.is_complete(cx)
    }

    /// Asks the best voter that `is_eligible` to take over, and returns whether there is one. The
    /// voters take turns, since one may have hung after its last status.
    pub fn hand_over(
        &mut self,
        cx: &mut Context,
        fitness: &Fitness,
        is_eligible: impl Fn(&Context, &Member) -> bool,
    ) -> bool {
        let is_near = |index: Index| index + cx.config.lag_entries_max >= cx.raft.commit_index();
        let rank = |voter: &Member| {
            let status = cx.status_of(voter)?;
            let matched = cx.raft.matched(voter.disk)?;
            let is_ready =
                status.is_intact() && fitness.can_take_over(cx, status.health) && is_near(matched);
            let offers = self.followers.get(&voter.disk).map_or(0, |follower| follower.offers);
            (is_ready && is_eligible(cx, voter)).then_some((
                Reverse(offers),
                is_near(status.applied),
                matched,
                voter.disk,
            ))
        };
        let Some((.., successor)) = cx.membership().voters().filter_map(rank).max() else {
            return false;
        };
        self.followers.entry(successor).or_default().offers += 1;
        cx.raft.transfer_leadership(successor);
        true
    }
}

/// Asks the fit successor with the longest log to campaign, without waiting for it to catch up.
pub(crate) fn abdicate(cx: &mut Context, fitness: &Fitness, successors: &[DiskId]) {
    let rank = |voter: &Member| {
        let status = cx.status_of(voter)?;
        let last = cx.raft.matched(voter.disk)?.max(status.last.index);
        let is_fit = status.is_intact() && fitness.can_take_over(cx, status.health);
        let is_eligible = is_fit && successors.contains(&voter.disk);
        is_eligible.then_some((status.last.term, last, voter.disk))
    };
    if let Some((.., successor)) = cx.membership().voters().filter_map(rank).max() {
        cx.raft.transfer_leadership_now(successor);
    }
}

/// Sends new entries to every follower that is due an append. Any of them may turn out to be the one
/// that completes the quorum, so none is preferred.
fn send_new_entries(cx: &mut Context) {
    let last = cx.last().index;
    let followers: Vec<(DiskId, FollowerProgress)> = cx.raft.followers().collect();
    for (disk, progress) in followers {
        if is_append_due(progress, last) {
            cx.raft.send_all_that_fits(disk);
        }
    }
}

/// Paces the appends to a follower, without using a clock.
///
/// An append for every poll would cost too many system calls at a high rate. A small limit on the
/// appends in flight would be used up just after each acknowledgement, and later entries would
/// wait for the next one. So entries wait until they amount to a fixed share of those in flight,
/// which takes that share of a round trip. If no more come, the next acknowledgement sends them.
fn is_append_due(progress: FollowerProgress, last: Index) -> bool {
    let sent = progress.next.0.saturating_sub(1);
    let (unsent, unacknowledged) =
        (last.0.saturating_sub(sent), sent.saturating_sub(progress.matched.0));
    progress.in_flight < UNPACED_APPENDS || unsent * APPENDS_PER_ROUND_TRIP >= unacknowledged
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::MessageType;

    use super::*;
    use crate::agreement::log_writer::NewEntries;
    use crate::protocol::message::RaftMessage;
    use crate::testing::{
        ACK_WINDOW, at, disk, hear, leader_context, message_from, store_new_entries,
    };

    #[test]
    fn entries_wait_only_until_they_are_a_small_share_of_those_in_flight() {
        let is_due = |in_flight, unacknowledged: u64, unsent: u64| {
            let (matched, next) = (Index(1000 - unacknowledged), Index(1001));
            let progress =
                FollowerProgress { matched, next, in_flight, is_probing: false, is_paused: false };
            is_append_due(progress, Index(1000 + unsent))
        };
        assert!(is_due(UNPACED_APPENDS - 1, 800, 1), "a lone write follows a burst at once");
        assert!(is_due(6, 6, 1), "at a low rate nothing waits");
        assert!(!is_due(8, 80, 9));
        assert!(is_due(8, 80, 10));
    }

    #[test]
    fn a_leader_elected_in_doubt_voids_a_whole_ack_window_and_reports_the_loss() {
        let mut cx = leader_context(Mode::Relaxed, 3);
        let leadership = Leadership::begin(&mut cx, true);
        let through = Index(11 + ACK_WINDOW);
        assert_eq!((leadership.opening(), cx.raft.next_index()), (through, through + 1));
        let _ = NewEntries::take(&mut cx);
        assert_eq!(cx.identity.losses, crate::Loss { from: Index(11), through }.into());
    }

    /// This also shows that raft-rs commits nothing by its own count of a majority.
    #[test]
    fn an_unconfirmed_follower_completes_no_majority() {
        let mut cx = leader_context(Mode::Strict, 5);
        let mut leadership = Leadership::begin(&mut cx, false);
        store_new_entries(&mut cx);
        let mut acknowledge = |node, is_confirmed| {
            let ack = message_from(node, MessageType::MsgAppendResponse, 2);
            cx.raft.step(RaftMessage { index: 11, log_term: 2, ..ack });
            leadership.note_confirmed(disk(node), is_confirmed);
            leadership.commit(&mut cx);
            cx.raft.commit_index().0
        };
        assert_eq!([acknowledge(1, true), acknowledge(2, true), acknowledge(3, false)], [0; 3]);
        assert_eq!(acknowledge(4, false), 11);
    }

    #[test]
    fn a_follower_that_is_not_behind_is_told_who_opened_its_terms_too() {
        let mut cx = leader_context(Mode::Strict, 3);
        let mut leadership = Leadership::begin(&mut cx, false);
        cx.identity.openings.note(Term(1), 7);
        hear(&mut cx, 1, |_| {});
        let directive =
            leadership.directive_for(&cx, &StateTracker::new(Index(0)), disk(1)).unwrap();
        let mut theirs = crate::saved::history::Openings::default();
        theirs.note(Term(1), 8);
        assert!(directive.behind.is_none() && directive.openings.differ_in(&theirs, Term(1)));
    }

    #[test]
    fn a_target_stays_where_it_is_until_the_follower_restarts() {
        let mut cx = leader_context(Mode::Strict, 3);
        let mut leadership = Leadership::begin(&mut cx, false);
        let state = StateTracker::new(Index(0));
        hear(&mut cx, 1, |_| {});
        let mut target = |leadership: &mut Leadership, restarts| {
            if restarts {
                leadership.rewind(&mut cx, disk(1));
            }
            leadership.propose(&mut cx, Kind::Effects, Bytes::new());
            store_new_entries(&mut cx);
            leadership.directive_for(&cx, &state, disk(1)).unwrap().target
        };
        let targets = [false, false, true].map(|restarts| target(&mut leadership, restarts));
        assert_eq!(targets, [at(2, 12), at(2, 12), at(2, 14)]);
    }
}
