//! The trace of a run: what happened, in words. Nothing is formatted unless a trace is recorded.
//!
//! The nodes' own log lines are gathered too, so a trace reads as their logs would.

use std::cell::RefCell;
use std::fmt::{self, Write};

use tidemark_log::Position;
use tracing::subscriber::Interest;
use tracing::{Event, Metadata, Subscriber, span};

use crate::agenda::{TICK, Time};

/// How much a line matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Level {
    /// Faults, boots, elections, and whatever a node logs.
    Summary,
    /// Every message, call and operation of a log.
    Detail,
}

/// One line of a trace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// How much it matters.
    pub level: Level,
    /// The tick, the machine, and what happened.
    pub text: String,
}

#[derive(Default)]
struct Trace {
    now: Time,
    machine: Option<usize>,
    lines: Vec<Line>,
}

thread_local! {
    static TRACE: RefCell<Option<Trace>> = const { RefCell::new(None) };
}

/// Runs `run`, and returns the lines that it wrote.
pub fn record<T>(run: impl FnOnce() -> T) -> (T, Vec<Line>) {
    // `tracing` remembers for all threads whether a line is wanted, so one thread's own subscriber
    // would miss those that another reached first.
    let _already_set = tracing::subscriber::set_global_default(Logs);
    TRACE.set(Some(Trace::default()));
    let result = run();
    (result, TRACE.take().unwrap_or_default().lines)
}

/// Says when and where the next lines happen.
pub fn locate(now: Time, machine: Option<usize>) {
    TRACE.with_borrow_mut(|trace| {
        if let Some(trace) = trace {
            (trace.now, trace.machine) = (now, machine);
        }
    });
}

pub fn write_line(level: Level, what: fmt::Arguments<'_>) {
    TRACE.with_borrow_mut(|trace| {
        let Some(Trace { now, machine, lines }) = trace else { return };
        let machine = machine.map_or("  ".to_owned(), |machine| format!("n{machine}"));
        let text = format!("{:5}.{:03} {machine} {what}", *now / TICK, *now % TICK);
        lines.push(Line { level, text });
    });
}

macro_rules! note {
    ($($what:tt)+) => {
        $crate::trace::write_line($crate::trace::Level::Summary, format_args!($($what)+))
    };
}

macro_rules! detail {
    ($($what:tt)+) => {
        $crate::trace::write_line($crate::trace::Level::Detail, format_args!($($what)+))
    };
}

pub(super) use detail;
pub(super) use note;

/// Shows a position as `term/index`.
pub struct At(pub Position);

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.0.term, self.0.index)
    }
}

struct Logs;

impl Subscriber for Logs {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && TRACE.with_borrow(Option::is_some)
    }

    fn event(&self, event: &Event<'_>) {
        let mut text = String::new();
        event.record(&mut |field: &tracing::field::Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(text, "{value:?}"),
                name => write!(text, " {name}={value:?}"),
            };
        });
        note!("logs: {text}");
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
