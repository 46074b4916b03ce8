//! Random histories of a real openraft cluster, with crashes, long stops, moves, old disks, damage, partitions, snapshots and
//! changes of membership.
//!
//! No two members may apply different entries at an index. Now and then all faults end, and the
//! cluster must then serve with every write that it acknowledged. openraft's timers and the logs'
//! threads are real, so a seed fixes the faults and not what they hit. No check depends on that.
//! `HISTORIES` sets the number of seeds, and `HISTORY_SEED` the first.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures_util::{Stream, TryStreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{Fatal, RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, VoteRequest, VoteResponse,
};
use openraft::storage::{EntryResponder, RaftStateMachine, Snapshot, SnapshotMeta};
use openraft::type_config::alias::{
    LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf,
};
use openraft::{
    BasicNode, ChangeMembers, EntryPayload, Membership, RaftSnapshotBuilder, SnapshotPolicy,
    StoredMembership,
};
use parking_lot::Mutex;
use tidemark_log::{FaultDisk, Log};
use tidemark_log_openraft::{
    Awaited, Doubt, Gate, LogStore, Opened, Question, SIT_OUT, Start, Testimony,
};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::machine::Types;
use crate::place::{SHARES_LOG, entries_dir, place};
use crate::{Entry, config, new_disk, pass, sit_out};

const ROUNDS: usize = 3;
const STEPS: usize = 60;
const MEMBERS_MAX: u64 = 7;
const PAUSE: Duration = Duration::from_millis(5);
/// Only there to end a test that would hang.
const TIMEOUT: Duration = Duration::from_secs(120);

type Raft = openraft::Raft<Types, Machine>;
/// The numbers that were written, in order.
type Writes = Vec<u64>;

/// What the whole cluster has done.
#[derive(Default)]
struct Record {
    applied: BTreeMap<u64, Entry>,
    acknowledged: Writes,
    violations: Vec<String>,
    snapshots_installed: u32,
}

/// A state machine in memory, whose snapshot is durable as soon as it is built or installed.
#[derive(Clone, Default)]
struct Machine {
    applied: Option<LogIdOf<Types>>,
    members: StoredMembershipOf<Types>,
    writes: Writes,
    snapshot: Arc<Mutex<Option<SnapshotOf<Types, Writes>>>>,
    record: Arc<Mutex<Record>>,
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Writes;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Writes>> {
        let meta =
            SnapshotMeta { last_log_id: self.applied, last_membership: self.members.clone() };
        let (built, mut stored) =
            (Snapshot { meta, snapshot: self.writes.clone() }, self.snapshot.lock());
        // A builder may finish after a later snapshot was installed.
        if stored.as_ref().is_none_or(|it| it.meta.last_log_id < self.applied) {
            *stored = Some(built.clone());
        }
        Ok(built)
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Writes;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.applied, self.members.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut record = self.record.lock();
            let first = record.applied.entry(entry.log_id.index).or_insert(entry.clone()).clone();
            if first != entry {
                record.violations.push(format!("both {first} and {entry} were applied"));
            }
            self.applied = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(number) => self.writes.push(number),
                EntryPayload::Membership(new) => {
                    self.members = StoredMembership::new(self.applied, new);
                }
            }
            if let Some(responder) = responder {
                responder.send(0);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        writes: Writes,
    ) -> io::Result<()> {
        self.applied = meta.last_log_id;
        self.members = meta.last_membership.clone();
        self.writes = writes;
        self.build_snapshot().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Writes>>> {
        Ok(self.snapshot.lock().clone())
    }
}

#[derive(Clone)]
struct Member {
    raft: Raft,
    doubt: Option<Doubt<Types>>,
    gate: Gate<Types>,
    disk: FaultDisk,
    snapshot: Arc<Mutex<Option<SnapshotOf<Types, Writes>>>>,
    is_cut_off: bool,
}

type Members = Arc<Mutex<BTreeMap<u64, Member>>>;

#[derive(Clone)]
struct Link {
    members: Members,
    record: Arc<Mutex<Record>>,
    from: u64,
    to: u64,
}

impl Link {
    async fn testify(self, question: Question) -> Option<Testimony<Types>> {
        let Member { raft, gate, .. } = self.recipient(|_| true).ok()?;
        gate.testify(&raft, question).await.ok()
    }

