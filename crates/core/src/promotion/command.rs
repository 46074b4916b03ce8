//! One run of `tidemark promote`.
//!
//! | After `Looking` and `Pledging`, a run that | Goes through |
//! |---|---|
//! | Moves the ledger | `CatchingUp`, `Preparing`, `HandingOver`, `Awaiting` |
//! | Forces a successor | `Levelling` and `Claiming`, until the archive has no later entry, and `Beginning` |
//! | Finishes a planned successor | `Freeing`, `Awaiting` |
//! | Finishes a forced successor | `Rejoining`, `Beginning` |
//! | Has `--accept-loss`, and finds held standbys beside a live cluster | `Releasing`, and `Looking` again, which refuses |

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_log::Index;
use tidemark_mutant::mutant;
use tidemark_replica::{ClusterVersion, DiskId, Handover, Successor};

use super::reports::Reports;
use super::{Following, Heard, Order, Pledge, Report, Sign};

/// Standbys pass on word of a leader until they notice its loss. So a sign shows life only if it is so much later than the run's start.
const ECHO_MAX: Duration = Duration::from_secs(4);

/// What the command does after a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send the next orders at once.
    Next,
    /// Send them after a pause. This says what it waits for.
    Wait(String),
    /// A majority of this successor serves. Further rounds bring in the standbys that are still on their way.
    Serves(Handover),
}

#[derive(Clone, Debug)]
enum Phase {
    /// It checks all that can be checked before anything is changed.
    Looking,
    Pledging(Pledge),
    /// It lifts the holds of a forced run that can no longer be finished.
    Releasing,
    /// The standbys, with any hold lifted, catch up with the old cluster.
    CatchingUp(Successor),
    /// Each checks the others and the archive.
    Preparing(Successor),
    /// They take turns at asking the old cluster for its last entry.
    HandingOver(Successor),
    /// They catch up with this entry, which is the furthest that any has.
    Levelling(Successor, Index),
    /// Each reserves the archive, and looks there for later entries.
    Claiming(Handover),
    /// They catch up with the entry after which an earlier run's successor begins.
    Rejoining(Handover),
    /// Each is told to join a forced successor.
    Beginning(Handover),
    /// Each is let go on to the last entry that names it.
    Freeing(Handover),
    /// The successor needs no further order.
    Awaiting(Handover),
}

/// What a phase makes of one round.
enum Move {
    To(Phase),
    Wait(String),
}

/// Whether a forced successor may be made or finished.
enum Gate {
    Open,
    /// A sign of the old cluster has yet to be confirmed, or to grow old.
    Wait(String),
    Alive(String),
}

/// The state of one run. In each round, send each standby [its order](Self::order), and pass the answers to [`Self::step`].
#[derive(Clone, Debug)]
pub struct Promotion {
    accepts_loss: bool,
    cluster_id: u64,
    ballot: u64,
    phase: Phase,
    /// The number of rounds so far, by which the standbys take turns at asking the old cluster.
    round: usize,
    /// Each standby's clock at its first report.
    first_seen: BTreeMap<DiskId, u64>,
    /// The successor that it has seen serve. It then begins nothing anew.
    served: Option<Handover>,
}

/// A standby's report, or why it has given none. A refusal is not passed on, and ends the command.
type Answer = Result<Report, String>;

impl Promotion {
    /// `cluster_id` must be random, and not zero.
    pub fn new(accepts_loss: bool, cluster_id: u64) -> Self {
        let (phase, first_seen) = (Phase::Looking, BTreeMap::new());
        Self { accepts_loss, cluster_id, ballot: 0, phase, round: 0, first_seen, served: None }
    }

    /// Whether the old cluster may have stopped, or a standby may have stopped following, because of this run.
    pub fn may_have_taken_effect(&self) -> bool {
        match &self.phase {
            Phase::Looking | Phase::CatchingUp(_) | Phase::Preparing(_) => false,
            Phase::Pledging(pledge) => pledge.is_forced,
            _ => true,
        }
    }

    /// The forced successor that the standbys are being told to join. Its voters serve no user but root.
    pub fn beginning(&self) -> Option<&Handover> {
        if let Phase::Beginning(handover) = &self.phase { Some(handover) } else { None }
    }

