//! Lets a load run against a system that does not speak etcd's API.

use std::pin::Pin;

use bytes::Bytes;
use tidemark_etcd::{CallError, pb};

/// A request, with its keys and its value spelled out.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Takes a slot if it is free, or else returns its holder.
    Claim {
        /// The slot.
        key: Bytes,
        /// What the slot holds if the claim wins.
        value: Bytes,
        /// An old slot that is deleted if the claim wins.
        released: Option<Bytes>,
        /// The claim wins only together with this `Add`.
        sale: Option<pb::AddRequest>,
    },
    /// Sets a key.
    Put {
        /// The key.
        key: Bytes,
        /// Its new value.
        value: Bytes,
    },
    /// Sets several keys to their values at once.
    PutMany(Vec<(Bytes, Bytes)>),
    /// Deletes this key. If it is absent, the answer is that of a read.
    Delete(Bytes),
    /// Reads this key.
    Get(Bytes),
    /// Reads the first keys of a range, in order.
    Scan {
        /// The range.
        keys: std::ops::Range<Bytes>,
        /// The most keys to return.
        limit: i64,
    },
}

/// The answer to a request.
#[derive(Debug)]
pub struct Answer {
    /// It has the revision of a write, or the newest revision if nothing was written.
    pub header: pb::ResponseHeader,
    /// What was read, or `None` if the request wrote.
    pub found: Option<Vec<pb::KeyValue>>,
}

/// A call to a [`Backend`] that is under way.
pub type Call<'a> = Pin<Box<dyn Future<Output = Result<Answer, CallError>> + Send + 'a>>;

/// The client of another system. The load times and checks its answers as it does etcd's, so the
/// system must give each write a revision that is above those of all earlier writes.
pub trait Backend: Send + Sync {
    /// Carries out an operation once. The load drops the call when its time is up.
    fn call(&self, operation: Operation) -> Call<'_>;
}
