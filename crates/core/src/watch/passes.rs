//! Moves cursors through the log, at a cost that depends on the events that they want and not on their number.
//!
//! A *pass* is a place in the log, with an index of the cursors that have come that far. The *live* pass follows
//! the log's end. The others are *behind*, and two passes that meet become one. When a pass crosses a read, it
//! looks only at the cursors that have an event in it, and notes that those are *owed* the read. Nothing is copied
//! or queued for them. Whoever owns a cursor takes what it is owed from the shared [`Memory`], when there is room to
//! send it. If that has been forgotten by then, the cursor starts a pass of its own from there.
//!
//! Invariant: a cursor has been given every matching event before its `next`, and none from there on. If it is in a
//! pass, it has no further event before that pass's place, except up to its `owed_through`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use slab::Slab;
use tidemark_mutant::mutant;

use super::changes::Changes;
use super::index::{Scope, ScopeIndex};
use super::memory::{Audience, Memory};
use super::reading::{Read, Wanted};

const LIVE: usize = 0;
/// A cursor leaves its pass once it is owed so many reads, so that a client which does not read costs nothing.
const OWED_READS_MAX: u8 = 64;
/// One step ends after about so many events, cursors and passes have been looked at.
const STEP_WORK: usize = 4096;
/// What it costs to consult a digest, in the same unit.
const DIGEST_WORK: usize = 16;

pub(super) struct Cursor<Owner> {
    pub scope: Scope,
    pub owner: Owner,
    next: u64,
    owed_through: u64,
    owed_reads: u8,
    pass: Option<usize>,
}

impl<Owner> Cursor<Owner> {
    fn is_owed(&self) -> bool {
        self.next <= self.owed_through
    }
}

#[derive(Default)]
struct Pass {
    /// The first entry that it has not crossed.
    next: u64,
    index: ScopeIndex,
    /// How many of its cursors are owed nothing. Without any, a pass that is behind has no reason to read.
    waiting: usize,
}

/// What has happened to a cursor, which its owner must hear of.
#[derive(Clone, Copy, Debug)]
pub(super) enum Notice {
    /// It is owed events, or has reached the live pass.
    Moved,
    /// The log now begins at this entry, which is beyond the cursor.
    Compacted { first: u64 },
}

/// All cursors of one node.
pub(super) struct Passes<Owner> {
    pub cursors: Slab<Cursor<Owner>>,
    all: Slab<Pass>,
    /// The passes that are behind, by their places.
    behind: BTreeMap<u64, usize>,
    /// The places of those that may be able to go on from memory.
    runnable: BTreeSet<u64>,
    /// The places of those that cannot.
    unread: BTreeSet<u64>,
    /// How many reads have been chosen from `unread`, and the last that was chosen because its turn had come.
    choices: (u64, u64),
    /// The last entry that may be read.
    limit: u64,
    memory: Memory,
    pub notices: Vec<(usize, Notice)>,
}

impl<Owner> Passes<Owner> {
    pub fn new(memory_bytes_max: usize) -> Self {
        Self {
            cursors: Slab::new(),
            all: Slab::from_iter([(LIVE, Pass { next: 1, ..Pass::default() })]),
            behind: BTreeMap::new(),
            runnable: BTreeSet::new(),
            unread: BTreeSet::new(),
            choices: (0, 0),
            limit: 0,
            memory: Memory::new(memory_bytes_max),
            notices: Vec::new(),
        }
    }

    /// The last entry that the live pass has crossed. No cursor is given anything beyond it.
    pub fn reached(&self) -> u64 {
        self.all[LIVE].next - 1
    }

    /// While no cursor is in any pass, the log is not read at all.
    pub fn set_limit(&mut self, limit: u64) {
        self.limit = limit;
        self.follow_if_empty();
    }

