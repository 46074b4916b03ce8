//! The writes of one batch that have changed nothing, such as lost claims. They wait together, and are answered together.

use std::sync::Arc;

use tidemark_log::Index;

use super::{Batch, Numbers, Part};
use crate::call::{Answer, Call};
use crate::replies::Replies;

/// Its answers are true once leadership is confirmed, and `saw` has committed.
pub(crate) struct Unchanged {
    pub writes: Part,
    /// The last entry that any of the answers reflects.
    pub saw: Index,
    /// The short replies.
    pub replies: Option<Replies>,
    /// The refusals and the long replies, each with the number of its write.
    pub others: Vec<(usize, Answer)>,
}

impl Unchanged {
    pub fn none_of(batch: Arc<Batch>) -> Self {
        let writes = Part { batch, numbers: Numbers::default() };
        Self { writes, saw: Index(0), replies: None, others: Vec::new() }
    }

    pub fn of(call: Call, saw: Index, answer: Answer) -> Self {
        Self { writes: Part::whole(Batch::of(call)), saw, replies: None, others: vec![(0, answer)] }
    }

    /// Adds a write, whose answer the caller must add too.
    pub fn note(&mut self, number: usize, saw: Index) {
        self.writes.numbers.insert(number);
        self.saw = self.saw.max(saw);
    }
}
