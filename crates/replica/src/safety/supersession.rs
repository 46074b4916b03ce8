//! Lets at most one copy of a disk count, although two may run at once.
//!
//! A copy is [confirmed](crate::safety::quorum) only once a majority of the other voters has saved its start. So
//! every quorum with the original has one of those witnesses in it. But the witness may never reach the original, and
//! a third node may count them both. The rule is therefore that *a quorum counts no reply from a start that one of
//! its own members knows to be superseded.* The idea is known as crash vectors, and needs no clock.
//!
//! A and C are cut off. C is started beside D and E from a snapshot, and B, D and E confirm it. B then reaches A
//! again, and loses the others. If A counted B and the first C, it would sell the slots that D, E and the second C sell.
//!
//! Each status lists the latest starts that its sender knows of, and is sent at once when it learns of another. Any
//! other message only [names](StartsMark) such a status, and counts once that has arrived.
//!
//! A start is superseded by any that a member has witnessed, unless it descends from that one. If two members have each
//! witnessed another copy, neither copy counts, since either may have been confirmed. The disk takes a new id.

use tidemark_mutant::mutant;

use crate::ids::{DiskId, Name};
use crate::node::context::{Context, Urgency};
use crate::node::heard_starts::HeardStart;
use crate::protocol::message::Content;
use crate::protocol::starts::{KnownStarts, StartsMark};
use crate::protocol::status::{PeerStatus, Stamp};
use crate::safety::rollback::{has_forgotten, testimony, without_losses};
use crate::saved::progress::DurableProgress;

/// What a status for that disk says of the members' starts.
pub(crate) fn known_starts(cx: &Context, to: Option<DiskId>) -> KnownStarts {
    let known = cx.identity.witnessed.iter().chain(&cx.identity.reported);
    KnownStarts {
        count: cx.heard_starts.count,
        echoed_count: to.map_or(0, |to| counts_of(cx, to).1),
        latest: known.map(|(disk, it)| (*disk, without_losses(cx, *it))).collect(),
    }
}

/// What an answer says of the other starts of this disk.
pub(crate) fn said_of_us(
    cx: &Context,
    status: &PeerStatus,
) -> impl Iterator<Item = DurableProgress> {
    let known = status.known_starts.iter().flat_map(|it| &it.latest);
    let is_ours = |(disk, it): &&(DiskId, DurableProgress)| {
        mutant!(IgnoreReportedStarts => return false);
        *disk == cx.disk() && it.process != cx.process()
    };
    known.filter(is_ours).map(|(_, it)| without_losses(cx, *it))
}

/// How far along this node tells a process that its disk has been. An earlier program reads no more than this.
pub(crate) fn testimony_for(cx: &Context, stamp: Stamp) -> Option<DurableProgress> {
    let heard = cx.heard_starts.members.get(&stamp.disk).filter(|it| it.process == stamp.process);
    heard.and_then(|it| it.superseded_by).or_else(|| testimony(cx, stamp.disk))
}

/// How many starts this node has learnt of, and how many that member has said that it has.
pub(crate) fn counts_of(cx: &Context, member: DiskId) -> (u64, u64) {
    let theirs = cx.heard_starts.members.get(&member).and_then(|it| it.known.as_ref());
    (cx.heard_starts.count, theirs.map_or(0, |it| it.count))
}

/// Takes a member's answer, which has just been witnessed. Returns the members whose replies so far must be forgotten.
#[must_use]
pub(crate) fn take_answer(cx: &mut Context, status: &PeerStatus) -> Vec<DiskId> {
    let (sender, process) = (status.stamp.disk, status.stamp.process);
    let mut heard = HeardStart {
        process,
        opens: status.progress.opens,
        tick: status.stamp.tick,
        starts: status.starts.clone(),
        known: status.known_starts.clone(),
        superseded_by: None,
    };
    let order = |it: &HeardStart| (it.tick, it.known.as_ref().map(|it| it.count));
    let mut outdated = Vec::new();
    match cx.heard_starts.members.get(&sender) {
        Some(before) if before.process != process => outdated.push(sender),
        Some(before) if order(&heard) < order(before) => return outdated,
        before => heard.superseded_by = before.and_then(|it| it.superseded_by),
    }
    // A stray copy's account of the others is of another history.
    if evidence_against(cx, sender, &heard).is_some() {
        heard.known.iter_mut().for_each(|it| it.latest.clear());
    }
    cx.heard_starts.members.insert(sender, heard);
    let membership = &cx.identity.membership;
    cx.heard_starts.members.retain(|disk, _| membership.member(*disk).is_some());
    let others = cx.membership().members.iter().map(|it| it.disk).filter(|it| *it != cx.disk());
    for disk in others.collect::<Vec<_>>() {
        keep_report(cx, disk);
        let members = &cx.heard_starts.members;
        let evidence = members.get(&disk).and_then(|heard| evidence_against(cx, disk, heard));
        if let Some(heard) = cx.heard_starts.members.get_mut(&disk)
            && std::mem::replace(&mut heard.superseded_by, evidence).is_none()
            && evidence.is_some()
        {
            outdated.push(disk);
        }
    }
    outdated
}

