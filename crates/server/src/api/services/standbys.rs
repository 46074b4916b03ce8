//! Tidemark's own `Standbys` service, with which root admits and removes standbys.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_core::status::Role;
use tidemark_kv::auth::Standbys;
use tidemark_kv::{ChangeStandbys, Command};

use crate::api::backend::Backend;
use crate::api::call::audit;
use crate::api::call::requester::Requester;
use crate::api::own::CHANGE_STANDBYS;
use crate::api::service::Service;
use crate::api::services::handler::Handler;

const SETTLING_INTERVAL: Duration = Duration::from_secs(1);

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
    // A key that leaves the list unsettled would be free for good. So this does not wait to meet every member.
    let request = if request.standby.is_some() {
        let ChangeStandbys { found_own, found_shared, .. } = settling(&service.backend).0;
        // `Backend::check` refuses it unless that is so.
        ChangeStandbys { found_own, found_shared, is_own: !request.is_shared, ..request }
    } else {
        ChangeStandbys::default()
    };
    let outcome = service.backend.command(&who, Command::ChangeStandbys(request)).await;
    what.inspect(|what| audit::note_change(&who, what, &outcome));
    Ok(outcome?.0)
}

/// Has the leader settle the keys that an earlier program has admitted. It never ends, since such a program may lead again.
pub(in crate::api) async fn settle_keys(backend: Arc<Backend>) {
    loop {
        tokio::time::sleep(SETTLING_INTERVAL).await;
        if backend.status.latest().role != Role::Leader {
            continue;
        }
        let (change, has_met_all) = settling(&backend);
        if has_met_all && change != ChangeStandbys::default() {
            let node = Backend::itself();
            let outcome = backend.command::<Standbys>(&node, Command::ChangeStandbys(change)).await;
            audit::note_change(&node, "SettleStandbyKeys", &outcome);
        }
    }
}

fn settling(backend: &Backend) -> (ChangeStandbys, bool) {
    let handshake = &backend.handshake;
    let roster = handshake.roster.borrow().clone();
    roster.settling((&handshake.name, handshake.tls.own_certificate()))
}
