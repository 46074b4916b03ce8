//! Finds a member that can serve a read at a past revision.
//!
//! Each member has its own floor, and one that has just fetched its state has no history at all. A client
//! that pages through a list sends each page to another member, and must not be told "compacted" by that
//! one. So a node that is refused below its floor asks the others in turn.
//!
//! "Compacted" is final for a client. So it is said only of a revision that is older than the retention, or that every
//! member has refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidemark_kv::Refusal;
use tidemark_replica::{Name, Replica};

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
    /// The other members that have not answered.
    silent: Vec<Name>,
    /// Whether the first refusal has shown the revision to be older than the retention. Only this node's own can.
    is_expired: Option<bool>,
}

/// The failure of a read at a revision that this node lacks, although that may be recent.
pub(crate) fn history_missing() -> Failure {
    let why = "this node lacks that revision, and a member that may have it does not answer";
    Failure::Unavailable(why.to_owned())
}

fn copy(handle: CallHandle, call: &Call) -> Call {
    let (operation, cancellation) = (call.operation.clone(), call.cancellation.clone());
    Call { origin: Origin::Client(handle), operation, cancellation, ..*call }
}

impl PastReads {
    /// Remembers a client's call, if it is such a read.
    pub fn note_call(&mut self, handle: CallHandle, call: &Call, replica: &Replica) {
        if matches!(&call.operation, Operation::Kv(it) if it.highest_revision() > 0 && it.is_read_only())
        {
            let own = replica.identity();
            let others = own.membership.members.iter().filter(|it| it.disk != own.disk);
            let (call, silent) = (copy(handle, call), others.map(|it| it.name.clone()).collect());
            self.0.insert(handle, Search { call, unasked: None, silent, is_expired: None });
        }
    }

    /// Notes that this member has answered the call, and so need not be asked again.
    pub fn note_answered_by(&mut self, origin: &Origin, member: &Name) {
        if let Origin::Client(handle) = origin
            && let Some(search) = self.0.get_mut(handle)
        {
            search.is_expired.get_or_insert(false);
            search.silent.retain(|name| name != member);
            search.unasked.iter_mut().for_each(|it| it.retain(|name| name != member));
        }
    }

    /// Returns the call and the next of the `members` to send it to, unless `answer` is its final one, or is made that.
    pub fn next_attempt(
        &mut self,
        origin: &Origin,
        answer: &mut Answer,
        members: &BTreeSet<Name>,
    ) -> Option<(Name, Call)> {
        let &Origin::Client(handle) = origin else { return None };
        let mut search = self.0.remove(&handle)?;
        let is_below_floor = matches!(answer, Err(Failure::Refused(Refusal::BelowFloor)));
        if !is_below_floor && !answer.as_ref().is_err_and(|why| *why == history_missing()) {
            return None;
        }
        let is_gone = *search.is_expired.get_or_insert(is_below_floor) || search.silent.is_empty();
        *answer = Err(if is_gone { Refusal::BelowFloor.into() } else { history_missing() });
        let all = || std::iter::repeat_n(members, ROUNDS).flatten().cloned().collect();
        let member = search.unasked.get_or_insert_with(all).pop_front()?;
        let call = copy(handle, &search.call);
        self.0.insert(handle, search);
        Some((member, call))
    }
}
