//! Runs `tidemark inspect` on stopped nodes, and checks what it finds against what is known of
//! them.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tidemark_cluster::node_name;

use super::harness::{ALL, Harness, MAJORITY, NODES};
use crate::check::Promise;
use crate::run::SERVICE_LIMIT;

/// The part of `inspect --json` that the promises speak of.
#[derive(Clone, Debug, Deserialize)]
pub struct LogSummary {
    term: Option<u64>,
    vote: Option<u64>,
    /// The segment that the log ends in. It may be null but not missing, or a renamed field would
    /// silently spare every tail its damage.
    #[serde(deserialize_with = "Option::deserialize")]
    pub tail: Option<Tail>,
}

/// Where a log ends.
#[derive(Clone, Debug, Deserialize)]
pub struct Tail {
    /// The file.
    pub path: PathBuf,
    /// The first byte past the last valid record.
    pub end_offset: u64,
}

/// One line of `inspect --entries`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Entry {
    /// Its index.
    pub index: u64,
    /// Its term.
    pub term: u64,
    /// The checksum of its contents, which is the same on every node.
    pub checksum: u64,
}

/// The entries in a stopped node's log.
pub fn entries(binary: &Path, data_dir: &Path) -> Result<Vec<Entry>> {
    let lines = inspect(binary, data_dir, "--entries")?;
    Ok(serde_json::Deserializer::from_slice(&lines).into_iter().collect::<Result<_, _>>()?)
}

fn inspect(binary: &Path, data_dir: &Path, flag: &str) -> Result<Vec<u8>> {
    let output = Command::new(binary).arg("inspect").arg(data_dir).arg(flag).output()?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "inspect {flag} ended with {}: {errors}", output.status);
    Ok(output.stdout)
}

#[derive(Clone, Copy, Debug, Default)]
struct HardState {
    term: u64,
    vote: Option<u64>,
}

/// What earlier inspections found.
#[derive(Default)]
pub(super) struct Inspections {
    /// For each node, a term and vote that were durable. Those seen after a kill may only have been
    /// written.
    hard_states: [HardState; NODES],
    /// For each node, whether it has lost power since it last ran, which leaves only what was
    /// durable.
    all_is_durable: [bool; NODES],
    /// For each node, the highest term of the cluster when its disk was last replaced.
    disk_change_terms: [u64; NODES],
    /// For each node, whether `member add` gave its seat an id before it had a disk.
    /// A *seat* is a name's place in the membership, which different disks may occupy over time.
    pub seat_was_vacant: [bool; NODES],
    /// Committed entries by index, and who held them.
    committed: HashMap<u64, (Entry, usize)>,
}

impl Inspections {
    pub fn note_all_is_durable(&mut self, node: usize) {
        self.all_is_durable[node] = true;
    }

    pub fn forget_entries_above(&mut self, index: u64) {
        self.committed.retain(|&committed, _| committed <= index);
    }
}

impl Harness {
    /// Forgets the terms and votes of a disk that a stopped node no longer has.
    pub fn forget_reports(&mut self, node: usize) {
        // The views of nodes whose reports were just forgotten are empty, so the known leaders
        // count too.
        let reports = self.run.monitor.reports();
        let settings =
            reports.views.iter().map(|view| view.term).chain(reports.leaders.keys().copied());
        self.inspections.disk_change_terms[node] = settings.max().unwrap_or(0);
        drop(reports);
        self.inspections.hard_states[node] = HardState::default();
        self.inspections.all_is_durable[node] = false;
        self.run.monitor.forget_reports(node);
    }

    /// The leader was elected before the others joined, so their disks hold no votes for it.
    pub fn excuse_last_election(&mut self) {
        let term = self.run.monitor.reports().leaders.keys().max().copied();
        self.inspections.disk_change_terms = [term.unwrap_or(0); NODES];
    }

    /// Inspects a stopped node's log. That must work whatever was done to its files, and change
    /// none of them.
    pub fn inspect_log(&mut self, node: usize) -> Result<LogSummary> {
        let changes =
            |harness: &Self| harness.machines.mounts.get(node).map(|it| it.disk().changes());
        let changes_before = changes(self);
        let json = inspect(&self.machines.cluster.spec().binary, self.data_dir(node), "--json");
        let inspect_log = json.and_then(|json| {
            ensure!(changes(self) == changes_before, "inspect wrote to the disk");
            serde_json::from_slice(&json).context("inspect --json")
        });
        inspect_log.map_err(|error| {
            self.report_violation(Promise::StaysUp, &format!("on {}, {error:#}", node_name(node)))
        })
    }

