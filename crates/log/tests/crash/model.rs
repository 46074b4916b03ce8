//! What a log should hold: one plain state for each ticket, and what has been promised of them.

use tidemark_log::{Entry, Found, Index, Meta, Notice, Op, Position, Verdict};

/// A broken promise, in words.
pub type Checked<T = ()> = Result<T, String>;

/// Returns a broken promise unless the condition holds.
#[macro_export]
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub base: Position,
    pub entries: Vec<Entry>,
    pub meta: Meta,
    /// Entries of an older segment that the test damaged, of which only the position is known.
    pub unreadable: std::ops::Range<Index>,
}

impl State {
    pub fn last(&self) -> Position {
        self.entries.last().map_or(self.base, Entry::position)
    }

    fn position(&self, index: Index) -> Option<Position> {
        match index.0.checked_sub(self.base.index.0)? {
            0 => Some(self.base),
            count => self.entries.get(count as usize - 1).map(Entry::position),
        }
    }

    /// Whether `part` is a run of this log's entries, with the right position before it.
    pub fn contains(&self, part: &State) -> bool {
        let same = |(ours, theirs): (&Entry, &Entry)| {
            ours == theirs
                || (part.unreadable.contains(&ours.index) && ours.position() == theirs.position())
        };
        self.position(part.base.index) == Some(part.base)
            && part.last().index <= self.last().index
            && self.entries[(part.base.index.0 - self.base.index.0) as usize..]
                .iter()
                .zip(&part.entries)
                .all(same)
    }
}

/// What happened to the machine.
#[derive(Clone, Copy, Debug)]
pub struct Crash {
    /// What was written is still there: no power loss and no failed operation.
    pub cache_kept: bool,
    /// The last segment was damaged besides.
    pub tail_damaged: bool,
}

#[derive(Clone, Debug)]
pub struct Model {
    /// `states[t]` follows ticket `t`.
    states: Vec<State>,
    /// The tickets of the resets.
    resets: Vec<usize>,
    pub relaxed: bool,
    pub written: usize,
    /// Reported as synced, or as durable.
    pub synced: usize,
    /// The ack mark on disk must cover this ticket.
    pub durable: usize,
    trim_allowed: Index,
    /// The latest `Trimmed` notice, and the ticket that was written by then.
    trimmed: (Index, usize),
}

impl Model {
    pub fn new(state: State, relaxed: bool) -> Self {
        let (states, resets, trim_allowed, trimmed) =
            (vec![state], Vec::new(), Index(0), (Index(0), 0));
        Self { states, resets, relaxed, written: 0, synced: 0, durable: 0, trim_allowed, trimmed }
    }

    pub fn submitted(&self) -> usize {
        self.states.len() - 1
    }

    pub fn state(&self, ticket: usize) -> &State {
        &self.states[ticket]
    }

    /// How far the log of this ticket is known to have been truncated.
    pub fn trimmed(&self, ticket: usize) -> Index {
        let (base, at) = self.trimmed;
        let reset_between = |&reset: &usize| (reset <= at) != (reset <= ticket);
        let base = if self.resets.iter().any(reset_between) { Index(0) } else { base };
        base.max(self.states[ticket].base.index)
    }

    pub fn submit(&mut self, op: Op) {
        let mut state = self.states[self.submitted()].clone();
        match op {
            Op::Append(entries) => state.entries.extend(entries),
            Op::TruncateSuffix { from } => state.entries.retain(|entry| entry.index < from),
            Op::Reset(base) => {
                (state.base, state.entries) = (base, Vec::new());
                self.resets.push(self.states.len());
            }
            Op::TruncatePrefix { through, .. } => {
                self.trim_allowed = self.trim_allowed.max(through);
            }
            Op::Save(meta) | Op::Overrule(meta) => state.meta = meta,
            Op::Sync => {}
            other => panic!("the model does not know {other:?}"),
        }
        self.states.push(state);
    }

