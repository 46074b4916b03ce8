//! The state of the model: a few nodes, and a record of what clients have been told.

use stateright::Representative;
use tinyvec::ArrayVec;

use super::promises::Promises;
use super::scenario::Budget;

pub(super) const SEATS_MAX: usize = 5;
const ENTRIES_MAX: usize = 8;

/// A place in the cluster, with a fixed address. Disks come and go in it.
pub(super) type Seat = usize;
/// Tells apart the disks that have been in one seat. Real ids are random, and here they count up.
pub(super) type DiskId = u8;
/// Tells apart the ledgers that have been created.
pub(super) type History = u8;
/// The disk that votes in each seat, if any.
pub(super) type Voters = [Option<DiskId>; SEATS_MAX];
pub(super) type Log = ArrayVec<[Entry; ENTRIES_MAX]>;

/// Positions are ordered as Raft orders logs: by term, and then by index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Position {
    pub term: u8,
    pub index: u8,
}

impl Position {
    /// The mark of a node that may have acknowledged anything in `term`.
    pub fn end_of(term: u8) -> Self {
        Self { term, index: u8::MAX }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    /// A sale. Two different entries at one index stand for one slot that was sold twice.
    #[default]
    Write,
    /// Fills an index that a lost write may have had.
    Void,
    Membership(Voters),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub history: History,
    pub term: u8,
    pub kind: Kind,
}

/// The number of entries at the start of two logs that are the same.
pub(super) fn common_prefix(one: &[Entry], other: &[Entry]) -> u8 {
    one.iter().zip(other).take_while(|(a, b)| a == b).count() as u8
}

/// The latest membership that a node knows to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Membership {
    pub history: History,
    /// The index of its entry, which orders the memberships of one history.
    pub index: u8,
    pub voters: Voters,
}

impl Membership {
    pub fn voter_seats(&self) -> impl Iterator<Item = Seat> + use<> {
        let voters = self.voters;
        (0..SEATS_MAX).filter(move |seat| voters[*seat].is_some())
    }

    pub fn voter_count(&self) -> usize {
        self.voter_seats().count()
    }

    pub fn majority(&self) -> usize {
        self.voter_count() / 2 + 1
    }
}

/// What only a leader has. It is lost in a crash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Leadership {
    /// How much of the leader's log each node has acknowledged.
    pub acks: [u8; SEATS_MAX],
    /// Whether each node was unconfirmed when it did so.
    pub unconfirmed: [bool; SEATS_MAX],
    pub committed: u8,
}

/// What a follower has been told, so that it can count commits. It is lost in a crash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Count {
    pub leader: Seat,
    pub tally: Leadership,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Node {
    /// Whether the node is named in the `--initial-cluster` that the cluster was created with.
    pub is_founder: bool,
    pub disk: DiskId,
    /// `None` while the disk belongs to no cluster.
    pub membership: Option<Membership>,
    /// The membership that it has made up, and shows in place of its own.
    pub lie: Option<Membership>,
    pub term: u8,
    pub log: Log,
    /// How many entries have been synced.
    pub durable: u8,
    /// How many entries the ack mark on the disk covers. It trails `durable` by one fsync.
    pub marked: u8,
    /// While the node is in doubt, the highest position that it may have acknowledged.
    pub doubt: Option<Position>,
    /// Whether the node has rebooted, and has not caught up since.
    pub is_unconfirmed: bool,
    /// How much of the current leader's log the node must hold to be sure of itself again.
    pub target: Option<u8>,
    pub leadership: Option<Leadership>,
    pub count: Option<Count>,
    /// How far it may have shared its acknowledgements with other followers in this term.
    pub shared: u8,
}

impl Node {
    pub fn len(&self) -> u8 {
        self.log.len() as u8
    }

    pub fn position(&self, index: u8) -> Position {
        let term = index.checked_sub(1).map_or(0, |at| self.log[usize::from(at)].term);
        Position { term, index }
    }

    pub fn last(&self) -> Position {
        self.position(self.len())
    }

    pub fn history(&self) -> Option<History> {
        self.membership.map(|membership| membership.history)
    }

    pub fn is_sole_voter(&self) -> bool {
        self.membership.is_some_and(|it| it.voter_count() == 1)
    }

    pub fn shown(&self) -> Option<Membership> {
        self.lie.or(self.membership)
    }

    pub fn truncate(&mut self, kept: u8) {
        self.log.truncate(kept.into());
        self.durable = self.durable.min(kept);
        self.marked = self.marked.min(kept);
    }

