//! `LeaseRevoke`. It is answered once all of the lease's keys are gone, for which it may first have to be closed.

use std::sync::Arc;
use std::time::Duration;

use tidemark_core::Failure;
use tidemark_etcd::pb::{
    LeaseRevokeRequest, LeaseRevokeResponse, LeaseTimeToLiveRequest, LeaseTimeToLiveResponse,
};
use tidemark_kv::lease::{Close, Closed, Revoke, Revoked};
use tidemark_kv::{Command, Refusal, Span};

use crate::api::backend::Backend;
use crate::api::call::Call;
use crate::api::call::requester::Requester;
use crate::api::call::{audit, decode};
use crate::api::service::Service;

/// The pause while no further keys can be hidden.
const SWEEP_PAUSE: Duration = Duration::from_millis(100);

pub(super) async fn serve(service: Arc<Service>, mut call: Call) {
    let id = match call.request().await.and_then(decode::flat) {
        Ok(LeaseRevokeRequest { id }) => id,
        Err(why) => return call.fail(&why, &service.metrics),
    };
    call.note_may_take_effect();
    match call.attend(async |who| revoke(&service.backend, &who, id).await).await {
        Ok(revision) => {
            let header = Some(service.backend.status.header(revision));
            call.answer(&LeaseRevokeResponse { header }, &service.metrics);
        }
        Err(why) => call.fail(&why, &service.metrics),
    }
}

/// Returns the revision at which the lease was gone.
///
/// Only the call that removes or closes an open lease succeeds. One that finds it closed is told that there is no such
/// lease, once that is true.
async fn revoke(backend: &Backend, who: &Requester, id: i64) -> Result<i64, Failure> {
    check_keys_agree(backend, who, id).await?;
    let what = format!("LeaseRevoke {id:x}");
    let step = async |is_closed| {
        let outcome =
            backend.command::<Revoked>(who, Command::Revoke(Revoke { id, is_closed })).await;
        outcome
            .inspect(|(it, _)| audit::note_keys(who, &what, it.deleted))
            .inspect_err(|why| audit::note_uncounted(who, &what, Err(why)))
    };
    let was_closed = match step(false).await {
        Err(Failure::Refused(
            Refusal::WriteTooLarge | Refusal::Contended | Refusal::TooManyRangeTombstones,
        )) => {
            let close = Command::Close(Close { id, if_due_at: None });
            let outcome = backend.command::<Closed>(who, close).await;
            // The leader deletes the keys from here on, even if this call takes no further step.
            audit::note_uncounted(who, &what, outcome.as_ref().map(|_| "ended a large lease"));
            outcome?.0.was_closed
        }
        Ok((Revoked { was_closed: true, .. }, _)) => return Err(Refusal::LeaseNotFound.into()),
        outcome => return outcome.map(|(_, revision)| revision),
    };
    loop {
        match step(true).await {
            Ok(_) if was_closed => return Err(Refusal::LeaseNotFound.into()),
            Ok((_, revision)) => return Ok(revision),
            // The leader deletes the keys of a closed lease too, and its steps spoil these.
            Err(Failure::Refused(Refusal::Contended)) => {}
            Err(Failure::Refused(Refusal::TooManyRangeTombstones)) => {
                tokio::time::sleep(SWEEP_PAUSE).await;
            }
            Err(_) => {
                let why = "the lease has ended, and its keys are being deleted";
                return Err(Failure::OutcomeUnknown(why.to_owned()));
            }
        }
    }
}

/// Refuses to revoke a lease that has a key whose row this node knows to differ between members. The leader may
/// not have heard of that yet, and would delete the row before the operator has decided.
async fn check_keys_agree(backend: &Backend, who: &Requester, id: i64) -> Result<(), Failure> {
    if backend.store.differing_rows() == 0 {
        return Ok(());
    }
    let read = |keys| Command::TimeToLive(LeaseTimeToLiveRequest { id, keys });
    // Whoever is no user is told only that. A user needs no right to read the keys.
    backend.command::<()>(who, read(false)).await?;
    let differs = match backend.command(&Backend::itself(), read(true)).await {
        Ok((LeaseTimeToLiveResponse { keys, .. }, _)) => {
            let view = backend.store.view();
            keys.iter().any(|key| view.differs_in(Span::Key(key)))
        }
        Err(Failure::Refused(Refusal::RangeTooLarge | Refusal::RowsMissing)) => false,
        Err(why) => return Err(why),
    };
    if differs { Err(Refusal::RowsDiffer.into()) } else { Ok(()) }
}
