//! Reads the state for clients' requests, on several pools of threads.
//!
//! A *prefetch* reads the rows that a write depends on, so that the core can evaluate the write
//! without I/O. A write that needs too many rows for that is *costly*. It is evaluated here as a
//! whole, into a *draft* that the core then accepts or rejects.
//!
//! Single keys and short ranges each get many threads, since all of those may be waiting for the
//! disk, and they stop when they have used a small allowance. Costly reads and writes get few
//! threads, so that they can neither hold up the rest nor fill the memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidemark_core::watchdog::{LONG_WORK_TICKS, SHORT_WORK_TICKS, Watchdog};
use tidemark_core::{
    Answer, Client, Core, Drafting, Encoding, Evaluation, Failure, Input, Origin, PART_BYTES_MAX,
    Read, Reply, ReplyMemory, Reservation, SMALL_REPLY_BYTES_MAX,
};
use tidemark_kv::{Cost, Draft, OnMiss, Prefetched};
use tidemark_store::Store;

use crate::mailbox::Mailbox;
use crate::workers::headroom::Headroom;
use crate::workers::pool::{Feeder, Pool, Standby, Work};

/// While the state is stalled, a job that has waited this long for a thread is taken back.
const STALLED_WAIT_MAX: Duration = Duration::from_millis(500);
/// A range that has to look at more than this is long.
const SHORT_RANGE_COST_MAX: Cost = Cost { rows: 8192, bytes: 512 << 10 };
/// A read of a few keys may load the largest value, but not several of them.
const KEYS_COST_MAX: Cost = Cost { rows: 8192, bytes: 2 << 20 };
/// A thread that has made more bytes of replies makes no more until those have been charged or refused, or for so long.
const UNTAKEN_BYTES_MAX: usize = PART_BYTES_MAX;
/// After a smaller batch it waits too, if its pool has made more than this.
const POOL_UNTAKEN_BYTES_MAX: usize = 4 << 20;
const UNTAKEN_WAIT_MAX: Duration = Duration::from_secs(1);

/// The results that reader threads hand to the driver.
pub(crate) enum ReaderEvent {
    /// Writes whose rows have been read, and the time when the first of them was submitted.
    Prefetched(Instant, Vec<(Evaluation, Box<Prefetched>)>),
    /// Answers are ready to be sent.
    Served(Vec<(Origin, Answer)>),
    /// A costly write has been evaluated.
    Drafted(Drafting, Box<Draft>),
}

/// The driver's handle on all the pools. Jobs are collected, and start at [`Self::submit`].
pub(crate) struct Readers {
    /// Read the rows of writes that name a few keys, as far as those are in memory.
    narrow_prefetchers: Pool<Prefetcher>,
    /// Wait for the disk for the others.
    waiting_prefetchers: Pool<Prefetcher>,
    /// Read the rows of writes that name ranges or many keys.
    wide_prefetchers: Pool<Prefetcher>,
    keys: Pool<ReadServer>,
    short_ranges: Pool<ReadServer>,
    long_ranges: Pool<ReadServer>,
    drafters: Pool<Drafter>,
    finishers: Pool<Finisher>,
}