    /// The order for the standby with this number, of `count`.
    pub fn order(&self, standby: usize, count: usize) -> Order {
        let (ballot, has_turn) = (self.ballot, self.round % count == standby);
        let follow = |until, starts_afresh| Order::Follow { ballot, until, starts_afresh };
        match self.phase.clone() {
            Phase::Pledging(pledge) => Order::Pledge(pledge),
            Phase::Releasing | Phase::CatchingUp(_) | Phase::Freeing(_) => follow(None, true),
            Phase::Preparing(successor) => Order::Prepare(successor),
            Phase::HandingOver(successor) if has_turn => Order::HandOver(successor),
            Phase::Levelling(_, until) => follow(Some(until), true),
            Phase::Claiming(handover) => Order::Claim(handover),
            Phase::Rejoining(handover) => follow(Some(handover.last.index), false),
            Phase::Beginning(handover) => Order::Begin { ballot, handover },
            Phase::Looking | Phase::HandingOver(_) | Phase::Awaiting(_) => Order::Look,
        }
    }

    /// Takes the answers to one round of orders. An error ends the command.
    pub fn step(&mut self, answers: &[Answer]) -> Result<Step, String> {
        let had_turn = &answers[self.round % answers.len()];
        self.round += 1;
        let reports = &Reports(answers.iter().flatten().collect());
        for report in &reports.0 {
            self.first_seen.entry(report.candidate.disk).or_insert(report.time_of_day);
        }
        let silence = answers.iter().find_map(|it| it.as_ref().err()).cloned();
        let own_end = match &self.phase {
            Phase::CatchingUp(own) | Phase::Preparing(own) | Phase::HandingOver(own) => {
                reports.found(&own.voters)?
            }
            _ => None,
        };
        let next = match (self.phase.clone(), silence) {
            _ if own_end.is_some() => Move::To(Phase::Awaiting(own_end.expect("it is there"))),
            (Phase::HandingOver(_), _) => {
                let why = had_turn.as_ref().err().map_or(String::new(), |it| format!(" ({it})"));
                Move::Wait(format!("no standby has the old cluster's last entry yet{why}"))
            }
            (Phase::Beginning(handover) | Phase::Awaiting(handover), silence) => {
                check_no_other(&handover.successor, reports)?;
                let standby = reports.first(|_| true);
                let standby = standby.map(|(name, _)| format!("{name} has yet to take its seat"));
                let leaderless = || "the new cluster has no leader yet".to_owned();
                Move::Wait(standby.or(silence).unwrap_or_else(leaderless))
            }
            (_, Some(silence)) => Move::Wait(silence),
            (Phase::Looking, None) => self.after_look(reports)?,
            (Phase::Pledging(pledge), None) => self.choose(pledge, reports)?,
            (Phase::Releasing, None) => Move::To(Phase::Looking),
            (Phase::CatchingUp(successor), None) => after_catching_up(successor, reports),
            (Phase::Preparing(successor), None) => Move::To(Phase::HandingOver(successor)),
            (Phase::Levelling(successor, until), None) => self.level(successor, until, reports)?,
            (Phase::Claiming(handover), None) => self.after_claim(handover, reports)?,
            (Phase::Rejoining(handover), None) => self.rejoin(handover, reports)?,
            (Phase::Freeing(handover), None) => Move::To(Phase::Awaiting(handover)),
        };
        Ok(match next {
            Move::To(phase) => {
                self.enter(phase, reports);
                Step::Next
            }
            Move::Wait(why) => {
                let winner = self.winner(reports);
                self.served = self.served.take().or_else(|| winner.clone());
                winner.map_or(Step::Wait(why), Step::Serves)
            }
        })
    }

    /// Every way to a forced successor leads through here.
    fn enter(&mut self, phase: Phase, reports: &Reports) {
        let is_forcing = match &phase {
            Phase::Pledging(pledge) => {
                assert!(pledge.successor.ballot >= self.ballot, "a run's ballot never falls");
                self.ballot = pledge.successor.ballot;
                pledge.is_forced
            }
            Phase::Levelling(..) | Phase::Claiming(_) => true,
            Phase::Rejoining(handover) | Phase::Beginning(handover) => {
                assert!(handover.is_forced, "a planned successor begins by its last entry");
                true
            }
            _ => false,
        };
        let mut has_consent = self.accepts_loss || reports.serving().is_some();
        mutant!(FinishWithoutConsent => has_consent = true);
        assert!(std::mem::take(&mut has_consent) || !is_forcing, "only --accept-loss loses writes");
        self.phase = match (phase, &self.served) {
            (Phase::Looking, Some(served)) => Phase::Awaiting(served.clone()),
            (phase, _) => phase,
        };
    }

    /// The successor that serves, if that is the one which this run is for.
    fn winner(&self, reports: &Reports) -> Option<Handover> {
        let serving = &reports.serving()?.successor;
        let is_ours = match &self.phase {
            Phase::Pledging(own) => own.successor.voters.iter().all(|it| serving.has(it.disk)),
            Phase::Rejoining(it)
            | Phase::Beginning(it)
            | Phase::Freeing(it)
            | Phase::Awaiting(it) => it.successor.cluster_id == serving.cluster_id,
            _ => false,
        };
        reports.serving().filter(|_| is_ours).cloned()
    }

