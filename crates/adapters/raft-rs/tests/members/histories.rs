//! Random histories with crashes, long stops, moves, old disks, damage, partitions, snapshots and changes of membership.
//!
//! The harness checks at every step that no two members apply different entries, and that every vote
//! and acknowledgement is durable. Now and then all faults end, and the cluster must then serve with
//! all that was ever applied. `HISTORIES` sets the number of seeds, and `HISTORY_SEED` the first.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use raft::StateRole;
use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{ConfChangeSingle, ConfChangeV2, ConfState, MessageType, SnapshotMetadata};
use tidemark_log::{FaultDisk, Log};
use tidemark_log_raft_rs::{SIT_OUT, Start};

use crate::cluster::{Cluster, Machine, pass, rot_tail};
use crate::place::{SHARES_LOG, entries_dir};

const ROUNDS: usize = 4;
const STEPS: usize = 120;
const MEMBERS_MAX: usize = 9;
/// A hundred election timeouts. No time passes while a disk is busy.
const TICKS_MAX: usize = 4000;

#[derive(Debug, Default)]
struct Counts {
    snapshots_sent: u32,
    members_retired: u32,
    doubts: u32,
    rollbacks: u32,
}

struct History {
    cluster: Cluster,
    rng: Rng,
    /// What each persistent state machine has synced. A power loss sets it back to that.
    synced: Vec<(Vec<u8>, SnapshotMetadata)>,
    /// The members that have not been switched off for good.
    running: Vec<usize>,
    /// The member that has booted on an old disk, and has yet to catch up.
    rolled_back: Option<usize>,
}

impl History {
    fn new(seed: u64) -> Self {
        let machine = [Machine::InMemory, Machine::PersistentAndLate][seed as usize % 2];
        let cluster = Cluster::with(seed, machine);
        let synced = cluster.members.iter().map(|it| (Vec::new(), it.position.clone())).collect();
        Self {
            cluster,
            rng: Rng::with_seed(seed),
            synced,
            running: vec![0, 1, 2],
            rolled_back: None,
        }
    }

    fn step(&mut self) {
        let member = *self.rng.choice(&self.running).unwrap();
        let (cluster, rng) = (&mut self.cluster, &mut self.rng);
        match rng.u32(..100) {
            0..3 => cluster.restart(member, Start::Restart, |_| {}),
            3..6 => self.cut_power(member),
            6 => self.cut_all_power(),
            7..13 => cluster.members[member].cut_off = rng.u8(..3) == 0,
            13..17 if cluster.machine == Machine::PersistentAndLate => {
                cluster.members[member].paused = rng.u8(..3) == 0;
            }
            17..25 => cluster.node(member).campaign().unwrap(),
            25..27 => {
                let successor = *rng.choice(&self.running).unwrap() as u64 + 1;
                cluster.node(member).raw_mut().transfer_leader(successor);
            }
            27..35 => cluster.compact(member),
            35..38 => self.sync_state(member),
            38..44 => self.change_members(),
            44..58 => cluster.run_until_idle(),
            58..66 => self.tick(),
            66..69 => rng.shuffle(&mut cluster.network),
            // The loss of a snapshot would have to be reported.
            69..71 => {
                let network = &mut cluster.network;
                network.retain(|it| it.get_msg_type() == MessageType::MsgSnapshot || rng.bool());
            }
            71 => cluster.restart(member, Start::Restart, |disk| pass(disk, SIT_OUT)),
            72 => cluster.restart(member, Start::Moved, |_| {}),
            _ => {
                // Without a leader it is dropped.
                let data = vec![rng.u8(..); rng.usize(..900)];
                _ = cluster.node(member).raw_mut().propose(Vec::new(), data);
            }
        }
        self.cluster.turn();
    }

    fn tick(&mut self) {
        self.running.iter().for_each(|&member| self.cluster.node(member).tick());
    }

    fn sync_state(&mut self, member: usize) {
        let it = &self.cluster.members[member];
        self.synced[member] = (it.state.clone(), it.position.clone());
    }