    /// How far the last pass is from the limit.
    pub fn lag_entries(&self) -> u64 {
        let last = self.behind.keys().next().map_or(u64::MAX, |next| next.saturating_sub(1));
        self.limit.saturating_sub(last.min(self.reached()))
    }

    fn follow_if_empty(&mut self) {
        if self.all[LIVE].index.len() == 0 && self.behind.is_empty() {
            self.all[LIVE].next = self.limit + 1;
        }
    }

    /// Forgets what has been read.
    pub fn forget(&mut self) {
        self.memory.clear();
    }

    /// Adds a cursor whose first revision is `next`. It stays there until it [joins](Self::join) a pass.
    pub fn insert(&mut self, scope: Scope, next: u64, owner: Owner) -> usize {
        self.cursors.insert(Cursor {
            scope,
            owner,
            next,
            owed_through: 0,
            owed_reads: 0,
            pass: None,
        })
    }

    pub fn remove(&mut self, id: usize) -> Owner {
        self.leave(id);
        self.cursors.remove(id).owner
    }

    /// The revision up to which the cursor has been given all its events.
    pub fn given_through(&self, id: usize) -> u64 {
        let cursor = &self.cursors[id];
        let pass = cursor.pass.filter(|_| !cursor.is_owed());
        pass.map_or(cursor.next, |pass| cursor.next.max(self.all[pass].next)) - 1
    }

    /// Whether the cursor has been given all its events up to [`Self::reached`].
    pub fn is_level(&self, id: usize) -> bool {
        self.cursors[id].pass == Some(LIVE) && !self.cursors[id].is_owed()
    }

    pub fn is_owed(&self, id: usize) -> bool {
        self.cursors[id].is_owed()
    }

    /// Puts a cursor into the pass at its place.
    pub fn join(&mut self, id: usize) {
        let cursor = &mut self.cursors[id];
        assert!(cursor.pass.is_none(), "a cursor is in one pass");
        let pass = if cursor.next >= self.all[LIVE].next {
            LIVE
        } else {
            let new = || self.all.insert(Pass { next: cursor.next, ..Pass::default() });
            *self.behind.entry(cursor.next).or_insert_with(new)
        };
        (cursor.pass, cursor.owed_through) = (Some(pass), 0);
        self.all[pass].index.insert(&cursor.scope, id);
        self.all[pass].waiting += 1;
        self.schedule(pass);
    }

    /// Takes a cursor out of its pass, if it is in one.
    pub fn leave(&mut self, id: usize) {
        let next = self.given_through(id) + 1;
        let cursor = &mut self.cursors[id];
        let Some(pass_id) = cursor.pass.take() else { return };
        let pass = &mut self.all[pass_id];
        cursor.next = next;
        pass.waiting -= usize::from(!cursor.is_owed());
        pass.index.remove(&cursor.scope, id);
        if pass_id != LIVE && pass.index.len() == 0 {
            let place = self.all.remove(pass_id).next;
            self.vacate(place);
        }
        self.follow_if_empty();
    }

    fn vacate(&mut self, place: u64) {
        self.behind.remove(&place);
        self.runnable.remove(&place);
        self.unread.remove(&place);
    }

    fn schedule(&mut self, pass: usize) {
        let Pass { next, waiting, .. } = self.all[pass];
        if pass != LIVE && waiting > 0 && !self.unread.contains(&next) {
            self.runnable.insert(next);
        }
    }

    /// The first read that a cursor is owed, and the revisions of that read which it is to be given.
    /// If that read has been forgotten, the cursor goes back for it.
    pub fn owed(&mut self, id: usize) -> Option<(Arc<Changes>, RangeInclusive<u64>)> {
        let cursor = Some(&self.cursors[id]).filter(|it| it.is_owed())?;
        if let Some(changes) = self.memory.find(cursor.next) {
            return Some((
                Arc::clone(changes),
                cursor.next..=cursor.owed_through.min(changes.last),
            ));
        }
        mutant!(SkipForgottenRead => { self.note_given(id, cursor.owed_through); return None });
        self.leave(id);
        self.join(id);
        None
    }

