//! What a node may have lost.

use serde::{Deserialize, Serialize};
use tidemark_log::{Found, Mode, Position, Verdict};

use crate::election::end_of;

/// What a node may have lost: its ack mark and its intent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    #[serde(rename = "doubt")]
    pub(crate) ack_mark: Option<Position>,
    #[serde(default)]
    pub(crate) intent: Option<Position>,
}

impl Doubt {
    /// The highest position that the node may have acknowledged, while it is in doubt.
    pub fn ack_mark(&self) -> Option<Position> {
        self.ack_mark
    }

    /// The end of an fsync whose entries were missing at a start, until the node has caught up.
    pub fn intent(&self) -> Option<Position> {
        self.intent
    }

    /// The furthest that this disk may have synced entries which it has lost since.
    pub fn furthest_lost(&self) -> Option<Position> {
        self.ack_mark.max(self.intent)
    }

    /// Records what an examination of the log found, before the log is repaired.
    pub fn note_found(&mut self, found: &Found, tier: Mode) {
        self.ack_mark = self.ack_mark.max(Self::ack_mark_for(found, tier));
        self.intent = self.intent.max(found.intent);
    }

    /// Replaces the ack mark, for an operator's recovery.
    pub fn restore_ack_mark(&mut self, ack_mark: Option<Position>) {
        self.ack_mark = ack_mark;
    }

    /// The mark of the doubt that this log calls for, if it calls for one.
    ///
    /// A strict mark must cover all that was acknowledged (rule 3), and a relaxed one all that was
    /// flushed (rule 4). Where the log knows no exact mark, the one that it found may be too low, so
    /// once the log is known to be damaged it covers neither. A log that falls short of an exact mark is
    /// damaged, since no power loss explains that.
    pub fn ack_mark_for(found: &Found, tier: Mode) -> Option<Position> {
        match found.verdict {
            Verdict::Clean | Verdict::Torn { .. } => None,
            Verdict::PossiblyLost {
                synced_mark,
                exact_mark: None,
                ended_below_synced_mark: false,
                ..
            } if tier == Mode::Relaxed => Some(synced_mark),
            Verdict::PossiblyLost { exact_mark, .. } => {
                exact_mark.or(Some(end_of(found.meta.term)))
            }
        }
    }
}
