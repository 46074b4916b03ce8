//! Goes through several sorted runs at once, and gives the latest version of each key.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use super::arena::prefetch;
use super::record::{Offset, Version};

/// The latest version of each key in some runs, in the order of the keys.
#[derive(Default)]
pub(crate) struct Merge<'a> {
    runs: Vec<Rest<'a>>,
    heads: BinaryHeap<Head<'a>>,
}

/// What is left of one run.
struct Rest<'a> {
    arena: &'a [u8],
    offsets: &'a [Offset],
    /// A later memtable has a higher one.
    generation: u32,
}

/// The first version that is left of one run. The greatest head comes next.
struct Head<'a> {
    key: &'a [u8],
    /// The generation and the offset. Of two versions of a key, the later has the higher.
    time: (u32, Offset),
    run: usize,
}

impl<'a> Rest<'a> {
    fn head(&self, run: usize) -> Option<Head<'a>> {
        let offset = *self.offsets.first()?;
        // The versions of a long run lie all over the arena.
        self.offsets.get(2).inspect(|later| prefetch(self.arena, **later as usize));
        Some(Head {
            key: Version::at(self.arena, offset).key,
            time: (self.generation, offset),
            run,
        })
    }
}

impl<'a> Merge<'a> {
    /// Adds a run, whose `offsets` are in the order of their keys and name each key once.
    pub(super) fn add(&mut self, arena: &'a [u8], offsets: &'a [Offset], generation: u32) {
        let rest = Rest { arena, offsets, generation };
        self.heads.extend(rest.head(self.runs.len()));
        self.runs.push(rest);
    }

    /// The key of the next version.
    pub fn peek(&self) -> Option<&'a [u8]> {
        self.heads.peek().map(|head| head.key)
    }

    /// How many offsets are left of each run, in the order in which they were added.
    pub(super) fn left(&self) -> impl Iterator<Item = usize> {
        self.runs.iter().map(|rest| rest.offsets.len())
    }

    /// The arena and the offset of the next version.
    pub(super) fn next_place(&mut self) -> Option<(&'a [u8], Offset)> {
        let &Head { key, time: (_, offset), run } = self.heads.peek()?;
        self.advance();
        while self.peek() == Some(key) {
            self.advance();
        }
        Some((self.runs[run].arena, offset))
    }

    fn advance(&mut self) {
        let mut head = self.heads.peek_mut().expect("there is a head");
        let rest = &mut self.runs[head.run];
        rest.offsets = &rest.offsets[1..];
        match rest.head(head.run) {
            Some(next) => *head = next,
            None => _ = PeekMut::pop(head),
        }
    }
}

impl<'a> Iterator for Merge<'a> {
    type Item = Version<'a>;

    fn next(&mut self) -> Option<Version<'a>> {
        self.next_place().map(|(arena, offset)| Version::at(arena, offset).checked())
    }
}

impl Ord for Head<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(self.key).then(self.time.cmp(&other.time))
    }
}

impl PartialOrd for Head<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head<'_> {}
