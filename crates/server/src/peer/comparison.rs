//! Has the store [compare](Store::compare) its rows with those of every other member, page by page and for ever.
//!
//! Each node does so for itself, and tells the others what it finds. A member that does not answer holds up only
//! the pass over its own rows. Once the first pass has ended for every member without a difference, the state is
//! [reconciled](Store::is_reconciled). While an upgrade or an operator waits for that, it is as fast as the scheduler allows.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_formats::ClusterVersion;
use tidemark_replica::{DiskId, Name};
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{Compared, FIRST_ROW, Page, StateReply, StateRequest, Store, StoreView};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::handshake::{Handshake, Purpose};
use super::state_call::{Link, SILENCE_MAX, framed};
use crate::blocking;
use crate::workers::scrub::ScrubConfig;

/// The file in the state's directory that keeps [`Passes`]. Without it, they only begin again.
pub(super) const PASSES_FILE: &str = "COMPARED";
const SAVING_INTERVAL: Duration = Duration::from_mins(1);
/// The least rate at which each member's rows are fetched, in bytes a second.
const RATE_MIN: f64 = 128e3;
/// The same for a first pass that nobody waits for. That follows each transfer, which has just proved the donor's rows.
const FIRST_RATE_MIN: f64 = 4e6;
/// A pass aims to take this share of the scrub's period, since the tables store the rows' keys in fewer bytes.
const PERIOD_SHARE: f64 = 0.25;
/// How often the members and the operator's decision are looked at.
const POLL: Duration = Duration::from_secs(1);
/// A member that gave no page is left alone for this long.
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// Takes the place of both while the state is not reconciled, since an upgrade waits for that.
const HASTY_PAUSE: Duration = Duration::from_millis(200);
/// The first wait for one of the two states to catch up. It doubles each time.
const FIRST_WAIT: Duration = Duration::from_millis(5);
/// No record has so high a key.
const BEYOND_ALL: &[u8] = &[u8::MAX];

/// How far the comparisons of one state have come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Passes {
    state: u64,
    /// Whether they may count towards its reconciliation after a restart. They may not if a member could have run version
    /// 0.1 since they began, or if they have met a difference, whose list the operator may delete meanwhile.
    #[serde(default)]
    are_lasting: bool,
    #[serde(skip)]
    awaits_backfill: bool,
    /// By the ids of their disks.
    members: BTreeMap<u64, Pass>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Pass {
    /// Where the current pass goes on, once it has begun.
    next: Option<Vec<u8>>,
    /// When the last one ended, in seconds since 1970.
    ended_at: Option<u64>,
    /// About how much of the first pass is done.
    #[serde(skip)]
    percent: u64,
}

impl Passes {
    /// When all rows of that `state` had last been compared with that member's, in seconds since 1970.
    pub fn ended_at(&self, state: u64, member: DiskId) -> Option<u64> {
        self.members.get(&member.0).filter(|_| state == self.state)?.ended_at
    }

    /// How many members' first passes have ended.
    fn ended_count(&self) -> usize {
        self.members.values().filter(|it| it.ended_at.is_some()).count()
    }

    /// Whether that `state` has been compared with `donor`'s, and with enough of the other `members`' for a majority.
    pub fn have_ended(&self, state: u64, donor: DiskId, members: &[DiskId]) -> bool {
        let has_ended = |member: &DiskId| self.ended_at(state, *member).is_some();
        has_ended(&donor) && 2 * members.iter().filter(|it| has_ended(it)).count() >= members.len()
    }

    /// In plain words: how far that `state` has been compared with those of these members whose first pass has not ended.
    pub fn describe_first<'a>(
        &self,
        state: u64,
        members: impl Iterator<Item = (DiskId, &'a Name)>,
    ) -> String {
        if self.awaits_backfill {
            return "it is adding hashes to its old rows".to_owned();
        }
        let describe = |(disk, name): (DiskId, _)| {
            let pass = self.members.get(&disk.0).filter(|_| state == self.state);
            format!("{}% with {name}", pass.map_or(0, |it| it.percent))
        };
        let unfinished = members.filter(|(disk, _)| self.ended_at(state, *disk).is_none());
        let each: Vec<String> = unfinished.map(describe).collect();
        let colon = if each.is_empty() { "" } else { ": " };
        format!("it is comparing its rows{colon}{}", each.join(", "))
    }
}

