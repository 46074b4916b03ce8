//! Waits for a member's log and asks about its health, whether the log is its own or shared.

use std::time::Duration;

use tidemark_log::{Position, Result, Stats, Ticket};
use tidemark_log_groups::{GroupHandle, Wait};

/// The methods are those of [`tidemark_log::Handle`]. Clones are cheap, and none keeps the log open.
#[derive(Clone, Debug)]
pub struct Handle(pub(crate) Kind);

#[derive(Clone, Debug)]
pub(crate) enum Kind {
    Own(tidemark_log::Handle),
    Shared(GroupHandle),
}

/// Evaluates an expression that reads the same for both kinds.
macro_rules! on_either {
    ($handle:expr, $log:ident => $call:expr) => {
        match &$handle.0 {
            Kind::Own($log) => $call,
            Kind::Shared($log) => $call,
        }
    };
}

#[expect(missing_docs, reason = "the log describes them")]
#[expect(clippy::useless_conversion, reason = "only one kind needs it")]
impl Handle {
    pub fn durable(&self, ticket: Ticket) -> Wait {
        on_either!(self, log => log.durable(ticket).into())
    }

    pub fn on_durable(&self, ticket: Ticket, callback: impl FnOnce(Result<()>) + Send + 'static) {
        on_either!(self, log => log.on_durable(ticket, callback));
    }

    pub fn durable_ticket(&self) -> Result<Ticket> {
        on_either!(self, log => log.durable_ticket())
    }

    pub fn room(&self) -> Wait {
        on_either!(self, log => log.room().into())
    }

    pub fn set_commit(&self, commit: Position) {
        on_either!(self, log => log.set_commit(commit));
    }

    pub fn hold_lease(&self, length: Duration) {
        on_either!(self, log => log.hold_lease(length));
    }

    pub fn check_lease(&self) -> Result<()> {
        on_either!(self, log => log.check_lease())
    }

    pub fn is_stalled(&self) -> bool {
        on_either!(self, log => log.is_stalled()) || self.is_full()
    }

    pub fn stats(&self) -> Stats {
        on_either!(self, log => log.stats())
    }

    /// Has the log record the commit, even if no write follows.
    pub fn flush_commit(&self) -> Result<()> {
        match &self.0 {
            Kind::Own(log) => log.sync().map(drop),
            Kind::Shared(group) => group.flush_commit(),
        }
    }

    /// Whether the log takes no entries until it has been trimmed. The member must then go on applying those that it has.
    pub fn is_full(&self) -> bool {
        matches!(&self.0, Kind::Shared(group) if group.is_full())
    }

    /// Whether the queue is full. The member is then woken when it has moved.
    pub fn is_backlogged(&self) -> bool {
        match &self.0 {
            Kind::Own(log) => log.queued_bytes() >= log.config().queue_bytes_max,
            Kind::Shared(group) => group.is_backlogged(),
        }
    }
}
