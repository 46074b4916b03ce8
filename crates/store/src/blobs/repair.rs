//! Gets the values that a damaged blob file cannot give, for a client's read or for a rewrite.
//!
//! Rows name their values by id, and applying reads none. So a bad value fails nothing else: it is
//! fetched from a peer, and the collector then rewrites its file. What a rewrite does with a value
//! depends on what this node has of it, and on what the peers answer:
//!
//! | Our copy | A peer has it | Every member lacks it | Some member is silent, cannot read it, or has collected it |
//! |---|---|---|---|
//! | Corrupt | Copies the peer's | Copies ours, which stays corrupt, and records the value as lost | Stops, and is tried again |
//! | Without a slot | Copies the one that matches our row or two peers' slots, or else that [two members agree on](Claims) | Writes zeroes, records the value as lost, and keeps the old file aside | Stops, and is tried again |
//! | Absent | Copies the peer's | Stops, and records the value as lost | Stops, and is tried again |
//! | Unreadable | Copies the peer's | Stops, and is tried again | Stops, and is tried again |
//!
//! If no peer supplies a value, it is first sought by its hash among those that this node has [kept](KeptValues).
//!
//! A value that has been replaced up to the horizon is garbage, and no rewrite reads it. So
//! overwriting or deleting its key ends every case.

use std::cell::LazyCell;
use std::collections::HashSet;
use std::collections::btree_map::Entry;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidemark_kv::ValueId;
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::catalog::{BlobCatalog, Location};
use super::damage::{Fate, Relisted};
use super::file::{BlobFile, BlobRead, CheckInRow};
use super::kept::KeptValues;
use super::peers::{Answered, Holding, SlotList, ValueReply, ValueRequest, Waiter, fitting};
use super::salvage::{OwnCopy, Salvage, SalvagedSlots, SlotTable};
use super::tombstones::BlobTombstones;
use crate::error::StoreError;
use crate::slot::{NO_CHECK, Slot, id_after};

/// A value to get.
#[derive(Clone, Copy)]
struct Wanted {
    id: ValueId,
    len: u32,
    slot: Option<Slot>,
    /// Whether `slot` is known to be right.
    is_slot_sound: bool,
    /// Whether the disk did not give all slots.
    may_have_slot: bool,
    /// Whether `slot` is from a peer's list or from our rows, and so does not say where our copy is.
    is_relisted: bool,
}

impl Wanted {
    fn in_table(table: &SlotTable, id: ValueId, len: u32) -> Self {
        let slot = table.find(id).filter(|slot| slot.len == len);
        Self {
            id,
            len,
            slot,
            is_slot_sound: table.is_sound,
            may_have_slot: table.has_unreadable_part,
            is_relisted: false,
        }
    }

    /// Takes the `check` in its row, if that has one, in place of a slot that is gone or may be wrong.
    ///
    /// Our slot is damaged, C's copy has rotted, and B's memory is bad. No peer contradicts what B sends.
    fn rely_on_row(&mut self, check: u64) {
        if check != NO_CHECK {
            let own = self.slot.filter(|slot| slot.check() == check);
            let offset = own.map_or(u32::MAX, |slot| slot.offset);
            self.is_relisted = self.is_unlisted();
            self.slot = Some(Slot::with_check(self.id, offset, self.len, check));
            self.is_slot_sound = true;
        }
    }

    /// Whether the file certainly does not hold it.
    fn is_absent(&self) -> bool {
        self.is_slot_sound && self.slot.is_none()
    }

    /// The value, if one peer's `holding` settles it. Otherwise its fate if every peer answered so.
    fn judge(&self, holding: Holding<Bytes>, claims: &mut Claims<Bytes>) -> Result<Bytes, Fate> {
        mutant!(BelieveAnyPeer => if let Holding::Intact(value) = holding { return Ok(value) });
        // No other value matches a hash, so that need not be from a sound file.
        match (holding, self.sound_slot()) {
            (Holding::Intact(value) | Holding::Unconfirmed(value), _)
                if self.slot.is_some_and(|slot| slot.matches(&value)) =>
            {
                Ok(value)
            }
            (Holding::Intact(value), None) if value.len() == self.len as usize => {
                claims.add(value, Bytes::eq).ok_or(Fate::Pending)
            }
            // It fails our hash, or we have none. The member with this copy may be waiting for our state.
            (Holding::Unconfirmed(_), slot) if slot.is_some() || self.is_unlisted() => {
                Err(Fate::Lost)
            }
            (Holding::Unconfirmed(_) | Holding::Collected | Holding::Unreadable, _) => {
                Err(Fate::Pending)
            }
            (Holding::Intact(_) | Holding::Lacking | Holding::Lost, _) => Err(Fate::Lost),
        }
    }

