//! A node from start to stop: its threads, and the order in which they end.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use tidemark_core::watchdog::Watchdog;
use tidemark_core::{CALL_TICKS_MAX, Core};
use tidemark_log::Log;
use tidemark_replica::Replica;
use tidemark_store::{SnapshotGuard, Store};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};

use crate::admission::Admission;
use crate::api::backend::Backend;
use crate::api::{ApiServer, Listeners};
use crate::config::Config;
use crate::driver::Driver;
use crate::error::{Exit, NodeError};
use crate::event::{Event, Inbox};
use crate::formats::{self, Entries};
use crate::net::listen::listen;
use crate::net::tls::{self, PeerTls, Reloader};
use crate::observe::metrics::Metrics;
use crate::observe::reporter::{Seen, StatusReporter};
use crate::observe::set_aside::SetAside;
use crate::observe::shared_status::SharedStatus;
use crate::observe::stage_timer::StageTimer;
use crate::open::{Opened, open};
use crate::peer::catch_up::CatchUp;
use crate::peer::transfer::{Transfer, TransferConfig};
use crate::peer::{Handshake, Links, Occupants, PeerListener, RosterPublisher};
use crate::worker::Worker;
use crate::workers::apply::Applier;
use crate::workers::readers::Readers;
use crate::workers::scrub::Scrubber;
use crate::workers::snapshot_barrier::SnapshotBarrier;
use crate::workers::space::{Ballast, SpaceMonitor};
use crate::workers::throttle::{IoThrottle, LatencyFeedback};

/// How long a stopping node waits for its disk. After that it leaves as if it had been killed.
const CLOSE_TIME_MAX: Duration = Duration::from_secs(10);

/// How soon a start that failed for lack of room is tried again, once there is no ballast left.
const START_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Runs a node until SIGTERM or SIGINT. SIGHUP makes it read its certificates again.
pub fn run(config: &Config) -> Result<Exit, NodeError> {
    let background =
        Builder::new_current_thread().enable_all().thread_name("background").build()?;
    let _entered = background.enter();
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);

    let hangup = signal(SignalKind::hangup())?;

    let node = loop {
        let error = match Node::start(config, background.handle()) {
            Err(error) if error.is_shortage() => error,
            started => break started?,
        };
        if Ballast::in_dir(&config.data_dir).release_half() {
            continue;
        }
        tracing::error!("{error}. This node will start once there is room");
        let is_told_to_stop = background.block_on(async {
            tokio::select! {
                () = tokio::time::sleep(START_RETRY_PAUSE) => false,
                _ = terminate.recv() => true,
                _ = interrupt.recv() => true,
            }
        });
        if is_told_to_stop {
            return Ok(Exit::Stopped);
        }
    };
    let Node { api_server, peer_listener, reloader, inbox, mut ended, disks } = node;
    background.spawn(reloader.run(hangup));
    let outcome = background.block_on(async {
        tokio::select! {
            outcome = &mut ended => return outcome,
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
        let (done, handed_over) = oneshot::channel();
        inbox.post(Event::HandOver(done));
        drop(tokio::time::timeout(2 * config.election_timeout, handed_over).await);
        api_server.stop();
        inbox.post(Event::Stop);
        ended.await
    });
    drop(peer_listener);
    background.shutdown_background();

    // After a failure too: only closing shuts the barrier, at which the state's last flush would wait.
    let outcome = outcome.unwrap_or_else(|_| Err(NodeError::Refused("the driver panicked".into())));
    let flush_state = matches!(outcome, Ok(Exit::Stopped));
    let (closed, is_closed) = std::sync::mpsc::channel();
    thread::spawn(move || closed.send(disks.close(flush_state)));
    let closed = is_closed.recv_timeout(CLOSE_TIME_MAX);
    match (outcome?, closed) {
        // The next start recovers from this as from a crash.
        (exit, Ok(Err(error))) if error.is_shortage() => Ok(exit),
        (exit, Ok(closed)) => closed.map(|()| exit),
        // A slow disk is no reason to stay down.
        (Exit::Restart, Err(_)) => Ok(Exit::Restart),
        (Exit::Stopped, Err(_)) => Err(NodeError::Refused(
            "the disk does not answer; stopping without a last flush".into(),
        )),
    }
}

