//! Runs of the real command, and the way of each order through a standby's host.

use tidemark_core::promotion::{Duty, Findings, Order, Promotion, Report, Stage, Step};
use tidemark_core::{Failure, Operation};
use tidemark_replica::{Candidate, Handover};

use super::clusters::OLD;
use super::world::{Checked, World, new_call};
use crate::tests::standby::host::Caller;

const CALL_MILLIS_MAX: u64 = 5000;
const TIMEOUT_MILLIS: u64 = 40_000;
/// A standby that reaches the old members has heard from them within this time.
const NOTICE_MILLIS_MAX: u64 = 4000;

pub struct Command {
    promotion: Promotion,
    pub accepts_loss: bool,
    pub standbys: Vec<usize>,
    began_at: u64,
    round: u64,
    round_began_at: u64,
    answers: Vec<Option<Result<Report, String>>>,
    /// How it has ended.
    pub outcome: Option<Result<Handover, String>>,
}

pub struct Request {
    command: usize,
    round: u64,
    /// Among the command's standbys.
    place: usize,
    pub node: usize,
    pub order: Order,
    progress: Progress,
    pub due_at: u64,
}

#[expect(clippy::large_enum_variant, reason = "few orders are on their way")]
enum Progress {
    Sent,
    /// Its call to the old cluster is open.
    HandingOver,
    Prepared(Findings),
    /// The report waits for the save.
    Obeyed(Result<Report, Failure>),
}

impl World {
    pub fn start_command(&mut self, standbys: &[usize], accepts_loss: bool) -> usize {
        self.commands.push(Command {
            promotion: Promotion::new(accepts_loss, self.rng.u64(OLD + 1..)),
            accepts_loss,
            standbys: standbys.to_vec(),
            began_at: self.now,
            round: 0,
            round_began_at: 0,
            answers: Vec::new(),
            outcome: None,
        });
        self.send_round(self.commands.len() - 1);
        self.commands.len() - 1
    }

    /// Its orders stay on their way.
    pub fn kill_command(&mut self, command: usize) {
        self.commands[command].outcome.get_or_insert(Err("killed".to_owned()));
    }

    fn has_mishap(&mut self) -> bool {
        self.mishaps > 0 && self.rng.u32(..self.mishaps) == 0
    }

    fn later(&mut self) -> u64 {
        let millis_max = if self.has_mishap() { 12_000 } else { 120 };
        self.now + self.rng.u64(..millis_max)
    }

    fn send_round(&mut self, command: usize) {
        let it = &mut self.commands[command];
        let count = it.standbys.len();
        (it.round, it.round_began_at, it.answers) = (it.round + 1, self.now, vec![None; count]);
        for place in 0..count {
            let it = &self.commands[command];
            let (order, node, round) =
                (it.promotion.order(place, count), it.standbys[place], it.round);
            // A command that begins after a successor would move the ledger once more.
            if matches!(&order, Order::Pledge(it) if it.predecessor != OLD) {
                return self.kill_command(command);
            }
            for _ in 0..=u8::from(self.has_mishap()) {
                let (order, progress, due_at) = (order.clone(), Progress::Sent, self.later());
                self.requests_made += 1;
                let request = Request { command, round, place, node, order, progress, due_at };
                self.requests.insert(self.requests_made, request);
            }
        }
    }

    pub fn run_commands(&mut self) -> Checked {
        let due = self.requests.iter().filter(|(_, it)| it.due_at <= self.now);
        for number in due.map(|it| *it.0).collect::<Vec<_>>() {
            self.advance(number)?;
        }
        for command in 0..self.commands.len() {
            let it = &mut self.commands[command];
            let is_whole = it.answers.iter().all(Option::is_some);
            if it.outcome.is_some() || !is_whole && self.now < it.round_began_at + CALL_MILLIS_MAX {
                continue;
            }
            let answer = |it: Option<_>| it.unwrap_or_else(|| Err("no answer".to_owned()));
            match it.promotion.step(&it.answers.drain(..).map(answer).collect::<Vec<_>>()) {
                Ok(Step::Wait(why)) if self.now > it.began_at + TIMEOUT_MILLIS => {
                    it.outcome = Some(Err(why));
                }
                Ok(Step::Next | Step::Wait(_)) => self.send_round(command),
                Ok(Step::Serves(handover)) => it.outcome = Some(Ok(handover)),
                Err(why) => it.outcome = Some(Err(why)),
            }
        }
        Ok(())
    }

    /// The process ends, and with it the orders that it has begun.
    pub fn fail_requests_at(&mut self, node: usize) {
        let is_begun = |it: &Request| it.node == node && !matches!(it.progress, Progress::Sent);
        for (_, request) in self.requests.extract_if(.., |_, it| is_begun(it)).collect::<Vec<_>>() {
            self.finish(&request, Err(Failure::Unavailable("reset".to_owned())));
        }
    }

