//! However many calls are ready at once, one round does a bounded part of their work.

use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{PutRequest, RequestOp, TxnRequest};
use tidemark_kv::testing::put;

use super::*;

const CALLS: usize = 256;
const VALUE_BYTES: usize = 100 << 10;
const WIDE_OPEN: Limits = Limits {
    open_writes_max: 4 * CALLS,
    open_bytes_max: 64 << 20,
    queue_max: 4 * CALLS,
    window_max: 4 * CALLS,
    window_old_max: 4 * CALLS,
    unapplied_max: 8192,
    ..LIMITS
};

impl Host {
    /// Makes these calls at once, each on its own connection. Returns the results of the work that one poll asks for.
    fn begin_all(&mut self, requests: Vec<Request>) -> Vec<Input<'static, TestClient>> {
        for (connection, request) in (10..).zip(requests) {
            self.core.handle(Input::Call(NewCall {
                client: TestClient::default(),
                connection,
                operation: Operation::of(request),
                allowance: Allowance::default(),
                timeout_ticks: 1000,
            }));
        }
        let mut outputs = Vec::new();
        self.core.poll(&mut outputs);
        self.answers = self.core.drain_answers().map(|(_, answer)| answer).collect();
        outputs.into_iter().filter_map(|output| self.perform(output)).collect()
    }

    /// Takes all these results in one round, and returns how many entries that has proposed.
    fn propose_from(&mut self, results: Vec<Input<'static, TestClient>>) -> usize {
        let (before, mut outputs) = (self.core.replica().next_index(), Vec::new());
        for result in results {
            self.core.handle(result);
        }
        self.core.poll(&mut outputs);
        let proposed = self.core.replica().next_index().0 - before.0;
        let results: Vec<_> = outputs.into_iter().filter_map(|it| self.perform(it)).collect();
        for result in results {
            self.core.handle(result);
        }
        proposed as usize
    }

    /// The rest needs no tick.
    fn expect_served(&mut self, calls: usize) {
        self.run(Input::CallsRefused(false));
        assert_eq!(self.answers.iter().find_map(|it| it.as_ref().err()), None);
        assert_eq!(self.answers.len(), calls);
    }
}

fn txn(ops: impl IntoIterator<Item = Op>) -> Request {
    let success = ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect();
    Request::Txn(TxnRequest { success, ..TxnRequest::default() })
}

fn bid(number: usize) -> Op {
    Op::RequestPut(PutRequest { key: format!("bid/{number}").into(), ..PutRequest::default() })
}

fn put_that_keeps_its_value() -> Request {
    Request::Put(PutRequest { key: "slot".into(), ignore_value: true, ..PutRequest::default() })
}

#[test]
fn a_round_evaluates_only_some_of_many_contended_transactions() {
    const ROWS: usize = 500;
    let mut host = Host::leader_within(WIDE_OPEN);
    for first in (0..ROWS).step_by(100) {
        host.call(Operation::of(txn((first..first + 100).map(bid))));
    }
    host.run(Input::Tick);
    let (key, range_end) = ("bid/".into(), "bid0".into());
    let all = Op::RequestRange(RangeRequest { key, range_end, limit: 50, ..Default::default() });
    let results = host.begin_all((0..CALLS).map(|it| txn([bid(it), all.clone()])).collect());
    let proposed = host.propose_from(results);
    assert!(proposed * ROWS <= 10_000, "one round has evaluated {proposed}");
    host.expect_served(CALLS);
}

#[test]
fn short_writes_prefetch_no_more_long_values_than_there_is_room_for() {
    let mut host = Host::leader_within(WIDE_OPEN);
    host.call(Operation::of(put("slot", vec![0; VALUE_BYTES])));
    host.run(Input::Tick);
    let results = host.begin_all(vec![put_that_keeps_its_value(); CALLS]);
    let count = |it: &Input<'_, _>| if let Input::Prefetched(_, it) = it { it.count() } else { 0 };
    let prefetched: usize = results.iter().map(count).sum();
    assert!(prefetched * VALUE_BYTES <= LIMITS.overlay_bytes_max, "{prefetched} were read");
    host.propose_from(results);
    host.expect_served(CALLS);
}

/// Their prefetches have found a short value.
#[test]
fn short_writes_that_become_long_entries_do_not_overfill_the_log() {
    let mut host = Host::leader_within(WIDE_OPEN);
    host.call(Operation::of(put("slot", "")));
    host.run(Input::Tick);
    let mut requests = vec![put_that_keeps_its_value(); CALLS];
    requests[0] = put("slot", vec![0; VALUE_BYTES]);
    let (results, before) = (host.begin_all(requests), host.core.replica().next_index());
    host.is_disk_hung = true;
    for result in results {
        host.run(result);
    }
    let proposed = (host.core.replica().next_index().0 - before.0) as usize;
    assert!(proposed * VALUE_BYTES <= 2 * LIMITS.overlay_bytes_max, "{proposed} were proposed");
    host.is_disk_hung = false;
    host.expect_served(CALLS);
}

#[test]
fn a_round_answers_only_some_of_many_reads_of_a_recent_value() {
    let mut host = Host::leader_within(WIDE_OPEN);
    host.call(Operation::of(put("slot", vec![0; VALUE_BYTES])));
    host.run(Input::Tick);
    let results = host.begin_all(vec![read(1).request().clone(); CALLS]);
    assert!(results.is_empty(), "they need no other thread");
    assert!(host.answers.len() * VALUE_BYTES <= 5 << 20, "{} replies", host.answers.len());
    host.expect_served(CALLS);
}

#[test]
fn replies_do_not_pile_up_over_the_rounds_while_the_host_takes_none() {
    let mut host = Host::leader_within(WIDE_OPEN);
    host.call(Operation::of(put("slot", vec![0; VALUE_BYTES])));
    host.run(Input::Tick);
    host.begin_all(vec![read(1).request().clone(); CALLS]);
    for _ in 0..CALLS {
        host.core.poll(&mut Vec::new());
    }
    let replies = host.answers.len() + host.core.drain_answers().count();
    assert!(replies * VALUE_BYTES <= 9 << 20, "{replies} replies");
}
