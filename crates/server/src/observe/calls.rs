//! The metrics of each gRPC method.

use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use tidemark_core::Failure;
use tidemark_etcd::{Code, JSON_ROUTES, method};

use super::histogram::Histogram;

/// The methods that have no path in JSON. The last stands for all unknown ones, so that no client can add a series.
const OTHERS: [&str; 10] = [
    method::BATCH,
    method::LOGIN,
    method::HEALTH_CHECK,
    method::HEALTH_WATCH,
    "/tidemark.Node/Status",
    BACKUP,
    "/tidemark.Node/Init",
    "/tidemark.Disk/Vouch",
    "/tidemark.Upgrade/Finish",
    "Other",
];
const BACKUP: &str = "/tidemark.Node/Backup";
const METHODS: usize = JSON_ROUTES.len() + OTHERS.len();
const CODES: usize = Code::Unauthenticated as usize + 1;

/// Names a method in one byte. It is displayed as `Service.Method`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MethodId(u8);

impl MethodId {
    /// The methods of the `KV` service are found first.
    pub fn of(path: &str) -> Self {
        Self(Self::paths().position(|it| it == path).unwrap_or(METHODS - 1) as u8)
    }

    /// Whether its calls are meant to last, because they wait for something or are paced.
    pub fn is_lasting(self) -> bool {
        use method::{CAMPAIGN, HEALTH_WATCH, LEASE_KEEP_ALIVE, LOCK, OBSERVE, WATCH};
        matches!(
            self.path(),
            WATCH | LEASE_KEEP_ALIVE | HEALTH_WATCH | LOCK | CAMPAIGN | OBSERVE | BACKUP
        )
    }

    fn paths() -> impl Iterator<Item = &'static str> {
        JSON_ROUTES.iter().map(|(_, grpc)| *grpc).chain(OTHERS)
    }

    fn path(self) -> &'static str {
        Self::paths().nth(self.0.into()).expect("it is a place among these")
    }
}

impl fmt::Display for MethodId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.path().rsplit('.').next().unwrap_or_default().replace('/', "."))
    }
}

/// The code that a call's client has seen. One that has left was told `CANCELLED` by its own library.
pub(super) fn code_of(failure: &Failure) -> Code {
    if matches!(failure, Failure::Abandoned) { Code::Cancelled } else { failure.code() }
}

/// What a call was to the state machine.
#[derive(Clone, Copy)]
pub(crate) enum CallKind {
    Write,
    Read,
    /// A task of the API server has served it.
    Other,
}

/// A call is recorded once, under its method and its kind. A scrape adds those up in both ways.
#[derive(Debug)]
pub(crate) struct CallMetrics(Vec<OfMethod>);

#[derive(Debug, Default)]
struct OfMethod {
    successes: [Histogram; CallKind::Other as usize + 1],
    errors: [AtomicU64; CODES],
}

impl CallMetrics {
    pub fn new() -> Self {
        Self((0..METHODS).map(|_| OfMethod::default()).collect())
    }

    pub fn succeeded(&self, method: MethodId, kind: CallKind, took: Duration) {
        self.0[usize::from(method.0)].successes[kind as usize].observe(took);
    }

    pub fn failed(&self, method: MethodId, why: &Failure) {
        self.0[usize::from(method.0)].errors[code_of(why) as usize].fetch_add(1, Relaxed);
    }

    pub(super) fn of_kind(&self, kind: CallKind) -> Histogram {
        self.0.iter().map(|method| &method.successes[kind as usize]).sum()
    }

    /// Leaves out what has never happened.
    pub(super) fn encode(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        let methods =
            || (0..).map(|id| ("method", MethodId(id).to_string())).take(METHODS).zip(&self.0);
        let help = "The duration of the calls that succeeded.";
        let mut family =
            encoder.encode_descriptor("call_seconds", help, None, MetricType::Histogram)?;
        for (label, method) in methods() {
            let all: Histogram = method.successes.iter().sum();
            if !all.is_empty() {
                all.encode(family.encode_family(&[label])?)?;
            }
        }
        let help = "Calls and streams that ended with an error, by its gRPC code.";
        let mut family =
            encoder.encode_descriptor("call_errors", help, None, MetricType::Counter)?;
        for (label, method) in methods() {
            let counts = method.errors.iter().map(|count| count.load(Relaxed)).enumerate();
            for (code, count) in counts.filter(|(_, count)| *count > 0) {
                let labels = [label.clone(), ("code", format!("{:?}", Code::from_number(code)))];
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
            }
        }
        Ok(())
    }
}