pub(super) struct Comparison {
    pub handshake: Handshake,
    pub store: Arc<Store>,
    pub scheduler: Scheduler,
    /// Without a scrub, nothing is compared once the state is reconciled.
    pub scrub: Option<ScrubConfig>,
    pub passes: Arc<Mutex<Passes>>,
    pub passes_file: PathBuf,
}

impl Comparison {
    /// Keeps one task going for each member, and saves how far they have come.
    pub async fn run(self: Arc<Self>) {
        let path = self.passes_file.clone();
        if let Ok(Ok(json)) = blocking::run(move || std::fs::read(path)).await {
            let saved = serde_json::from_slice::<Passes>(&json).ok();
            let believed = saved.filter(|it| it.are_lasting || self.store.is_reconciled());
            *self.passes.lock() = believed.unwrap_or_default();
        }
        self.passes.lock().awaits_backfill = true;
        self.finish_backfill().await;
        self.passes.lock().awaits_backfill = false;
        let (mut tasks, mut saved_at) = (HashMap::new(), Instant::now());
        let (mut is_alarmed, mut saved_ends) = (false, 0);
        loop {
            sleep(self.hastened(POLL)).await;
            let alarm = alarm(&self.store);
            if !std::mem::replace(&mut is_alarmed, alarm.is_some())
                && let Some(alarm) = alarm
            {
                tracing::error!("{alarm}");
            }
            let (is_released, state) = (self.is_released().await, self.store.source());
            if is_released || self.passes.lock().state != state {
                tasks.clear();
                let are_lasting = self.store.cluster_version() >= ClusterVersion::OLDEST_SERVED;
                *self.passes.lock() = Passes { state, are_lasting, ..Passes::default() };
            }
            self.passes.lock().are_lasting &= !is_alarmed;
            let is_wanted = self.scrub.is_some() || !self.store.is_reconciled();
            let members = self.handshake.roster.borrow().value_partners(self.handshake.disk);
            let Some(members) = members.filter(|_| is_wanted) else {
                tasks.clear();
                continue;
            };
            tasks.retain(|member, _| members.contains(member));
            self.passes.lock().members.retain(|disk, _| members.iter().any(|it| it.0.0 == *disk));
            self.reconcile(state, members.iter().map(|it| it.0));
            for member in members {
                // A task ends when its set is dropped.
                tasks.entry(member.clone()).or_insert_with(|| {
                    let link = || Link::new(member.clone(), Purpose::Values);
                    let mut tasks = tokio::task::JoinSet::new();
                    tasks.spawn(self.clone().follow(link(), state));
                    tasks.spawn(self.clone().report_differences(link()));
                    tasks
                });
            }
            let ended = self.passes.lock().ended_count();
            if std::mem::replace(&mut saved_ends, ended) < ended
                || saved_at.elapsed() >= SAVING_INTERVAL
            {
                let (path, mut passes) = (self.passes_file.clone(), self.passes.lock().clone());
                passes.are_lasting &= self.store.differing_rows() == 0;
                let _ =
                    blocking::run(move || std::fs::write(path, serde_json::to_vec(&passes)?)).await;
                saved_at = Instant::now();
            }
        }
    }

    fn hastened(&self, pause: Duration) -> Duration {
        if self.store.is_reconciled() { pause } else { HASTY_PAUSE }
    }

    /// A cluster that serves nothing first gives every row the hash of its value, so that those are compared too.
    async fn finish_backfill(&self) {
        let store = &self.store;
        while store.cluster_version() < ClusterVersion::OLDEST_SERVED && !store.is_reconciled() {
            let store = store.clone();
            if !blocking::run(move || store.hurry_backfill()).await.unwrap_or(false) {
                return;
            }
        }
    }

