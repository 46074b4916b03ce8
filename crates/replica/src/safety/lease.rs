//! Ends the [lease](crate::safety::vouching) of a confirmed disk while its process runs.
//!
//! An operator may vouch for a copy of a disk whose machine has stopped, hangs or is out of reach. That takes effect after
//! [`RUNTIME_LEASE`], and the original cannot be told. So the original renews its lease only while its log works and it
//! hears a majority. Once it has not for that long, it counts as rebooted, whatever mix of those has kept it.
//!
//! C's disk hangs. Its volume is attached to another machine and adopted, and sells a slot with A. The first disk then
//! wakes. If it still counted in full, it would sell that slot again with B.

use std::time::Duration;

use tidemark_mutant::mutant;

use crate::node::context::{Context, Urgency};
use crate::safety::vouching::RUNTIME_LEASE;
use crate::saved::identity::Identity;
use crate::saved::membership::Member;

/// An answer that is older shows no contact, even if the process has stood still and so has counted no ticks since.
const ANSWER_MILLIS_MAX: u64 = 10_000;

/// Both times are on the machine's monotonic clock, and are known from its first reading.
#[derive(Default)]
pub(crate) struct Lease {
    renewed_at: Option<u64>,
    /// When a majority was last heard, whether or not the log worked.
    in_touch_at: u64,
}

impl Lease {
    /// Whether this disk must count as rebooted from now on. This is asked at every reading of the clock.
    pub fn has_lapsed(&mut self, cx: &mut Context) -> bool {
        mutant!(LeaseLastsWhileRunning => return false);
        let renewed_at = *self.renewed_at.get_or_insert_with(|| {
            self.in_touch_at = cx.clock;
            let stopped_at = cx.clock.saturating_sub(cx.identity.stopped_millis.unwrap_or(0));
            cx.identity.out_of_touch_since.unwrap_or(stopped_at)
        });
        if cx.clock > self.in_touch_at + ANSWER_MILLIS_MAX && is_needed(cx) {
            // A process that wakes may be stopped before its next tick.
            note_touch(cx, Some(renewed_at));
        }
        cx.clock.saturating_sub(renewed_at) > RUNTIME_LEASE.as_millis() as u64 && is_needed(cx)
    }

    /// The disk has just been confirmed.
    pub fn begin(&mut self, cx: &Context) {
        *self = Self { renewed_at: Some(cx.clock), in_touch_at: cx.clock };
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let Some(renewed_at) = &mut self.renewed_at else { return };
        let heard_at = if is_needed(cx) { majority_heard_at(cx) } else { Some(cx.clock) };
        let heard_at = heard_at.filter(|at| cx.clock <= at + ANSWER_MILLIS_MAX);
        self.in_touch_at = heard_at.unwrap_or_default().max(self.in_touch_at);
        if !is_log_overdue(cx) {
            *renewed_at = heard_at.unwrap_or_default().max(*renewed_at);
        }
        note_touch(cx, heard_at.is_none().then_some(*renewed_at));
    }
}

/// Adds a stop to what the first save of a start records. Opening the log renews the runtime directory, so a start that
/// is killed before its first tick would otherwise leave the next one five more minutes.
pub(crate) fn note_stop(identity: &mut Identity, stopped_for: Duration) {
    mutant!(FailedStartRenewsLease => identity.stopped_millis = None);
    if identity.doubt.is_confirmed() {
        let millis = identity.stopped_millis.unwrap_or(0) + stopped_for.as_millis() as u64;
        identity.stopped_millis = Some(millis).filter(|it| *it > 0);
    } else {
        (identity.stopped_millis, identity.out_of_touch_since) = (None, None);
    }
}

/// A sole voter would be its own quorum after a reboot too, so a lapse would only interrupt it.
fn is_needed(cx: &Context) -> bool {
    let has_other_voter = cx.membership().voters().any(|it| it.disk != cx.disk());
    cx.identity.doubt.is_confirmed() && cx.me().is_some() && has_other_voter
}

/// Whether an fsync has been due for more than this tick.
fn is_log_overdue(cx: &Context) -> bool {
    mutant!(HungLogRenewsLease => return false);
    cx.durability.stuck_ticks() > 1
}

/// When this node has sent the statuses that a majority has answered, if one answers now.
///
/// A, B and C are all cut off from each other. C is copied and adopted, and sells a slot with A. Hours later, B and the
/// first C meet again. They see just what they would see if A had died meanwhile, so at least one must not count in full.
fn majority_heard_at(cx: &Context) -> Option<u64> {
    mutant!(SilenceRenewsLease => return Some(cx.clock));
    let heard_at = |voter: &Member| {
        let is_own = voter.disk == cx.disk();
        if is_own { Some(cx.clock) } else { Some(cx.status_of(voter)?.echoed_clock.min(cx.clock)) }
    };
    let mut times: Vec<u64> = cx.membership().voters().filter_map(heard_at).collect();
    times.sort_unstable();
    times.into_iter().nth_back(cx.membership().majority() - 1)
}

/// Saves since when no majority has answered. A restart would otherwise renew the lease of a node that is cut off.
fn note_touch(cx: &mut Context, out_of_touch_since: Option<u64>) {
    let has_stopped = cx.identity.stopped_millis.take().is_some();
    mutant!(RestartRenewsLease => return);
    if (has_stopped || cx.identity.out_of_touch_since != out_of_touch_since) && !cx.has_withdrawn()
    {
        cx.identity.out_of_touch_since = out_of_touch_since;
        cx.request_save(Urgency::Prompt);
    }
}