    /// The cursor has been given its events up to `revision`, which it was [owed](Self::owed).
    pub fn note_given(&mut self, id: usize, revision: u64) {
        let cursor = &mut self.cursors[id];
        assert!((cursor.next..=cursor.owed_through).contains(&revision));
        cursor.next = revision + 1;
        match cursor.pass {
            _ if cursor.is_owed() => {}
            Some(pass) => {
                self.all[pass].waiting += 1;
                self.schedule(pass);
            }
            None => self.join(id),
        }
    }

    /// Whether a [step](Self::step) might move a pass.
    pub fn can_step(&self) -> bool {
        !self.runnable.is_empty() || self.next_live_changes().is_some()
    }

    fn next_live_changes(&self) -> Option<&Arc<Changes>> {
        let next = Some(self.all[LIVE].next).filter(|next| *next <= self.limit)?;
        self.memory.find(next)
    }

    /// Moves passes as far as they can go without a read, within a bound on the work. The oldest goes first, so that
    /// it takes the others along.
    pub fn step(&mut self) {
        let mut work = 0;
        if let Some(changes) = self.next_live_changes().cloned() {
            work += self.cross(LIVE, &changes);
        }
        while work < STEP_WORK
            && let Some(place) = self.runnable.pop_first()
        {
            let pass = self.behind[&place];
            let digest = self.memory.digests.find(place);
            work += DIGEST_WORK;
            if let Some(digest) = digest.filter(|it| !self.all[pass].index.may_match(it)) {
                mutant!(SkipBeyondDigest => { self.move_to(pass, digest.last + 2); continue });
                self.move_to(pass, digest.last + 1);
            } else if let Some(changes) = self.memory.find(place).cloned() {
                work += self.cross(pass, &changes);
            } else {
                self.unread.insert(place);
            }
        }
    }

    /// The read that the live pass waits for.
    pub fn wanted_live(&self) -> Option<Wanted> {
        let next = self.all[LIVE].next;
        let is_wanted = next <= self.limit && self.memory.find(next).is_none();
        is_wanted.then(|| self.wanted(next, self.limit, Audience::Live))
    }

