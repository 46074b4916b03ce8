//! Runs a node from start to stop, on the thread of the caller.

use std::io;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::api::probes::Probes;
use crate::config::Config;
use crate::error::{Exit, NodeError};
use crate::node::Node;
use crate::node_dirs::NodeDirs;
use crate::workers::space::Ballast;
use crate::{blocking, standby};

/// The pause before a start that failed for lack of space is tried again, once no ballast is left.
const START_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How soon a node notices that a volume has been mounted over its directory.
const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs a node until SIGTERM or SIGINT. SIGHUP makes it read its certificates again.
///
/// The calling thread becomes the *background runtime*, which handles signals, state transfers and
/// other work that is never urgent. It also runs the process's own `background_tasks`.
pub fn run(
    config: &Config,
    probes: Probes,
    background_tasks: impl Future<Output = ()> + Send + 'static,
) -> Result<Exit, NodeError> {
    let background =
        Builder::new_current_thread().enable_all().thread_name("background").build()?;
    let _entered = background.enter();
    background.spawn(background_tasks);
    // A thread that is never joined may use its paths until the process ends.
    let config: &Config = Box::leak(Box::new(config.anchored()));
    let mut stop_signals = StopSignals::install(config.dirs())?;
    let hangup = signal(SignalKind::hangup())?;

    let outcome = match start_when_there_is_space(config, probes, &background, &mut stop_signals) {
        Ok(Some(node)) => node.run_until(stop_signals.recv(), hangup, background),
        not_started => not_started.map(|_| Exit::Stopped),
    };
    if let Some(lapse) = outcome.as_ref().err().filter(|it| it.is_lapse()) {
        tracing::warn!("{lapse}; starting again, as after a reboot");
        return Ok(Exit::Restart);
    }
    let Some(name) = stop_signals.replaced_dir else { return outcome };
    if let Err(error) = outcome {
        tracing::error!("{error}");
    }
    tracing::warn!(
        "{} was mounted, unmounted or replaced while this node ran, so it starts again on what is there now",
        name.display()
    );
    Ok(Exit::Restart)
}

/// Starts the node, and keeps trying for as long as it lacks disk space or file descriptors.
/// Returns `None` if the process is told to stop in the meantime.
fn start_when_there_is_space(
    config: &Config,
    probes: Probes,
    background: &Runtime,
    stop_signals: &mut StopSignals,
) -> Result<Option<Node>, NodeError> {
    let probes = Arc::new(probes);
    let config = &crate::promotion::role::settle(config)?;
    let start = if config.standby_of.is_empty() { Node::start } else { standby::start };
    if !config.standby_of.is_empty() {
        let config = config.clone();
        let restore = blocking::run(move || standby::restore_if_new(&config));
        match background.block_on(select(pin!(restore), pin!(stop_signals.recv()))) {
            Either::Left((restored, _)) => restored??,
            Either::Right(_) => return Ok(None),
        }
    }
    loop {
        let error = match start(config, background.handle(), probes.clone()) {
            Err(error) if error.is_shortage() => error,
            started => return started.map(Some),
        };
        if Ballast::in_dir(&config.data_dir).release_half() {
            continue;
        }
        tracing::error!("{error}. This node will start once there is room");
        let stop = tokio::time::timeout(START_RETRY_PAUSE, stop_signals.recv());
        if background.block_on(stop).is_ok() {
            return Ok(None);
        }
    }
}

/// What stops a node: one of two signals, or another directory in the place of its own.
struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
    dirs: NodeDirs,
    replaced_dir: Option<PathBuf>,
}

impl StopSignals {
    fn install(dirs: NodeDirs) -> io::Result<Self> {
        let terminate = signal(SignalKind::terminate())?;
        let interrupt = signal(SignalKind::interrupt())?;
        Ok(Self { terminate, interrupt, dirs, replaced_dir: None })
    }

    async fn recv(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
            name = replacement_of(&self.dirs) => self.replaced_dir = Some(name),
        }
    }
}

async fn replacement_of(dirs: &NodeDirs) -> PathBuf {
    loop {
        let dirs = dirs.clone();
        if let Ok(Some(name)) = blocking::run(move || dirs.replaced().map(PathBuf::from)).await {
            return name;
        }
        tokio::time::sleep(DIRECTORY_CHECK_INTERVAL).await;
    }
}
