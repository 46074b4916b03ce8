//! Detects that this disk is an old copy of itself, such as a volume restored from a snapshot.
//!
//! Such a disk looks sound, but has forgotten votes and acknowledgements. So every member *witnesses*
//! how far along each other has been, and tells it. A node that is remembered further along than it
//! has ever been rejoins under a new id. [`crate::boot()`] checks the signs that are on the disk.

use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;

use crate::ids::DiskId;
use crate::node::context::{Context, Urgency};
use crate::protocol::status::PeerStatus;
use crate::saved::identity::Identity;
use crate::saved::membership::Member;
use crate::saved::progress::DurableProgress;

/// How many of its starts a disk remembers, if a majority has saved one of them.
const STARTS_USUAL: usize = 32;
/// How many it remembers otherwise.
const STARTS_MAX: usize = 256;

/// Records the furthest that an earlier process can have been, if this disk is the one that it left.
/// `process` is a random number that identifies this start, and `last` is the end of the log.
pub(crate) fn note_start(identity: &mut Identity, process: u64, ballot: (Term, bool), last: Index) {
    // A doubt already covers whatever lay between the end of the log and the ack mark.
    let durable_commit = identity.doubt.ack_mark().map_or(last, |mark| last.max(mark.index));
    let starts = &mut identity.starts;
    starts.push(DurableProgress {
        process,
        tick: 0,
        opens: identity.opens,
        ballot,
        durable_commit,
    });
    drop_old_starts(identity);
}

/// A disk drops no start until a majority has saved a later one. One that must all the same counts as rebooted.
///
/// A and B confirm a copy of C, whose first machine restarts its node in a loop. If the original dropped the start at
/// which the two parted, B would take it for a later start of the copy, and the two would sell the copy's slots again.
fn drop_old_starts(identity: &mut Identity) {
    let starts = &mut identity.starts;
    let surplus = starts.len().saturating_sub(STARTS_USUAL);
    mutant!(RestartsAcquit => return drop(starts.drain(..surplus)));
    let covered = starts.partition_point(|it| Some(it.opens + 1) < identity.witnessed_open);
    starts.drain(..surplus.min(covered));
    if starts.len() > STARTS_MAX {
        starts.remove(0);
        mutant!(ManyRestartsAcquit => return);
        if identity.doubt.is_confirmed() && identity.has_joined {
            tracing::warn!(
                "this node has started {STARTS_MAX} times without meeting a majority, so it counts as rebooted"
            );
            identity.doubt.note_reboot();
        }
    }
}

/// Notes that a majority has saved this start, so that later ones may [drop](drop_old_starts) those before it.
pub(crate) fn note_if_witnessed(cx: &mut Context) {
    let has_saved = |voter: &&Member| {
        voter.disk == cx.disk() || cx.peers.latest(voter).is_some_and(|it| it.has_saved_start)
    };
    let is_news = cx.identity.witnessed_open < Some(cx.identity.opens) && !cx.has_withdrawn();
    if is_news && cx.membership().voters().filter(has_saved).count() >= cx.membership().majority() {
        cx.identity.witnessed_open = Some(cx.identity.opens);
        let is_urgent = cx.identity.starts.len() > STARTS_USUAL;
        cx.request_save(if is_urgent { Urgency::Prompt } else { Urgency::Lazy });
    }
}

/// Whether a disk with these starts has forgotten what an earlier process on it was seen to have.
/// That process must be among them, and the start after it must have found all that it had.
///
/// A, B and C are rolled back, sell D's slots again, and restart. They are now further along than D
/// ever saw them, so their latest starts would show nothing.
pub(crate) fn has_forgotten(starts: &[DurableProgress], witnessed: &DurableProgress) -> bool {
    mutant!(CompareLatestStart => return starts.last().is_none_or(|it| !it.covers(witnessed)));
    let own = starts.iter().find(|start| start.opens.saturating_add(1) == witnessed.opens);
    let next = starts.iter().find(|start| start.opens >= witnessed.opens);
    own.is_some_and(|own| own.process != witnessed.process)
        || next.is_none_or(|next| !next.covers(witnessed))
}

/// Whether this node remembers the sender further along than its disk has been. The sender will give
/// up its id as soon as it hears that, and must not lead this node astray meanwhile.
pub(crate) fn exposes(cx: &Context, status: &PeerStatus) -> bool {
    testimony(cx, status.stamp.disk).is_some_and(|witnessed| {
        witnessed.process != status.stamp.process && has_forgotten(&status.starts, &witnessed)
    })
}

/// Whether a sender that this node [exposes] has committed entries since it was rolled back.
pub(crate) fn has_gone_on_since(cx: &Context, status: &PeerStatus) -> bool {
    testimony(cx, status.stamp.disk).is_some_and(|seen| {
        has_committed_since(&status.starts, status.progress.durable_commit, seen)
    })
}