impl Readers {
    /// Creates the pools. `threads_max` has the size of each cheap pool, and of each costly one.
    pub fn new(
        (threads_max, headroom): ([usize; 2], Headroom),
        store: &Arc<Store>,
        mailbox: &Mailbox<ReaderEvent>,
        watchdog: &Watchdog,
        replies: &ReplyMemory,
    ) -> std::io::Result<Self> {
        let (helpers, headroom) = ((watchdog, &Standby::start()?), Arc::new(headroom));
        let prefetchers = |name, threads_max, misses, ticks_max| {
            let prefetcher = Prefetcher { store: store.clone(), mailbox: mailbox.clone(), misses };
            Pool::new(name, threads_max, prefetcher, helpers, ticks_max)
        };
        let servers = |name, threads_max, cost_max, ticks_max| {
            let server = ReadServer {
                store: store.clone(),
                mailbox: mailbox.clone(),
                replies: replies.clone(),
                cost_max,
                headroom: headroom.clone(),
                untaken: Untaken::default(),
            };
            Pool::new(name, threads_max, server, helpers, ticks_max)
        };
        let [many, few] = threads_max;
        let waiting = prefetchers("prefetch-disk", many, None, SHORT_WORK_TICKS);
        Ok(Self {
            narrow_prefetchers: prefetchers(
                "prefetch",
                many,
                Some(waiting.feeder()),
                SHORT_WORK_TICKS,
            ),
            waiting_prefetchers: waiting,
            wide_prefetchers: prefetchers("prefetch-wide", few, None, LONG_WORK_TICKS),
            keys: servers("read", many, KEYS_COST_MAX, SHORT_WORK_TICKS),
            short_ranges: servers("read-short", many, SHORT_RANGE_COST_MAX, LONG_WORK_TICKS),
            long_ranges: servers("read-long", few, Cost::UNLIMITED, LONG_WORK_TICKS),
            drafters: Pool::new(
                "draft",
                // See `Limits::drafts_max`.
                few + 1,
                Drafter {
                    store: store.clone(),
                    mailbox: mailbox.clone(),
                    headroom: headroom.clone(),
                },
                helpers,
                LONG_WORK_TICKS,
            ),
            finishers: Pool::new(
                "finish-draft",
                few,
                Finisher { mailbox: mailbox.clone() },
                helpers,
                LONG_WORK_TICKS,
            ),
        })
    }

    /// Reads the rows that a write depends on. Even a row in memory is read on another thread,
    /// because any read may take RocksDB's mutex, which RocksDB sometimes holds across I/O.
    pub fn prefetch(&mut self, evaluation: Evaluation) {
        if evaluation.is_wide() {
            self.wide_prefetchers.push(evaluation);
        } else {
            self.narrow_prefetchers.push(evaluation);
        }
    }

    /// Serves a read, on the pool that suits its cost.
    pub fn serve(&mut self, read: Read) {
        let pool = match (read.allowance.costly, read.request.is_wide()) {
            (true, _) => &mut self.long_ranges,
            (false, true) => &mut self.short_ranges,
            (false, false) => &mut self.keys,
        };
        pool.push(read);
    }

    /// Evaluates a costly write.
    pub fn draft(&mut self, drafting: Drafting) {
        self.drafters.push(drafting);
    }

    /// Encodes the reply to a costly write, and sends it on.
    pub fn encode(&mut self, encoding: Encoding) {
        self.finishers.push(FinishJob::Reply(encoding));
    }

    /// Frees a draft, which may be too large to free on the driver's thread.
    pub fn discard(&mut self, draft: Box<Draft>) {
        self.finishers.push(FinishJob::Draft(draft));
    }

    /// Gives the core back the jobs that are queued behind hung reads, to be served elsewhere.
    pub fn return_waiting(&mut self, core: &mut Core<impl Client>, now: Instant) {
        let Some(time) = now.checked_sub(STALLED_WAIT_MAX) else { return };
        for pool in [
            &mut self.narrow_prefetchers,
            &mut self.waiting_prefetchers,
            &mut self.wide_prefetchers,
        ] {
            pool.take_waiting_since(time)
                .into_iter()
                .for_each(|it| core.handle(Input::NotPrefetched(it)));
        }
        for drafting in self.drafters.take_waiting_since(time) {
            core.handle(Input::NotDrafted(drafting));
        }
        for pool in [&mut self.keys, &mut self.short_ranges, &mut self.long_ranges] {
            pool.take_waiting_since(time)
                .into_iter()
                .for_each(|it| core.handle(Input::NotRead(it)));
        }
    }

