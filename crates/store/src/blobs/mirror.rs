//! Copies another node's values by id, and keeps those that are here already.
//!
//! A value has the same id, length and checksum on every member of a cluster, although no two members
//! have the same blob files. So a donor *lists* the values that are live at some index, and the
//! receiver fetches those that it lacks into blob files of its own, the *mirror*.
//!
//! 1. [`Mirror::extend`] copies the values beyond those that are here, while the donor goes on writing
//!    and collecting. This may take hours, and any donor can continue it.
//! 2. [`Mirror::complete`] compares all that is here with the list for one checkpoint's rows. It
//!    fetches what is still missing, and links every file that is needed into the new database.
//!
//! One invariant makes the result right: *step 2 has found each value that is listed for the rows in a
//! linked file, with the same id, length and checksum.* Rows that are here already [stand in](super::survey) for
//! most of that list. Step 1 only saves it work. So a crash, a change
//! of donor or a lost file in between can cost time, but no value.
//!
//! A second one protects last copies: *no value that is here intact is replaced by a hole.* A file that does
//! not serve is written again, and each value that it still has is taken from it. A file of the mirror waits
//! in `replaced/` meanwhile, so that a crash loses none of them. A file that a try has not finished or listed is
//! [adopted](adopt_unlisted) by the next, as far as it was written.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_disk::Disk;
use tidemark_kv::ValueId;
use tidemark_log::Index;

use super::candidate::{Candidate, candidates};
use super::catalog::BlobCatalog;
use super::context::BlobContext;
use super::damage::{Fate, KnownDamage};
use super::file::BlobFile;
use super::list::{BlobList, BlobRecord, SLOTS, VALUES, file_name, number_of};
use super::lister::{Lister, ValueSource};
use super::peers::Holding;
use super::read_back::WrittenFiles;
use super::relist::{describe_file, numbers_in};
use super::search::{Copies, files_in};
use super::store::BlobStore;
use super::survey::{KnownRows, Survey};
use super::writer::BlobWriter;
use crate::error::{At, StoreError};
use crate::files::durable;
use crate::parallel::{THREADS_MAX, fold_on_threads, map};
use crate::slot::{SLOT_BYTES, Slot};

const REPLACED: &str = "replaced";
/// The list on disk may lack one in so many files, up to the limit, which are read again after a crash. To save it for
/// each of the 32,000 files of 2 TB would write 20 GB of lists.
const FILES_PER_UNLISTED: usize = 64;
const UNLISTED_FILES_MAX: usize = 32;

/// Is called before each file is fetched, with its first entry and its size.
pub(crate) type BeforeFile<'a> = &'a mut (dyn FnMut(Index, u64) -> Result<(), StoreError> + Send);

/// The values that have been fetched so far.
pub(crate) struct Mirror {
    blobs: BlobStore,
    /// How many of its files the list on disk lacks. Whoever adds a file holds this lock.
    unlisted_files: Mutex<usize>,
    written: Option<WrittenFiles>,
    /// Whether its files, and the held ones, take longer to read than the donors take to answer.
    pub is_remote: bool,
}

impl Mirror {
    /// Opens the mirror in `path`. If its list is damaged, it makes a new one, which reads all of its files.
    pub fn open(
        path: &Path,
        context: &Arc<BlobContext>,
        written: Option<WrittenFiles>,
        is_remote: bool,
    ) -> Result<Self, StoreError> {
        let disk = &**context.disk();
        disk.create_dir_all(path).at(path)?;
        let list = adopt_unlisted(path, BlobList::read(disk, path).unwrap_or_default(), context)?;
        let blobs = BlobStore::open_listed(path, list, context.clone())?;
        Ok(Self { blobs, unlisted_files: 0.into(), written, is_remote })
    }

    /// The directories in which the mirror in `path` has blob files.
    pub fn directories(path: &Path) -> [PathBuf; 2] {
        [path.to_owned(), path.join(REPLACED)]
    }

    /// Has the next try write a blob file again, since its `part` in a mirror that nobody has open is damaged.
    pub fn give_up_file(disk: &dyn Disk, part: &Path) -> Result<(), StoreError> {
        if number_of(part).is_some() {
            link_as_replaced(disk, part)?;
            disk.remove_file(part).at(part)?;
        }
        Ok(())
    }

