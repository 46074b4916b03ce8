//! Connects the parts of a node to each other, starts their threads, and stops them in order.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tidemark_core::watchdog::Watchdog;
use tidemark_scheduler::Scheduler;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::Signal;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use crate::api::backend::Backend;
use crate::api::backend::logged_policy::LoggedPolicy;
use crate::api::backend::snapshots::Snapshots;
use crate::api::backend::users::UsersMark;
use crate::api::placement::{Answers, ClientThreads};
use crate::api::probes::Probes;
use crate::api::{ApiServer, ClientListener};
use crate::archiving::{ArchiveSources, Archiving};
use crate::config::{Config, Port};
use crate::directory_lock::DirectoryLock;
use crate::driver::{Driver, StopProgress};
use crate::error::{Exit, NodeError};
use crate::event::{Event, Inbox};
use crate::feed::Feeds;
use crate::formats::{self, Entries};
use crate::machine_record::{Recollection, Recorder};
use crate::net::listen::{listen_on, warn_if_out_of_reach};
use crate::net::tls::{self, PeerTls, Reloader};
use crate::observe::metrics::Metrics;
use crate::observe::reporter::{StatusReporter, StatusSources};
use crate::observe::set_aside::SetAside;
use crate::observe::shared_status::SharedStatus;
use crate::observe::stage_timer::StageTimer;
use crate::observe::write_trace::WriteTrace;
use crate::open::open;
use crate::outside_commits::ArchiveLook;
use crate::peer::catch_up::CatchUp;
use crate::peer::{Handshake, Links, PeerListener, Receiver, RosterPublisher};
use crate::polling::Polling;
use crate::promotion::desk::Desk;
use crate::promotion::herald;
use crate::promotion::record::Record;
use crate::runtime_thread::RuntimeThread;
use crate::storage::Storage;
use crate::trail::TrailKeeper;
use crate::workers::headroom::Headroom;
use crate::workers::readers::Readers;
use crate::workers::scheduling::Scheduling;
use crate::workers::space::SpaceMonitor;

/// A node that has started and is serving.
pub(crate) struct Node {
    pub api_server: ApiServer,
    pub peer_listener: RuntimeThread,
    pub feeds: Feeds,
    pub reloader: Reloader,
    pub inbox: Inbox,
    pub driver: JoinHandle<Result<Exit, NodeError>>,
    /// The client threads and the driver's thread, which serve the clients' connections.
    pub serving_threads: (ClientThreads, RuntimeThread),
    pub archiving: Archiving,
    pub storage: Storage,
    pub election_timeout: Duration,
    /// What to do once the log and the state are closed, and while the directory is still locked.
    pub after_close: Box<dyn FnOnce()>,
    pub _lock: DirectoryLock,
}

