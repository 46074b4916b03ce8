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
use crate::saved::membership::Member;

pub(crate) struct Lease {
    /// How long the last process on this disk had been stopped when this one started.
    stopped_for: Duration,
    /// On the machine's monotonic clock. It is known from the first reading of that.
    renewed_at: Option<u64>,
}

impl Lease {
    pub fn new(stopped_for: Duration) -> Self {
        Self { stopped_for, renewed_at: None }
    }

    /// Whether this disk must count as rebooted from now on. This is asked at every reading of the clock.
    pub fn has_lapsed(&mut self, cx: &Context) -> bool {
        mutant!(LeaseLastsWhileRunning => return false);
        let renewed_at = *self.renewed_at.get_or_insert_with(|| {
            let stopped_at = cx.clock.saturating_sub(self.stopped_for.as_millis() as u64);
            cx.identity.out_of_touch_since.unwrap_or(stopped_at)
        });
        cx.clock.saturating_sub(renewed_at) > RUNTIME_LEASE.as_millis() as u64 && is_needed(cx)
    }

    /// The disk has just been confirmed.
    pub fn begin(&mut self, cx: &Context) {
        self.renewed_at = Some(cx.clock);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let Some(renewed_at) = &mut self.renewed_at else { return };
        let in_touch_at = if is_needed(cx) { majority_heard_at(cx) } else { Some(cx.clock) };
        if !is_log_overdue(cx) {
            *renewed_at = in_touch_at.unwrap_or_default().max(*renewed_at);
        }
        note_touch(cx, in_touch_at.is_none().then_some(*renewed_at));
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
    mutant!(RestartRenewsLease => return);
    if cx.identity.out_of_touch_since != out_of_touch_since && !cx.has_withdrawn() {
        cx.identity.out_of_touch_since = out_of_touch_since;
        cx.request_save(Urgency::Prompt);
    }
}
