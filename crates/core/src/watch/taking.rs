//! Puts a turn together from the events that its watchers are owed. Memory is reserved for each revision before it is taken.

use tidemark_etcd::pb::ResponseHeader;
use tidemark_mutant::mutant;

use super::cleared::Options;
use super::events::{Event, Events, Replaced};
use super::passes::Passes;
use super::turn::{BATCH_BYTES, FIRST_PIECE_BYTES, Need, Piecemeal, Response, Source, Turn};

/// A turn also ends after it has looked at this many watchers, reads and events, in case it sends almost none.
const TURN_WORK: usize = 8192;
/// The most that a response takes without its events.
pub(super) const HEADER_BYTES: usize = 80;
/// What a turn in pieces keeps beside its entry or its events, and what it keeps for each such event.
const PIECEMEAL_BYTES: usize = 1 << 10;
const LISTED_EVENT_BYTES: usize = 96;
/// A revision is sent in pieces if the values that it replaces are larger than this.
const PREVIOUS_BYTES_MAX: usize = 4 << 20;

/// A turn that is being put together.
pub(super) struct Taking<'a> {
    pub turn: Turn,
    pub work: usize,
    /// What the turn's responses in pieces keep.
    kept_bytes: usize,
    reserve: &'a mut dyn FnMut(Need) -> bool,
    /// Whether something was left for the next turn, because it had no place in this one.
    pub is_cut_short: bool,
}

impl<'a> Taking<'a> {
    pub fn new(header: ResponseHeader, reserve: &'a mut dyn FnMut(Need) -> bool) -> Self {
        let turn = Turn { header, ..Turn::default() };
        Self { turn, work: 0, kept_bytes: 0, reserve, is_cut_short: false }
    }

    pub fn has_room(&self) -> bool {
        !self.is_cut_short && self.bytes() < BATCH_BYTES && self.work < TURN_WORK
    }

    fn bytes(&self) -> usize {
        self.turn.bytes + self.kept_bytes
    }

    /// Returns whether the turn may send so many more bytes.
    pub fn grow(&mut self, bytes: usize) -> bool {
        let may =
            self.may_take(if self.turn.is_in_pieces() { Need::Pieces } else { Need::Batch }, bytes);
        self.turn.bytes += if may { bytes } else { 0 };
        may
    }

    /// Returns whether the turn may have a further response in pieces, which keeps so many bytes.
    fn keep_for_pieces(&mut self, bytes: usize) -> bool {
        let may = self.may_take(Need::Pieces, PIECEMEAL_BYTES + bytes);
        if may {
            self.kept_bytes += PIECEMEAL_BYTES + bytes;
            self.turn.piece_bytes = FIRST_PIECE_BYTES;
        }
        may
    }

    fn may_take(&mut self, need: fn(usize) -> Need, bytes: usize) -> bool {
        let taken_bytes = self.bytes();
        let may = taken_bytes < BATCH_BYTES && (self.reserve)(need(taken_bytes + bytes));
        self.is_cut_short |= !may;
        may
    }

