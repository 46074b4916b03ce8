//! The core takes each request to where it can be answered, and holds each answer until it is
//! true. Like the replica that it wraps, it does no I/O and reads no clock.
//!
//! | File | Its part of `Core` |
//! |---|---|
//! | `writes` | On the leader: admission, evaluation, and the wait for a commit |
//! | `drafts` | On the leader: writes that are too costly for this thread |
//! | `replies` | The memory of large replies, and their way to a follower |
//! | `reads` | ReadIndex on the leader and on a follower, and the wait for the state |
//! | `forward` | On a follower: calls passed to the leader |
//! | `admin` | Creating the cluster, and changes of membership and of leader |
//! | `message` | What cores send each other, and its bytes |
//!
//! Every call gets exactly one answer, within [`CALL_TICKS_MAX`]. A call is sent round again only
//! if it certainly has not been written; the host must never repeat a message.

mod admin;
mod drafts;
mod failure;
mod forward;
mod message;
mod reads;
mod replies;
pub mod status;
pub mod watch;
pub mod watchdog;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_kv::{Cancellation, Draft, DraftReply, EncodedResponse, Refusal, Request, Response};
use tidemark_log::Index;
use tidemark_replica::{
    Action, Change, DiskId, ELECTION_TICKS, Membership, Name, Replica, Waiting,
};

pub use self::drafts::Drafting;
use self::drafts::Drafts;
pub use self::failure::Failure;
use self::forward::Forwards;
pub use self::message::PeerMessage;
use self::reads::Reads;
use self::replies::UnsentReplies;
pub use self::replies::{PART_BYTES_MAX, ReplyMemory, Reservation, SMALL_REPLY_BYTES_MAX};
use self::writes::Writes;
pub use self::writes::{Evaluation, Limits};

/// How long a call may wait: five seconds at the default election timeout.
pub const CALL_TICKS_MAX: u64 = 17 * ELECTION_TICKS;

/// What a client asks for.
#[derive(Clone, Debug)]
pub enum Operation {
    /// A validated request of etcd's `KV` service.
    Kv(Arc<Request>),
    /// A change of membership.
    Change(Change),
    /// A change of leader.
    MoveLeader(DiskId),
    /// The creation of a cluster with this id. It is answered at once, and never forwarded.
    Init(u64),
}

impl Operation {
    /// Whether it cannot change anything, so that it is safe to repeat.
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Kv(request) if request.is_read_only())
    }
}

/// What one attempt at a call may use. An attempt that needs more fails without having written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// It may work for as long as its caller waits, on the few threads that are kept for that.
    pub costly: bool,
    /// The size of the reply that the client's node has room for.
    pub reply_bytes: usize,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { costly: false, reply_bytes: PART_BYTES_MAX }
    }
}

/// What a operation yields.
#[derive(Clone, Debug)]
pub enum Reply {
    /// For [`Operation::Kv`].
    Kv(Response),
    /// The same, if it is large or has come from another node.
    Encoded(EncodedResponse, Reservation),
    /// The same, while a draft waits for its commit. It leaves the core only as [`Output::Encode`].
    Drafted(Box<DraftReply>, Reservation),
    /// For the others: the members afterwards.
    Members(Membership),
}

/// The one answer to a call.
pub type Answer = Result<Reply, Failure>;

/// Who waits for an answer. `T` is whatever the host needs to reach a client.
#[derive(Debug)]
pub enum Origin<T> {
    /// A client of this node.
    Client(T),
    /// The core of that name, which knows the call by this number.
    Peer(Name, u64),
}

/// A read that may now be served from this node's state.
#[derive(Debug)]
pub struct Read<T> {
    /// Who asked.
    pub origin: Origin<T>,
    /// What for.
    pub request: Arc<Request>,
    /// The state had applied this when the read was released, and must not be behind it.
    pub at_least: Index,
    /// What it may use.
    pub allowance: Allowance,
    /// Set once nobody waits for it.
    pub cancellation: Cancellation,
}

