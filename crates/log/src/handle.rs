//! The methods of a running log, which any thread may call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::progress::Stage;
use crate::wait::Goal;
use crate::workers::Shared;
use crate::{
    Config, Entry, Index, Meta, Op, Position, Reader, Result, Stats, SyncTotals, Ticket, Wait,
};

/// Submits to a running [`Log`](crate::Log), and waits for it. Clones are cheap.
///
/// Operations take effect in the order in which they are submitted, so threads that append must
/// agree on an order themselves. Once the `Log` is dropped, submitting fails with
/// [`Error::Closed`](crate::Error::Closed).
#[derive(Clone, Debug)]
pub struct Handle {
    pub(crate) shared: Arc<Shared>,
}

impl Handle {
    /// Queues an operation, or refuses it and changes nothing. It never waits for the disk.
    pub fn submit(&self, op: Op) -> Result<Ticket> {
        self.shared.submit(op)
    }

    /// Submits [`Op::Append`].
    pub fn append(&self, entries: Vec<Entry>) -> Result<Ticket> {
        self.submit(Op::Append(entries))
    }

    /// Submits [`Op::TruncateSuffix`].
    pub fn truncate_suffix(&self, from: Index) -> Result<Ticket> {
        self.submit(Op::TruncateSuffix { from })
    }

    /// Submits [`Op::Reset`].
    pub fn reset(&self, base: Position) -> Result<Ticket> {
        self.submit(Op::Reset(base))
    }

    /// Submits [`Op::TruncatePrefix`].
    pub fn truncate_prefix(&self, through: Index, retain_bytes: u64) -> Result<Ticket> {
        self.submit(Op::TruncatePrefix { through, retain_bytes })
    }

    /// Submits [`Op::Save`].
    pub fn save(&self, meta: Meta) -> Result<Ticket> {
        self.submit(Op::Save(meta))
    }

    /// Submits [`Op::Overrule`].
    pub fn overrule(&self, meta: Meta) -> Result<Ticket> {
        self.submit(Op::Overrule(meta))
    }

    /// Submits [`Op::Sync`].
    pub fn sync(&self) -> Result<Ticket> {
        self.submit(Op::Sync)
    }

    /// Says how far the host knows the log to be committed. That goes to the disk with the next ack mark, at no
    /// cost, or soon after the next [`Op::Sync`]. An open gives it back as [`Found::commit`](crate::Found::commit).
    pub fn set_commit(&self, commit: Position) {
        self.shared.engine.advice.lock().commit = commit;
    }

    /// Makes [`Found::stopped_for`](crate::Found::stopped_for) count from [`ran_at`](Self::ran_at), as the log itself does
    /// every second.
    pub fn note_running(&self) {
        // A failure only makes that time longer, and the log's own next attempt reports it.
        if self.shared.progress.check_open().is_ok() {
            _ = self.shared.engine.note_running();
        }
    }

    /// The [uptime](crate::Disk::uptime) until which the log is known to have worked. That is now, unless it is waiting for
    /// its disk, or has failed, or its lease has lapsed.
    pub fn ran_at(&self) -> Duration {
        let engine = &self.shared.engine;
        engine.renew_lease().unwrap_or_else(|_| engine.lease.lock().ran_at)
    }

    /// Has this log count as standing still while `other` waits for its disk, and once that has failed. It is for a host that
    /// needs both logs. They must have the same clock.
    pub fn tie_lease_to(&self, other: &Self) {
        self.shared.engine.lease.lock().depend_on(other.shared.engine.disk_wait.clone());
    }

    /// From now on, the log stops with [`LeaseLapsed`](crate::Error::LeaseLapsed) if it finds that it has stood still for
    /// longer than `length`: its process was paused, or operations waited and none became durable. A full disk does not count.
    /// An idle log reads one block each second, to see that its disk answers.
    /// It then reports nothing more, and the next open counts the pause as part of its stop.
    ///
    /// `length` must be well above a second, and a shorter lease stays. To carry a lease over a restart, see [`Found::keep_lease`](crate::Found::keep_lease).
    pub fn hold_lease(&self, length: Duration) {
        self.note_running();
        self.shared.engine.hold_lease(length);
    }

    /// From now on, the log [holds no lease](Self::hold_lease), unless that has lapsed already.
    pub fn release_lease(&self) {
        let engine = &self.shared.engine;
        engine.lease.lock().release(engine.disk.uptime());
    }

