//! Checks a read at a past revision against the state that was kept at that revision. No undo record is involved.

use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::response_op::Response as OpResponse;
use tidemark_etcd::pb::{RangeRequest, RangeResponse};
use tidemark_kv::auth::Principal;
use tidemark_kv::{Request, Response, read};
use tidemark_log::Index;

use super::calls::compacted;
use super::history::{History, Record};
use crate::clients::CallId;
use crate::violation::{Checked, require};

pub fn check_past_read(
    id: CallId,
    request: &Request,
    response: &Response,
    history: &History,
) -> Checked {
    let Some((range, shown)) = last_range(request, response).filter(|(it, _)| it.revision > 0)
    else {
        return Ok(());
    };
    let mut at_header = history.committed_at(Index(response.revision().cast_unsigned()));
    let is_readable = at_header.any(|it| compacted(&it.state) <= Some(range.revision));
    require!(is_readable, Linearizability, "call {id} has read a compacted revision");
    let present =
        Request::Range(RangeRequest { revision: 0, ..range.clone() }).by(Principal::operator());
    let agrees = |then: &Record| {
        let Ok(Response::Range(it)) = read(&then.state, &present) else { return false };
        RangeResponse { header: shown.header, ..it } == *shown
    };
    let is_right = history.committed_at(Index(range.revision.cast_unsigned())).any(agrees);
    require!(
        is_right,
        Linearizability,
        "call {id} was not shown the keys of revision {}",
        range.revision
    );
    Ok(())
}

fn last_range<'a>(
    request: &'a Request,
    response: &'a Response,
) -> Option<(&'a RangeRequest, &'a RangeResponse)> {
    match (request.body(), response) {
        (Request::Range(range), Response::Range(shown)) => Some((range, shown)),
        (Request::Txn(txn), Response::Txn(shown)) => {
            match (&txn.success.last()?.request, &shown.responses.last()?.response) {
                (Some(Op::RequestRange(range)), Some(OpResponse::ResponseRange(shown))) => {
                    Some((range, shown))
                }
                _ => None,
            }
        }
        _ => None,
    }
}
