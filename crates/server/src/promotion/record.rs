//! The file `PROMOTION`, which a standby has from its first pledge on, and keeps as a member. It is JSON, a zero byte and a checksum.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidemark_core::promotion::Candidacy;
use tidemark_replica::DiskId;

use crate::record_file::seal;
use crate::seed::{PROMOTION, remove_durably};

pub(super) const DAMAGED: &str = "the file PROMOTION in its data directory is damaged";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub candidacy: Candidacy,
    /// The peer addresses of the members of the cluster that it has followed.
    pub old_members: Vec<String>,
    /// Whether this only stands in for a file that cannot be decoded.
    #[serde(skip)]
    pub is_damaged: bool,
}

impl Record {
    /// Without the file, or with a damaged one, the disk has a new id, which no promotion names.
    pub fn read(data_dir: &Path) -> io::Result<Self> {
        let bytes = match fs::read(data_dir.join(PROMOTION)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => Some(bytes?),
        };
        Ok(bytes.as_deref().and_then(Self::decode).unwrap_or_else(|| {
            let disk = DiskId::random(&mut fastrand::Rng::with_seed(fastrand::u64(..)));
            let (candidacy, is_damaged) = (Candidacy::new(disk), bytes.is_some());
            Self { candidacy, old_members: Vec::new(), is_damaged }
        }))
    }

    /// The id of the successor that the disk has joined, if it has.
    pub fn joined(&self) -> Option<u64> {
        self.candidacy.begun().map(|it| it.successor.cluster_id)
    }

    fn encode(&self) -> Vec<u8> {
        seal(&serde_json::to_vec(self).expect("it is all JSON"))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let json = bytes.split(|byte| *byte == 0).next().filter(|json| seal(json) == bytes)?;
        serde_json::from_slice(json).ok()
    }

    /// Replaces the file, atomically and durably.
    pub fn save(&self, data_dir: &Path) -> io::Result<()> {
        let new = data_dir.join(PROMOTION).with_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(&self.encode())?;
        file.sync_all()?;
        fs::rename(new, data_dir.join(PROMOTION))?;
        File::open(data_dir)?.sync_all()
    }

    pub fn remove(data_dir: &Path) -> io::Result<()> {
        remove_durably(data_dir, PROMOTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_with_any_byte_changed_or_cut_off_is_none() {
        let (candidacy, old_members) = (Candidacy::new(DiskId(7)), vec!["a:1".to_owned()]);
        let record = Record { candidacy, old_members, is_damaged: false };
        let bytes = record.encode();
        assert_eq!(Record::decode(&bytes), Some(record));
        for at in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[at] ^= 1 << (at % 8);
            assert_eq!((Record::decode(&changed), Record::decode(&bytes[..at])), (None, None));
        }
    }
}
