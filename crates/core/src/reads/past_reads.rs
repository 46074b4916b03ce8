//! Finds a member that can serve a read at a past revision.
//!
//! Each member has its own floor, and one that has just fetched its state has no history at all. A client
//! that pages through a list sends each page to another member, and must not be told "compacted" by that
//! one. So a node that is refused below its floor asks the others in turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidemark_kv::Refusal;
use tidemark_replica::Name;

use crate::call::{Answer, Call, CallHandle, Operation, Origin};
use crate::failure::Failure;

/// A member that gives no answer, as during a change of leader, is asked this often.
const ROUNDS: usize = 2;

/// The open reads of this node's clients that name a revision.
#[derive(Default)]
pub(crate) struct PastReads(BTreeMap<CallHandle, Search>);

struct Search {
    /// A copy of the call, which is never answered itself.
    call: Call,
    /// Whom to ask, once this node has been refused.
    unasked: Option<VecDeque<Name>>,
}

fn copy(handle: CallHandle, call: &Call) -> Call {
    let (operation, cancellation) = (call.operation.clone(), call.cancellation.clone());
    Call { origin: Origin::Client(handle), operation, cancellation, ..*call }
}

impl PastReads {
    /// Remembers a client's call, if it is such a read.
    pub fn note_call(&mut self, handle: CallHandle, call: &Call) {
        if matches!(&call.operation, Operation::Kv(it) if it.highest_revision() > 0 && it.is_read_only())
        {
            self.0.insert(handle, Search { call: copy(handle, call), unasked: None });
        }
    }

    /// Notes that this member has answered the call, and so need not be asked again.
    pub fn note_answered_by(&mut self, origin: &Origin, member: &Name) {
        if let Origin::Client(handle) = origin
            && let Some(Search { unasked: Some(unasked), .. }) = self.0.get_mut(handle)
        {
            unasked.retain(|name| name != member);
        }
    }

    /// Returns the call and the next of the `members` to send it to, unless `answer` is its final one.
    pub fn next_attempt(
        &mut self,
        origin: &Origin,
        answer: &Answer,
        members: &BTreeSet<Name>,
    ) -> Option<(Name, Call)> {
        let &Origin::Client(handle) = origin else { return None };
        let mut search = self.0.remove(&handle)?;
        if !matches!(answer, Err(Failure::Refused(Refusal::BelowFloor))) {
            return None;
        }
        let all = || std::iter::repeat_n(members, ROUNDS).flatten().cloned().collect();
        let member = search.unasked.get_or_insert_with(all).pop_front()?;
        let call = copy(handle, &search.call);
        self.0.insert(handle, search);
        Some((member, call))
    }
}
