//! The old region, the standbys, their links, and a standby's change into a voter.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::BytesMut;
use tidemark_core::archive::Claim;
use tidemark_core::promotion::Candidacy;
use tidemark_core::standby::{
    Disk, Feed, Hello, Input, LinkId, Message, NOT_CAUGHT_UP, NOT_SERVING, Offer, Output, Signal,
    Standing, Step, check_addressee, weight,
};
use tidemark_core::{Allowance, Answer, Failure, NewCall, Operation, Reply};
use tidemark_kv::{MemoryState, View};
use tidemark_log::{Entry, Index, Meta, Mode, Position};
use tidemark_replica::{Change, ClusterVersion, DiskId, Identity, Membership};

use super::clusters::{Archive, Cluster, NODES, OLD, STANDBYS};
use super::commands::{Command, Request};
use crate::tests::standby::host::{Caller, Host};

pub const STEP_MILLIS: u64 = 50;

pub type Checked = Result<(), String>;

/// How the old members answer a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Region {
    Up,
    /// They serve, and do not admit it.
    Refusing,
    /// One is left, without a leader.
    Survivor,
    Off,
    /// They are off, and a dial gets no answer.
    Silent,
}

pub struct Node {
    pub host: Host,
    pub is_up: bool,
    /// What its file has.
    pub saved: Candidacy,
    /// The cluster whose identity its log has.
    pub seat: Option<u64>,
    /// Until then, it reaches no old member.
    pub cut_until: u64,
    /// How far its clock is ahead.
    pub skew: u64,
    wants_snapshot: bool,
    wants_save: bool,
}

struct Link {
    standby: usize,
    source: usize,
    id: LinkId,
    to_source: Vec<Message>,
    feed: Feed,
    told_at: Option<u64>,
}

pub struct World {
    pub rng: fastrand::Rng,
    pub now: u64,
    pub region: Region,
    /// When that last changed.
    pub region_since: u64,
    pub clusters: BTreeMap<u64, Cluster>,
    pub archive: Option<Archive>,
    pub nodes: Vec<Node>,
    links: BTreeMap<u64, Link>,
    links_made: u64,
    pub commands: Vec<Command>,
    pub requests: BTreeMap<usize, Request>,
    pub requests_made: usize,
    /// One order in so many is delayed by seconds, is repeated, or finds the archive silent. With zero, none is.
    pub mishaps: u32,
    /// Whether a source's later standings wait behind a large message.
    pub is_narrow: bool,
}

/// Sends a message through its encoding.
fn carried(message: Message) -> Message {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes);
    Message::decode(bytes.freeze()).unwrap()
}

pub fn new_call(client: Caller, operation: Operation) -> Input<Caller> {
    let allowance = Allowance::default();
    Input::Call(NewCall { client, connection: 0, operation, allowance, timeout_ticks: 100 })
}

impl World {
    /// Each standby lists the old members, and then the standbys. With some seeds, the last lists only the standbys.
    pub fn new(seed: u64, has_archive: bool) -> Self {
        let node = |number: usize| {
            let mut host = Host::default();
            let is_chained = number == STANDBYS - 1 && seed % 5 == 4;
            host.sources = (STANDBYS..NODES).filter(|_| !is_chained).chain(0..STANDBYS).collect();
            Node {
                host,
                is_up: false,
                saved: Candidacy::new(DiskId(number as u64 + 1)),
                seat: None,
                cut_until: 0,
                skew: 0,
                wants_snapshot: false,
                wants_save: false,
            }
        };
        let mut world = Self {
            rng: fastrand::Rng::with_seed(seed),
            now: 10_000,
            region: Region::Up,
            region_since: 0,
            clusters: [(OLD, Cluster::old())].into(),
            archive: has_archive.then(Archive::new),
            nodes: (0..STANDBYS).map(node).collect(),
            links: BTreeMap::new(),
            links_made: 0,
            commands: Vec::new(),
            requests: BTreeMap::new(),
            requests_made: 0,
            mishaps: 0,
            is_narrow: false,
        };
        (0..STANDBYS).for_each(|it| world.start(it));
        world
    }

