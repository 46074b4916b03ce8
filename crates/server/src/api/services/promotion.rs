//! Tidemark's own `Promotion` service, by which `tidemark promote` gives its orders.

use std::sync::Arc;

use tidemark_core::promotion::{Order, Report, Stage};
use tidemark_core::{Failure, Operation};
use tidemark_replica::{Change, Membership};

use crate::api::backend::Backend;
use crate::api::call::audit;
use crate::api::call::requester::Requester;
use crate::api::login::audience::Audience;
use crate::api::own::{PROMOTE, PromoteMessage};
use crate::api::service::Service;
use crate::api::services::handler::Handler;
use crate::promotion::desk::{Desk, StandbyDesk, check_reaches, report_of_member};

/// A forced promotion has no majority to ask, so the node then goes by the policy that it last knew.
pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == PROMOTE).then(|| Handler::unary_for(promote).for_operators().taking_effect())
}

async fn promote(
    service: Arc<Service>,
    who: Requester,
    request: PromoteMessage,
) -> Result<PromoteMessage, Failure> {
    let malformed =
        |why| Failure::Invalid(format!("this is no order of `tidemark promote`: {why}"));
    let (order, backend) =
        (serde_json::from_slice(&request.json).map_err(malformed)?, &*service.backend);
    let report = match &backend.promotion {
        Desk::Member(joined) => report_of_member(joined.as_ref(), &backend.status)?,
        Desk::Standby(desk) => obey(desk, backend, &who, order).await?,
    };
    Ok(PromoteMessage { json: serde_json::to_vec(&report).expect("it has a JSON form").into() })
}

async fn obey(
    desk: &Arc<StandbyDesk>,
    backend: &Backend,
    who: &Requester,
    order: Order,
) -> Result<Report, Failure> {
    let before = desk.pass_on(Order::Look).await?;
    if matches!(before.stage, Stage::Voter { .. }) {
        return desk.pass_on(order).await;
    }
    let mut warning = None;
    match &order {
        Order::Look => return Ok(before),
        Order::Pledge(pledge) if pledge.successor.ballot > before.ballot => {
            if !pledge.is_resumed {
                check_reaches(&backend.handshake, &pledge.successor).await?;
            }
            audit::note_request(who, format_args!("{order:?}"));
        }
        Order::HandOver(pledge) if before.found.is_none() => {
            Audience::CurrentOperators.admit(backend, who).await?;
            let (predecessor, successor) = (pledge.predecessor, pledge.successor.clone());
            let change = Change::HandOver { predecessor, successor };
            backend.operate(who, Operation::Change(change)).await?;
        }
        Order::Claim(handover) => {
            let entry =
                backend.store.membership().map_err(|why| Failure::Unavailable(why.to_string()))?;
            let old = entry.and_then(|it| Membership::decode(&it.payload).ok()).unwrap_or_default();
            warning = desk.claim(handover, &old).await?;
        }
        Order::Begin { .. } => audit::note_request(who, format_args!("{order:?}")),
        _ => {}
    }
    Ok(Report { warning, ..desk.pass_on(order).await? })
}
