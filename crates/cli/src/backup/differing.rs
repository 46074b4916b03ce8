//! Marks a local backup of a node whose rows were known to differ from another member's.
//!
//! The mark is a file that the listing does not name, so a restore does not copy it and version 0.1 ignores it.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

const MARK: &str = "ROWS-DIFFER";

/// What the operator must know of such a backup.
pub const WARNING: &str = "some of its rows were known to differ from another member's, and may be wrong or missing. \
    A SLOT THAT WAS SOLD MAY LOOK FREE: see \"The members' rows differ\" in the runbook";

/// Marks the `backup` durably, before it gets its name.
pub fn mark(backup: &Path) -> io::Result<()> {
    let mut file = File::create(backup.join(MARK))?;
    writeln!(file, "When this backup was taken, {WARNING}.")?;
    file.sync_all()?;
    File::open(backup)?.sync_all()
}

pub fn is_marked(backup: &Path) -> io::Result<bool> {
    backup.join(MARK).try_exists()
}