    /// Whether enough members have answered to call it lost.
    ///
    /// If we have lost its slot, a replaced disk is not awaited. Its successor may get no list until our file
    /// is rewritten, and the replaced disk stays a member until then. Should that disk return, it keeps its copy
    /// and supplies it.
    fn has_heard_all(&self, answered: Answered) -> bool {
        mutant!(GiveUpValueUnheard => return true);
        answered == Answered::ByAll
            || (answered == Answered::ByAllButReplaced && (self.is_relisted || self.is_unlisted()))
    }

    /// Whether no member could list it, and its row has no hash either.
    fn is_unlisted(&self) -> bool {
        self.slot.is_some_and(|slot| !slot.has_check())
    }

    /// Whether our sound slots say that we have neither its bytes nor its hash. A last copy is then taken with the hash
    /// that its holder has stored, just as a transfer would take it.
    ///
    /// Only B has the value, and serves it. If the others refused it, that would prevent no answer, and B's next disk
    /// would lose it.
    fn is_given_up(&self) -> bool {
        self.is_unlisted() && self.is_slot_sound && !self.is_relisted
    }

    /// The slot that a peer's value must match: ours, unless that is damaged too.
    ///
    /// B's memory is bad, or B has applied another entry at that index. Without this rule, what B
    /// sends would be given to a client as the key's value.
    fn sound_slot(&self) -> Option<Slot> {
        self.slot.filter(|slot| self.is_slot_sound && slot.has_check())
    }
}

/// What the peers say of something that we have no checksum for. Bytes and hashes are believed only once two members
/// agree on them, of which this node may be one. Only a value that we have [given up](Wanted::is_given_up) needs less.
///
/// Our slots are damaged, C's copy has rotted, and B's memory is bad. If we believed B alone, its value would be served.
#[derive(Clone)]
struct Claims<T>(Vec<T>);

impl<T> Claims<T> {
    /// Returns `claim` if an earlier one `agrees` with it.
    fn add(&mut self, claim: T, agrees: impl Fn(&T, &T) -> bool) -> Option<T> {
        if self.0.iter().any(|earlier| agrees(earlier, &claim)) {
            return Some(claim);
        }
        self.0.push(claim);
        None
    }

    /// The claim that no member contradicts, if all have answered. It may still rest on one word.
    ///
    /// A replaced disk is not awaited, since its successor may be waiting for this very repair.
    fn undisputed(mut self, answered: Answered, merge: impl Fn(T, T) -> Option<T>) -> Option<T> {
        let last = self.0.pop().filter(|_| answered != Answered::NotByAll)?;
        self.0.into_iter().try_fold(last, merge)
    }
}

/// A value that nobody could supply.
struct Missing {
    fate: Fate,
    /// What is in its place in our file, if that can be read.
    corrupt: Option<Bytes>,
}

impl Missing {
    /// A rewrite gives up a value only if it is lost, and keeps every byte that we have of it.
    ///
    /// Every disk gives `EIO` for a minute, so every member answers that it lacks a value. If each
    /// rewrote its file without it, five intact copies would be deleted. And if a rewrite went ahead
    /// while B was down, the next backup would lack a value that B still has.
    fn bytes_to_carry(self) -> Option<Bytes> {
        self.corrupt.filter(|_| self.fate == Fate::Lost)
    }
}

/// Gets values from wherever an intact copy is.
pub(super) struct Repair<'a> {
    pub catalog: &'a BlobCatalog,
}

