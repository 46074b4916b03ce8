//! Tidemark's own `Node` service, whose messages are defined in [`own`].

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use tidemark_core::{Failure, Operation, Reply};
use tidemark_replica::InitError;

use crate::api::backend::Backend;
use crate::api::call::audit;
use crate::api::call::caller::Terms;
use crate::api::call::requester::Requester;
use crate::api::own;
use crate::api::service::Service;
use crate::api::services::backup;
use crate::api::services::handler::Handler;

pub(in crate::api) fn method(path: &str) -> Option<Handler> {
    Some(match path {
        own::STATUS => {
            Handler::unary(|service, own::Empty {}| ready(Ok(status(&service)))).for_anyone()
        }
        own::INIT => Handler::unary_for(init).for_founders().taking_effect(),
        own::BACKUP => {
            Handler::new(async |service, call| backup::start(&service, call).await).for_backups()
        }
        _ => return None,
    })
}

fn status(service: &Service) -> own::StatusReply {
    own::StatusReply { json: service.backend.status.latest().to_json().into() }
}

async fn init(
    service: Arc<Service>,
    who: Requester,
    request: own::InitRequest,
) -> Result<own::InitReply, Failure> {
    if request.token == 0 {
        return Err(Failure::Invalid("the token of an init cannot be zero".to_owned()));
    }
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    let unused_index = tidemark_log::Index(now.as_micros() as u64);
    let token = tidemark_replica::InitToken(request.token);
    let may_be_empty = !request.from_seed && service.backend.status.membership().cluster.is_none();
    let owner = if may_be_empty { service.archive_owner.poll(token) } else { Poll::Ready(None) };
    let Poll::Ready(owner) = owner else {
        return Ok(own::InitReply { waiting: Some("the archive has yet to answer".to_owned()) });
    };
    // Every volume is missing, and a script runs `init`. In an empty ledger, all the archived slots would be free again.
    let from_seed = request.from_seed || owner.is_some();
    let request = tidemark_replica::InitRequest { token, unused_index, from_seed };
    let (backend, init) = (&service.backend, Operation::Init(request));
    // Anybody can repeat the call that created the cluster, which changes nothing. And the call that does create it
    // is only told to wait. So the line is for the request, and is written once for each run of `init`.
    if backend.status.membership().cluster.is_none()
        && service.logged_init_token.swap(token.0, Relaxed) != token.0
    {
        audit::note_request(&who, format_args!("{init:?}"));
    }
    let outcome = backend.post(Backend::itself().connection(), init, Terms::default()).await;
    if let Ok(Reply::Members(membership)) = &outcome {
        backend.status.note_membership(membership);
    }
    match outcome {
        Ok(_) => Ok(own::InitReply { waiting: None }),
        Err(Failure::Unavailable(why)) => Ok(own::InitReply { waiting: Some(why) }),
        Err(Failure::Rejected(why)) if why == InitError::NoSeed.to_string() => {
            Err(Failure::Rejected(owner.map_or(why, beside_an_archive)))
        }
        Err(failure) => Err(failure),
    }
}

fn beside_an_archive(owner: u64) -> String {
    format!(
        "the cluster would be empty, but its archive has the writes of cluster {owner:x}. Check that the volumes are \
         mounted. If they are lost, restore that archive. To start afresh, give the members another --archive"
    )
}
