//! What is known of the damage to a database's blob files, and the file `DAMAGE` that keeps it.
//!
//! A blob file is *damaged* from when a read of it fails until it has been rewritten. A value is
//! *missing* if neither this node nor a peer could supply it. It is *lost* once every member has
//! answered that it has no intact copy. An I/O error is no such answer.
//!
//! ```text
//! damage = count file_number{count} (index ordinal length is_lost)* crc32c
//! ```
//!
//! Numbers are LEB128, except the last. The file exists only while there is damage. No answer
//! depends on it, since every read verifies its values.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tidemark_disk::Disk;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::peers::{put_id, take_id, take_u32, until_end};
use crate::error::{At, StoreError};
use crate::files::checksum::crc32c;
use crate::files::durable;
use crate::slot::Slot;
use crate::varint::{numbers, put};

pub(crate) const DAMAGE_FILE: &str = "DAMAGE";
/// Reads and repairs add no more missing values than this to those that a database was opened or copied with.
/// The files of any others stay damaged.
const MISSING_MAX: usize = if cfg!(test) { 1 << 13 } else { 1 << 20 };
/// A report names the revisions of this many missing values.
const REVISIONS_MAX: usize = 16;
/// A repair that could not finish is tried again after nine times as long as it took, within these bounds.
/// Without the upper one, a disk that hung a repair for five minutes would put off the next for 45.
const RETRY_PAUSE_MIN: Duration = Duration::from_secs(1);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

/// The slots of a damaged file, as the peers or the rows have completed them.
pub(super) struct Relisted {
    /// The list lacks the blobs that entries up to this one have replaced.
    pub index: Index,
    pub slots: Vec<Slot>,
    /// Whether the disk did not give some of the file, which may therefore still have every value.
    pub has_unreadable_part: bool,
}

/// The known damage to a state's values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DamageReport {
    /// The blob files that have yet to be repaired.
    pub damaged_files: u64,
    /// The values that neither this node nor any peer that answered could supply.
    pub missing_values: u64,
    /// Those among them that every member has answered that it lacks.
    pub lost_values: u64,
    /// The revisions that put the first few missing values.
    pub revisions: Vec<Index>,
    /// How many damaged files have been found since the database was opened.
    pub found_files: u64,
}

impl DamageReport {
    /// What an operator should know and do, if there is any damage.
    pub fn warning(&self) -> Option<String> {
        let Self { damaged_files, missing_values, lost_values, .. } = *self;
        let revisions: Vec<_> = self.revisions.iter().map(ToString::to_string).collect();
        let more = if missing_values > REVISIONS_MAX as u64 { ", ..." } else { "" };
        let revisions = format!("Their revisions are {}{more}", revisions.join(", "));
        if missing_values > lost_values {
            Some(format!(
                "{missing_values} of its values are damaged, and no member that answers has \
                 supplied them. {revisions}. Start the other members. A disk that was replaced or is \
                 not mounted may still have them, so put it back. Only if that fails, overwrite or \
                 delete those keys"
            ))
        } else if lost_values > 0 {
            Some(format!(
                "{lost_values} of its values are damaged on every member's present disk. \
                 {revisions}. A disk that was replaced or is not mounted may still have them, so put \
                 it back. Only if there is none, overwrite or delete those keys"
            ))
        } else {
            (damaged_files > 0).then(|| {
                format!(
                    "{damaged_files} of its blob files are damaged. It repairs them once the other \
                     members answer and its disk has room"
                )
            })
        }
    }
}

/// Why a value is missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    /// Some member has not answered, cannot read it, or has collected it.
    Pending,
    /// Every member has answered that it has no intact copy.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct KnownDamage {
    /// The numbers of the damaged files.
    pub files: BTreeSet<u64>,
    /// Each missing value, with its length.
    pub missing: BTreeMap<ValueId, (u32, Fate)>,
}

/// The damage of one database. Readers add to it, and only the collector removes from it or saves it.
pub(super) struct Damage {
    state: Mutex<State>,
    /// Is held by the one reader that may be asking the peers for a value that is missing already.
    retrying: Mutex<()>,
    /// By the numbers of their files.
    pub relisted: Mutex<BTreeMap<u64, Relisted>>,
}

struct State {
    known: KnownDamage,
    /// What the file `DAMAGE` says.
    saved: KnownDamage,
    /// How many missing values it was opened or copied with. They do not count towards [`MISSING_MAX`].
    inherited_values: usize,
    report: DamageReport,
    found_files: u64,
    /// What `found_files` was when the last finished repair began.
    tried_files: u64,
    retry_at: Instant,
}

/// When a repair began.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    began: Instant,
    found_files: u64,
}

