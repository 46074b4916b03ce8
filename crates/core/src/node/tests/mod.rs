//! The smallest possible host: a cluster of one node, in memory, on one thread.

mod bursts;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_etcd::pb::RangeRequest;
use tidemark_kv::{Cost, Request, Response};
use tidemark_log::{Step, SteppedLog};

use super::*;
use crate::NewCall;
use crate::status::{Role, Status};
use crate::testing::TestClient;
use crate::testing::{LIMITS, MemoryStorage, read, replica_config, write};
use crate::{Allowance, Answer, CALL_TICKS_MAX, Failure, Operation, Reply};

struct Host {
    core: Core<TestClient>,
    log: SteppedLog,
    storage: MemoryStorage,
    /// While this is set, the log writes entries but never syncs them.
    is_disk_hung: bool,
    answers: Vec<Answer>,
    has_stepped_down: bool,
}

impl Host {
    fn leader() -> Self {
        Self::leader_within(LIMITS)
    }

    fn leader_within(limits: Limits) -> Self {
        let mut host = Self::without_cluster(limits);
        host.create_cluster();
        host
    }

    fn without_cluster(limits: Limits) -> Self {
        let mut storage = MemoryStorage::new();
        // This host cannot read entries back from its log.
        let config = Config { recent_bytes_max: 64 << 20, ..replica_config(1) };
        let (core, log) = Core::boot(&mut storage, config, limits).unwrap();
        let answers = Vec::new();
        Self { core, log, storage, is_disk_hung: false, answers, has_stepped_down: false }
    }

    fn create_cluster(&mut self) {
        for _ in 0..100 {
            self.call(Operation::Init(tidemark_replica::InitRequest {
                from_seed: false,
                token: tidemark_replica::InitToken(7),
                unused_index: Index(0),
            }));
            self.run(Input::Tick);
        }
        assert!(self.core.replica().is_leader());
        self.answers.clear();
    }

    fn call(&mut self, operation: Operation) {
        let (client, allowance) = (TestClient::default(), Allowance::default());
        self.run(Input::Call(NewCall {
            client,
            connection: 1,
            operation,
            allowance,
            timeout_ticks: 1000,
        }));
    }

    /// Handles an input, and everything that follows from it.
    fn run(&mut self, input: Input<'static, TestClient>) {
        let (mut inputs, mut outputs) = (VecDeque::from([input]), Vec::new());
        while !inputs.is_empty() || self.core.has_work() {
            if let Some(input) = inputs.pop_front() {
                self.core.handle(input);
            }
            self.core.poll(&mut outputs);
            self.answers.extend(self.core.drain_answers().map(|(_, answer)| answer));
            inputs.extend(outputs.drain(..).filter_map(|output| self.perform(output)));
            for step in [Step::Write, Step::Sync, Step::Mark] {
                if self.log.wants(step) && (step == Step::Write || !self.is_disk_hung) {
                    inputs.extend(self.log.step(step).into_iter().map(Input::Log));
                }
            }
        }
    }

    fn perform(&mut self, output: Output) -> Option<Input<'static, TestClient>> {
        let state = &mut self.storage.state;
        match output {
            Output::Log { op, ticket } => assert_eq!(self.log.submit(op).unwrap(), ticket),
            Output::Apply { entries, .. } => {
                state.apply(&entries).unwrap();
                return Some(Input::Applied(
                    state.progress(),
                    tidemark_kv::View::policy(state).clone(),
                ));
            }
            Output::Prefetch(mut write) => {
                let rows = write.prefetch(state, None);
                return Some(Input::Prefetched(write, rows));
            }
            Output::Read(read) => {
                let answer = read.run(state, Cost::UNLIMITED, &self.core.reply_memory(), &|_| ());
                return Some(Input::Served(read.origin, answer));
            }
            Output::SteppedDown => self.has_stepped_down = true,
            Output::SnapshotLimit(_)
            | Output::WatchLimit(_)
            | Output::Trail(tidemark_replica::TrailAction::Drop) => {}
            other => panic!("a sole voter asked for {other:?}"),
        }
        None
    }
}

