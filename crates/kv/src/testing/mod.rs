//! A serial model and a generator of requests, for the tests of this crate and of the store.

mod hiding;
mod requests;

use bytes::Bytes;
use tidemark_etcd::pb::{
    CompactionRequest, DeleteRangeRequest, KeyValue, PutRequest, RangeRequest,
};
use tidemark_formats::ClusterVersion;
use tidemark_log::{Entry, Index, Term};

pub use self::hiding::{Twins, round_of_sweep};
pub use self::requests::Requests;
use crate::entry::Encoder;
use crate::entry::kind;
use crate::prefetch::prefetch_unprepared;
use crate::{
    Command, Compacted, Context, Cost, Draft, Effect, GetCompacted, MemoryState, Meter, Outcome,
    Refusal, Request, Response, Sequencer, Table, ValueId, View, read,
};

/// The largest entry that the model writes.
pub const ENTRY_BYTES_MAX: usize = 2 << 20;

/// Applies each write before it looks at the next request, so it never has an overlay. Its deletes list their keys.
#[derive(Default)]
pub struct Serial {
    /// The state after every entry of `log`.
    pub state: MemoryState,
    /// Every entry so far, from index 1.
    pub log: Vec<Entry>,
    /// What its writes are evaluated in.
    pub context: Context,
}

impl Serial {
    /// One of the newest cluster version. The default has the oldest.
    pub fn upgraded() -> Self {
        let context = Context { version: ClusterVersion::NEWEST, ..Context::default() };
        Self { context, ..Self::default() }
    }

    /// The index that the next entry will take.
    pub fn next_index(&self) -> Index {
        Index(self.log.len() as u64 + 1)
    }

    /// Appends an entry to the log and applies it.
    pub fn append(&mut self, kind: u8, payload: Bytes) {
        let entry = Entry { index: self.next_index(), term: Term(1), kind, payload };
        self.state.apply(std::slice::from_ref(&entry)).unwrap();
        self.log.push(entry);
    }

    /// Appends an entry with these effects, which take [`Self::next_index`] for their own.
    pub fn append_effects(&mut self, effects: &[Effect]) {
        let payload = Encoder::new(effects, self.next_index(), ENTRY_BYTES_MAX).unwrap().to_bytes();
        self.append(kind::EFFECTS, payload);
    }

    /// Sets a row of any table, or removes it.
    pub fn write_row(&mut self, table: Table, key: Bytes, value: Option<Bytes>) {
        let id = ValueId { index: self.next_index(), ordinal: 0 };
        match (table, value) {
            (Table::Keys, Some(value)) => drop(self.run(&put(key, value)).unwrap()),
            (Table::Keys, None) => {
                let delete = DeleteRangeRequest { key, ..DeleteRangeRequest::default() };
                self.run(&Request::DeleteRange(delete)).unwrap();
            }
            (_, Some(value)) => self.append_effects(&[Effect::set(table, key, value, id)]),
            (_, None) => self.append_effects(&[Effect::remove(table, key)]),
        }
    }

    /// Answers `request`, and applies it if it writes.
    pub fn run(&mut self, request: &Request) -> Result<Response, Refusal> {
        request.validate()?;
        self.run_unvalidated(request)
    }

    /// Like [`Self::run`], but can also put the long keys that earlier releases stored.
    pub fn run_unvalidated(&mut self, request: &Request) -> Result<Response, Refusal> {
        if request.is_read_only() {
            return read(&self.state, request);
        }
        let mut sequencer = self.sequencer();
        // Nothing is prepared, so that this model can judge the writes that are.
        let (ticket, prefetched) = (sequencer.begin(), prefetch_unprepared(&self.state, request));
        match sequencer.evaluate(ticket, request, prefetched, self.next_index()) {
            Outcome::Write { effects, response } => {
                self.append(kind::EFFECTS, effects);
                Ok(response)
            }
            Outcome::Read { response, .. } => Ok(response),
            Outcome::Refused { refusal: Refusal::TooCostly, .. } => {
                self.run_as_draft(request, (ENTRY_BYTES_MAX, usize::MAX))
            }
            Outcome::Refused { refusal, .. } => Err(refusal),
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        }
    }

    /// A sequencer for the next entries.
    pub fn sequencer(&self) -> Sequencer {
        let mut sequencer = Sequencer::new(self.state.applied().index, ENTRY_BYTES_MAX);
        sequencer.set_context(self.context);
        sequencer
    }

    fn run_as_draft(
        &mut self,
        request: &Request,
        limits: (usize, usize),
    ) -> Result<Response, Refusal> {
        let mut sequencer = self.sequencer();
        let ticket = sequencer.begin_draft(request);
        let mut draft = Draft::within(
            &self.state,
            request,
            ticket.context(),
            limits,
            &Meter::new(Cost::UNLIMITED),
        );
        match sequencer.adopt(ticket, request, &mut draft, self.next_index(), usize::MAX) {
            Outcome::Write { effects, response } => {
                self.append(kind::EFFECTS, effects);
                Ok(response.finish())
            }
            Outcome::Read { response, .. } => Ok(response.finish()),
            Outcome::Refused { refusal, .. } => Err(refusal),
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        }
    }
}

/// A request that puts one key.
pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Request {
    Request::Put(PutRequest { key: key.into(), value: value.into(), ..PutRequest::default() })
}

/// A request that gives up the history before `revision`.
pub fn compact(revision: i64) -> Request {
    Request::Command(Command::Compact(CompactionRequest { revision, physical: false }))
}

/// The revision of the last `Compact` that `view` has applied, or zero.
pub fn compacted(view: &impl View) -> i64 {
    let request = Request::Command(Command::GetCompacted(GetCompacted {}));
    let Ok(Response::Command(reply)) = read(view, &request) else { panic!("it cannot be read") };
    reply.decode_body::<Compacted>().unwrap().revision
}

/// A range over all keys.
pub fn everything() -> RangeRequest {
    RangeRequest { key: "\0".into(), range_end: "\0".into(), ..RangeRequest::default() }
}

/// Every key of `view`, with its value.
pub fn contents(view: &impl View) -> Result<Vec<KeyValue>, Refusal> {
    let Response::Range(range) = read(view, &Request::Range(everything()))? else { unreachable!() };
    Ok(range.kvs)
}

/// Flips a bit of the last of these bytes where they are, as faulty memory would.
pub fn flip_in_memory(bytes: &[u8]) {
    use std::os::unix::fs::FileExt;
    let byte = bytes.last().unwrap();
    let memory = std::fs::File::options().write(true).open("/proc/self/mem").unwrap();
    let address = std::ptr::from_ref(byte).expose_provenance() as u64;
    memory.write_all_at(&[byte ^ 1], address).unwrap();
}
