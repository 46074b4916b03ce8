//! The receiver's requests to its donors: which donor gets which, and how many are under way.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::call::{StateReply, StateRequest, Summary};
use super::changes::{RowReply, RowRequest};
use super::listing::Listing;
use super::window::Window;
use crate::blobs::{
    Holding, Slot, SlotList, TakeValue, ValueReply, ValueRequest, ValueSource, fitting,
};
use crate::error::StoreError;
use crate::files::checksum::{FileInfo, PIECE_BYTES, digest};
use crate::parallel::in_order;
use crate::pass::Checked;
use crate::repair::loss::Losses;

/// How many requests for one file are under way at a time, so that neither a round trip nor one end's disk leaves the
/// other end idle.
pub const REQUESTS_MAX: usize = 6;
/// A donor repairs a value that it finds damaged. It is asked again this often, with this pause.
const REPAIR_TRIES: usize = 50;
const REPAIR_PAUSE: Duration = Duration::from_millis(200);
/// A fetch that takes what there is asks only this often, since a whole file of values may be bad.
const HASTY_REPAIR_TRIES: usize = 5;
/// A donor that has failed to reply is left alone for this long.
const REST_AFTER_FAILURE: Duration = Duration::from_mins(5);
/// A donor gives up a checkpoint that has not been used for a minute.
const KEEP_ALIVE_PAUSE: Duration = Duration::from_secs(10);

/// The nodes from which a state is fetched, and whoever waits for it. The first donor gives the lists
/// and the tables. All of them give values.
pub trait Donors: Sync {
    /// How many there are.
    fn count(&self) -> usize {
        1
    }

    /// Whether their cluster has reported a possible loss of the entry at this index.
    fn may_have_lost(&self, _index: Index) -> bool {
        false
    }

    /// Whether the state with this [source](crate::Store::source) is known to have had the same rows as the first donor,
    /// and as a majority of the members.
    fn have_had_rows_of(&self, _source: u64) -> bool {
        false
    }

    /// Puts a request to the donor with this number, and waits for its reply. An error ends a fetch
    /// from that donor, so this should outlast a broken connection.
    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String>;

    /// The directory of the first donor's checkpoint of this name, if that is on the receiver's file system.
    fn local_checkpoint(&self, _id: u64) -> Option<PathBuf> {
        None
    }

    /// Is told from time to time that the checkpoint will have applied at least `index`, and about how
    /// many bytes are still to come.
    fn note_progress(&self, _index: Index, _left_bytes: u64) {}

    /// Is told from time to time whether the copy of the values gains on the writes.
    fn note_gaining(&self, _is_gaining: bool) {}

    /// Is told what a backup to a [`Sink`](crate::Sink) lacks, before its tables are stored.
    fn note_losses(&self, _losses: Losses) {}

    /// Is told how far the fetch has checked all rows, against the donor's and against the values. That takes
    /// minutes in a large state, and little arrives meanwhile.
    fn note_checking(&self, _checked: Checked) {}
}

/// The donors of one fetch.
pub(super) struct Session<'a> {
    pub donors: &'a dyn Donors,
    /// The receiver's own store, unless the fetch makes a backup.
    own: Option<&'a dyn Donors>,
    /// The name of this fetch's checkpoint.
    pub checkpoint: u64,
    /// When each donor last failed to reply, and why.
    failures: Mutex<Vec<Option<(Instant, String)>>>,
    /// Counts the requests for values, which go to each donor in turn.
    turns: AtomicUsize,
    window: Window,
    /// See [`FetchPlan::takes_what_there_is`](super::FetchPlan::takes_what_there_is).
    takes_what_there_is: bool,
}

impl<'a> Session<'a> {
    pub fn new(
        donors: &'a dyn Donors,
        own: Option<&'a dyn Donors>,
        takes_what_there_is: bool,
    ) -> Self {
        let failures = Mutex::new(vec![None; donors.count()]);
        Self {
            donors,
            own,
            checkpoint: fastrand::u64(1..),
            failures,
            turns: 0.into(),
            window: Window::new(REQUESTS_MAX),
            takes_what_there_is,
        }
    }

    /// Asks the first donor.
    fn ask(&self, request: &StateRequest) -> Result<StateReply, StoreError> {
        self.ask_donor(0, request)
    }