    fn cut_power(&mut self, member: usize) {
        let it = &mut self.cluster.members[member];
        (it.state, it.position) = self.synced[member].clone();
        self.cluster.restart(member, Start::Restart, FaultDisk::power_loss);
    }

    fn cut_all_power(&mut self) {
        self.running.clone().into_iter().for_each(|member| self.cut_power(member));
    }

    /// The leader of the highest term, and the membership that it has applied.
    fn leader(&self) -> Option<(usize, ConfState)> {
        let raft = |&member: &usize| &self.cluster.members[member].node.raft;
        let leaders = self.running.iter().filter(|it| raft(it).state == StateRole::Leader);
        let leader = leaders.max_by_key(|it| raft(it).term)?;
        Some((*leader, raft(leader).prs().conf().to_conf_state()))
    }

    /// Proposes to add, promote, demote or remove one member, or several in a joint change.
    fn change_members(&mut self) {
        let Some((leader, members)) = self.leader() else { return };
        let (mut voters, mut change) = (members.voters, ConfChangeV2::default());
        let mut ids: Vec<u64> = voters.iter().chain(&members.learners).copied().collect();
        self.rng.shuffle(&mut ids);
        for _ in 0..self.rng.choice([1, 1, 2, 4]).unwrap() {
            let is_new = self.cluster.members.len() < MEMBERS_MAX && self.rng.bool();
            let Some(node_id) = (if is_new { Some(self.start_member()) } else { ids.pop() }) else {
                break;
            };
            let kind = match (voters.contains(&node_id), self.rng.u8(..4)) {
                _ if voters == [node_id] => continue,
                (_, 0) => AddLearnerNode,
                (true, _) => RemoveNode,
                (false, _) => AddNode,
            };
            voters.retain(|&id| id != node_id);
            voters.extend((kind == AddNode).then_some(node_id));
            let mut single = ConfChangeSingle { node_id, ..ConfChangeSingle::default() };
            single.set_change_type(kind);
            change.changes.push(single);
        }
        if !change.changes.is_empty() {
            _ = self.cluster.node(leader).raw_mut().propose_conf_change(Vec::new(), change);
        }
    }

    fn start_member(&mut self) -> u64 {
        let member = self.cluster.members.len();
        self.cluster.start_new_member(self.rng.u64(..));
        self.synced.push((Vec::new(), self.cluster.members[member].position.clone()));
        self.running.push(member);
        member as u64 + 1
    }

    /// Ends the faults, and waits until every member has applied a new write. Returns the leader and
    /// the members.
    fn settle(&mut self) -> (usize, Vec<usize>) {
        for &member in &self.running {
            self.cluster.members[member].cut_off = false;
            self.cluster.members[member].paused = false;
        }
        let write = self.rng.u64(..).to_le_bytes();
        for _ in 0..TICKS_MAX {
            self.vouch_for_sole_voters();
            self.tick();
            self.cluster.run_until_idle();
            let Some((leader, _)) = self.leader() else { continue };
            if !self.cluster.members[leader].state.ends_with(&write) {
                _ = self.cluster.node(leader).raw_mut().propose(Vec::new(), write.into());
                self.cluster.run_until_idle();
            }
            let Some((leader, members)) = self.leader() else { continue };
            let ids = members.voters.iter().chain(&members.learners);
            let indexes: Vec<usize> = ids.map(|&id| id as usize - 1).collect();
            let last = self.cluster.members[leader].node.raft.raft_log.last_index();
            let has_all = |&member: &usize| {
                let it = &self.cluster.members[member];
                it.state.ends_with(&write) && it.position.index == last
            };
            if members.voters_outgoing.is_empty() && indexes.iter().all(has_all) {
                self.cluster.assert_have_applied_all(&indexes);
                return (leader, indexes);
            }
        }
        for &member in &self.running {
            let node = &self.cluster.members[member].node;
            let (raft, log) = (&node.raft, node.raft.raft_log.to_string());
            let (members, doubt) = (raft.prs().conf().to_conf_state(), node.doubt());
            println!("{} is {:?} in term {}: {log}", raft.id, raft.state, raft.term);
            println!("    {members:?}, doubt {doubt:?}");
        }
        panic!("the cluster does not serve");
    }