impl Damage {
    pub fn new(known: KnownDamage) -> Self {
        let found_files = known.files.len() as u64;
        let state = State {
            report: known.report(found_files),
            saved: known.clone(),
            inherited_values: known.missing.len(),
            known,
            found_files,
            tried_files: 0,
            retry_at: Instant::now(),
        };
        Self { state: Mutex::new(state), retrying: Mutex::default(), relisted: Mutex::default() }
    }

    pub fn known(&self) -> KnownDamage {
        self.state.lock().known.clone()
    }

    /// The damage as of the last [`Self::save`]. This never waits for the disk.
    pub fn report(&self) -> DamageReport {
        self.state.lock().report.clone()
    }

    pub fn is_damaged(&self, file: u64) -> bool {
        self.state.lock().known.files.contains(&file)
    }

    pub fn fate(&self, id: ValueId) -> Option<Fate> {
        self.state.lock().known.missing.get(&id).map(|(_, fate)| *fate)
    }

    /// The missing values that have these ids.
    pub fn missing_among(&self, ids: RangeInclusive<ValueId>) -> Vec<(ValueId, (u32, Fate))> {
        self.state.lock().known.missing.range(ids).map(|(id, it)| (*id, *it)).collect()
    }

    /// Notes that the blob file with this number, whose values are at `path`, has to be rewritten.
    pub fn note_damaged(&self, file: u64, path: &Path) {
        let mut state = self.state.lock();
        if state.known.files.insert(file) {
            state.found_files += 1;
            drop(state);
            tracing::error!("{} is damaged; repairing it from the other members", path.display());
        }
    }

    /// Returns the fate that is on record afterwards. A lost value stays so until it is forgotten.
    pub fn note_missing(&self, id: ValueId, len: u32, fate: Fate) -> Fate {
        let State { known, inherited_values, .. } = &mut *self.state.lock();
        if known.missing.len() >= MISSING_MAX + *inherited_values
            && !known.missing.contains_key(&id)
        {
            return Fate::Pending;
        }
        known.note_missing(id, len, fate)
    }

    /// Notes that a transfer has written zeroes for a value. Its file is sound, so nothing else would show that.
    ///
    /// This has no limit. If it had, no member could copy a seed that has lost more, and the cluster would never serve.
    pub fn note_hole(&self, id: ValueId, len: u32, fate: Fate) {
        let mut state = self.state.lock();
        state.inherited_values += usize::from(!state.known.missing.contains_key(&id));
        state.known.note_missing(id, len, fate);
    }

    pub fn forget_value(&self, id: ValueId) {
        self.state.lock().known.missing.remove(&id);
    }

    pub fn forget_file(&self, file: u64) {
        self.state.lock().known.files.remove(&file);
        self.relisted.lock().remove(&file);
    }

    /// Lets one reader at a time ask the peers again for values that are missing.
    ///
    /// Otherwise a popular key whose value is lost would keep every reader thread waiting for peers.
    pub fn try_retry(&self) -> Option<MutexGuard<'_, ()>> {
        self.retrying.try_lock()
    }

    pub fn is_repair_due(&self) -> bool {
        let state = self.state.lock();
        let is_unfinished = !(state.known.is_empty() && state.saved.is_empty());
        state.found_files > state.tried_files || (is_unfinished && Instant::now() >= state.retry_at)
    }

    #[cfg(test)]
    pub fn retry_now(&self) {
        self.state.lock().retry_at = Instant::now();
    }

    pub fn begin_repair(&self) -> Attempt {
        Attempt { began: Instant::now(), found_files: self.state.lock().found_files }
    }

    pub fn end_repair(&self, attempt: Attempt) {
        let mut state = self.state.lock();
        state.tried_files = attempt.found_files;
        state.retry_at =
            Instant::now() + (9 * attempt.began.elapsed()).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
    }

    /// Reads the file in `directory`. If that no longer says anything, the collector saves it again.
    pub fn scrub_file(&self, disk: &dyn Disk, directory: &Path) {
        let saved = self.state.lock().saved.clone();
        if !saved.is_empty() && KnownDamage::load(disk, directory).is_empty() {
            let mut state = self.state.lock();
            if state.saved == saved {
                state.saved = KnownDamage::default();
            }
        }
    }

    /// Makes what is known durable in `directory`. It is reported from then on, even if that failed.
    pub fn save(&self, disk: &dyn Disk, directory: &Path) -> Result<(), StoreError> {
        let state = self.state.lock();
        let known = state.known.clone();
        let report = known.report(state.found_files);
        let is_saved = known == state.saved;
        drop(state);
        let outcome = if is_saved { Ok(()) } else { known.save(disk, directory) };
        let mut state = self.state.lock();
        state.report = report;
        outcome.map(|()| state.saved = known)
    }
}

