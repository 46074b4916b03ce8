//! On the node that serves them: the costly calls that other nodes have passed on.
//!
//! Such a call may take as long as its client waits. Its sender says at intervals that it is still waiting, and is
//! told whether this node is still working. Either side gives up if the other falls silent.

use std::collections::BTreeMap;

use tidemark_kv::Cancellation;
use tidemark_replica::Name;

use crate::call::Origin;

#[derive(Default)]
pub(crate) struct CostlyPeerCalls {
    /// Each call's cancellation and deadline, by its sender and id.
    calls: BTreeMap<(Name, u64), (Cancellation, u64)>,
}

impl CostlyPeerCalls {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn insert(&mut self, from: &Name, id: u64, cancellation: Cancellation, deadline: u64) {
        self.calls.insert((from.clone(), id), (cancellation, deadline));
    }

    /// Gives a call a later deadline, and returns whether it is still open.
    pub fn extend(&mut self, from: &Name, id: u64, deadline: u64) -> bool {
        self.calls.get_mut(&(from.clone(), id)).map(|(_, at)| *at = deadline).is_some()
    }

    /// Forgets a call that has been answered, if it is one of these.
    pub fn close(&mut self, origin: &Origin) {
        if let Origin::Peer(from, id) = origin
            && !self.calls.is_empty()
        {
            self.calls.remove(&(from.clone(), *id));
        }
    }

    pub fn cancel(&mut self, from: &Name, id: u64) {
        if let Some((cancellation, _)) = self.calls.remove(&(from.clone(), id)) {
            cancellation.cancel();
        }
    }

    /// Work for another node ends at its deadline, even if that node can no longer cancel it.
    pub fn cancel_expired(&mut self, now: u64) {
        for (_, (cancellation, _)) in self.calls.extract_if(.., |_, (_, at)| *at <= now) {
            cancellation.cancel();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costly_work_for_a_peer_stops_at_its_deadline() {
        let (mut calls, cancellation) = (CostlyPeerCalls::default(), Cancellation::default());
        calls.insert(&"n1".into(), 1, cancellation.clone(), 10);
        calls.cancel(&"n2".into(), 1);
        calls.cancel_expired(9);
        assert!(!cancellation.is_cancelled());
        calls.cancel_expired(10);
        assert!(cancellation.is_cancelled() && !calls.extend(&"n1".into(), 1, 20));
    }
}
