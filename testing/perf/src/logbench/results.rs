//! Saves each measurement as a line of JSON, from which tables of results can be generated.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde_json::Value;

/// The file that `--json` names, if it was given.
pub struct Results(Option<File>);

impl Results {
    /// Opens the file for appending, so that several commands can share it.
    pub fn open(path: Option<&Path>) -> io::Result<Self> {
        let Some(path) = path else { return Ok(Self(None)) };
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        Ok(Self(Some(File::options().create(true).append(true).open(path)?)))
    }

    pub fn record(&self, measurement: &Value) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |mut file| writeln!(file, "{measurement}"))
    }
}
