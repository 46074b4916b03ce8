//! Times a call that a task serves, for the metrics and the log of slow requests. The calls that go straight to the
//! driver are timed by their `Caller`.

use std::sync::Arc;
use std::time::Instant;

use tidemark_core::Failure;

use crate::api::call::requester::Requester;
use crate::observe::calls::{CallKind, MethodId};
use crate::observe::metrics::Metrics;
use crate::observe::slow_log::{Answered, Subject};

pub(in crate::api) struct Stopwatch {
    metrics: Arc<Metrics>,
    method: MethodId,
    began: Instant,
}

impl Stopwatch {
    pub fn start(metrics: &Arc<Metrics>, method: MethodId) -> Self {
        Self { metrics: Arc::clone(metrics), method, began: Instant::now() }
    }

    pub fn stop(self, failure: Option<&Failure>, client: &Requester) {
        let (Self { metrics, method, began }, now) = (self, Instant::now());
        let (took, subject) = (now - began, &Subject::NONE);
        match failure {
            None => metrics.calls.succeeded(method, CallKind::Other, took),
            Some(why) => metrics.calls.failed(method, why),
        }
        if !method.is_lasting() {
            let answered = Answered {
                method,
                client,
                subject,
                took,
                is_costly: false,
                failure,
                reply_bytes: None,
            };
            metrics.slow_log.note(&answered, now);
        }
    }
}
