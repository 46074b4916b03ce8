//! Connects the parts of a standby to each other, and starts their threads. It stops as a member does.

use std::sync::{Arc, OnceLock};

use tidemark_core::watchdog::Watchdog;
use tidemark_log::Meta;
use tidemark_scheduler::Scheduler;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use super::driver::{Driver, News, Work};
use super::fetch::Repairs;
use super::open::open;
use crate::api::backend::Backend;
use crate::api::backend::logged_policy::LoggedPolicy;
use crate::api::backend::snapshots::Snapshots;
use crate::api::backend::users::UsersMark;
use crate::api::placement::Answers;
use crate::api::probes::Probes;
use crate::api::{ApiServer, ClientListener};
use crate::archiving::{ArchiveSources, Archiving};
use crate::config::Config;
use crate::error::NodeError;
use crate::event::{Event, Inbox};
use crate::feed::Feeds;
use crate::mailbox::Mailbox;
use crate::net::connection_pool::ConnectionPool;
use crate::net::listen::accept;
use crate::net::tls::Reloader;
use crate::node::{self, Node};
use crate::observe::shared_status::SharedStatus;
use crate::peer::{Handshake, Purpose, StandbyCaller};
use crate::promotion::desk::{Desk, StandbyDesk};
use crate::promotion::record::Record;
use crate::promotion::role;
use crate::runtime_thread::RuntimeThread;
use crate::storage::Storage;
use crate::workers::headroom::Headroom;
use crate::workers::readers::Readers;
use crate::workers::space::SpaceMonitor;

/// So many connections to the peer port may have sent nothing yet.
const SILENT_MAX: usize = 256;

/// Opens the data directory, and starts to follow a source and to serve.
pub(crate) fn start(
    config: &Config,
    background: &Handle,
    probes: Arc<Probes>,
) -> Result<Node, NodeError> {
    let scheduler = Scheduler::new(config.background_bytes_per_second);
    let (peer_socket, tls, lock) = node::claim_ports_and_directory(config)?;
    let ((inbox, events), (news, arrivals)) = (Inbox::new(), mpsc::unbounded_channel());
    let (watchdog, status) = (Watchdog::default(), Arc::new(SharedStatus::default()));
    let open = |guard: &_| open(config, guard, &inbox, &scheduler);
    let (storage, store, mut core) = Storage::open(config, &inbox, &scheduler, &watchdog, open)?;
    let (record, errands) = (Record::read(&config.data_dir)?, news.clone());
    core.resume_candidacy(record.candidacy.clone());
    let errands = Mailbox::new(move |it| drop(errands.send(News::Errand(Box::new(it)))));
    let archive = Archiving::open(config, &scheduler)?.map(|it| it.archive().clone());
    let (desk, seat) =
        (Arc::new(StandbyDesk::new(config, record, errands, archive)), Arc::default());
    let Storage { log, applier, barrier, .. } = &storage;
    let space = SpaceMonitor::start(config, log, &store, inbox.mailbox(Event::Space))?;
    let (metrics, repairs) = (node::new_metrics(config, &storage), Arc::<Repairs>::default());
    store.repair_from(repairs.clone());

    let (applied, applied_watch) = watch::channel(store.progress().position.index.0);
    let (watch_limit, watched_limit) = watch::channel(core.watch_limit());
    let handshake = Handshake::of_standby(config, tls.clone());
    let sources = ArchiveSources {
        status: status.clone(),
        watch_limit: watched_limit.clone(),
        log: log.reader(),
        store: Arc::downgrade(&store),
        scheduler: scheduler.clone(),
    };
    let backend = Arc::new(Backend {
        snapshots: Snapshots::new(config, sources),
        calls: inbox.mailbox(Event::Call),
        status: status.clone(),
        applied: applied_watch,
        watch_limit: watched_limit,
        log: log.reader(),
        handshake: handshake.clone(),
        store: store.clone(),
        scheduler,
        logged_policy: LoggedPolicy::default(),
        users_mark: UsersMark::read(&config.data_dir)?,
        promotion: Desk::Standby(desk.clone()),
    });
    let readers = Readers::new(
        (config.reader_threads(), Headroom::start(config, store.block_cache(), background)),
        &store,
        &inbox.mailbox(Event::Reader),
        &watchdog,
        &core.reply_memory(),
    )?;
    let driver_thread = RuntimeThread::start_urgent("driver")?;
    let (answers, placement, client_threads) =
        Answers::start(driver_thread.handle(), status.clone(), metrics.clone())?;
    let driver = Driver {
        config: config.clone(),
        core,
        backend: backend.clone(),
        answers,
        log: log.clone(),
        applier: applier.clone(),
        barrier: barrier.clone(),
        readers,
        watchdog,
        space,
        metrics: metrics.clone(),
        applied,
        watch_limit,
        background: background.clone(),
        news,
        repairs,
        desk,
        seat: Arc::clone(&seat),
        work: Work::default(),
    };
    let driver = driver_thread.handle().spawn(driver.run(events, arrivals));
    let feeds = Feeds::new(config, backend.clone());
    let (peer_listener, standbys) = (RuntimeThread::start("peer-listener")?, feeds.mailbox());
    peer_listener.serve(peer_socket, |listener| listen(listener, handshake, standbys))?;

    node::wait_briefly_until_ready(config, &status);
    let listener = ClientListener::bind(config)?;
    let reloader = Reloader::new(listener.tls(), &tls, metrics.certificates.clone());
    let api_server = ApiServer::start(config, (listener, probes), placement, backend, metrics)?;
    Ok(Node {
        api_server,
        peer_listener,
        feeds,
        reloader,
        inbox,
        driver,
        serving_threads: (client_threads, driver_thread),
        archiving: Archiving::default(),
        storage,
        election_timeout: config.election_timeout,
        after_close: take_seat_if_due(config.clone(), seat),
        _lock: lock,
    })
}

/// If that fails, the node starts as a standby again, and tries once more.
fn take_seat_if_due(config: Config, seat: Arc<OnceLock<Meta>>) -> Box<dyn FnOnce()> {
    Box::new(move || {
        if let Some(Err(why)) = seat.get().map(|it| role::take_seat(&config, it.clone())) {
            tracing::warn!("this standby cannot take its seat yet: {why}");
        }
    })
}

/// A standby's peer port is only for other standbys.
async fn listen(listener: TcpListener, handshake: Handshake, standbys: Mailbox<StandbyCaller>) {
    let silent = Arc::new(ConnectionPool::small(SILENT_MAX));
    loop {
        let (mut socket, from) = accept(&listener).await;
        let (silent, handshake, standbys) = (silent.clone(), handshake.clone(), standbys.clone());
        tokio::spawn(async move {
            let purpose = silent.hold(from.ip(), handshake.read_purpose(&mut socket)).await;
            if let Ok(purpose @ (Purpose::Standby | Purpose::StandbyState)) = purpose
                && let Ok(socket) = socket.into_std()
            {
                standbys.post((socket, from, purpose));
            }
        });
    }
}
