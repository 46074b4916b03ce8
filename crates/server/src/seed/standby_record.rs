//! The file `STANDBY`, which marks a data directory as a standby's. Its log and its state are like a member's, but no identity is
//! among them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidemark_log::Position;

use super::refused;
use crate::error::NodeError;

const FILE_NAME: &str = "STANDBY";

/// Its contents, as JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StandbyRecord {
    /// The last entry of a state that was fetched or restored, and its hash. The log does not have that entry.
    pub anchor: Option<(Position, u64)>,
    /// The cluster of the state, so that a standby which loses its state takes no other cluster's.
    pub follows: Option<u64>,
    /// Whether a restore from the archive may be unfinished, so that it should be continued.
    pub is_restoring: bool,
}

impl StandbyRecord {
    /// Returns `None` if the directory is no standby's. Damaged contents cost only what they would have proved.
    pub fn read(data_dir: &Path) -> io::Result<Option<Self>> {
        match fs::read(data_dir.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(serde_json::from_slice(&bytes?).unwrap_or_default())),
        }
    }

    /// Replaces the file, atomically and durably.
    pub fn save(&self, data_dir: &Path) -> io::Result<()> {
        let new = data_dir.join(FILE_NAME).with_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(new, data_dir.join(FILE_NAME))?;
        File::open(data_dir)?.sync_all()
    }

    /// Saves the file with this change, if that changes anything. The calls of one process take turns.
    pub(crate) fn change(data_dir: &Path, change: impl FnOnce(&mut Self)) -> io::Result<()> {
        static TURN: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _turn = TURN.lock();
        let before = Self::read(data_dir)?.unwrap_or_default();
        let mut after = before;
        change(&mut after);
        if after == before { Ok(()) } else { after.save(data_dir) }
    }

    /// Durably makes the directory no standby's, if it is one.
    pub fn remove(data_dir: &Path) -> io::Result<()> {
        super::remove_durably(data_dir, FILE_NAME)
    }

    /// A standby's directory must not be started as a member's by mistake. It would wait to be added, and serve nobody.
    pub(crate) fn refuse_member(data_dir: &Path) -> Result<(), NodeError> {
        if Self::read(data_dir)?.is_none() {
            return Ok(());
        }
        Err(refused(
            "this data directory is a standby's: start it with --standby-of, or change --data-dir",
        ))
    }
}
