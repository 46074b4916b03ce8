//! Decides at each start whether the directory is a member's or a standby's. A promotion changes that, and the command line lags.
//!
//! | The log's identity | `--standby-of` | The node starts as |
//! |---|---|---|
//! | Is of a successor that this standby has joined | Either way | A member. Its fellows stand in for `--initial-cluster` |
//! | Is of a cluster that has handed over | Given | A standby, with the same state and log |
//! | Is any other, or there is none | | What its command line says |
//!
//! Each change has one commit point, which is the identity. After a crash, the next start finishes it.

use std::time::{Duration, Instant};

use tidemark_core::LogDirectory;
use tidemark_log::{Found, Index, Meta, Mode, Position};
use tidemark_replica::{Handover, Identity};

use super::record::{DAMAGED, Record};
use crate::config::{Address, Config, Durability, InitialMember};
use crate::directory_lock::DirectoryLock;
use crate::error::NodeError;
use crate::formats::{self, Entries};
use crate::seed::{self, LogFiles, StandbyRecord, identity_in, refused};

/// A node restarts without waiting for a slow disk to close its log. A standby that takes its seat waits for so long.
const CLOSE_WAIT_MAX: Duration = Duration::from_mins(1);

/// Returns the settings with which the node starts.
pub(crate) fn settle(config: &Config) -> Result<Config, NodeError> {
    let (dir, is_told_to_follow) = (&config.data_dir, !config.standby_of.is_empty());
    let was_standby = StandbyRecord::read(dir)?.is_some();
    if !(is_told_to_follow || was_standby) || !dir.try_exists()? {
        return Ok(config.clone());
    }
    let _lock = DirectoryLock::take(dir)?;
    formats::check_data_dir(dir, Entries::Newest)?;
    seed::refuse_if_unfinished(dir)?;
    // The start itself deals with a log that cannot be read.
    let found =
        config.log_dir().exists().then(|| LogFiles(config.for_log()).examine().ok()).flatten();
    let identity =
        found.as_ref().and_then(|it| identity_in(it).ok()?).filter(|it| it.mode().is_some());
    let record = Record::read(dir)?;
    let identity = identity.map(|mut it| {
        it.membership = it.membership.in_force(Index(0), record.joined());
        it
    });
    if let Some((found, identity)) = found.zip(identity.as_ref())
        && let Some(last) = identity.last_entry().filter(|_| is_told_to_follow)
    {
        return become_standby(config, found, identity, last).map(|()| config.clone());
    }
    if record.is_damaged && identity.is_some() {
        StandbyRecord::remove(dir)?;
        if is_told_to_follow {
            let advice = "give it its cluster's --initial-cluster in place of --standby-of";
            return Err(refused(&format!("this node was promoted, and {DAMAGED}: {advice}")));
        }
    }
    let Some(handover) = record.candidacy.begun().filter(|_| identity.is_some() || !was_standby)
    else {
        return Ok(config.clone());
    };
    StandbyRecord::remove(dir)?;
    if is_told_to_follow {
        as_member(config, handover, identity.as_ref())
    } else {
        Ok(config.clone())
    }
}

/// Gives the log of a standby that has just stopped the identity of a voter, in that voter's mode.
pub(crate) fn take_seat(config: &Config, meta: Meta) -> Result<(), NodeError> {
    let identity = Identity::decode(&meta.host).map_err(tidemark_replica::BootError::from)?;
    let mode = identity.mode().expect("a voter has a cluster");
    let (mut log, began) = (LogFiles(config.for_log()), Instant::now());
    log.0.mode = mode;
    let found = loop {
        match log.examine() {
            Err(tidemark_log::Error::Locked { .. }) if began.elapsed() < CLOSE_WAIT_MAX => {
                std::thread::sleep(Duration::from_millis(10));
            }
            found => break found?,
        }
    };
    Ok(found.accept(meta, drop)?.close()?)
}

/// Cuts off whatever may never have committed, and gives up the identity. The successor has all that is cut off and did commit.
fn become_standby(
    config: &Config,
    found: Found,
    identity: &Identity,
    last: Position,
) -> Result<(), NodeError> {
    if *identity.name != *config.name {
        return Err(tidemark_replica::BootError::OtherName(identity.name.clone()).into());
    }
    let is_held =
        |it: &Position| it.index <= last.index && found.terms.term(it.index) == Some(it.term);
    let certain =
        [last, identity.committed].into_iter().find(is_held).unwrap_or(found.terms.base());
    let (end, meta) = (found.terms.last(), found.meta.clone());
    tracing::info!(
        "this node's cluster has handed over, so it goes on as a standby from revision {}",
        certain.index
    );
    let log = found.accept(meta.clone(), drop)?;
    if end.index > certain.index {
        log.truncate_suffix(certain.index + 1)?;
    }
    Record::remove(&config.data_dir)?;
    StandbyRecord::default().save(&config.data_dir)?;
    log.sync()?;
    log.overrule(Meta { term: meta.term, ..Meta::default() })?;
    Ok(log.close()?)
}

/// The settings of a standby that has become a voter, as if its operator had already rewritten them.
fn as_member(
    config: &Config,
    handover: &Handover,
    identity: Option<&Identity>,
) -> Result<Config, NodeError> {
    let address =
        |text: &str| text.parse::<Address>().map_err(|why| refused(&format!("PROMOTION: {why}")));
    let mut member = Config {
        standby_of: Vec::new(),
        initial_cluster: Vec::new(),
        was_standby: true,
        ..config.clone()
    };
    for voter in &handover.successor.voters {
        let name = voter.name.to_string();
        if name == config.name && config.advertise_client.is_unspecified() {
            member.advertise_client = address(&voter.client_address)?;
        }
        member
            .initial_cluster
            .push(InitialMember { name, peer_address: address(&voter.peer_address)? });
    }
    if member.initial_cluster.iter().all(|it| it.name != config.name) {
        let names = handover.successor.names();
        return Err(refused(&format!(
            "this data directory was promoted as one of {names}: start it with its own --name"
        )));
    }
    member.initial_cluster.sort_by(|one, other| one.name.cmp(&other.name));
    member.durability = match identity.and_then(Identity::mode) {
        Some(Mode::Strict) => Durability::Strict,
        Some(Mode::Relaxed) => Durability::Relaxed,
        None => config.durability,
    };
    Ok(member)
}
