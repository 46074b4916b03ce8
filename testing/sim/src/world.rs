//! The machines, the network between them, the clients, and the loop that runs it all.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::BytesMut;
use fastrand::Rng;
use tidemark_core::{Answer, Operation, PeerMessage, Reply};
use tidemark_replica::{Identity, Membership, Replica, Role};

use crate::agenda::{Agenda, TICK, Time};
use crate::checks::calls::{CallChecker, CallId, RequestKind};
use crate::checks::history::History;
use crate::checks::votes::VoteChecker;
use crate::coverage::{Coverage, CoverageMark};
use crate::faults::{ConnectionCut, Fault};
use crate::host::process::Work;
use crate::machine::{Machine, MachineSet};
use crate::plan::{LatencyProfile, Plan};
use crate::trace::{self, detail};
use crate::violation::{Checked, crash, require};

pub enum Event {
    Boot(usize),
    /// For whichever process runs on `to` when it arrives.
    PeerMessage {
        from: usize,
        to: usize,
        sent: Time,
        message: PeerMessage,
    },
    /// For one process only.
    Work {
        machine: usize,
        run: u64,
        work: Work,
    },
    /// The next client calls.
    Client,
    /// An operator's `tidemark init` repeats its request for a cluster with this id.
    Init(u64),
    Fault(Fault),
}

/// Says whether a message from one machine to another is lost.
pub type MessageFilter = Box<dyn Fn(usize, usize, &PeerMessage) -> bool>;

pub struct World {
    pub plan: Plan,
    pub latency: LatencyProfile,
    pub rng: Rng,
    pub agenda: Agenda<Event>,
    pub machines: Vec<Machine>,
    /// Until when messages from one machine to another are lost.
    pub cut_until: Vec<Vec<Time>>,
    pub connection_cut: Option<ConnectionCut>,
    pub censor: Option<MessageFilter>,
    /// When each machine sent the latest message that arrived.
    heard_at: Vec<Time>,
    /// Whether clients call unasked.
    pub loaded: bool,
    /// Whether the faults are over, those still on the agenda included.
    pub healed: bool,
    pub history: History,
    pub votes: VoteChecker,
    pub calls: CallChecker,
    /// When the latest call began that each machine has answered with a majority behind it.
    pub served_at: Vec<Time>,
    /// The machines whose state has ever strayed.
    pub strays: MachineSet,

    pub coverage: Coverage,
    /// What the last step brought about, and where.
    pub sights: Vec<(usize, CoverageMark)>,
    pub steps: u64,
    fingerprint: DefaultHasher,
}

impl World {
    pub fn new(plan: Plan) -> Self {
        let mut rng = Rng::with_seed(!plan.seed);
        let count = plan.machines();
        let mut world = Self {
            latency: plan.latency,
            machines: (0..count)
                .map(|number| Machine::new(number, plan.initial_members, rng.u64(..)))
                .collect(),
            rng,
            agenda: Agenda::new(),
            cut_until: vec![vec![0; count]; count],
            connection_cut: None,
            censor: None,
            heard_at: vec![0; count],
            loaded: true,
            healed: false,
            history: History::new(plan.tier),
            votes: VoteChecker::default(),
            calls: CallChecker::default(),
            served_at: vec![0; count],
            strays: MachineSet::NONE,

            coverage: Coverage::default(),
            sights: Vec::new(),
            steps: 0,
            fingerprint: DefaultHasher::new(),
            plan,
        };
        for machine in 0..world.plan.initial_members {
            let delay = world.rng.u64(..2 * TICK);
            world.boot_after(machine, delay);
        }
        world.agenda.after(0, Event::Client);
        // Two operators race to create the cluster.
        world.agenda.after(0, Event::Init(1));
        world.agenda.after(0, Event::Init(2));
        world
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    /// A hash of the time and place of every step, and of every message that was encoded.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    /// Runs the next event, and checks what came of it.
    pub fn step(&mut self) -> Checked {
        let event = self.agenda.pop().expect("the clients never stop");
        let (now, place) = match event {
            Event::Boot(machine)
            | Event::PeerMessage { to: machine, .. }
            | Event::Work { machine, .. } => (self.now(), Some(machine)),
            Event::Client | Event::Init(_) | Event::Fault(_) => (self.now(), None),
        };
        self.sights.clear();
        if let Some(resumes) = place.map(|it| self.machines[it].paused_until).filter(|at| *at > now)
        {
            self.agenda.after(resumes - now, event);
            return Ok(());
        }
        self.steps += 1;
        (now, place).hash(&mut self.fingerprint);
        trace::locate(now, place);
        match event {
            Event::Boot(machine) if self.machines[machine].boot_at.is_some_and(|at| at <= now) => {
                self.boot(machine)
            }
            Event::PeerMessage { from, to, sent, message }
                if self.machines[to].process.is_some() =>
            {
                self.heard_at[from] = self.heard_at[from].max(sent);
                self.run(to, Work::PeerMessage(from, message))
            }
            Event::Work { machine, run, work } if self.machines[machine].incarnation == run => {
                self.run(machine, work)
            }
            Event::Client => {
                let gap = self.rng.u64(1..=self.plan.call_gap_max);
                self.agenda.after(gap, Event::Client);
                if self.loaded {
                    self.call_at_random();
                }
                Ok(())
            }
            Event::Init(cluster_id) => {
                self.repeat_init(cluster_id);
                Ok(())
            }
            Event::Fault(fault) => self.inflict(fault),
            Event::Boot(_) | Event::PeerMessage { .. } | Event::Work { .. } => Ok(()),
        }
    }

    pub fn see(&mut self, machine: usize, sight: CoverageMark) {
        self.coverage.count(sight);
        self.sights.push((machine, sight));
    }

    pub fn replica(&self, machine: usize) -> Option<&Replica> {
        Some(self.machines[machine].process.as_ref()?.core.replica())
    }

    /// The machine that leads the highest term.
    pub fn leader(&self) -> Option<usize> {
        let led =
            |machine| Some((self.replica(machine).filter(|it| it.is_leader())?.term(), machine));
        (0..self.machines.len()).filter_map(led).max().map(|(_, machine)| machine)
    }

    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.cut_until[from][to] > self.now()
    }