/// One thing for the host to do, in order.
#[derive(Debug)]
pub enum Output<T> {
    /// What the replica asks. Its messages come as [`Output::Send`] instead.
    Replica(Action),
    /// Deliver this message at most once.
    Send(Name, PeerMessage),
    /// Answer a client.
    Answer(T, Answer),
    /// Prefetch from a view taken after now, then call [`Core::handle_prefetched`].
    Prefetch(Evaluation<T>),
    /// Run the read, then answer the client or call [`Core::answer`].
    Read(Read<T>),
    /// Run it on a view taken after now, then call [`Core::handle_drafted`].
    Draft(Drafting<T>),
    /// Finish and encode a draft's reply, then answer the client or call [`Core::answer`].
    Encode(Origin<T>, Box<DraftReply>, Reservation),
    /// Drop this on another thread. It may consist of very many allocations.
    Discard(Box<Draft>),
}

/// The rules that keep a slot from being sold twice, each of which the simulator can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader evaluates only after applying its own first entry.
    ApplyFirstEntry,
    /// Its overlay dies with the term.
    OverlayDiesWithTerm,
    /// A waiting reply matches index and term.
    MatchTerm,
    /// A reply that writes nothing waits until what it saw is committed.
    SawCommitted,
    /// It, and any linearizable read, waits until leadership is confirmed.
    ConfirmLeadership,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Self; 5] = [
        Self::ApplyFirstEntry,
        Self::OverlayDiesWithTerm,
        Self::MatchTerm,
        Self::SawCommitted,
        Self::ConfirmLeadership,
    ];
}

#[derive(Debug)]
struct Call<T> {
    origin: Origin<T>,
    operation: Operation,
    /// The tick at which it fails.
    deadline: u64,
    allowance: Allowance,
    cancellation: Cancellation,
}

/// A replica, and the calls that are on their way through it.
pub struct Core<T> {
    replica: Replica,
    without: Option<Rule>,
    now: u64,
    /// The names that a message would reach now.
    links: BTreeSet<Name>,
    /// Clients' calls that have nowhere to go yet. They are tried again when there is news.
    parked: VecDeque<Call<T>>,
    /// The leader, and whether this node could answer, when they were last tried.
    parked_under: (Option<DiskId>, bool),
    /// Whether no majority had room for puts at the last tick.
    refuses_puts: bool,
    writes: Writes<T>,
    drafts: Drafts<T>,
    replies: ReplyMemory,
    unsent: UnsentReplies,
    /// The costly calls that other nodes have passed to this one, with their deadlines.
    cancellable: BTreeMap<(Name, u64), (Cancellation, u64)>,
    reads: Reads<T>,
    forwards: Forwards<T>,
    /// Calls that wait for leadership to reach that member.
    moves: Vec<(DiskId, Call<T>)>,
    actions: Vec<Action>,
    outputs: Vec<Output<T>>,
}

