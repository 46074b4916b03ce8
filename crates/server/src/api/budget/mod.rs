//! Bounds the memory that clients can make the API server hold.
//!
//! The [`Budget`] has a [`Pool`] for each kind of memory, so that a shortage of one kind refuses nothing of another.
//! Each connection has an [`Account`]. Memory is charged to that before it is allocated, and its [`Charge`] travels
//! with it. A call is refused if its pool has no room, and a stream's next batch [waits](Account::reserve).
//!
//! One rule shares every pool: the more a connection holds, the more it must leave free. Memory that only its client
//! can free, by reading a reply or finishing a request, is taken back by [closing the connection](eviction).
//! Nothing else is ever taken back.

mod account;
mod eviction;
mod pool;
mod sharing;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub(super) use self::account::{Account, Charge};
pub(super) use self::pool::Pool;
use self::pool::Pools;
use self::sharing::SharedBatches;

/// What all connections together hold.
pub(super) struct Budget {
    pools: Arc<Pools>,
    shared: Arc<SharedBatches>,
    accounts: Mutex<Vec<Weak<Account>>>,
}

impl Budget {
    /// The budget of a node with this `--memory-limit`.
    pub(super) fn new(memory_limit_bytes: usize) -> Arc<Self> {
        let pools = Arc::new(Pools::new(memory_limit_bytes));
        let shared = SharedBatches::new(Arc::clone(&pools));
        Arc::new(Self { pools, shared, accounts: Mutex::default() })
    }

    pub(super) fn limit_bytes(&self, pool: Pool) -> usize {
        self.pools[pool].limit_bytes
    }

    pub(super) fn held_bytes(&self) -> usize {
        Pool::ALL.into_iter().map(|pool| self.pools[pool].held_bytes()).sum()
    }

    pub(super) fn open_account(&self) -> Arc<Account> {
        let account = Arc::new(Account::new(Arc::clone(&self.pools), Arc::clone(&self.shared)));
        self.accounts.lock().push(Arc::downgrade(&account));
        account
    }

    pub(super) fn open_accounts(&self) -> Vec<Arc<Account>> {
        let mut accounts = self.accounts.lock();
        accounts.retain(|it| it.strong_count() > 0);
        accounts.iter().filter_map(Weak::upgrade).collect()
    }

    /// Evicts the connections that sit on memory, for as long as it is polled.
    pub(super) async fn evict_the_stalled(self: Arc<Self>) {
        for look in 1.. {
            tokio::time::sleep(eviction::LOOK_INTERVAL).await;
            eviction::look(look, &self.pools, &self.open_accounts());
        }
    }
}