    pub fn wants_old_read(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Chooses the next read for the passes that are behind.
    ///
    /// If they took turns, all would move at one speed, and none would ever meet another. So the oldest gets every
    /// other read, and gathers the rest. The newest, which is soonest done, gets every fourth. The remaining
    /// reads go round, so that none starves.
    pub fn choose_old_read(&mut self) -> Option<Wanted> {
        let (count, last_in_turn) = &mut self.choices;
        let place = *match *count % 4 {
            0 | 2 => self.unread.first(),
            1 => self.unread.last(),
            _ => self.unread.range(..*last_in_turn).next_back().or(self.unread.last()),
        }?;
        if *count % 4 == 3 {
            *last_in_turn = place;
        }
        *count += 1;
        let through = self.reached().min(self.limit);
        (place <= through).then(|| self.wanted(place, through, Audience::Behind))
    }

    /// A read ends where a remembered one begins, so that passes come to the same places.
    fn wanted(&self, from: u64, through: u64, audience: Audience) -> Wanted {
        let through = self.memory.next_after(from).map_or(through, |next| through.min(next - 1));
        Wanted::new(from, through, self.limit, audience)
    }

    fn passes_within(&self, places: RangeInclusive<u64>) -> Vec<usize> {
        let live = places.contains(&self.all[LIVE].next).then_some(LIVE);
        live.into_iter().chain(self.behind.range(places).map(|(_, pass)| *pass)).collect()
    }

    /// Takes what has been read. Every pass that it is of use to goes on, whichever one asked for it.
    pub fn handle_read(&mut self, wanted: Wanted, read: Read) {
        match read {
            Read::Changes(changes) => {
                self.memory.keep(&changes, wanted.audience);
                for pass in self.passes_within(changes.first..=changes.last) {
                    // An earlier one may have joined it, or have taken it in.
                    if self.all.get(pass).is_some_and(|it| it.next <= changes.last.min(self.limit))
                    {
                        self.cross(pass, &changes);
                    }
                }
            }
            Read::Compacted { first } => {
                // The host may get the entry just before its log elsewhere, but only once that is wanted.
                let end = (first - 1).max(wanted.from + 1);
                let passes = self.passes_within(0..=end - 1);
                for id in self.cursors_of(&passes) {
                    if self.given_through(id) + 1 < end {
                        self.leave(id);
                        self.notices.push((id, Notice::Compacted { first }));
                    }
                }
                // Only the live pass can have cursors that start beyond it.
                self.all[LIVE].next = self.all[LIVE].next.max(end.min(self.limit + 1));
            }
        }
    }

    fn cursors_of(&self, passes: &[usize]) -> Vec<usize> {
        passes.iter().flat_map(|pass| self.all[*pass].index.cursors()).collect()
    }

    /// The cursors that cannot go on without this read. No pass can overtake the live one, so that may be all.
    pub fn waiting_for(&self, wanted: Wanted) -> Vec<usize> {
        let from = if wanted.from == self.all[LIVE].next { 0 } else { wanted.from };
        self.cursors_of(&self.passes_within(from..=wanted.from))
    }

    /// The cursors of all passes that are behind, and wait for a read.
    pub fn waiting_for_old_reads(&self) -> Vec<usize> {
        self.cursors_of(&self.unread.iter().map(|place| self.behind[place]).collect::<Vec<_>>())
    }

    /// Moves a pass to the end of a read that includes its place. Returns the work that this took.
    fn cross(&mut self, pass_id: usize, changes: &Changes) -> usize {
        let through = changes.last.min(if pass_id == LIVE { self.limit } else { self.reached() });
        let pass = &mut self.all[pass_id];
        let matching = pass.index.matching(changes);
        let mut laggards = Vec::new();
        for &id in &matching {
            let cursor = &mut self.cursors[id];
            if cursor.next > through {
                continue;
            }
            if !cursor.is_owed() {
                cursor.next = cursor.next.max(pass.next);
                cursor.owed_reads = 0;
                pass.waiting -= 1;
                self.notices.push((id, Notice::Moved));
            }
            mutant!(ForgetOwedEvents => cursor.next = cursor.next.max(pass.next));
            cursor.owed_through = through;
            cursor.owed_reads += 1;
            if cursor.owed_reads == OWED_READS_MAX {
                laggards.push(id);
            }
        }
        self.move_to(pass_id, through + 1);
        for id in laggards {
            self.leave(id);
        }
        changes.events.len() + matching.len()
    }

    /// Moves a pass on, over entries that have no event which its cursors have not been owed.
    fn move_to(&mut self, pass: usize, place: u64) {
        if pass == LIVE {
            self.all[LIVE].next = place;
            return;
        }
        self.vacate(self.all[pass].next);
        if place >= self.all[LIVE].next {
            self.notices.extend(self.all[pass].index.cursors().map(|id| (id, Notice::Moved)));
            return self.merge(pass, LIVE);
        }
        self.all[pass].next = place;
        let mut kept = pass;
        if let Some(&other) = self.behind.get(&place) {
            let mut both = [pass, other];
            both.sort_by_key(|it| self.all[*it].index.len());
            kept = both[1];
            self.merge(both[0], kept);
        }
        self.behind.insert(place, kept);
        self.schedule(kept);
    }

    fn merge(&mut self, from: usize, into: usize) {
        let Pass { index, waiting, .. } = self.all.remove(from);
        for id in index.cursors() {
            self.cursors[id].pass = Some(into);
        }
        self.all[into].index.absorb(index);
        self.all[into].waiting += waiting;
    }
}
