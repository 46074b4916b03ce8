//! Standbys and members, the links between them, and the checks of what clients are told.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tidemark_core::standby::{
    Disk, Feed, Input, LinkId, Message, Offer, Output, Signal, Standing, Step, weight,
};
use tidemark_core::{Allowance, Answer, Failure, NewCall, Operation, Reply};
use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::auth::Principal;
use tidemark_kv::testing::put;
use tidemark_kv::{Cost, EncodedResponse, Request, View, read};
use tidemark_log::{Entry, Index, Mode, Position};

use super::cluster::{CLUSTER_ID, Cluster};
use super::host::{Caller, Host, STALENESS_MILLIS};

pub const STEP_MILLIS: u64 = 5;
const TICK_MILLIS: u64 = 25;
pub const STANDBYS: usize = 4;
pub const MEMBERS: usize = 3;
pub const NODES: usize = STANDBYS + MEMBERS;

pub type Checked = Result<(), String>;

#[derive(Clone, Copy, Default)]
pub struct Member {
    pub is_down: bool,
    /// A rehearsal of the same lineage answers in its place.
    pub is_rehearsal: bool,
    pub base: usize,
    pub committed: usize,
}

pub struct Link {
    pub standby: usize,
    pub source: usize,
    id: LinkId,
    /// The messages on their way to the source and from it, each with its time of arrival.
    queues: [VecDeque<(u64, Bytes)>; 2],
    feed: Feed,
    pub is_followed: bool,
    told_at: Option<u64>,
}

struct Call {
    request: Request,
    /// The least revision that it may show.
    floor: Index,
    rollbacks: usize,
}

pub struct World {
    pub rng: fastrand::Rng,
    pub now: u64,
    pub cluster: Cluster,
    pub members: [Member; MEMBERS],
    pub hosts: [Host; STANDBYS],
    pub links: BTreeMap<u64, Link>,
    links_made: u64,
    /// Until then, nothing gets from one node to the other.
    pub cut_until: [[u64; NODES]; NODES],
    /// The last read index that each node has found for a standby, and when it began to.
    pub read_indexes: [Option<(u64, Index)>; NODES],
    calls: Vec<Call>,
    /// The values of the puts that were said not to be applied.
    refused: BTreeSet<Bytes>,
    /// How often each kind of event has happened.
    pub reached: BTreeMap<&'static str, usize>,
}

fn get(key: Bytes, serializable: bool) -> Request {
    Request::Range(RangeRequest { key, serializable, ..RangeRequest::default() })
        .by(Principal::operator())
}

impl World {
    /// Each standby lists all standbys, and then the members.
    pub fn new(seed: u64, mode: Mode) -> Self {
        let host = |number: usize| {
            let mut host = Host::default();
            host.sources = (0..NODES).collect();
            host.start(number, seed + number as u64);
            host
        };
        Self {
            rng: fastrand::Rng::with_seed(seed),
            now: 10_000,
            cluster: Cluster::new(mode),
            members: [Member { committed: 1, ..Member::default() }; MEMBERS],
            hosts: std::array::from_fn(host),
            links: BTreeMap::new(),
            links_made: 0,
            cut_until: Default::default(),
            read_indexes: Default::default(),
            calls: Vec::new(),
            refused: BTreeSet::new(),
            reached: BTreeMap::new(),
        }
    }

    fn reach(&mut self, what: &'static str) {
        *self.reached.entry(what).or_default() += 1;
    }

    /// Ends the links from and to a node.
    pub fn hang_up(&mut self, node: usize) {
        self.read_indexes[node] = None;
        let ends = |_: &u64, it: &mut Link| it.standby == node || it.source == node;
        for (_, link) in self.links.extract_if(.., ends).collect::<Vec<_>>() {
            if self.hosts[link.standby].core.is_some() {
                self.hosts[link.standby].tell(Input::LinkLost(link.id, "reset".to_owned()));
            }
        }
    }

    fn new_put(&mut self) -> Request {
        let (key, value) = (format!("{}", self.rng.u8(..3)), format!("{}", self.rng.u64(..)));
        put(key, value).by(Principal::operator())
    }

    pub fn write_at_a_member(&mut self) -> Checked {
        let request = self.new_put();
        self.cluster.run(&request, self.now).map(drop)
    }

