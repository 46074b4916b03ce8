//! Finds proof that a checkpoint does not descend from the state that it would replace.
//!
//! Logs are compared by their entries' hashes. A node that is behind the start of the leader's log has no entry
//! to compare, so its host gathers [`Evidence`] from the two states, and the replica decides what follows.
//!
//! Only what both states *have* counts. Damage takes records away, so it can hide a fork but never feign one.
//!
//! | Module | Which forks it shows |
//! |---|---|
//! | `landmarks` | Each in which the terms differ, and any long one |
//! | `rows` | A short one within a term, unless its rows have all been overwritten |

mod landmarks;
mod rows;

use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;

pub use self::landmarks::{Landmark, LandmarkChange, landmark_changes};
pub use self::rows::{LatestRows, StoredRow};
use crate::Progress;

/// What a node's state and a checkpoint say about their histories.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// The state's landmarks in order, and last its progress. A damaged state gives none.
    pub own: Vec<Progress>,
    /// The same of the checkpoint.
    pub donors: Vec<Progress>,
    /// An entry of the state that the checkpoint's rows [contradict](LatestRows::contradicted_by).
    pub contradicted_entry: Option<Index>,
}

impl Evidence {
    /// An index up to which the state has applied other entries than the checkpoint, if that is proven.
    pub fn fork(&self) -> Option<Index> {
        mutant!(IgnoreLandmarks => return self.contradicted_entry);
        let by_landmarks = landmarks::first_conflict(&self.own, &self.donors);
        mutant!(IgnoreContradictedRows => return by_landmarks);
        by_landmarks.or(self.contradicted_entry)
    }

    /// Whether the checkpoint's history had another term at that position's index.
    pub fn excludes(&self, position: Position) -> bool {
        mutant!(IgnoreLandmarks => return false);
        landmarks::excludes(&self.donors, position)
    }
}