    /// Tells the store if its `state` has now been compared with those of all `members`.
    fn reconcile(&self, state: u64, mut members: impl Iterator<Item = DiskId>) {
        // A pass lists what differs before it ends, so the list is looked at last.
        let has_just_ended = !self.store.is_reconciled()
            && members.all(|member| self.passes.lock().ended_at(state, member).is_some())
            && self.store.differing_rows() == 0;
        if has_just_ended {
            self.store.note_reconciled(state);
            tracing::info!("this node has the same rows as every other member");
        }
    }

    /// Whether the operator has just decided that this node's rows are to be served.
    async fn is_released(&self) -> bool {
        if self.store.differing_rows() == 0 {
            return false;
        }
        let store = self.store.clone();
        let followed = blocking::run(move || store.follow_differences_file()).await;
        let is_released = matches!(followed, Ok(Ok(true)));
        if is_released {
            tracing::warn!("the list of differing rows was deleted, so they are served again");
        }
        is_released
    }

    /// Tells a member of each row that this node knows to differ, and of all again whenever their number changes.
    ///
    /// The leader lacks a sale, and its own pass is an hour from that key. Meanwhile it would sell the slot again.
    async fn report_differences(self: Arc<Self>, link: Link) {
        let mut told = 0;
        loop {
            sleep(POLL).await;
            let known = self.store.differing_rows();
            if known == told || self.send_reports(&link).await {
                told = known;
            } else {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Returns whether the member has saved them all.
    async fn send_reports(&self, link: &Link) -> bool {
        for report in self.store.reports_of_differences() {
            let reply = link.call(&self.handshake, &framed(&report.encode())).await;
            if !matches!(reply, Ok((StateReply::Differences, _))) {
                return false;
            }
        }
        true
    }

    /// Makes one pass after another over a member's rows.
    async fn follow(self: Arc<Self>, link: Link, state: u64) {
        let mut pass = self.passes.lock().members.get(&link.disk.0).cloned().unwrap_or_default();
        while self.scrub.is_some() || pass.ended_at.is_none() {
            let from = pass.next.as_deref().unwrap_or(FIRST_ROW);
            let step = timeout(3 * SILENCE_MAX, self.compare_page(&link, from)).await;
            let Ok(Some((next, bytes))) = step else {
                sleep(self.hastened(RETRY_PAUSE)).await;
                continue;
            };
            let period = ScrubConfig::default().pass_time_max.as_secs_f64() * PERIOD_SHARE;
            let is_awaited = !self.store.is_reconciled() || self.store.differing_rows() > 0;
            let rate_min = match pass.ended_at {
                Some(_) => RATE_MIN,
                None if is_awaited => f64::INFINITY,
                None => FIRST_RATE_MIN,
            };
            let rate = rate_min.max(self.store.stats().table_bytes as f64 / period);
            let mut pause = Duration::from_secs_f64(bytes as f64 / rate);
            if next.is_none() {
                pass.ended_at =
                    Some(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
                pause += self.scrub.unwrap_or_default().rest;
            }
            if let Some(next) = next.clone().filter(|_| !self.store.is_reconciled()) {
                let store = self.store.clone();
                pass.percent =
                    blocking::run(move || store.percent_before(&next)).await.unwrap_or(0);
            }
            pass.next = next;
            if self.store.source() != state {
                return;
            }
            self.passes.lock().members.insert(link.disk.0, pass.clone());
            let due = Instant::now() + pause;
            self.scheduler.take_async(Class::Scrub, bytes, sleep).await;
            sleep_until(due).await;
        }
    }

    /// Returns where the pass goes on, unless it has ended, and the page's size. It returns nothing if no rows were compared.
    async fn compare_page(&self, link: &Link, from: &[u8]) -> Option<(Option<Vec<u8>>, usize)> {
        let (earlier, request) =
            (self.store.view(), framed(&StateRequest::Page(from.to_vec().into()).encode()));
        let (mut wait, mut kept) = (FIRST_WAIT, None);
        loop {
            sleep(wait).await;
            wait *= 2;
            let (page, bytes) = match kept.take() {
                Some(kept) => kept,
                None => match link.call(&self.handshake, &request).await.ok()? {
                    (StateReply::Page(page), bytes) => (Arc::new(page), bytes),
                    _ => return None,
                },
            };
            match self.compare(link, earlier.clone(), from.to_vec(), page.clone()).await? {
                Compared::Before(next) => return Some((Some(next), bytes)),
                Compared::ToTheEnd => return Some((None, bytes)),
                Compared::PageIsEarly if wait < RETRY_PAUSE => {}
                Compared::PageIsLate if wait < RETRY_PAUSE => kept = Some((page, bytes)),
                _ => return None,
            }
        }
    }

    /// A bad block is left to the scrub.
    async fn compare(
        &self,
        link: &Link,
        earlier: StoreView,
        from: Vec<u8>,
        page: Arc<Page>,
    ) -> Option<Compared> {
        let (store, name) = (self.store.clone(), link.name.to_string());
        blocking::run(move || store.compare(&name, &earlier, &from, &page)).await.ok()?.ok()
    }
}

/// Fails if a member that answers promptly knows of differing rows.
///
/// A has found that C lacks sales, and so gives its state to nobody. If B then asked C, it would lose them too.
pub(super) async fn check_no_member_objects(handshake: &Handshake) -> std::io::Result<()> {
    let members = handshake.roster.borrow().value_partners(handshake.disk).unwrap_or_default();
    let request = &framed(&StateRequest::Page(BEYOND_ALL.into()).encode());
    let ask = async |member| {
        let link = Link::new(member, Purpose::Transfer);
        match timeout(POLL, link.call(handshake, request)).await {
            Ok(Ok((StateReply::Declined(why), _))) if why.contains(Store::ROWS_DIFFER) => {
                Err(std::io::Error::other(format!("from anybody: {} says that {why}", link.name)))
            }
            _ => Ok(()),
        }
    };
    futures_util::future::try_join_all(members.into_iter().map(ask)).await.map(drop)
}

/// Asks every other member whether its state is reconciled, and returns each one's disk and reply. Ask only programs that
/// know the question.
pub(crate) async fn ask_who_is_reconciled(
    handshake: &Handshake,
) -> Vec<(DiskId, Option<StateReply>)> {
    let members = handshake.roster.borrow().value_partners(handshake.disk).unwrap_or_default();
    let request = &framed(&StateRequest::IsReconciled.encode());
    let ask = async |member| {
        let link = Link::new(member, Purpose::Values);
        let reply = timeout(2 * POLL, link.call(handshake, request)).await;
        (link.disk, reply.ok().and_then(Result::ok).map(|(reply, _)| reply))
    };
    futures_util::future::join_all(members.into_iter().map(ask)).await
}

/// Why a node waits after that has failed.
pub(crate) const NO_STATE_IS_GIVEN: &str = "it needs a state, and gets none while the members' rows differ. \
    Its own rows cannot be compared, so stop it and keep its disk. Follow \"The members' rows differ\" in the runbook";

/// What to tell the operator while rows are known to differ.
pub(crate) fn alarm(store: &Store) -> Option<String> {
    let (count, file) = (store.differing_rows(), store.differences_file().display());
    (count > 0).then(|| {
        format!(
            "at least {count} of its stored rows differ from another member's, so it refuses them, and \
             neither gives nor takes a state. {file} lists them. Replace no disk: the majority may be \
             wrong. Follow \"The members' rows differ\" in the runbook"
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_donor_and_a_majority_speak_for_a_state() {
        let ended = |disk| (disk, Pass { ended_at: Some(1), ..Pass::default() });
        let passes = Passes { state: 7, members: [2, 3].map(ended).into(), ..Passes::default() };
        let members = [2, 3, 4, 5, 6].map(DiskId);
        assert!(passes.have_ended(7, DiskId(2), &members[..4]));
        assert!(!passes.have_ended(7, DiskId(2), &members), "three of six are no majority");
        assert!(!passes.have_ended(7, DiskId(4), &members[..4]), "another donor");
        assert!(!passes.have_ended(8, DiskId(2), &members[..4]), "another state");
    }
}