/// Whether a disk with these starts, which has forgotten what was `seen` of it, has committed entries since.
pub(crate) fn has_committed_since(
    starts: &[DurableProgress],
    committed: Index,
    seen: DurableProgress,
) -> bool {
    let mut unseen = starts.iter().filter(|it| it.process != seen.process);
    let first = unseen.find(|it| it.opens.saturating_add(1) >= seen.opens).or(starts.last());
    first.is_some_and(|start| committed > start.durable_commit)
}

pub(crate) struct RollbackDetector {
    process: u64,
    is_verified: bool,
}

impl RollbackDetector {
    /// For a node whose start has just been [noted](note_start).
    pub fn new(cx: &Context) -> Self {
        let start = cx.identity.starts.last().expect("every boot notes its start");
        Self { process: start.process, is_verified: false }
    }

    /// The random number that identifies this start.
    pub fn process(&self) -> u64 {
        self.process
    }

    /// How far along this disk is now, for the others to witness.
    pub fn progress(&self, cx: &Context) -> DurableProgress {
        DurableProgress {
            process: self.process(),
            tick: cx.now,
            opens: cx.identity.opens,
            ballot: cx.durability.ballot(),
            durable_commit: cx.durable_commit(),
        }
    }

    /// A disk that a peer remembers further along is an old copy.
    ///
    /// C votes for A in term 5, and is then restored from a snapshot of term 4. If it kept its id,
    /// it could vote for B in term 5 too. If the snapshot was of a virtual machine with its memory,
    /// C is even the same process, and may soon be as far along again. But it is remembered at a
    /// tick that it has yet to reach.
    pub fn is_old_copy(&self, cx: &Context, witnessed: DurableProgress) -> bool {
        mutant!(IgnoreWitness => return false);
        if witnessed.process == self.process() {
            witnessed.tick > cx.now || !self.progress(cx).covers(&witnessed)
        } else {
            has_forgotten(&cx.identity.starts, &witnessed)
        }
    }

    /// Whether a majority has been heard, none of which remembers this disk further along.
    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Returns whether this node has become verified just now.
    pub fn verify(&mut self, cx: &Context) -> bool {
        let succeeds = !self.is_verified && cx.has_cluster() && has_heard_majority(cx);
        self.is_verified |= succeeds;
        succeeds
    }
}

/// A starting node hears from a majority, itself included, before it votes or answers.
///
/// In the example above, C could otherwise vote for B before any witness had had time to object.
fn has_heard_majority(cx: &Context) -> bool {
    mutant!(SkipVerification => return true);
    let is_heard = |voter: &&Member| {
        voter.disk == cx.disk() || cx.peers.latest(voter).is_some_and(|it| !exposes(cx, it))
    };
    cx.membership().voters().filter(is_heard).count() >= cx.membership().majority()
}

/// Remembers how far along a member is. What shows a disk to be an old copy is kept, however far
/// that copy has got since.
pub(crate) fn witness(cx: &mut Context, status: &PeerStatus) {
    let progress = status.progress;
    let advances = |known: &DurableProgress| {
        if known.process != progress.process {
            // Its start covers what was known, even while its commit index is not yet back.
            mutant!(IgnoreNewProcess => if !progress.covers(known) { return false });
            return !has_forgotten(&status.starts, known);
        }
        // Time alone is not progress, or an idle node would save its identity for ever.
        progress.tick >= known.tick && progress.covers(known) && !known.covers(&progress)
    };
    if testimony(cx, status.stamp.disk).as_ref().is_none_or(advances) {
        let known = cx.identity.witnessed.insert(status.stamp.disk, progress);
        // A start is rare, and to know of it exposes every snapshot from before it.
        let has_started = known.is_none_or(|known| known.process != progress.process);
        cx.heard_starts.count += u64::from(has_started);
        let is_urgent = has_started && !cx.saved_starts.is_saving();
        cx.request_save(if is_urgent { Urgency::Prompt } else { Urgency::Lazy });
    }
}

/// How far along this node tells a member that it has been.
pub(crate) fn testimony(cx: &Context, member: DiskId) -> Option<DurableProgress> {
    cx.identity.witnessed.get(&member).map(|it| without_losses(cx, *it))
}