#[test]
fn a_write_is_answered_once_it_is_durable_and_a_later_read_sees_it() {
    let mut host = Host::leader();
    host.is_disk_hung = true;
    host.call(write(1).operation);
    assert!(host.answers.is_empty());
    host.is_disk_hung = false;
    host.run(Input::Tick);
    host.call(read(1).operation);
    let [Ok(Reply::Encoded(put, _)), Ok(Reply::Encoded(reply, _))] = &host.answers[..] else {
        panic!("{:?}", host.answers)
    };
    assert!(matches!(put.decode(write(1).request()), Some(Response::Put(_))));
    let Some(Response::Range(range)) = reply.decode(read(1).request()) else { panic!("{reply:?}") };
    assert_eq!(range.kvs[0].value, "sold");
}

#[test]
fn a_range_shows_a_write_that_the_store_lacks_and_does_not_hurry_it() {
    let mut host = Host::leader();
    // The first write after a tick is stored at once.
    host.call(write(1).operation);
    host.call(write(1).operation);
    let all = RangeRequest { key: "a".into(), range_end: "z".into(), ..RangeRequest::default() };
    let request = Request::Range(all);
    host.call(Operation::Kv(request.clone().into()));
    let [_, _, Ok(Reply::Encoded(reply, _))] = &host.answers[..] else {
        panic!("{:?}", host.answers)
    };
    let Some(Response::Range(range)) = reply.decode(&request) else { panic!("{reply:?}") };
    assert_eq!((range.count, range.kvs[0].version), (1, 2));
    let replica = host.core.replica();
    assert_eq!(replica.applied() + 1, replica.committed().index);
}

#[test]
fn a_write_that_never_becomes_durable_ends_with_an_unknown_outcome() {
    let mut host = Host::leader();
    host.is_disk_hung = true;
    host.call(write(1).operation);
    for _ in 0..CALL_TICKS_MAX {
        host.run(Input::Tick);
    }
    assert!(matches!(host.answers[..], [Err(Failure::OutcomeUnknown(_))]), "{:?}", host.answers);
}

#[test]
fn the_status_tells_a_written_entry_from_a_durable_one() {
    let mut host = Host::leader();
    host.is_disk_hung = true;
    host.call(write(1).operation);
    let status = Status::of(host.core.replica());
    assert_eq!((status.role, status.cluster_id >> 32, status.ready), (Role::Leader, 7, true));
    assert_eq!(status.written_index, status.durable_index + 1);
    assert_eq!(status.committed_index, status.durable_index);
}

#[test]
fn a_leader_without_a_successor_does_not_keep_its_host_from_stopping() {
    let mut host = Host::leader();
    host.run(Input::StepDown);
    assert!(host.has_stepped_down);
}

/// A recovery gives new revisions to the writes beyond what was saved.
#[test]
fn a_node_that_is_told_to_stop_saves_all_that_it_knows_to_be_committed() {
    let mut host = Host::leader();
    host.call(write(1).operation);
    host.run(Input::StepDown);
    let replica = host.core.replica();
    assert_eq!(replica.identity().committed, replica.committed());
}

/// Counts how often it has been shown a tick, and how often it has been polled.
struct CountingBackgroundTask(Arc<[AtomicU64; 2]>);

impl BackgroundTask for CountingBackgroundTask {
    fn observe(&mut self, _: Moment) {
        self.0[0].fetch_add(1, Relaxed);
    }

    fn poll(&mut self) -> Option<Request> {
        self.0[1].fetch_add(1, Relaxed);
        None
    }

    fn handle_answer(&mut self, _: &Request, _: Answer) {
        unreachable!("it makes no request");
    }
}

#[test]
fn every_node_shows_its_background_tasks_each_tick_and_only_a_leader_polls_them() {
    let (mut host, counts) = (Host::without_cluster(LIMITS), Arc::<[AtomicU64; 2]>::default());
    host.core.add_background_task(CountingBackgroundTask(counts.clone()));
    let three_ticks = |host: &mut Host| {
        counts.iter().for_each(|count| count.store(0, Relaxed));
        (0..3).for_each(|_| host.run(Input::Tick));
        counts.each_ref().map(|count| count.load(Relaxed))
    };
    assert_eq!(three_ticks(&mut host), [3, 0]);
    host.create_cluster();
    assert_eq!(three_ticks(&mut host), [3, 3]);
}
