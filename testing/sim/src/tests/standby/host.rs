//! A standby's machine: its core, a log and a state that lag behind it, and what a crash leaves of those.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use tidemark_core::standby::{Config, Found, Input, Standby};
use tidemark_core::{Client, Limits};
use tidemark_kv::{MemoryState, View, link};
use tidemark_log::{Entry, Index, Mode, Notice, Op, Position, Terms, Ticket};
use tidemark_replica::Membership;

use crate::plan::Plan;

pub const STALENESS_MILLIS: u64 = 600;

/// Who waits for an answer.
#[derive(Clone, Copy, Debug)]
pub enum Caller {
    /// A client, by the number of its call.
    Client(usize),
    /// Another standby, on that link and under that id. For a question, this has the time at which it came.
    Standby { link: u64, id: u64, asked_at: Option<u64> },
}

impl Client for Caller {
    fn has_left(&mut self, _: &Waker) -> bool {
        false
    }

    fn reserve_reply(&mut self, _: usize) -> bool {
        true
    }
}

#[derive(Clone, Default)]
pub struct Log {
    pub base: Position,
    pub entries: VecDeque<Entry>,
}

impl Log {
    pub fn get(&self, index: Index) -> Option<&Entry> {
        self.entries.get(index.0.checked_sub(self.base.index.0 + 1)? as usize)
    }
}

#[derive(Default)]
pub struct Host {
    /// The numbers of its sources: the standbys, and then the members.
    pub sources: Vec<usize>,
    pub core: Option<Standby<Caller>>,
    pub log: Log,
    pub has_slow_disk: bool,
    durable_log: Log,
    pub ops: VecDeque<Op>,
    tickets: u64,
    pub state: MemoryState,
    snapshot: MemoryState,
    pub anchor: Option<(Position, u64)>,
    pub apply_through: Index,
    /// When the fetch under way ends, its source, and the least index that it needs.
    pub fetch: Option<(u64, usize, Index)>,
    pub fetched: Option<MemoryState>,
    /// The highest revision that this process has shown or acknowledged to a client.
    pub shown: Index,
}

pub fn membership_of(state: &MemoryState) -> Membership {
    state.membership().map(|it| Membership::decode(&it.payload).unwrap()).unwrap_or_default()
}

impl Host {
    pub fn start(&mut self, number: usize, seed: u64) {
        let mut terms = Terms::new(self.log.base);
        self.log.entries.iter().for_each(|it| terms.push(it.position()));
        let last = self.log.entries.back().map(|it| (it.position(), link::hash_of(it)));
        let config = Config {
            name: number.to_string(),
            sources: self.sources.iter().map(ToString::to_string).collect(),
            staleness_max: Duration::from_millis(STALENESS_MILLIS),
            window_bytes: 4 << 10,
            limits: Limits { share_units: 512, ..Plan::plain(Mode::Strict, 3).limits },
            seed,
        };
        let found = Found {
            applied: self.state.applied(),
            policy: self.state.policy().clone(),
            membership: membership_of(&self.state),
            terms,
            hashes: last.into_iter().chain(self.anchor).collect(),
            follows: None,
        };
        self.core = Some(Standby::new(config, found));
    }

    pub fn crash(&mut self, loses_power: bool) {
        let log = if loses_power { self.durable_log.clone() } else { self.log.clone() };
        *self = Self {
            sources: std::mem::take(&mut self.sources),
            durable_log: log.clone(),
            log,
            state: self.snapshot.clone(),
            snapshot: self.snapshot.clone(),
            anchor: self.anchor,
            ..Self::default()
        };
    }

    pub fn tell(&mut self, input: Input<Caller>) {
        self.core.as_mut().expect("it runs").handle(input);
    }

    pub fn write_log(&mut self, syncs: bool) {
        for op in std::mem::take(&mut self.ops) {
            self.tickets += 1;
            match op {
                Op::Append(entries) => self.log.entries.extend(entries),
                Op::Reset(base) => self.log = Log { base, entries: VecDeque::new() },
                Op::TruncatePrefix { through, retain_bytes } => {
                    assert!(through <= self.snapshot.applied().index);
                    let kept = |it: &mut Entry| it.index + retain_bytes <= through;
                    while let Some(entry) = self.log.entries.pop_front_if(kept) {
                        self.log.base = entry.position();
                    }
                    self.tell(Input::Log(Notice::PrefixTruncated { base: self.log.base }));
                }
                _ => {}
            }
            self.tell(Input::Log(Notice::Written { ticket: Ticket(self.tickets) }));
        }
        if syncs {
            self.durable_log = self.log.clone();
            self.tell(Input::Log(Notice::Durable { ticket: Ticket(self.tickets) }));
        }
    }

    pub fn apply(&mut self) {
        let (before, membership) = (self.state.applied().index, self.state.membership());
        while self.state.applied().index < self.apply_through
            && let Some(entry) = self.log.get(self.state.applied().index + 1)
        {
            self.state.apply(std::slice::from_ref(entry)).unwrap();
        }
        if self.state.membership() != membership {
            self.tell(Input::Membership(membership_of(&self.state).into()));
        }
        if self.state.applied().index > before {
            self.tell(Input::Applied(self.state.applied().index, self.state.policy().clone()));
        }
    }

    pub fn take_snapshot(&mut self) {
        let applied = self.state.applied().index;
        if self.core.as_ref().is_some_and(|it| applied <= it.snapshot_limit()) {
            self.snapshot = self.state.clone();
            self.tell(Input::SnapshotSaved(applied));
        }
    }

    pub fn install(&mut self) {
        let state = self.fetched.take().expect("it has fetched one");
        let position = state.applied();
        (self.state, self.snapshot) = (state.clone(), state);
        self.tell(Input::Membership(membership_of(&self.state).into()));
        self.tell(Input::Installed(Some(position)));
        self.tell(Input::Applied(position.index, self.state.policy().clone()));
    }
}
