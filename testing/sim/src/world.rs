//! The event loop, which holds the simulator's components and passes events between them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use fastrand::Rng;
use tidemark_core::{Answer, Operation, PeerMessage};
use tidemark_etcd::pb::CompactionRequest;
use tidemark_kv::auth::Principal;
use tidemark_kv::{Command, GetCompacted, MemoryState, Request};
use tidemark_replica::{InitRequest, InitToken, Replica};

use crate::agenda::{Agenda, TICK, Time};
use crate::checks::calls::CallChecker;
use crate::checks::history::History;
use crate::checks::replicas::ReplicaChecker;
use crate::checks::votes::VoteChecker;
use crate::clients::{CallId, Clients, RequestKind};
use crate::cluster::Cluster;
use crate::coverage::Coverage;
use crate::disks::Disks;
use crate::faults::Fault;
use crate::holders::Holders;
use crate::host::process::Work;
use crate::latency::LatencyProfile;
use crate::machine::Machine;
use crate::network::{Network, Packet, in_old_protocol, with_unknown_field};
use crate::operator::{FIRST_SEEDED_TOKEN, Operator, RACING_TOKENS};
use crate::plan::{Compactor, Plan};
use crate::tenants::{self, Tenants};
use crate::trace::{self, detail};
use crate::violation::Checked;

pub enum Event {
    /// A process starts on this machine.
    Boot(usize),
    /// A message arrives, for whichever process runs on its receiver by then.
    Packet(Packet),
    /// Something happens inside one process, unless that has ended by then.
    Work {
        machine: usize,
        incarnation: u64,
        work: Work,
    },
    /// The clients make their next burst of calls.
    Clients,
    /// `tidemark init` repeats its request for a cluster with this id.
    Init(u32),
    Fault(Fault),
}

impl Event {
    /// The machine that must be running, and not paused, to handle the event.
    fn machine(&self) -> Option<usize> {
        match *self {
            Self::Boot(machine)
            | Self::Packet(Packet { to: machine, .. })
            | Self::Work { machine, .. } => Some(machine),
            Self::Clients | Self::Init(_) | Self::Fault(_) => None,
        }
    }
}

/// One simulated cluster and everything around it.
pub struct World {
    pub plan: Plan,
    /// The latencies in force. They start as the plan's.
    pub latency: LatencyProfile,
    /// The source of every random choice but those of the nemesis and the watchers.
    pub rng: Rng,
    pub agenda: Agenda<Event>,

    pub machines: Vec<Machine>,
    pub disks: Disks,
    pub network: Network,
    pub clients: Clients,
    holders: Holders,
    tenants: Tenants,
    pub operator: Operator,

    pub history: History,
    pub votes: VoteChecker,
    pub calls: CallChecker,
    pub coverage: Coverage,
    /// Whether a restored leader's second entries may reach another log, or outlast an election. That
    /// is so only if nothing could have shown the restore by then.
    pub may_fork_spread: bool,
    /// Whether any node has held a membership of the new version, committed or not.
    pub has_proposed_raise: bool,

    /// Once this is set, faults are ignored, including those that are on the agenda already.
    faults_are_over: bool,
    steps: u64,
    step_hash: DefaultHasher,
}

impl World {
    /// A world in which the initial members are about to start, on empty disks.
    pub fn new(plan: Plan) -> Self {
        let mut rng = Rng::with_seed(!plan.seed);
        let count = plan.machines();
        let mut world = Self {
            latency: plan.latency,
            agenda: Agenda::new(),
            machines: (0..count).map(Machine::new).collect(),
            disks: Disks::new(count, &mut rng),
            network: Network::new(count),
            clients: Clients::new(&plan),
            holders: Holders::default(),
            tenants: Tenants::default(),
            operator: Operator::new(plan.initial_members, count),
            history: History::new(plan.mode),
            votes: VoteChecker::default(),
            calls: CallChecker::default(),
            coverage: Coverage::default(),
            may_fork_spread: false,
            has_proposed_raise: false,
            faults_are_over: false,
            steps: 0,
            step_hash: DefaultHasher::new(),
            rng,
            plan,
        };
        if world.plan.has_priorities() {
            world.machines.iter_mut().for_each(|it| it.leader_priority = world.rng.u32(..4));
        }
        for machine in 0..world.plan.initial_members {
            let delay = world.rng.u64(..2 * TICK);
            world.boot_after(machine, delay);
        }
        world.agenda.after(0, Event::Clients);
        for token in RACING_TOKENS {
            world.agenda.after(0, Event::Init(token));
        }
        world
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    /// How many events have been handled.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// A hash of the time and place of every step, and of every message that was encoded.
    pub fn fingerprint(&self) -> u64 {
        self.step_hash.finish() ^ self.network.fingerprint()
    }

    pub fn cluster(&self) -> Cluster<'_> {
        Cluster { machines: &self.machines, disks: &self.disks, history: &self.history }
    }

    #[cfg(test)]
    pub fn replica(&self, machine: usize) -> Option<&Replica> {
        self.cluster().replica(machine)
    }

