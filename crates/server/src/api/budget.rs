//! Bounds the memory that clients can make the API server hold: requests that are being received or
//! served, replies that are not yet sent, and watchers.
//!
//! Each connection has an [`Account`] with the server's [`Budget`], and each allocation has a
//! [`Charge`] to an account. Any connection may use the first half of the budget. The second half
//! is only for connections that hold little, so a client that floods the server, or never reads,
//! cannot lock the others out.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_core::Failure;

/// Room for a few of the largest requests, however small the node.
const LIMIT_BYTES_MIN: usize = 8 << 20;
/// A connection that holds no more than this is never closed to make room.
const HARMLESS_BYTES: usize = 8 << 10;
/// A connection may always hold this much, which is enough for a few small calls. If every connection
/// did so beside a full budget, they would overdraw it by half.
const GUARANTEED_BYTES: usize = 32 << 10;
/// An [urgent](Account::urgent) charge may grow to this size while others are refused.
const URGENT_BYTES_MAX: usize = 256 << 10;
/// Once half of the budget is used, a connection must leave free so many times what it holds.
const LEFT_FREE_FACTOR: usize = 8;

/// What all connections together hold.
pub(super) struct Budget {
    limit_bytes: usize,
    held_bytes: AtomicUsize,
}

impl Budget {
    pub(super) fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes: limit_bytes.max(LIMIT_BYTES_MIN), held_bytes: 0.into() })
    }

    pub(super) fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    /// How many accounts are open, given that the budget has one other owner.
    pub(super) fn accounts(self: &Arc<Self>) -> usize {
        Arc::strong_count(self) - 1
    }

    pub(super) fn open_account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account {
            budget: Arc::clone(self),
            held_bytes: 0.into(),
            unreleased_bytes: 0.into(),
        })
    }

    fn is_half_used(&self) -> bool {
        self.held_bytes.load(Relaxed) >= self.limit_bytes / 2
    }
}

/// What one connection holds.
pub(super) struct Account {
    budget: Arc<Budget>,
    held_bytes: AtomicUsize,
    /// What it held at the last check for hoarding, less what it has released since.
    unreleased_bytes: AtomicUsize,
}

impl Account {
    /// Takes `bytes` from the budget until the charge is dropped.
    pub(super) fn charge(self: &Arc<Self>, bytes: usize) -> Result<Charge, Failure> {
        if self.affords(bytes) { Ok(self.overdraw(bytes)) } else { Err(Failure::Overloaded) }
    }

    /// Takes `bytes` even if the budget is exhausted. See [`Charge::overdraw`].
    pub(super) fn overdraw(self: &Arc<Self>, bytes: usize) -> Charge {
        let mut charge = Charge { account: Arc::clone(self), bytes: 0, is_urgent: false };
        charge.overdraw(bytes);
        charge
    }

    /// An empty charge for renewals of leases, which must go on although their own connection floods the
    /// node. Such charges may overdraw the budget by a quarter.
    pub(super) fn urgent(self: &Arc<Self>) -> Charge {
        Charge { account: Arc::clone(self), bytes: 0, is_urgent: true }
    }

    /// How many calls a connection may have open: more than a node serves at once, so that
    /// overload is refused and not queued in the client. 16,384 by default.
    pub(super) fn streams_max(&self) -> usize {
        (self.budget.limit_bytes >> 14).min(1 << 14)
    }

    /// Returns roughly how many calls are open. Each has a charge, and the connection has two handles.
    pub(super) fn calls(self: &Arc<Self>) -> usize {
        Arc::strong_count(self).saturating_sub(2)
    }

    /// Whether the connection should be closed, because memory is short and it has held on to some
    /// since the previous call of this method.
    pub(super) fn is_hoarding(&self) -> bool {
        let unreleased_bytes = self.unreleased_bytes.swap(self.held_bytes.load(Relaxed), Relaxed);
        unreleased_bytes > HARMLESS_BYTES && self.budget.is_half_used()
    }

    /// Whether a charge of `bytes` would be granted now.
    ///
    /// A node loses its leader, and the calls that wait on 100 connections fill the budget, although
    /// none of those holds much. An operator must still get its status. So the more a connection
    /// holds, the more it must leave free. Charges that cannot be refused may still take all of that, so
    /// the first few bytes of each connection do not depend on the others.
    pub(super) fn affords(&self, bytes: usize) -> bool {
        let Budget { limit_bytes, held_bytes } = &*self.budget;
        let own_bytes = self.held_bytes.load(Relaxed);
        own_bytes + bytes <= GUARANTEED_BYTES
            || !self.budget.is_half_used()
            || (held_bytes.load(Relaxed) + bytes + LEFT_FREE_FACTOR * own_bytes <= *limit_bytes
                && own_bytes + bytes <= limit_bytes / 64)
    }
}

/// Bytes taken from the budget. It travels with the memory that it stands for.
pub(super) struct Charge {
    account: Arc<Account>,
    bytes: usize,
    is_urgent: bool,
}

impl Charge {
    pub(super) fn account(&self) -> &Arc<Account> {
        &self.account
    }

