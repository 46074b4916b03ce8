//! Makes one report from the output directories of every machine. Whatever is missing counts as a
//! failure.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::journal::{self, Event, Journal};
use crate::run::{Report, Summary};

#[derive(Default)]
struct Collected {
    reports: BTreeMap<usize, Report>,
    journals: Vec<Vec<Event>>,
}

pub(super) fn run(dir: &Path) -> Result<()> {
    let mut collected = Collected::default();
    collected.gather(dir).with_context(|| format!("cannot read {}", dir.display()))?;
    let Collected { mut reports, journals } = collected;
    let (mut size, mut starts, mut compared) = (None, 0_usize, 0);
    let mut hashes = HashMap::new();
    for event in journals.iter().flatten() {
        let mut add_violation = |cluster, description| {
            if let Some(report) = reports.get_mut(cluster) {
                report.violation_count += 1;
                report.violations.push(format!("BROKEN: {description}"));
            }
        };
        match event {
            Event::Started { clusters, hosts } => {
                size = Some((*clusters, *hosts));
                starts += 1;
            }
            Event::Finished => {}
            Event::Violation { cluster, description } => {
                add_violation(cluster, description.clone());
            }
            Event::Entries { cluster, blocks } => {
                for &(first, hash) in blocks {
                    let Some(other) = hashes.insert((cluster, first), hash) else { continue };
                    compared += 1;
                    if other != hash {
                        add_violation(
                            cluster,
                            format!("two nodes' entries differ after index {first}"),
                        );
                    }
                }
            }
            Event::Fault { cluster, kind } => {
                if let Some(report) = reports.get_mut(cluster) {
                    *report.faults.entry(kind.clone()).or_default() += 1;
                }
            }
        }
    }
    let (clusters, hosts) = size.with_context(|| format!("no results in {}", dir.display()))?;
    let missing: Vec<_> = (0..clusters).filter(|cluster| !reports.contains_key(cluster)).collect();
    let reports: Vec<_> = reports.into_values().collect();
    let failed: Vec<_> = reports.iter().filter(|report| report.violation_count > 0).collect();
    for report in &failed {
        println!("{report}\n    to repeat it alone, give --clusters 1 --seed {}", report.seed);
    }
    println!("{}", Summary(&reports));
    Summary(&reports).save(dir)?;
    // Count machines and not events, since one that was started again after the end has finished
    // twice.
    let is_end = |event: &Event| matches!(event, Event::Finished);
    let finished = journals.iter().filter(|events| events.iter().any(is_end)).count();
    let restarts = starts.saturating_sub(journals.len());
    println!("{finished} of {hosts} machines finished, after {restarts} restarts in all.");
    println!("{compared} blocks of entries were compared between nodes.");
    ensure!(missing.is_empty(), "there is no report for clusters {missing:?}");
    ensure!(finished >= hosts, "{} machines did not finish", hosts - finished);
    ensure!(failed.is_empty(), "{} of {clusters} clusters failed", failed.len());
    Ok(())
}

impl Collected {
    fn gather(&mut self, dir: &Path) -> Result<()> {
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if let Some(cluster) = name.strip_prefix("cluster-").and_then(|n| n.parse().ok()) {
                self.reports.extend(Report::load(&path)?.map(|report| (cluster, report)));
            } else if path.is_dir() {
                self.gather(&path)?;
            } else if path.extension().is_some_and(|extension| extension == journal::EXTENSION) {
                self.journals.push(Journal::read(&path)?);
            }
        }
        Ok(())
    }
}