    /// The last entry of which it has a value.
    pub fn last(&self) -> Index {
        self.catalog().files().last().map_or(Index(0), |file| file.last())
    }

    /// Fetches the values of these entries, which must lie beyond [`Self::last`]. Returns their size.
    ///
    /// It works on `files_at_once`, so that the donors are not idle while one is listed or synced. A failure may
    /// then leave gaps, which [`Self::complete`] fills.
    pub fn extend(
        &self,
        source: &impl ValueSource,
        (entries, files_at_once): (RangeInclusive<Index>, usize),
        before_file: BeforeFile<'_>,
    ) -> Result<u64, StoreError> {
        let mut lister = Lister::new(source, &entries);
        let next_file = || {
            let slots = lister.take_file(*entries.end(), self.file_bytes_max()).transpose()?;
            Some(slots.and_then(|it| before_file(it[0].id.index, bytes_of(&it)).map(|()| it)))
        };
        // One that has been collected since it was listed is garbage in every later checkpoint.
        let fetch = |bytes: &mut u64, slots: Result<Vec<Slot>, _>| {
            let slots = slots?;
            *bytes += bytes_of(&slots);
            self.fetch_file(source, &slots, None).map(drop)
        };
        Ok(fold_on_threads(files_at_once, std::iter::from_fn(next_file), || 0, fetch)?.iter().sum())
    }

