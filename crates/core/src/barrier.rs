//! A *barrier* takes the place of many reads on their way through the core.
//!
//! It is routed as a read of nothing, and so waits for just what each of them would have waited for. Where a read would
//! then be served, the barrier is answered with a [`Pass`]. Where a read would be forwarded, it fails, and its reads
//! come to the core one by one.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::{
    Context, Meter, NamedRows, Patch, Refusal, Request, Response, View, read_within,
};
use tidemark_log::Index;

use crate::failure::Failure;

/// What some reads ask of the core together. Only [`SharedReads`](crate::SharedReads) makes one.
#[derive(Clone, Debug)]
pub struct Barrier {
    pub(crate) is_serializable: bool,
    /// The rows that its reads name. Its pass has the recent changes to these, and to no others.
    pub(crate) rows: Arc<NamedRows>,
}

impl Barrier {
    /// The read as which it is routed.
    pub(crate) fn request(&self) -> &'static Request {
        static READS: LazyLock<[Request; 2]> = LazyLock::new(|| {
            let [key, range_end] = [Bytes::from_static(b"\x01"), Bytes::from_static(b"\x01")];
            let nothing = RangeRequest { key, range_end, ..RangeRequest::default() };
            [false, true].map(|serializable| {
                Request::Range(RangeRequest { serializable, ..nothing.clone() })
            })
        });
        &READS[usize::from(self.is_serializable)]
    }

    /// No client is told this.
    pub(crate) fn declined() -> Failure {
        Failure::Unavailable("this node cannot serve reads from its own state now".to_owned())
    }
}

/// All that is needed to serve a read on another thread, once it has waited for long enough. It shares
/// nothing that the core changes, so no reader can hold the core up.
#[derive(Debug)]
pub struct Pass {
    /// What the store had applied when the pass was given.
    at_least: Index,
    /// The rows that the store may not have applied yet.
    patch: Patch,
    context: Context,
}

impl Pass {
    pub(crate) fn new(applied: Index, patch: Patch, context: Context) -> Self {
        Self { at_least: applied, patch, context }
    }

    /// The rows of one request's keys, if they suffice. See [`Patch::alone`].
    pub(crate) fn alone(&self, bytes_max: usize) -> Option<impl View> {
        self.patch.alone(bytes_max)
    }

    /// The state that its reads see. The store may have been replaced since the pass was given, and be older than it was.
    pub(crate) fn over<'a>(&'a self, store: &'a impl View) -> Result<impl View, Refusal> {
        if store.applied().index < self.at_least {
            return Err(Refusal::StateUnreadable);
        }
        Ok(self.patch.over(store))
    }

    pub(crate) fn read(
        &self,
        state: &impl View,
        request: &Request,
        meter: &Meter<'_>,
    ) -> Result<Response, Refusal> {
        read_within(state, request, self.context, meter)
    }
}
