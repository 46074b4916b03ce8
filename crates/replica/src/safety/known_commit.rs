//! Uses what is known outside the disks of how far the cluster has committed.
//!
//! A [quorum](crate::safety::quorum) allows for one disk that was rolled back, and a sole voter for none. But a machine
//! records its node's commit outside the volume, and an archive has commits too. Every rightful leader has those entries.
//! So a node that has rebooted, lost entries or stood still neither stands nor votes with a log that ends before one of them.
//!
//! A, B and C sell a slot, and the power fails. A stays off, and B and C boot on snapshots. With D and E they are
//! a quorum, and would sell that slot again.
//!
//! Evidence that is old or missing only shows less. The operator's word overrules it.

use std::time::Duration;

use tidemark_log::{Index, Mode};
use tidemark_mutant::mutant;

use crate::node::context::{Context, Urgency};
use crate::saved::doubt::Doubt;
use crate::saved::known_commit::{CommitSource, KnownCommit};

/// How long an election waits for the archive.
const LOOK_TIME_MAX: Duration = Duration::from_secs(2);

/// What the machine must record now. Only a confirmed member that is not in doubt replaces the record, or a restart would erase the evidence.
///
/// A relaxed cluster may lose a commit, but none that a majority has synced.
pub(crate) fn to_record(cx: &Context) -> Option<KnownCommit> {
    let index = if cx.mode() == Mode::Strict { cx.durable_commit() } else { cx.tidemark() };
    let is_sound =
        cx.me().is_some() && cx.identity.doubt == Doubt::default() && !cx.has_withdrawn();
    let cluster_id = cx.membership().cluster_id().filter(|_| is_sound && index > Index(0))?;
    Some(KnownCommit { cluster_id, index, source: CommitSource::Machine })
}

/// This node has started or woken, and its host looks at the archive.
pub(crate) fn await_archive(cx: &mut Context) {
    mutant!(ElectBeforeArchiveAnswers => return);
    cx.outside.look_ends_at = Some(cx.clock + LOOK_TIME_MAX.as_millis() as u64);
}

fn is_looking(cx: &Context) -> bool {
    cx.outside.look_ends_at.is_some_and(|end| cx.clock < end)
}

/// Takes a commit that the machine or the archive has. A node that has kept running knows better, since a clone
/// of its cluster may write to the same archive.
pub(crate) fn note(cx: &mut Context, known: KnownCommit) {
    mutant!(IgnoreKnownCommit => return);
    let is_waived =
        known.source == CommitSource::Archive && Some(known.index) <= cx.identity.waived_commit;
    let is_wanted = cx.identity.doubt != Doubt::default() || is_looking(cx);
    if is_wanted && !is_waived && Some(known.cluster_id) == cx.membership().cluster_id() {
        cx.outside.commit = cx.outside.commit.into_iter().chain([known]).max_by_key(|it| it.index);
    }
}

/// Whether this node may stand, or vote for a candidate, with a log that ends at that index.
pub(crate) fn allows_leader(cx: &Context, last: Index) -> bool {
    !is_looking(cx) && cx.outside.commit.is_none_or(|known| last >= known.index)
}

/// The commit that keeps this node from electing any of the voters that answer.
pub(crate) fn lacked_by_all(cx: &Context) -> Option<KnownCommit> {
    let ends = cx.membership().voters().filter_map(|it| Some(cx.status_of(it)?.last.index));
    let longest = ends.fold(cx.last().index, Index::max);
    cx.outside.commit.filter(|known| longest < known.index)
}

/// The node counts in full under a leader again, so the evidence has served its purpose.
pub(crate) fn forget(cx: &mut Context) {
    if cx.identity.doubt == Doubt::default() && !is_looking(cx) {
        cx.outside.commit = None;
    }
}

/// The operator gives up what the logs lack. The archive keeps those entries, so the node remembers that.
pub(crate) fn overrule(cx: &mut Context) {
    cx.outside.look_ends_at = None;
    if let Some(known) = cx.outside.commit.take().filter(|it| it.index > cx.last().index) {
        tracing::warn!("the operator has overruled the evidence of entry {}", known.index);
        cx.identity.waived_commit = cx.identity.waived_commit.max(Some(known.index));
        cx.request_save(Urgency::Prompt);
    }
}