    /// Writes again, and merges, those files of a backup's `base` that are mostly garbage by the donor's entry `last`.
    ///
    /// Each day's files keep a few bookings among many values that the next day replaces. If each backup linked them
    /// all, it would grow by a day's writes every day. This may take an hour, so it is done before the checkpoint.
    ///
    /// It lists no file that is mostly live by the donor's own estimate. At 2 TB all lists take 20 GB.
    pub fn thin_out(
        &self,
        source: &impl ValueSource,
        base: &BlobStore,
        (last, files_at_once): (Index, usize),
    ) -> Result<(), StoreError> {
        let mut lister = Lister::new(source, &(Index(1)..=last));
        let mut live_if_sparse = |it: Candidate<'_>| {
            if std::ptr::eq(it.catalog, self.catalog()) {
                return Ok(None);
            }
            let (before, record) = (it.file.first() - 1, it.file.record());
            let live_bytes =
                source.bytes_after(before)?.saturating_sub(source.bytes_after(it.last)?);
            if live_bytes > (record.value_bytes + record.slots.size) / 4 * 3 {
                return Ok(None);
            }
            lister.skip_through(before);
            let live = lister.take_file(it.last, u64::MAX)?.unwrap_or_default();
            Ok((2 * bytes_of(&live) < record.value_bytes).then_some(live))
        };
        let (mut candidates, mut merged) =
            (candidates(self.catalog(), Some(base), last).into_iter(), Vec::new());
        let next_file = || {
            for candidate in candidates.by_ref() {
                let full = match live_if_sparse(candidate) {
                    Err(error) => return Some(Err(error)),
                    Ok(Some(live))
                        if bytes_of(&merged) + bytes_of(&live) <= self.file_bytes_max() =>
                    {
                        merged.extend(live);
                        continue;
                    }
                    Ok(live) => std::mem::replace(&mut merged, live.unwrap_or_default()),
                };
                if !full.is_empty() {
                    return Some(Ok(full));
                }
            }
            (!merged.is_empty()).then(|| Ok(std::mem::take(&mut merged)))
        };
        let write = |(): &mut (), slots: Result<Vec<Slot>, StoreError>| {
            self.fetch_file(source, &slots?, Some(base)).map(drop)
        };
        fold_on_threads(files_at_once, std::iter::from_fn(next_file), || (), write).map(drop)
    }

    /// Looks for the files, here and in `held`, that may serve for the rows at `index`.
    pub fn survey<'a>(&'a self, held: Option<&'a BlobStore>, index: Index) -> Survey<'a> {
        Survey { index, candidates: candidates(self.catalog(), held, index), rows: None }
    }

    /// Fills the directory `target` with the values of the rows of a [`Self::survey`], and with their list.
    ///
    /// `source` must list what is live at that very index. Files of `held` are used where they match.
    /// Each value in the linked files that is not live is passed to `note_garbage`, since the donor
    /// may have deleted its tombstone.
    ///
    /// From the first file whose size `fits` refuses, it only counts, and fails with all that remains.
    pub fn complete(
        &self,
        source: &impl ValueSource,
        (Survey { index, candidates, rows }, target): (Survey<'_>, &Path),
        held: Option<&BlobStore>,
        fits: &dyn Fn(u64) -> bool,
        note_garbage: &mut dyn FnMut(ValueId) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let mut lister = Lister::new(source, &(Index(1)..=index));
        lister.list_ahead();
        lister.leave_out(rows.as_ref().map(KnownRows::settled_entries).unwrap_or_default());
        let vouched = |it: &Candidate<'_>| rows.as_ref().and_then(|rows| rows.vouched_bytes(it));
        let candidates: Vec<_> = candidates.iter().map(|it| (it, vouched(it))).collect();
        // The donor collects nothing meanwhile, so no read of slots waits for the one before.
        let own_slots = |(it, vouched): &(&Candidate<'_>, Option<u64>)| {
            vouched.is_none().then(|| it.slots())?
        };
        let mut candidates =
            candidates.chunks(THREADS_MAX).flat_map(|some| some.iter().zip(map(some, own_slots)));
        let mut assembly = Assembly::new(target, index, rows);
        let mut unfit_bytes = 0;
        let mut replaced: Option<(RangeInclusive<ValueId>, [PathBuf; 2])> = None;
        loop {
            let candidate = candidates.next();
            let gap_end = candidate.as_ref().map_or(index, |((it, _), _)| it.file.first() - 1);
            while let Some(slots) = lister.take_file(gap_end, self.file_bytes_max())? {
                let bytes = bytes_of(&slots) + (slots.len() * SLOT_BYTES) as u64;
                if unfit_bytes > 0 || !fits(bytes) {
                    unfit_bytes += bytes;
                    continue;
                }
                let file = self.fetch_file(source, &slots, held)?.ok_or_else(outdated)?;
                let (last, catalog) = (file.last(), self.catalog());
                let fetched = Candidate { file, last, catalog, is_of_this_history: true };
                fetched.surplus_over(fetched.slots(), &slots).ok_or_else(outdated)?;
                assembly.link(&fetched, &slots)?;
            }
            if let Some((ids, links)) = replaced.take()
                && unfit_bytes == 0
                && ids.end().index <= gap_end
                && self.catalog().damage().missing_among(ids).is_empty()
            {
                // The new file may now have the last copy of a value.
                self.save_list()?;
                let directory = &self.catalog().context().directory;
                links.iter().try_for_each(|link| directory.throw_away(link))?;
            }

            let Some((&(candidate, vouched_bytes), own)) = candidate else { break };
            // A file without a live value is linked too, so that the collector deletes its tombstones along with it.
            if let Some(live_bytes) = vouched_bytes {
                assembly.link_file(candidate, live_bytes)?;
                continue;
            }
            let live = lister.peek_through(candidate.last)?;
            if live.is_empty() {
                continue;
            }
            let surplus = candidate.surplus_over(own, live);
            if let Some(garbage) = surplus.filter(|_| !candidate.would_keep_a_hole(live)) {
                assembly.link(candidate, live)?;
                garbage.into_iter().try_for_each(&mut *note_garbage)?;
                lister.skip_through(candidate.last);
            } else if std::ptr::eq(candidate.catalog, self.catalog()) && unfit_bytes == 0 {
                // Its values stay in the lister, so they are written again with the next gap.
                let links = link_as_replaced(candidate.file.disk(), candidate.file.values_path())?;
                replaced = Some((candidate.file.ids(), links));
                self.blobs.remove_file(&candidate.file)?;
            }
        }
        if unfit_bytes > 0 {
            return Err(StoreError::NoRoom { bytes: unfit_bytes });
        }
        assembly.finish(self.catalog().context())
    }

    /// The files, among those that were replaced and those of `held`, that may have values of these entries.
    fn copies(
        &self,
        held: Option<&BlobStore>,
        (first, last): (Index, Index),
    ) -> Result<Copies, StoreError> {
        let (disk, path) = (self.catalog().context().disk(), self.catalog().path().join(REPLACED));
        let replaced =
            if durable::exists(&**disk, &path)? { files_in(disk, &path)? } else { Vec::new() };
        let held = held.map(|held| held.catalog().files()).unwrap_or_default();
        let files = replaced.iter().chain(&*held);
        Ok(Copies::in_files(files.filter(|it| it.first() <= last && first <= it.last()).cloned()))
    }

    /// Adds a file with the values of `slots`, apart from those that the donors have collected. Each comes from a
    /// copy here or from the donors, whichever is nearer, and otherwise from the other.
    ///
    /// Monday's backup lacks one value, so Tuesday's writes that file again. Another of its values has rotted on
    /// the only node overnight. If all were fetched, Tuesday's backup would lack a value that Monday's has.
    fn fetch_file(
        &self,
        source: &impl ValueSource,
        slots: &[Slot],
        held: Option<&BlobStore>,
    ) -> Result<Option<Arc<BlobFile>>, StoreError> {
        let catalog = self.catalog();
        let entries = (slots[0].id.index, slots[slots.len() - 1].id.index);
        let copies = self.copies(held, entries)?;
        let (here, wanted): (Vec<_>, Vec<_>) =
            slots.iter().copied().partition(|it| !self.is_remote && copies.matching(*it).is_some());
        let mut arrived: Vec<_> = here.iter().map(|slot: &Slot| slot.id).collect();
        let mut here = here.into_iter().peekable();
        let mut copy_up_to = |writer: &mut BlobWriter<'_>, end: ValueId| {
            while let Some(slot) = here.next_if(|slot| slot.id <= end) {
                let changed =
                    || StoreError::damaged(catalog.path(), "it does not read the same twice");
                copy(writer, slot, &copies.matching(slot).ok_or_else(changed)?)?;
            }
            Ok::<_, StoreError>(())
        };
        let record = write_file(catalog, entries, |writer| {
            source.fetch(&wanted, &mut |slot, holding| {
                copy_up_to(writer, slot.id)?;
                let remote_copy = || {
                    (self.is_remote && holding != Holding::Collected)
                        .then(|| copies.matching(slot))?
                };
                let copied =
                    if matches!(holding, Holding::Intact(_)) { None } else { remote_copy() };
                match copied.map_or(holding, Holding::Intact) {
                    Holding::Intact(value) => {
                        arrived.push(slot.id);
                        copy(writer, slot, &value)
                    }
                    Holding::Collected => Ok(()),
                    // A backup leaves the copies. An installation deletes them.
                    missing if catalog.context().is_of_backup() => {
                        self.write_hole(writer, slot, &missing)
                    }
                    _ if copies.may_have(slot) => Err(StoreError::donor(
                        "it lacks a value that this disk cannot read for now",
                    )),
                    missing => {
                        let copy = copies.any(slot.id, slot.len).filter(|_| !slot.has_check());
                        let missing = copy.map_or(missing, Holding::Unconfirmed);
                        self.write_hole(writer, slot, &missing)
                    }
                }
            })?;
            copy_up_to(writer, slots[slots.len() - 1].id)
        })?;
        let Some(record) = record else { return Ok(None) };
        let mut unlisted_files = self.unlisted_files.lock();
        // An earlier try may have found these missing.
        for id in arrived {
            catalog.damage().forget_value(id);
        }
        catalog.save_damage()?;
        let at = catalog.files().partition_point(|file| file.last() < record.first);
        catalog.replace_files(at..at, Index(0), || Some(record));
        *unlisted_files += 1;
        if *unlisted_files > (catalog.files().len() / FILES_PER_UNLISTED).min(UNLISTED_FILES_MAX) {
            catalog.save_list()?;
            *unlisted_files = 0;
        }
        let file = catalog.files()[at].clone();
        if let Some(written) = &self.written {
            written.add(file.clone());
        }
        Ok(Some(file))
    }

    /// Makes every file so far outlast a crash.
    fn save_list(&self) -> Result<(), StoreError> {
        let mut unlisted_files = self.unlisted_files.lock();
        if *unlisted_files > 0 {
            self.catalog().save_list()?;
            *unlisted_files = 0;
        }
        Ok(())
    }

    /// Zeroes fail the value's checksum, so a read of it fails here as it does on the donor.
    fn write_hole(
        &self,
        writer: &mut BlobWriter<'_>,
        slot: Slot,
        missing: &Holding<Bytes>,
    ) -> Result<(), StoreError> {
        if let Holding::Unconfirmed(copy) = missing {
            // The installation may delete the log or the file that it is from.
            let name = format!("value-{}-{}", slot.id.index, slot.id.ordinal);
            let path = self.catalog().context().directory.write_aside(&name, copy)?;
            tracing::error!(
                "no member can vouch for what may be the last copy of a value, which is kept in {}",
                path.display()
            );
        }
        let fate = if *missing == Holding::Lost { Fate::Lost } else { Fate::Pending };
        self.catalog().damage().note_hole(slot.id, slot.len, fate);
        writer.copy_as(slot, &vec![0; slot.len as usize])
    }

    fn file_bytes_max(&self) -> u64 {
        self.catalog().context().config.blob_file_bytes_max()
    }

    fn catalog(&self) -> &BlobCatalog {
        self.blobs.catalog()
    }
}