    pub fn leader(&self) -> Option<usize> {
        self.cluster().leader()
    }

    pub fn replica_checker(&mut self) -> ReplicaChecker<'_> {
        ReplicaChecker {
            now: self.agenda.now(),
            mode: self.plan.mode,
            machines: &self.machines,
            disks: &mut self.disks,
            history: &mut self.history,
            votes: &mut self.votes,
            calls: &mut self.calls,
            coverage: &mut self.coverage,
            may_fork_spread: self.may_fork_spread,
        }
    }

    /// Handles the next event, and checks what came of it.
    pub fn step(&mut self) -> Checked {
        let event = self.agenda.pop().expect("the clients' event is always on the agenda");
        let (now, place) = (self.now(), event.machine());
        self.coverage.begin_step();
        let paused_until = place.map_or(0, |machine| self.machines[machine].paused_until);
        if paused_until > now {
            self.agenda.after(paused_until - now, event);
            return Ok(());
        }
        self.steps += 1;
        (now, place).hash(&mut self.step_hash);
        trace::locate(now, place);
        match event {
            Event::Boot(machine) if self.machines[machine].boot_at.is_some_and(|at| at <= now) => {
                self.boot(machine)?;
            }
            Event::Packet(packet)
                if self.machines[packet.to].process.is_some()
                    && !self.network.was_reset(&packet) =>
            {
                self.network.note_received(&packet);
                self.run(packet.to, Work::PeerMessage(packet.from, packet.message))?;
            }
            Event::Work { machine, incarnation, work }
                if self.machines[machine].incarnation == incarnation =>
            {
                self.run(machine, work)?;
            }
            Event::Clients => self.run_clients(),
            Event::Init(token) => self.repeat_init(token),
            Event::Fault(fault) => self.inject(fault)?,
            // The start was postponed, or the process or connection that this was meant for has ended.
            Event::Boot(_) | Event::Packet(_) | Event::Work { .. } => {}
        }
        Ok(())
    }

    pub fn run_for(&mut self, duration: Time) -> Checked {
        let end = self.now() + duration;
        while self.now() < end {
            self.step()?;
        }
        Ok(())
    }

    pub fn inject(&mut self, fault: Fault) -> Checked {
        if self.faults_are_over && !fault.is_repair() { Ok(()) } else { fault.apply(self) }
    }

    pub fn inject_after(&mut self, delay: Time, fault: Fault) {
        self.agenda.after(delay, Event::Fault(fault));
    }

    /// Ignores every fault from now on. Those that are in force go on.
    pub fn stop_injecting(&mut self) {
        self.faults_are_over = true;
    }

    /// A node sends a message to another.
    pub fn send(&mut self, from: usize, to: usize, mut message: PeerMessage) -> Checked {
        self.calls.note_sent(from, &message);
        if let PeerMessage::Forward { operation, .. } = &message
            && matches!(operation, Operation::Kv(_) | Operation::Records(_))
            && self.rng.u32(..1000) < self.plan.unreadable_per_mille
        {
            self.calls.note_unreadable(from, operation);
            message = with_unknown_field(&message)?;
        }
        if self.plan.has_old_protocol && matches!(message, PeerMessage::Replica(_)) {
            message = in_old_protocol(&message)?;
        }
        let packet = Packet { from, to, sent_at: self.now(), message };
        let deliver = |delay, packet| self.agenda.after(delay, Event::Packet(packet));
        self.network.send(packet, &self.latency, &mut self.rng, deliver)
    }

    /// A client sends a request of that kind to a node.
    pub fn request(&mut self, machine: usize, kind: RequestKind) -> CallId {
        let id = self.calls.next_id();
        let request = self.clients.draw_request(kind, id, &mut self.rng);
        detail!("call {id} to n{machine}: {kind:?}");
        let principal =
            if self.plan.has_users { Principal::operator() } else { Principal::anonymous() };
        self.call(machine, Operation::Kv(Arc::new(request.by(principal))))
    }

    /// A client sends a request, as some user if the plan has any.
    fn call_as_tenant(&mut self, machine: usize, mut request: Request) -> CallId {
        if self.plan.has_users {
            let state = self.committed_state();
            request = self.tenants.sign(request, &state, &mut self.rng);
            detail!("it is made by {:?}", request.principal());
        }
        self.call(machine, Operation::Kv(Arc::new(request)))
    }

    /// A user makes a request of that kind, and at times the operator changes some right.
    fn run_tenants(&mut self, machine: usize, kind: RequestKind) {
        let request = self.clients.draw_request(kind, self.calls.next_id(), &mut self.rng);
        detail!("call {} to n{machine}: {kind:?}", self.calls.next_id());
        self.call_as_tenant(machine, request);
        if self.rng.u8(..3) == 0 {
            let (id, state) = (self.calls.next_id(), self.committed_state());
            let change = tenants::draw_change(&state, id, &mut self.rng);
            detail!("call {id} to n{machine}: {change:?}");
            self.call(machine, Operation::Kv(Arc::new(change)));
        }
    }

    fn committed_state(&self) -> MemoryState {
        self.history.state_at(self.history.last_committed()).unwrap_or_default()
    }

    /// A client compacts near the present revision, or else reads what has been compacted. No revision is
    /// named twice, so that the checks can tell which call an entry came from.
    fn request_compaction(&mut self, machine: usize) {
        let revision = self.history.last_committed().index.0.cast_signed() + self.rng.i64(-8..4);
        let command = if self.calls.compaction_at(revision).is_none() {
            Command::Compact(CompactionRequest { revision, physical: false })
        } else {
            Command::GetCompacted(GetCompacted {})
        };
        detail!("call {} to n{machine}: {command:?}", self.calls.next_id());
        self.call_as_tenant(machine, Request::Command(command));
    }

    /// A client reads near the present revision, or far before it.
    fn request_past(&mut self, machine: usize) {
        let age = if self.rng.bool() { self.rng.i64(-2..6) } else { self.rng.i64(0..60) };
        let revision = (self.history.last_committed().index.0.cast_signed() - age).max(1);
        let request = self.clients.draw_past_request(revision, self.calls.next_id(), &mut self.rng);
        detail!("call {} to n{machine}: a read at revision {revision}", self.calls.next_id());
        self.call_as_tenant(machine, request);
    }

    /// A client or the operator calls a node. A call to a machine that is down is never answered.
    pub fn call(&mut self, machine: usize, operation: Operation) -> CallId {
        let id = self.calls.begin(machine, operation, self.now());
        self.schedule(machine, 0, Work::Call(id));
        id
    }

    /// The operator sends one request to init.
    pub fn request_init(&mut self, machine: usize, token: u32) -> CallId {
        // The server uses the time of day. The margin is for an old cluster that goes on.
        let unused_index = self.history.highest_index_or_term() + 200;
        let from_seed = token >= FIRST_SEEDED_TOKEN;
        self.call(
            machine,
            Operation::Init(InitRequest { token: InitToken(token), unused_index, from_seed }),
        )
    }

    /// The operator repeats for so long the request to make the next cluster from a seed.
    pub fn init_for(&mut self, machine: usize, duration: Time) -> Checked {
        let (token, end) =
            (FIRST_SEEDED_TOKEN + self.history.recoveries() as u32, self.now() + duration);
        while self.now() < end {
            self.request_init(machine, token);
            self.run_for(TICK)?;
        }
        Ok(())
    }

    /// The node on that machine answers a call.
    pub fn answer(
        &mut self,
        machine: usize,
        node: &Replica,
        id: CallId,
        answer: Answer,
    ) -> Checked {
        if let Ok(reply) = &answer {
            let heard = self.network.count_heard_since(machine, self.calls[id].began);
            self.calls.check_right_to_answer(
                (id, reply),
                machine,
                node.identity(),
                heard,
                &self.history,
            )?;
        }
        let mark = self.calls.check_answer(id, answer, &self.history)?;
        self.coverage.hit(machine, mark);
        Ok(())
    }

    fn run_clients(&mut self) {
        let gap = self.clients.draw_gap(&mut self.rng);
        self.agenda.after(gap, Event::Clients);
        for _ in 0..self.clients.draw_burst(&mut self.rng) {
            let leads = |machine: usize| {
                let process = self.machines[machine].process.as_ref();
                process.is_some_and(|it| it.core.replica().is_leader())
            };
            let (machine, kind) = self.clients.draw_call(&mut self.rng, leads);
            if self.plan.compactor == Some(Compactor::Clients) && self.rng.u8(..4) == 0 {
                self.request_compaction(machine);
            }
            if self.plan.has_leases && self.rng.bool() {
                let id = self.calls.next_id();
                let request = self.holders.draw_request(&self.clients, id, &mut self.rng);
                detail!("call {id} to n{machine}: {request:?}");
                self.call_as_tenant(machine, request);
            }
            if self.plan.has_upgrades {
                self.run_upgrader();
            }
            if self.plan.has_users {
                self.run_tenants(machine, kind);
            }
            if self.plan.reads_the_past() && self.rng.bool() {
                self.request_past(machine);
            }
            if self.plan.has_range_tombstones() && self.rng.u8(..8) == 0 {
                let id = self.calls.next_id();
                let request = self.clients.draw_large_delete(id, &mut self.rng);
                detail!("call {id} to n{machine}: a large delete");
                self.call_as_tenant(machine, request);
            }
            let id = self.request(machine, kind);
            if let Some(patience) = Clients::draw_patience(&mut self.rng) {
                self.schedule(machine, patience, Work::Cancel(id));
            }
        }
    }

    /// Asks any initial member, and again soon, until the cluster has committed its first entry.
    fn repeat_init(&mut self, token: u32) {
        if self.history.is_empty() {
            let machine = self.operator.draw_init_target(&mut self.rng);
            let gap = self.rng.u64(1..2 * TICK);
            self.request_init(machine, token);
            self.agenda.after(gap, Event::Init(token));
        }
    }
}
