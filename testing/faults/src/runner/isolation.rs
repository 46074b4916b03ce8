//! Records the periods in which a node could reach no majority, and so must not have answered.
//!
//! The record never blames the cluster wrongly. A node counts as isolated only if too few live
//! nodes are joined to it by any chain of links, in any direction. It counts so only from after a
//! fault is in force until before anything is lifted.

use super::harness::{ALL, MAJORITY, NODES};
use crate::history::{Isolation, Time};

/// The isolations that are in force.
#[derive(Default)]
pub(super) struct OpenIsolations {
    since: [Option<Time>; NODES],
    /// These nodes are a smaller cluster of their own, so they need no majority of the five.
    pub exempt: Vec<usize>,
}

impl OpenIsolations {
    /// Begins an isolation for each node that can reach no majority, and has none already.
    /// `are_joined` says whether two nodes are both live and can exchange bytes in some direction.
    pub fn begin(&mut self, now: Time, are_joined: impl Fn(usize, usize) -> bool) {
        for node in ALL {
            if count_reachable(node, &are_joined) < MAJORITY && !self.exempt.contains(&node) {
                self.since[node].get_or_insert(now);
            }
        }
    }

    /// Ends all isolations, and returns them.
    pub fn end(&mut self, now: Time) -> Vec<Isolation> {
        let end = |node: usize| Some(Isolation { node, during: self.since[node].take()?..now });
        ALL.into_iter().filter_map(end).collect()
    }
}

/// Counts the nodes that are joined to this one by any chain of links, itself included.
fn count_reachable(node: usize, are_joined: impl Fn(usize, usize) -> bool) -> usize {
    let mut reached = vec![node];
    while let Some(next) = ALL.into_iter().find(|other| {
        !reached.contains(other) && reached.iter().any(|&known| are_joined(known, *other))
    }) {
        reached.push(next);
    }
    reached.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ended(isolations: &mut OpenIsolations, now: u64) -> Vec<(usize, u64, u64)> {
        let flatten = |it: Isolation| (it.node, it.during.start.0, it.during.end.0);
        isolations.end(Time(now)).into_iter().map(flatten).collect()
    }

    #[test]
    fn a_node_that_reaches_a_majority_only_through_others_is_not_isolated() {
        let mut isolations = OpenIsolations::default();
        isolations.begin(Time(1), |a, b| a.abs_diff(b) == 1);
        assert_eq!(ended(&mut isolations, 2), []);
    }

    #[test]
    fn a_further_fault_does_not_restart_an_isolation() {
        let mut isolations = OpenIsolations::default();
        isolations.begin(Time(1), |a, b| a != 0 && b != 0);
        isolations.begin(Time(5), |a, b| a > 1 && b > 1);
        assert_eq!(ended(&mut isolations, 9), [(0, 1, 9), (1, 5, 9)]);
        assert_eq!(ended(&mut isolations, 10), []);
    }
}
