//! Chooses the connections that are closed because their clients sit on memory.
//!
//! Only memory that [awaits the client](super::Charge::await_client) counts. It is *stuck* if it has done so for a whole
//! period of ten seconds. A stream's is not while its client reads, because HTTP/2 sends all of a connection's batches side by side.
//! A quarter of each pool may be stuck. Beyond that the largest holders are evicted, and no more of them than it takes.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use super::account::Account;
use super::pool::{Pool, Pools};

pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const LOOKS_PER_PERIOD: u64 = 10;
/// A client reads if it takes one in so many of its overdue bytes in a period.
const READ_DIVISOR: usize = 32;

/// Makes the look with this number.
pub(super) fn look(number: u64, pools: &Pools, accounts: &[Arc<Account>]) {
    for account in accounts {
        account.recheck_shares();
    }
    if !number.is_multiple_of(LOOKS_PER_PERIOD) {
        return;
    }
    for pool in Pool::ALL {
        evict_beyond(pools[pool].limit_bytes / 4, accounts, |account| {
            let overdue_bytes = account.holding(pool).overdue_bytes;
            let is_read = account.sent_bytes() > overdue_bytes / READ_DIVISOR;
            if pool.is_for_streams() && is_read { 0 } else { overdue_bytes }
        });
    }
    for account in accounts {
        account.begin_period();
    }
}

fn evict_beyond(
    bytes_max: usize,
    accounts: &[Arc<Account>],
    stuck_bytes: impl Fn(&Account) -> usize,
) {
    let staying = accounts.iter().filter(|it| !it.evicted.initialized());
    let mut holders: Vec<_> =
        staying.map(|it| (stuck_bytes(it), it)).filter(|(bytes, _)| *bytes > 0).collect();
    holders.sort_unstable_by_key(|(bytes, _)| Reverse(*bytes));
    let mut left_bytes: usize = holders.iter().map(|(bytes, _)| bytes).sum();
    for (bytes, account) in holders {
        if left_bytes <= bytes_max {
            return;
        }
        account.evict();
        left_bytes -= bytes;
    }
}