/// Leaves out of some progress what the cluster is known to have lost.
///
/// A relaxed cluster loses entry 10, which C held as committed, and a leader cuts it off C's log. C is
/// no old copy for having less than it once had.
pub(crate) fn without_losses(cx: &Context, mut progress: DurableProgress) -> DurableProgress {
    if let Some(loss) = cx.identity.losses.covering(progress.durable_commit) {
        progress.durable_commit = loss.from - 1;
    }
    progress
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Mode, Ticket};

    use super::*;
    use crate::testing::{at, context, disk, hear, status};

    /// Notes the second start of the disk, as process 7.
    fn started(cx: &mut Context) -> RollbackDetector {
        cx.identity.opens = 1;
        note_start(&mut cx.identity, 7, (Term(1), false), Index(10));
        cx.identity.opens = 2;
        RollbackDetector::new(cx)
    }

    fn progress(process: u64, index: u64) -> DurableProgress {
        DurableProgress {
            process,
            tick: 0,
            opens: 1,
            ballot: (Term(1), false),
            durable_commit: Index(index),
        }
    }

    #[test]
    fn starts_that_are_witnessed_during_a_save_wait_for_it_and_withdraw_no_other() {
        let mut cx = context(Mode::Strict, 3);
        let start = |cx: &mut Context, node, opens| {
            let mut status = status(cx, node);
            status.stamp.process = opens;
            status.progress = DurableProgress { opens, ..progress(opens, 10) };
            status.starts = vec![DurableProgress { opens: opens - 1, ..status.progress }];
            witness(cx, &status);
            (status.stamp, cx.take_requested_save())
        };
        let (quiet, urgency) = start(&mut cx, 1, 1);
        assert_eq!(urgency, Some(Urgency::Prompt));
        cx.saved_starts.note_save(Ticket(1), &cx.identity);
        let (looping, urgency) = start(&mut cx, 2, 1);
        assert_eq!(urgency, Some(Urgency::Lazy));

        assert!(!cx.saved_starts.has(quiet));
        assert!(cx.saved_starts.handle_durable(Ticket(1), &cx.identity));
        cx.saved_starts.note_save(Ticket(2), &cx.identity);
        assert!(cx.saved_starts.has(quiet) && !cx.saved_starts.has(looping));
        assert!(!cx.saved_starts.handle_durable(Ticket(2), &cx.identity));
        assert!(cx.saved_starts.has(quiet) && cx.saved_starts.has(looping));
    }

    #[test]
    fn a_disk_that_is_remembered_further_along_in_any_respect_is_an_old_copy() {
        let mut cx = context(Mode::Strict, 3);
        let detector = started(&mut cx);
        let is_old_copy = |witnessed| detector.is_old_copy(&cx, witnessed);
        assert!(!is_old_copy(progress(6, 10)));
        assert!(is_old_copy(progress(6, 11)));
        assert!(is_old_copy(DurableProgress { opens: 2, ..progress(6, 10) }));
        assert!(is_old_copy(DurableProgress { ballot: (Term(1), true), ..progress(6, 10) }));
    }

    #[test]
    fn a_process_that_is_remembered_in_its_own_future_was_rolled_back_with_its_memory() {
        let mut cx = context(Mode::Strict, 3);
        let (detector, witnessed) =
            (started(&mut cx), DurableProgress { tick: 50, ..progress(7, 0) });
        cx.now = 49;
        assert!(detector.is_old_copy(&cx, witnessed));
        cx.now = 50;
        assert!(!detector.is_old_copy(&cx, witnessed));
        assert!(detector.is_old_copy(&cx, progress(7, 11)));
    }

    #[test]
    fn later_starts_hide_neither_forgotten_entries_nor_a_forgotten_process() {
        let start = |process, opens, index| DurableProgress { opens, ..progress(process, index) };
        let starts = [start(5, 0, 0), start(6, 1, 10), start(7, 2, 90)];
        assert!(!has_forgotten(&starts, &start(5, 1, 10)));
        assert!(has_forgotten(&starts, &start(5, 1, 11)));
        assert!(!has_forgotten(&starts, &start(6, 2, 50)));
        assert!(has_forgotten(&starts, &start(4, 2, 50)));
    }

    #[test]
    fn a_loss_that_the_ack_mark_covers_is_not_a_rollback() {
        let mut cx = context(Mode::Strict, 3);
        cx.identity.doubt.enter(Some(at(1, 12)));
        assert!(!started(&mut cx).is_old_copy(&cx, progress(6, 12)));
    }

    #[test]
    fn a_node_is_verified_once_it_has_heard_a_majority() {
        let mut cx = context(Mode::Strict, 5);
        let mut detector = started(&mut cx);
        let results = [1, 2, 3].map(|node| {
            hear(&mut cx, node, |_| {});
            detector.verify(&cx)
        });
        assert_eq!((results, detector.is_verified()), ([false, true, false], true));
    }

    #[test]
    fn a_witness_keeps_its_evidence_when_the_copy_overtakes_it() {
        let mut cx = context(Mode::Strict, 3);
        let at_tick = |tick, index| DurableProgress { tick, ..progress(1, index) };
        let original = PeerStatus { progress: at_tick(50, 8), ..status(&cx, 1) };
        let copy_with_memory = PeerStatus { progress: at_tick(20, 9), ..status(&cx, 1) };
        let copy =
            PeerStatus { progress: progress(2, 9), starts: vec![progress(2, 5)], ..status(&cx, 1) };
        witness(&mut cx, &original);
        witness(&mut cx, &copy);
        witness(&mut cx, &copy_with_memory);
        assert_eq!(cx.identity.witnessed[&disk(1)], original.progress);
    }
}