    /// Fails once the lease has lapsed, even if the log's threads have yet to notice. Ask before anything leaves the node.
    pub fn check_lease(&self) -> Result<()> {
        self.shared.engine.check_lease()
    }

    /// Suspends or resumes [`Config::copies_ack_mark`], for a host that only sometimes has peers to ask.
    pub fn set_skips_mark_copy(&self, skips: bool) {
        self.shared.engine.advice.lock().skips_mark_copy = skips;
    }

    /// A reader for any thread. It does not keep the log open.
    pub fn reader(&self) -> Reader {
        self.shared.engine.reader.clone()
    }

    /// The settings that it was opened with.
    pub fn config(&self) -> &Config {
        &self.shared.engine.config
    }

    /// Bytes that are submitted and not yet written. It is cheap enough to ask before every append.
    pub fn queued_bytes(&self) -> u64 {
        self.shared.engine.queued_bytes()
    }

    /// Tells the log whether its disk is nearly full. While it is, the log deletes truncated
    /// segments at once instead of keeping them for reuse, and neither reserves the space of new
    /// ones nor fills them with zeroes.
    pub fn set_short_of_space(&self, short: bool) {
        self.shared.set_short_of_space(short);
    }

    /// Ends each segment whose space is not reserved once it has about `bytes`, and at least 128 KiB.
    ///
    /// A prefix truncation frees only whole segments, and never the last. So a log that has less than a segment of free
    /// space can go on only with smaller ones. Give it a part of the free space.
    pub fn limit_segment_growth(&self, bytes: u64) {
        self.shared.engine.shortage.limit_growth(bytes);
    }

    /// Applies [that limit](Self::limit_segment_growth) to reserved segments too, or stops doing so. A larger one then ends
    /// at the next append, and gives back its unused space.
    pub fn limit_reserved_segments(&self, limits: bool) {
        self.shared.engine.shortage.limit_reserved_segments(limits);
    }

    // Off by default, because it can keep a core busy. It took 0.2 ms off the server's median write on
    // tmpfs. Turn it on while appends come often, if the disk is quick and a core is free. See
    // journal/decisions/137-no-thread-of-a-write-sleeps.md.
    /// Has the writer's thread look for new operations for this long before it sleeps, which saves
    /// waking it. It is zero at first.
    pub fn set_poll_time(&self, time: Duration) {
        *self.shared.poll_time.lock() = time;
    }

    /// Tells the log where it stands among those of its cluster. It is cheap enough for every tick.
    pub fn set_turn(&self, turn: crate::Turn) {
        *self.shared.engine.turn.lock() = turn;
    }

    /// Figures for metrics.
    pub fn stats(&self) -> Stats {
        self.shared.engine.stats()
    }

    /// The syncs so far. It is cheap enough for a host that paces its other I/O by their latency.
    pub fn sync_totals(&self) -> SyncTotals {
        self.shared.sync_clock.lock().totals(Instant::now())
    }

    /// Waits until this operation and all before it survive a power loss.
    pub fn durable(&self, ticket: Ticket) -> Wait {
        Wait::new(self.shared.clone(), Goal::Ticket(Stage::Durable, ticket))
    }

    /// Waits until this operation and all before it survive the process, and readers see them.
    pub fn written(&self, ticket: Ticket) -> Wait {
        Wait::new(self.shared.clone(), Goal::Ticket(Stage::Written, ticket))
    }

    /// Waits until the queue has room. The next append is then not refused as
    /// [`Busy`](crate::Error::Busy), whatever its size.
    pub fn room(&self) -> Wait {
        Wait::new(self.shared.clone(), Goal::Room)
    }

    /// As [`durable`](Self::durable), for a host that wants a callback. If the outcome is known
    /// already, `callback` runs at once. Otherwise it runs on the log's threads, and must not
    /// block.
    pub fn on_durable(&self, ticket: Ticket, callback: impl FnOnce(Result<()>) + Send + 'static) {
        self.shared.progress.add_waiter(Stage::Durable, ticket, Box::new(callback));
    }

    /// The highest ticket that is durable, for a host that polls. It fails if the log has stopped.
    pub fn durable_ticket(&self) -> Result<Ticket> {
        self.shared.progress.check_open()?;
        Ok(self.shared.progress.reached(Stage::Durable))
    }

    /// Whether a [`Notice::Stalled`](crate::Notice::Stalled) was given, and nothing has become
    /// durable since.
    pub fn is_stalled(&self) -> bool {
        self.shared.progress.is_stalled()
    }
}