    fn recipient(
        &self,
        admits: impl FnOnce(&Gate<Types>) -> bool,
    ) -> Result<Member, Unreachable<Types>> {
        let members = self.members.lock();
        let connected = |id| members.get(id).filter(|member| !member.is_cut_off);
        let recipient = connected(&self.from).and(connected(&self.to));
        recipient
            .filter(|it| admits(&it.gate))
            .cloned()
            .ok_or_else(|| Unreachable::from_string("down"))
    }
}

impl RaftNetworkFactory<Types> for Link {
    type Network = Self;

    async fn new_client(&mut self, to: u64, _: &BasicNode) -> Self {
        Self { to, ..self.clone() }
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Writes;

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let raft = self.recipient(|gate| gate.admits_candidate(&request))?.raft;
        Ok(raft.vote(request).await.map_err(Unreachable::from_string)?)
    }

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let raft = self.recipient(|gate| gate.admits_append(&request))?.raft;
        Ok(raft.append_entries(request).await.map_err(Unreachable::from_string)?)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, Writes>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Member { raft, gate, .. } = self.recipient(|_| true)?;
        let ask = |to, _, question| Link { from: self.to, to, ..self.clone() }.testify(question);
        let is_admitted = gate.admits_snapshot(&vote, &snapshot.meta, ask).await;
        self.recipient(|_| is_admitted)?;
        let installed = raft.install_full_snapshot(vote, snapshot).await;
        let response = installed.map_err(Unreachable::from_string)?;
        self.record.lock().snapshots_installed += 1;
        Ok(response)
    }
}

#[derive(Debug, Default)]
struct Counts {
    snapshots_installed: u32,
    members_retired: u32,
    doubts: u32,
    rollbacks: u32,
}

struct History {
    rng: Rng,
    members: Members,
    record: Arc<Mutex<Record>>,
    /// Writes and changes of membership, which the faults interrupt.
    clients: JoinSet<()>,
    last_id: u64,
    last_write: u64,
    /// The member that has booted on an old disk, and has yet to catch up.
    rolled_back: Option<u64>,
}

impl History {
    async fn new(seed: u64) -> Self {
        let (members, record, clients) = Default::default();
        let rng = Rng::with_seed(seed);
        let mut history =
            Self { rng, members, record, clients, last_id: 0, last_write: 0, rolled_back: None };
        let mut founders = BTreeMap::new();
        for _ in 0..3 {
            founders.insert(history.start_new_member().await, BasicNode::default());
        }
        history.member(1).raft.initialize(founders).await.unwrap();
        history
    }

    fn member(&self, id: u64) -> Member {
        self.members.lock()[&id].clone()
    }

    fn ids(&self) -> Vec<u64> {
        self.members.lock().keys().copied().collect()
    }

    async fn start_new_member(&mut self) -> u64 {
        self.last_id += 1;
        let disk = new_disk(self.rng.u64(..));
        disk.set_garbling(true);
        self.start(self.last_id, Start::New, disk, None).await;
        self.last_id
    }

    async fn start(
        &self,
        id: u64,
        start: Start,
        disk: FaultDisk,
        snapshot: Option<SnapshotOf<Types, Writes>>,
    ) {
        let opened = LogStore::open_at(id, place(&disk, config()).unwrap(), start).unwrap();
        let (store, doubt) = match opened {
            Opened::Sound(store) => (store, None),
            Opened::InDoubt(store, doubt) => (store, Some(doubt)),
        };
        let settings = openraft::Config {
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: 0,
            ..Default::default()
        };
        let (members, record) = (self.members.clone(), self.record.clone());
        let snapshot = Arc::new(Mutex::new(snapshot));
        let machine =
            Machine { snapshot: snapshot.clone(), record: record.clone(), ..Machine::default() };
        let network = Link { members, record, from: id, to: id };
        let gate = store.gate();
        let settings = Arc::new(gate.settings(settings));
        sit_out(&disk, &gate);
        let raft = Raft::new(id, settings, network.clone(), store, machine).await.unwrap();
        tokio::spawn(gate.clone().run(raft.clone(), move |to, _, question| {
            Link { to, ..network.clone() }.testify(question)
        }));
        let member = Member { raft, doubt, gate, disk, snapshot, is_cut_off: false };
        self.members.lock().insert(id, member);
    }

    /// Kills these members at once, does `harm` to each disk, and starts them again.
    async fn restart(&self, ids: &[u64], harm: impl Fn(&FaultDisk)) {
        self.restart_as(Start::Restart, ids, harm).await;
    }

