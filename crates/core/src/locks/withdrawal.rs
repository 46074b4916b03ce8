//! Takes a call that has failed out of its queue.
//!
//! Only the call that has created a key deletes it, and only if nobody else relies on it. The mutex of Go's client 3.4 never looks
//! at its key again, and would win without it. Such a mutex, and a guest that wins, each write the key without changing its value.

use bytes::Bytes;
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::{KeyValue, RangeRequest, TxnRequest};
use tidemark_kv::Refusal;
use tidemark_mutant::mutant;

use super::Ledger;
use super::requests::{
    delete, get_whole, if_then, is_queued, is_written_at, previous, range, reads, row,
};
use crate::Failure;

/// A key that has been written more often stays, since each write takes a read of the history.
const VERSIONS_MAX: i64 = 32;

/// What has become of a failed call's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// It has left the queue.
    Gone,
    /// It is still queued, because another call may rely on it.
    Kept,
}

/// What a call must take back. It is safe to carry out at any later time, and again.
#[derive(Clone, Debug)]
pub struct Withdrawal {
    place: LeaderKey,
    /// The value that the call has written.
    value: Bytes,
    /// The revision of its last write, if it had then made every write of the key.
    owned_at: Option<i64>,
}

impl Withdrawal {
    pub(super) fn new(place: LeaderKey, value: Bytes, owned_at: Option<i64>) -> Self {
        Self { place, value, owned_at }
    }

    /// Deletes the key if that is safe. A guest only finds out whether it is gone.
    pub async fn carry_out(&self, ledger: &mut impl Ledger) -> Result<Key, Failure> {
        let place = &self.place;
        let Some(mut written_at) = self.owned_at else {
            let is_kept = ledger.txn(if_then(is_queued(place), Vec::new())).await?.succeeded;
            return Ok(if is_kept { Key::Kept } else { Key::Gone });
        };
        loop {
            let txn = TxnRequest {
                failure: vec![get_whole(place)],
                ..if_then(is_written_at(&place.key, written_at), vec![delete(place.key.clone())])
            };
            let reply = ledger.txn(txn).await?;
            let Some(own) = row(&reply, 0).filter(|own| own.create_revision == place.rev) else {
                return Ok(Key::Gone);
            };
            match self.has_only_waiting_guests(ledger, own).await {
                Ok(true) => written_at = own.mod_revision,
                Ok(false) | Err(Failure::Refused(Refusal::PastRevision | Refusal::BelowFloor)) => {
                    return Ok(Key::Kept);
                }
                Err(why) => return Err(why),
            }
        }
    }

    /// Whether all that others have done to the key, up to the row `own`, was to bring other values, and to wait.
    ///
    /// A candidate cancels, and its retries write other values before the key is withdrawn. If the key stayed, no call could
    /// ever delete it. Those that still wait join anew.
    async fn has_only_waiting_guests(
        &self,
        ledger: &mut impl Ledger,
        own: &KeyValue,
    ) -> Result<bool, Failure> {
        Ok(own.version <= VERSIONS_MAX
            && self.has_each_write_changed_value(ledger, own).await?
            && self.was_behind_another(ledger, own.mod_revision).await?)
    }

    async fn has_each_write_changed_value(
        &self,
        ledger: &mut impl Ledger,
        own: &KeyValue,
    ) -> Result<bool, Failure> {
        mutant!(WithdrawAdoptedKey => return Ok(true));
        let mut later = own.clone();
        while later.version > 2 {
            let (key, revision) = (own.key.clone(), later.mod_revision - 1);
            let read = range(RangeRequest { key, revision, ..Default::default() });
            match row(&ledger.txn(reads(vec![read])).await?, 0) {
                Some(earlier) if earlier.value != later.value => later = earlier.clone(),
                _ => return Ok(false),
            }
        }
        Ok(later.value != self.value)
    }

    /// A guest that brings another value to the head of the queue wins by that write. The present is asked first, since it needs no history.
    async fn was_behind_another(
        &self,
        ledger: &mut impl Ledger,
        written_at: i64,
    ) -> Result<bool, Failure> {
        mutant!(WithdrawKeyAtHead => return Ok(true));
        for revision in [0, written_at] {
            let read = range(RangeRequest { revision, ..previous(&self.place) });
            if row(&ledger.txn(reads(vec![read])).await?, 0).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
