//! A way to send one kind of event to the driver without knowing the driver's own event type.

use std::sync::Arc;

/// Delivers events of type `T` from any thread, in the order in which each thread posts them.
///
/// Each part of the server declares its own events and is given a mailbox for them. The driver
/// therefore depends on the parts, and no part depends on the driver.
pub(crate) struct Mailbox<T>(Arc<dyn Fn(T) + Send + Sync>);

impl<T> Mailbox<T> {
    /// Creates a mailbox that passes each event to `deliver`, which must not block.
    pub fn new(deliver: impl Fn(T) + Send + Sync + 'static) -> Self {
        Self(Arc::new(deliver))
    }

    /// Sends an event. It is dropped if the driver has stopped.
    pub fn post(&self, event: T) {
        (self.0)(event);
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}