    async fn restart_as(&self, start: Start, ids: &[u64], harm: impl Fn(&FaultDisk)) {
        let mut killed = Vec::new();
        for &id in ids {
            let member = self.members.lock().remove(&id).unwrap();
            let stopped = member.raft.with_raft_state(|_| ()).await.err();
            assert_eq!(stopped, None::<Fatal<Types>>, "member {id} has stopped by itself");
            // From here on its disk takes nothing, so the copy has all that it can acknowledge.
            member.disk.halt_after(0);
            killed.push((id, member));
        }
        for (id, member) in killed {
            let disk = member.disk.fork();
            disk.crash();
            harm(&disk);
            _ = member.raft.shutdown().await;
            let snapshot = member.snapshot.lock().clone();
            self.start(id, start, disk, snapshot).await;
        }
    }

    fn leaders(&self) -> Vec<Raft> {
        let members = self.members.lock();
        members.values().map(|it| it.raft.clone()).filter(Raft::is_leader).collect()
    }

    /// Returns the index of the write, if it was acknowledged.
    fn write(&mut self, raft: Raft) -> impl Future<Output = Option<u64>> + use<> {
        self.last_write += 1;
        let (number, record) = (self.last_write, self.record.clone());
        async move {
            let response = raft.client_write(number).await.ok()?;
            record.lock().acknowledged.push(number);
            Some(response.log_id.index)
        }
    }

    /// Asks for any set of voters among the running members, which may include a new one.
    async fn change_members(&mut self) {
        let Some(leader) = self.leaders().pop() else { return };
        if self.last_id < MEMBERS_MAX && self.rng.bool() {
            self.start_new_member().await;
        }
        let mut ids = self.ids();
        self.rng.shuffle(&mut ids);
        ids.truncate(self.rng.usize(1..=5));
        let nodes = ids.iter().map(|&id| (id, BasicNode::default())).collect();
        let keeps_learners = self.rng.bool();
        self.clients.spawn(async move {
            if leader.change_membership(ChangeMembers::AddNodes(nodes), true).await.is_ok() {
                _ = leader.change_membership(BTreeSet::from_iter(ids), keeps_learners).await;
            }
        });
    }

    async fn step(&mut self) {
        let id = self.rng.choice(self.ids()).unwrap();
        match self.rng.u32(..100) {
            0..4 => self.restart(&[id], |_| {}).await,
            4..8 => self.restart(&[id], FaultDisk::power_loss).await,
            8 => self.restart(&self.ids(), FaultDisk::power_loss).await,
            9..17 => self.members.lock().get_mut(&id).unwrap().is_cut_off = self.rng.u8(..3) == 0,
            17..30 => self.member(id).raft.trigger().snapshot().await.unwrap(),
            30..36 => self.change_members().await,
            36..55 => sleep(PAUSE * self.rng.u32(..8)).await,
            55 => self.restart(&[id], |disk| pass(disk, SIT_OUT)).await,
            56 => self.restart_as(Start::Moved, &[id], |_| {}).await,
            _ => {
                for leader in self.leaders() {
                    let write = self.write(leader);
                    self.clients.spawn(async move { _ = write.await });
                }
            }
        }
        tokio::task::yield_now().await;
    }

    /// Ends the faults, and waits until every member has applied a new write. Returns the
    /// membership.
    async fn settle(&mut self) -> Membership<u64, BasicNode> {
        self.clients.shutdown().await;
        self.members.lock().values_mut().for_each(|member| member.is_cut_off = false);
        loop {
            sleep(PAUSE).await;
            self.vouch_for_sole_voters();
            for leader in self.leaders() {
                // A deposed leader may never answer, and a member may be removed meanwhile.
                let attempt = timeout(Duration::from_secs(1), self.write_to_all(leader));
                if let Ok(Some(settled)) = attempt.await {
                    return settled;
                }
            }
        }
    }

    /// That is all that the operator ever does. No gate may take a sound leader for one of another history.
    fn vouch_for_sole_voters(&self) {
        for (&id, member) in &*self.members.lock() {
            member.gate.check().unwrap();
            if member.gate.awaited() == Some(Awaited::Vouch) && self.rolled_back != Some(id) {
                member.gate.vouch_for_disk();
            }
        }
    }

    async fn write_to_all(&mut self, leader: Raft) -> Option<Membership<u64, BasicNode>> {
        let index = self.write(leader.clone()).await?;
        let state = leader.with_raft_state(|it| it.membership_state.effective().clone());
        let membership = state.await.unwrap();
        if membership.log_id().is_some_and(|id| id.index > index) {
            return None;
        }
        for (&id, _) in membership.nodes() {
            let raft = self.member(id).raft;
            raft.wait(None).applied_index_at_least(Some(index), "settling").await.unwrap();
            let writes = raft.with_state_machine(|it| Box::pin(async { it.writes.clone() }));
            self.assert_holds_all_up_to(index, &writes.await.unwrap());
        }
        Some(membership.membership().clone())
    }