/// What the bytes of a file `DAMAGE` say, and a hash of the ids of its missing values.
pub(crate) fn damage_in(bytes: &[u8]) -> (DamageReport, u64) {
    let (known, mut ids) = (KnownDamage::decode(bytes).unwrap_or_default(), Vec::new());
    known.missing.keys().for_each(|id| put_id(&mut ids, *id, &[]));
    (known.report(0), crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &ids))
}

impl KnownDamage {
    /// Reads the file in `directory`. If that is damaged itself, what it said has to be found again.
    pub fn load(disk: &dyn Disk, directory: &Path) -> Self {
        let path = directory.join(DAMAGE_FILE);
        match disk.read(&path).map(|bytes| Self::decode(&bytes)) {
            Ok(Some(known)) => known,
            Err(error) if error.kind() == ErrorKind::NotFound => Self::default(),
            Ok(None) | Err(_) => {
                tracing::warn!("{} cannot be read, and is ignored", path.display());
                Self::default()
            }
        }
    }

    fn note_missing(&mut self, id: ValueId, len: u32, fate: Fate) -> Fate {
        let (_, recorded) = self.missing.entry(id).or_insert((len, fate));
        *recorded = fate.max(*recorded);
        *recorded
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.missing.is_empty()
    }

    pub fn report(&self, found_files: u64) -> DamageReport {
        let lost = self.missing.values().filter(|(_, fate)| *fate == Fate::Lost);
        let mut revisions: Vec<_> = self.missing.keys().map(|id| id.index).collect();
        revisions.dedup();
        revisions.truncate(REVISIONS_MAX);
        DamageReport {
            damaged_files: self.files.len() as u64,
            missing_values: self.missing.len() as u64,
            lost_values: lost.count() as u64,
            revisions,
            found_files,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put(&mut out, &[self.files.len() as u64]);
        put(&mut out, &self.files.iter().copied().collect::<Vec<_>>());
        for (&id, &(len, fate)) in &self.missing {
            put_id(&mut out, id, &[len.into(), (fate == Fate::Lost).into()]);
        }
        out.extend_from_slice(&crc32c(&out).to_le_bytes());
        out
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut bytes, crc) = bytes.split_last_chunk()?;
        if crc32c(bytes) != u32::from_le_bytes(*crc) {
            return None;
        }
        let [count] = numbers(&mut bytes)?;
        let files = (0..count).map(|_| numbers(&mut bytes).map(|[number]| number));
        let files = files.collect::<Option<_>>()?;
        let missing = until_end(&mut bytes, |bytes| {
            let (id, len) = (take_id(bytes)?, take_u32(bytes)?);
            Some((id, (len, if take_u32(bytes)? == 0 { Fate::Pending } else { Fate::Lost })))
        })?;
        Some(Self { files, missing: missing.into_iter().collect() })
    }

    pub fn save(&self, disk: &dyn Disk, directory: &Path) -> Result<(), StoreError> {
        let path = directory.join(DAMAGE_FILE);
        if self.is_empty() {
            disk.remove_all(&path).at(&path)?;
            return durable::sync_dir(disk, directory);
        }
        let next = path.with_extension("next");
        durable::write(disk, &next, &self.encode())?;
        durable::rename(disk, &next, &path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overwriting_is_advised_only_after_a_replaced_disk_has_been_tried() {
        for lost_values in [0, 1] {
            let report = DamageReport { missing_values: 1, lost_values, ..DamageReport::default() };
            let warning = report.warning().unwrap().to_lowercase();
            let (first, _) = warning.split_once("overwrite").unwrap();
            assert!(first.contains("put it back. only if"), "{warning}");
        }
        let refusal = tidemark_kv::Refusal::ValueLost.to_string().to_lowercase();
        assert!(refusal.contains("may still have it") && !refusal.contains("overwrite"));
    }

    #[test]
    fn holes_do_not_count_towards_the_limit_on_missing_values() {
        let id = |number: usize| ValueId { index: Index(number as u64), ordinal: 0 };
        let copied = Damage::new(KnownDamage::default());
        (0..=MISSING_MAX).for_each(|number| copied.note_hole(id(number), 200, Fate::Lost));
        for damage in [Damage::new(copied.known()), copied] {
            let note = |number| damage.note_missing(id(2 * MISSING_MAX + number), 200, Fate::Lost);
            assert!((0..MISSING_MAX).all(|number| note(number) == Fate::Lost));
            assert_eq!(note(MISSING_MAX), Fate::Pending);
        }
    }

    #[test]
    fn a_repair_that_was_held_up_for_minutes_is_tried_again_within_one() {
        let damage = Damage::new(KnownDamage::default());
        let began = Instant::now().checked_sub(Duration::from_mins(5)).unwrap();
        damage.end_repair(Attempt { began, found_files: 0 });
        let pause = damage.state.lock().retry_at.saturating_duration_since(Instant::now());
        assert!(pause <= Duration::from_mins(1), "{pause:?}");
    }
}
