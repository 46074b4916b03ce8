//! Keeps two logs apart that have different entries at one position.
//!
//! A leader that is restored from a snapshot with its memory gives a second entry the term and index
//! of the first. That is a *fork*. Raft takes the two for one entry, so it would never notice. A
//! process that is still running usually sees that it has [lost time](crate::saved::lost_time), but clocks
//! show nothing after a reboot.
//!
//! So whatever names an entry to another node also gives its hash, which [covers](tidemark_kv::link) all
//! the entries before it. The two make a [`Sample`]. A node acts on no message whose sample differs
//! from its own log, so the two sides of a fork never vote for, follow or acknowledge each other.
//! A node whose entries no other log has any more is compared by [the checkpoint](find_in_checkpoint) that it fetches.

use tidemark_formats::ClusterVersion;
use tidemark_kv::fork::Evidence;
use tidemark_kv::link;
use tidemark_log::{Index, Mode, Position};
use tidemark_mutant::mutant;

use crate::ids::Name;
use crate::node::consensus::RaftRole;
use crate::node::context::{Context, Urgency};
use crate::protocol::entry::kind_of;
use crate::protocol::message::{Content, RaftMessage, position};
use crate::protocol::status::{LeaderDirective, PeerStatus};
use crate::saved::hashes::Sample;
use crate::saved::membership::Member;
use crate::saved::round_samples::roundest;

/// How many samples a status has: four of the log, and a round one for each bit of an index.
const SAMPLES_MAX: usize = 4 + u64::BITS as usize;
/// How many ends of terms it has.
const TERM_ENDS_MAX: usize = 16;

/// What a sample shows about this node's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Nothing speaks against it.
    Passed,
    /// Our own entry is being read.
    Pending,
    /// The two logs have forked at or before this position.
    Forked(Position),
}

/// Whether an entry is worth a read merely because a peer has named it. Once ours is committed, it is
/// for the peer to find out when it follows a leader.
fn is_at_hand(cx: &Context, position: Position) -> bool {
    cx.log().holds(position)
        && (position.index > cx.raft.commit_index() || cx.log().hash(position.index).is_ok())
}

/// The samples in a status. Only a member gets any, because each may cost a read.
///
/// The one at the end of that member's log lets the shorter log see a fork too. Those at the start
/// of ours let it take these positions for committed. So does the last that it may share with ours, if we
/// cannot send it what follows.
pub(crate) fn samples_for(cx: &mut Context, to: &Name, floor: Position) -> Vec<Sample> {
    if !cx.membership().has_name(to) {
        return Vec::new();
    }
    let theirs = cx.occupant(to).map(|it| it.last);
    let committed =
        cx.occupant(to).and_then(|it| last_in_common(cx, &it.term_ends)).filter(|it| *it < floor);
    let shared = committed.or(theirs.filter(|it| is_at_hand(cx, *it)));
    let mut positions = vec![cx.log().base(), floor, shared.unwrap_or(cx.last()), cx.last()];
    positions.dedup();
    let mut samples: Vec<_> = positions.into_iter().filter_map(|it| cx.sample(it)).collect();
    samples.extend(cx.identity.round_samples.missed_before(floor.index));
    samples.truncate(SAMPLES_MAX);
    samples
}

/// Brings the [round samples](crate::saved::round_samples) up to the commit in the identity.
///
/// E has the only copies of 60 sales. The others are restored with their memory, sell those slots again, overwrite
/// them, and trim their logs. Without a hash from among those entries, E would take their state.
pub(crate) fn keep_round_samples(cx: &mut Context) {
    mutant!(KeepNoRoundSamples => return);
    let (log, identity) = (cx.raft.log(), &mut cx.identity);
    let seen = identity.witnessed.iter().map(|(disk, it)| (*disk, it.durable_commit));
    let seen = seen.filter(|(disk, _)| identity.membership.member(*disk).is_some());
    let sample_at =
        |index| Some(Sample { position: log.position(index)?, hash: log.hash(index).ok()? });
    let (base, kept) = (log.base().index, &mut identity.round_samples);
    let missed = kept.missed_before(base).count();
    kept.advance((base, identity.committed.index), seen, sample_at);
    // A log that is trimmed so soon could lose that entry before a lazy save.
    if kept.missed_before(base).count() > missed {
        cx.request_save(Urgency::Prompt);
    }
}