    pub fn old(&mut self) -> &mut Cluster {
        self.clusters.get_mut(&OLD).expect("it stays on record")
    }

    pub fn set_region(&mut self, region: Region) {
        (self.region, self.region_since) = (region, self.now);
    }

    /// The successor that has served, if one has.
    pub fn winner(&self) -> Option<&Cluster> {
        self.clusters.iter().find(|(id, it)| **id != OLD && it.has_served).map(|it| it.1)
    }

    /// A forced successor that serves halts the old cluster.
    pub fn old_serves(&self) -> bool {
        let is_replaced = self.clusters[&OLD].has_ended() || self.winner().is_some();
        matches!(self.region, Region::Up | Region::Refusing) && !is_replaced
    }

    pub fn serves(&self, id: u64) -> bool {
        let seated = self.nodes.iter().filter(|it| it.is_up && it.seat == Some(id)).count();
        if id == OLD {
            self.old_serves()
        } else {
            2 * seated > self.clusters[&id].membership.members.len()
        }
    }

    pub fn sell(&mut self) {
        let serving: Vec<u64> = self
            .clusters
            .keys()
            .copied()
            .filter(|it| self.serves(*it) && self.clusters[it].has_served)
            .collect();
        for id in serving {
            self.clusters.get_mut(&id).unwrap().write();
        }
    }

    pub fn archive_old(&mut self) {
        if self.old_serves() || self.winner().is_none() && self.region == Region::Up {
            let old = &self.clusters[&OLD];
            self.archive.iter_mut().for_each(|it| it.catch_up(old));
        }
    }

    pub fn trim_logs(&mut self) {
        for cluster in self.clusters.values_mut().filter(|it| it.has_served) {
            cluster.base = cluster.last();
        }
    }

    pub fn start(&mut self, number: usize) {
        let node = &mut self.nodes[number];
        if !std::mem::replace(&mut node.is_up, true) && node.seat.is_none() {
            // It has no file before its first pledge.
            if node.saved.ballot() == 0 {
                node.saved = Candidacy::new(DiskId::random(&mut self.rng));
            }
            node.host.start(number, self.rng.u64(..));
            node.host.core.as_mut().unwrap().resume_candidacy(node.saved.clone());
            node.host.tell(Input::Clock(Duration::from_millis(self.now)));
        }
    }

    pub fn crash(&mut self, number: usize, loses_power: bool) {
        let node = &mut self.nodes[number];
        node.host.crash(loses_power);
        (node.is_up, node.wants_snapshot, node.wants_save) = (false, false, false);
        self.fail_requests_at(number);
        let ends = |_: &u64, it: &mut Link| it.standby == number || it.source == number;
        for (_, link) in self.links.extract_if(.., ends).collect::<Vec<_>>() {
            self.lose(&link);
        }
    }

    fn lose(&mut self, link: &Link) {
        let host = &mut self.nodes[link.standby].host;
        if host.core.is_some() {
            host.tell(Input::LinkLost(link.id, "reset".to_owned()));
        }
    }