    pub fn call_a_standby(&mut self) {
        let number = self.rng.usize(..STANDBYS);
        let (kind, key) = (self.rng.u8(..5), Bytes::from(format!("{}", self.rng.u8(..3))));
        let request = if kind == 0 { self.new_put() } else { get(key, kind > 2) };
        let host = &mut self.hosts[number];
        let floor = if request.is_serializable() && !host.state.policy().is_on() {
            host.shown.max(self.cluster.last_at(self.now - STALENESS_MILLIS - 1))
        } else {
            Index(self.cluster.last() as u64)
        };
        if host.core.is_some() {
            host.tell(new_call(Caller::Client(self.calls.len()), Operation::of(request.clone())));
            self.calls.push(Call { request, floor, rollbacks: self.cluster.rollbacks });
        }
    }

    pub fn step(&mut self) -> Checked {
        self.now += STEP_MILLIS;
        let last = self.cluster.last();
        for member in self.members.iter_mut().filter(|_| self.rng.bool()) {
            member.committed = last;
        }
        for host in self.hosts.iter_mut().filter(|it| it.core.is_some()) {
            host.tell(Input::Clock(Duration::from_millis(self.now)));
        }
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.carry(link)?;
        }
        for number in 0..STANDBYS {
            if self.hosts[number].core.is_some() {
                self.run_standby(number)?;
            }
        }
        Ok(())
    }

    fn send(&mut self, link: u64, is_from_source: bool, message: impl Into<Message>) {
        let Some(link) = self.links.get_mut(&link) else { return };
        let (queue, mut bytes) = (&mut link.queues[usize::from(is_from_source)], BytesMut::new());
        message.into().encode(&mut bytes);
        queue.push_back((self.now + self.rng.u64(..30), bytes.freeze()));
    }

    fn take(&mut self, number: u64, is_from_source: bool) -> Option<Message> {
        let link = self.links.get_mut(&number)?;
        let ends = [link.standby, link.source];
        let [from, to] = [is_from_source, !is_from_source].map(|it| ends[usize::from(it)]);
        let arrives = |it: &mut (u64, Bytes)| it.0.max(self.cut_until[from][to]) <= self.now;
        let (_, bytes) = link.queues[usize::from(is_from_source)].pop_front_if(arrives)?;
        Some(Message::decode(bytes).unwrap())
    }

    /// What a node says of itself and offers, unless it refuses standbys.
    fn offer_of(&self, node: usize) -> Option<(Standing, Offer)> {
        let (cluster, mode) = (&self.cluster, self.cluster.mode);
        let mut standing =
            Standing { cluster_id: CLUSTER_ID, root: CLUSTER_ID, mode, ..Standing::default() };
        let offer = if let Some(host) = self.hosts.get(node) {
            let (core, limit) =
                host.core.as_ref().and_then(|it| Some((it, it.watch_limit().ok()?)))?;
            let status = core.status();
            standing.route = status.standby.unwrap().route;
            standing.is_ready = status.ready;
            standing.leader = status.leader.filter(|_| core.has_caught_up());
            Offer::new(host.log.base, limit.position().index, Index(status.tidemark_index), mode)
        } else {
            let member = Some(self.members[node - STANDBYS]).filter(|it| !it.is_down)?;
            (standing.leader, standing.is_ready) = (Some(1), true);
            standing.is_leader = node == STANDBYS;
            let (committed, tidemark) = (member.committed as u64, cluster.tidemark as u64);
            if member.is_rehearsal {
                let base = Position { index: Index(1 << 40), ..Position::default() };
                standing.cluster_id = CLUSTER_ID + 1;
                Offer::new(base, base.index, base.index, mode)
            } else {
                Offer::new(cluster.position(member.base), Index(committed), Index(tidemark), mode)
            }
        };
        standing.route.push(node.to_string());
        Some((Standing { base: offer.base(), through: offer.through(), ..standing }, offer))
    }

    fn entry_of(&self, node: usize, index: Index) -> Entry {
        let entry = match self.hosts.get(node) {
            Some(host) => host.log.get(index),
            None => self.cluster.log().get(index.0 as usize - 1),
        };
        entry.expect("it is within the offer").clone()
    }

    /// Delivers what has arrived on a link, and runs its feed.
    fn carry(&mut self, number: u64) -> Checked {
        let Link { standby, source, id, told_at, .. } = self.links[&number];
        while let Some(message) = self.take(number, true) {
            self.hosts[standby].tell(Input::Message(id, message));
        }
        let Some((standing, offer)) = self.offer_of(source) else {
            self.send(number, true, Signal::Refused("it is not serving".to_owned()));
            self.links.get_mut(&number).unwrap().queues[0].clear();
            return Ok(());
        };
        if told_at.is_none_or(|it| it + 500 <= self.now) {
            self.links.get_mut(&number).unwrap().told_at = Some(self.now);
            self.send(number, true, Signal::Standing(standing));
        }
        while let Some(message) = self.take(number, false) {
            self.serve(number, source, message)?;
        }
        let mut feed = std::mem::take(&mut self.links.get_mut(&number).unwrap().feed);
        match feed.next_step(offer) {
            None => {}
            Some(Step::Send(signal)) => self.send(number, true, signal),
            Some(Step::Meet(index)) => {
                self.send(number, true, feed.meet(&self.entry_of(source, index)));
            }
            Some(Step::Read(range)) => {
                let indexes = (range.start().0..=range.end().0).take(self.rng.usize(1..20));
                let entries: Vec<_> = indexes.map(|it| self.entry_of(source, Index(it))).collect();
                feed.note_sent(entries.last().unwrap().index, weight(&entries));
                self.send(number, true, Message::Entries(entries));
            }
        }
        self.links.get_mut(&number).unwrap().feed = feed;
        Ok(())
    }

    fn serve(&mut self, link: u64, source: usize, message: Message) -> Checked {
        let end = self.links.get_mut(&link).unwrap();
        let (id, operation, asked_at) = match message {
            Message::Signal(Signal::Follow(after)) => {
                end.is_followed = true;
                end.feed.follow(after);
                return Ok(());
            }
            Message::Signal(Signal::Room(weight)) => {
                end.feed.add_room(weight);
                return Ok(());
            }
            Message::Signal(Signal::Ask { id, age_max }) => {
                let known = self.read_indexes[source];
                let found = known.map(|(at, index)| (index, Duration::from_millis(self.now - at)));
                if found.is_some_and(|it| it.1 < age_max) {
                    self.send(link, true, Signal::ReadIndex { id, found });
                    return Ok(());
                }
                (id, Operation::Kv(get("0".into(), false).into()), Some(self.now))
            }
            Message::Call { id, attempt: Some((operation, _)), .. } => (id, operation, None),
            other => return Err(format!("a standby has sent {other:?}")),
        };
        let caller = Caller::Standby { link, id, asked_at };
        if let Some(host) = self.hosts.get_mut(source) {
            host.tell(new_call(caller, operation));
            self.reach("a call along a chain");
            return Ok(());
        }
        let Operation::Kv(request) = operation else { unreachable!("no client makes another") };
        if matches!(request.body(), Request::Put(it) if self.refused.contains(&it.value)) {
            return Err("a write was made after its client was told that it was not".to_owned());
        }
        let answer = self.cluster.run(&request, self.now)?;
        self.answer(source, caller, answer)
    }

    fn answer(&mut self, node: usize, caller: Caller, answer: Answer) -> Checked {
        match caller {
            Caller::Standby { link, id, asked_at: None } => {
                self.send(link, true, Message::Answer { id, answer });
            }
            Caller::Standby { link, id, asked_at: Some(at) } => {
                let index = answer.ok().and_then(|it| it.revision());
                self.read_indexes[node] = self.read_indexes[node].max(index.map(|it| (at, it)));
                let found = index.map(|it| (it, Duration::ZERO));
                self.send(link, true, Signal::ReadIndex { id, found });
            }
            Caller::Client(call) => return self.check(node, call, answer),
        }
        Ok(())
    }

    fn check(&mut self, standby: usize, call: usize, answer: Answer) -> Checked {
        let Call { request, floor, rollbacks } = &self.calls[call];
        let reply = match (answer, request.body()) {
            (Ok(Reply::Encoded(reply, _)), _) => reply,
            (Err(Failure::OutcomeUnknown(_)), _) => {
                self.reach("an unknown outcome");
                return Ok(());
            }
            (_, Request::Put(put)) if self.cluster.evaluated.contains(&put.value) => {
                return Err("a write that was made is said not to be applied".to_owned());
            }
            (_, Request::Put(put)) => {
                self.refused.extend([put.value.clone()]);
                return Ok(());
            }
            _ => return Ok(()),
        };
        let revision = Index(reply.revision.cast_unsigned());
        self.hosts[standby].shown = self.hosts[standby].shown.max(revision);
        let may_precede_rollback =
            *rollbacks != self.cluster.rollbacks || (*rollbacks > 0 && request.is_serializable());
        if !request.is_read_only() || may_precede_rollback {
            return Ok(());
        }
        if revision < *floor {
            return Err(format!("{request:?} shows revision {revision}, and not {floor} or later"));
        }
        let state = self.cluster.states.get(revision.0 as usize);
        let right = state.map(|it| EncodedResponse::new(&read(&it.0, request).unwrap()));
        if right.is_none_or(|it| it.body.concat() != reply.body.concat()) {
            return Err(format!("{request:?} shows what the cluster did not have at {revision}"));
        }
        let is_old = (revision.0 as usize) < self.cluster.last();
        self.reach(if request.is_serializable() && is_old { "a stale read" } else { "a read" });
        Ok(())
    }

    fn run_standby(&mut self, number: usize) -> Checked {
        let (host, rng) = (&mut self.hosts[number], &mut self.rng);
        if self.now.is_multiple_of(TICK_MILLIS) {
            let retain_bytes = [20, 2000][number % 2];
            host.tell(Input::Tick(Disk { retain_bytes, ..Disk::default() }));
        }
        let writes = if host.has_slow_disk { self.now.is_multiple_of(750) } else { rng.bool() };
        if writes {
            host.write_log(rng.u8(..8) == 0);
        }
        if rng.bool() {
            host.apply();
        }
        if rng.u8(..40) == 0 {
            host.take_snapshot();
        }
        if let Some((_, source, at_least)) = host.fetch.take_if(|it| it.0 <= self.now) {
            let state = match self.hosts.get(source) {
                Some(donor) => donor.state.clone(),
                None => self.cluster.states[self.members[source - STANDBYS].committed].0.clone(),
            };
            let is_given = self.offer_of(source).is_some() && state.applied().index >= at_least;
            let outcome = is_given.then(|| (state.applied(), Box::default()));
            self.hosts[number].fetched = Some(state);
            self.hosts[number].tell(Input::Fetched(outcome.ok_or_else(|| "refused".to_owned())));
        }
        let (core, mut outputs) = (self.hosts[number].core.as_mut().unwrap(), Vec::new());
        core.poll(&mut outputs);
        for (caller, answer) in core.drain_answers().collect::<Vec<_>>() {
            self.answer(number, caller, answer)?;
        }
        for output in outputs {
            self.perform(number, output)?;
        }
        let applied = self.hosts[number].state.progress();
        let state = self.cluster.states.get(applied.position.index.0 as usize);
        if self.cluster.rollbacks == 0 && state.is_none_or(|it| it.0.progress() != applied) {
            return Err(format!("standby {number} has a state that the cluster has lost"));
        }
        Ok(())
    }

    fn perform(&mut self, standby: usize, output: Output) -> Checked {
        let host = &mut self.hosts[standby];
        let find = |id| {
            let found = self.links.iter().find(|(_, it)| (it.standby, it.id) == (standby, id));
            found.map_or(0, |(number, _)| *number)
        };
        match output {
            Output::Dial { link: id, source } => {
                let (source, queues, feed) =
                    (host.sources[source], Default::default(), Feed::default());
                let link =
                    Link { standby, source, id, queues, feed, is_followed: false, told_at: None };
                self.links_made += 1;
                self.links.insert(self.links_made, link);
            }
            Output::Send(id, message) => self.send(find(id), false, message),
            Output::HangUp(id) => drop(self.links.remove(&find(id))),
            Output::Log(op) => host.ops.push_back(op),
            Output::Apply { through, .. } => host.apply_through = through,
            Output::Fetch { cluster_id, .. } if cluster_id != CLUSTER_ID => {
                return Err("a standby fetches another cluster's state".to_owned());
            }
            Output::Fetch { source, at_least, .. } => {
                host.fetch = Some((self.now + self.rng.u64(..500), host.sources[source], at_least));
                let is_first = host.state.applied().index.0 == 0;
                self.reach(if is_first { "a first fetch" } else { "a later fetch" });
            }
            Output::Install { position, hash } => {
                host.anchor = hash.map(|it| (position, it));
                host.install();
            }
            Output::Discard => self.reach("a state that is discarded"),
            Output::Snapshot | Output::SaveCandidacy | Output::TakeSeat(_) => {
                unreachable!("nobody is promoted")
            }
            Output::Read(read) => {
                let memory = host.core.as_ref().unwrap().reply_memory();
                let answer = read.run(&host.state, Cost::UNLIMITED, &memory, &|_| ());
                host.tell(Input::Served(read.origin, answer));
            }
        }
        Ok(())
    }
}

fn new_call(client: Caller, operation: Operation) -> Input<Caller> {
    let allowance = Allowance::default();
    Input::Call(NewCall { client, connection: 0, operation, allowance, timeout_ticks: 100 })
}
