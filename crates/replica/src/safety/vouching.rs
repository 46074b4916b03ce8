//! Decides when a runtime directory or the operator [confirms](crate::safety::quorum) a disk.
//!
//! Of the copies of a disk, at most one may count as confirmed. A runtime directory proves only that a disk
//! is as its machine last saw it, and knows nothing of a copy on another machine. So its word is a lease,
//! and the operator's word for a disk that has come from elsewhere takes effect once that lease has run out.
//! The lease also [ends while a process runs](crate::safety::lease).

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;
use std::time::Duration;

use tidemark_log::Found;
use tidemark_mutant::mutant;

use crate::node::context::Context;
use crate::saved::host::{Host, HostBoot};
use crate::saved::identity::Identity;
use crate::saved::membership::Member;

/// How long after its process last ran a runtime directory confirms a disk.
pub const RUNTIME_LEASE: Duration = Duration::from_mins(5);
/// More than two sound clocks drift apart in that time.
const DRIFT_MAX: Duration = Duration::from_secs(1);

/// A runtime directory confirms a disk only for [`RUNTIME_LEASE`] after its process last ran.
///
/// C is copied to another machine and adopted, and commits entry 10 with A. The original is then started on
/// its old machine, which has not rebooted. If it counted in full, it would elect a leader with B.
pub(crate) fn has_lease(found: &Found) -> bool {
    mutant!(ConfirmForEver => return found.is_vouched_for);
    found.stopped_for.is_some_and(|time| time <= RUNTIME_LEASE)
}

/// How much of that lease a disk has used up while it was stopped.
pub(crate) fn time_stopped(found: &Found) -> Duration {
    mutant!(ConfirmForEver => return Duration::ZERO);
    found.stopped_for.unwrap_or_default()
}

/// How long a process must have run before the operator's word confirms its disk. That outlasts the lease
/// of any other runtime directory.
///
/// In the example above, the original could otherwise start within its lease, after entry 10 had committed.
/// It is where the disk was last confirmed that counts: a start on the new machine ends no lease on the old.
pub(crate) fn age_needed(identity: &Identity, host: Host) -> Duration {
    mutant!(VouchAtOnce => return Duration::ZERO);
    let here = HostBoot { host, boot: identity.clocks.boot(), ran_at: None };
    let has_stayed = identity.confirmed_on.is_some_and(|it| it.is_same_host(here));
    if has_stayed { Duration::ZERO } else { RUNTIME_LEASE + DRIFT_MAX }
}

/// How much of [that time](age_needed) this process still lacks.
pub(crate) fn time_left(cx: &Context) -> Duration {
    let age = Duration::from_millis(cx.reading().age_millis);
    age_needed(&cx.identity, cx.config.host).saturating_sub(age)
}

/// Whether a node has met enough voters in this boot to commit with them. The operator's word covers no others.
///
/// C reboots, meets A, and is vouched for while B is away. A and C sell a slot, A fails, and C is restored with its
/// memory to just after the vouch. If that still covered B, whose clock C has never seen, the two would sell the slot again.
pub(crate) fn has_met_majority(cx: &Context) -> bool {
    mutant!(VouchLastsUntilLeader => return cx.leader().is_some());
    let has_met = |it: &&Member| it.disk == cx.disk() || cx.identity.has_met(it.disk);
    let met = cx.membership().voters().filter(has_met).count();
    cx.leader().is_some() || met >= cx.membership().majority()
}

/// The operator's word holds only for the process that it names.
///
/// The operator vouches for C, and the reply is lost. C commits entry 10 with A, and boots on an older
/// snapshot. If a repetition of the request confirmed that too, it would elect a leader with B.
pub(crate) fn check(cx: &Context, own: ProcessTag, named: ProcessTag) -> Result<(), VouchError> {
    mutant!(VouchForAnyProcess => return Ok(()));
    if named != own || cx.is_rejoining() {
        Err(VouchError::OtherProcess(named))
    } else if cx.me().is_none() || cx.has_withdrawn() {
        Err(VouchError::NotMember)
    } else {
        Ok(())
    }
}

/// What an operator calls one start of a node. It is random, and is written as eight hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessTag(pub u32);

impl fmt::Display for ProcessTag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for ProcessTag {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u32::from_str_radix(text, 16).map(Self)
    }
}

/// Why the operator cannot vouch for a running node. Nothing has been changed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum VouchError {
    #[error(
        "this node is not process {0}, or has started again since. Check its disk again before you \
         vouch for its present process"
    )]
    OtherProcess(ProcessTag),
    #[error("this node has halted, or its disk is empty, a copy or removed: see its status")]
    NotMember,
}