fn supersedes(cx: &Context, witnessed: DurableProgress, heard: &HeardStart) -> bool {
    witnessed.process != heard.process
        && has_forgotten(&heard.starts, &without_losses(cx, witnessed))
}

/// A start of that disk, as this node or another has witnessed it, that supersedes the one that was heard.
fn evidence_against(cx: &Context, disk: DiskId, heard: &HeardStart) -> Option<DurableProgress> {
    let own = testimony(cx, disk);
    mutant!(IgnoreReportedStarts => return own.filter(|it| supersedes(cx, *it, heard)));
    let reported = cx.identity.reported.get(&disk).copied();
    let mut known = own.into_iter().chain(reported).chain(cx.heard_starts.hearsay(disk));
    known.find(|it| supersedes(cx, *it, heard)).map(|it| without_losses(cx, it))
}

/// A node saves and passes on a start of which it has only been told, until it hears that start or a later one itself.
///
/// B, D and E confirm a copy of C, which A never meets. B and D are then removed, and A restarts. If it had forgotten
/// their word, it would elect a leader with the original, while E and the copy elected another.
fn keep_report(cx: &mut Context, disk: DiskId) {
    mutant!(ForgetReportedStarts => return);
    mutant!(IgnoreReportedStarts => return);
    let (own, heard) = (cx.identity.witnessed.get(&disk), cx.heard_starts.members.get(&disk));
    let is_beyond_own = |it: &DurableProgress| match heard {
        _ if own.is_some_and(|own| own.process == it.process) => false,
        Some(heard) => supersedes(cx, *it, heard),
        None => own.is_none_or(|own| it.opens >= own.opens),
    };
    let before = cx.identity.reported.get(&disk).copied();
    // Without an answer from that disk, nothing has shown that a saved report is accounted for.
    let kept = before.filter(|it| heard.is_none() || is_beyond_own(it));
    let reports = cx.heard_starts.hearsay(disk).filter(is_beyond_own);
    let latest = reports.chain(kept).max_by_key(|it| it.opens);
    if latest == before {
        return;
    }
    if let Some(latest) = latest {
        cx.identity.reported.insert(disk, latest);
        cx.heard_starts.count += u64::from(before.is_none_or(|it| it.process != latest.process));
    } else {
        cx.identity.reported.remove(&disk);
    }
    cx.request_save(Urgency::Lazy);
}

/// No message of a superseded process counts. A reply counts only once its process has told of every start that it knows of.
///
/// In the example above, B's vote could otherwise overtake its status. A request for a vote waits likewise, so that
/// every voter of a copy has saved its start. A message without a mark comes from an earlier program.
pub(crate) fn counts(
    cx: &Context,
    (from, opens): (DiskId, u64),
    mark: Option<StartsMark>,
    content: &Content,
) -> bool {
    let is_sender =
        |it: &&HeardStart| mark.map_or(opens == it.opens, |mark| mark.process == it.process);
    let heard = cx.heard_starts.members.get(&from).filter(is_sender);
    if heard.is_some_and(|it| it.superseded_by.is_some()) {
        return false;
    }
    mutant!(CountBeforeStatus => return true);
    let known = heard.and_then(|it| it.known.as_ref());
    let mark = mark.filter(|_| content.builds_quorum());
    mark.is_none_or(|mark| known.is_some_and(|it| it.count >= mark.count))
}

/// A follower's read counts the leader's commit index as its voice. So the leader gives that only to one that has
/// heard of every start that it knows of.
///
/// B leads, and confirms a copy of C, which then elects D with E. If A had not heard of that copy, it would take B and
/// the first C for a majority, and serve a read that lacks D's sales.
pub(crate) fn knows_our_starts(cx: &Context, follower: &Name) -> bool {
    mutant!(ReadBeforeStatus => return true);
    let members = cx.membership().members.iter().filter(|it| it.name == *follower);
    let heard = members.filter_map(|it| cx.heard_starts.members.get(&it.disk));
    heard.filter_map(|it| it.known.as_ref()).all(|it| it.echoed_count == cx.heard_starts.count)
}