/// Notes a [meeting](crate::saved::meetings) with a member whose status shows no fork.
pub(crate) fn note_meeting(cx: &mut Context, status: &PeerStatus, is_answer: bool) {
    mutant!(KeepNoRoundSamples => return);
    mutant!(KeepNoMeetings => return);
    let (member, commit) = (status.stamp.disk, status.progress.durable_commit);
    let membership = cx.membership();
    if membership.version < ClusterVersion::THIRD || membership.member(member).is_none() {
        return;
    }
    let base = cx.log().base().index;
    if commit >= base
        && let Some(earlier) = cx.identity.meetings.see(member, commit)
    {
        // The longer it was away, the longer is a fork that the samples would miss.
        cx.request_save(if earlier < base { Urgency::Prompt } else { Urgency::Lazy });
    }
    if is_answer && cx.identity.meetings.hear(member, status.progress, status.met_at) {
        cx.request_save(Urgency::Lazy);
    }
}

/// Whether another member remembers the meeting at `index` that the leader has forgotten, and has the leader's history
/// from there on. The leader's disk alone has then gone back, and has lost no entry by it.
///
/// A is rolled back to just before its last save, while E is away. If E halted for that, one disk would have taken two members.
pub(crate) fn is_meeting_seconded(cx: &Context, leader: &PeerStatus, index: Index) -> bool {
    mutant!(HaltOnLeadersWordAlone => return false);
    let has_leaders_history = |other: &PeerStatus| {
        let is_shared = |it: &Sample| it.position.index >= index && leader.samples.contains(it);
        other.samples.iter().any(|it| it.hash.is_some() && is_shared(it))
            || other.hashes.iter().any(|it| it.0 >= index && leader.hashes.contains(it))
    };
    let mut others = cx.membership().members.iter().filter_map(|it| cx.status_of(it));
    others.any(|other| other.met_at >= index && has_leaders_history(other))
}

/// A node that has skipped entries, or has restarted since, keeps the leader's sample of them, if that is committed.
pub(crate) fn keep_leaders(cx: &mut Context, sample: Sample, directive: &LeaderDirective) {
    let (index, last) = (sample.position.index, cx.last().index);
    let is_in_log = cx.log().holds(sample.position) && cx.log().hash(index).is_ok();
    let is_coming = index > last && directive.behind.is_none();
    let (is_strict, committed) = (cx.mode() == Mode::Strict, directive.committed);
    let kept = &mut cx.identity.round_samples;
    let is_wanted = kept.lacks(index)
        || (roundest(last, committed) == Some(index) && kept.get(index).is_none());
    if is_strict && index <= committed && is_wanted && !is_in_log && !is_coming {
        kept.insert(sample);
        cx.request_save(Urgency::Prompt);
    }
}

/// Where each of the latest terms in this log ends.
pub(crate) fn term_ends(cx: &Context) -> Vec<Position> {
    let ends = cx.log().terms().ends();
    ends[ends.len().saturating_sub(TERM_ENDS_MAX)..].to_vec()
}

/// Our last entry that a log whose terms end there holds too.
///
/// C has led term 2 alone after entry 10, and we have term 1 up to entry 12. Going by the end of C's log, we would
/// name entry 11, which C lacks. It would never learn that entry 10 is committed.
fn last_in_common(cx: &Context, their_ends: &[Position]) -> Option<Position> {
    let our_ends = cx.log().terms().ends();
    their_ends.iter().rev().find_map(|theirs| {
        let ours = our_ends[our_ends.binary_search_by_key(&theirs.term, |it| it.term).ok()?];
        Some(ours.min(*theirs)).filter(|it| cx.log().holds(*it))
    })
}

/// The samples in a member's status. Each may cost a read, so any beyond the usual number are ignored.
pub(crate) fn samples_in(status: &PeerStatus) -> impl Iterator<Item = Sample> {
    status.samples.iter().copied().take(SAMPLES_MAX)
}

/// Where a member's status shows that its log has forked from ours, if it does.
pub(crate) fn find_in(cx: &mut Context, status: &PeerStatus) -> Option<Position> {
    let last = Sample { position: status.last, hash: None };
    let mut samples = samples_in(status).chain([last]);
    samples.find(|it| matches!(judge(cx, *it), Verdict::Forked(_))).map(|it| it.position)
}

/// An index up to which a checkpoint is proven to have other entries than this node has held as committed.
///
/// E has the only copies of some sales. The others are rolled back, sell those slots again, and trim their logs.
/// If E installed their checkpoint, it would erase the first sales, and tell nobody.
///
/// A relaxed node applies only its snapshot after a crash, so those sales may be in the log that it has given up.
/// A loss that its cluster has reported is no news.
pub(crate) fn find_in_checkpoint(cx: &Context, evidence: &Evidence) -> Option<Index> {
    let own = &cx.identity;
    let logged = own.committed_before_gap.unwrap_or(own.committed);
    let is_lost = evidence.excludes(logged) && own.losses.covering(logged.index).is_none();
    evidence.fork().or(is_lost.then_some(logged.index))
}