    fn assert_holds_all_up_to(&self, index: u64, writes: &[u64]) {
        let record = self.record.lock();
        assert_eq!(record.violations, [""; 0]);
        let number = |(_, entry): (_, &Entry)| match entry.payload {
            EntryPayload::Normal(number) => Some(number),
            _ => None,
        };
        let history: Writes = record.applied.range(..=index).filter_map(number).collect();
        assert!(writes.starts_with(&history), "{writes:?} is not {history:?}");
        let lost: Vec<_> = record.acknowledged.iter().filter(|it| !writes.contains(it)).collect();
        assert!(lost.is_empty(), "the acknowledged writes {lost:?} are lost");
    }

    /// Switches off for good whoever is not one of `members`.
    async fn retire_all_but(&self, members: &[u64]) -> u32 {
        let retired: Vec<u64> = self.ids().into_iter().filter(|id| !members.contains(id)).collect();
        for id in &retired {
            let member = self.members.lock().remove(id).unwrap();
            member.raft.shutdown().await.unwrap();
        }
        retired.len() as u32
    }

    async fn run(&mut self, counts: &mut Counts) {
        self.settle().await;
        // The founders' disks, from before any snapshot.
        let mut old_disks = BTreeMap::from([1, 2, 3].map(|id| (id, self.member(id).disk.fork())));
        for _ in 0..ROUNDS {
            for _ in 0..STEPS {
                self.step().await;
            }
            let membership = self.settle().await;
            let members: Vec<u64> = membership.nodes().map(|(&id, _)| id).collect();
            counts.members_retired += self.retire_all_but(&members).await;
            let victim = *self.rng.choice(&members).unwrap();
            // A member in doubt does not vote, so the others must be able to elect a leader.
            let can_spare_one = membership.get_joint_config().iter().all(|it| it.len() >= 3);
            if self.rng.bool() && can_spare_one {
                self.restart(&[victim], rot_tail).await;
                counts.doubts += u32::from(self.member(victim).doubt.is_some());
                // The mark of a shared log can lie beyond the group's last entry.
                while SHARES_LOG.get() && self.member(victim).doubt.is_some_and(|it| !it.is_over())
                {
                    self.settle().await;
                }
            } else {
                self.restart(&members, FaultDisk::power_loss).await;
            }
            self.settle().await;
            if let Some(old) = old_disks.remove(&victim).filter(|_| can_spare_one) {
                let member = self.members.lock().remove(&victim).unwrap();
                member.raft.shutdown().await.unwrap();
                old.power_loss();
                self.rolled_back = Some(victim);
                self.start(victim, Start::Restart, old, None).await;
                self.settle().await;
                self.rolled_back = None;
                counts.rollbacks += 1;
            }
        }
        self.retire_all_but(&[]).await;
        counts.snapshots_installed += self.record.lock().snapshots_installed;
    }
}

/// Flips a bit in the last entry, if there is one.
fn rot_tail(disk: &FaultDisk) {
    if let Some(tail) = Log::inspect(Arc::new(disk.clone()), entries_dir()).unwrap().tail {
        disk.flip_bit(&tail.path, tail.end_offset - 1).unwrap();
    }
}

#[tokio::test]
async fn nothing_acknowledged_is_lost_and_the_cluster_serves_after_any_history() {
    run_histories(24).await;
}

#[tokio::test]
async fn the_same_holds_in_shared_logs() {
    SHARES_LOG.set(true);
    run_histories(8).await;
}

async fn run_histories(count: u64) {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, mut counts) = (setting("HISTORY_SEED", 0), Counts::default());
    for seed in first..first + setting("HISTORIES", count) {
        println!("seed {seed}");
        let mut history = History::new(seed).await;
        if timeout(TIMEOUT, history.run(&mut counts)).await.is_err() {
            let metrics = |it: &Member| {
                (
                    it.raft.metrics().borrow_watched().to_string(),
                    it.doubt.clone(),
                    it.gate.awaited(),
                )
            };
            let members: Vec<_> = history.members.lock().values().map(metrics).collect();
            panic!("the cluster does not serve: {members:#?}");
        }
    }
    println!("{counts:?}");
}