    /// A forced successor that does not serve is made or finished only with `--accept-loss`, and beside no sign of the old cluster.
    ///
    /// A forced run is killed once A has joined its successor. The old region returns, and sells more. If a run without the flag
    /// let B join too, that successor would halt the old cluster, and those sales would be lost.
    fn gate(&self, reports: &Reports) -> Result<Gate, String> {
        if reports.serving().is_some() {
            return Ok(Gate::Open);
        }
        if !self.accepts_loss {
            mutant!(FinishWithoutConsent => return Ok(Gate::Open));
            return Err(format!(
                "a forced promotion has begun, and its cluster does not serve. To finish it, keep the old cluster stopped, and \
                 add --accept-loss. If the old cluster is alive and is to move without a loss, leave out {}",
                reports.finders(|_| true).join(", ")
            ));
        }
        let mut gate = Gate::Open;
        for (report, following) in reports.standbys() {
            let Some(Sign { heard, age }) = sign_of(&following) else { continue };
            let first_seen = self.first_seen[&report.candidate.disk];
            let running = Duration::from_micros(report.time_of_day.saturating_sub(first_seen));
            let why = heard.explain(&report.candidate.name);
            if heard != Heard::NothingYet && running >= age + ECHO_MAX {
                return Ok(Gate::Alive(why));
            }
            gate = Gate::Wait(why);
        }
        Ok(gate)
    }

    /// What to do in place of the next step of a forced run, unless the gate is open.
    fn blocked(&self, reports: &Reports) -> Result<Option<Move>, String> {
        Ok(match self.gate(reports)? {
            Gate::Open => None,
            Gate::Wait(why) => Some(Move::Wait(why)),
            Gate::Alive(_) => Some(Move::To(Phase::Looking)),
        })
    }

    fn after_look(&self, reports: &Reports) -> Result<Move, String> {
        let asked: Vec<_> = reports.0.iter().map(|it| it.candidate.clone()).collect();
        let found = reports.found(&asked)?;
        let Some((_, first)) = reports.first(|_| true) else {
            return Ok(Move::To(Phase::Awaiting(
                found.ok_or("none of the endpoints is a standby")?,
            )));
        };
        let mut successor = reports.successor(self.cluster_id, &first)?;
        successor.ballot = successor.ballot.max(self.ballot + 1);
        let pledging = |is_forced, is_resumed| {
            let predecessor = first.cluster_id;
            Ok(Move::To(Phase::Pledging(Pledge { successor, predecessor, is_forced, is_resumed })))
        };
        if !found.as_ref().map_or(self.accepts_loss, |it| it.is_forced) {
            // A held standby may be unable to follow, and to answer the others, until a pledge has lifted its hold.
            let mut is_resumed = found.is_some() || reports.has_hold();
            mutant!(KeepHoldsOfForcedRun => is_resumed = found.is_some());
            return match without_leader(reports).filter(|_| !is_resumed) {
                Some(why) => Ok(Move::Wait(why)),
                None => pledging(false, std::mem::take(&mut is_resumed)),
            };
        }
        match self.gate(reports)? {
            Gate::Open => pledging(true, found.is_some()),
            Gate::Wait(why) => Ok(Move::Wait(why)),
            Gate::Alive(why) if found.is_some() => Err(format!(
                "{why}. To finish the forced promotion, stop it. To move it without a loss, drop --accept-loss and leave out {}",
                reports.finders(|_| true).join(", ")
            )),
            Gate::Alive(_) if reports.has_hold() && reports.first(is_refused).is_none() => {
                pledging(false, true)
            }
            Gate::Alive(why) => {
                Err(format!("{why}. Without --accept-loss, the promotion loses nothing"))
            }
        }
    }

    /// Chooses the successor, once every standby is pledged. It is the one that has begun, if any has.
    ///
    /// A forced promotion is killed once A and B have joined its successor. If the next run made another of C, D and E, the
    /// five would never be one cluster. And if those two had been three, both would serve.
    fn choose(&self, pledge: Pledge, reports: &Reports) -> Result<Move, String> {
        let mut found = reports.found(&pledge.successor.voters)?;
        mutant!(IgnoreBegunSuccessor => found = None);
        let phase = match (found.take(), pledge.is_forced) {
            (Some(handover), _) if !handover.is_forced => Phase::Freeing(handover),
            (Some(_), false) => Phase::Looking,
            (None, false) if self.accepts_loss => Phase::Releasing,
            (None, false) => Phase::CatchingUp(pledge.successor),
            (None, true) if !self.accepts_loss => Phase::Looking,
            (found, true) => {
                if let Some(blocked) = self.blocked(reports)? {
                    return Ok(blocked);
                }
                // An entry that a standby has taken, and not yet applied, may be a last entry.
                if let Some((name, _)) = reports.first(|it| !it.is_settled) {
                    return Ok(Move::Wait(format!("{name} is applying its last entries")));
                }
                let own = || Phase::Levelling(pledge.successor, furthest(reports));
                found.map_or_else(own, Phase::Rejoining)
            }
        };
        Ok(Move::To(phase))
    }