    /// Starts all jobs that have been added since the last call.
    pub fn submit(&mut self, now: Instant) {
        self.narrow_prefetchers.submit(now);
        self.waiting_prefetchers.submit(now);
        self.wide_prefetchers.submit(now);
        for pool in [&mut self.keys, &mut self.short_ranges, &mut self.long_ranges] {
            pool.submit(now);
        }
        self.drafters.submit(now);
        self.finishers.submit(now);
    }
}

/// Reads the rows that a write depends on.
struct Prefetcher {
    store: Arc<Store>,
    mailbox: Mailbox<ReaderEvent>,
    /// The pool that takes the writes which would wait for the disk, unless this one waits itself.
    misses: Option<Feeder<Self>>,
}

impl Work for Prefetcher {
    type Job = Evaluation;
    type Output = (Evaluation, Box<Prefetched>);
    /// A job is a batch already. Under load another is nearly always waiting, and would hold this one up.
    const OUTPUTS_MAX: usize = 1;
    const POLLS: bool = true;

    fn run(&self, mut evaluation: Self::Job, _: &dyn Fn(usize)) -> Option<Self::Output> {
        let on_miss = self.misses.as_ref().map(|_| OnMiss::StartRead);
        let prefetched = evaluation.prefetch(&self.store.view(), on_miss);
        if let Some((pool, missed)) = self.misses.as_ref().zip(evaluation.take_missed()) {
            pool.submit(missed);
        }
        (evaluation.count() > 0).then_some((evaluation, prefetched))
    }

    fn deliver(&self, since: Instant, outputs: Vec<Self::Output>) {
        self.mailbox.post(ReaderEvent::Prefetched(since, outputs));
    }
}

/// Serves clients' reads.
struct ReadServer {
    store: Arc<Store>,
    mailbox: Mailbox<ReaderEvent>,
    replies: ReplyMemory,
    /// A read that needs more fails as too costly.
    cost_max: Cost,
    headroom: Arc<Headroom>,
    untaken: Untaken,
}

impl ReadServer {
    fn answer(&self, read: &Read, progress: &dyn Fn(usize)) -> Answer {
        read.run(&self.store.view(), self.cost_max, &self.replies, progress)
    }

    fn answer_costly(&self, read: &Read, progress: &dyn Fn(usize)) -> Answer {
        let job = self.headroom.begin_job(|| progress(0));
        if job.lacks_room() {
            return Err(Failure::Overloaded);
        }
        let answer = self.answer(read, &|rows| {
            progress(rows);
            job.note_step();
            if job.lacks_room() {
                read.stop();
            }
        });
        if job.lacks_room() { Err(Failure::Overloaded) } else { answer }
    }
}

impl Work for ReadServer {
    type Job = Read;
    type Output = (Origin, Answer);

    fn run(&self, read: Self::Job, progress: &dyn Fn(usize)) -> Option<Self::Output> {
        let answer = if self.is_unbounded() {
            self.answer_costly(&read, progress)
        } else {
            self.answer(&read, progress)
        };
        Some((read.origin, answer))
    }

    fn is_unbounded(&self) -> bool {
        self.cost_max.rows == Cost::UNLIMITED.rows
    }

    fn are_large(answers: &[Self::Output]) -> bool {
        reply_bytes(answers) > UNTAKEN_BYTES_MAX
    }

    fn deliver(&self, _since: Instant, mut answers: Vec<Self::Output>) {
        let (share, taken) = self.untaken.add(reply_bytes(&answers));
        for answer in &mut answers {
            if let (Origin::Client(_), Ok(Reply::Encoded(_, reservation))) = answer {
                *reservation = share.clone();
            }
        }
        drop(share);
        self.mailbox.post(ReaderEvent::Served(answers));
        if let Some(taken) = taken {
            let _ = taken.recv_timeout(UNTAKEN_WAIT_MAX);
        }
    }
}