    pub fn summary(&self, after: Index, at_least: Option<Index>) -> Result<Summary, StoreError> {
        match self.ask(&StateRequest::Summary { after, at_least })? {
            StateReply::Summary(summary) => Ok(summary),
            _ => Err(unexpected()),
        }
    }

    pub fn rows(&self, request: &RowRequest) -> Result<RowReply, StoreError> {
        match self.window.run(|| self.ask(&StateRequest::Rows(request.clone())))? {
            StateReply::Rows(reply) => Ok(reply),
            _ => Err(unexpected()),
        }
    }

    /// Has the first donor make a checkpoint that has applied `at_least`, or else list its [raw files](super::raw).
    /// Runs `task` on that listing, and lets it go.
    pub fn with_checkpoint<T>(
        &self,
        at_least: Option<Index>,
        task: impl FnOnce(Listing) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let id = self.checkpoint;
        let request =
            at_least.map_or(StateRequest::RawFiles(id), |it| StateRequest::Checkpoint(id, it));
        let outcome = match (self.ask(&request)?, at_least) {
            (StateReply::Checkpoint(it), Some(index)) if it.progress.position.index >= index => {
                task(it)
            }
            (StateReply::RawFiles(listing), None) => task(listing),
            _ => Err(unexpected()),
        };
        // If the donor does not hear this, its checkpoint expires.
        let _ = self.ask(&StateRequest::Release(self.checkpoint, None));
        outcome
    }

    /// Keeps the checkpoint from expiring while `task` runs, however long that asks nothing of the donor. Before
    /// each request it checks that the task `goes_on`.
    pub fn keeping_alive<T>(
        &self,
        mut goes_on: impl FnMut() -> bool + Send,
        task: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        thread::scope(|scope| {
            let (_running, ended) = channel::<()>();
            let no_values = StateRequest::Values(self.checkpoint, ValueRequest::Values(Vec::new()));
            let keep_alive = move || {
                while ended.recv_timeout(KEEP_ALIVE_PAUSE) == Err(RecvTimeoutError::Timeout)
                    && goes_on()
                {
                    // If the donor is gone, the next request of the fetch says so.
                    let _ = self.ask(&no_values);
                }
            };
            let thread = thread::Builder::new().name("keep-alive".into());
            thread.spawn_scoped(scope, keep_alive).map_err(|error| no_thread(&error))?;
            task()
        })
    }

