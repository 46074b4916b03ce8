//! The operator, who chooses each machine's command line, creates the cluster, and changes its
//! membership. The operator is not careful: see the mistakes below.

use fastrand::Rng;
use tidemark_replica::{DiskId, Membership, Replica, Waiting};

use crate::cluster::Cluster;
use crate::machine::{MachineSet, address_of, number_of};

/// Two operators race to create the cluster, each with a token of its own.
pub const RACING_TOKENS: [u32; 2] = [1, 2];
/// The token in a request to init that is sent to a cluster which exists already.
pub const MISTAKEN_TOKEN: u32 = 3;
/// The token of the first cluster that is made from a seed. Later ones count on from here.
pub const FIRST_SEEDED_TOKEN: u32 = 10;

/// What a machine is started with. It changes only for a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandLine {
    /// The machines in `--initial-cluster`.
    pub listed: MachineSet,
    /// Whether it has `--join`.
    pub join: bool,
}

pub struct Operator {
    initial_members: usize,
    command_lines: Vec<CommandLine>,
}

impl Operator {
    pub fn new(initial_members: usize, machines: usize) -> Self {
        let initial = CommandLine { listed: MachineSet::of(0..initial_members), join: false };
        Self { initial_members, command_lines: vec![initial; machines] }
    }

    pub fn command_line(&self, machine: usize) -> CommandLine {
        self.command_lines[machine]
    }

    /// Lists the members of this moment on a spare's command line, as `etcdctl member add` prints
    /// them. Half of the time the operator forgets `--join`.
    pub fn configure_spare(&mut self, machine: usize, membership: &Membership, rng: &mut Rng) {
        let members = membership.seats().map(|(_, address)| number_of(address));
        let listed = MachineSet::of(members.chain([machine]));
        self.command_lines[machine] = CommandLine { listed, join: rng.bool() };
    }

    /// Lists exactly these machines on each one's command line, for a cluster that is made from a seed.
    pub fn configure_new_cluster(&mut self, members: &[usize]) {
        let listed = MachineSet::of(members.iter().copied());
        for &machine in members {
            self.command_lines[machine] = CommandLine { listed, join: false };
        }
    }

    /// The machine to which `tidemark init` sends its next request.
    pub fn draw_init_target(&self, rng: &mut Rng) -> usize {
        rng.usize(..self.initial_members)
    }

    /// The machine to which any other command goes. That is usually the leader, but sometimes a node
    /// that must forward it.
    pub fn draw_target(&self, cluster: Cluster<'_>, rng: &mut Rng) -> usize {
        let anyone = rng.usize(..self.command_lines.len());
        let directly =
            rng.u8(..4) != 0 || !cluster.replica(anyone).is_some_and(Replica::may_answer);
        cluster.leader().filter(|_| directly).unwrap_or(anyone)
    }

    /// Whether a mistaken `init` must be refused. Once every initial member's disk is damaged, it
    /// may rightly create a new cluster, so the mistake is left out.
    pub fn may_init_by_mistake(&self, cluster: Cluster<'_>) -> bool {
        (0..self.initial_members).any(|machine| !cluster.disks[machine].is_damaged())
    }

    /// A disk that was damaged while the cluster was being created can need the operator, whom the
    /// node tells to empty it. Either it has lost its identity, so `init` cannot know that it never
    /// held data, or it came back with a cluster that it had created and told nobody of.
    pub fn disk_that_blocks_init(&self, cluster: Cluster<'_>) -> Option<usize> {
        let config_of = |machine| cluster.replica(machine)?.identity().membership.cluster;
        let committed = cluster.history.membership();
        let has_no_cluster = committed.is_none()
            && (0..self.initial_members)
                .all(|it| cluster.replica(it).is_some() && config_of(it).is_none());
        // Until a cluster has committed, the operator keeps the one that most of the members are in.
        let configs = || (0..self.initial_members).filter_map(config_of);
        let largest = configs().max_by_key(|ours| configs().filter(|it| it == ours).count());
        let kept = committed.map_or(largest, |it| it.cluster);
        let blocks = |machine: &usize| match cluster.replica(*machine).and_then(Replica::waiting) {
            Some(Waiting::Orphaned) => has_no_cluster,
            Some(Waiting::Stranger(_)) => {
                kept.zip(config_of(*machine)).is_some_and(|(ours, theirs)| ours != theirs)
            }
            _ => false,
        };
        (0..self.initial_members).filter(|it| cluster.disks[*it].is_damaged()).find(blocks)
    }
}

/// The id that `etcdctl member list` shows for the member on this machine.
pub fn member_id(membership: &Membership, machine: usize) -> Option<DiskId> {
    membership.seats().find(|(_, address)| *address == address_of(machine)).map(|(id, _)| id)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checks::fixtures::voters;

    #[test]
    fn a_spare_is_started_with_the_members_of_that_moment_and_the_others_keep_their_flags() {
        let mut operator = Operator::new(3, 5);
        operator.configure_spare(4, &voters([0, 2]), &mut Rng::with_seed(0));
        assert_eq!(operator.command_line(4).listed, MachineSet::of([0, 2, 4]));
        let initial = CommandLine { listed: MachineSet::of(0..3), join: false };
        assert_eq!(operator.command_line(0), initial);
    }

    #[test]
    fn only_a_machine_that_has_a_seat_has_a_member_id() {
        assert_eq!(member_id(&voters([0, 2]), 2), Some(DiskId(2)));
        assert_eq!(member_id(&voters([0, 2]), 1), None);
    }
}
