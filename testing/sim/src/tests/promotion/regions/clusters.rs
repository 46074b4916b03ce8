//! Models of the old cluster, of its successors, and of their archive. Each cluster is one committed log.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_core::archive::{Anchor, Manifest, ObjectId, Span};
use tidemark_core::promotion::{ArchiveAccess, Pledge};
use tidemark_kv::{MemoryState, View, kind, link};
use tidemark_log::{Entry, Index, Mode, Position, Term};
use tidemark_replica::{ClusterConfig, ClusterVersion, DiskId, Member, Membership};

pub const OLD: u64 = 1;
pub const STANDBYS: usize = 5;
/// The numbers from [`STANDBYS`] on are the old members.
pub const NODES: usize = STANDBYS + 2;

#[derive(Clone)]
pub struct Cluster {
    pub membership: Membership,
    /// Its members give no entry up to this one.
    pub base: Position,
    pub log: BTreeMap<Index, Entry>,
    pub state: MemoryState,
    term: Term,
    pub has_served: bool,
}

impl Cluster {
    pub fn old() -> Self {
        let config = ClusterConfig { cluster_id: OLD, mode: Mode::Strict, window: 8, epoch: 0 };
        let (cluster, version) = (Some(config), ClusterVersion::NEWEST);
        let member = |number: usize| {
            let name = number.to_string();
            Member::voter(DiskId(100 + number as u64), name.parse().unwrap(), name)
        };
        let mut old = Self {
            membership: Membership {
                cluster,
                version,
                members: (STANDBYS..NODES).map(member).collect(),
                ..Membership::default()
            },
            base: Position::default(),
            log: BTreeMap::new(),
            state: MemoryState::default(),
            term: Term(1),
            has_served: true,
        };
        old.commit_membership();
        old
    }

    /// The successor with this `first` membership, as its first voter finds it in that `state`.
    pub fn successor(&self, first: Membership, state: &MemoryState, term: Term) -> Self {
        let (mut next, position) = (self.clone(), first.position);
        (next.membership, next.term, next.has_served) = (first, term, false);
        next.base = Position::default();
        if next.membership.continues().is_none() {
            let (Position { term, index }, payload) = (position, next.membership.encode());
            let jump = Entry { index, term, kind: kind::MEMBERSHIP, payload };
            next.state = state.clone();
            next.state.skip_to(Position { term, index: index - 1 });
            next.state.apply(&[jump]).unwrap();
            (next.base, next.term, next.log) = (position, term, BTreeMap::new());
        }
        next
    }

    pub fn last(&self) -> Position {
        self.state.applied()
    }

    pub fn has_ended(&self) -> bool {
        self.membership.successor().is_some()
    }

    pub fn write(&mut self) {
        self.commit(kind::VOID, Bytes::new());
    }

    pub fn commit_membership(&mut self) {
        self.membership.position = Position { term: self.term, index: self.last().index + 1 };
        self.commit(kind::MEMBERSHIP, self.membership.encode());
    }

    fn commit(&mut self, kind: u8, payload: Bytes) {
        let (index, term) = (self.last().index + 1, self.term);
        let payload = link::join(self.log.values().next_back().map(link::hash_of), payload);
        let entry = Entry { index, term, kind, payload };
        self.state.apply(std::slice::from_ref(&entry)).unwrap();
        self.log.insert(index, entry);
    }
}

pub struct Archive {
    pub manifest: Manifest,
    entries: Vec<Entry>,
    reservations: RefCell<Vec<Pledge>>,
}

impl Archive {
    pub fn new() -> Self {
        let manifest = Manifest { number: 1, cluster_id: OLD, ..Manifest::default() };
        Self { manifest, entries: Vec::new(), reservations: RefCell::default() }
    }

    pub fn last(&self) -> Index {
        Index(self.entries.len() as u64)
    }

    pub fn delete_reservations(&mut self) {
        self.reservations.take();
    }

    /// Takes all that the old cluster has committed.
    pub fn catch_up(&mut self, old: &Cluster) {
        self.entries = old.log.values().cloned().collect();
        let (last, object) = (Anchor { index: self.last(), hash: 0 }, ObjectId([0; 32]));
        let run =
            Span { first: Index(1), link: None, last, times: None, bytes: 0, depth: 0, object };
        self.manifest.spans = vec![run];
    }
}

impl ArchiveAccess for Archive {
    fn manifest(&self) -> Result<Option<Manifest>, String> {
        Ok(Some(self.manifest.clone()))
    }

    fn reservation(&self, _: u64, number: usize) -> Result<Option<Pledge>, String> {
        Ok(self.reservations.borrow().get(number).cloned())
    }

    fn reserve(&self, number: usize, pledge: &Pledge) -> Result<(), String> {
        assert_eq!(number, self.reservations.borrow().len());
        self.reservations.borrow_mut().push(pledge.clone());
        Ok(())
    }

    fn entries(&self, _: &Manifest, after: Index) -> Result<Vec<Entry>, String> {
        Ok(self
            .entries
            .iter()
            .skip(after.0 as usize)
            .take(3 + after.0 as usize % 4 * 8)
            .cloned()
            .collect())
    }
}