impl Node {
    /// Opens the data directory, and starts to serve other members and then clients.
    #[expect(clippy::too_many_lines, reason = "it names each part of a node once, in order")]
    pub fn start(
        config: &Config,
        background: &Handle,
        probes: Arc<Probes>,
    ) -> Result<Self, NodeError> {
        let scheduler = Scheduler::new(config.background_bytes_per_second);
        let archive_writer = Archiving::open(config, &scheduler)?;
        let (peer_socket, tls, lock) = claim_ports_and_directory(config)?;

        let (inbox, events) = Inbox::new();
        let (watchdog, status) = (Watchdog::default(), Arc::new(SharedStatus::default()));
        let recollection = Recollection::read(config);
        let open = |guard: &_| open(config, guard, &inbox, &scheduler, recollection.as_ref());
        let (storage, store, core) = Storage::open(config, &inbox, &scheduler, &watchdog, open)?;
        let (replica, Storage { log, applier, barrier, .. }) = (core.replica(), &storage);
        let space = SpaceMonitor::start(config, log, &store, inbox.mailbox(Event::Space))?;
        let metrics = new_metrics(config, &storage);

        let (applied, applied_watch) = watch::channel(replica.applied().0);
        let (watch_limit, watched_limit) = watch::channel(replica.watch_limit());
        let roster = RosterPublisher::new(replica, &store.policy());
        let handshake = Handshake::new(config, replica.identity(), tls.clone(), roster.subscribe());
        let archive_sources = ArchiveSources {
            status: status.clone(),
            watch_limit: watched_limit.clone(),
            log: log.reader(),
            store: Arc::downgrade(&store),
            scheduler: scheduler.clone(),
        };
        let backend = Backend {
            snapshots: Snapshots::new(config, archive_sources.clone()),
            calls: inbox.mailbox(Event::Call),
            status: status.clone(),
            applied: applied_watch,
            watch_limit: watched_limit,
            log: log.reader(),
            handshake: handshake.clone(),
            store: store.clone(),
            scheduler: scheduler.clone(),
            logged_policy: LoggedPolicy::default(),
            users_mark: UsersMark::read(&config.data_dir)?,
            promotion: start_heralds(config, (&handshake, &status), &inbox, background)?,
        };
        let (files, results) = ((&backend.log, &store), inbox.mailbox(Event::CatchUp));
        let catch_up = CatchUp::start(config, &handshake, files, &scheduler, results, background);
        replica.identity().doubt.ack_mark().inspect(|mark| catch_up.restore_tail(*mark));
        let claims = inbox.mailbox(Event::Promoted);
        let archiving = Archiving::start(config, archive_writer, archive_sources, claims)?;
        let sources = StatusSources {
            archive: archiving.report.clone(),
            store: store.clone(),
            catch_up: catch_up.clone(),
            set_aside: SetAside::watch([config.log_dir(), config.state_dir()], background),
            space: space.clone(),
        };
        let reporter = StatusReporter::new(config, sources, status.clone(), metrics.clone());
        reporter.publish(replica);

        let readers = Readers::new(
            (config.reader_threads(), Headroom::start(config, store.block_cache(), background)),
            &store,
            &inbox.mailbox(Event::Reader),
            &watchdog,
            &core.reply_memory(),
        )?;
        let links =
            Links::new(handshake, inbox.mailbox(Event::Peer), 2 * config.queue_bytes_max())?;
        // The threads that read the state are started from this one, and inherit its urgency.
        let driver_thread = RuntimeThread::start_urgent("driver")?;
        let driver_runtime = driver_thread.handle().clone();
        let (answers, placement, client_threads) =
            Answers::start(&driver_runtime, status.clone(), metrics.clone())?;
        let driver = Driver {
            core,
            answers,
            log: log.clone(),
            applier: applier.clone(),
            barrier: barrier.clone(),
            links,
            receiver: Receiver::new(driver_runtime.clone(), config.receiver_rate),
            roster,
            holds_lease: true,
            commit_file: recollection.as_ref().and_then(Recollection::commit_file),
            archive_look: ArchiveLook::new(config, inbox.mailbox(Event::ArchiveAnswered)),
            trail: TrailKeeper::new(&config.data_dir, inbox.mailbox(Event::TrailRead)),
            recorder: recollection.map(Recorder::new),
            readers,
            catch_up: catch_up.clone(),
            reporter,
            stage_timer: StageTimer::new(metrics.clone()),
            write_trace: config.trace_writes.map(WriteTrace::new),
            watchdog,
            space,
            metrics: metrics.clone(),
            applied,
            watch_limit,
            outputs: Vec::new(),
            fetched: None,
            held_ops: Vec::new(),
            scheduling: Scheduling::default(),
            lacks_room_for_log: false,
            woke_at: None,
            new_calls: std::collections::VecDeque::new(),
            polling: Polling::for_this_machine(),
            stop: StopProgress::default(),
        };

        let backend = Arc::new(backend);
        let (feeds, events_of_peers) =
            (Feeds::new(config, backend.clone()), inbox.mailbox(Event::Peer));
        let peers = PeerListener::new(&driver.receiver, events_of_peers, feeds.mailbox(), catch_up);
        let driver = driver_runtime.spawn(driver.run(events, config.tick()));
        let peer_listener = RuntimeThread::start("peer-listener")?;
        peers.start(peer_socket, peer_listener.handle())?;

        wait_briefly_until_ready(config, &status);
        let listener = ClientListener::bind(config)?;
        let reloader = Reloader::new(listener.tls(), &tls, metrics.certificates.clone());
        let api_server = ApiServer::start(config, (listener, probes), placement, backend, metrics)?;
        Ok(Self {
            api_server,
            peer_listener,
            feeds,
            reloader,
            inbox,
            driver,
            serving_threads: (client_threads, driver_thread),
            archiving,
            storage,
            election_timeout: config.election_timeout,
            after_close: Box::new(|| ()),
            _lock: lock,
        })
    }