/// For any thread.
impl Repair<'_> {
    /// Reads the `wanted` blobs of `file`, after an ordinary read of them has failed.
    pub fn read(
        &self,
        file: &BlobFile,
        wanted: &mut [BlobRead<'_>],
        check_in_row: CheckInRow<'_>,
    ) -> Result<(), StoreError> {
        let damage = self.catalog.damage();
        let refusal = |id: ValueId, fate| match fate {
            Fate::Lost => StoreError::ValueLost { revision: id.index.0 },
            Fate::Pending => unrepaired(file),
        };
        let missing = wanted.iter().find_map(|it| Some((it.id, damage.fate(it.id)?)));
        let _retrying = missing
            .map(|(id, fate)| damage.try_retry().ok_or_else(|| refusal(id, fate)))
            .transpose()?;

        let salvage = Salvage::open(self.catalog, file)?;
        let table = salvage.slot_table()?;
        let mut values: Vec<_> =
            wanted.iter().map(|it| Wanted::in_table(&table, it.id, it.len as u32)).collect();
        for it in values.iter_mut().filter(|it| it.slot.is_none() && !table.is_sound) {
            it.slot = salvage.displaced_slot(&table, it.id)?.filter(|slot| slot.len == it.len);
        }
        if let Some(Wanted { id, .. }) = values.iter().find(|it| it.is_absent()) {
            // The rows and the blob files do not belong together, which no single value can mend.
            return Err(StoreError::damaged(file.slots_path(), format!("{id:?} has no slot")));
        }
        for it in values.iter_mut().filter(|it| it.sound_slot().is_none()) {
            it.rely_on_row(check_in_row(it.id)?);
        }
        for (got, wanted) in self.get(&salvage, &values, Waiter::Client)?.into_iter().zip(wanted) {
            *wanted.value = got.map_err(|missing| refusal(wanted.id, missing.fate))?;
        }
        Ok(())
    }

    /// Gets each value from this node if it can, and otherwise from a peer. Notes what is missing.
    fn get(
        &self,
        salvage: &Salvage<'_>,
        wanted: &[Wanted],
        waiter: Waiter,
    ) -> Result<Vec<Result<Bytes, Missing>>, StoreError> {
        let mut values = Vec::new();
        for it in wanted {
            let missing = |fate, corrupt| Err(Missing { fate, corrupt });
            let copy = match it.sound_slot() {
                Some(slot) => salvage.own_copy(slot)?,
                None => salvage.own_copy_of(it.slot, it.id, it.len)?,
            };
            values.push(match copy {
                OwnCopy::Intact(value) => Ok(value),
                OwnCopy::Unreadable => missing(Fate::Pending, None),
                _ if it.may_have_slot => missing(Fate::Pending, None),
                OwnCopy::Corrupt(bytes) => missing(Fate::Lost, Some(bytes)),
                OwnCopy::Absent if it.sound_slot().is_some() && !it.is_relisted => {
                    missing(Fate::Lost, None)
                }
                // Without its slot, nothing shows which bytes are its own.
                OwnCopy::Absent => missing(Fate::Lost, Some(vec![0; it.len as usize].into())),
            });
        }
        let bad: Vec<_> = (0..wanted.len()).filter(|at| values[*at].is_err()).collect();
        let kept = LazyCell::new(|| KeptValues::open(self.catalog.context()));
        let among_kept = |it: &Wanted| match kept.matching(it.slot.filter(Slot::has_check)?) {
            Holding::Intact(value) => Some(value),
            _ => None,
        };
        let table = LazyCell::new(|| salvage.slot_table());
        let is_ours_too = |id, value: &[u8]| {
            mutant!(BelieveSolePeer => return true);
            table.as_ref().is_ok_and(|table| salvage.confirms(table, id, value))
        };
        let mut unasked = &bad[..];
        while !unasked.is_empty() {
            let places;
            (places, unasked) = unasked.split_at(fitting(unasked.iter().map(|at| wanted[*at].len)));
            let batch: Vec<_> = places.iter().map(|at| wanted[*at]).collect();
            for (&at, fetched) in places.iter().zip(self.fetch(&batch, waiter, &is_ours_too)) {
                let fetched = fetched.or_else(|fate| among_kept(&wanted[at]).ok_or(fate));
                match (fetched, &mut values[at]) {
                    (Ok(value), place) => {
                        salvage.note_damaged();
                        *place = Ok(value);
                    }
                    (Err(fate), Err(missing)) => {
                        let Wanted { id, len, .. } = wanted[at];
                        // It is lost only if our own copy is, and also those of the peers.
                        let fate = fate.min(missing.fate);
                        missing.fate = self.catalog.damage().note_missing(id, len, fate);
                    }
                    (Err(_), Ok(_)) => unreachable!("only a bad value is asked for"),
                }
            }
        }
        Ok(values)
    }

    /// Asks the peers for values that fit in one request, until each has arrived.
    fn fetch(
        &self,
        wanted: &[Wanted],
        waiter: Waiter,
        is_ours_too: &dyn Fn(ValueId, &[u8]) -> bool,
    ) -> Vec<Result<Bytes, Fate>> {
        let request = ValueRequest::Values(wanted.iter().map(|it| (it.id, it.len)).collect());
        let mut values = vec![Err(Fate::Lost); wanted.len()];
        let mut claims = vec![Claims(Vec::new()); wanted.len()];
        let answered = self.catalog.context().ask_peers(&request, waiter, &mut |reply| {
            let holdings = match reply {
                ValueReply::Values(holdings) if holdings.len() == wanted.len() => holdings,
                // A reply that does not fit its request does not show that the peer lacks anything.
                _ => vec![Holding::Collected; wanted.len()],
            };
            for (at, holding) in holdings.into_iter().enumerate() {
                if let Err(fate) = values[at] {
                    let judged = wanted[at].judge(holding, &mut claims[at]);
                    values[at] = judged.map_err(|now| now.min(fate));
                }
            }
            if values.iter().all(Result::is_ok) { Break(()) } else { Continue(()) }
        });
        let settle = |((value, claims), wanted): ((Result<_, _>, Claims<Bytes>), &Wanted)| {
            let fate = |fate| if wanted.has_heard_all(answered) { fate } else { Fate::Pending };
            value.or_else(|so_far| {
                let sole = claims.undisputed(answered, |_, _| None);
                let is_confirmed = |value: &Bytes| {
                    is_ours_too(wanted.id, value)
                        || (wanted.is_given_up() && self.is_listed(wanted.id, value, waiter))
                };
                sole.filter(is_confirmed).ok_or(fate(so_far))
            })
        };
        values.into_iter().zip(claims).zip(wanted).map(settle).collect()
    }

    /// Whether a member has stored the hash of `value`, and none has another.
    fn is_listed(&self, id: ValueId, value: &[u8], waiter: Waiter) -> bool {
        mutant!(BelieveUnlistedLastCopy => return true);
        let mut checks = Vec::new();
        // A peer lists nothing for a horizon that it has collected beyond, or has yet to reach.
        for horizon in [self.catalog.collected(), self.catalog.buffered_through()] {
            let request = ValueRequest::Slots { ids: id..=id, horizon };
            self.catalog.context().ask_peers(&request, waiter, &mut |reply| {
                if let ValueReply::Slots(Holding::Intact(list)) = reply {
                    checks.extend(list.slots.iter().map(|it| it.2).filter(|it| *it != NO_CHECK));
                }
                Continue(())
            });
        }
        checks.dedup();
        checks == [id.check_of(value)]
    }
}

