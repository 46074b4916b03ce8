//! Stops the nodes of a cluster that has been replaced.
//!
//! Three volumes of five fail to mount. The operator makes a new cluster from a survivor, and it
//! sells slots. The three then reboot with their real disks. They are a majority of the old cluster,
//! and a new id alone would not keep them from electing a leader and selling those slots again.
//!
//! Only a node's own dialling counts, and only at the address of a member. So a copy that is served
//! on other ports, for a rehearsal, stops nobody. If the old nodes cannot reach any node of the new
//! cluster, nothing stops them but the operator.

use std::collections::BTreeMap;

use tidemark_mutant::mutant;

use crate::context::Context;
use crate::ids::Name;
use crate::membership::{Lineage, Member};

#[derive(Default)]
pub(crate) struct Fence {
    /// The names that this process has dialled, each with the cluster that answered last, if any.
    dialled: BTreeMap<Name, Option<Lineage>>,
    /// The tick at which this process last woke from standing still.
    woke_at: Option<u64>,
}

impl Fence {
    pub fn note_dialled(&mut self, name: &Name, found: Option<Lineage>) {
        self.dialled.insert(name.clone(), found);
    }

    /// A starting node dials every member once before it takes part.
    ///
    /// In the example above, the three could otherwise find each other, and sell a slot, before any
    /// of them had reached the new cluster.
    pub fn has_dialled_all(&self, cx: &Context) -> bool {
        mutant!(ServeBeforeDialling => return true);
        let needs_dialling = |it: &&Member| it.name != cx.config.name;
        let mut members = cx.membership().members.iter().filter(needs_dialling);
        members.all(|member| self.dialled.contains_key(&member.name))
    }

    pub fn note_standstill(&mut self, now: u64) {
        self.woke_at = Some(now);
    }

    /// A node that has stood still waits until every member has answered again. For one that does not,
    /// it waits for as long as it takes to dial that address again.
    ///
    /// Three machines of five are frozen, and the operator makes a new cluster from the other two.
    /// The three wake, still connected to each other, and would sell a slot before they had redialled.
    pub fn is_waking(&self, cx: &Context) -> bool {
        mutant!(ServeOnWaking => return false);
        self.woke_at.filter(|at| cx.now < at + cx.config.listen_ticks).is_some_and(|at| {
            let mut others = cx.membership().members.iter().filter(|it| it.name != cx.config.name);
            others.any(|member| !cx.peers.has_echoed(&member.name, at + 1))
        })
    }

    /// A node stops for good if a successor of its cluster answers at the address of a member.
    ///
    /// This is asked again whenever the membership changes, because a connection outlasts that.
    pub fn successor(&self, cx: &Context) -> Option<(Name, Lineage)> {
        mutant!(NoFence => return None);
        let ours = cx.membership().lineage()?;
        let at_members = self.dialled.iter().filter(|(name, _)| cx.membership().has_name(name));
        let mut found = at_members.filter_map(|(name, found)| Some((name.clone(), (*found)?)));
        found.find(|(_, found)| found.succeeds(ours))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Index, Mode};

    use super::*;
    use crate::testing::{context, name};

    #[test]
    fn only_a_later_cluster_of_the_same_root_at_a_members_address_stops_a_node() {
        let cx = context(Mode::Strict, 3);
        let ours = cx.membership().lineage().unwrap();
        let is_replaced_by = |name: &Name, found| {
            let mut fence = Fence::default();
            fence.note_dialled(name, Some(found));
            fence.successor(&cx).is_some()
        };
        let successor = Lineage { first_index: Index(100), ..ours };
        assert!(is_replaced_by(&name(1), successor));
        assert!(!is_replaced_by(&name(7), successor));
        assert!(!is_replaced_by(&name(1), ours));
        assert!(!is_replaced_by(&name(1), Lineage { root: 9, ..successor }));
    }

    #[test]
    fn every_other_member_has_to_be_dialled() {
        let (cx, mut fence) = (context(Mode::Strict, 3), Fence::default());
        fence.note_dialled(&name(1), None);
        assert!(!fence.has_dialled_all(&cx));
        fence.note_dialled(&name(2), None);
        assert!(fence.has_dialled_all(&cx));
    }
}
