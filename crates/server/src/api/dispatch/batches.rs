//! Gives a batched stream what it needs of its connection.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use http::request::Parts;
use tidemark_core::Failure;
use tidemark_etcd::method;

use super::Dispatcher;
use super::interruptions::Interruptions;
use super::route::needs_leader;
use crate::api::call::Call;
use crate::api::call::requester::token_alone;
use crate::api::services::batch;

pub(super) fn serve(
    dispatcher: Arc<Dispatcher>,
    call: Call,
    head: &Parts,
) -> impl Future<Output = ()> + use<> {
    let (token, needs_leader) = (token_alone(&head.headers), needs_leader(head));
    async move {
        let mut stopping = dispatcher.service.stopping.subscribe();
        let mut interruptions = Interruptions::new(&dispatcher, &mut stopping);
        let sent_away = poll_fn(|cx| {
            let mut is_sent_away = false;
            // The connection has interruptions of its own, and closes itself.
            let _ = interruptions.poll(cx, || is_sent_away = true);
            let why = || Failure::Unavailable("this node is closing the connection".to_owned());
            if is_sent_away { Poll::Ready(why()) } else { Poll::Pending }
        });
        let identify = || dispatcher.credentials.requester(method::BATCH, &token);
        batch::serve(&dispatcher.service, (call, needs_leader), identify, sent_away).await;
    }
}
