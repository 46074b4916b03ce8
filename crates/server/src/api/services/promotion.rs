//! Tidemark's own `Promotion` service, by which `tidemark promote` gives its orders. The standby's core decides what each needs.

use std::sync::Arc;

use tidemark_core::promotion::{Duty, Findings, Order, Report};
use tidemark_core::{Failure, Operation};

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
    let mut findings = Findings::default();
    for duty in desk.duties(order.clone()).await? {
        match duty {
            Duty::Reach(first) => {
                check_reaches(&backend.handshake, &first, &backend.store.policy()).await?;
            }
            Duty::HandOver(change) => {
                Audience::CurrentOperators.admit(backend, who).await?;
                backend.operate(who, Operation::Change(change)).await?;
            }
            Duty::Inquire(inquiry) => findings = desk.inquire(*inquiry).await?,
        }
    }
    let (report, is_news) = desk.pass_on(order.clone(), findings).await?;
    if is_news {
        audit::note_request(who, format_args!("{order:?}"));
    }
    Ok(report)
}
