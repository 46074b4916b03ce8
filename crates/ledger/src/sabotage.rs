//! Switches off one overlay rule at a time, to show that a test would notice its absence.
//!
//! Without the `sabotage` feature there is no switch, and every rule is compiled in.

/// A rule that the [`Sequencer`](crate::Sequencer) keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A request sees the entries that are sequenced but not yet applied.
    OverlayIsConsulted,
    /// An applied entry stays in the overlay while an older read is outstanding.
    OutstandingReadsPinOverlay,
    /// Pruning an entry leaves a later change to the same key in place.
    PruningSparesLaterWrites,
    /// What was read for one term's sequencer is never judged by another's.
    TicketDiesWithTerm,
}

impl Rule {
    /// Every rule.
    pub const ALL: [Self; 4] = [
        Self::OverlayIsConsulted,
        Self::OutstandingReadsPinOverlay,
        Self::PruningSparesLaterWrites,
        Self::TicketDiesWithTerm,
    ];
}

#[cfg(any(test, feature = "sabotage"))]
thread_local! {
    static OFF: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

/// Switches `rule` off on this thread, and every other rule on.
#[cfg(any(test, feature = "sabotage"))]
pub fn switch_off(rule: Option<Rule>) {
    OFF.set(rule);
}

#[cfg(any(test, feature = "sabotage"))]
pub(crate) fn is_off(rule: Rule) -> bool {
    OFF.get() == Some(rule)
}

#[cfg(not(any(test, feature = "sabotage")))]
pub(crate) fn is_off(_: Rule) -> bool {
    false
}