    /// Passes the pieces of the checkpoint's file at this `place` to `take`, and verifies them. A file
    /// that fails is named to the donor, which then verifies its own.
    pub fn read_file(
        &self,
        (place, file): (usize, &FileInfo),
        mut take: impl FnMut(&[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (mut digest, mut size) = (digest(), 0);
        self.read_pieces((place, file), |bytes| {
            digest.update(bytes);
            size += bytes.len() as u64;
            take(bytes)
        })?;
        if file.verify(file.name.as_ref(), size, &digest).is_err() {
            self.ask(&StateRequest::Release(self.checkpoint, Some(place as u64)))?;
            return Err(StoreError::donor(format!("its {} fails its checksum", file.name)));
        }
        Ok(())
    }

    /// Passes the pieces of that file to `take` as they have arrived, in order.
    pub fn read_pieces(
        &self,
        (place, file): (usize, &FileInfo),
        mut take: impl FnMut(&[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let piece = |&offset: &u64| match self.ask(&StateRequest::Piece {
            checkpoint: self.checkpoint,
            file: place as u64,
            offset,
        })? {
            StateReply::Piece(bytes) => Ok(bytes),
            _ => Err(unexpected()),
        };
        let offsets: Vec<_> = (0..file.size).step_by(PIECE_BYTES).collect();
        in_order((REQUESTS_MAX, &offsets), piece, |_, bytes| take(&bytes))
    }

    fn ask_donor(&self, donor: usize, request: &StateRequest) -> Result<StateReply, StoreError> {
        // The other requests that are under way need not each wait to find out.
        if let Some((_, why)) =
            self.failures.lock()[donor].as_ref().filter(|(at, _)| at.elapsed() < REST_AFTER_FAILURE)
        {
            return Err(StoreError::donor(why));
        }
        match self.donors.ask(donor, request) {
            Ok(StateReply::Declined(reason)) => {
                Err(StoreError::donor(format!("it declined: {reason}")))
            }
            Ok(reply) => Ok(reply),
            Err(why) => {
                self.failures.lock()[donor] = Some((Instant::now(), why.clone()));
                Err(StoreError::donor(why))
            }
        }
    }

    /// Asks one donor for those of the `values` that are still lacking. Only the first donor is
    /// believed if it has none, since the others may be ahead of its checkpoint.
    fn fetch_from(
        &self,
        donor: usize,
        slots: &[Slot],
        values: &mut [Holding<Bytes>],
    ) -> Result<(), StoreError> {
        let wanted: Vec<_> =
            slots.iter().zip(values).filter(|(_, it)| **it == Holding::Lacking).collect();
        if wanted.is_empty() {
            return Ok(());
        }
        let request = ValueRequest::Values(wanted.iter().map(|(it, _)| (it.id, it.len)).collect());
        let StateReply::Values(ValueReply::Values(holdings)) =
            self.ask_donor(donor, &StateRequest::Values(self.checkpoint, request))?
        else {
            return Err(unexpected());
        };
        for ((slot, value), holding) in wanted.into_iter().zip(holdings) {
            tidemark_task::give_way_sometimes();
            mutant!(BelieveAnyDonor => if let Holding::Intact(_) = holding { *value = holding.clone() });
            match holding {
                Holding::Intact(ref bytes) if slot.matches(bytes) => *value = holding,
                // It has repaired the value since it listed it, and would now list this hash.
                Holding::Intact(ref bytes)
                    if donor == 0
                        && fits_unchecked(slot, bytes)
                        && self.sends_again(slot, &holding)? =>
                {
                    *value = holding;
                }
                Holding::Collected | Holding::Lost if donor == 0 => *value = holding,
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether the first donor gives the same `holding` a second time. No hash covers a value that it has listed
    /// without one, so a bit that flipped on the way would otherwise be hashed here, and served for good.
    fn sends_again(&self, slot: &Slot, holding: &Holding<Bytes>) -> Result<bool, StoreError> {
        mutant!(BelieveDonorOnce => return Ok(true));
        let request = ValueRequest::Values(vec![(slot.id, slot.len)]);
        let reply = self.ask_donor(0, &StateRequest::Values(self.checkpoint, request))?;
        Ok(
            matches!(reply, StateReply::Values(ValueReply::Values(again)) if again.first() == Some(holding)),
        )
    }

    /// Looks on the receiver's own disk for the `values` that the donors have not given. Returns whether it
    /// has none of those that are still lacking, not even one that it cannot read for now. The last try
    /// also gives a copy that nothing can vouch for, as unconfirmed.
    fn fetch_from_own_disk(
        &self,
        slots: &[Slot],
        values: &mut [Holding<Bytes>],
        is_last_try: bool,
    ) -> bool {
        let is_wanted = |value: &Holding<_>| matches!(value, Holding::Lacking | Holding::Lost);
        let wanted: Vec<_> = slots.iter().zip(values).filter(|(_, it)| is_wanted(it)).collect();
        let Some(own) = self.own.filter(|_| !wanted.is_empty()) else { return false };
        let request = ValueRequest::Values(wanted.iter().map(|(it, _)| (it.id, it.len)).collect());
        let holdings = match own.ask(0, &StateRequest::Values(0, request)) {
            Ok(StateReply::Values(ValueReply::Values(holdings))) => holdings,
            _ => vec![Holding::Unreadable; wanted.len()],
        };
        let mut has_none = true;
        for ((slot, value), holding) in wanted.into_iter().zip(holdings) {
            match holding {
                Holding::Intact(bytes) | Holding::Unconfirmed(bytes) if slot.matches(&bytes) => {
                    *value = Holding::Intact(bytes);
                }
                // This node has applied it, and it may be the last copy.
                Holding::Intact(ref bytes) if fits_unchecked(slot, bytes) => *value = holding,
                // Its entry may yet turn out to be committed.
                Holding::Unconfirmed(ref bytes) if fits_unchecked(slot, bytes) => {
                    *value = if is_last_try { holding } else { Holding::Lacking };
                }
                Holding::Unreadable => (*value, has_none) = (Holding::Lacking, false),
                _ => {}
            }
        }
        has_none
    }

    /// Fetches values that fit in one request, from the donor whose turn it is if it has them.
    ///
    /// A node goes on without a value that no donor has repaired in time, and looks for it later as the donors
    /// do. The member that is awaited may be the very disk that this node replaces. But it never goes on while
    /// its own disk may have the value, since the installation deletes that copy.
    fn fetch_batch(&self, slots: &[Slot]) -> Result<Vec<Holding<Bytes>>, StoreError> {
        let mut values = vec![Holding::Lacking; slots.len()];
        let (count, turn) = (self.donors.count(), self.turns.fetch_add(1, Relaxed));
        for tries in 1..=REPAIR_TRIES {
            for donor in (turn..turn + count).map(|donor| donor % count) {
                match self.fetch_from(donor, slots, &mut values) {
                    Err(_) if donor > 0 => {}
                    fetched => fetched?,
                }
            }
            let has_none = self.fetch_from_own_disk(slots, &mut values, tries == REPAIR_TRIES);
            if !values.contains(&Holding::Lacking) || (has_none && tries == REPAIR_TRIES) {
                return Ok(values);
            }
            if self.takes_what_there_is && tries >= HASTY_REPAIR_TRIES {
                let given_up =
                    |value| if value == Holding::Lacking { Holding::Lost } else { value };
                return Ok(values.into_iter().map(given_up).collect());
            }
            thread::sleep(REPAIR_PAUSE);
        }
        Err(StoreError::donor("one of its values is damaged, and has not been repaired yet"))
    }
}

/// The values of a [`Session`]'s donors.
pub(super) struct LiveValues<'a> {
    pub session: &'a Session<'a>,
    /// The index at which the listed values are live. Without one, each list is for the first donor's
    /// last snapshot, so the donor has to keep nothing for us.
    pub at: Option<Index>,
}

impl ValueSource for LiveValues<'_> {
    fn list(&self, ids: &RangeInclusive<ValueId>) -> Result<SlotList, StoreError> {
        let session = self.session;
        for _ in 0..REPAIR_TRIES {
            let snapshot = || session.summary(ids.start().index, None).map(|it| it.snapshot);
            let horizon = self.at.map_or_else(snapshot, Ok)?;
            let request = ValueRequest::Slots { ids: ids.clone(), horizon };
            let StateReply::Values(ValueReply::Slots(list)) =
                session.ask(&StateRequest::Values(session.checkpoint, request))?
            else {
                return Err(unexpected());
            };
            match list {
                Holding::Intact(list) => return Ok(list),
                Holding::Collected if self.at.is_some() => break,
                Holding::Collected => {}
                _ => thread::sleep(REPAIR_PAUSE),
            }
        }
        Err(if self.at.is_some() {
            unlisted_checkpoint()
        } else {
            StoreError::donor("it cannot list its values")
        })
    }

    fn bytes_after(&self, index: Index) -> Result<u64, StoreError> {
        self.session.summary(index, None).map(|it| it.later_bytes)
    }

    fn fetch(&self, mut slots: &[Slot], take: TakeValue<'_>) -> Result<(), StoreError> {
        let batch = || {
            let count = fitting(slots.iter().map(|slot| slot.len));
            slots.split_off(..count).filter(|batch| !batch.is_empty())
        };
        in_order(
            (REQUESTS_MAX, &std::iter::from_fn(batch).collect::<Vec<_>>()),
            |batch| self.session.window.run(|| self.session.fetch_batch(batch)),
            |batch, values| batch.iter().zip(values).try_for_each(|(slot, it)| take(*slot, it)),
        )
    }
}

/// Whether the hash of `slot` is not known, and `value` has its length.
fn fits_unchecked(slot: &Slot, value: &[u8]) -> bool {
    !slot.has_check() && value.len() == slot.len as usize
}

fn no_thread(error: &std::io::Error) -> StoreError {
    StoreError::NoThread { detail: tidemark_task::refusal(error).to_string() }
}

/// A donor has lost the slot of a value that was replaced after its checkpoint, and its peers have collected that.
/// A later checkpoint does not need it.
pub(crate) fn unlisted_checkpoint() -> StoreError {
    StoreError::donor("it cannot list its values as of its checkpoint")
}

pub(super) fn unexpected() -> StoreError {
    StoreError::donor("its reply does not fit the request")
}