    /// Whether the budget is overdrawn by half, so that a connection which adds to it must be
    /// closed.
    pub(super) fn exceeds_hard_limit(&self) -> bool {
        let Budget { limit_bytes, held_bytes } = &*self.account.budget;
        self.bytes > HARMLESS_BYTES && held_bytes.load(Relaxed) > limit_bytes / 2 * 3
    }

    /// An empty charge of the same kind.
    pub(super) fn another(&self) -> Self {
        Self { account: Arc::clone(&self.account), bytes: 0, is_urgent: self.is_urgent }
    }

    /// Whether this charge could grow by `bytes` now.
    pub(super) fn affords(&self, bytes: usize) -> bool {
        let Budget { limit_bytes, held_bytes } = &*self.account.budget;
        self.account.affords(bytes)
            || (self.is_urgent
                && self.bytes + bytes <= URGENT_BYTES_MAX
                && held_bytes.load(Relaxed) + bytes <= limit_bytes / 4 * 5)
    }

    /// Adds `bytes` to this charge, or fails if the account cannot afford them.
    pub(super) fn grow(&mut self, bytes: usize) -> Result<(), Failure> {
        if !self.affords(bytes) {
            return Err(Failure::Overloaded);
        }
        self.overdraw(bytes);
        Ok(())
    }

    /// Adds `bytes` even if the budget is exhausted. This is for memory that cannot be refused,
    /// such as the reply to a write that has happened. New calls are refused until enough is
    /// released.
    pub(super) fn overdraw(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.account.held_bytes.fetch_add(bytes, Relaxed);
        self.account.budget.held_bytes.fetch_add(bytes, Relaxed);
    }

    /// Gives back some of this charge.
    pub(super) fn release(&mut self, bytes: usize) {
        let Account { budget, held_bytes, unreleased_bytes } = &*self.account;
        self.bytes -= bytes;
        held_bytes.fetch_sub(bytes, Relaxed);
        budget.held_bytes.fetch_sub(bytes, Relaxed);
        unreleased_bytes.update(Relaxed, Relaxed, |overdue| overdue.saturating_sub(bytes));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release(self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_connection_leaves_room_for_modest_ones() {
        let budget = Budget::new(64 << 20);
        let (greedy, modest) = (budget.open_account(), budget.open_account());
        let hoard: Vec<_> = std::iter::from_fn(|| greedy.charge(1 << 20).ok()).collect();
        assert_eq!(hoard.len(), 32);
        assert!(modest.charge(64 << 10).is_ok());
        drop(hoard);
        assert!(greedy.charge(1 << 20).is_ok());
    }

    #[test]
    fn many_busy_connections_leave_room_for_a_quiet_one() {
        for count in [100, 500] {
            let budget = Budget::new(32 << 20);
            let busy: Vec<_> = (0..count).map(|_| budget.open_account()).collect();
            let attempts = busy.iter().cycle().take(20_000);
            let calls: Vec<_> = attempts.filter_map(|it| it.charge(4 << 10).ok()).collect();
            assert!(calls.len() > 7000, "most of the budget is unused");
            let quiet = budget.open_account();
            assert!([(); 4].map(|()| quiet.charge(4 << 10)).iter().all(Result::is_ok));
        }
    }

    #[test]
    fn a_quiet_connection_is_served_however_far_the_others_have_overdrawn() {
        let budget = Budget::new(32 << 20);
        let (busy, quiet) = (budget.open_account(), budget.open_account());
        let _tables = busy.overdraw(40 << 20);
        let calls: Vec<_> = std::iter::from_fn(|| quiet.charge(4 << 10).ok()).take(99).collect();
        assert_eq!(calls.len(), 8);
        assert!(busy.charge(4 << 10).is_err());
    }

    #[test]
    fn many_modest_connections_stay_within_the_limit() {
        let budget = Budget::new(64 << 20);
        let charges = std::iter::from_fn(|| budget.open_account().charge(1 << 20).ok());
        assert_eq!(charges.collect::<Vec<_>>().len(), 64);
    }

    #[test]
    fn only_a_connection_that_sits_on_scarce_memory_is_hoarding() {
        let budget = Budget::new(64 << 20);
        let (stalled, busy) = (budget.open_account(), budget.open_account());
        let _held = stalled.charge(1 << 20).unwrap();
        assert!(!stalled.is_hoarding() && !stalled.is_hoarding(), "memory is not short");
        let before = busy.charge(40 << 20).unwrap();
        assert!(!busy.is_hoarding());
        drop(before);
        let _after = busy.charge(40 << 20).unwrap();
        assert!(stalled.is_hoarding() && !busy.is_hoarding());
    }

    #[test]
    fn an_urgent_charge_grows_a_little_on_a_connection_that_holds_the_whole_budget() {
        let account = Budget::new(0).open_account();
        let _flood = account.overdraw(LIMIT_BYTES_MIN);
        let mut urgent = account.urgent().another();
        assert!(account.charge(1).is_err() && urgent.grow(URGENT_BYTES_MAX).is_ok());
        assert!(urgent.grow(1).is_err());
        let _others = account.overdraw(LIMIT_BYTES_MIN / 4);
        assert!(account.urgent().grow(1).is_err());
    }
}