/// For the collector only, one thread at a time, since these forget missing values. If a reader did that while a
/// rewrite was carrying the value over, nothing would record that the new file lacks it.
impl Repair<'_> {
    /// Looks again for each missing value, and forgets those that are garbage or can be had. Returns
    /// the numbers of the files that a rewrite could not get through.
    pub fn retry_missing(
        &self,
        horizon: Index,
        tombstones: &impl BlobTombstones,
    ) -> Result<Vec<u64>, StoreError> {
        let damage = self.catalog.damage();
        let missing: Vec<_> = damage.known().missing.into_iter().collect();
        let mut unchecked = &missing[..];
        let mut stuck = Vec::new();
        while let Some(&(first, _)) = unchecked.first() {
            let Some(Location::InFile(file)) = self.catalog.locate(first) else {
                damage.forget_value(first);
                unchecked = &unchecked[1..];
                continue;
            };
            let in_file;
            (in_file, unchecked) =
                unchecked.split_at(unchecked.partition_point(|(id, _)| id.index <= file.last()));
            let salvage = Salvage::open(self.catalog, &file)?;
            let table = salvage.slot_table()?;
            let mut wanted = Vec::new();
            for &(id, (len, _)) in in_file {
                let value = Wanted::in_table(&table, id, len);
                if value.is_absent() || is_garbage(self.catalog, id, horizon, tombstones)? {
                    damage.forget_value(id);
                } else {
                    wanted.push(value);
                }
            }
            // A rewrite lists unsound slots again, and may then get further.
            if self.get_for_rewrite(&salvage, &wanted)?.is_none() && table.is_sound {
                stuck.push(file.record().number);
            }
        }
        Ok(stuck)
    }

    /// The bytes that a rewrite copies for these `slots`, after an ordinary read of them has failed.
    ///
    /// A lost value is on record before its new file is. After a power cut, a backup could otherwise lack a value
    /// without saying so.
    pub fn bytes_to_copy(&self, file: &BlobFile, slots: &[Slot]) -> Result<Vec<Bytes>, StoreError> {
        let (relisted, number) = (&self.catalog.damage().relisted, file.record().number);
        let is_unread = relisted.lock().get(&number).is_some_and(|it| it.has_unreadable_part);
        let wanted = |slot: &Slot| Wanted {
            id: slot.id,
            len: slot.len,
            slot: Some(*slot),
            is_slot_sound: true,
            may_have_slot: is_unread && !file.reaches(slot),
            is_relisted: !file.reaches(slot),
        };
        let wanted: Vec<_> = slots.iter().map(wanted).collect();
        let salvage = Salvage::open(self.catalog, file)?;
        let Some(values) = self.get_for_rewrite(&salvage, &wanted)? else {
            salvage.note_damaged();
            if is_unread {
                // The next try may be able to read more.
                relisted.lock().remove(&number);
            }
            return Err(unrepaired(file));
        };
        // A lost value is on record before any list names a sound file that holds it.
        self.catalog.save_damage()?;
        Ok(values)
    }

    fn get_for_rewrite(
        &self,
        salvage: &Salvage<'_>,
        wanted: &[Wanted],
    ) -> Result<Option<Vec<Bytes>>, StoreError> {
        let values = self.get(salvage, wanted, Waiter::Background)?;
        for (_, wanted) in values.iter().zip(wanted).filter(|(value, _)| value.is_ok()) {
            self.catalog.damage().forget_value(wanted.id);
        }
        let to_copy = |value: Result<_, Missing>| value.map_or_else(Missing::bytes_to_carry, Some);
        Ok(values.into_iter().map(to_copy).collect())
    }

    /// The slots of a file whose `.slots` could not be read, for a rewrite at `horizon`. The rows are durable
    /// up to `snapshot`.
    ///
    /// Under load the peers have always collected beyond our horizon, and so cannot list what is live
    /// there. They then list what is live in our newest rows, and that list waits for the next snapshot.
    /// It waits for an older view only if it lacks a blob of that view. The view may be the checkpoint of
    /// a backup that is waiting for these very slots.
    pub fn slots(
        &self,
        file: &BlobFile,
        (horizon, snapshot): (Index, Index),
        tombstones: &impl BlobTombstones,
    ) -> Result<Vec<Slot>, StoreError> {
        let (mut relisted, number) = (self.catalog.damage().relisted.lock(), file.record().number);
        if let Entry::Vacant(place) = relisted.entry(number) {
            let salvage = Salvage::open(self.catalog, file)?;
            let salvaged = salvage.slots()?;
            let own = salvage.slot_table()?.into_sorted().iter().map(Slot::check).collect();
            let newest = self.catalog.buffered_through();
            let referenced = LazyCell::new(|| tombstones.referenced(&file.ids()));
            let complete = |index| {
                let list =
                    &mut |ids: &_| self.list(ids, index, &own, &|| referenced.as_deref().ok());
                let listed = fill_gaps(file, &salvaged, list);
                listed.map(|slots| (index, slots))
            };
            let (index, slots) = match complete(horizon).or_else(|_| complete(newest)) {
                Ok(listed) => listed,
                Err(Fate::Lost) if !salvaged.has_unreadable_part => {
                    self.complete_from_rows(file, &salvaged, tombstones)?
                }
                // The log keeps this file's entries, so a silent member would fill the disk. Our rows lack only
                // the history, which a short disk gives up anyway, and any hashes that a peer may yet supply.
                Err(_) if self.catalog.context().free_space.is_short() => {
                    Some(self.complete_from_rows(file, &salvaged, tombstones)?)
                        .filter(|(_, slots)| slots.iter().all(Slot::has_check))
                        .ok_or_else(|| unrepaired(file))?
                }
                Err(_) => return Err(unrepaired(file)),
            };
            place.insert(Relisted {
                index,
                slots,
                has_unreadable_part: salvaged.has_unreadable_part,
            });
        }
        let Relisted { index, slots, .. } = &relisted[&number];
        if *index > snapshot {
            tombstones.request_snapshot();
            return Err(unrepaired(file));
        }
        // The snapshot has a tombstone for each blob that the list leaves out.
        let is_needed_and_unlisted = |(id, replaced_by): &(ValueId, Index)| {
            *replaced_by > horizon && slots.binary_search_by_key(id, |slot| slot.id).is_err()
        };
        if *index > horizon
            && tombstones.scan(file.first(), file.last())?.iter().any(is_needed_and_unlisted)
        {
            self.catalog.await_horizon(*index);
            return Err(unrepaired(file));
        }
        Ok(slots.clone())
    }

    /// No member can list some blobs, so our own rows do. Returns the index of those
    /// rows too. Otherwise one slot that is damaged everywhere would stop all transfers and backups for good.
    fn complete_from_rows(
        &self,
        file: &BlobFile,
        salvaged: &SalvagedSlots,
        tombstones: &impl BlobTombstones,
    ) -> Result<(Index, Vec<Slot>), StoreError> {
        let referenced = tombstones.referenced(&file.ids())?;
        // This is read afterwards, so that the rows are no later.
        let index = self.catalog.buffered_through();
        let mut list = |ids: &RangeInclusive<ValueId>| {
            let slots = referenced.iter().filter(|(id, ..)| ids.contains(id)).copied().collect();
            Ok(SlotList { through: *ids.end(), slots })
        };
        Ok((index, fill_gaps(file, salvaged, &mut list).map_err(|_| unrepaired(file))?))
    }

    /// Keeps links to `file` if its rewrite has given up a value whose slot it had lost. Those bytes may well be
    /// intact, although nothing shows where they are.
    pub fn keep_aside_if_given_up(
        &self,
        file: &BlobFile,
        copied: &[Slot],
    ) -> Result<(), StoreError> {
        let is_given_up =
            |slot: &Slot| !file.reaches(slot) && self.catalog.damage().fate(slot.id).is_some();
        if !copied.iter().any(is_given_up) {
            return Ok(());
        }
        let directory = &self.catalog.context().directory;
        let aside = directory.link_files_aside(&[file.values_path(), file.slots_path()])?;
        tracing::error!(
            "a blob file has lost the slots of values that no member could supply; the file is kept in {}",
            aside.display()
        );
        Ok(())
    }

    /// Has the peers list the first blobs among `ids` that are live at `horizon` or later.
    ///
    /// Unless two of them agree on the list, a hash counts only if our damaged slots have it too, or if it is
    /// `referenced` by our rows. That reads all rows.
    fn list<'r>(
        &self,
        ids: &RangeInclusive<ValueId>,
        horizon: Index,
        own_checks: &HashSet<u64>,
        referenced: &dyn Fn() -> Option<&'r [(ValueId, u32, u64)]>,
    ) -> Result<SlotList, Fate> {
        let request = ValueRequest::Slots { ids: ids.clone(), horizon };
        let (mut list, mut claims) = (Err(Fate::Lost), Claims(Vec::<SlotList>::new()));
        let mut may_list_later = false;
        let answered =
            self.catalog.context().ask_peers(&request, Waiter::Background, &mut |reply| {
                may_list_later |= reply == ValueReply::Slots(Holding::Unreadable);
                match reply {
                    ValueReply::Slots(Holding::Intact(mut it)) if it.fits(ids) => {
                        // Each peer ends its list where it likes.
                        it.end_at(
                            claims.0.iter().map(|claim| claim.through).min().unwrap_or(it.through),
                        );
                        claims.0.iter_mut().for_each(|claim| claim.end_at(it.through));
                        list = claims.add(it, SlotList::eq).ok_or(Fate::Pending);
                    }
                    ValueReply::Slots(Holding::Lacking) => {}
                    _ => list = Err(Fate::Pending),
                }
                if list.is_ok() { Break(()) } else { Continue(()) }
            });
        let fate = |fate| if answered == Answered::NotByAll { Fate::Pending } else { fate };
        let is_agreed = list.is_ok();
        let mut list = list
            .or_else(|so_far| claims.undisputed(answered, SlotList::merge).ok_or(fate(so_far)))?;
        mutant!(BelieveSoleList => return Ok(list));
        if !is_agreed {
            let unconfirmed = list.slots.iter_mut().filter(|it| !own_checks.contains(&it.2));
            unconfirmed.for_each(|(.., check)| *check = NO_CHECK);
        }
        let lacks_check = |list: &SlotList| list.slots.iter().any(|(.., check)| *check == NO_CHECK);
        if lacks_check(&list) {
            list.prefer_checks_of(referenced().ok_or(Fate::Pending)?);
        }
        // A rewrite would give up a hash that a second member may soon confirm.
        if !is_agreed && may_list_later && lacks_check(&list) {
            return Err(Fate::Pending);
        }
        Ok(list)
    }
}

