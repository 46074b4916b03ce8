//! One call at a node, which does what the server's session does.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tidemark_core::Failure;
use tidemark_core::locks::{self, Key, Ledger, Session, Withdrawal};
use tidemark_etcd::election::LeaderKey;
use tidemark_etcd::pb::{TxnRequest, TxnResponse, WatchCreateRequest};
use tidemark_kv::Request;

use super::world::{NAME, State, World};

#[derive(Clone, Debug)]
pub(super) enum Method {
    Acquire { lease: i64, value: Option<Bytes> },
    Unlock(LeaderKey),
    Resign(LeaderKey),
    Proclaim(LeaderKey, Bytes),
}

/// What a client and its node share of a call.
#[derive(Default)]
pub(super) struct Line {
    /// Once the client has given up: when the node learns that.
    pub cancelled_at: OnceLock<u64>,
    pub outcome: OnceLock<Result<LeaderKey, Failure>>,
}

impl Line {
    fn check_wanted(&self, state: &State) -> Result<(), Failure> {
        let is_cancelled = self.cancelled_at.get().is_some_and(|at| *at <= state.now);
        if is_cancelled { Err(Failure::Abandoned) } else { Ok(()) }
    }
}

impl Ledger for World {
    async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        if !Request::Txn(txn.clone()).is_read_only() && self.strikes(8) {
            let world = self.clone();
            self.spawn(async move {
                world.sleep_within(if world.one_in(4) { 2 } else { 200 }).await;
                drop(world.state().txn(txn));
            });
            return Err(Failure::OutcomeUnknown("the link is lost".to_owned()));
        }
        self.travel().await;
        let reply = self.state().txn(txn);
        self.travel().await;
        Ok(reply?)
    }
}

struct Call {
    world: World,
    line: Arc<Line>,
    /// If its client cannot be asked: the revision at its arrival.
    known_on_arrival: Option<i64>,
    undo: Option<Withdrawal>,
}

/// Makes a call. One that is `over_json` arrives at once, since nothing can tell a request that was held up from a new one.
pub(super) fn call(world: &World, method: Method, over_json: bool) -> Arc<Line> {
    let (line, known_on_arrival) = (Arc::default(), over_json.then(|| world.state().revision()));
    let mut call =
        Call { world: world.clone(), line: Arc::clone(&line), known_on_arrival, undo: None };
    world.spawn(async move {
        call.world.travel().await;
        let outcome = call.serve(method).await;
        call.end(outcome).await;
    });
    line
}

impl Call {
    async fn serve(&mut self, method: Method) -> Result<LeaderKey, Failure> {
        let place = match method {
            Method::Acquire { lease, value } => {
                locks::acquire(self, NAME.into(), lease, value).await?.0
            }
            Method::Unlock(place) => locks::unlock(self, place.key.clone()).await.map(|_| place)?,
            Method::Resign(place) => locks::resign(self, &place).await.map(|_| place)?,
            Method::Proclaim(place, value) => {
                locks::proclaim(self, &place, value).await.map(|_| place)?
            }
        };
        self.check_wanted().map(|()| place)
    }

    async fn end(mut self, mut outcome: Result<LeaderKey, Failure>) {
        if let Some(undo) = self.undo.filter(|_| outcome.is_err()) {
            let mut key = undo.carry_out(&mut self.world).await;
            while key.is_err() {
                key = undo.carry_out(&mut self.world).await;
            }
            if key == Ok(Key::Kept) {
                outcome = Err(Failure::OutcomeUnknown("its key stays".to_owned()));
            }
        }
        self.world.travel().await;
        self.line.outcome.set(outcome).unwrap();
    }

    fn check_wanted(&self) -> Result<(), Failure> {
        self.line.check_wanted(&self.world.state())
    }
}

impl Ledger for Call {
    async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        self.check_wanted()?;
        self.world.txn(txn).await
    }
}

impl Session for Call {
    async fn cheap_txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Failure> {
        if self.world.strikes(8) { Err(Failure::Overloaded) } else { self.txn(txn).await }
    }

    async fn is_open(&mut self, _lease: i64) -> bool {
        self.world.travel().await;
        !self.world.strikes(20)
    }

    fn can_ask_client(&self) -> bool {
        self.known_on_arrival.is_none()
    }

    async fn wanted_through(&mut self, seen_at: i64) -> Result<i64, Failure> {
        if let Some(known) = self.known_on_arrival {
            return self.check_wanted().map(|()| seen_at.min(known));
        }
        self.world.travel().await;
        if self.line.cancelled_at.get().is_some() {
            return Err(self.world.until(|state| self.line.check_wanted(state).err()).await);
        }
        self.world.travel().await;
        Ok(seen_at)
    }

    async fn first_event(
        &mut self,
        watches: Vec<WatchCreateRequest>,
    ) -> Result<Option<i64>, Failure> {
        let is_watched = |(key, revision, is_deletion): &&(Bytes, i64, bool)| {
            watches.iter().any(|it| {
                it.key == key
                    && it.start_revision <= *revision
                    && (*is_deletion || it.filters.is_empty())
            })
        };
        let find = |state: &mut State| {
            let event = || state.events.iter().find(is_watched).map(|event| Some(event.1));
            self.line.check_wanted(state).map(|()| event()).transpose()
        };
        self.world.until(find).await
    }

    async fn pause(&mut self) {
        self.world.travel().await;
    }

    fn undo_on_failure(&mut self, withdrawal: Withdrawal) {
        self.undo = Some(withdrawal);
    }
}
