//! The settings of a writer.

use std::path::PathBuf;
use std::time::Duration;

use tidemark_core::archive::Purpose;
use tidemark_store::StoreConfig;

use crate::location::Location;
use crate::seal::Seal;

/// What to write, and where.
#[derive(Clone, Debug)]
pub struct WriterConfig {
    /// Where the archive is.
    pub location: Location,
    /// Its key.
    pub seal: Seal,
    /// Whether to write runs too.
    pub purpose: Purpose,
    /// For how long a revision stays restorable. Without it, nothing is pruned.
    pub keep: Option<Duration>,
    /// A directory that belongs to the writer, for a base in the making. A later writer goes on with what is left there. A later writer goes on with what is left there.
    pub work: PathBuf,
    /// The size of a full run. Up to six are in memory, each up to three times.
    pub run_bytes_max: usize,
    /// What a base may use.
    pub store: StoreConfig,
}
