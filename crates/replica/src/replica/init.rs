//! Creating a cluster on the operator's request (rule 7).
//!
//! The initial member with the first name is the *creator*, and the others pass requests on to it.
//! Concurrent requests therefore meet in one place, and make one list of disks and not several.

use super::Replica;
use crate::{ClusterConfig, InitError, Member, Membership, Mutant, Name, Role};

impl Replica {
    /// Takes one repetition of the operator's request to create a cluster with this id, which is
    /// not zero. Succeeds once this node durably belongs to that cluster.
    pub fn request_init(&mut self, cluster_id: u64) -> Result<(), InitError> {
        let name = self.config.name.clone();
        if self.membership().cluster.is_none() {
            let creator = self.creator().clone();
            if creator != name {
                self.check_all_new()?;
                self.send_report_with(&creator, Some(cluster_id));
                return Err(InitError::RollCall(creator));
            }
            self.create_if_allowed(cluster_id, None)?;
            self.settle();
        }
        match self.membership().cluster {
            Some(ClusterConfig { cluster_id: ours, .. }) if ours != cluster_id => {
                Err(InitError::AlreadyMember { name, cluster_id: ours })
            }
            Some(_) if !self.is_saving_new_cluster() => Ok(()),
            _ => Err(InitError::Saving(name)),
        }
    }

    /// Takes a request that another member passed on, in a report that echoes our tick `echoed`.
    /// That member learns the outcome from our reports.
    pub(super) fn handle_relayed_init(&mut self, cluster_id: u64, echoed: u64) {
        if self.membership().cluster.is_none() && *self.creator() == self.config.name {
            let _ = self.create_if_allowed(cluster_id, Some(echoed));
        }
    }

    /// Empty disks never create a cluster unasked.
    ///
    /// A cluster was started on A alone and grew to five. A's disk is replaced. If A concluded that
    /// all its initial members are new, it would serve an empty ledger and sell every slot again.
    /// This does nothing unless the simulator has switched that rule off.
    pub(super) fn create_unasked_if_sabotaged(&mut self) {
        if !crate::lacks(Mutant::InitUnasked)
            && *self.creator() == self.config.name
            && self.check_all_new().is_ok()
        {
            let cluster_id = self.rng.u64(1..);
            self.create_cluster(cluster_id);
        }
    }

    /// The names that this node would create a cluster with, if it is new.
    pub(super) fn founding_names(&self) -> Option<Vec<Name>> {
        let is_new = self.membership().cluster.is_none()
            && !self.identity.ever_used
            && !self.config.join
            && self.claimant().is_none();
        is_new.then(|| self.config.initial_cluster.keys().cloned().collect())
    }

    /// An empty disk is not taken for new until a cluster that counts on it has had time to call.
    ///
    /// In the example above, a start-up script also runs `init` on A. A's own command line names
    /// nobody who could object, so only a call from the other four prevents a second cluster.
    pub(super) fn has_listened(&self) -> bool {
        let long_enough = self.now >= self.config.listen_ticks;
        (long_enough || !crate::lacks(Mutant::InitWithoutListening))
            && self.gossip.stranger.is_none()
    }

    /// While this node has no cluster: a member of one that has called, and has a seat for it.
    pub(super) fn claimant(&self) -> Option<Name> {
        self.gossip.callers().next().map(|(name, _)| name)
    }

    /// The other initial members that do not answer.
    pub(super) fn missing_initial_members(&self) -> Vec<Name> {
        let is_silent = |name: &&Name| self.peers.occupant(name, self.now).is_none();
        self.other_initial_members().filter(is_silent).cloned().collect()
    }

    /// Whether the first membership may not be on this disk yet. Until it is, nobody is told of it:
    /// a creator that crashed and forgot it could create a second cluster from the same disks.
    pub(super) fn is_saving_new_cluster(&self) -> bool {
        self.membership().position.index.0 == 0 && self.durability.is_saving()
    }

    fn creator(&self) -> &Name {
        self.config.initial_cluster.keys().next().unwrap_or(&self.config.name)
    }

    fn other_initial_members(&self) -> impl Iterator<Item = &Name> {
        self.config.initial_cluster.keys().filter(|name| **name != self.config.name)
    }

    fn create_if_allowed(
        &mut self,
        cluster_id: u64,
        request_echoed: Option<u64>,
    ) -> Result<(), InitError> {
        let since = self.roll_call.open(self.now);
        self.check_all_new()?;
        // Whether a silent member may be left out is `check_all_new`'s decision.
        let has_answered = |name: &Name| {
            self.peers.occupant(name, self.now).is_none() || self.peers.has_echoed(name, since)
        };
        let is_current = self.now >= since && request_echoed.is_none_or(|tick| tick >= since);
        if !is_current || !self.other_initial_members().all(has_answered) {
            return Err(InitError::RollCall(self.config.name.clone()));
        }
        self.create_cluster(cluster_id);
        Ok(())
    }

    /// A cluster is created only if every initial member is present and new.
    ///
    /// A and B lose their disks while C, which holds the ledger, is cut off. If a majority were
    /// enough, `init` would give A and B an empty ledger, and C would be left out for good.
    fn check_all_new(&self) -> Result<(), InitError> {
        let own_name = || self.config.name.clone();
        if let Some(caller) = self.claimant() {
            return Err(InitError::Claimed { name: own_name(), caller });
        }
        let names = self.founding_names().ok_or_else(|| InitError::NotNew(own_name()))?;
        if let Some((why, _)) = &self.gossip.stranger {
            return Err(InitError::Stranger(why.clone()));
        }
        let mut listening = (!self.has_listened()).then(own_name);
        for name in self.other_initial_members() {
            let Some(report) = self.peers.occupant(name, self.now) else { continue };
            match &report.founding {
                Some(theirs) if theirs.names != names => {
                    return Err(InitError::OtherMembers(name.clone()));
                }
                Some(theirs) if theirs.has_listened => {}
                Some(_) => listening = Some(name.clone()),
                None if report.seeking => return Err(InitError::NotNew(name.clone())),
                // It has a seat in a cluster that it may not speak of yet, perhaps this request's.
                None => return Err(InitError::Saving(name.clone())),
            }
        }
        let excused =
            if crate::lacks(Mutant::InitWithMajority) { 0 } else { (names.len() - 1) / 2 };
        let missing = self.missing_initial_members();
        if missing.len() > excused {
            return Err(InitError::Missing(missing));
        }
        listening.map_or(Ok(()), |name| Err(InitError::Listening(name)))
    }

    /// Adopts a first membership that names the disk at each initial member's address.
    fn create_cluster(&mut self, cluster_id: u64) {
        let seat = |(name, peer_address): (&Name, &String)| {
            let (disk, client_address) = if *name == self.config.name {
                (self.identity.disk, self.config.client_address.clone())
            } else {
                let report = self.peers.occupant(name, self.now)?;
                (report.stamp.disk, report.client_address.clone())
            };
            let (name, peer_address) = (name.clone(), peer_address.clone());
            let (role, promote) = (Role::Voter, false);
            Some(Member { disk, alias: None, name, peer_address, client_address, role, promote })
        };
        let members = self.config.initial_cluster.iter().filter_map(seat).collect();
        let (tier, window) = (self.config.tier, self.config.window);
        let cluster = Some(ClusterConfig { cluster_id, tier, window });
        tracing::info!("creating cluster {cluster_id:x}");
        self.learn_membership(&Membership { cluster, members, ..Membership::default() });
    }
}
