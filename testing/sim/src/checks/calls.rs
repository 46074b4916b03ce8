//! What clients ask, and whether what they are told is true.
//!
//! Every write carries its call's number, and every answer names a revision. So no search for a
//! linearization is needed: the order is the trunk, each answer must be what a serial evaluation
//! gives at its revision, and no answer may be older than one that was given before its call began.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use fastrand::Rng;
use tidemark_core::{Answer, Failure, Operation, Reply};
use tidemark_etcd::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tidemark_kv::{
    Effects, MemoryState, Outcome, Refusal, Request, Response, Sequencer, View, prefetch, read,
};
use tidemark_log::{Index, Position};

use crate::agenda::Time;
use crate::checks::history::{History, Record};
use crate::coverage::CoverageMark;
use crate::plan::Plan;
use crate::trace::At;
use crate::violation::{Checked, broken, require};

/// A call's number.
pub type CallId = usize;

/// What a client can ask of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// Overwrite it, and learn what it held.
    Put,
    /// Take it if it is free, or else learn who has it.
    Claim,
    /// Free it if it is taken, against a receipt.
    Release,
    /// Touch it without a new value, which is refused if it is free.
    Renew,
    /// Read every slot.
    Read,
    /// The same, from whatever the node has.
    ReadLocally,
}

impl RequestKind {
    pub fn draw(rng: &mut Rng) -> Self {
        match rng.u8(..16) {
            0..4 => Self::Put,
            4..8 => Self::Claim,
            8..11 => Self::Release,
            11 => Self::Renew,
            12..15 => Self::Read,
            _ => Self::ReadLocally,
        }
    }

    pub fn request(self, id: CallId, plan: &Plan, rng: &mut Rng) -> Request {
        let key = Bytes::from(vec![b'a' + rng.u8(..plan.keys)]);
        let mut value = Vec::new();
        value.put_u64(id as u64);
        value.resize(rng.usize(8..=plan.value_bytes_max), b'.');
        let put = PutRequest { key: key.clone(), value: value.into(), ..PutRequest::default() };
        let receipt = Op::RequestPut(PutRequest { key: RECEIPT.into(), ..put.clone() });
        let free = Compare {
            result: CompareResult::Equal.into(),
            target: CompareTarget::Create.into(),
            key: key.clone(),
            target_union: Some(TargetUnion::CreateRevision(0)),
            ..Compare::default()
        };
        let branch =
            |ops: Vec<Op>| ops.into_iter().map(|op| RequestOp { request: Some(op) }).collect();
        let txn = |compare, success, failure| {
            Request::Txn(TxnRequest { compare, success: branch(success), failure: branch(failure) })
        };
        match self {
            Self::Put => Request::Put(PutRequest { prev_kv: true, ..put }),
            Self::Claim => {
                let owner = Op::RequestRange(RangeRequest { key, ..RangeRequest::default() });
                txn(vec![free], vec![Op::RequestPut(put)], vec![owner])
            }
            Self::Release => {
                let delete = DeleteRangeRequest { key, prev_kv: true, range_end: Bytes::new() };
                txn(vec![free], vec![], vec![Op::RequestDeleteRange(delete), receipt])
            }
            Self::Renew => {
                let touch = PutRequest { key, ignore_value: true, ..PutRequest::default() };
                txn(vec![], vec![Op::RequestPut(touch), receipt], vec![])
            }
            Self::Read | Self::ReadLocally => Request::Range(RangeRequest {
                key: "a".into(),
                range_end: "{".into(),
                serializable: self == Self::ReadLocally,
                ..RangeRequest::default()
            }),
        }
    }
}

const RECEIPT: &str = "receipt";

pub struct Call {
    pub operation: Operation,
    pub began: Time,
    /// The latest write that any answer had shown by then.
    floor: Index,
    /// The entry that it became, and the answer that goes with that.
    committed: Option<(Position, Response)>,
    /// It has been told that it wrote nothing.
    denied: bool,
    pub answer: Option<Answer>,
}

impl Call {
    /// Whether only a majority can answer it.
    pub fn is_linearizable(&self) -> bool {
        matches!(&self.operation, Operation::Kv(request) if !request.is_serializable())
    }
}

#[derive(Default)]
pub struct CallChecker {
    /// Whether a story has left no majority with room on its disks.
    pub majority_lacks_room: bool,
    pub all: Vec<Call>,
    floor: Index,
}

impl CallChecker {
    pub fn begin(&mut self, operation: Operation, now: Time) -> CallId {
        let (floor, committed, denied, answer) = (self.floor, None, false, None);
        self.all.push(Call { operation, began: now, floor, committed, denied, answer });
        self.all.len() - 1
    }

    pub fn has_written_since(&self, time: Time) -> bool {
        let mut recent = self.all.iter().rev().take_while(|call| call.began >= time);
        recent.any(|call| call.committed.is_some() && matches!(call.answer, Some(Ok(_))))
    }