    /// Serves until `stop` completes or the driver ends by itself, and then shuts the node down.
    ///
    /// A node that is asked to stop first transfers its leadership, then lets its clients' calls
    /// finish, then stops the driver, and closes its files last.
    pub fn run_until(
        mut self,
        stop: impl Future<Output = ()>,
        hangup: Signal,
        background: Runtime,
    ) -> Result<Exit, NodeError> {
        background.spawn(self.reloader.run(hangup));
        let (may_finish_calls, patience) = watch::channel(true);
        let awaits_calls = || patience.has_changed().is_ok() && *patience.borrow();
        let outcome = background.block_on(async {
            tokio::select! {
                outcome = &mut self.driver => return outcome,
                () = stop => {}
            }
            tracing::info!("stopping");
            self.feeds.drain().await;
            let (done, handed_over) = oneshot::channel();
            self.inbox.post(Event::StepDown { done, may_finish_calls });
            drop(tokio::time::timeout(2 * self.election_timeout, handed_over).await);
            self.api_server.drain(awaits_calls);
            self.inbox.post(Event::Stop);
            self.driver.await
        });
        drop((self.archiving, self.peer_listener, self.feeds));
        // However the driver has ended, it has failed its open calls. Their clients must hear that.
        self.api_server.drain(awaits_calls);
        drop(self.serving_threads);
        let readers = self.api_server.stop();
        background.shutdown_background();
        let panicked = |_| Err(NodeError::Refused("the driver panicked".into()));
        let exit = self.storage.close(outcome.unwrap_or_else(panicked), readers)?;
        (self.after_close)();
        Ok(exit)
    }
}

/// The ports are tried before the disk is touched, so a mistake in the flags changes nothing.
pub(crate) fn claim_ports_and_directory(
    config: &Config,
) -> Result<(std::net::TcpListener, PeerTls, DirectoryLock), NodeError> {
    drop(ClientListener::bind(config)?);
    let (peer_socket, tls) = listen_for_peers(config)?;
    let lock = DirectoryLock::take(&config.data_dir)?;
    formats::check_data_dir(&config.data_dir, Entries::Newest)?;
    Ok((peer_socket, tls, lock))
}

fn listen_for_peers(config: &Config) -> Result<(std::net::TcpListener, PeerTls), NodeError> {
    let listener = listen_on(Port::Peer, config)?;
    let tls = PeerTls::load(config)?;
    tls::warn_if_exposed("--listen-peer", listener.local_addr()?, tls.is_on());
    warn_if_out_of_reach(listener.local_addr()?, config);
    Ok((listener, tls))
}

/// A client's load balancer uses a node as soon as it can connect to it. So the client port stays
/// closed for the moment that a healthy cluster takes to bring this node in.
pub(crate) fn wait_briefly_until_ready(config: &Config, status: &SharedStatus) {
    let deadline = Instant::now() + 2 * config.election_timeout;
    while !status.is_ready() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(2));
    }
}

/// Begins what a member does because of a promotion, and returns where it takes the command's orders.
fn start_heralds(
    config: &Config,
    (handshake, status): (&Handshake, &Arc<SharedStatus>),
    inbox: &Inbox,
    background: &Handle,
) -> Result<Desk, NodeError> {
    let record = Record::read(&config.data_dir)?;
    let desk = Desk::Member(record.candidacy.begun().cloned());
    background.spawn(herald::call_old_members(record, handshake.clone(), status.clone()));
    if config.was_standby {
        background
            .spawn(herald::return_to_following(status.clone(), inbox.mailbox(|()| Event::Restart)));
    }
    Ok(desk)
}

pub(crate) fn new_metrics(config: &Config, storage: &Storage) -> Arc<Metrics> {
    let metrics = Metrics::new(Arc::downgrade(&storage.log), config.slow_request_time);
    metrics.corruptions.inc_by(storage.corruptions);
    Arc::new(metrics)
}
