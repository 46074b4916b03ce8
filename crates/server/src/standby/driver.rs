//! Runs a standby's core: one thread, which also has the links to the sources, and the clients' sockets while they are quiet.
//!
//! It never waits for the disk. With nothing to do, it wakes four times a second.

use std::collections::HashMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::promotion::{Findings, Order};
use tidemark_core::standby::{Disk, Input, LinkId, Output, Signal, Standby};
use tidemark_core::watchdog::Watchdog;
use tidemark_log::{Index, Log, Meta, Notice, Position};
use tidemark_replica::{Candidate, Space, Stall, WatchLimit, WatchRefusal};
use tidemark_store::{FetchPlan, StagedCheckpoint};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;

use super::fetch::{Donor, Fetch, Progress, Repairs};
use crate::api::backend::Backend;
use crate::api::call::caller::Caller;
use crate::api::placement::Answers;
use crate::config::{Address, Config};
use crate::error::{Exit, NodeError};
use crate::event::Event;
use crate::observe::metrics::Metrics;
use crate::peer::Purpose;
use crate::peer::standby_link::{StandbyLink, frame_of, refusal_in};
use crate::promotion::desk::{Errand, StandbyDesk, time_of_day};
use crate::promotion::record::Record;
use crate::seed::StandbyRecord;
use crate::workers::apply::{Applier, Report};
use crate::workers::readers::{ReaderEvent, Readers};
use crate::workers::snapshot_barrier::SnapshotBarrier;
use crate::workers::space::{SpaceEvent, SpaceMonitor};
use crate::{blocking, clock};

const EVENTS_PER_ROUND_MAX: usize = 1024;
const IDLE_TICK: Duration = Duration::from_millis(250);
/// A status that is overdue by this much no longer shows that the node is ready.
const STATUS_DELAY_MAX: Duration = Duration::from_millis(1500);
/// A wait is logged once it has lasted this long, and then at that interval.
const FIRST_WARNING: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// How long a node that has been told to stop waits for its open calls.
const STOP_TIME_MAX: Duration = Duration::from_secs(5);

/// What only a standby's driver is told.
pub(super) enum News {
    Input(Input<Caller>),
    Fetched(Result<StagedCheckpoint, String>),
    Errand(Box<Errand>),
}

pub(super) struct Driver {
    pub config: Config,
    pub core: Standby<Caller>,
    pub backend: Arc<Backend>,
    pub answers: Answers,
    pub log: Arc<Log>,
    pub applier: Arc<Applier>,
    pub barrier: Arc<SnapshotBarrier>,
    pub readers: Readers,
    pub watchdog: Watchdog,
    pub space: Arc<SpaceMonitor>,
    pub metrics: Arc<Metrics>,
    pub applied: watch::Sender<u64>,
    pub watch_limit: watch::Sender<Result<WatchLimit, WatchRefusal>>,
    pub background: Handle,
    pub news: mpsc::UnboundedSender<News>,
    pub repairs: Arc<Repairs>,
    pub desk: Arc<StandbyDesk>,
    /// The identity that the log gets once it is closed.
    pub seat: Arc<OnceLock<Meta>>,
    pub work: Work,
}

/// What the driver keeps between rounds.
#[derive(Default)]
pub(super) struct Work {
    links: HashMap<LinkId, (mpsc::UnboundedSender<Bytes>, JoinHandle<()>)>,
    fetch: Arc<Mutex<Progress>>,
    /// A state that has arrived, until the core says whether to install it.
    fetched: Option<StagedCheckpoint>,
    /// When to log next what the node waits for, while it does.
    warn_at: Option<Instant>,
    may_finish_calls: Option<watch::Sender<bool>>,
    stop_by: Option<Instant>,
    is_stop_due: bool,
    /// The cluster that this process has last put into the file `STANDBY`.
    follows: Option<u64>,
}

/// Continues, or breaks with the reason why the driver ends.
type Flow = ControlFlow<Result<Exit, NodeError>>;

