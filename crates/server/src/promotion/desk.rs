//! Carries out the orders of `tidemark promote`. A standby's driver decides, and this does what may wait: it dials, saves and claims.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures_util::future::try_join_all;
use tidemark_archive::Writer;
use tidemark_core::Failure;
use tidemark_core::archive::Claim;
use tidemark_core::promotion::{Order, Report, Stage};
use tidemark_replica::{Candidate, Handover, Membership, Successor};
use tokio::sync::{Mutex, oneshot};
use tokio::time::timeout;

use super::record::Record;
use crate::blocking;
use crate::config::{Address, Config};
use crate::mailbox::Mailbox;
use crate::observe::shared_status::SharedStatus;
use crate::peer::standby_link::StandbyLink;
use crate::peer::{Handshake, Purpose};

/// An archive may have been lost with its region, and must not hold the successor up for longer.
const CLAIM_TIME_MAX: Duration = Duration::from_secs(10);

/// An order for a standby's driver, which answers with its report and with what must be saved before that is passed on.
pub(crate) type Errand = (Order, oneshot::Sender<(Result<Report, Failure>, Record)>);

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
    archive: Option<Arc<Writer>>,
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
        archive: Option<Writer>,
    ) -> Self {
        Self {
            driver,
            data_dir: config.data_dir.clone(),
            saved: found.into(),
            archive: archive.map(Arc::new),
        }
    }

    /// Has the driver obey, and returns its report once all that it has promised is durable.
    ///
    /// It runs as a task of its own, since a save that outlived its lock could replace a later one.
    pub async fn pass_on(self: &Arc<Self>, order: Order) -> Result<Report, Failure> {
        let this = self.clone();
        let errand = async move {
            let (mut saved, (sender, answer)) = (this.saved.lock().await, oneshot::channel());
            this.driver.post((order, sender));
            let (report, record) = answer.await.map_err(|_| stopping())?;
            if record.candidacy != saved.candidacy {
                let (copy, data_dir) = (record.clone(), this.data_dir.clone());
                let failed = |why: io::Error| {
                    Failure::Unavailable(format!("cannot save the file PROMOTION: {why}"))
                };
                blocking::run(move || copy.save(&data_dir)).await.flatten().map_err(failed)?;
                *saved = record;
            }
            report
        };
        tokio::spawn(errand).await.map_err(|_| stopping())?
    }

    /// Claims the archive for a forced successor of the cluster with this membership. Returns a warning if that cannot be done.
    pub async fn claim(
        &self,
        handover: &Handover,
        old: &Membership,
    ) -> Result<Option<String>, Failure> {
        let (Some(writer), Some(claim)) =
            (self.archive.clone(), handover.first_membership(old).as_ref().and_then(Claim::of))
        else {
            return Ok(None);
        };
        let own = claim.clone();
        let why = match timeout(CLAIM_TIME_MAX, blocking::run(move || writer.claim(&own))).await {
            Ok(Ok(Ok(manifest))) if manifest.is_of(claim.cluster_id) => return Ok(None),
            Ok(Ok(Ok(manifest)))
                if manifest
                    .claim
                    .as_ref()
                    .is_some_and(|it| it.lineage.root == claim.lineage.root) =>
            {
                return Err(Failure::Rejected(format!(
                    "another promotion has claimed the archive for cluster {:x}. If that is lost too, restart these \
                     standbys without --archive",
                    manifest.cluster_id
                )));
            }
            Ok(Ok(Ok(manifest))) => format!("it belongs to cluster {:x}", manifest.cluster_id),
            Ok(Ok(Err(why))) => why.to_string(),
            Ok(Err(why)) => why.to_string(),
            Err(_) => "it does not answer".to_owned(),
        };
        Ok(Some(format!(
            "cannot claim the archive ({why}). The new cluster keeps trying, but no rival has been ruled out"
        )))
    }
}

fn stopping() -> Failure {
    Failure::Unavailable("this node is starting again".to_owned())
}

/// A standby pledges itself only once it has reached every other at the address that it would have as a member.
///
/// The standbys have only ever dialled the old members, and a firewall parts them from each other. The old cluster would stop for
/// good, and its successor would never elect a leader.
pub(crate) async fn check_reaches(
    handshake: &Handshake,
    successor: &Successor,
) -> Result<(), Failure> {
    let reach = async |Candidate { name, peer_address, client_address, .. }: &Candidate| {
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
            Ok((_, standing)) if standing.route.last().is_some_and(|it| **it == **name) => {
                return Ok(());
            }
            Ok(_) => "another node answers there".to_owned(),
            Err(why) => why.to_string(),
        };
        Err(Failure::Unavailable(format!("it cannot reach {name} at {peer_address}: {why}")))
    };
    try_join_all(successor.voters.iter().map(reach)).await.map(drop)
}