impl Drop for Mirror {
    fn drop(&mut self) {
        // If this fails, the next try fetches the last few files again.
        let _ = self.save_list();
    }
}

/// Adds the blob files in `path` that `list` lacks, each up to its last intact value, and saves the list.
///
/// A node fetches Alice's record and crashes, and the record then rots on every member. If the unfinished file were
/// deleted, so would the last copy be. If it were kept beside a new one, a node in a crash loop would fill its disk.
fn adopt_unlisted(
    path: &Path,
    mut list: BlobList,
    context: &Arc<BlobContext>,
) -> Result<BlobList, StoreError> {
    let disk = &**context.disk();
    let listed: BTreeSet<_> = list.records.iter().map(|record| record.number).collect();
    let unlisted = &numbers_in(disk, path)? - &listed;
    for &number in &unlisted {
        list.next_number = list.next_number.max(number.saturating_add(1));
        let adopted = describe_file(path, number, context)?.filter(|it| list.insert(it.record));
        for file in adopted.iter().flat_map(|it| it.record.files()).map(|it| path.join(it.name)) {
            disk.open(&file, tidemark_disk::OpenMode::Read)
                .and_then(|it| it.sync_all())
                .at(&file)?;
        }
        // The rest may only have been unreadable, or may overlap another file.
        if !adopted.is_some_and(|it| it.are_all_slots_intact) {
            keep_for_searches(disk, &path.join(file_name(number, VALUES)))?;
        }
    }
    if !unlisted.is_empty() {
        list.save(disk, path)?;
    }
    Ok(list)
}

