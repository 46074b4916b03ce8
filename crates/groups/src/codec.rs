//! The numbers and byte strings of which records are made. Numbers are LEB128.
//!
//! Decoding trusts nothing: it returns `None` for whatever this code could not have written.

use tidemark_log::{Bytes, Index, Meta, Position, Term};

/// No index, sequence number or count reaches this, so a few of them can be added up.
const COUNTER_LIMIT: u64 = Index::BASE_MAX.0 + (1 << 60);

pub(crate) trait Put {
    fn number(&mut self, number: u64);
    fn option(&mut self, number: Option<u64>);
    fn position(&mut self, position: Position);
    fn meta(&mut self, meta: &Meta);
}

impl Put for Vec<u8> {
    fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }

    fn option(&mut self, number: Option<u64>) {
        self.number(number.is_some().into());
        number.inspect(|&number| self.number(number));
    }

    fn position(&mut self, position: Position) {
        self.number(position.term.0);
        self.number(position.index.0);
    }

    fn meta(&mut self, meta: &Meta) {
        self.number(meta.term.0);
        self.option(meta.vote);
        self.number(meta.host.len() as u64);
        self.extend_from_slice(&meta.host);
    }
}

/// Bytes that are read from the front.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl Fields<'_> {
    pub fn number(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    pub fn counter(&mut self) -> Option<u64> {
        self.number().filter(|&number| number < COUNTER_LIMIT)
    }

    pub fn small(&mut self) -> Option<u32> {
        self.number()?.try_into().ok()
    }

    pub fn flag(&mut self) -> Option<bool> {
        self.number().filter(|&flag| flag <= 1).map(|flag| flag == 1)
    }

    #[expect(clippy::option_option, reason = "the outer one says whether it could be decoded")]
    pub fn option(&mut self) -> Option<Option<u64>> {
        if self.flag()? { self.number().map(Some) } else { Some(None) }
    }

    pub fn index(&mut self) -> Option<Index> {
        self.counter().map(Index)
    }

    pub fn position(&mut self) -> Option<Position> {
        Some(Position { term: Term(self.number()?), index: self.index()? })
    }

    pub fn meta(&mut self) -> Option<Meta> {
        let (term, vote) = (Term(self.number()?), self.option()?);
        let len = self.small()? as usize;
        Some(Meta { term, vote, host: Bytes::copy_from_slice(self.0.split_off(..len)?) })
    }

    /// A count, and then so many items.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.small()?).map(|_| item(self)).collect()
    }
}