    pub fn send(&mut self, from: usize, to: usize, mut message: PeerMessage) -> Checked {
        let lost = self.is_cut(from, to)
            || self.rng.u32(..1000) < self.latency.lost_per_mille
            || self.connection_cut.is_some_and(|cut| cut.loses(to, &message, self.now()))
            || self.censor.as_ref().is_some_and(|censor| censor(from, to, &message));
        if lost {
            return Ok(());
        }
        if self.rng.u8(..8) == 0 {
            let mut bytes = BytesMut::new();
            message.encode(&mut bytes);
            bytes.hash(&mut self.fingerprint);
            message = PeerMessage::decode(bytes.freeze()).map_err(crash)?;
        }
        let sent = self.now();
        if matches!(message, PeerMessage::Replica(_))
            && self.rng.u32(..1000) < self.latency.repeated_per_mille
        {
            let delay = self.rng.u64(..=self.latency.network.stall_max);
            self.agenda
                .after(delay, Event::PeerMessage { from, to, sent, message: message.clone() });
        }
        let delay = self.latency.network.draw(&mut self.rng);
        self.agenda.after(delay, Event::PeerMessage { from, to, sent, message });
        Ok(())
    }

    /// Asks any initial member, and again soon, until the cluster has committed its first entry.
    fn repeat_init(&mut self, cluster_id: u64) {
        if self.history.last_committed().index.0 == 0 {
            let (machine, gap) =
                (self.rng.usize(..self.plan.initial_members), self.rng.u64(1..2 * TICK));
            self.call(machine, Operation::Init(cluster_id));
            self.agenda.after(gap, Event::Init(cluster_id));
        }
    }

    /// Clients come in bursts, and favour whoever takes itself for the leader.
    fn call_at_random(&mut self) {
        let burst = if self.rng.u8(..16) == 0 { self.rng.usize(2..10) } else { 1 };
        for _ in 0..burst {
            let (first, second) = (self.any_machine(), self.any_machine());
            let leads = self.replica(second).is_some_and(Replica::is_leader);
            let ask = RequestKind::draw(&mut self.rng);
            self.ask(if leads { second } else { first }, ask);
        }
    }

    pub fn any_machine(&mut self) -> usize {
        self.rng.usize(..self.machines.len())
    }

    pub fn ask(&mut self, machine: usize, ask: RequestKind) -> CallId {
        let request = ask.request(self.calls.all.len(), &self.plan, &mut self.rng);
        detail!("call {} to n{machine}: {ask:?}", self.calls.all.len());
        self.call(machine, Operation::Kv(Arc::new(request)))
    }

    pub fn call(&mut self, machine: usize, operation: Operation) -> CallId {
        let id = self.calls.begin(operation, self.now());
        let run = self.machines[machine].incarnation;
        self.agenda.after(0, Event::Work { machine, run, work: Work::Call(id) });
        id
    }

    /// A client gets its answer from the replica on that machine.
    pub fn answer(
        &mut self,
        machine: usize,
        replica: &Replica,
        id: CallId,
        answer: Answer,
    ) -> Checked {
        let answer = match (answer, &self.calls.all[id].operation) {
            (Ok(Reply::Encoded(reply, _)), Operation::Kv(request)) => {
                Ok(Reply::Kv(reply.decode(request).expect("a client can read the reply")))
            }
            (answer, _) => answer,
        };
        match &answer {
            Ok(Reply::Kv(it)) => {
                detail!("answers call {id} at {}", it.revision());
            }
            Ok(_) => detail!("answers call {id}"),
            Err(failure) => detail!("answers call {id}: {failure}"),
        }
        let call = &self.calls.all[id];
        if answer.is_ok() && matches!(call.operation, Operation::Kv(_)) {
            let Identity { disk, membership, .. } = replica.identity();
            let founder = membership.position.index.0 == 0 && membership.is_voter(*disk);
            let swapped_in =
                founder || self.history.ever_had(*disk, |it| it.role == Role::Voter || !it.promote);
            require!(swapped_in, OldDisk, "n{machine} answered call {id} before it was swapped in");
        }
        if answer.is_ok() && call.is_linearizable() {
            let spoke = |other: &usize| *other == machine || self.heard_at[*other] >= call.began;
            let spoken = (0..self.machines.len()).filter(spoke).count();
            let needed = self.history.memberships().iter().map(Membership::majority).min();
            require!(Some(spoken) >= needed, Majority, "n{machine} answered call {id} on its own");
            self.served_at[machine] = self.served_at[machine].max(call.began);
        }
        let sight = self.calls.check_answer(id, answer, &self.history)?;
        self.see(machine, sight);
        Ok(())
    }
}