    /// Moves to `term`. A target dies with the term of the leader that named it.
    pub fn enter_term(&mut self, term: u8) {
        if term > self.term {
            self.term = term;
            self.forget_memory();
        }
    }

    pub fn forget_memory(&mut self) {
        self.leadership = None;
        self.count = None;
        self.shared = 0;
        self.target = None;
    }

    /// An empty disk in the same machine.
    pub fn emptied(&self, disk: DiskId) -> Self {
        Self { is_founder: self.is_founder, disk, ..Self::default() }
    }
}

/// Everything that exists at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct State {
    pub nodes: ArrayVec<[Node; SEATS_MAX]>,
    /// How many histories have been started.
    pub histories: History,
    /// An earlier copy of one disk, which an operator may put back.
    pub copy: Option<(Seat, Node)>,
    /// What may still happen.
    pub budget: Budget,
    pub promises: Promises,
}

impl State {
    /// Whether the disk that `membership` names for `seat` is the one that is there.
    pub fn is_present(&self, membership: &Membership, seat: Seat) -> bool {
        let node = &self.nodes[seat];
        membership.voters[seat] == Some(node.disk) && node.history() == Some(membership.history)
    }

    /// Whether a node in another seat has a later membership than `node`, whose log lacks it too.
    pub fn shows_membership_unknown_to(&self, seat: Seat, node: &Node) -> bool {
        let is_in_log = |it: Membership| {
            node.log
                .get(usize::from(it.index) - 1)
                .is_some_and(|entry| entry.kind == Kind::Membership(it.voters))
        };
        let others = self.nodes.iter().enumerate().filter(|(other, _)| *other != seat);
        let mut shown = others.filter_map(|(_, other)| other.shown());
        shown.any(|it| Some(it.index) > node.membership.map(|ours| ours.index) && !is_in_log(it))
    }

    pub fn present_voters<'a>(
        &'a self,
        membership: &'a Membership,
    ) -> impl Iterator<Item = Seat> + 'a {
        membership.voter_seats().filter(|seat| self.is_present(membership, *seat))
    }
}

/// Seats differ only in what they hold, so states that differ in the order of their seats are
/// checked once.
impl Representative for State {
    fn representative(&self) -> Self {
        let mut order: ArrayVec<[Seat; SEATS_MAX]> = (0..self.nodes.len()).collect();
        order.sort_by_key(|seat| {
            let node = &self.nodes[*seat];
            let acks = self.nodes.iter().filter_map(|it| it.leadership).map(|it| it.acks[*seat]);
            let acked: u8 = acks.sum();
            let who = (node.is_founder, node.disk, node.history(), node.leadership.is_some());
            let log = (node.term, node.last(), node.durable, node.marked, acked);
            (
                who,
                log,
                node.doubt,
                node.is_unconfirmed,
                node.target,
                node.count.is_some(),
                node.shared,
            )
        });
        let new_seat = |old: Seat| order.iter().position(|it| *it == old).expect("a permutation");

        let mut state = self.clone();
        state.nodes = order.iter().map(|old| renumbered(self.nodes[*old], &order)).collect();
        state.copy = self.copy.map(|(seat, node)| (new_seat(seat), renumbered(node, &order)));
        renumber_log(state.promises.acknowledged_mut(), &order);
        state
    }
}

fn renumbered(mut node: Node, order: &[Seat]) -> Node {
    for membership in node.membership.iter_mut().chain(&mut node.lie) {
        reorder(&mut membership.voters, order);
    }
    for leadership in node.leadership.iter_mut().chain(node.count.as_mut().map(|it| &mut it.tally))
    {
        reorder(&mut leadership.acks, order);
        reorder(&mut leadership.unconfirmed, order);
    }
    if let Some(count) = &mut node.count {
        count.leader = order.iter().position(|it| *it == count.leader).expect("a permutation");
    }
    renumber_log(&mut node.log, order);
    node
}

fn renumber_log(log: &mut Log, order: &[Seat]) {
    for entry in log {
        if let Kind::Membership(voters) = &mut entry.kind {
            reorder(voters, order);
        }
    }
}

fn reorder<T: Copy>(by_seat: &mut [T; SEATS_MAX], order: &[Seat]) {
    let before = *by_seat;
    for (new, old) in order.iter().enumerate() {
        by_seat[new] = before[*old];
    }
}