    /// Waits until a running node's disk says that every acknowledged write has committed. A recovery from it
    /// must then keep their revisions, which the checker requires of every write.
    pub fn await_saved_commit(&mut self, node: usize) -> Result<()> {
        let revision = self.run.load.progress().revision;
        let is_saved = |harness: &Self| {
            let json =
                inspect(&harness.machines.cluster.spec().binary, harness.data_dir(node), "--json");
            let summary =
                json.ok().and_then(|it| serde_json::from_slice::<serde_json::Value>(&it).ok());
            summary
                .is_some_and(|it| it["identity"]["committed"]["index"].as_i64() >= Some(revision))
        };
        if !self.until(SERVICE_LIMIT, is_saved)? {
            let description =
                format!("{} never saves that {revision} has committed", node_name(node));
            return Err(self.report_violation(Promise::Heals, &description));
        }
        Ok(())
    }

    /// A stopped node's disk must hold the term that it reported, and any vote that it held.
    pub fn inspect_hard_state(&mut self, node: usize) -> Result<()> {
        let durable = std::mem::take(&mut self.inspections.all_is_durable[node]);
        let reported = self.run.monitor.reports().views[node].term;
        let before = self.inspections.hard_states[node];
        if !self.is_tidemark() || reported.max(before.term) == 0 {
            return Ok(());
        }
        let now = self.hard_state(node)?;
        let changed_its_vote = before.vote.is_some_and(|vote| now.vote != Some(vote));
        if now.term < reported.max(before.term) || now.term == before.term && changed_its_vote {
            let name = node_name(node);
            let description =
                format!("{name} held {before:?}, reported term {reported}, and holds {now:?}");
            return Err(self.report_violation(Promise::VotesStay, &description));
        }
        if durable {
            self.inspections.hard_states[node] = now;
        }
        Ok(())
    }

    /// Checks that the votes which elected the last leader are on a majority's disks, its own among
    /// them. Every node must be stopped.
    pub fn inspect_election_votes(&mut self) -> Result<()> {
        let last = self.run.monitor.reports().leaders.clone().into_iter().max();
        let Some((term, (leader, member))) = last.filter(|_| self.is_tidemark()) else {
            return Ok(());
        };
        let hard_states: Vec<_> =
            ALL.into_iter().map(|node| self.hard_state(node)).collect::<Result<_>>()?;
        let moved_on = |node: usize| {
            hard_states[node].term > term || self.inspections.disk_change_terms[node] >= term
        };
        // A vote names a disk. That is the member id, unless the seat was once vacant: then
        // the leader's own vote says which, and failing that the votes must at least agree.
        let names = if !self.inspections.seat_was_vacant[leader] {
            vec![Some(member)]
        } else if moved_on(leader) {
            hard_states.iter().map(|hard_state| hard_state.vote).collect()
        } else {
            vec![hard_states[leader].vote]
        };
        let has_majority = |name: &Option<u64>| {
            let voted = |it: HardState| name.is_some() && (it.term, it.vote) == (term, *name);
            let may_have_voted = |&node: &usize| moved_on(node) || voted(hard_states[node]);
            may_have_voted(&leader) && ALL.into_iter().filter(may_have_voted).count() >= MAJORITY
        };
        if !names.iter().any(has_majority) {
            let description = format!(
                "{} led term {term}, but the disks hold {hard_states:?}",
                node_name(leader)
            );
            return Err(self.report_violation(Promise::VotesStay, &description));
        }
        Ok(())
    }

    /// What a killed node had applied must be the entries that any other held at those indexes.
    pub fn inspect_entries(&mut self, node: usize) -> Result<()> {
        if !self.is_tidemark() {
            return Ok(());
        }
        let applied = self.run.monitor.reports().views[node].applied;
        let held = entries(&self.machines.cluster.spec().binary, self.data_dir(node));
        let held =
            held.map_err(|error| self.report_violation(Promise::StaysUp, &format!("{error:#}")))?;
        let mut compared = 0;
        for entry in held.into_iter().filter(|entry| entry.index <= applied) {
            let Some((known, holder)) =
                self.inspections.committed.insert(entry.index, (entry, node))
            else {
                continue;
            };
            compared += 1;
            if known != entry {
                let (a, b) = (node_name(holder), node_name(node));
                let description = format!("{a} applied {known:?}, and {b} applied {entry:?}");
                return Err(self.report_violation(Promise::SameEntries, &description));
            }
        }
        let name = node_name(node);
        self.run.timeline.note(format!("  {compared} entries of {name} match those seen before"));
        Ok(())
    }

    fn hard_state(&mut self, node: usize) -> Result<HardState> {
        let LogSummary { term, vote, .. } = self.inspect_log(node)?;
        Ok(HardState { term: term.unwrap_or(0), vote })
    }
}
