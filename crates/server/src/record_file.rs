//! The bytes of [a machine's record](crate::machine_record). This file is also compiled into a fuzz target.
//!
//! Its fields are two mount points, JSON and a checksum, with a zero byte between them. Earlier builds read
//! the whole file as text, and read and write only the first two.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidemark_replica::MachineRecord;

/// The tops of a folder's file system and of its mount. Only the second shows a bind mount within one file system.
pub(crate) type MountPoints = [PathBuf; 2];

/// What a mount shows. It has no device number, since those change when a machine reboots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Source {
    /// The folder, as a path within its file system, if the system tells it.
    pub folder: Option<String>,
    /// The kind of that file system, as Linux numbers them.
    pub kind: Option<u32>,
    /// Identifies that file system for as long as it exists, if anything does.
    pub file_system: Option<u64>,
}

/// What is known once the node has been a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Joined {
    pub source: Source,
    pub cluster: MachineRecord,
}

/// The contents of one file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub mount_points: MountPoints,
    pub joined: Option<Joined>,
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        let [top, mount] = self.mount_points.each_ref().map(|it| it.as_os_str().as_bytes());
        let joined = serde_json::to_vec(&self.joined).expect("it is all JSON");
        seal(&[top, mount, &joined].join(&0))
    }

    /// A damaged index would make a sound disk look like an old copy, so nothing is taken from a damaged file.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let fields: Vec<&[u8]> = bytes.split(|byte| *byte == 0).collect();
        let (paths, joined) = match fields[..] {
            [top] => ([top; 2], None),
            [top, mount] => ([top, mount], None),
            [top, mount, joined, _] if seal(&fields[..3].join(&0)) == bytes => {
                ([top, mount], serde_json::from_slice(joined).ok()?)
            }
            _ => return None,
        };
        let mount_points = paths.map(|it| PathBuf::from(OsStr::from_bytes(it)));
        mount_points.iter().all(|it| it.is_absolute()).then_some(Self { mount_points, joined })
    }
}

/// Appends the checksum.
pub(crate) fn seal(fields: &[u8]) -> Vec<u8> {
    let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, fields);
    [fields, format!("{checksum:016x}").as_bytes()].join(&0)
}