/// The log is about to be emptied, and the commit index to jump to entries that nothing links to this node's.
pub(crate) fn note_gap(cx: &mut Context) {
    mutant!(ForgetCommitBeforeGap => return);
    cx.identity.committed_before_gap.get_or_insert(cx.identity.committed);
}

/// Whether a fork speaks against a disk that stands in for a voter's, and not against the leader. Such a disk has brought its
/// log from elsewhere. Our side must be committed, and the other voters would go on with it even if the leader halted.
///
/// A clone of A has led term 3 in a lab, and B leads term 3 here. A boots on the clone's volume, and is admitted as a learner.
/// If B halted, one wrong volume would have taken two of five members.
pub(crate) fn is_brought_in(cx: &Context, member: &Member, position: Position) -> bool {
    mutant!(HaltForStandIn => return false);
    let ours = cx.membership();
    let stands_in = ours.voters().any(|it| it.name == member.name && it.disk != member.disk);
    let others = ours.voters().filter(|it| it.name != member.name && it.disk != cx.disk());
    stands_in && position.index <= cx.raft.commit_index() && others.count() >= ours.majority()
}

/// Judges a member's message, which came with the sample `theirs`.
pub(crate) fn judge_message(cx: &mut Context, content: &Content, theirs: Sample) -> Verdict {
    if let Some(append) = content.as_append() {
        return judge_append(cx, append, theirs);
    }
    if content.is_vote() {
        return judge_vote(cx, theirs);
    }
    // A leader has the hashes of all that it counts in memory. To read one for each acknowledgement
    // would hold up a follower that is catching up.
    mutant!(CountForkedAck => return Verdict::Passed);
    let is_on_disk =
        cx.log().holds(theirs.position) && cx.log().hash(theirs.position.index).is_err();
    if is_on_disk { Verdict::Passed } else { judge(cx, theirs) }
}

/// A follower compares the last entry of an append that it holds already, which raft-rs would skip.
///
/// B holds a sale as entry 10, and the leader holds another. If B stored the leader's entry 11, it
/// would apply its own entry 10.
fn judge_append(cx: &mut Context, append: &RaftMessage, previous: Sample) -> Verdict {
    mutant!(AppendToFork => return Verdict::Passed);
    compare(cx, last_shared(cx, append, previous))
}

/// The entry that the new part of an append follows, as the leader has it.
pub(crate) fn last_shared(cx: &Context, append: &RaftMessage, previous: Sample) -> Sample {
    let untrimmed = append.entries.iter().skip_while(|it| it.index < cx.log().base().index.0);
    let held = untrimmed.take_while(|it| cx.log().holds(position(it.term, it.index)));
    held.last().map_or(previous, |it| Sample {
        position: position(it.term, it.index),
        hash: Some(link::hash_of_parts(kind_of(it), &it.data)),
    })
}

/// Whether this log is known to have that very entry. It is not if either side lacks the hash.
pub(crate) fn is_same(cx: &Context, theirs: Sample) -> bool {
    theirs.hash.is_some()
        && cx.log().holds(theirs.position)
        && cx.log().hash(theirs.position.index) == Ok(theirs.hash)
}

/// An empty log has no entry to take a hash from, so the identity keeps that of its base.
///
/// E takes a checkpoint with a sale as entry 10, and restarts. The others are restored with their memory,
/// and give entry 10 to another sale. Without that hash, E would apply their entry 11 to its own state.
pub(crate) fn keep_base(cx: &mut Context, base: Sample) {
    mutant!(ForgetHashOfBase => return);
    let is_of_empty_log = [cx.log().base(), cx.last()] == [base.position; 2];
    let Some(hash) = base.hash.filter(|_| is_of_empty_log && cx.mode() == Mode::Strict) else {
        return;
    };
    cx.raft.hashes_mut().note_base(hash);
    if is_same(cx, base) && cx.identity.base.replace(base) != Some(base) {
        cx.request_save(Urgency::Prompt);
    }
}