    /// The entry must be what its call makes of the state before it, and that call's only one.
    pub fn check_commit(&mut self, record: &Record, history: &History) -> Checked {
        let position = record.entry.position();
        let last_put = Effects::of(&record.entry).flatten().filter_map(|it| it.content).last();
        let Some((_, mut value)) = last_put else { return Ok(()) };
        let id = value.get_u64() as CallId;
        let call = &mut self.all[id];
        let Operation::Kv(request) = &call.operation else {
            unreachable!("only KV calls write values")
        };
        require!(!call.denied, NotApplied, "call {id} was refused, and is now {}", At(position));
        require!(call.committed.is_none(), Linearizability, "call {id} was written twice");
        match serially(request, &history.record(record.parent)?.state) {
            Outcome::Write { effects, response } if effects == record.entry.payload => {
                call.committed = Some((position, response));
                Ok(())
            }
            _ => broken!(Linearizability, "call {id} became {} on a stale view", At(position)),
        }
    }

    pub fn check_answer(
        &mut self,
        id: CallId,
        answer: Answer,
        history: &History,
    ) -> Checked<CoverageMark> {
        let call = &mut self.all[id];
        require!(call.answer.is_none(), Liveness, "call {id} was answered twice");
        let sight = match (&call.operation, &answer) {
            (_, Err(Failure::OutcomeUnknown(_))) => CoverageMark::OutcomeUnknown,
            (Operation::Kv(request), Ok(Reply::Kv(response))) => {
                let shown = check_response(id, call, request, response, history)?;
                if call.is_linearizable() {
                    self.floor = self.floor.max(shown);
                }
                call.denied = call.committed.is_none();
                match call.committed {
                    Some(_) => CoverageMark::WriteAnswered,
                    None if request.is_read_only() => CoverageMark::ReadAnswered,
                    None => CoverageMark::ClaimRefused,
                }
            }
            (Operation::Kv(request), Err(failure)) => {
                if let Some((at, _)) =
                    call.committed.as_ref().filter(|it| history.is_committed(it.0))
                {
                    return broken!(
                        NotApplied,
                        "call {id} is {}, and was told: {failure}",
                        At(*at)
                    );
                }
                if *failure == Failure::Refused(Refusal::NoSpace) {
                    let justified = self.majority_lacks_room && request.may_put();
                    require!(justified, Liveness, "call {id} was refused for lack of room");
                } else if let Failure::Refused(refusal) = failure {
                    check_refusal(id, call, request, *refusal, history)?;
                }
                call.denied = true;
                CoverageMark::NotApplied
            }
            (Operation::Change(_), Ok(Reply::Members(members))) => {
                let committed = history.memberships().contains(members);
                require!(committed, Durability, "call {id} was shown a membership that never was");
                CoverageMark::MembershipChanged
            }
            (Operation::Init(cluster_id), Ok(Reply::Members(members))) => {
                let is_ours = members.cluster.is_some_and(|it| it.cluster_id == *cluster_id);
                require!(is_ours, OneHistory, "call {id} was shown another request's cluster");
                CoverageMark::Created
            }
            (Operation::MoveLeader(_), Ok(_)) => CoverageMark::LeaderMoved,
            (_, Err(_)) => CoverageMark::NotApplied,
            (_, Ok(_)) => return broken!(Linearizability, "call {id} got another call's answer"),
        };
        call.answer = Some(answer);
        Ok(sight)
    }
}

/// Returns the latest write that the response shows.
fn check_response(
    id: CallId,
    call: &Call,
    request: &Arc<Request>,
    response: &Response,
    history: &History,
) -> Checked<Index> {
    let (revision, floor) = (Index(response.revision() as u64), call.floor);
    let fresh = revision >= floor || !call.is_linearizable();
    require!(fresh, Linearizability, "call {id} saw revision {revision} after {floor} was shown");
    if let Some((position, expected)) = &call.committed {
        let right = response == expected;
        require!(right, Linearizability, "call {id} is {}, and was told otherwise", At(*position));
        return Ok(revision);
    }
    let gives = |record: &&Record| {
        if request.is_read_only() {
            return read(&record.state, request).is_ok_and(|it| it == *response);
        }
        let outcome = serially(request, &record.state);
        matches!(outcome, Outcome::Read { response: it, .. } if it == *response)
    };
    match history.committed_at(revision).find(gives) {
        Some(record) => Ok(record.last_write),
        None => {
            broken!(Linearizability, "no committed state gives call {id}'s answer at {revision}")
        }
    }
}

/// A refusal names no revision, so any that was current during the call will do.
fn check_refusal(
    id: CallId,
    call: &Call,
    request: &Request,
    refusal: Refusal,
    history: &History,
) -> Checked {
    let gives = |record: &Record| {
        let outcome = serially(request, &record.state);
        matches!(outcome, Outcome::Refused { refusal: it, .. } if it == refusal)
    };
    let mut candidates = (call.floor.0..).map(Index).map_while(|index| {
        let mut records = history.committed_at(index).peekable();
        records.peek().is_some().then_some(records)
    });
    let justified = refusal.is_transient() || candidates.any(|mut records| records.any(gives));
    require!(justified, Linearizability, "no state during call {id} gives: {refusal}");
    Ok(())
}

/// What a request does when nothing else is under way: no overlay is involved.
fn serially(request: &Request, state: &MemoryState) -> Outcome {
    let applied = state.applied().index;
    let mut sequencer = Sequencer::new(applied, usize::MAX);
    let ticket = sequencer.begin();
    sequencer.evaluate(ticket, request, prefetch(state, request), applied + 1)
}
