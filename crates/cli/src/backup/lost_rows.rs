//! Tells the operator which rows a rescued backup lacks, when it is taken, verified or restored.

use tidemark_store::{Backup, KeySpan, StoreError};
use tidemark_task::outln;

pub struct LostRows {
    spans: Vec<KeySpan>,
    has_lost_users: bool,
}

impl LostRows {
    pub fn of(backup: &Backup) -> Result<Self, StoreError> {
        Ok(Self { spans: backup.missing_spans()?, has_lost_users: backup.has_lost_users()? })
    }

    pub fn is_empty(&self) -> bool {
        self.spans.is_empty() && !self.has_lost_users
    }

    /// What `--missing-spans` must say.
    pub fn span_count(&self) -> usize {
        self.spans.len()
    }

    /// Prints a line for each span, and returns the words that sum up the loss, if there is any.
    pub fn list(&self) -> Option<String> {
        for span in &self.spans {
            outln!("- {span}");
        }
        let mut parts = Vec::new();
        if let count @ 1.. = self.span_count() {
            parts.push(format!(
                "rows in the {count} spans of keys above. A key in them may be gone, may have an older value, or may be \
                 back although it was deleted. A SLOT THAT WAS SOLD MAY LOOK FREE"
            ));
        }
        if self.has_lost_users {
            parts.push("ALL USERS AND ROLES, since some could not be read. Only the operator's certificate will be admitted".into());
        }
        (!parts.is_empty()).then(|| parts.join(". It also lacks "))
    }
}
