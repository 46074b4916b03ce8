//! Tidemark's own `Standbys` service, with which root admits and removes standbys.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_core::status::Role;
use tidemark_kv::auth::{Admitted, Standbys};
use tidemark_kv::{ChangeStandbys, Command};
use tidemark_replica::{ClusterVersion, DiskId};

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
    change_standbys(&service.backend, &who, request).await
}

/// Ends the admission of a member that is about to be removed, if it has one. Returns the change that admits it again.
///
/// Every voter of a successor was admitted as a standby. If that outlasted its removal, it could start as one again, and read
/// and write as root. The admission ends first, since the removed member may be this very node.
pub(super) async fn withdraw_member(
    backend: &Backend,
    who: &Requester,
    id: DiskId,
) -> Result<Option<ChangeStandbys>, Failure> {
    let (membership, standbys) =
        (backend.status.membership(), backend.store.policy().standbys().clone());
    let member = membership.members.iter().find(|it| it.disk == id || it.public_id() == id);
    // A cluster that waits for copies of its seed takes no write.
    let takes_writes = membership.is_established() && membership.version >= ClusterVersion::THIRD;
    let may_be_admitted =
        |name: &String| standbys.get(name).is_some() || !backend.status.is_ready();
    let name =
        member.map(|it| it.name.to_string()).filter(|it| takes_writes && may_be_admitted(it));
    let Some(name) = name else { return Ok(None) };
    let standby = Some(Admitted { name: name.clone(), keys: Vec::new() });
    let removal = ChangeStandbys { standby, is_removal: true, ..ChangeStandbys::default() };
    let before = change_standbys(backend, who, removal).await?;
    let Some(admitted) = before.get(&name) else { return Ok(None) };
    let is_shared = admitted.keys.iter().any(|it| before.shared.contains(it));
    Ok(Some(ChangeStandbys {
        standby: Some(admitted.clone()),
        is_shared,
        ..ChangeStandbys::default()
    }))
}

pub(super) async fn change_standbys(
    backend: &Backend,
    who: &Requester,
    request: ChangeStandbys,
) -> Result<Standbys, Failure> {
    let verb = if request.is_removal { "RemoveStandby" } else { "AddStandby" };
    let what = request.standby.as_ref().map(|it| format!("{verb} {:?}", it.name));
    let request = if let Some(standby) = &request.standby {
        // Its earlier keys would leave the list unsettled, and be free for good. So those cannot wait for absent members.
        let ChangeStandbys { mut found_own, found_shared, .. } = settling(backend).0;
        found_own.retain(|it| it.name == standby.name);
        // `Backend::check` refuses it unless that is so.
        ChangeStandbys { found_own, found_shared, is_own: !request.is_shared, ..request }
    } else {
        ChangeStandbys::default()
    };
    let outcome = backend.command(who, Command::ChangeStandbys(request)).await;
    what.inspect(|what| audit::note_change(who, what, &outcome));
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
