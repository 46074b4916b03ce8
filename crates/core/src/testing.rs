//! Calls, limits and storage for this crate's unit tests.

use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use tidemark_etcd::pb::{PutRequest, RangeRequest};
use tidemark_kv::{
    Cancellation, MemoryState, Outcome, Progress, Request, Sequencer, kind, prefetch,
};
use tidemark_log::{Entry, Error, FaultDisk, Found, Index, Log, Mode, Position, SteppedLog, Term};
use tidemark_replica::{Config, Start};

use crate::call::Call;
use crate::round::Round;
use crate::{
    Allowance, CallHandle, Client, Limits, LogDirectory, Operation, Origin, SMALL_REPLY_BYTES_MAX,
    Storage,
};

/// The tick at which every call of a test expires.
pub const DEADLINE: u64 = 100;

pub const LIMITS: Limits = Limits {
    share_units: 16,
    open_writes_max: 64,
    open_bytes_max: 1 << 20,
    open_request_bytes_max: 1 << 20,
    queue_max: 8,
    queue_bytes_max: 1 << 20,
    window_max: 4,
    window_old_max: 4,
    unapplied_max: 16,
    overlay_bytes_max: 1 << 20,
    entry_bytes_max: 1 << 20,
    drafts_max: 1,
    reply_bytes_max: 1 << 20,
    round_max: crate::ROUND_COST_MAX,
};

pub fn round() -> Round {
    Round::new(LIMITS.round_max)
}

#[derive(Debug, Default)]
pub struct TestClient {
    has_left: bool,
    waker: Option<Waker>,
    pub times_asked: usize,
}

impl TestClient {
    pub const MEMORY_BYTES: usize = 1 << 20;

    pub fn leave(&mut self) {
        self.has_left = true;
        self.wake();
    }

    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Client for TestClient {
    fn has_left(&mut self, waker: &Waker) -> bool {
        self.times_asked += 1;
        self.waker = Some(waker.clone());
        self.has_left
    }

    fn reserve_reply(&mut self, bytes: usize) -> bool {
        bytes <= Self::MEMORY_BYTES
    }
}

pub fn at(term: u64, index: u64) -> Position {
    Position { term: Term(term), index: Index(index) }
}

/// A call that overwrites the key `slot`, from the client of this number.
pub fn write(client: CallHandle) -> Call {
    let put = PutRequest { key: "slot".into(), value: "sold".into(), ..PutRequest::default() };
    call(client, Request::Put(put))
}

pub fn costly_write(client: CallHandle) -> Call {
    Call { allowance: Allowance { costly: true, ..Allowance::default() }, ..write(client) }
}

/// A linearizable read of the key `slot`.
pub fn read(client: CallHandle) -> Call {
    call(client, Request::Range(RangeRequest { key: "slot".into(), ..RangeRequest::default() }))
}

/// A state in which the key `slot` has a value that makes a reply larger than a small one.
pub fn state_with_long_value() -> MemoryState {
    let value = vec![0; 2 * SMALL_REPLY_BYTES_MAX].into();
    let put = Request::Put(PutRequest { key: "slot".into(), value, ..PutRequest::default() });
    let (mut state, mut sequencer) = (MemoryState::default(), Sequencer::new(Index(0), usize::MAX));
    let (ticket, rows) = (sequencer.begin(), prefetch(&state, &put));
    let Outcome::Write { effects, .. } = sequencer.evaluate(ticket, &put, rows, Index(1)) else {
        unreachable!("a put writes")
    };
    let entry = Entry { index: Index(1), term: Term(1), kind: kind::EFFECTS, payload: effects };
    state.apply(&[entry]).unwrap();
    state
}

pub fn call(client: CallHandle, request: Request) -> Call {
    Call {
        origin: Origin::Client(client),
        operation: Operation::Kv(Arc::new(request)),
        deadline: DEADLINE,
        allowance: Allowance::default(),
        cancellation: Cancellation::default(),
        term: None,
    }
}

/// The numbers of the clients that made these calls.
pub fn clients(calls: impl IntoIterator<Item = Call>) -> Vec<CallHandle> {
    let client_of = |call: Call| match call.origin {
        Origin::Client(client) => client,
        Origin::Peer(..) | Origin::Leader(_) => {
            unreachable!("the calls of a test come from clients")
        }
    };
    calls.into_iter().map(client_of).collect()
}

/// The configuration of the only member of a cluster.
pub fn replica_config(seed: u64) -> Config {
    Config {
        name: "n0".into(),
        initial_cluster: [("n0".into(), "n0:2380".to_owned())].into(),
        client_address: String::new(),
        mode: Mode::Strict,
        host: tidemark_replica::Host::default(),
        join: false,
        record: None,
        joined: None,
        has_data_set_aside: false,
        listen_ticks: 0,
        newest_version: tidemark_replica::ClusterVersion::NEWEST,
        silence_max: std::time::Duration::MAX,
        window: 64,
        retain_bytes: 1 << 20,
        pin_bytes_max: 1 << 20,
        recent_bytes_max: 1 << 20,
        uncommitted_extra_bytes: 0,
        backlog_bytes_max: 1 << 20,
        lag_entries_max: 1024,
        spare_secret: tidemark_replica::Secret([1; 16]),
        seed,
    }
}

/// A log and a state in memory, which record what is done to them.
pub struct MemoryStorage {
    disk: Arc<FaultDisk>,
    pub state: MemoryState,
    pub steps: Vec<&'static str>,
}

impl MemoryStorage {
    pub fn new() -> Self {
        Self { disk: Arc::new(FaultDisk::new(0)), state: MemoryState::default(), steps: Vec::new() }
    }
}

fn log_config() -> tidemark_log::Config {
    let mut config = tidemark_log::Config::new("/log", "/run");
    config.segment_size = 1 << 20;
    config
}

impl LogDirectory for MemoryStorage {
    fn examine(&mut self) -> Result<Found, Error> {
        self.steps.push("examine");
        Log::examine(self.disk.clone(), log_config())
    }

    fn set_aside(&mut self) -> Result<(), Error> {
        self.steps.push("set log aside");
        Log::set_aside(self.disk.clone(), log_config())
    }
}

impl Storage for MemoryStorage {
    type Log = SteppedLog;
    type Error = Box<dyn std::error::Error>;

    fn state(&mut self) -> Result<(Progress, Option<Bytes>), Self::Error> {
        Ok((self.state.progress(), self.state.membership().map(|it| it.payload)))
    }

    fn opening(&mut self) -> Option<tidemark_kv::Opening> {
        self.state.opening()
    }

    fn set_state_aside(&mut self) -> Result<(), Self::Error> {
        self.steps.push("set state aside");
        self.state = MemoryState::default();
        Ok(())
    }

    fn skip_state_to(&mut self, _: Position, _: Bytes) -> Result<(), Self::Error> {
        unreachable!("these tests make no seed")
    }

    fn accept(&mut self, found: Found, start: &Start) -> Result<SteppedLog, Self::Error> {
        self.steps.push("accept");
        Ok(start.prepare(found).accept_stepped(start.meta())?)
    }
}

/// Puts of one key that `n2` has forwarded in term 1, under the ids from `first_id` on.
pub fn forwarded_puts(first_id: u64, count: usize) -> crate::writes::Forwarded {
    let record = tidemark_kv::Record::of(write(0).request()).unwrap();
    crate::writes::Forwarded {
        sender: "n2".into(),
        first_id,
        term: Term(1),
        deadline: DEADLINE,
        allowance: Allowance::default(),
        records: tidemark_kv::Records::join(&vec![record; count]),
    }
}