impl<T> Core<T> {
    /// `seed` must differ from boot to boot. `without` is `None` in a server.
    pub fn new(replica: Replica, limits: Limits, seed: u64, without: Option<Rule>) -> Self {
        Self {
            replica,
            without,
            now: 0,
            links: BTreeSet::new(),
            parked: VecDeque::new(),
            parked_under: (None, false),
            refuses_puts: false,
            writes: Writes::new(limits),
            drafts: Drafts::new(limits),
            replies: ReplyMemory::new(limits.reply_bytes_max),
            unsent: UnsentReplies::default(),
            cancellable: BTreeMap::new(),
            reads: Reads::default(),
            forwards: Forwards::new(seed),
            moves: Vec::new(),
            actions: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// The replica, to look at.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The replica, for the notices of the log and of the state.
    pub fn replica_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }

    /// Takes a client's call. The host bounds how many it has open.
    pub fn handle_call(
        &mut self,
        client: T,
        operation: Operation,
        allowance: Allowance,
        cancellation: Cancellation,
    ) {
        if let Operation::Init(cluster_id) = operation {
            return self.init(cluster_id, client);
        }
        let deadline = self.now + CALL_TICKS_MAX;
        self.route(Call {
            origin: Origin::Client(client),
            operation,
            deadline,
            allowance,
            cancellation,
        });
    }

    /// The memory that the threads which serve other nodes' reads must reserve replies in.
    pub fn reply_memory(&self) -> ReplyMemory {
        self.replies.clone()
    }

    /// Takes a message from the node that calls itself `from`.
    pub fn handle_message(&mut self, from: &Name, message: PeerMessage) {
        self.forwards.note_message(from, self.now);
        match message {
            PeerMessage::Replica(message) => self.replica.handle_message(from, message),
            PeerMessage::Forward { id, to, operation, allowance } => {
                let origin = Origin::Peer(from.clone(), id);
                // Sooner than the sender gives up, so that it learns what is certain.
                let deadline = self.now + CALL_TICKS_MAX - 2 * ELECTION_TICKS;
                let cancellation = Cancellation::default();
                if allowance.costly && self.takes_calls(from, to) {
                    self.cancellable.insert((from.clone(), id), (cancellation.clone(), deadline));
                }
                let call = Call { origin, operation, deadline, allowance, cancellation };
                if self.takes_calls(from, to) {
                    self.route(call);
                } else {
                    self.put_off(call);
                }
            }
            PeerMessage::Answer { id, answer } => self.handle_forward_ended(from, id, Some(answer)),
            PeerMessage::Unreadable { id } => {
                self.answer(Origin::Peer(from.clone(), id), Err(Refusal::Malformed.into()));
            }
            PeerMessage::Part { id, bytes } => self.handle_part(from, id, bytes),
            PeerMessage::NextPart { id } => {
                let next = self.unsent.next((from, id), self.now + CALL_TICKS_MAX);
                self.outputs.extend(next.map(|message| Output::Send(from.clone(), message)));
            }
            PeerMessage::Cancel { id } => {
                self.unsent.cancel(from, id);
                if let Some((cancellation, _)) = self.cancellable.remove(&(from.clone(), id)) {
                    cancellation.cancel();
                }
            }
            PeerMessage::NotLeader { id } => self.handle_forward_ended(from, id, None),
            PeerMessage::ReadIndexRequest { id, to } => self.handle_ask_index(from, id, to),
            PeerMessage::ReadIndexResponse { id, position } => {
                self.handle_read_index(from, id, position);
            }
        }
    }

    /// A call or a question is taken only from a member, and only if it is meant for this disk.
    ///
    /// A forwarded call has passed no check of the client's certificate here. Without this rule, a
    /// removed member could go on reading and writing the ledger, and could add itself again.
    fn takes_calls(&self, from: &Name, to: DiskId) -> bool {
        to == self.replica.identity().disk && self.replica.is_member(from)
    }

    /// Messages to this name will now be delivered.
    pub fn handle_link_up(&mut self, name: &Name) {
        self.links.insert(name.clone());
        self.replica.handle_link_up(name);
        self.retry_parked();
    }

    /// Messages to this name may have been lost, and later ones would be.
    pub fn handle_link_down(&mut self, name: &Name) {
        self.links.remove(name);
        self.handle_messages_lost(name);
    }

    /// Messages to or from this name may have been lost.
    pub fn handle_messages_lost(&mut self, name: &Name) {
        self.replica.handle_link_lost(name);
        self.unsent.cancel_all_to(name);
        self.give_up_forwards("the connection to the leader broke", |sent| sent.to == *name);
        self.give_up_questions();
    }

    /// Marks the passing of one tick.
    pub fn tick(&mut self) {
        self.now += 1;
        self.replica.tick();
        self.refuses_puts = self.replica.refuses_puts();
        self.end_abandoned_work();
        self.tick_writes();
        self.tick_reads();
        self.tick_forwards();
        self.retry_parked();
    }

    /// Moves everything that the host must now do to the end of `outputs`.
    pub fn poll(&mut self, outputs: &mut Vec<Output<T>>) {
        self.poll_replica();
        self.follow_term();
        let news = (self.replica.leader().map(|it| it.disk), self.replica.may_answer());
        if std::mem::replace(&mut self.parked_under, news) != news {
            self.give_up_questions();
            self.give_up_on_silent_leaders();
            self.retry_parked();
        }
        self.poll_writes();
        self.poll_reads();
        self.poll_moves();
        // A sole voter confirms a round in the poll that begins it.
        self.poll_replica();
        self.poll_reads();
        outputs.append(&mut self.outputs);
    }

    /// Gives the one answer to a call.
    pub fn answer(&mut self, origin: Origin<T>, answer: Answer) {
        self.outputs.push(match (origin, answer) {
            (origin, Ok(Reply::Drafted(reply, reserved))) => {
                Output::Encode(origin, reply, reserved)
            }
            (Origin::Client(client), answer) => Output::Answer(client, answer),
            (Origin::Peer(name, id), Ok(Reply::Encoded(reply, reserved))) => {
                let expires = self.now + CALL_TICKS_MAX;
                let message = self.unsent.begin((&name, id), reply, reserved, expires);
                Output::Send(name, message)
            }
            (Origin::Peer(name, id), answer) => {
                Output::Send(name, PeerMessage::Answer { id, answer })
            }
        });
    }

    /// Work for another node ends at its deadline, even if that node can no longer say so.
    fn end_abandoned_work(&mut self) {
        let now = self.now;
        for (_, (cancellation, _)) in self.cancellable.extract_if(.., |_, (_, at)| *at <= now) {
            cancellation.cancel();
        }
        self.unsent.drop_expired(now);
        self.reroute_costly(|call| call.deadline <= now || call.cancellation.is_cancelled());
    }

    fn poll_replica(&mut self) {
        self.replica.poll(&mut self.actions);
        self.outputs.extend(self.actions.drain(..).map(|action| match action {
            Action::Send(name, message) => Output::Send(name, PeerMessage::Replica(message)),
            action => Output::Replica(action),
        }));
    }

    /// Sends a call that certainly has not been written to wherever it should go now.
    fn route(&mut self, call: Call<T>) {
        self.follow_term();
        if self.now >= call.deadline {
            let failure = self.unavailable();
            return self.answer(call.origin, Err(failure));
        }
        if call.cancellation.is_cancelled() {
            return self.answer(call.origin, Err(Refusal::Cancelled.into()));
        }
        if !self.replica.may_answer() {
            return match (&call.origin, self.replica.waiting()) {
                // These take long, and the client has other members to try.
                (
                    Origin::Client(_),
                    Some(why @ (Waiting::Joining | Waiting::Removed | Waiting::Fetching { .. })),
                ) => self.answer(call.origin, Err(Failure::Unavailable(why.to_string()))),
                _ => self.put_off(call),
            };
        }
        match &call.operation {
            Operation::Kv(request) if request.is_read_only() => {
                let serializable = request.is_serializable();
                self.route_read(call, serializable);
            }
            Operation::Init(_) => unreachable!("a request to init is answered where it arrives"),
            _ if !self.replica.is_leader() => self.forward(call),
            Operation::Kv(_) => self.admit(call),
            Operation::Change(change) => self.change_membership(change.clone(), call),
            Operation::MoveLeader(successor) => self.move_leader(*successor, call),
        }
    }

    /// Sets aside a call that has not been written: a peer's goes back to be routed there.
    fn put_off(&mut self, call: Call<T>) {
        match call.origin {
            Origin::Client(_) => self.parked.push_back(call),
            Origin::Peer(name, id) => {
                self.outputs.push(Output::Send(name, PeerMessage::NotLeader { id }));
            }
        }
    }

    fn retry_parked(&mut self) {
        for call in std::mem::take(&mut self.parked) {
            self.route(call);
        }
    }

    /// The failure of a call that ran out of time before it was written.
    fn unavailable(&self) -> Failure {
        let why = self.replica.waiting().map(|waiting| waiting.to_string());
        Failure::Unavailable(why.unwrap_or_else(|| "the request timed out".to_owned()))
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}