    fn level(&self, successor: Successor, until: Index, reports: &Reports) -> Result<Move, String> {
        if let Some(instead) = self.unless_level(&successor, until, reports)? {
            return Ok(instead);
        }
        let (_, standby) = reports.first(|_| true).ok_or("none of the endpoints is a standby")?;
        let handover = Handover { successor, last: standby.applied, is_forced: true };
        Ok(Move::To(Phase::Claiming(handover)))
    }

    fn after_claim(&self, handover: Handover, reports: &Reports) -> Result<Move, String> {
        let until = furthest(reports);
        if until > handover.last.index {
            return Ok(Move::To(Phase::Levelling(handover.successor, until)));
        }
        self.rejoin(handover, reports)
    }

    fn rejoin(&self, handover: Handover, reports: &Reports) -> Result<Move, String> {
        let instead = self.unless_level(&handover.successor, handover.last.index, reports)?;
        Ok(instead.unwrap_or(Move::To(Phase::Beginning(handover))))
    }

    /// What to do instead of going on, unless all standbys have the same state, at `until`, and the gate is open.
    fn unless_level(
        &self,
        successor: &Successor,
        until: Index,
        reports: &Reports,
    ) -> Result<Option<Move>, String> {
        // A last entry from the archive, or a later run, has brought another successor. Or a late order has read the archive.
        let has_other = !reports.finders(|id| id != successor.cluster_id).is_empty();
        if has_other || (furthest(reports) > until && successor.ballot == self.ballot) {
            return Ok(Some(Move::To(Phase::Looking)));
        }
        if let Some(blocked) = self.blocked(reports)? {
            return Ok(Some(blocked));
        }
        if let Some((name, it)) = reports.first(|it| !it.is_settled || it.applied.index != until) {
            let applied = it.applied.index;
            return Ok(Some(Move::Wait(format!(
                "{name} has got to revision {applied} of {until}"
            ))));
        }
        reports.check_one_history().map(|()| None)
    }
}

/// A standby of an earlier release says only whether it follows a leader now.
fn sign_of(standby: &Following) -> Option<Sign> {
    let now = Sign { heard: Heard::Leader, age: Duration::ZERO };
    standby.sign.or((is_earlier_release(standby) && standby.has_leader).then_some(now))
}

fn is_refused(standby: &Following) -> bool {
    standby.sign.is_some_and(|it| it.heard == Heard::Refusal)
}

fn is_earlier_release(standby: &Following) -> bool {
    standby.program_version < ClusterVersion::FOURTH.0
}

/// The last entry that any standby has, or has been let take.
fn furthest(reports: &Reports) -> Index {
    let mut ends = reports.standbys().map(|(_, it)| it.hold.unwrap_or(it.applied.index));
    mutant!(BeginAtAnyStandby => return ends.next().unwrap_or_default());
    ends.by_ref().max().unwrap_or_default()
}

fn without_leader(reports: &Reports) -> Option<String> {
    let (name, _) = reports.first(|it| !it.has_leader)?;
    Some(format!(
        "{name} does not hear from a leader of the old cluster. If that region is lost, make sure that \
         its nodes stay stopped, and add --accept-loss"
    ))
}

fn after_catching_up(successor: Successor, reports: &Reports) -> Move {
    let lagging = reports.first(|it| !it.is_close);
    let lagging = lagging.map(|(name, _)| format!("{name} lags behind the old cluster"));
    match without_leader(reports).or(lagging) {
        Some(why) => Move::Wait(why),
        None if reports.first(is_earlier_release).is_some() => {
            Move::To(Phase::HandingOver(successor))
        }
        None => Move::To(Phase::Preparing(successor)),
    }
}

fn check_no_other(own: &Successor, reports: &Reports) -> Result<(), String> {
    let others = reports.finders(|id| id != own.cluster_id);
    if others.is_empty() {
        return Ok(());
    }
    Err(format!("another promotion has taken {} meanwhile", others.join(", ")))
}