/// The size of the replies to this node's own clients.
fn reply_bytes(answers: &[(Origin, Answer)]) -> usize {
    let bytes = |answer: &(Origin, Answer)| match answer {
        (Origin::Client(_), Ok(Reply::Encoded(reply, _))) => reply.body_len(),
        _ => 0,
    };
    answers.iter().map(bytes).sum()
}

/// The bytes of one pool's replies that have yet to be charged or refused, which happens on the thread of their connection.
///
/// 400 clients ask for a value of 1 MiB. Many threads make those replies faster than one can refuse them, and
/// all would be on their way at once. So would those to 8,000 reads of 120 KB, if each is slow and is delivered alone.
#[derive(Default)]
struct Untaken(Arc<AtomicUsize>);

impl Untaken {
    /// Counts a batch until its reservation is dropped. If its thread must wait for that, this also returns a channel
    /// that closes then.
    fn add(&self, bytes: usize) -> (Reservation, Option<mpsc::Receiver<()>>) {
        if bytes <= SMALL_REPLY_BYTES_MAX {
            return (Reservation::default(), None);
        }
        let share = Reservation::adding(bytes, &self.0);
        if bytes <= UNTAKEN_BYTES_MAX && self.0.load(Relaxed) <= POOL_UNTAKEN_BYTES_MAX {
            return (share, None);
        }
        let (receipt, taken) = mpsc::channel();
        (Reservation::holding((share, receipt)), Some(taken))
    }
}

/// Evaluates costly writes.
struct Drafter {
    headroom: Arc<Headroom>,
    store: Arc<Store>,
    mailbox: Mailbox<ReaderEvent>,
}

impl Work for Drafter {
    type Job = Drafting;
    type Output = ();

    /// It posts the result at once, since the next job may take long.
    fn run(&self, drafting: Self::Job, progress: &dyn Fn(usize)) -> Option<()> {
        // Leases end on time, however short memory is.
        let _job =
            (!drafting.is_background_task()).then(|| self.headroom.begin_job(|| progress(0)));
        let draft = Box::new(drafting.run(&self.store.view(), progress));
        self.mailbox.post(ReaderEvent::Drafted(drafting, draft));
        None
    }

    fn is_unbounded(&self) -> bool {
        true
    }

    fn deliver(&self, _since: Instant, _outputs: Vec<()>) {}
}

/// What remains to be done for a draft once the core has accepted or rejected it.
enum FinishJob {
    Reply(Encoding),
    Draft(Box<Draft>),
}

/// Encodes drafts' replies and frees their memory. Both take too long for the driver.
struct Finisher {
    mailbox: Mailbox<ReaderEvent>,
}

impl Work for Finisher {
    type Job = FinishJob;
    type Output = (Origin, Answer);

    fn run(&self, job: FinishJob, _: &dyn Fn(usize)) -> Option<Self::Output> {
        match job {
            FinishJob::Reply(encoding) => Some(encoding.run()),
            FinishJob::Draft(draft) => {
                drop(draft);
                None
            }
        }
    }

    fn deliver(&self, _since: Instant, answers: Vec<Self::Output>) {
        self.mailbox.post(ReaderEvent::Served(answers));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_waits_once_replies_that_were_delivered_one_by_one_add_up() {
        let untaken = Untaken::default();
        let fitting = POOL_UNTAKEN_BYTES_MAX / UNTAKEN_BYTES_MAX;
        let earlier: Vec<_> = (0..fitting).map(|_| untaken.add(UNTAKEN_BYTES_MAX)).collect();
        assert!(earlier.iter().all(|(_, taken)| taken.is_none()));

        let (share, taken) = untaken.add(UNTAKEN_BYTES_MAX);
        let taken = taken.expect("the thread waits");
        assert_eq!(taken.try_recv(), Err(mpsc::TryRecvError::Empty));
        drop((earlier, share));
        assert_eq!(taken.try_recv(), Err(mpsc::TryRecvError::Disconnected));
        assert!(untaken.add(UNTAKEN_BYTES_MAX).1.is_none());
    }
}
