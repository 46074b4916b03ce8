//! Bounds the work that the core does for clients between two polls.
//!
//! The core's thread also sends the heartbeats. Each write may take it a millisecond, and thousands may be ready at
//! once. If it evaluated them all, its followers would elect another leader meanwhile, and the retries would depose
//! that one too. So ordering writes, beginning and adopting drafts, and serving reads from memory are all counted,
//! and what is beyond the bound waits for the next round. The core reads no clock, so it counts rows and bytes.

use tidemark_kv::Cost;

/// What the server allows one round for each kind of work: a few milliseconds.
pub const ROUND_COST_MAX: Cost = Cost { rows: 8192, bytes: 4 << 20 };

/// One kind of work, as far as it has been done in this round.
pub(crate) struct Round {
    spent: Cost,
    limit: Cost,
}

impl Round {
    pub fn new(limit: Cost) -> Self {
        Self { spent: Cost::default(), limit }
    }

    /// Whether more work may begin. The first piece always may, whatever it costs.
    pub fn has_room(&self) -> bool {
        self.spent.is_within(self.limit)
    }

    pub fn spend(&mut self, cost: Cost) {
        self.spent = self.spent + cost;
    }

    /// Begins the next round, and returns whether this one may have left work for it.
    pub fn end(&mut self) -> bool {
        !std::mem::take(&mut self.spent).is_within(self.limit)
    }
}