    pub fn note_handed_over(&mut self, number: usize, outcome: Result<(), Failure>) {
        if let Some(request) = self.requests.get_mut(&number) {
            request.progress = match outcome {
                Ok(()) => Progress::Prepared(Findings::default()),
                Err(failure) => Progress::Obeyed(Err(failure)),
            };
        }
    }

    fn finish(&mut self, request: &Request, outcome: Result<Report, Failure>) {
        let it = &mut self.commands[request.command];
        match outcome {
            _ if it.round != request.round || it.outcome.is_some() => {}
            Err(Failure::Rejected(why)) => it.outcome = Some(Err(why)),
            outcome => it.answers[request.place] = Some(outcome.map_err(|it| it.to_string())),
        }
    }

    fn advance(&mut self, number: usize) -> Checked {
        let mut request = self.requests.remove(&number).expect("it is due");
        let (node, time_of_day) = (&mut self.nodes[request.node], 1000 * self.now);
        let (time_of_day, name) = (time_of_day + node.skew, request.node.to_string());
        let own = Candidate {
            disk: node.saved.disk(),
            name: name.parse().unwrap(),
            peer_address: name,
            client_address: String::new(),
        };
        let Some(core) = &mut node.host.core else {
            let (found, seat) = (node.saved.begun().cloned(), node.seat.filter(|_| node.is_up));
            let report = seat.map(|id| {
                let stage =
                    Stage::Voter { is_ready: self.serves(id) && self.clusters[&id].has_served };
                Report { candidate: own, ballot: 0, time_of_day, found, stage, warning: None }
            });
            self.finish(&request, report.ok_or(Failure::Unavailable("it is down".to_owned())));
            return Ok(());
        };
        request.progress = match std::mem::replace(&mut request.progress, Progress::Sent) {
            Progress::Sent => {
                let duties = core.duties(&request.order);
                let done = duties.and_then(|it| self.do_duties((number, request.node), it));
                done.unwrap_or_else(|failure| Progress::Obeyed(Err(failure)))
            }
            Progress::HandingOver => Progress::HandingOver,
            Progress::Prepared(findings) => {
                let (had_joined, hash) =
                    (core.candidacy().begun().is_some(), node.host.state.progress().hash);
                let report = core.obey((request.order.clone(), findings), own, hash, time_of_day);
                let has_joined = core.candidacy().begun().is_some_and(|it| it.is_forced);
                if has_joined && !had_joined {
                    self.check_forcing(&request)?;
                }
                Progress::Obeyed(report)
            }
            Progress::Obeyed(report) => {
                node.saved = core.candidacy().clone();
                self.finish(&request, report);
                return Ok(());
            }
        };
        request.due_at =
            if matches!(request.progress, Progress::Prepared(_)) { self.later() } else { 0 };
        self.requests.insert(number, request);
        Ok(())
    }

    fn do_duties(
        &mut self,
        (number, node): (usize, usize),
        duties: Vec<Duty>,
    ) -> Result<Progress, Failure> {
        let mut findings = Findings::default();
        for duty in duties {
            match duty {
                Duty::Reach(first) => {
                    let others = first.members.iter().map(|it| it.name.parse().unwrap());
                    let greets = |it| self.offer_of(it).is_some_and(|it| it.is_ok());
                    if !others.filter(|it| *it != node).all(greets) {
                        return Err(Failure::Unavailable("it cannot reach a fellow".to_owned()));
                    }
                }
                Duty::HandOver(change) => {
                    let call = new_call(Caller::Client(number), Operation::Change(change));
                    self.nodes[node].host.tell(call);
                    return Ok(Progress::HandingOver);
                }
                Duty::Inquire(inquiry) => {
                    let Some(archive) = &self.archive else { continue };
                    findings = inquiry.make(archive)?;
                    // The reservation is stored, and the runs do not come in time.
                    if self.has_mishap() {
                        findings = inquiry.fail("it does not answer")?;
                    }
                }
            }
        }
        Ok(Progress::Prepared(findings))
    }

    /// An order has made a standby join a forced successor.
    fn check_forcing(&self, request: &Request) -> Checked {
        let reaches_since = self.region_since.max(self.nodes[request.node].cut_until);
        if self.old_serves() && reaches_since + NOTICE_MILLIS_MAX < self.now {
            Err("a standby is forced beside the old cluster".to_owned())
        } else if self.winner().is_none() && !self.commands[request.command].accepts_loss {
            Err("a standby is forced without --accept-loss".to_owned())
        } else {
            Ok(())
        }
    }
}