/// Where our slots cannot be relied on, `list` gives the blobs that are live. Those get places beyond
/// the end of the file, so that a rewrite fetches them, unless a stray slot of ours says where they are.
fn fill_gaps(
    file: &BlobFile,
    salvaged: &SalvagedSlots,
    list: &mut dyn FnMut(&RangeInclusive<ValueId>) -> Result<SlotList, Fate>,
) -> Result<Vec<Slot>, Fate> {
    let (mut slots, mut offset) = (salvaged.slots.clone(), file.record().values.size);
    for mut gap in salvaged.gaps.iter().cloned() {
        while !gap.is_empty() {
            let list = list(&gap)?;
            for (id, len, check) in list.slots {
                let place = offset.try_into().unwrap_or(u32::MAX);
                let listed = Slot::with_check(id, place, len, check);
                let stray = salvaged.strays.binary_search_by_key(&id, |slot| slot.id).ok();
                let is_same =
                    |own: &Slot| own.len == len && (own.check() == check || !listed.has_check());
                slots.push(stray.map(|at| salvaged.strays[at]).filter(is_same).unwrap_or(listed));
                offset += u64::from(len);
            }
            gap = id_after(list.through)..=*gap.end();
        }
    }
    slots.sort_by_key(|slot| slot.id);
    Ok(slots)
}

/// Whether the value has been replaced up to the horizon. If it was replaced later, this asks for the
/// snapshot that will move the horizon, since a quiet cluster might take none for days.
fn is_garbage(
    catalog: &BlobCatalog,
    id: ValueId,
    horizon: Index,
    tombstones: &impl BlobTombstones,
) -> Result<bool, StoreError> {
    let tombstone = tombstones.scan(id.index, id.index)?.into_iter().find(|(it, _)| *it == id);
    let Some((_, replaced_by)) = tombstone else { return Ok(false) };
    if replaced_by > horizon {
        catalog.await_horizon(replaced_by);
        tombstones.request_snapshot();
    } else {
        // Otherwise a crash could lower the floor, and bring the forgotten value back into history.
        catalog.save_collected(horizon)?;
    }
    Ok(replaced_by <= horizon)
}

fn unrepaired(file: &BlobFile) -> StoreError {
    StoreError::Unrepaired { path: file.values_path().to_owned() }
}