    /// That is all that the operator ever does.
    fn vouch_for_sole_voters(&mut self) {
        for member in self.running.clone() {
            if self.cluster.needs_vouching(member) && self.rolled_back != Some(member) {
                self.sync_state(member);
                self.cluster.vouch_for(member);
            }
        }
    }

    /// Boots a member on the disk that it had at the end of an earlier round, and waits until it is confirmed.
    fn roll_back(&mut self, member: usize, disk: FaultDisk) {
        self.rolled_back = Some(member);
        self.cluster.members[member].disk = disk;
        self.cluster.restart(member, Start::Restart, FaultDisk::power_loss);
        self.settle();
        self.cluster.wait();
        assert!(self.cluster.node(member).is_confirmed());
        self.rolled_back = None;
    }

    /// Switches off for good whoever is not one of `members`.
    fn retire_all_but(&mut self, members: &[usize]) -> u32 {
        let retired = self.running.extract_if(.., |member| !members.contains(member));
        retired.map(|member| self.cluster.members[member].cut_off = true).count() as u32
    }

    /// Damages a member's last entry. Returns whether that put it in doubt.
    fn damage(&mut self, member: usize) -> bool {
        let disk = Arc::new(self.cluster.members[member].disk.clone());
        if Log::inspect(disk, entries_dir()).unwrap().tail.is_none() {
            return false;
        }
        // A damaged log may be shorter than the state, so this start needs a synced one.
        self.sync_state(member);
        self.cluster.restart(member, Start::Restart, rot_tail);
        self.cluster.node(member).doubt().is_some()
    }

    fn run(&mut self, counts: &mut Counts) {
        let mut old_disks = BTreeMap::new();
        for _ in 0..ROUNDS {
            (0..STEPS).for_each(|_| self.step());
            let (leader, members) = self.settle();
            counts.members_retired += self.retire_all_but(&members);
            let victim = *self.rng.choice(&members).unwrap();
            // The leader must have what the victim loses.
            if self.rng.bool() && victim != leader {
                counts.doubts += u32::from(self.damage(victim));
                // The mark of a shared log can lie beyond the group's last entry.
                while let Some(mark) =
                    self.cluster.node(victim).doubt().filter(|_| SHARES_LOG.get())
                {
                    let last = self.cluster.node(victim).raft.raft_log.last_index();
                    assert!(mark.index.0 < last + 100, "{mark} is far beyond {last}");
                    self.settle();
                }
            } else {
                self.cut_all_power();
                self.settle();
            }
            let (_, members) = self.settle();
            let voters = self.leader().unwrap().1.voters.len();
            // A state machine on disk would have to go back too.
            if voters >= 3 && self.cluster.machine == Machine::InMemory && members.contains(&victim)
            {
                self.cluster.wait();
                if let Some(disk) = old_disks.remove(&victim) {
                    self.roll_back(victim, disk);
                    counts.rollbacks += 1;
                }
            }
            for member in members {
                old_disks.entry(member).or_insert_with(|| self.cluster.members[member].disk.fork());
            }
        }
        self.settle();
        counts.snapshots_sent += self.cluster.snapshots_sent;
    }
}

#[test]
fn nothing_applied_is_lost_and_the_cluster_serves_after_any_history() {
    run_histories(40);
}

#[test]
fn the_same_holds_in_shared_logs() {
    SHARES_LOG.set(true);
    run_histories(8);
}

fn run_histories(count: u64) {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, mut counts) = (setting("HISTORY_SEED", 0), Counts::default());
    for seed in first..first + setting("HISTORIES", count) {
        println!("seed {seed}");
        History::new(seed).run(&mut counts);
    }
    let Counts { snapshots_sent, members_retired, doubts, rollbacks } = counts;
    assert!(snapshots_sent > 0 && members_retired > 0 && doubts > 0 && rollbacks > 0, "{counts:?}");
    println!("{counts:?}");
}
