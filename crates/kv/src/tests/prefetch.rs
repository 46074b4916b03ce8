//! A write is refused only for the values that it uses.

use bytes::Bytes;
use tidemark_etcd::pb::compare::{CompareTarget, TargetUnion};
use tidemark_etcd::pb::range_request::SortOrder;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest};
use tidemark_log::{Index, Position};

use crate::testing::{ENTRY_BYTES_MAX, Serial, everything, put};
use crate::{
    Keys, MemoryState, Meta, Outcome, Refusal, Request, Sequencer, Span, Table, View, Visitor,
    prefetch,
};

fn branch(ops: impl IntoIterator<Item = Op>) -> Vec<RequestOp> {
    ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect()
}

fn overwrite(key: &'static str) -> Op {
    Op::RequestPut(PutRequest { key: key.into(), value: "new".into(), ..PutRequest::default() })
}

fn get(key: &'static str) -> Op {
    Op::RequestRange(RangeRequest { key: key.into(), ..RangeRequest::default() })
}

/// Runs `success` if `key` was last put at `revision`, and otherwise `failure`.
fn swap((key, revision): (&'static str, i64), success: Op, failure: Op) -> Request {
    let compare = Compare {
        key: key.into(),
        target: CompareTarget::Mod.into(),
        target_union: Some(TargetUnion::ModRevision(revision)),
        ..Compare::default()
    };
    let (success, failure) = (branch([success]), branch([failure]));
    Request::Txn(TxnRequest { compare: vec![compare], success, failure })
}

#[test]
fn a_write_may_name_more_values_than_it_may_use() {
    let mut model = Serial::default();
    for number in 0..20 {
        model.run(&put(format!("{number:02}"), vec![number; 1 << 20])).unwrap();
    }
    let last = |limit| {
        let range = RangeRequest { limit, sort_order: SortOrder::Descend.into(), ..everything() };
        let success = branch([Op::RequestRange(range), overwrite("!")]);
        Request::Txn(TxnRequest { success, ..TxnRequest::default() })
    };
    assert!(model.run(&last(16)).is_ok());
    assert_eq!(model.run(&last(17)), Err(Refusal::RangeTooLarge));

    let with_large_unused_branch = swap(("19", 0), Op::RequestRange(everything()), get("19"));
    let Request::Txn(mut txn) = with_large_unused_branch else { unreachable!() };
    txn.failure.extend(branch([overwrite("!")]));
    assert!(model.run(&Request::Txn(txn)).is_ok());
}

/// A state in which the value of `lost` is damaged on every member.
struct Damaged(MemoryState);

impl Keys for Damaged {
    fn scan(&self, table: Table, span: Span<'_>, visit: &mut Visitor<'_>) -> Result<(), Refusal> {
        self.0.scan(table, span, visit)
    }

    fn range_tombstones(&self) -> &crate::RangeTombstones {
        self.0.range_tombstones()
    }

    fn value(&self, key: &[u8], meta: Meta) -> Result<Bytes, Refusal> {
        if key == b"lost" { Err(Refusal::ValueLost) } else { self.0.value(key, meta) }
    }
}

impl View for Damaged {
    fn policy(&self) -> &crate::auth::Policy {
        self.0.policy()
    }

    fn applied(&self) -> Position {
        self.0.applied()
    }
}

/// Sequences `requests` with none applied, after `lost` and `sound` were put at revisions 1 and 2.
/// Returns the last one's refusal.
fn refusal_of_last(requests: &[Request]) -> Option<Refusal> {
    let mut model = Serial::default();
    for key in ["lost", "sound"] {
        // Only a long value can be lost without its row.
        model.run(&put(key, "old".repeat(100))).unwrap();
    }
    let (view, mut sequencer) = (Damaged(model.state), Sequencer::new(Index(2), ENTRY_BYTES_MAX));
    let mut last = None;
    for (index, request) in (3..).zip(requests) {
        let ticket = sequencer.begin();
        last = match sequencer.evaluate(ticket, request, prefetch(&view, request), Index(index)) {
            Outcome::Refused { refusal, .. } => Some(refusal),
            _ => None,
        };
    }
    last
}

#[test]
fn a_lost_value_refuses_only_a_write_that_reads_it() {
    let swap_at = |revision| swap(("lost", revision), overwrite("lost"), get("lost"));
    assert_eq!(refusal_of_last(&[swap_at(1)]), None);
    assert_eq!(refusal_of_last(&[swap_at(7)]), Some(Refusal::ValueLost));
    assert_eq!(refusal_of_last(&[put("lost", "new"), swap_at(7)]), None);
}

#[test]
fn a_write_that_turns_out_to_need_a_value_that_was_left_out_is_tried_again() {
    let Request::Txn(mut txn) = swap(("other", 0), overwrite("other"), get("sound")) else {
        unreachable!()
    };
    txn.failure.splice(..0, branch([get("lost")]));
    let requests = [put("other", "1"), put("lost", "new"), Request::Txn(txn)];
    assert_eq!(refusal_of_last(&requests), Some(Refusal::Contended));
}
