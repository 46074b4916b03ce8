//! Carries out the orders of `tidemark promote`. A standby's driver decides, and this does what may wait: it dials, saves and claims.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::try_join_all;
use tidemark_archive::Archive;
use tidemark_core::Failure;
use tidemark_core::promotion::{Duty, Findings, Inquiry, Order, Report, Stage};
use tidemark_kv::auth::Policy;
use tidemark_replica::{Handover, Member, Membership};
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use super::record::{DAMAGED, Record};
use crate::blocking;
use crate::config::{Address, Config};
use crate::mailbox::Mailbox;
use crate::observe::shared_status::SharedStatus;
use crate::peer::standby_link::StandbyLink;
use crate::peer::{Handshake, Purpose, Roster};

/// An archive may have been lost with its region, and must not hold the successor up for longer.
const INQUIRY_TIME_MAX: Duration = Duration::from_secs(10);

/// A question for a standby's driver.
pub(crate) enum Errand {
    /// What does this order need?
    Duties(Order, oneshot::Sender<Result<Vec<Duty>, Failure>>),
    /// Obey it. The answer has the report, and what must be saved before that is passed on.
    Obey((Order, Findings), oneshot::Sender<(Result<Report, Failure>, Record)>),
}

/// Where a node takes orders.
pub(crate) enum Desk {
    /// A member only reports the successor that it has joined as a standby, if it has.
    Member(Option<Handover>),
    Standby(Arc<StandbyDesk>),
}

pub(crate) struct StandbyDesk {
    driver: Mailbox<Errand>,
    data_dir: PathBuf,
    /// What is on the disk. It is locked from an order to its save, so that no older record overtakes a newer one.
    saved: Mutex<Record>,
    /// Whether the file was damaged when the node started.
    has_forgotten: bool,
    archive: Option<Archive>,
}

pub(crate) fn time_of_day() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// The report of a member that has `joined` that successor.
pub(crate) fn report_of_member(
    joined: Option<&Handover>,
    shared: &SharedStatus,
) -> Result<Report, Failure> {
    let (status, membership) = (shared.latest(), shared.membership());
    if membership.successor().is_some() || status.halted {
        return Err(Failure::Rejected(status.waiting.unwrap_or_default()));
    }
    let joined = joined.filter(|it| Some(it.successor.cluster_id) == membership.cluster_id());
    let own = joined.and_then(|it| it.successor.voters.iter().find(|it| *it.name == *status.name));
    let own = own.ok_or_else(|| {
        Failure::Rejected("it is no standby: give the standbys' client addresses".to_owned())
    })?;
    Ok(Report {
        candidate: own.clone(),
        ballot: 0,
        time_of_day: time_of_day(),
        found: joined.cloned(),
        stage: Stage::Voter { is_ready: status.ready },
        warning: None,
    })
}

impl StandbyDesk {
    pub fn new(
        config: &Config,
        found: Record,
        driver: Mailbox<Errand>,
        archive: Option<Archive>,
    ) -> Self {
        Self {
            driver,
            data_dir: config.data_dir.clone(),
            has_forgotten: found.is_damaged,
            saved: found.into(),
            archive,
        }
    }

    /// What must be done before this order is [passed on](Self::pass_on).
    ///
    /// A to E are promoted, and A, B and C serve. D's record of that is damaged. If it took orders, it could be forced by itself.
    pub async fn duties(&self, order: Order) -> Result<Vec<Duty>, Failure> {
        if self.has_forgotten {
            return Err(Failure::Rejected(format!(
                "{DAMAGED}, so it may have forgotten a pledge. Leave it out. Or, if no promotion of it has begun, delete that \
                 file and restart it"
            )));
        }
        let (sender, answer) = oneshot::channel();
        self.driver.post(Errand::Duties(order, sender));
        answer.await.map_err(|_| stopping())?
    }

    /// Has the driver obey, and returns its report once all that it has promised is durable. Also returns whether it has
    /// promised anything new.
    ///
    /// It runs as a task of its own, since a save that outlived its lock could replace a later one.
    pub async fn pass_on(
        self: &Arc<Self>,
        order: Order,
        findings: Findings,
    ) -> Result<(Report, bool), Failure> {
        let this = self.clone();
        let errand = async move {
            let (mut saved, (sender, answer)) = (this.saved.lock().await, oneshot::channel());
            this.driver.post(Errand::Obey((order, findings), sender));
            let (report, record) = answer.await.map_err(|_| stopping())?;
            let is_news = record.candidacy != saved.candidacy;
            if is_news {
                let (copy, data_dir) = (record.clone(), this.data_dir.clone());
                let failed = |why: io::Error| {
                    Failure::Unavailable(format!("cannot save the file PROMOTION: {why}"))
                };
                blocking::run(move || copy.save(&data_dir)).await.flatten().map_err(failed)?;
                *saved = record;
            }
            report.map(|it| (it, is_news))
        };
        tokio::spawn(errand).await.map_err(|_| stopping())?
    }

    /// An inquiry that is given up may still store its reservation, which does no harm.
    pub async fn inquire(&self, inquiry: Inquiry) -> Result<Findings, Failure> {
        let Some(archive) = self.archive.clone() else { return Ok(Findings::default()) };
        let own = inquiry.clone();
        match timeout(INQUIRY_TIME_MAX, blocking::run(move || own.make(&archive))).await {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(why)) => inquiry.fail(&why.to_string()),
            Err(_) => inquiry.fail("it does not answer"),
        }
    }
}

fn stopping() -> Failure {
    Failure::Unavailable("this node is starting again".to_owned())
}

/// Nothing is stopped until each standby has reached every other at the address that it would have in the `first` membership, and
/// has found its certificate fit for a member.
///
/// The standbys have only ever dialled the old members, and a firewall parts them from each other. The old cluster would stop for
/// good, and its successor would never elect a leader.
pub(crate) async fn check_reaches(
    handshake: &Handshake,
    first: &Membership,
    policy: &Policy,
) -> Result<(), Failure> {
    let roster = Roster::of_successor(first, policy);
    let reach = async |Member { name, peer_address, client_address, .. }: &Member| {
        let parse = |text: &str| {
            text.parse::<Address>().ok().filter(|it| !it.is_unspecified() && it.port > 0)
        };
        let address = parse(client_address).and(parse(peer_address));
        let address = address.ok_or_else(|| {
            Failure::Rejected(format!("nobody can dial {name} at {peer_address}"))
        })?;
        if *name == handshake.name {
            return Ok(());
        }
        let why = match StandbyLink::dial(handshake, &address, Purpose::Standby).await {
            Ok((link, standing)) if standing.route.last().is_some_and(|it| **it == **name) => {
                let unfit =
                    |why| Failure::Rejected(format!("as a member it would refuse {name}: {why}"));
                return roster.check_certificate(name, link.certificate()).map_err(unfit);
            }
            Ok(_) => "another node answers there".to_owned(),
            Err(why) => why.to_string(),
        };
        Err(Failure::Unavailable(format!("it cannot reach {name} at {peer_address}: {why}")))
    };
    try_join_all(first.members.iter().map(reach)).await.map(drop)
}
