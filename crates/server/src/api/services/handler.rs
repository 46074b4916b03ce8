//! A method outside the `KV` service. Its calls are rare, so each gets a task on another thread than the
//! driver's.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use prost::Message;
use tidemark_core::Failure;
use tokio::time::timeout;

use crate::api::call::Call;
use crate::api::call::decode;
use crate::api::call::requester::Requester;
use crate::api::login::audience::Audience;
use crate::api::service::Service;

type Serve = Box<dyn FnOnce(Arc<Service>, Call) -> BoxFuture<'static, ()> + Send>;

/// Serves one call, and says who may make it. While users are on, that is only root unless it says otherwise.
pub(in crate::api) struct Handler {
    serve: Serve,
    audience: Audience,
    changes_cluster: bool,
}

impl Handler {
    /// A method that reads and answers its call by itself, as a stream must.
    pub(in crate::api) fn new<F: Future<Output = ()> + Send + 'static>(
        serve: impl FnOnce(Arc<Service>, Call) -> F + Send + 'static,
    ) -> Self {
        let serve: Serve = Box::new(|service, call| Box::pin(serve(service, call)));
        Self { serve, audience: Audience::Root, changes_cluster: false }
    }

    /// A method that has one small request and one reply.
    pub(in crate::api) fn unary<Q, A, F>(
        answer: impl FnOnce(Arc<Service>, Q) -> F + Send + 'static,
    ) -> Self
    where
        Q: Message + Default,
        A: Message,
        F: Future<Output = Result<A, Failure>> + Send,
    {
        Self::unary_for(|service, _, request| answer(service, request))
    }

    /// Likewise, for a method that needs to know its caller.
    pub(in crate::api) fn unary_for<Q, A, F>(
        answer: impl FnOnce(Arc<Service>, Requester, Q) -> F + Send + 'static,
    ) -> Self
    where
        Q: Message + Default,
        A: Message,
        F: Future<Output = Result<A, Failure>> + Send,
    {
        Self::new(|service, mut call| async move {
            let request = call.request().await.and_then(decode::small);
            let moved = Arc::clone(&service);
            match call.attend(async |who| answer(moved, who, request?).await).await {
                Ok(reply) => call.answer(&reply, &service.metrics),
                Err(why) => call.fail(&why, &service.metrics),
            }
        })
    }

    pub(in crate::api) fn refusing(why: Failure) -> Self {
        Self::new(|service, call| async move { call.fail(&why, &service.metrics) }).for_anyone()
    }

    /// Opens a method that is public, or that makes all its requests as its caller.
    pub(in crate::api) fn for_anyone(self) -> Self {
        Self { audience: Audience::Anyone, ..self }
    }

    /// Keeps the method for operators.
    pub(in crate::api) fn for_operators(self) -> Self {
        Self { audience: Audience::Operators, ..self }
    }

    /// Keeps the method for operators, and for users who may take backups.
    pub(in crate::api) fn for_backups(self) -> Self {
        Self { audience: Audience::Backups, ..self }
    }

    /// Keeps the method for those who may create a cluster.
    pub(in crate::api) fn for_founders(self) -> Self {
        Self { audience: Audience::Founders, ..self }
    }

    /// Gives a call that is dropped an unknown outcome.
    pub(in crate::api) fn taking_effect(self) -> Self {
        Self { changes_cluster: true, ..self }
    }

    /// Likewise, and keeps the method for those whom a majority knows as operators.
    pub(in crate::api) fn changing_cluster(self) -> Self {
        Self { audience: Audience::CurrentOperators, ..self.taking_effect() }
    }

    pub(in crate::api) fn serve(self, service: &Arc<Service>, mut call: Call) {
        let moved = Arc::clone(service);
        service.aside.spawn(async move {
            if let Err(why) = admit(self.audience, &moved, &mut call).await {
                return call.fail(&why, &moved.metrics);
            }
            if self.changes_cluster {
                call.note_may_take_effect();
            }
            (self.serve)(moved, call).await;
        });
    }
}

/// A call that is not for everybody has one request, and is judged only once all of that has arrived.
///
/// Otherwise a client could open a call while it has the right, and choose the request after it has lost that.
async fn admit(audience: Audience, service: &Service, call: &mut Call) -> Result<(), Failure> {
    if audience == Audience::Anyone {
        return Ok(());
    }
    let late = |_| Failure::Unavailable("the request did not arrive in time".to_owned());
    timeout(service.call_timeout, call.await_request()).await.map_err(late)??;
    call.attend(async |who| audience.admit(&service.backend, &who).await).await
}
