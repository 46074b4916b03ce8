//! One run of `tidemark promote`.

use tidemark_mutant::mutant;
use tidemark_replica::{CLOCK_SKEW_MICROS_MAX, Candidate, Handover, Successor, why_unfit};

use super::{Following, Order, Pledge, Report, Stage};

/// What the command does after a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send the next orders at once.
    Next,
    /// Send them after a pause. This says what it waits for.
    Wait(String),
    /// A majority of this successor serves. Other standbys may still be on their way.
    Serves(Handover),
}

#[derive(Clone, Debug)]
enum Phase {
    Looking,
    Pledging(Pledge),
    /// The standbys catch up with the old cluster, which then hands over.
    Closing(Pledge),
    HandingOver(Pledge),
    /// The standbys catch up with the furthest, and then claim the archive.
    Levelling(Handover),
    Claiming(Handover),
    Beginning(Handover),
}

/// The state of one run. In each round, send each standby [its order](Self::order), and pass the answers to [`Self::step`].
#[derive(Clone, Debug)]
pub struct Promotion {
    is_forced: bool,
    cluster_id: u64,
    ballot: u64,
    phase: Phase,
    /// The number of rounds so far, by which the standbys take turns at asking the old cluster.
    round: usize,
    /// Whether the successor is one that an earlier run has begun.
    resumes: bool,
}

/// A standby's report, or why it has given none. A refusal is not passed on, and ends the command.
type Answer = Result<Report, String>;

impl Promotion {
    /// `cluster_id` must be random, and not zero.
    pub fn new(is_forced: bool, cluster_id: u64) -> Self {
        Self { is_forced, cluster_id, ballot: 0, phase: Phase::Looking, round: 0, resumes: false }
    }

    /// Whether the operator has accepted a loss.
    pub fn is_forced(&self) -> bool {
        self.is_forced
    }

    /// Whether the old cluster may have stopped, or a standby may have stopped following, because of this run.
    pub fn may_have_taken_effect(&self) -> bool {
        match self.phase {
            Phase::Looking => false,
            Phase::Pledging(_) | Phase::Closing(_) => self.is_forced,
            _ => true,
        }
    }

    /// The order for the standby with this number, of `count`.
    pub fn order(&self, standby: usize, count: usize) -> Order {
        let (ballot, has_turn) = (self.ballot, self.round % count == standby);
        let follow = |until, starts_afresh| Order::Follow { ballot, until, starts_afresh };
        match self.phase.clone() {
            Phase::Pledging(pledge) => Order::Pledge(pledge),
            Phase::Closing(_) => follow(None, false),
            Phase::HandingOver(pledge) if has_turn => Order::HandOver(pledge),
            Phase::Levelling(it) => follow(Some(it.last.index), !self.resumes),
            Phase::Claiming(handover) => Order::Claim(handover),
            Phase::Beginning(handover) if handover.is_forced && ballot > 0 => {
                Order::Begin { ballot, handover }
            }
            Phase::Beginning(_) if self.resumes && ballot > 0 => follow(None, false),
            _ => Order::Look,
        }
    }

    /// Takes the answers to one round of orders. An error ends the command.
    pub fn step(&mut self, answers: &[Answer]) -> Result<Step, String> {
        let had_turn = self.round % answers.len();
        self.round += 1;
        let reports: Vec<&Report> = answers.iter().flatten().collect();
        let silence = answers.iter().find_map(|it| it.as_ref().err()).cloned();
        self.phase = match (self.phase.clone(), silence) {
            (Phase::Beginning(handover), silence) => {
                return await_serving(handover, &reports, silence);
            }
            (Phase::HandingOver(own) | Phase::Closing(own), _)
                if reports.iter().any(|it| it.found.is_some()) =>
            {
                let handover = found_by(&reports)?.expect("one has found it");
                check_has_all(&handover, own.successor.voters.iter())?;
                Phase::Beginning(handover)
            }
            (Phase::HandingOver(_), _) => {
                let why =
                    answers[had_turn].as_ref().err().map_or(String::new(), |it| format!(" ({it})"));
                return Ok(Step::Wait(format!(
                    "no standby has the old cluster's last entry yet{why}"
                )));
            }
            (_, Some(silence)) => return Ok(Step::Wait(silence)),
            (Phase::Looking, None) => match self.after_look(&reports)? {
                Ok(phase) => phase,
                Err(why) => return Ok(Step::Wait(why)),
            },
            (Phase::Pledging(pledge), None) => match self.choose(pledge, &reports)? {
                Ok(phase) => phase,
                Err(why) => return Ok(Step::Wait(why)),
            },
            (Phase::Closing(pledge), None) => match first_not(&reports, |it| it.is_close) {
                Some((name, _)) => {
                    return Ok(Step::Wait(format!("{name} lags behind the old cluster")));
                }
                None => Phase::HandingOver(pledge),
            },
            (Phase::Levelling(handover), None) => {
                // A later run may have finished an earlier successor since the pledges. This one must then not begin.
                if let Some(other) = found_by(&reports)?
                    .filter(|it| it.successor.cluster_id != handover.successor.cluster_id)
                {
                    let id = other.successor.cluster_id;
                    return Err(format!("another promotion has made cluster {id:x} meanwhile"));
                }
                let last = handover.last;
                if let Some((name, it)) =
                    first_not(&reports, |it| it.is_settled && it.applied.index >= last.index)
                {
                    let applied = it.applied.index;
                    return Ok(Step::Wait(format!(
                        "{name} has got to revision {applied} of {}",
                        last.index
                    )));
                }
                check_one_history(&reports)?;
                if self.resumes { Phase::Beginning(handover) } else { Phase::Claiming(handover) }
            }
            (Phase::Claiming(handover), None) => Phase::Beginning(handover),
        };
        Ok(Step::Next)
    }

