//! The reports of one round, and what they allow. Each refusal says which command can go on instead.

use tidemark_mutant::mutant;
use tidemark_replica::{CLOCK_SKEW_MICROS_MAX, Candidate, Handover, Successor, why_unfit};

use super::{Following, Report, Stage};

pub(super) struct Reports<'a>(pub Vec<&'a Report>);

impl<'a> Reports<'a> {
    /// Those of the nodes that are still standbys.
    pub fn standbys(&self) -> impl Iterator<Item = (&'a Report, Following)> {
        self.0.iter().filter_map(|report| match report.stage {
            Stage::Standby(following) => Some((*report, following)),
            Stage::Voter { .. } => None,
        })
    }

    /// The first standby that passes the test, by its name.
    pub fn first(&self, test: impl Fn(&Following) -> bool) -> Option<(&'a str, Following)> {
        let (report, following) = self.standbys().find(|(_, it)| test(it))?;
        Some((&report.candidate.name, following))
    }

    /// The successor that one of the nodes serves for.
    pub fn serving(&self) -> Option<&'a Handover> {
        self.0.iter().find(|it| it.stage == Stage::Voter { is_ready: true })?.found.as_ref()
    }

    pub fn has_hold(&self) -> bool {
        self.first(|it| it.hold.is_some()).is_some()
    }

    /// The successor that these nodes would make, unless they are unfit.
    pub fn successor(&self, cluster_id: u64, first: &Following) -> Result<Successor, String> {
        if let Some((name, it)) = self.first(|it| it.cluster_id != first.cluster_id) {
            let (theirs, other) = (it.cluster_id, first.cluster_id);
            return Err(format!(
                "{name} follows cluster {theirs:x}, and another standby cluster {other:x}"
            ));
        }
        let clocks = || self.0.iter().map(|it| it.time_of_day);
        let ballot =
            clocks().chain(self.0.iter().map(|it| it.ballot + 1)).max().unwrap_or_default();
        let voters = self.0.iter().map(|it| it.candidate.clone()).collect();
        let successor = Successor { cluster_id, ballot, voters };
        why_unfit(&successor, first.version).map_or(Ok(()), Err)?;
        let skew = clocks().max().unwrap_or_default() - clocks().min().unwrap_or_default();
        if skew > CLOCK_SKEW_MICROS_MAX {
            return Err(format!(
                "the clocks of the standbys differ by {} s. The new terms and revisions begin at the \
                     time of day, so set them right",
                skew / 1_000_000
            ));
        }
        Ok(successor)
    }

    /// The one successor that any of the nodes has found, unless a run that names the `asked` ones cannot finish it.
    pub fn found(&self, asked: &[Candidate]) -> Result<Option<Handover>, String> {
        let all = self.0.iter().filter_map(|it| it.found.as_ref());
        let Some(handover) = self.serving().or(all.max_by_key(|it| it.successor.ballot)) else {
            return Ok(None);
        };
        let Successor { cluster_id, .. } = handover.successor;
        let others = self.finders(|id| id != cluster_id);
        if !others.is_empty() {
            return Err(format!(
                "the standbys have gone on to different clusters. To finish the promotion of cluster {cluster_id:x}, leave out {}",
                others.join(", ")
            ));
        }
        self.check_not_given_up(handover)?;
        let outsiders = asked.iter().filter(|it| !handover.successor.has(it.disk));
        let outsiders: Vec<&str> = outsiders.map(|it| &*it.name).collect();
        if !outsiders.is_empty() {
            let finders = self.finders(|id| id == cluster_id).join(", ");
            let is_free =
                |it: &&&Report| it.found.is_none() && handover.successor.has(it.candidate.disk);
            let may_lose =
                2 * self.0.iter().filter(is_free).count() >= handover.successor.voters.len();
            let instead = may_lose.then(|| format!(". To give it up, leave out {finders}"));
            return Err(format!(
                "another promotion has made cluster {cluster_id:x} of {}, and the disk of {} is not among those. To finish \
                 that promotion, name only its standbys{}",
                handover.successor.names(),
                outsiders.join(", "),
                instead.unwrap_or_default()
            ));
        }
        Ok(Some(handover.clone()))
    }

    /// The names of the nodes that have found a successor whose id passes the test.
    pub fn finders(&self, test: impl Fn(u64) -> bool) -> Vec<&'a str> {
        let has_found =
            |it: &&&Report| it.found.as_ref().is_some_and(|it| test(it.successor.cluster_id));
        self.0.iter().filter(has_found).map(|it| &*it.candidate.name).collect()
    }

    /// Whether this is a forced successor that no majority is seen to have joined.
    fn may_give_up(&self, Handover { successor, is_forced, .. }: &Handover) -> bool {
        let joined = self.finders(|id| id == successor.cluster_id).len();
        *is_forced && self.serving().is_none() && 2 * joined <= successor.voters.len()
    }

    /// A forced successor without a majority is never finished once a later run has started afresh.
    ///
    /// A joins a successor, and hangs. A run with B and C lets them take more entries, and is killed. A third run could never
    /// bring B and C back to the entry at which the first successor begins.
    fn check_not_given_up(&self, handover: &Handover) -> Result<(), String> {
        mutant!(FinishGivenUpSuccessor => return Ok(()));
        let Successor { cluster_id, ballot, .. } = &handover.successor;
        if !self.may_give_up(handover) || self.first(|it| it.fresh_start > *ballot).is_none() {
            return Ok(());
        }
        Err(format!(
            "a later promotion has given up cluster {cluster_id:x}. To finish that promotion, leave out {}",
            self.finders(|id| id == *cluster_id).join(", ")
        ))
    }

    /// Standbys at one index must have one state. Two differ only if the old cluster was rolled back, or they follow two copies of it.
    pub fn check_one_history(&self) -> Result<(), String> {
        let Some((name, first)) = self.first(|_| true) else { return Ok(()) };
        let other = self.first(|it| (it.applied, it.hash) != (first.applied, first.hash));
        other.map_or(Ok(()), |(other, _)| {
            Err(format!(
                "{name} and {other} have different histories up to revision {}. Leave out the standbys of one",
                first.applied.index
            ))
        })
    }
}