/// A vote counts only if the voter's log is a part of the candidate's, or ends in an entry that Raft
/// knows to be replaced.
///
/// A, B and C commit a sale as entry 10. A is restored, and gives entries 10 and 11 to D. D's log is
/// then longer than B's, and lacks that sale.
fn judge_vote(cx: &mut Context, voters_last: Sample) -> Verdict {
    mutant!(CountForkedVote => return Verdict::Passed);
    judge(cx, voters_last)
}

/// Judges a sample of a member's log that asks nothing of ours.
fn judge(cx: &mut Context, theirs: Sample) -> Verdict {
    let kept = cx.identity.round_samples.get(theirs.position.index);
    let is_other = |ours: Sample| ours.position == theirs.position && ours.hash != theirs.hash;
    if has_forgotten_proposal(cx, theirs.position) || theirs.hash.and(kept).is_some_and(is_other) {
        Verdict::Forked(theirs.position)
    } else if is_at_hand(cx, theirs.position) {
        compare(cx, theirs)
    } else {
        Verdict::Passed
    }
}

/// Only a restore makes a leader forget an entry of its own term.
///
/// A commits entry 10 with B, and is restored to before it. If B then confirmed A's term, A would
/// serve reads that lack that entry.
fn has_forgotten_proposal(cx: &Context, theirs: Position) -> bool {
    mutant!(IgnoreLongerLog => return false);
    cx.raft.role() == RaftRole::Leader && theirs.term == cx.raft.term() && theirs > cx.last()
}

/// Only two hashes that are known and differ are a fork.
fn compare(cx: &mut Context, theirs: Sample) -> Verdict {
    mutant!(NeverCompareEntries => return Verdict::Passed);
    if theirs.hash.is_none() || !cx.log().holds(theirs.position) {
        return Verdict::Passed;
    }
    match cx.sample(theirs.position) {
        None => Verdict::Pending,
        Some(ours) if ours.hash.is_none() || ours == theirs => Verdict::Passed,
        Some(_) => Verdict::Forked(theirs.position),
    }
}

/// Whether this log has all that a member held of the leader's entries, when it first answered.
///
/// A commits a sale with B, and is restored. C boots, and catches up with A. If B's word that it knows
/// no later term confirmed C, A and C would sell that slot again.
pub(crate) fn has_caught_up_with(cx: &mut Context, member: &Member) -> bool {
    mutant!(ConfirmBesideFork => return true);
    cx.peers.first_end(member).is_some_and(|end| {
        end.position.term < cx.raft.term()
            || (end.position <= cx.last() && compare(cx, end) == Verdict::Passed)
    })
}