    /// Checks all that can be checked before anything is changed. The inner error is a reason to wait.
    fn after_look(&mut self, reports: &[&Report]) -> Result<Result<Phase, String>, String> {
        let found = found_by(reports)?;
        let Some((_, first)) = standbys(reports).next() else {
            return Ok(Ok(Phase::Beginning(found.ok_or("none of the endpoints is a standby")?)));
        };
        if let Some((name, it)) = first_not(reports, |it| it.cluster_id == first.cluster_id) {
            let (theirs, other) = (it.cluster_id, first.cluster_id);
            return Err(format!(
                "{name} follows cluster {theirs:x}, and another standby cluster {other:x}"
            ));
        }
        let clocks = || reports.iter().map(|it| it.time_of_day);
        let ballot =
            clocks().chain(reports.iter().map(|it| it.ballot + 1)).max().unwrap_or_default();
        let voters = reports.iter().map(|it| it.candidate.clone()).collect();
        let successor = Successor { cluster_id: self.cluster_id, ballot, voters };
        why_unfit(&successor, first.version).map_or(Ok(()), Err)?;
        let skew = clocks().max().unwrap_or_default() - clocks().min().unwrap_or_default();
        if skew > CLOCK_SKEW_MICROS_MAX {
            return Err(format!(
                "the clocks of the standbys differ by {} s. The new terms and revisions begin at the \
                     time of day, so set them right",
                skew / 1_000_000
            ));
        }
        if let Some(handover) = &found {
            check_has_all(handover, successor.voters.iter())?;
            check_not_given_up(handover, reports)?;
        } else if self.is_forced {
            if let Some((name, _)) = first_not(reports, |it| !it.has_leader) {
                return Err(format!(
                    "the old cluster is alive: {name} hears from it. Without --accept-loss, the promotion loses nothing"
                ));
            }
        } else {
            check_none_forced(reports)?;
            if let Some((name, _)) = first_not(reports, |it| it.has_leader) {
                return Ok(Err(format!(
                    "{name} does not hear from a leader of the old cluster. If that region is lost, make sure that \
                     its nodes stay stopped, and add --accept-loss"
                )));
            }
        }
        self.ballot = ballot;
        Ok(Ok(Phase::Pledging(Pledge {
            successor,
            predecessor: first.cluster_id,
            is_forced: self.is_forced,
            is_resumed: found.is_some(),
        })))
    }

    /// Chooses the successor, once every standby is pledged. It is the one that has begun, if any has.
    ///
    /// A forced promotion is killed once A and B have joined its successor. If the next run made another of C, D and E, the
    /// five would never be one cluster. And if those two had been three, both would serve.
    fn choose(
        &mut self,
        pledge: Pledge,
        reports: &[&Report],
    ) -> Result<Result<Phase, String>, String> {
        let mut found = found_by(reports)?;
        mutant!(IgnoreBegunSuccessor => found = None);
        if let Some(handover) = found.take() {
            check_has_all(&handover, pledge.successor.voters.iter())?;
            check_not_given_up(&handover, reports)?;
            self.resumes = true;
            return Ok(Ok(if handover.is_forced {
                Phase::Levelling(handover)
            } else {
                Phase::Beginning(handover)
            }));
        }
        if !pledge.is_forced {
            check_none_forced(reports)?;
            return Ok(Ok(Phase::Closing(pledge)));
        }
        // An entry that a standby has taken, and not yet applied, may be a last entry.
        if let Some((name, _)) = first_not(reports, |it| it.is_settled) {
            return Ok(Err(format!("{name} is applying its last entries")));
        }
        let mut last = standbys(reports).map(|(_, it)| it.applied).max_by_key(|it| it.index);
        mutant!(BeginAtAnyStandby => last = standbys(reports).map(|(_, it)| it.applied).next());
        let last = last.take().ok_or("none of the endpoints is a standby")?;
        Ok(Ok(Phase::Levelling(Handover { successor: pledge.successor, last, is_forced: true })))
    }
}