impl Driver {
    pub async fn run(
        mut self,
        mut inbox: mpsc::UnboundedReceiver<Event>,
        mut news: mpsc::UnboundedReceiver<News>,
    ) -> Result<Exit, NodeError> {
        let (mut events, mut arrived, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        let (mut ticked_at, tick) = (Instant::now(), self.config.tick());
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                () = &mut timer => {}
                _ = news.recv_many(&mut arrived, EVENTS_PER_ROUND_MAX) => {}
                _ = inbox.recv_many(&mut events, EVENTS_PER_ROUND_MAX) => {}
                () = std::future::ready(()), if self.core.has_work() => {}
            }
            events.extend(std::iter::from_fn(|| inbox.try_recv().ok()).take(EVENTS_PER_ROUND_MAX));
            arrived.extend(std::iter::from_fn(|| news.try_recv().ok()).take(EVENTS_PER_ROUND_MAX));
            let now = Instant::now();
            let is_tick = now >= timer.deadline().into_std();
            let round = (events.drain(..), arrived.drain(..), &mut outputs);
            if let Break(ended) = self.run_round(round, is_tick, now) {
                return ended;
            }
            ticked_at = if is_tick { now } else { ticked_at };
            let is_idle = self.core.is_idle() && self.work.stop_by.is_none();
            let next = (ticked_at + if is_idle { IDLE_TICK.max(tick) } else { tick }).into();
            // A tick that has been brought forward stays so. Otherwise every call would move the timer twice.
            if is_tick || next < timer.deadline() {
                timer.as_mut().reset(next);
            }
            // Let the sockets write what this round queued, and read what has arrived.
            if !inbox.is_empty() || !news.is_empty() || self.core.has_work() {
                tokio::task::yield_now().await;
            }
        }
    }

    fn run_round(
        &mut self,
        (events, news, outputs): (
            impl Iterator<Item = Event>,
            impl Iterator<Item = News>,
            &mut Vec<Output>,
        ),
        is_tick: bool,
        now: Instant,
    ) -> Flow {
        self.core.handle(Input::Clock(clock::since_boot()));
        for news in news {
            self.handle_news(news);
        }
        for event in events {
            self.handle(event, now)?;
        }
        if is_tick {
            self.tick(now);
        }
        self.core.poll(outputs);
        for output in outputs.drain(..) {
            self.perform(output)?;
        }
        self.readers.submit(now);
        self.barrier.open_through(self.core.snapshot_limit());
        let (limit, before) = (self.core.watch_limit(), *self.watch_limit.borrow());
        let kind = |it: Result<WatchLimit, _>| it.map(WatchLimit::has_leader);
        let is_newly_ready = self.core.has_caught_up() && !self.backend.status.has_replayed();
        if is_newly_ready {
            // The last process may have been fetching.
            let store = self.backend.store.clone();
            self.background.spawn(blocking::run(move || drop(store.delete_leftovers())));
        }
        if is_tick || kind(limit) != kind(before) || is_newly_ready {
            self.publish(now);
        }
        if limit != before {
            _ = self.watch_limit.send_replace(limit);
        }
        self.answers.deliver(self.core.drain_answers());
        let [writes, reads] = self.core.rooms();
        self.answers.gates().writes.set_room(writes, 0);
        self.answers.gates().reads.set_room(reads, 0);

        let awaits_calls = self.work.stop_by.is_some_and(|it| now < it);
        if let Some(may_finish_calls) = &self.work.may_finish_calls {
            may_finish_calls.send_replace(awaits_calls);
        }
        if self.work.is_stop_due && !(awaits_calls && self.core.has_clients()) {
            return Break(Ok(Exit::Stopped));
        }
        Continue(())
    }

    fn tick(&mut self, now: Instant) {
        let disk = self.space.latest();
        let retained = self.config.log_retain_bytes.saturating_add(disk.extra_log_bytes);
        let stall = self.space.is_exhausted().then_some(Stall::Exhausted).or(self.watchdog.tick());
        if self.answers.take_full() {
            self.core.handle(Input::CallsRefused);
        }
        self.core.handle(Input::Tick(Disk {
            retain_bytes: if disk.space == Space::Ample { retained } else { 0 },
            is_full: self.space.is_full(),
            stall,
        }));
        self.answers.tick(false, now);
    }

    fn publish(&mut self, now: Instant) {
        self.record_cluster();
        let (Backend { store, status: shared, .. }, disk) = (&*self.backend, self.space.latest());
        let (mut status, state, damage) = (self.core.status(), store.stats(), store.damage());
        // Some clients take a member id of zero for no answer.
        let hash = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, status.name.as_bytes());
        status.member_id = hash.max(1);
        status.state_flush_ms = state.snapshot_time.as_millis() as u64;
        status.state_bytes = state.disk_bytes;
        status.state_unwritten_bytes = state.snapshot_space_bytes;
        status.collection_debt_bytes = state.collection_debt_bytes;
        status.state_id = store.source();
        status.fetched_bytes = self.work.fetch.lock().received_bytes;
        status.transfer.clone_from(&self.work.fetch.lock().transfer);
        (status.damaged_files, status.missing_values) =
            (damage.damaged_files, damage.missing_values);
        (status.disk_free_bytes, status.disk_reserve_bytes) = (disk.free_bytes, disk.reserve_bytes);
        status.nospace_alarm = !disk.space.has_room_for_puts();
        status.warnings.extend(damage.warning().into_iter().chain(disk.warning()));

        let warn_at = self.work.warn_at.unwrap_or(now + FIRST_WARNING);
        self.work.warn_at = status.waiting.as_ref().map(|why| {
            if now < warn_at {
                return warn_at;
            }
            tracing::warn!("waiting: {why}");
            now + WARNING_INTERVAL
        });
        self.choose_donor_of_values(status.cluster_id);
        shared.note_standby(&self.core, &status);
        shared.publish(status);
        shared.set_stale_at(now + IDLE_TICK.max(self.config.tick()) + STATUS_DELAY_MAX);
    }

    fn choose_donor_of_values(&self, cluster_id: u64) {
        let (source, mut donor) = (self.core.proved_source(), self.repairs.0.lock());
        let wanted = source.map(|it| (self.address_of(it), cluster_id));
        if donor.as_ref().map(|it| (it.address.clone(), it.cluster_id)) != wanted {
            wanted.inspect(|(address, _)| tracing::info!("following {address}"));
            *donor = source.map(|it| self.donor(it, cluster_id));
        }
    }

    fn donor(&self, source: usize, cluster_id: u64) -> Arc<Donor> {
        Arc::new(Donor {
            handshake: self.backend.handshake.clone(),
            address: self.address_of(source),
            cluster_id,
            runtime: self.background.clone(),
            idle: Mutex::default(),
        })
    }

    fn handle_news(&mut self, news: News) {
        let input = match news {
            News::Input(input) => input,
            News::Errand(errand) => return self.obey(*errand),
            News::Fetched(outcome) => {
                self.work.fetch.lock().transfer = None;
                Input::Fetched(outcome.map(|staged| {
                    let found = (staged.progress().position, staged.evidence().clone().into());
                    self.work.fetched = Some(staged);
                    found
                }))
            }
        };
        self.core.handle(input);
    }

    fn obey(&mut self, errand: Errand) {
        let (order, answer) = match errand {
            Errand::Duties(order, answer) => return drop(answer.send(self.core.duties(&order))),
            Errand::Obey(order, answer) => (order, answer),
        };
        let own = Candidate {
            disk: self.core.candidacy().disk(),
            name: self.backend.handshake.name.clone(),
            peer_address: self.config.initial_cluster[0].peer_address.to_string(),
            client_address: self.config.advertise_client.to_string(),
        };
        let report = self.core.obey(order, own, self.backend.store.progress().hash, time_of_day());
        let (candidacy, membership) = (self.core.candidacy().clone(), self.core.membership());
        let members =
            membership.members.iter().filter(|_| membership.member(candidacy.disk()).is_none());
        let old_members = members.map(|it| it.peer_address.clone()).collect();
        drop(answer.send((report, Record { candidacy, old_members, is_damaged: false })));
    }

    /// Any order saves it.
    fn save_candidacy(&self) {
        let (desk, news) = (self.desk.clone(), self.news.clone());
        self.background.spawn(async move {
            while let Err(why) = desk.pass_on(Order::Look, Findings::default()).await {
                tracing::warn!("this standby cannot take its seat yet: {why}");
                tokio::time::sleep(FIRST_WARNING).await;
            }
            drop(news.send(News::Input(Input::CandidacySaved)));
        });
    }

    /// An address that a promotion has added is dialled, and fails, if it is malformed.
    fn address_of(&self, source: usize) -> Address {
        let text = self.core.source_address(source);
        text.parse().unwrap_or_else(|_| Address { host: text.to_owned(), port: 0 })
    }

    fn handle(&mut self, event: Event, now: Instant) -> Flow {
        match event {
            Event::Call(call) => self.core.handle(Input::Call(call)),
            Event::Log(Notice::Failed(error)) => return self.handle_failure(error.into()),
            Event::Log(notice) => self.core.handle(Input::Log(notice)),
            Event::State(report) => return self.handle_report(report),
            Event::Reader(ReaderEvent::Served(answers)) => {
                for (origin, answer) in answers {
                    self.core.handle(Input::Served(origin, answer));
                }
            }
            // Whoever needs those entries is told so when it reads them.
            Event::LogCorrupted(_) => drop(self.metrics.corruptions.inc()),
            Event::SyncWanted => self.core.handle(Input::SnapshotBlocked),
            Event::Space(SpaceEvent::RoomFound) => {
                tracing::warn!("there is room again; reopening the log and the state");
                return Break(Ok(Exit::Restart));
            }
            Event::StepDown { may_finish_calls, .. } => {
                self.work.may_finish_calls = Some(may_finish_calls);
                self.work.stop_by = Some(now + STOP_TIME_MAX);
            }
            Event::Stop => self.work.is_stop_due = true,
            _ => {}
        }
        Continue(())
    }

    fn handle_report(&mut self, report: Report) -> Flow {
        let input = match report {
            Report::Applied(progress, policy) => {
                self.applied.send_replace(progress.position.index.0);
                Input::Applied(progress.position.index, policy)
            }
            Report::Membership(entry) => match tidemark_replica::Membership::decode(&entry.payload)
            {
                Ok(membership) => Input::Membership(membership.into()),
                Err(error) => return Break(Err(tidemark_replica::BootError::from(error).into())),
            },
            Report::SnapshotSaved(position) => Input::SnapshotSaved(position.index),
            Report::Blocked { .. } => Input::CannotApply,
            Report::Installed { position, membership } => {
                if let Some(entry) = membership {
                    self.handle_report(Report::Membership(entry))?;
                }
                Input::Installed(Some(position))
            }
            Report::NotInstalled => Input::Installed(None),
            Report::Damaged(error) => {
                tracing::error!("{error}");
                self.metrics.corruptions.inc();
                Input::CannotApply
            }
            Report::Failed(error) => return self.handle_failure(error.into()),
            _ => return Continue(()),
        };
        self.core.handle(input);
        Continue(())
    }

    /// Ends the node, unless it only lacks disk space or file descriptors. It then restarts once it has them.
    fn handle_failure(&self, error: NodeError) -> Flow {
        if !error.is_shortage() {
            return Break(Err(error));
        }
        if !self.space.is_exhausted() {
            tracing::error!("{error}. This node will resume by itself once there is room");
            self.space.note_exhausted();
        }
        Continue(())
    }

    fn perform(&mut self, output: Output) -> Flow {
        match output {
            Output::Dial { link, source } => self.dial(link, source),
            Output::Send(link, message) => {
                self.work.links.get(&link).inspect(|it| drop(it.0.send(frame_of(message))));
            }
            Output::HangUp(link) => drop(self.work.links.remove(&link).inspect(|it| it.1.abort())),
            Output::Log(op) => {
                if let Err(error) = self.log.submit(self.applier.limit_trim(op)) {
                    return self.handle_failure(error.into());
                }
            }
            Output::Apply { through, entries } => self.applier.apply(through, entries),
            Output::Fetch { source, cluster_id, at_least } => {
                self.fetch(source, cluster_id, at_least);
            }
            Output::Install { position, hash } => self.install(position, hash),
            Output::Discard => self.work.fetched = None,
            Output::Read(read) => self.readers.serve(read),
            Output::Snapshot => self.applier.snapshot(),
            Output::SaveCandidacy => self.save_candidacy(),
            Output::TakeSeat(meta) => {
                self.seat.set(meta).expect("a process takes one seat");
                return Break(Ok(Exit::Restart));
            }
        }
        Continue(())
    }

    fn dial(&mut self, link: LinkId, source: usize) {
        let (handshake, address) = (self.backend.handshake.clone(), self.address_of(source));
        let (news, (outgoing, frames)) = (self.news.clone(), mpsc::unbounded_channel());
        let task = tokio::spawn(async move {
            let tell = |input| drop(news.send(News::Input(input)));
            let carried = async {
                let (connection, standing) =
                    StandbyLink::dial(&handshake, &address, Purpose::Standby).await?;
                tell(Input::Message(link, Signal::Standing(standing).into()));
                let pass_on = |message| {
                    tell(Input::Message(link, message));
                    Ok(())
                };
                connection.carry(frames, pass_on, || tell(Input::Arriving(link))).await
            };
            if let Err(error) = carried.await {
                if let Some(why) = refusal_in(&error) {
                    return tell(Input::Message(link, Signal::Refused(why).into()));
                }
                let has_hung_up = error.kind() == std::io::ErrorKind::UnexpectedEof;
                let why = if has_hung_up { "it has hung up".to_owned() } else { error.to_string() };
                tell(Input::LinkLost(link, why));
            }
        });
        self.work.links.insert(link, (outgoing, task));
    }

    fn fetch(&self, source: usize, cluster_id: u64, at_least: Index) {
        let Backend { store, scheduler, .. } = &*self.backend;
        let (donor, progress) = (self.donor(source, cluster_id), self.work.fetch.clone());
        tracing::info!(
            "fetching the state from {}, as of index {at_least} or later",
            donor.address
        );
        let (fetch, store) =
            (Fetch { donor, scheduler: scheduler.clone(), progress }, store.clone());
        let reserve_bytes = self.space.latest().fetch_reserve_bytes();
        let plan =
            FetchPlan { at_least, history: cluster_id, reserve_bytes, ..FetchPlan::default() };
        let news = self.news.clone();
        self.background.spawn(async move {
            let (began, fetched) =
                (Instant::now(), blocking::run(move || store.fetch(&fetch, plan)));
            let fetched = fetched.await.map_err(|it| it.to_string());
            let fetched = fetched.and_then(|it| it.map_err(|it| it.to_string()));
            if let Err(why) = &fetched {
                tracing::warn!("cannot fetch the state: {why}");
                // Each try costs the source a snapshot.
                tokio::time::sleep(began.elapsed().clamp(IDLE_TICK, WARNING_INTERVAL)).await;
            }
            drop(news.send(News::Fetched(fetched)));
        });
    }

    /// The hash is saved afterwards, since until then it is not that of the state's last entry.
    fn install(&mut self, position: Position, hash: Option<u64>) {
        self.applier.install(self.work.fetched.take().expect("a state has been fetched"));
        self.change_record(position.index, move |it| it.anchor = hash.map(|it| (position, it)));
    }

    /// The cluster changes with a fetch or a promotion. A standby that then lost its state would halt for its own cluster.
    fn record_cluster(&mut self) {
        let follows = self.core.membership().cluster_id();
        if follows.is_some() && std::mem::replace(&mut self.work.follows, follows) != follows {
            self.change_record(Index(0), move |it| it.follows = follows);
        }
    }

    /// Changes the file `STANDBY`, once the state has applied `index`.
    fn change_record(
        &self,
        index: Index,
        change: impl FnOnce(&mut StandbyRecord) + Send + 'static,
    ) {
        let (data_dir, mut applied) = (self.config.data_dir.clone(), self.applied.subscribe());
        self.background.spawn(async move {
            if applied.wait_for(|it| *it >= index.0).await.is_ok()
                && let Ok(Err(error)) =
                    blocking::run(move || StandbyRecord::change(&data_dir, change)).await
            {
                tracing::warn!("cannot save the file STANDBY: {error}");
            }
        });
    }
}
