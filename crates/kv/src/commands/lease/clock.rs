//! The *cluster's clock* counts milliseconds for leases. It is a row, so it outlives every leader.
//!
//! > Between any two entries, the clock advances by no more than the real time between their evaluations.
//!
//! A leader reads it as the stored value plus the time that it has measured itself since it stored that,
//! or since it was elected. No two machines' clocks are ever compared. The time between one leader's last
//! [`AdvanceClock`] and the next leader's election is lost, which makes leases end later.

use bytes::Bytes;
use prost::Message;
use tidemark_formats::ClusterVersion;
use tidemark_mutant::mutant;

use crate::commands::{Access, Kind, Rows};
use crate::context::LeaderTime;
use crate::refusal::Refusal;
use crate::rows::keys::Keys;
use crate::rows::span::Span;
use crate::rows::table::Table;

pub(super) const KEY: &[u8] = b"lease-clock";
/// What a command that reads the clock needs.
pub(crate) const ROW: (Table, Span<'static>) = (Table::Settings, Span::Key(KEY));

/// The clock stops this far ahead of its committed value. So it stops while nothing can be written, which is
/// when no lease can be renewed either. A command also sees rows that have not committed, so the leader must stop its
/// [`LeaderTime`] too.
pub const LEAD_MILLIS_MAX: u64 = 1000;

/// A lease lasts this much longer than its TTL. That covers a jump of a leader's clock which is too small
/// to be noticed.
pub const GRACE_MILLIS: u64 = 250;

/// The clock's row.
#[derive(Clone, Copy, Message)]
pub(super) struct Clock {
    #[prost(uint64, tag = "1")]
    pub now: u64,
    /// No row of `Deadlines` is earlier. A scan begins here, and so skips the tombstones before it.
    #[prost(uint64, tag = "2")]
    pub swept: u64,
    /// Every lease counts as renewed at this time.
    #[prost(uint64, tag = "3")]
    pub all_renewed_at: u64,
    /// These three are the [`LeaderTime`] at which it was `now`.
    #[prost(uint64, tag = "4")]
    term: u64,
    #[prost(uint64, tag = "5")]
    millis: u64,
    #[prost(uint64, tag = "6")]
    lost_through: u64,
}

impl Clock {
    pub fn stored(keys: &impl Keys) -> Result<Self, Refusal> {
        let value = keys.find_value(Table::Settings, KEY)?.unwrap_or_default();
        Self::decode(value).map_err(|_| Refusal::StateUnreadable)
    }

    /// The clock as the leader has it while it evaluates a command.
    pub fn read(rows: &Rows<'_, impl Keys>) -> Result<Self, Refusal> {
        let (stored, time) = (Self::stored(rows.before)?, rows.context.time);
        let now = stored.now + stored.millis_until(time);
        Ok(Self {
            now,
            swept: stored.swept,
            all_renewed_at: if stored.may_lack_renewals(time) {
                now
            } else {
                stored.all_renewed_at
            },
            term: time.term.0,
            millis: time.millis,
            lost_through: stored.lost_through.max(time.lost_through.0),
        })
    }

    /// The clock as a read must take it. The leader's may be ahead of the stored one, and is taken to be as far ahead as it
    /// can, so that no client counts on time that it does not have. After a loss, the leader's has restarted every lease.
    pub fn at_latest(rows: &Rows<'_, impl Keys>) -> Result<Self, Refusal> {
        let mut clock = Self::stored(rows.before)?;
        if clock.may_lack_renewals(rows.context.time) {
            clock.all_renewed_at = clock.now;
        }
        clock.now += LEAD_MILLIS_MAX;
        Ok(clock)
    }

    /// A leader counts each millisecond once, and only those that it has measured in this term.
    fn millis_until(&self, time: LeaderTime) -> u64 {
        mutant!(CountLeadersTimeAgain => return time.millis.min(LEAD_MILLIS_MAX));
        let is_own = self.term == time.term.0 && !self.may_lack_renewals(time);
        time.millis.saturating_sub(if is_own { self.millis } else { 0 }).min(LEAD_MILLIS_MAX)
    }

    /// A loss of acknowledged writes restarts every lease, and nothing else does.
    ///
    /// A backup has a lease with a second left. Its holder renews it for a minute, and the backup is then
    /// restored. A second later, another client would get the lock that the holder believes to be its own.
    fn may_lack_renewals(&self, time: LeaderTime) -> bool {
        mutant!(KeepDeadlinesAfterLoss => return false);
        mutant!(RestartLeasesAtElection => if self.term != time.term.0 { return true });
        time.lost_through.0 > self.lost_through
    }
}

/// Gives every lease its whole TTL again. It does not advance the stored clock.
pub(crate) fn renew_all(rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
    let clock = Clock { all_renewed_at: Clock::read(rows)?.now, ..Clock::stored(rows.before)? };
    rows.set(Table::Settings, Bytes::from_static(KEY), clock.encode_to_vec().into());
    Ok(())
}

/// Stores the clock. The leader sends this to itself while any lease exists.
#[derive(Clone, PartialEq, Message)]
pub struct AdvanceClock {
    /// The leader has seen to every row of `Deadlines` before this time.
    #[prost(uint64, tag = "1")]
    pub swept: u64,
}

impl Kind for AdvanceClock {
    const SINCE: ClusterVersion = ClusterVersion(10);
    const ACCESS: Access = Access::UrgentWrite;
    type Reply = ();

    fn needs(&self) -> Vec<(Table, Span<'_>)> {
        vec![ROW]
    }

    fn evaluate(&self, rows: &mut Rows<'_, impl Keys>) -> Result<(), Refusal> {
        let mut clock = Clock::read(rows)?;
        clock.swept = clock.swept.max(self.swept.min(clock.now));
        rows.set(Table::Settings, Bytes::from_static(KEY), clock.encode_to_vec().into());
        Ok(())
    }
}
