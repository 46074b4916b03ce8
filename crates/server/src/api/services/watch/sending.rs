//! Takes a stream's turns and sends them, each batch with memory that was reserved before it was made.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use tidemark_core::Failure;
use tidemark_core::watch::{Batch, Need, Turn};
use tokio::task::yield_now;

use super::Stream;
use crate::api::budget::{Charge, Pool};
use crate::api::call::BatchPermit;

/// A stream's place in the line for the memory that its next turn needs.
pub(super) type Reserving = BoxFuture<'static, Charge>;

fn pool_and_bytes(need: Need) -> (Pool, usize) {
    match need {
        Need::Batch(bytes) => (Pool::Batches, bytes),
        Need::Pieces(bytes) => (Pool::Turns, bytes),
    }
}

impl Stream<'_> {
    /// Sends one turn of events and reports, or gets in line if there is no memory for any.
    pub(super) async fn take_turn(
        &mut self,
        batch_permit: BatchPermit,
        reserved: Option<Charge>,
    ) -> Result<(), Failure> {
        let (hub, id, header) = (&self.service.watches, self.id, self.header_at(0));
        let account = Arc::clone(&self.replies.account);
        let mut charge = reserved.unwrap_or_else(|| account.empty(Pool::Batches));
        let mut refused = None;
        let reserve = |need| {
            let (pool, bytes) = pool_and_bytes(need);
            if refused.is_none() && charge.cover(pool, bytes).is_err() {
                refused = Some((pool, bytes));
            }
            refused.is_none()
        };
        let turn = hub.with(|hub| hub.take_turn(id, header, reserve))?;
        if let Some((pool, bytes)) = refused.filter(|_| turn.is_empty()) {
            self.reserving = Some(Box::pin(async move { account.reserve(pool, bytes).await }));
        } else if turn.is_in_pieces() {
            drop(batch_permit);
            Box::pin(self.send_in_pieces(turn, charge)).await?;
        } else {
            let (batch, charge) = match turn.encode() {
                Ok(batch) => (batch, charge),
                Err(turn) => {
                    let read = Box::pin(hub.read_and_encode(turn, charge));
                    self.replies.unless_abandoned(read).await??
                }
            };
            self.send(batch, charge, batch_permit).await?;
        }
        if hub.with(|hub| hub.has_turn_due(id)) {
            yield_now().await;
        }
        Ok(())
    }

    /// `kept` covers what the turn keeps between its pieces.
    ///
    /// A stream keeps its place at the reading thread for as long as its client keeps up. If 1,500 watchers of one
    /// delete took turns there, they would all finish last, and perhaps after the history of that delete had gone.
    async fn send_in_pieces(&mut self, turn: Turn, mut kept: Charge) -> Result<(), Failure> {
        let (hub, account) = (&self.service.watches, Arc::clone(&self.replies.account));
        let (mut next, mut place, mut is_first) = (Some(Box::new(turn)), None, true);
        while let Some(turn) = next {
            let batch_permit = if let Some(batch_permit) = self.replies.try_batch_permit() {
                batch_permit
            } else {
                place = None;
                kept.await_client(true);
                let batch_permit = self.replies.batch_permit();
                self.replies.unless_abandoned(batch_permit).await?
            };
            kept.await_client(false);
            let with_memory = |it| Some((account.charge(Pool::Batches, turn.bytes()).ok()?, it));
            let (charge, taken) = if let Some(both) = place.take().and_then(with_memory) {
                both
            } else {
                let both = hub.place_for_piece(&account, turn.bytes(), is_first);
                self.replies.unless_abandoned(both).await??
            };
            let read = hub.read_and_encode(*turn, charge);
            let (mut batch, charge) = self.replies.unless_abandoned(read).await??;
            place = (!std::mem::take(&mut is_first)).then_some(taken);
            next = batch.rest.take();
            self.send(batch, charge, batch_permit).await?;
        }
        Ok(())
    }

    async fn send(
        &mut self,
        batch: Batch,
        charge: Charge,
        batch_permit: BatchPermit,
    ) -> Result<(), Failure> {
        let (hub, id, header) = (&self.service.watches, self.id, self.header_at(0));
        // No event that follows a revocation is sent, even if the store has yet to apply that.
        let policy = hub.policy.at_least(hub.with(|hub| hub.policy_horizon(id))).await;
        self.confirm_rights(&policy)?;
        for watch_id in batch.ended {
            hub.with(|hub| hub.cancel(id, watch_id, header));
        }
        if batch.frames.is_empty() {
            return Ok(());
        }
        self.replies.send_batch(Bytes::from(batch.frames), charge, batch_permit)
    }
}
