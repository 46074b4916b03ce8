//! The directory of a base in the making, with which a later process can go on.
//!
//! A base of 2 TB takes hours, and its member may be restarted meanwhile. The objects that it has sent are safe from the sweep for as
//! long as its basing stands, and that names a process. So the next process takes the same number.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use crate::error::ArchiveError;

/// It has the process, and the manifest under which the base was born.
const TAKER: &str = "TAKER";

#[derive(Clone)]
pub(crate) struct Work(pub PathBuf);

impl Work {
    fn taker(&self) -> Option<(u64, u64)> {
        let text = fs::read_to_string(self.0.join(TAKER)).ok()?;
        let (process, born) = text.strip_suffix('\n')?.split_once(' ')?;
        process.parse().ok().zip(born.parse().ok())
    }

    /// The process that has left a base unfinished here, if any has.
    pub fn process(&self) -> Option<u64> {
        self.taker().map(|it| it.0)
    }

    /// Prepares it for the base that is `born` under that manifest. It keeps only what was sent for the very same one.
    pub fn begin(&self, process: u64, born: u64) -> Result<(), ArchiveError> {
        if self.taker() == Some((process, born)) {
            tracing::info!("the archive's new base goes on with the values that it had sent");
            return Ok(());
        }
        self.delete()?;
        let write = || {
            fs::create_dir_all(&self.0)?;
            let mut file = File::create(self.0.join(TAKER))?;
            writeln!(file, "{process} {born}").and_then(|()| file.sync_all())
        };
        write().map_err(|why| failed("write in", &self.0, &why))
    }

    pub fn delete(&self) -> Result<(), ArchiveError> {
        // What a crash leaves of the rest is then of no base.
        let deleted = [fs::remove_file(self.0.join(TAKER)), fs::remove_dir_all(&self.0)];
        let failure = deleted
            .into_iter()
            .filter_map(Result::err)
            .find(|it| it.kind() != io::ErrorKind::NotFound);
        failure.map_or(Ok(()), |why| Err(failed("delete", &self.0, &why)))
    }
}

fn failed(verb: &str, path: &Path, why: &io::Error) -> ArchiveError {
    ArchiveError::Refused(format!("cannot {verb} {}: {why}", path.display()))
}