fn standbys<'a>(reports: &[&'a Report]) -> impl Iterator<Item = (&'a str, Following)> {
    reports.iter().filter_map(|report| match report.stage {
        Stage::Standby(following) => Some((&*report.candidate.name, following)),
        Stage::Voter { .. } => None,
    })
}

fn first_not<'a>(
    reports: &[&'a Report],
    test: impl Fn(&Following) -> bool,
) -> Option<(&'a str, Following)> {
    standbys(reports).find(|(_, it)| !test(it))
}

/// The one successor that any of the standbys has found.
fn found_by(reports: &[&Report]) -> Result<Option<Handover>, String> {
    let mut found = reports.iter().filter_map(|it| Some((&it.candidate.name, it.found.as_ref()?)));
    let Some((name, handover)) = found.next() else { return Ok(None) };
    let id = handover.successor.cluster_id;
    match found.find(|(_, it)| it.successor.cluster_id != id) {
        None => Ok(Some(handover.clone())),
        Some((other, theirs)) => Err(format!(
            "{name} has gone on to cluster {id:x}, and {other} to cluster {:x}. At most one of those has a majority: \
             see `tidemark status`",
            theirs.successor.cluster_id
        )),
    }
}

fn check_has_all<'a>(
    handover: &Handover,
    mut asked: impl Iterator<Item = &'a Candidate>,
) -> Result<(), String> {
    let successor = &handover.successor;
    asked.find(|it| !successor.has(it.disk)).map_or(Ok(()), |outsider| {
        Err(format!(
            "another promotion has made cluster {:x} of {}, and the disk of {} is not among those. To finish that \
             promotion, name only its standbys",
            successor.cluster_id,
            successor.names(),
            outsider.name
        ))
    })
}

/// A successor that does not serve is never finished once a later run has started afresh.
///
/// A joins a successor, and hangs. A run with B and C claims the archive for another, and is killed. If a third run finished
/// the first successor, that would serve, find the later one's claim or one of its voters, and halt.
fn check_not_given_up(handover: &Handover, reports: &[&Report]) -> Result<(), String> {
    mutant!(FinishGivenUpSuccessor => return Ok(()));
    let successor = &handover.successor;
    if reports.iter().any(|it| it.stage == Stage::Voter { is_ready: true })
        || first_not(reports, |it| it.fresh_start <= successor.ballot).is_none()
    {
        return Ok(());
    }
    let joined = reports.iter().filter(|it| it.found.is_some()).map(|it| &*it.candidate.name);
    Err(format!(
        "a later promotion has given up cluster {:x}. To finish that promotion, leave out {}",
        successor.cluster_id,
        joined.collect::<Vec<_>>().join(", ")
    ))
}

/// No planned run lifts the holds of a forced one that has started afresh, since that may have a claim or a voter by now.
///
/// A planned run looks at A, B and C, and stalls. The region is lost, and a run that forces B and C claims the archive. The
/// first has the higher ballot, by A's clock. If it let B and C take a last entry from A, that successor would serve, and then
/// halt for the claim: a forced successor always counts as later than a planned one.
fn check_none_forced(reports: &[&Report]) -> Result<(), String> {
    mutant!(LiftHoldsOfForcedRun => return Ok(()));
    first_not(reports, |it| it.fresh_start == 0).map_or(Ok(()), |(name, _)| {
        Err(format!(
            "a forced promotion of {name} may have taken effect. To finish it, keep the old cluster stopped, and add \
             --accept-loss. If it has finished without {name}, stop {name} and run `tidemark recover DIR --rejoin` there. \
             To give it up, do that on each of its standbys, but only if none of them has served as a voter"
        ))
    })
}

/// Standbys at one index must have one state. Two differ only if the old cluster was rolled back, or they follow two copies of it.
fn check_one_history(reports: &[&Report]) -> Result<(), String> {
    let Some((name, first)) = standbys(reports).next() else { return Ok(()) };
    let other = first_not(reports, |it| (it.applied, it.hash) == (first.applied, first.hash));
    other.map_or(Ok(()), |(other, _)| {
        Err(format!(
            "{name} and {other} have different histories up to revision {}. Leave out the standbys of one",
            first.applied.index
        ))
    })
}

fn await_serving(
    handover: Handover,
    reports: &[&Report],
    silence: Option<String>,
) -> Result<Step, String> {
    found_by(reports)?;
    if reports.iter().any(|it| it.stage == Stage::Voter { is_ready: true }) {
        return Ok(Step::Serves(handover));
    }
    let standby =
        standbys(reports).next().map(|(name, _)| format!("{name} has yet to take its seat"));
    Ok(Step::Wait(
        standby.or(silence).unwrap_or_else(|| "the new cluster has no leader yet".to_owned()),
    ))
}