struct Node {
    api_server: ApiServer,
    peer_listener: Worker,
    reloader: Reloader,
    inbox: Inbox,
    ended: oneshot::Receiver<Result<Exit, NodeError>>,
    disks: Disks,
}

struct Disks {
    log: Arc<Log>,
    applier: Arc<Applier>,
    barrier: Arc<SnapshotBarrier>,
    scrubber: Option<Scrubber>,
}

impl Disks {
    /// Recovers the log and the state, and starts the threads that apply and scrub.
    fn open(
        config: &Config,
        inbox: &Inbox,
        throttle: &Arc<IoThrottle>,
        watchdog: &Watchdog,
    ) -> Result<(Self, Arc<Store>, Replica), NodeError> {
        let barrier = Arc::new(SnapshotBarrier::new(inbox.mailbox(|()| Event::SyncWanted)));
        let flush_gate = barrier.clone();
        let flush_gate: SnapshotGuard = Arc::new(move |index| flush_gate.pass(index));
        let Opened { log, store, replica } = open(config, &flush_gate, inbox.clone())?;

        let reports = inbox.clone();
        let report = move |report| reports.post(Event::State(report));
        let applier = Applier::start(
            store.clone(),
            &log.reader(),
            throttle.clone(),
            config.for_applier(),
            watchdog,
            report,
        )?;
        let rot = inbox.clone();
        let rot = move |through| rot.post(Event::LogCorrupted(through));
        let scrub =
            |scrub| Scrubber::start(store.clone(), log.reader(), throttle.clone(), scrub, rot);
        let scrubber = config.for_scrub().map(scrub).transpose()?;
        let disks = Self { log: Arc::new(log), applier: Arc::new(applier), barrier, scrubber };
        Ok((disks, store, replica))
    }

    /// The log first, so that all that the state has applied is durable when it is flushed.
    fn close(self, flush_state: bool) -> Result<(), NodeError> {
        drop(self.scrubber);
        let reader = self.log.reader();
        let closed = Arc::into_inner(self.log).map_or(Ok(()), Log::close);
        if closed.is_ok() && flush_state {
            self.barrier.open_through(reader.terms().last().index);
        }
        self.barrier.shut();
        drop(self.applier);
        Ok(closed?)
    }
}

