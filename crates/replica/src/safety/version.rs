//! Decides when a cluster's [version](ClusterVersion) rises, and keeps later versions from a program that lacks them.
//!
//! The version is a field of the membership, so it rises by an ordinary change, the *raise*. A node uses a later
//! format only once it knows that the raise has committed. Whatever is in such a format therefore comes after the
//! raise in a log, or beside it in a state, and to refuse that one membership is to refuse all of it.

use tidemark_formats::ClusterVersion;
use tidemark_kv::kind;
use tidemark_mutant::mutant;

use crate::node::context::{Context, Urgency};
use crate::protocol::entry::kind_of;
use crate::protocol::message::RaftMessage;
use crate::saved::membership::{Member, Membership};

/// The latest version that a member's program has, if that member is this node or answers now.
pub(crate) fn newest_of(cx: &Context, member: &Member) -> Option<ClusterVersion> {
    if member.disk == cx.disk() {
        return Some(cx.config.newest_version);
    }
    cx.status_of(member).map(|status| status.newest_version)
}

/// The version that finishes an upgrade: the latest that any member has, provided that all answer and have it.
/// Otherwise this says in words who is in the way.
///
/// A and B are upgraded, and C is not. If the version rose, C would stop, and the next fault would stop the cluster.
pub(crate) fn to_finish_with(cx: &Context) -> Result<ClusterVersion, String> {
    let Membership { version, members, vacancies, .. } = cx.membership();
    let latest = members.iter().filter_map(|it| newest_of(cx, it)).fold(*version, Ord::max);
    mutant!(FinishWithoutEveryMember => return Ok(cx.config.newest_version));
    let obstacle = |member @ Member { name, .. }: &Member| match newest_of(cx, member) {
        None => Some(format!("{name} is not connected to the leader")),
        Some(its) if its < latest => Some(format!("{name} still runs a program of version {its}")),
        Some(_) => None,
    };
    let unstarted =
        vacancies.iter().map(|it| format!("the member at {} has yet to join", it.peer_address));
    let obstacles: Vec<String> = members.iter().filter_map(obstacle).chain(unstarted).collect();
    if latest == *version || obstacles.is_empty() {
        return Ok(latest);
    }
    Err(format!(
        "the cluster stays at version {version}, because {}. Start every member with a program \
         of version {latest}, or remove it, and run this again",
        obstacles.join(", and ")
    ))
}

/// Why this node must stop, and neither store nor adopt that membership, if its program lacks the version.
///
/// C goes back to the old program just after the leader has checked it. If C stored the raise, it would go on to
/// acknowledge entries that it cannot apply, and could be elected to lead with them.
pub(crate) fn why_refused(cx: &Context, membership: &Membership) -> Option<String> {
    let (version, newest) = (membership.version, cx.config.newest_version);
    let remedy = if version > newest {
        format!(
            "has none after {newest}: an upgrade has been finished. Start it with the new program"
        )
    } else if version < ClusterVersion::OLDEST {
        "no longer has it. Start it with the program that the other members run".to_owned()
    } else {
        return None;
    };
    Some(format!(
        "this node has stopped, and keeps its data. Its cluster needs version {version}, and this \
         program {remedy}"
    ))
}

/// The memberships among an append's entries.
pub(crate) fn memberships_in(append: &RaftMessage) -> impl Iterator<Item = Membership> {
    let entries = append.entries.iter().filter(|entry| kind_of(entry) == kind::MEMBERSHIP);
    entries.filter_map(|entry| Membership::decode(&entry.data).ok())
}

/// Forgets a raise that has left the log without committing. Until then, the old program refuses this disk.
pub(crate) fn forget_failed_raise(cx: &mut Context) {
    mutant!(KeepFailedRaise => return);
    let (log, version) = (cx.raft.log(), cx.identity.membership.version);
    let has_failed = |it: &mut Membership| it.version > version && !log.holds(it.position);
    if cx.identity.pending.extract_if(.., has_failed).count() > 0 {
        cx.request_save(Urgency::Prompt);
    }
}
