//! Checks that operations are reported as written, synced and durable in that order.
//!
//! A host acknowledges on these notices, so one that came early would lose an acknowledged write at
//! the next crash. The check panics before the host hears such a notice, which stops the log.

use crate::{Notice, Ticket};

/// The highest ticket that has been reported at each stage.
#[derive(Debug, Default)]
pub(super) struct NoticeOrder {
    written: Ticket,
    synced: Ticket,
    durable: Ticket,
}

impl NoticeOrder {
    /// Panics unless `notice` moves its stage forward and keeps `durable <= synced <= written`.
    pub fn check(&mut self, notice: &Notice) {
        match *notice {
            Notice::Written { ticket } => {
                assert!(ticket > self.written, "{notice:?} is not new: {self:?}");
                self.written = ticket;
            }
            Notice::Synced { ticket } => {
                assert!(ticket > self.synced, "{notice:?} is not new: {self:?}");
                self.synced = ticket;
            }
            Notice::Durable { ticket } => {
                assert!(ticket > self.durable, "{notice:?} is not new: {self:?}");
                self.durable = ticket;
                // `Synced` is left out when `Durable` can be given at once.
                self.synced = self.synced.max(ticket);
            }
            _ => {}
        }
        assert!(self.synced <= self.written, "{notice:?} came before its write: {self:?}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_writing_two() -> NoticeOrder {
        let mut order = NoticeOrder::default();
        order.check(&Notice::Written { ticket: Ticket(2) });
        order
    }

    #[test]
    #[should_panic(expected = "came before its write")]
    fn an_operation_cannot_be_durable_before_it_is_written() {
        after_writing_two().check(&Notice::Durable { ticket: Ticket(3) });
    }

    #[test]
    #[should_panic(expected = "is not new")]
    fn an_operation_cannot_be_synced_after_it_is_durable() {
        let mut order = after_writing_two();
        order.check(&Notice::Durable { ticket: Ticket(2) });
        order.check(&Notice::Synced { ticket: Ticket(2) });
    }
}