fn keep_for_searches(disk: &dyn Disk, values: &Path) -> Result<(), StoreError> {
    let has_no_slots = disk.stat(&values.with_extension(SLOTS)).is_ok_and(|it| it.len == 0);
    if has_no_slots { Ok(()) } else { link_as_replaced(disk, values).map(drop) }
}

/// Adds an intact value. It gets its hash if the donor has none.
fn copy(writer: &mut BlobWriter<'_>, slot: Slot, value: &[u8]) -> Result<(), StoreError> {
    if slot.has_check() { writer.copy_as(slot, value) } else { writer.copy(slot.id, value) }
}

/// Gives what exists of the blob file to which `part` belongs durable names in `replaced/`, and returns those.
fn link_as_replaced(disk: &dyn Disk, part: &Path) -> Result<[PathBuf; 2], StoreError> {
    let (directory, number) = (part.with_file_name(REPLACED), fastrand::u64(..));
    disk.create_dir_all(&directory).at(&directory)?;
    let links = [VALUES, SLOTS].map(|extension| directory.join(file_name(number, extension)));
    for (extension, link) in [VALUES, SLOTS].into_iter().zip(&links) {
        match durable::link_or_copy(disk, &part.with_extension(extension), link) {
            Err(StoreError::Damaged { .. }) => {}
            linked => linked?,
        }
    }
    durable::sync_dir(disk, &directory)?;
    durable::sync_dir(disk, part.parent().expect("a blob file is in a directory")).map(|()| links)
}

