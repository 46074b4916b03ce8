//! The overlay's rules, by name. A test builds a sequencer [without](crate::Sequencer::without)
//! one, to show that it would notice. No sequencer loses a rule once it is in use.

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
