//! A model of a cluster: one history, of which each member knows some part.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidemark_core::Answer;
use tidemark_kv::testing::Serial;
use tidemark_kv::{EncodedResponse, MemoryState, Request, Table, kind, link};
use tidemark_log::{Entry, Index, Mode, Position, Term};
use tidemark_replica::{ClusterConfig, ClusterVersion, Membership};

pub const CLUSTER_ID: u64 = 1;

pub struct Cluster {
    pub mode: Mode,
    serial: Serial,
    /// The state after each entry, and when that committed. Both begin with the empty state.
    pub states: Vec<(MemoryState, u64)>,
    term: Term,
    pub tidemark: usize,
    /// The values of all puts that have been evaluated.
    pub evaluated: BTreeSet<Bytes>,
    pub rollbacks: usize,
}

impl Cluster {
    pub fn new(mode: Mode) -> Self {
        let mut cluster = Self {
            mode,
            serial: Serial::upgraded(),
            states: vec![(MemoryState::default(), 0)],
            term: Term(1),
            tidemark: 1,
            evaluated: BTreeSet::new(),
            rollbacks: 0,
        };
        let membership = Membership {
            cluster: Some(ClusterConfig { cluster_id: CLUSTER_ID, mode, window: 0, epoch: 0 }),
            version: ClusterVersion::NEWEST,
            ..Membership::default()
        };
        cluster.commit(0, |it| it.append(kind::MEMBERSHIP, membership.encode()));
        cluster
    }

    pub fn log(&self) -> &[Entry] {
        &self.serial.log
    }

    pub fn last(&self) -> usize {
        self.serial.log.len()
    }

    pub fn position(&self, index: usize) -> Position {
        self.states[index].0.progress().position
    }

    /// The last entry that had committed by then.
    pub fn last_at(&self, millis: u64) -> Index {
        Index(self.states.partition_point(|it| it.1 <= millis) as u64 - 1)
    }

    /// Gives the entry that `write` appends its term and its link.
    fn commit<T>(&mut self, now: u64, write: impl FnOnce(&mut Serial) -> T) -> T {
        let outcome = write(&mut self.serial);
        let mut entry = self.serial.log.pop().unwrap();
        entry.term = self.term;
        entry.payload = link::join(self.serial.log.last().map(link::hash_of), entry.payload);
        self.serial.state = self.states.last().unwrap().0.clone();
        self.serial.state.apply(std::slice::from_ref(&entry)).unwrap();
        self.states.push((self.serial.state.clone(), now));
        self.serial.log.push(entry);
        outcome
    }

    pub fn run(&mut self, request: &Request, now: u64) -> Result<Answer, String> {
        let response = match request.body() {
            Request::Put(put) if !self.evaluated.insert(put.value.clone()) => {
                return Err(format!("the write of {:?} was made twice", put.value));
            }
            Request::Put(_) => self.commit(now, |it| it.run(request)),
            _ => self.serial.run(request),
        };
        Ok(Ok(EncodedResponse::new(&response.unwrap()).into()))
    }

    pub fn turn_users_on(&mut self, now: u64) {
        let (key, value) = tidemark_kv::auth::locked_row();
        self.commit(now, |it| it.write_row(Table::Auth, key.into(), Some(value)));
    }

    /// A power cut undoes all beyond the tidemark, and a new leader fills those revisions with nothing.
    pub fn lose_unsynced(&mut self) {
        let times: Vec<u64> = self.states[self.tidemark + 1..].iter().map(|it| it.1).collect();
        self.truncate(self.tidemark);
        self.term = Term(self.term.0 + 1);
        for time in times {
            self.commit(time, |it| it.append(kind::VOID, Bytes::new()));
        }
    }

    /// Every member is restored with its memory, and so goes on in the same term.
    pub fn roll_back(&mut self, last: usize) {
        self.truncate(last);
        (self.tidemark, self.term) = (self.tidemark.min(last), self.position(last).term);
        self.rollbacks += 1;
    }

    fn truncate(&mut self, last: usize) {
        self.serial.log.truncate(last);
        self.states.truncate(last + 1);
        self.serial.state = self.states[last].0.clone();
    }
}