/// Writes a blob file that is in no list yet. If a donor fails, the next try adopts what it has given. After any
/// other failure, or if `fill` adds no value, nothing is left behind.
fn write_file(
    catalog: &BlobCatalog,
    entries: (Index, Index),
    fill: impl FnOnce(&mut BlobWriter<'_>) -> Result<(), StoreError>,
) -> Result<Option<BlobRecord>, StoreError> {
    let (disk, number) = (&**catalog.context().disk(), catalog.take_number());
    let path = |extension| catalog.path().join(file_name(number, extension));
    // A transfer is paced by the node's budget for background I/O.
    let mut writer = BlobWriter::create(disk, catalog.path(), number, &drop)?;
    writer.write_slots_early();
    let written = fill(&mut writer).and_then(|()| {
        (writer.value_bytes() > 0).then(|| writer.finish(entries, None)).transpose()
    });
    match written {
        // Terabytes of values would push everything else out of the page cache.
        Ok(Some(_)) => {
            _ = disk.open(&path(VALUES), tidemark_disk::OpenMode::Read).and_then(|it| it.evict());
        }
        Err(StoreError::Donor { .. }) if disk.stat(&path(SLOTS)).is_ok_and(|it| it.len > 0) => {}
        _ => catalog.remove_unlisted(number),
    }
    written
}

fn bytes_of(slots: &[Slot]) -> u64 {
    slots.iter().map(|slot| u64::from(slot.len)).sum()
}

fn outdated() -> StoreError {
    StoreError::donor("it has collected values of its checkpoint")
}

/// The blob files of a new database, which are links to those of the mirror and of the old state.
struct Assembly<'a> {
    path: &'a Path,
    list: BlobList,
    damage: KnownDamage,
    rows: Option<KnownRows<'a>>,
}

impl<'a> Assembly<'a> {
    fn new(path: &'a Path, index: Index, rows: Option<KnownRows<'a>>) -> Self {
        let list = BlobList { through: index, collected: index, ..BlobList::default() };
        Self { path, list, damage: KnownDamage::default(), rows }
    }

    /// Links a file that has these `live` values of the donor's list.
    fn link(&mut self, from: &Candidate<'_>, live: &[Slot]) -> Result<(), StoreError> {
        self.rows.as_mut().map_or(Ok(()), |rows| rows.note_listed(live))?;
        // What a list says of a value outlasts its file, so only live values are carried over.
        let known = from.catalog.damage().missing_among(from.file.ids());
        let is_live = |id: &ValueId| live.binary_search_by_key(id, |slot| slot.id).is_ok();
        self.damage.missing.extend(known.into_iter().filter(|(id, _)| is_live(id)));
        self.link_file(from, bytes_of(live))
    }

    fn link_file(&mut self, from: &Candidate<'_>, live_bytes: u64) -> Result<(), StoreError> {
        let (Candidate { file, last, catalog, .. }, number) = (from, self.list.next_number);
        for (path, extension) in [(file.values_path(), VALUES), (file.slots_path(), SLOTS)] {
            let to = self.path.join(file_name(number, extension));
            durable::link_or_copy(&**catalog.context().disk(), path, &to)?;
        }
        let record = file.record();
        if catalog.damage().is_damaged(record.number) {
            self.damage.files.insert(number);
        }
        let dead_bytes = record.value_bytes.saturating_sub(live_bytes);
        self.list.records.push(BlobRecord { number, last: *last, dead_bytes, ..record });
        self.list.next_number += 1;
        Ok(())
    }

    fn finish(self, context: &BlobContext) -> Result<(), StoreError> {
        if self.rows.is_some_and(|rows| !rows.have_their_values()) {
            return Err(StoreError::damaged(self.path, "its rows do not match the donor's values"));
        }
        self.damage.save(&**context.disk(), self.path)?;
        self.list.save(&**context.disk(), self.path)
    }
}
