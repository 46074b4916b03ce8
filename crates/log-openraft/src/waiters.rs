//! openraft's callbacks, each waiting for a ticket to be durable.

use std::collections::VecDeque;
use std::io;

use openraft::RaftTypeConfig;
use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use tidemark_log::{Result, Ticket};

pub(crate) struct Waiters<C: RaftTypeConfig>(Mutex<VecDeque<(Ticket, IOFlushed<C>)>>);

impl<C: RaftTypeConfig> Waiters<C> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Submits under the lock, so that the operation's notice cannot come before its callback.
    pub fn add(
        &self,
        callback: IOFlushed<C>,
        submit: impl FnOnce() -> Result<Ticket>,
    ) -> io::Result<()> {
        let mut waiting = self.0.lock();
        waiting.push_back((submit().map_err(io::Error::other)?, callback));
        Ok(())
    }

    pub fn complete(&self, outcome: &Result<Ticket>) {
        let through = outcome.clone().unwrap_or(Ticket(u64::MAX));
        let next = || self.0.lock().pop_front_if(|(ticket, _)| *ticket <= through);
        while let Some((_, callback)) = next() {
            callback.io_completed(outcome.clone().map(drop).map_err(io::Error::other));
        }
    }
}
