//! Tidemark's own `Standbys` service, with which root admits and removes standbys.

use std::sync::Arc;

use tidemark_core::Failure;
use tidemark_kv::auth::Standbys;
use tidemark_kv::{ChangeStandbys, Command};

use crate::api::call::audit;
use crate::api::call::requester::Requester;
use crate::api::own::CHANGE_STANDBYS;
use crate::api::service::Service;
use crate::api::services::handler::Handler;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    (path == CHANGE_STANDBYS).then(|| Handler::unary_for(change).for_anyone().taking_effect())
}

async fn change(
    service: Arc<Service>,
    who: Requester,
    request: ChangeStandbys,
) -> Result<Standbys, Failure> {
    let verb = if request.is_removal { "RemoveStandby" } else { "AddStandby" };
    let what = request.standby.as_ref().map(|it| format!("{verb} {:?}", it.name));
    let outcome = service.backend.command(&who, Command::ChangeStandbys(request)).await;
    what.inspect(|what| audit::note_change(&who, what, &outcome));
    Ok(outcome?.0)
}
