//! A method outside the `KV` service. Its calls are rare, so each gets a task on another thread than the
//! driver's.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use prost::Message;
use tidemark_core::Failure;

use super::call::Call;
use super::decode;
use super::service::Service;

type Serve = Box<dyn FnOnce(Arc<Service>, Call) -> BoxFuture<'static, ()> + Send>;

/// Serves one call, and says who may make it.
pub(super) struct Handler {
    serve: Serve,
    is_for_operators: bool,
    changes_cluster: bool,
    is_urgent: bool,
}

impl Handler {
    /// A method that reads and answers its call by itself, as a stream must.
    pub(super) fn new<F: Future<Output = ()> + Send + 'static>(
        serve: impl FnOnce(Arc<Service>, Call) -> F + Send + 'static,
    ) -> Self {
        let serve: Serve = Box::new(|service, call| Box::pin(serve(service, call)));
        Self { serve, is_for_operators: false, changes_cluster: false, is_urgent: false }
    }

    /// A method that has one small request and one reply.
    pub(super) fn unary<Q, A, F>(answer: impl FnOnce(Arc<Service>, Q) -> F + Send + 'static) -> Self
    where
        Q: Message + Default,
        A: Message,
        F: Future<Output = Result<A, Failure>> + Send,
    {
        Self::new(|service, mut call| async move {
            let request = call.request().await.and_then(decode::small);
            match async { answer(Arc::clone(&service), request?).await }.await {
                Ok(reply) => call.answer(&reply),
                Err(why) => call.fail(&why, &service.metrics),
            }
        })
    }

    pub(super) fn refusing(why: Failure) -> Self {
        Self::new(|service, call| async move { call.fail(&why, &service.metrics) })
    }

    /// Keeps the method for operators.
    pub(super) fn for_operators(self) -> Self {
        Self { is_for_operators: true, ..self }
    }

    /// Keeps the method for operators, and gives a call that is dropped an unknown outcome.
    pub(super) fn changing_cluster(self) -> Self {
        Self { changes_cluster: true, ..self.for_operators() }
    }

    /// Lets the method's requests arrive even while its connection is refused memory for others.
    pub(super) fn urgent(self) -> Self {
        Self { is_urgent: true, ..self }
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub(super) fn is_for_operators(&self) -> bool {
        self.is_for_operators
    }

    pub(super) fn serve(self, service: &Arc<Service>, mut call: Call) {
        let moved = Arc::clone(service);
        service.aside.spawn(async move {
            if self.changes_cluster {
                call.note_may_take_effect();
            }
            (self.serve)(moved, call).await;
        });
    }
}
