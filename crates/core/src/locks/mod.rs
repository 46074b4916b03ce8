//! Decides what the calls of etcd's `Lock` and `Election` services read and write. A host runs each call on a [`Session`].
//!
//! Any write can land long after its call has ended, when the client has called again at another node. One rule makes that harmless:
//!
//! > A call reads its key, [finds out](Session::wanted_through) that its client still waits, and only then writes, on the
//! > condition that nobody has written the key since that read.
//!
//! A client that gives up does so after the read. So whatever its next call writes spoils the condition.

mod holder;
mod queue;
mod requests;
mod withdrawal;

use tidemark_etcd::election::LeaderResponse;
use tidemark_etcd::pb::{
    RangeRequest, ResponseHeader, TxnRequest, TxnResponse, WatchCreateRequest,
};

pub use self::holder::{proclaim, resign, unlock};
pub use self::queue::acquire;
pub use self::requests::oldest;
pub use self::withdrawal::{Key, Withdrawal};
use crate::Failure;

/// The way to the cluster's keys.
pub trait Ledger: Send {
    /// Makes a linearizable transaction. The reply has a header. A write with an unknown outcome may land at any later time.
    fn txn(&mut self, txn: TxnRequest)
    -> impl Future<Output = Result<TxnResponse, Failure>> + Send;
}

/// One call of a client, as its host sees it. A wait fails when the client is known to have given up.
pub trait Session: Ledger {
    /// Makes a write that is refused as overload if it is costly.
    fn cheap_txn(
        &mut self,
        txn: TxnRequest,
    ) -> impl Future<Output = Result<TxnResponse, Failure>> + Send;

    /// Whether a lease has certainly not ended. Its key does not prove that: a large lease loses its keys after its end.
    fn is_open(&mut self, lease: i64) -> impl Future<Output = bool> + Send;

    /// Whether the host can have the client confirm that it still waits.
    fn can_ask_client(&self) -> bool;

    /// A revision up to `seen_at`, which has just been read, at which the client had not given up this call. That is `seen_at` itself
    /// if the host can ask. Over a dead link, it then waits until the call ends.
    ///
    /// An `Unlock` reaches a paused node, and its cancellation is lost. Its client unlocks elsewhere, and locks again. The
    /// node resumes, and has no sign that its call is the older. Unless it asked, it would end the new hold.
    fn wanted_through(&mut self, seen_at: i64)
    -> impl Future<Output = Result<i64, Failure>> + Send;

    /// Waits for the first event of any of some watches, and returns its revision, or `None` if that is not known.
    fn first_event(
        &mut self,
        watches: Vec<WatchCreateRequest>,
    ) -> impl Future<Output = Result<Option<i64>, Failure>> + Send;

    /// Waits for a moment, after a request was refused as overload.
    fn pause(&mut self) -> impl Future<Output = ()> + Send;

    /// Sets what the host carries out if the call fails from now on, or its reply comes too late.
    fn undo_on_failure(&mut self, withdrawal: Withdrawal);
}

/// The failure of a call whose key has been written at a time when its client may have given it up.
fn overtaken() -> Failure {
    Failure::Unavailable("this call was held up, and a later one may have used its key".to_owned())
}

/// The leader of an election at a revision, or else now. The header names the revision that is shown.
pub async fn leader_at(
    ledger: &mut impl Ledger,
    name: &[u8],
    revision: Option<i64>,
) -> Result<LeaderResponse, Failure> {
    let read = requests::range(RangeRequest { revision: revision.unwrap_or(0), ..oldest(name) });
    let reply = ledger.txn(requests::reads(vec![read])).await?;
    let header =
        reply.header.map(|it| ResponseHeader { revision: revision.unwrap_or(it.revision), ..it });
    Ok(LeaderResponse { header, kv: requests::row(&reply, 0).cloned() })
}