    pub fn step(&mut self) -> Checked {
        self.now += STEP_MILLIS;
        for node in self.nodes.iter_mut().filter(|it| it.host.core.is_some()) {
            node.host.tell(Input::Clock(Duration::from_millis(self.now)));
        }
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.carry(link)?;
        }
        self.run_commands()?;
        for number in 0..STANDBYS {
            if self.nodes[number].host.core.is_some() {
                self.run_standby(number)?;
            }
        }
        let is_new = |(id, it): &(&u64, &Cluster)| !it.has_served && self.serves(**id);
        self.clusters
            .iter()
            .find(is_new)
            .map(|it| *it.0)
            .map_or(Ok(()), |id| self.begin_to_serve(id))
    }

    fn begin_to_serve(&mut self, id: u64) -> Checked {
        if self.winner().is_some() {
            return Err("two successors serve".to_owned());
        }
        let (old_last, new) = (self.old().last(), self.clusters.get_mut(&id).unwrap());
        new.has_served = true;
        if new.membership.continues().is_some() {
            if new.last() != old_last {
                return Err("a planned successor lacks a write".to_owned());
            }
            new.commit_membership();
        }
        new.write();
        if let Some(archive) = &mut self.archive {
            let claimed = archive.manifest.claimed_by(&Claim::of(&new.membership).unwrap(), 0);
            archive.manifest = claimed.ok_or("the successor has no right to the archive")?;
        }
        Ok(())
    }

    /// The cluster of which a node is a member.
    fn cluster_of(&self, node: usize) -> Option<u64> {
        self.nodes.get(node).map_or(Some(OLD), |it| it.seat)
    }

    /// What a node says of itself and offers, or why it refuses. There is neither if it does not run.
    pub fn offer_of(&self, node: usize) -> Option<Result<(Standing, Offer), &'static str>> {
        let hello = Hello { program_version: ClusterVersion::NEWEST.0, name: String::new() };
        let is_up = match (self.nodes.get(node), self.region) {
            (Some(it), _) => it.is_up,
            (None, Region::Survivor) => node == STANDBYS,
            (None, region) => matches!(region, Region::Up | Region::Refusing),
        };
        is_up.then_some(())?;
        let (mut standing, base, through) = if let Some(id) = self.cluster_of(node) {
            let cluster = &self.clusters[&id];
            let may_be_given_up = !cluster.has_served && cluster.membership.continues().is_none();
            if may_be_given_up || id == OLD && self.winner().is_some() && !cluster.has_ended() {
                return Some(Err(NOT_SERVING));
            } else if id == OLD && self.region == Region::Refusing {
                return Some(Err("it is not admitted"));
            }
            let is_ready = self.serves(id) && cluster.has_served;
            let standing = Standing::of(&cluster.membership, &hello);
            let standing = Standing { leader: is_ready.then_some(1), is_ready, ..standing };
            (standing, cluster.base, cluster.last().index)
        } else {
            let host = &self.nodes[node].host;
            let core = host.core.as_ref().expect("it runs");
            let (Ok(limit), status) = (core.watch_limit(), core.status()) else {
                return Some(Err(NOT_SERVING));
            };
            if status.leader.is_some() && !core.has_caught_up() {
                return Some(Err(NOT_CAUGHT_UP));
            }
            let standing = Standing {
                route: status.standby.unwrap().route,
                leader: status.leader,
                is_ready: status.ready,
                ..Standing::of(core.membership(), &hello)
            };
            (standing, host.log.base, limit.position().index)
        };
        standing.route.push(node.to_string());
        (standing.base, standing.through) = (base.index, through);
        Some(Ok((standing, Offer::new(base, through, through, Mode::Strict))))
    }

    fn entry_of(&self, node: usize, index: Index) -> Entry {
        let entry = match self.cluster_of(node) {
            Some(id) => self.clusters[&id].log.get(&index),
            None => self.nodes[node].host.log.get(index),
        };
        entry.expect("it is within the offer").clone()
    }

    fn state_of(&self, node: usize) -> &MemoryState {
        self.cluster_of(node)
            .map_or_else(|| &self.nodes[node].host.state, |it| &self.clusters[&it].state)
    }

    fn reply(&mut self, link: u64, message: impl Into<Message>) {
        if let Some(Link { standby, id, .. }) = self.links.get(&link) {
            self.nodes[*standby].host.tell(Input::Message(*id, carried(message.into())));
        }
    }

    /// Delivers what has been sent on a link, and runs its feed.
    fn carry(&mut self, number: u64) -> Checked {
        let Link { standby, source, told_at, .. } = self.links[&number];
        if source >= STANDBYS && self.region == Region::Silent || self.rng.u8(..4) == 0 {
            return Ok(());
        }
        let is_cut = source >= STANDBYS && self.now < self.nodes[standby].cut_until;
        let (standing, offer) = match self.offer_of(source).filter(|_| !is_cut) {
            Some(Ok(offered)) => offered,
            refusal => {
                if let Some(Err(why)) = refusal {
                    self.reply(number, Signal::Refused(why.to_owned()));
                }
                let link = self.links.remove(&number).unwrap();
                self.lose(&link);
                return Ok(());
            }
        };
        if told_at.is_none_or(|it| it + 500 <= self.now) {
            self.links.get_mut(&number).unwrap().told_at = Some(self.now);
            if told_at.is_none() || !self.is_narrow {
                self.reply(number, Signal::Standing(standing.clone()));
            } else {
                let id = self.links[&number].id;
                self.nodes[standby].host.tell(Input::Arriving(id));
            }
        }
        let link = self.links.get_mut(&number).unwrap();
        let (mut feed, arrived) =
            (std::mem::take(&mut link.feed), std::mem::take(&mut link.to_source));
        for message in arrived {
            match message {
                Message::Signal(Signal::Follow(after)) => feed.follow(after),
                Message::Signal(Signal::Room(weight)) => feed.add_room(weight),
                Message::Signal(Signal::Ask { id, .. }) => {
                    let last = self.clusters[&standing.cluster_id].last().index;
                    let found = standing.leader.map(|_| (last, Duration::ZERO));
                    self.reply(number, Signal::ReadIndex { id, found });
                }
                Message::Call { id, addressee, attempt: Some((operation, _)) } => {
                    let caller = Caller::Standby { link: number, id, asked_at: None };
                    match check_addressee(addressee, Some(standing.cluster_id)) {
                        Ok(()) => self.take_call(source, caller, operation)?,
                        Err(failure) => self.answer(caller, Err(failure)),
                    }
                }
                other => return Err(format!("a standby has sent {other:?}")),
            }
        }
        match feed.next_step(offer) {
            None => {}
            Some(Step::Send(signal)) => self.reply(number, signal),
            Some(Step::Meet(index)) => self.reply(number, feed.meet(&self.entry_of(source, index))),
            Some(Step::Read(range)) => {
                let indexes = (range.start().0..=range.end().0).take(self.rng.usize(1..8));
                let entries: Vec<_> = indexes.map(|it| self.entry_of(source, Index(it))).collect();
                feed.note_sent(entries.last().unwrap().index, weight(&entries));
                self.reply(number, Message::Entries(entries));
            }
        }
        self.links.get_mut(&number).unwrap().feed = feed;
        Ok(())
    }

    /// No command here sets out to replace a successor.
    fn take_call(&mut self, node: usize, caller: Caller, operation: Operation) -> Checked {
        let Some(cluster) = self.cluster_of(node) else {
            self.nodes[node].host.tell(new_call(caller, operation));
            return Ok(());
        };
        let Operation::Change(Change::HandOver { successor, .. }) = operation else {
            unreachable!("nobody makes another call")
        };
        if cluster != OLD {
            return Err("a successor is told to hand over".to_owned());
        }
        let answer = if self.old_serves() {
            self.old().membership.succession.successor = Some(successor);
            self.old().commit_membership();
            Ok(Reply::Members(self.old().membership.clone().into()))
        } else {
            Err(Failure::Unavailable("there is no leader".to_owned()))
        };
        self.answer(caller, answer);
        Ok(())
    }

    fn answer(&mut self, caller: Caller, answer: Answer) {
        match caller {
            Caller::Standby { link, id, .. } => self.reply(link, Message::Answer { id, answer }),
            Caller::Client(request) => self.note_handed_over(request, answer.map(drop)),
        }
    }

    fn run_standby(&mut self, number: usize) -> Checked {
        let (node, rng) = (&mut self.nodes[number], &mut self.rng);
        node.host.tell(Input::Tick(Disk { retain_bytes: 2000, ..Disk::default() }));
        if rng.bool() {
            node.host.write_log(rng.bool());
        }
        if rng.bool() {
            node.host.apply();
        }
        if node.wants_snapshot && rng.bool() || rng.u8(..100) == 0 {
            node.host.write_log(true);
            node.host.take_snapshot();
            node.wants_snapshot = false;
        }
        if rng.bool() && std::mem::take(&mut node.wants_save) {
            node.saved = node.host.core.as_ref().unwrap().candidacy().clone();
            node.host.tell(Input::CandidacySaved);
        }
        if let Some((_, source, at_least)) = node.host.fetch.take_if(|it| it.0 <= self.now) {
            let is_offered = self.offer_of(source).is_some_and(|it| it.is_ok());
            let state = is_offered.then(|| self.state_of(source).clone());
            let state = state.filter(|it| it.applied().index >= at_least);
            let outcome = state.as_ref().map(|it| (it.applied(), Box::default()));
            self.nodes[number].host.fetched = state;
            self.nodes[number]
                .host
                .tell(Input::Fetched(outcome.ok_or_else(|| "refused".to_owned())));
        }
        let (core, mut outputs) = (self.nodes[number].host.core.as_mut().unwrap(), Vec::new());
        core.poll(&mut outputs);
        for (caller, answer) in core.drain_answers().collect::<Vec<_>>() {
            self.answer(caller, answer);
        }
        for output in outputs {
            if let Output::TakeSeat(meta) = output {
                return self.take_seat(number, &meta);
            }
            self.perform(number, output);
        }
        Ok(())
    }

    fn perform(&mut self, standby: usize, output: Output) {
        let node = &mut self.nodes[standby];
        let host = &mut node.host;
        let number_of =
            |source| host.core.as_ref().unwrap().source_address(source).parse().unwrap();
        let is_it = |it: &Link, id| (it.standby, it.id) == (standby, id);
        match output {
            Output::Dial { link: id, source } => {
                let (source, feed) = (number_of(source), Feed::default());
                let link = Link { standby, source, id, to_source: Vec::new(), feed, told_at: None };
                self.links_made += 1;
                self.links.insert(self.links_made, link);
            }
            Output::Send(id, message) => {
                if let Some(link) = self.links.values_mut().find(|it| is_it(it, id)) {
                    link.to_source.push(carried(message));
                }
            }
            Output::HangUp(id) => self.links.retain(|_, it| !is_it(it, id)),
            Output::Log(op) => host.ops.push_back(op),
            Output::Apply { through, .. } => host.apply_through = through,
            Output::Fetch { source, at_least, .. } => {
                host.fetch = Some((self.now + self.rng.u64(..300), number_of(source), at_least));
            }
            Output::Install { position, hash } => {
                host.anchor = hash.map(|it| (position, it));
                host.install();
            }
            Output::Discard => {}
            Output::Snapshot => node.wants_snapshot = true,
            Output::SaveCandidacy => node.wants_save = true,
            Output::Read(_) | Output::TakeSeat(_) => unreachable!("nobody reads"),
        }
    }

    /// The disk must hold its successor's history, and belong to that cluster even if it loses its log.
    fn take_seat(&mut self, number: usize, meta: &Meta) -> Checked {
        let membership = Identity::decode(&meta.host).unwrap().membership;
        let (id, first) = (membership.cluster_id().unwrap(), membership.seeded.unwrap());
        self.crash(number, true);
        let (node, old) = (&self.nodes[number], &self.clusters[&OLD]);
        let (state, joined) =
            (&node.host.state, node.saved.begun().map(|it| it.successor.cluster_id));
        let stored = Membership::decode(&state.membership().unwrap().payload).unwrap();
        let is_planned = membership.continues().is_some();
        if joined != Some(id)
            || is_planned && stored.in_force(state.applied().index, joined).cluster_id() != joined
        {
            return Err(format!("without its log, disk {number} would not be its successor's"));
        }
        let new = old.successor(membership, state, meta.term);
        let cluster = self.clusters.entry(id).or_insert(new);
        let has = |it: Position| {
            it == first.seed_last || cluster.has_served && it.index >= first.first_index
        };
        if cluster.membership.seeded != Some(first) || !has(state.applied()) {
            return Err(format!("voter {number} begins with another history"));
        }
        (self.nodes[number].seat, self.nodes[number].is_up) = (Some(id), true);
        Ok(())
    }
}