    /// Adds a response with the events that a cursor is owed, or with as many revisions of them as there is room for.
    /// Returns whether it has added any.
    pub fn gather<W>(
        &mut self,
        cursor: usize,
        (id, options): (i64, Options),
        passes: &mut Passes<W>,
    ) -> bool {
        let (mut events, mut through) = (Events::default(), 0);
        let mut pieces = None;
        while let Some((changes, mut revisions)) = passes.owed(cursor) {
            let scope = &passes.cursors[cursor].scope;
            let (first, last) = (*revisions.start(), *revisions.end());
            match changes.clearing(scope.span(), first).filter(|_| !options.no_delete) {
                Some(entry) if entry.index.0 == first => {
                    if self.keep_for_pieces(entry.payload.len()) {
                        pieces = Some((first, Piecemeal::cleared(entry, scope.clone(), options)));
                        passes.note_given(cursor, first);
                    }
                    break;
                }
                Some(entry) => revisions = first..=last.min(entry.index.0 - 1),
                None => {}
            }
            let mut numbers = changes.within(scope.span()).to_vec();
            self.work += 1 + numbers.len();
            numbers.retain(|it| {
                let event = changes.events.get(*it as usize);
                let is_filtered = if event.is_put { options.no_put } else { options.no_delete };
                !is_filtered && revisions.contains(&event.revision)
            });
            numbers.sort_unstable();
            through = *revisions.end();
            let revision_of = |number: &u32| changes.events.get(*number as usize).revision;
            for own in numbers.chunk_by(|a, b| revision_of(a) == revision_of(b)) {
                let own_events = own.iter().map(|it| as_wanted(&changes.events, *it, options));
                match self.take_revision(own_events, &mut events) {
                    Taken::Whole => continue,
                    Taken::InPieces(large) => {
                        pieces = Some((revision_of(&own[0]), Piecemeal::listed(large, options)));
                    }
                    Taken::Not => {}
                }
                through = revision_of(&own[0]) - 1;
                break;
            }
            let given = pieces.as_ref().map_or(through, |(revision, _)| *revision);
            if given >= first {
                passes.note_given(cursor, given);
            }
            if pieces.is_some() || !self.has_room() {
                break;
            }
        }
        let has_events = events.len() > 0 || pieces.is_some();
        let may_fragment = options.fragment;
        let response = |through, source| Response { watch_id: id, through, source, may_fragment };
        if events.len() > 0 {
            self.turn.responses.push_back(response(through, Source::Log(events)));
        }
        if let Some((revision, pieces)) = pieces {
            self.turn.responses.push_back(response(revision, Source::State(Box::new(pieces))));
        }
        has_events
    }

    /// Adds a watcher's events at one revision to those of its response, if the turn has room for them.
    fn take_revision<'e>(
        &mut self,
        own: impl Iterator<Item = (Event<'e>, Replaced<'e>)> + Clone,
        response: &mut Events,
    ) -> Taken {
        let (mut sent_bytes, mut kept_bytes, mut previous_bytes, mut is_known) = (0, 0, 0, true);
        for (event, replaced) in own.clone() {
            let short_bytes = if let Replaced::Row(_, short) = replaced { short.len() } else { 0 };
            kept_bytes += LISTED_EVENT_BYTES + event.key.len() + event.encoded.len() + short_bytes;
            sent_bytes += event.sent_bytes(replaced);
            previous_bytes += replaced.value_bytes();
            is_known &= !matches!(replaced, Replaced::Unknown);
        }
        let header_bytes = if response.len() == 0 { HEADER_BYTES } else { 0 };
        let is_large = is_known && previous_bytes > PREVIOUS_BYTES_MAX;
        let has_room = if is_large {
            self.keep_for_pieces(kept_bytes)
        } else if is_known {
            self.grow(header_bytes + sent_bytes)
        } else {
            // Its watcher is told "compacted", so no value is read.
            self.grow(HEADER_BYTES + kept_bytes)
        };
        if !has_room {
            return Taken::Not;
        }
        let mut large = Events::default();
        let events = if is_large { &mut large } else { response };
        own.for_each(|(event, replaced)| events.push(event, replaced));
        if is_large { Taken::InPieces(large) } else { Taken::Whole }
    }
}

/// How a revision is to be sent in this turn.
enum Taken {
    Whole,
    InPieces(Events),
    Not,
}

/// An event, with the row that it replaces if its watcher wants that.
fn as_wanted(events: &Events, number: u32, options: Options) -> (Event<'_>, Replaced<'_>) {
    let mut replaced = Replaced::Nothing;
    if options.prev_kv {
        replaced = events.replaced(number as usize);
        mutant!(OmitPreviousRow => replaced = Replaced::Nothing);
    }
    (events.get(number as usize), replaced)
}