impl Node {
    fn start(config: &Config, background: &Handle) -> Result<Self, NodeError> {
        // Before the disk is touched, so that a mistake in the flags changes nothing.
        drop(Listeners::bind(config)?);
        let (peers, tls) = listen_for_peers(config)?;
        formats::check_data_dir(&config.data_dir, Entries::Newest)?;

        let ((inbox, events), throttle) = (Inbox::new(), Arc::new(config.throttle()));
        let watchdog = Watchdog::default();
        let (disks, store, replica) = Disks::open(config, &inbox, &throttle, &watchdog)?;
        let Disks { log, applier, barrier, .. } = &disks;
        let space = SpaceMonitor::start(config, log, &store, inbox.mailbox(|()| Event::RoomFound))?;
        let metrics = Arc::new(Metrics::new(Arc::downgrade(log)));
        let transfer =
            Arc::new(Transfer::new(store.clone(), throttle.clone(), TransferConfig::default()));
        let expiring = transfer.clone();
        background.spawn(async move { expiring.expire().await });

        let (applied, applied_watch) = watch::channel(replica.applied().0);
        let (watch_limit, watched_limit) = watch::channel(replica.watch_limit());
        let status = Arc::new(SharedStatus::default());
        let backend = Backend {
            calls: inbox.mailbox(|(caller, job)| Event::Call(caller, job)),
            admission: Admission::new(4 * config.queue_bytes_max()),
            call_time_max: config.tick() * CALL_TICKS_MAX as u32,
            status: status.clone(),
            applied: applied_watch,
            watch_limit: watched_limit,
            log: log.reader(),
            store: store.clone(),
            throttle: throttle.clone(),
        };
        let roster = RosterPublisher::new(&replica);
        let handshake = Handshake {
            name: replica.identity().name.clone(),
            disk: replica.identity().disk,
            occupants: Occupants::new(),
            tls: tls.clone(),
            roster: roster.subscribe(),
            patience: (4 * config.election_timeout).max(Duration::from_secs(1)),
        };
        let catch_up = CatchUp {
            runtime: background.clone(),
            events: inbox.mailbox(Event::CatchUp),
            handshake: handshake.clone(),
            log: log.reader(),
            throttle: throttle.clone(),
            transfer: transfer.clone(),
        };
        let reporter = StatusReporter {
            name: config.name.clone(),
            tier: config.durability,
            status: status.clone(),
            store: store.clone(),
            transfer,
            metrics: metrics.clone(),
            set_aside: SetAside::watch(config, background),
            space: space.clone(),
            seen: Seen::default(),
        };
        reporter.publish(&replica);

        let sender = (config.threads(2) > 1).then(|| Worker::start("sender".into())).transpose()?;
        let core = Core::new(replica, config.for_core(), fastrand::u64(..), None);
        let readers = Readers::new(
            config.reader_threads(),
            &store,
            &inbox.mailbox(Event::Reader),
            &watchdog,
            &core.reply_memory(),
        );
        let driver = Driver {
            core,
            log: log.clone(),
            applier: applier.clone(),
            barrier: barrier.clone(),
            links: Links::new(
                handshake,
                inbox.mailbox(Event::Peer),
                2 * config.queue_bytes_max(),
                sender,
            ),
            roster,
            readers,
            catch_up: catch_up.clone(),
            reporter,
            stage_timer: StageTimer::new(metrics.clone()),
            throttle_feedback: LatencyFeedback::new(throttle),
            watchdog,
            space,
            metrics: metrics.clone(),
            applied,
            watch_limit,
            outputs: Vec::new(),
            retiring: None,
        };

        let (driver, ended) = spawn_driver(driver.run(events, config.tick()))?;
        let peer_listener =
            accept_peers(peers, PeerListener::new(driver, inbox.mailbox(Event::Peer), catch_up))?;

        wait_to_be_found(config, &status);
        let listeners = Listeners::bind(config)?;
        let reloader = Reloader::new(listeners.tls(), &tls, metrics.certificates.clone());
        let api_server = ApiServer::start(config, listeners, Arc::new(backend), metrics)?;
        Ok(Self { api_server, peer_listener, reloader, inbox, ended, disks })
    }
}

fn listen_for_peers(config: &Config) -> Result<(std::net::TcpListener, PeerTls), NodeError> {
    let listener = listen("--listen-peer", &config.listen_peer)?;
    let tls = PeerTls::load(config)?;
    tls::warn_if_exposed("--listen-peer", listener.local_addr()?, tls.is_on());
    Ok((listener, tls))
}

/// Starts the thread that accepts the connections of peers.
fn accept_peers(socket: std::net::TcpListener, listener: PeerListener) -> io::Result<Worker> {
    let worker = Worker::start("peer-listener".into())?;
    let _entered = worker.handle.enter();
    tokio::spawn(listener.run(TcpListener::from_std(socket)?));
    Ok(worker)
}

/// A client's balancer uses a node as soon as it can connect. So it cannot, for the moment that a
/// healthy cluster takes to find this node.
fn wait_to_be_found(config: &Config, status: &SharedStatus) {
    let patience = Instant::now() + 2 * config.election_timeout;
    while !status.is_ready() && Instant::now() < patience {
        thread::sleep(Duration::from_millis(2));
    }
}

/// Starts the driver's thread, whose runtime also serves the sockets to the other members.
fn spawn_driver(
    drive: impl Future<Output = Result<Exit, NodeError>> + Send + 'static,
) -> io::Result<(Handle, oneshot::Receiver<Result<Exit, NodeError>>)> {
    let runtime = Builder::new_current_thread().enable_all().thread_name("resolve").build()?;
    let handle = runtime.handle().clone();
    let (end, ended) = oneshot::channel();
    thread::Builder::new().name("driver".into()).spawn(move || {
        // As a task, so that a wake-up from a socket on this thread costs no system call.
        let outcome = runtime.block_on(runtime.spawn(drive));
        runtime.shutdown_background();
        drop(outcome.map(|outcome| end.send(outcome)));
    })?;
    Ok((handle, ended))
}
