//! What a machine remembers of its cluster outside its data's volume.
//!
//! The record outlasts a disk that is replaced or rolled back. So it names the members that an empty disk may
//! believe, and shows that a disk which takes itself for the only voter is an old copy.
//!
//! A machine records only a membership that its disk has saved. A disk is therefore never
//! [behind the record](MachineRecord::is_ahead_of) unless it has gone back in time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_log::Index;

use crate::address::is_same_address;
use crate::ids::Name;
use crate::saved::membership::{Lineage, Membership};

/// The last membership in which this machine's node has had a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineRecord {
    cluster_id: u64,
    lineage: Lineage,
    /// Where that membership is in the log.
    index: Index,
    /// The peer address of each other member.
    others: BTreeMap<Name, String>,
}

impl MachineRecord {
    /// What the machine of the member called `own` records, if there is a cluster.
    pub(crate) fn of(membership: &Membership, own: &Name) -> Option<Self> {
        Some(Self {
            cluster_id: membership.cluster_id()?,
            lineage: membership.lineage()?,
            index: membership.position.index,
            others: membership.addresses().filter(|(name, _)| name != own).collect(),
        })
    }

    /// The names of the other members.
    pub fn others(&self) -> impl Iterator<Item = &Name> {
        self.others.keys()
    }

    /// Whether another member had that name and that address.
    pub(crate) fn has_member(&self, name: &Name, address: &str) -> bool {
        self.others.get(name).is_some_and(|known| is_same_address(known, address))
    }

    /// Whether this is of a successor of `root` that counted its revisions from 1970.
    pub(crate) fn is_of_successor_without_epoch(&self, root: u64) -> bool {
        let Lineage { first_index, epoch, .. } = self.lineage;
        self.lineage.may_have_root(root) && first_index > Index(0) && epoch == 0
    }

    /// Whether this is a later membership of that cluster, or one of a cluster that has replaced it.
    /// An unrelated cluster has merely used the same path.
    pub(crate) fn is_ahead_of(&self, membership: &Membership) -> bool {
        if membership.cluster_id() == Some(self.cluster_id) {
            return self.index > membership.position.index;
        }
        membership.lineage().is_some_and(|theirs| self.lineage.succeeds(theirs))
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{at, context, name};

    #[test]
    fn a_record_is_ahead_only_of_an_earlier_membership_or_of_a_replaced_cluster() {
        let first = context(Mode::Strict, 3).membership().clone();
        let later = Membership { position: at(1, 5), ..first.clone() };
        let mut unrelated = later.clone();
        unrelated.cluster.as_mut().unwrap().cluster_id = 2;
        let seeded = first.lineage().map(|it| Lineage { first_index: Index(5), ..it });
        let successor = Membership { seeded, ..unrelated.clone() };
        let is_ahead = |recorded, disk| {
            MachineRecord::of(recorded, &name(0)).expect("it has a cluster").is_ahead_of(disk)
        };
        assert!(is_ahead(&later, &first) && is_ahead(&successor, &first));
        assert!(!is_ahead(&first, &first) && !is_ahead(&first, &later));
        assert!(!is_ahead(&unrelated, &first) && !is_ahead(&later, &successor));
    }

    #[test]
    fn the_stored_form_keeps_its_names() {
        let stored = concat!(
            r#"{"cluster_id":1,"lineage":{"root":1,"first_index":0,"seed_last":{"term":0,"index":0}},"#,
            r#""index":1,"others":{"n1":"n1:1"}}"#
        );
        let record = MachineRecord::of(context(Mode::Strict, 2).membership(), &name(0));
        assert_eq!(serde_json::from_str(stored).ok(), record);
        assert_eq!(serde_json::to_string(&record).unwrap(), stored);
    }
}
