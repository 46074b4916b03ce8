//! Chooses the connections that are closed because their clients sit on memory.
//!
//! Only memory that [awaits the client](super::Charge::await_client) counts. It is *stuck* if it has done so for a whole
//! period of ten seconds. In a pool that is nearly full, it is also stuck once its client has been silent for two.
//! A quarter of each pool may be stuck. Beyond that the largest holders are evicted, and no more of them than it takes.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::account::Account;
use super::pool::{Pool, Pools};

pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const LOOKS_PER_PERIOD: u64 = 10;
/// The first of these may come just after the memory has begun to await the client.
const SILENT_LOOKS_MAX: usize = 3;

/// Makes the look with this number.
pub(super) fn look(number: u64, pools: &Pools, accounts: &[Arc<Account>]) {
    for account in accounts {
        let is_awaited = Pool::ALL.into_iter().any(|it| account.holding(it).awaiting_bytes > 0);
        let is_silent = !account.take_has_moved() && is_awaited;
        account.silent_looks.update(Relaxed, Relaxed, |it| if is_silent { it + 1 } else { 0 });
        account.recheck_shares();
    }
    let ends_period = number.is_multiple_of(LOOKS_PER_PERIOD);
    for pool in Pool::ALL {
        let quarter_bytes = pools[pool].limit_bytes / 4;
        let is_nearly_full = pools[pool].held_bytes() > 3 * quarter_bytes;
        evict_beyond(quarter_bytes, accounts, |account| {
            if is_nearly_full && account.silent_looks.load(Relaxed) >= SILENT_LOOKS_MAX {
                account.holding(pool).awaiting_bytes
            } else if ends_period {
                account.holding(pool).overdue_bytes
            } else {
                0
            }
        });
    }
    if ends_period {
        for account in accounts {
            account.begin_period();
        }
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
        _ = account.evicted.set(());
        left_bytes -= bytes;
    }
}
