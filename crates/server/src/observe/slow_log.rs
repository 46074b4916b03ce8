//! Logs the requests that were slow or costly, with the client that made them.
//!
//! A line has the beginning of the request's first key, with all but printable ASCII escaped. It never has a value.

use std::fmt::Display;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use tidemark_core::Failure;
use tidemark_etcd::Code;
use tidemark_etcd::pb::request_op::Request as Op;
use tidemark_etcd::pb::{RequestOp, TxnRequest};
use tidemark_kv::Request;

use super::calls::{MethodId, code_of};
use super::log_limit::LogLimit;

const KEY_BYTES_MAX: usize = 61;
const BURST_LINES: u32 = 10;

/// What a request is about. It is copied for every call, so it needs no allocation.
pub(crate) struct Subject {
    key: [u8; KEY_BYTES_MAX],
    /// It is one more than what is kept if the key is longer.
    key_len: u8,
    is_range: bool,
}

impl Subject {
    pub const NONE: Self = Self { key: [0; KEY_BYTES_MAX], key_len: 0, is_range: false };

    pub fn of(request: &Request) -> Self {
        match request {
            Request::Range(it) | Request::Page(it) => Self::new(&it.key, &it.range_end),
            Request::Put(it) => Self::new(&it.key, &[]),
            Request::DeleteRange(it) => Self::new(&it.key, &it.range_end),
            Request::Add(it) => Self::new(&it.key, &[]),
            Request::Txn(it) => Self::of_txn(it),
            Request::Command(_) => Self::NONE,
            Request::By(_, request) => Self::of(request),
        }
    }

    fn of_txn(txn: &TxnRequest) -> Self {
        if let Some(it) = txn.compare.first() {
            return Self::new(&it.key, &it.range_end);
        }
        let Some(RequestOp { request: Some(first) }) = txn.success.first() else {
            return Self::NONE;
        };
        match first {
            Op::RequestRange(it) => Self::new(&it.key, &it.range_end),
            Op::RequestPut(it) => Self::new(&it.key, &[]),
            Op::RequestDeleteRange(it) => Self::new(&it.key, &it.range_end),
            Op::RequestAdd(it) => Self::new(&it.key, &[]),
            Op::RequestTxn(it) => Self::of_txn(it),
        }
    }

    pub fn new(whole: &[u8], range_end: &[u8]) -> Self {
        let (mut key, kept) = ([0; KEY_BYTES_MAX], whole.len().min(KEY_BYTES_MAX));
        key[..kept].copy_from_slice(&whole[..kept]);
        Self {
            key,
            key_len: whole.len().min(KEY_BYTES_MAX + 1) as u8,
            is_range: !range_end.is_empty(),
        }
    }

    fn key_as_text(&self) -> Option<String> {
        match self.key.get(..self.key_len.into()) {
            Some([]) => None,
            Some(whole) => Some(whole.escape_ascii().to_string()),
            None => Some(format!("{}...", self.key.escape_ascii())),
        }
    }
}

/// A request that has been answered.
pub(crate) struct Answered<'a> {
    pub method: MethodId,
    /// It must escape any name that the client has chosen.
    pub client: &'a dyn Display,
    pub subject: &'a Subject,
    pub took: Duration,
    pub is_costly: bool,
    pub failure: Option<&'a Failure>,
    pub reply_bytes: Option<usize>,
}

#[derive(Debug)]
pub(crate) struct SlowLog {
    /// It is `--slow-request-time`. Zero turns the lines off.
    threshold: Duration,
    pub slow: Counter,
    pub costly: Counter,
    /// Each kind has a limit of its own, so that routine scans cannot hide a slow write.
    slow_lines: LogLimit,
    costly_lines: LogLimit,
}

impl SlowLog {
    pub fn new(threshold: Duration) -> Self {
        Self {
            threshold,
            slow: Counter::default(),
            costly: Counter::default(),
            slow_lines: LogLimit::new(BURST_LINES, Duration::from_secs(2)),
            costly_lines: LogLimit::new(BURST_LINES, Duration::from_secs(10)),
        }
    }

    pub fn note(&self, answered: &Answered<'_>, now: Instant) {
        let is_on = !self.threshold.is_zero();
        let is_slow = is_on && answered.took >= self.threshold;
        if is_slow {
            self.slow.inc();
        }
        if answered.is_costly {
            self.costly.inc();
        }
        if answered.is_costly && is_on {
            write(&self.costly_lines, "costly request", answered, now);
        } else if is_slow {
            write(&self.slow_lines, "slow request", answered, now);
        }
    }
}

#[cold]
fn write(limit: &LogLimit, what: &str, answered: &Answered<'_>, now: Instant) {
    let Some(skipped) = limit.admit(now) else { return };
    let Answered { method, client, subject, took, failure, reply_bytes, .. } = *answered;
    tracing::info!(
        %method,
        %client,
        took_ms = took.as_micros() as f64 / 1e3,
        key = subject.key_as_text(),
        range = subject.is_range.then_some(true),
        code = ?failure.map_or(Code::Ok, code_of),
        reply_bytes,
        skipped = Some(skipped).filter(|it| *it > 0),
        "{what}"
    );
}
