//! One ledger behind a real sequencer, and tasks that take a step each in turn.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidemark_etcd::pb::{
    KeyValue, LeaseGrantRequest, RangeRequest, ResponseHeader, TxnRequest, TxnResponse,
};
use tidemark_kv::testing::Serial;
use tidemark_kv::{
    Command, Effects, Outcome, Refusal, Request, Response, Sequencer, Table, kind, prefetch,
    revision,
};

pub(super) const NAME: &[u8] = b"berth";

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

pub(super) struct State {
    pub rng: fastrand::Rng,
    pub now: u64,
    /// Whether steps are held up, and outcomes lost.
    pub has_faults: bool,
    model: Serial,
    sequencer: Sequencer,
    /// Each change of a key, with its revision and whether it is a deletion.
    pub events: Vec<(Bytes, i64, bool)>,
    spawned: Vec<Task>,
}

impl State {
    pub fn revision(&self) -> i64 {
        revision(self.model.next_index()) - 1
    }

    /// The new leader knows nothing of the earlier terms but the rows.
    pub fn elect(&mut self) {
        self.sequencer = self.model.sequencer();
    }

    pub fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Refusal> {
        let Response::Txn(reply) = self.evaluate(&Request::Txn(txn))? else { unreachable!() };
        let header = ResponseHeader { revision: self.revision(), ..Default::default() };
        Ok(TxnResponse { header: Some(header), ..reply })
    }

    pub fn grant(&mut self, id: i64) {
        let grant = Command::Grant(LeaseGrantRequest { ttl: 600, id });
        self.evaluate(&Request::Command(grant)).unwrap();
    }

    fn evaluate(&mut self, request: &Request) -> Result<Response, Refusal> {
        if request.is_read_only() {
            return self.model.run(request);
        }
        let (ticket, index) = (self.sequencer.begin(), self.model.next_index());
        match self.sequencer.evaluate(ticket, request, prefetch(&self.model.state, request), index)
        {
            Outcome::Write { effects, response } => {
                self.model.append(kind::EFFECTS, effects);
                let changes = Effects::of(self.model.log.last().unwrap()).map(Result::unwrap);
                let events = changes.filter(|it| it.table == Table::Keys);
                self.events
                    .extend(events.map(|it| (it.key, revision(index), it.content.is_none())));
                self.sequencer.applied(index);
                Ok(response)
            }
            Outcome::Read { response, .. } => Ok(response),
            Outcome::Refused { refusal, .. } => Err(refusal),
            Outcome::ReplyTooLarge { .. } => unreachable!("no limit was set"),
        }
    }

    /// The contenders, from the holder on.
    pub fn queue(&mut self) -> Vec<KeyValue> {
        let all = RangeRequest { limit: 0, ..tidemark_core::locks::oldest(NAME) };
        let Ok(Response::Range(range)) = self.model.run(&Request::Range(all)) else { panic!() };
        range.kvs
    }
}

#[derive(Clone)]
pub(super) struct World(Arc<Mutex<State>>);

impl World {
    pub fn new(seed: u64, has_faults: bool) -> Self {
        let (model, rng) = (Serial::upgraded(), fastrand::Rng::with_seed(seed));
        let (sequencer, events, spawned) = (model.sequencer(), Vec::new(), Vec::new());
        Self(Arc::new(State { rng, now: 0, has_faults, model, sequencer, events, spawned }.into()))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.state().spawned.push(Box::pin(task));
    }

    /// The tasks stand still until they are spawned again.
    pub fn take_tasks(&self) -> Vec<Task> {
        std::mem::take(&mut self.state().spawned)
    }

    /// Lets each task take a step, and returns whether any is left.
    pub fn step(&self) -> bool {
        let mut tasks = self.take_tasks();
        tasks.retain_mut(|it| {
            it.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending()
        });
        let mut state = self.state();
        state.now += 1;
        state.spawned.extend(tasks);
        !state.spawned.is_empty()
    }

    pub fn one_in(&self, count: u32) -> bool {
        self.state().rng.u32(..count) == 0
    }

    pub fn strikes(&self, count: u32) -> bool {
        let has_faults = self.state().has_faults;
        has_faults && self.one_in(count)
    }

    pub async fn until<T>(&self, mut find: impl FnMut(&mut State) -> Option<T>) -> T {
        poll_fn(|_| find(&mut self.state()).map_or(Poll::Pending, Poll::Ready)).await
    }

    /// A time within so many steps.
    pub fn within(&self, steps: u64) -> u64 {
        let mut state = self.state();
        state.now + state.rng.u64(..=steps)
    }

    pub async fn sleep_within(&self, steps: u64) {
        let end = self.within(steps);
        self.until(|state| (state.now >= end).then_some(())).await;
    }

    /// Waits for as long as a message takes. A few are held up for many calls of a client.
    pub async fn travel(&self) {
        self.sleep_within(if self.strikes(25) { 300 } else { 2 }).await;
    }
}