    pub fn hear(&mut self, notice: &Notice) -> Checked {
        match *notice {
            Notice::Written { ticket } => {
                require!(ticket.0 as usize > self.written, "{notice:?} came again");
                self.written = ticket.0 as usize;
            }
            Notice::Synced { ticket } => {
                let ticket = ticket.0 as usize;
                require!(self.synced < ticket && ticket <= self.written, "{notice:?} out of order");
                self.synced = ticket;
            }
            Notice::Durable { ticket } => {
                let ticket = ticket.0 as usize;
                require!(
                    self.durable < ticket && ticket <= self.written,
                    "{notice:?} out of order"
                );
                self.synced = self.synced.max(ticket);
                self.durable = ticket;
            }
            Notice::PrefixTruncated { base } => self.trimmed = (base.index, self.written),
            _ => {}
        }
        Ok(())
    }

    /// The least that the log reaches at any ticket from `first` on.
    fn floor(&self, first: usize) -> Index {
        self.states[first..].iter().map(|state| state.last().index).min().unwrap()
    }

    /// Whether `got` is the log at a ticket from `first` on, or partway through a later append.
    fn allows(&self, first: usize, got: &State, shortened: bool) -> bool {
        (first..self.states.len()).any(|ticket| {
            let (state, end) = (&self.states[ticket], got.last().index);
            let partway = ticket > first && {
                let before = &self.states[ticket - 1];
                before.base == state.base && end >= before.last().index
            };
            state.meta == got.meta
                && state.contains(got)
                && (shortened || partway || end == state.last().index)
                && got.base.index >= self.trimmed(ticket)
                && got.base.index <= self.trim_allowed.max(state.base.index)
        })
    }

    /// Checks what an open found, and the entries that it then read, against every promise.
    pub fn check(&self, crash: Crash, found: &Found, got: &State) -> Checked {
        let Crash { cache_kept, tail_damaged } = crash;
        let kept = if cache_kept { self.written } else { self.synced };
        let acknowledged = if self.relaxed { self.written } else { self.durable };
        let (last, verdict) = (got.last().index, &found.verdict);
        require!(found.copied.is_none(), "it was taken for a copy");
        require!(
            self.allows(kept, got, tail_damaged),
            "after {crash:?}, {} to {} with term {} is no state from ticket {kept} on",
            got.base,
            got.last(),
            got.meta.term
        );
        // Whatever was reported as synced is there, or the open says that it may have been.
        let admitted = match *verdict {
            Verdict::PossiblyLost { exact_mark, .. } => exact_mark.map(|mark| mark.index),
            Verdict::Clean | Verdict::Torn { .. } => Some(last),
        };
        let intent = found.intent.unwrap_or_default().index;
        require!(
            self.relaxed || admitted.is_none_or(|it| it.max(intent) >= self.floor(self.synced)),
            "a synced write vanished without a trace: {verdict:?}, intent {intent}"
        );
        // A power loss and damage together can hide nothing that was reported as durable.
        let covered = if cache_kept { acknowledged } else { self.durable };
        if let Verdict::PossiblyLost { exact_mark, synced_mark, ended_below_synced_mark, .. } =
            *verdict
        {
            require!(tail_damaged || (self.relaxed && !cache_kept), "needless {verdict:?}");
            require!(tail_damaged || !ended_below_synced_mark, "a mark ran ahead: {verdict:?}");
            require!(exact_mark.is_some() || !cache_kept, "no exact mark: {verdict:?}");
            let exact = exact_mark.is_none_or(|mark| mark.index >= self.floor(acknowledged));
            require!(exact, "more was acknowledged than {verdict:?}");
            let synced = last >= self.floor(self.durable) && last >= synced_mark.index;
            require!(synced || ended_below_synced_mark, "synced entries are gone: {verdict:?}");
        } else if tail_damaged {
            require!(last >= self.floor(covered), "damage went unnoticed after {crash:?}");
        } else {
            require!(
                self.allows(acknowledged, got, false),
                "a loss went unnoticed after {crash:?}"
            );
        }
        Ok(())
    }
}
