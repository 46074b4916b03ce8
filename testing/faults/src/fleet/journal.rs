//! The events that a machine records for the merge, as one line of JSON each. A line is appended at
//! once, since the machine may lose power at any moment.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::plan::Plan;

pub(super) const EXTENSION: &str = "jsonl";

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Event {
    /// The command was started, for a fleet of this size.
    Started {
        clusters: usize,
        hosts: usize,
    },
    Fault {
        cluster: usize,
        kind: String,
    },
    Violation {
        cluster: usize,
        description: String,
    },
    /// A hash of each block of entries that a node held at the end, by the block's first index.
    Entries {
        cluster: usize,
        blocks: Vec<(u64, u64)>,
    },
    /// The command ran to its end.
    Finished,
}

pub(super) struct Journal(File);

impl Journal {
    pub fn open(plan: &Plan<'_>) -> Result<Self> {
        fs::create_dir_all(&plan.args.out)?;
        let path = plan.args.out.join(format!("host-{}.{EXTENSION}", plan.place));
        let mut journal = Self(OpenOptions::new().create(true).append(true).open(path)?);
        let (clusters, hosts) = (plan.args.clusters, plan.args.host_flags.hosts.len());
        journal.add(&Event::Started { clusters, hosts })?;
        Ok(journal)
    }

    /// The line starts with its newline, which closes one that a power cut left unfinished.
    pub fn add(&mut self, event: &Event) -> Result<()> {
        Ok(self.0.write_all(format!("\n{}", serde_json::to_string(event)?).as_bytes())?)
    }

    pub fn read(path: &Path) -> Result<Vec<Event>> {
        let text = fs::read_to_string(path)?;
        Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
    }
}
