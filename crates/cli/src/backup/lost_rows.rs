//! Tells the operator which rows a rescued backup lacks, when it is taken, verified or restored.

use tidemark_store::Losses;
use tidemark_task::outln;

/// Prints a line for each span, and returns the words that sum up the lost rows, if there are any.
pub fn list_rows(losses: &Losses) -> Option<String> {
    for span in &losses.spans {
        outln!("- {span}");
    }
    let mut parts = Vec::new();
    if let count @ 1.. = losses.spans.len() {
        parts.push(format!(
                "rows in the {count} spans of keys above. A key in them may be gone, may have an older value, or may be \
                 back although it was deleted. A SLOT THAT WAS SOLD MAY LOOK FREE"
            ));
    }
    if losses.has_lost_users {
        parts.push("ALL USERS AND ROLES, since some could not be read. Only the operator's certificate will be admitted".into());
    }
    (!parts.is_empty()).then(|| parts.join(". It also lacks "))
}