/// Takes a peer's word that an entry is committed, if this log holds that very entry. Returns
/// whether it holds it, or has trimmed it.
///
/// B holds a sale that never committed as entry 10. D has trimmed its log up to another entry 10. If
/// B went by the position, it would apply its sale.
pub(crate) fn commit_if_same(cx: &mut Context, theirs: Sample) -> bool {
    let Sample { position, .. } = theirs;
    mutant!(CommitByPosition => return cx.raft.commit_if_held(position));
    if position.index < cx.log().base().index {
        return true;
    }
    let is_news = position.index > cx.raft.commit_index();
    (!is_news || compare(cx, theirs) == Verdict::Passed) && cx.raft.commit_if_held(position)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidemark_log::{Entry, Index};

    use super::*;
    use crate::Action;
    use crate::protocol::entry::raft_entry;
    use crate::testing::{at, context, entries, leader_context, name, store_new_entries};

    fn reads(cx: &mut Context) -> Vec<u64> {
        let from = |it| if let Action::ReadLog { from, .. } = it { Some(from.0) } else { None };
        cx.actions.drain(..).filter_map(from).collect()
    }

    /// The verdicts on a peer's entry 8, before and after we have read our own.
    fn verdicts(theirs: Option<&Entry>, ours: &[Entry]) -> [Verdict; 2] {
        let mut cx = context(Mode::Strict, 3);
        let theirs = Sample { position: at(1, 8), hash: theirs.map(link::hash_of) };
        let unread = judge(&mut cx, theirs);
        cx.raft.handle_log_read(Index(8), ours);
        [unread, judge(&mut cx, theirs)]
    }

    #[test]
    fn only_two_entries_that_can_be_read_and_differ_are_a_fork() {
        use Verdict::{Forked, Passed, Pending};
        let ours = entries(1, 8..=8);
        let other = Entry { payload: "other".into(), ..ours[0].clone() };
        assert_eq!(verdicts(Some(&other), &ours), [Pending, Forked(at(1, 8))]);
        assert_eq!(verdicts(Some(&ours[0]), &ours), [Pending, Passed]);
        assert_eq!(verdicts(None, &ours), [Passed, Passed]);
        assert_eq!(verdicts(Some(&other), &[]), [Pending, Passed]);
    }

    #[test]
    fn an_entry_is_read_once_and_only_while_it_is_uncommitted() {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.commit_if_held(at(1, 5));
        for index in [5, 8, 8] {
            judge(&mut cx, Sample { position: at(1, index), hash: Some(0) });
        }
        assert_eq!(reads(&mut cx), [8]);
    }

    #[test]
    fn a_read_that_was_overtaken_by_a_truncation_gives_no_hash() {
        let mut cx = context(Mode::Strict, 3);
        assert_eq!((cx.sample(at(1, 8)), reads(&mut cx)), (None, vec![8]));
        // So many entries replace it that the new entry 8 must be read too.
        let replacements = entries(2, 8..=70_000);
        cx.raft.store(&replacements);
        cx.raft.hashes_mut().evict(0);
        let theirs = Sample { position: at(2, 8), hash: Some(link::hash_of(&replacements[0])) };
        assert_eq!(compare(&mut cx, theirs), Verdict::Pending);

        let replaced = Entry { payload: "replaced".into(), ..entries(1, 8..=8).remove(0) };
        cx.raft.handle_log_read(Index(8), &[replaced]);
        assert_eq!(compare(&mut cx, theirs), Verdict::Pending);
        cx.raft.handle_log_read(Index(8), &replacements[..1]);
        assert_eq!(cx.sample(at(2, 8)), Some(theirs));
    }

    #[test]
    fn an_outsider_gets_no_sample_and_costs_no_read() {
        let mut cx = context(Mode::Strict, 3);
        assert_eq!((samples_for(&mut cx, &name(7), at(1, 5)), reads(&mut cx)), (vec![], vec![]));
        samples_for(&mut cx, &name(1), at(1, 5));
        assert_eq!(reads(&mut cx), [5]);
    }

    #[test]
    fn a_member_whose_last_entry_was_replaced_is_told_of_the_one_before() {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.store(&entries(2, 11..=20));
        crate::testing::hear(&mut cx, 1, |status| {
            status.last = at(1, 11);
            status.term_ends = vec![status.last];
        });
        let samples = samples_for(&mut cx, &name(1), at(2, 15));
        assert!(samples.iter().any(|it| it.position == at(1, 10) && it.hash.is_some()));
    }

    #[test]
    fn the_hash_of_the_base_is_the_link_of_the_first_entry() {
        let linked = |index| Entry {
            payload: link::join(Some(index), Bytes::new()),
            ..entries(1, index..=index).remove(0)
        };
        let mut cx = context(Mode::Strict, 3);
        cx.raft.commit_if_held(at(1, 5));
        cx.raft.truncate_prefix(Index(5));
        assert_eq!((cx.sample(at(1, 5)), reads(&mut cx)), (None, vec![6]));
        cx.raft.handle_log_read(Index(6), &[linked(6)]);
        assert_eq!(cx.log().hash(Index(5)), Ok(Some(6)));

        cx.raft.reset_log(at(1, 20));
        assert_eq!(cx.log().hash(Index(20)), Ok(None));
        cx.raft.store(&[linked(21)]);
        assert_eq!(cx.log().hash(Index(20)), Ok(Some(21)));
    }

    #[test]
    fn an_append_that_begins_before_the_base_is_compared_too() {
        let mut cx = context(Mode::Strict, 3);
        cx.raft.commit_if_held(at(1, 8));
        cx.raft.truncate_prefix(Index(5));
        let entry = |index| raft_entry(at(1, index), 0, "other".into());
        let append = RaftMessage { entries: (3..=12).map(entry).collect(), ..Default::default() };
        let previous = Sample { position: at(1, 2), hash: Some(0) };
        assert_eq!(judge_append(&mut cx, &append, previous), Verdict::Forked(at(1, 10)));
    }

    #[test]
    fn each_entry_of_a_leader_links_to_the_one_before() {
        let mut cx = leader_context(Mode::Strict, 3);
        cx.raft.append_as_leader(1, "first".into());
        cx.raft.append_as_leader(1, "second".into());
        store_new_entries(&mut cx);
        cx.raft.append_as_leader(1, "third".into());
        store_new_entries(&mut cx);
        for entry in cx.log().recent(Index(11), Index(14)) {
            let link = link::split(&entry.payload).0;
            assert!(link.is_some() && Ok(link) == cx.log().hash(entry.index - 1), "{entry:?}");
        }
    }
}
