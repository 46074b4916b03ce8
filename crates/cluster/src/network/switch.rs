//! A few threads that run all the relays of a network.
//!
//! A real network takes no core from the nodes, and wakes no thread. On a virtual machine a wake-up
//! costs more than relaying a message does. So each thread serves many connections, and it does not sleep
//! while a chunk is about to arrive. See journal/decisions/139-a-relay-that-does-not-sleep.md.

use std::io;
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};

use super::relay::{CHUNK_BYTES_MAX, IDLE_PERIOD, Relay};
use super::{Links, link_thread};

/// There is a thread for so many cores. A machine with fewer has one, which never spins.
const CORES_PER_THREAD: usize = 10;
const THREADS_MAX: usize = 4;
/// A thread spins if a chunk arrives within this time.
const SPIN_TIME: Duration = Duration::from_micros(250);

pub(super) struct Switch {
    /// The way to each thread, and an event descriptor that wakes it.
    threads: Vec<(Sender<Relay>, Arc<OwnedFd>)>,
    connections: AtomicUsize,
}

impl Switch {
    /// Starts the threads. They end, and close their connections, once the links are closed.
    pub(super) fn start(links: &Arc<Links>) -> io::Result<Self> {
        let spare = std::thread::available_parallelism()?.get() / CORES_PER_THREAD;
        let spin_time = if spare == 0 { Duration::ZERO } else { SPIN_TIME };
        let start = |_| {
            let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
            let ((adder, added), links, its_bell) = (channel(), links.clone(), bell.clone());
            link_thread().spawn(move || run(&links, &added, &its_bell, spin_time))?;
            Ok((adder, bell))
        };
        let threads = (0..spare.clamp(1, THREADS_MAX)).map(start).collect::<io::Result<_>>()?;
        Ok(Self { threads, connections: AtomicUsize::new(0) })
    }

    /// Takes over both directions of a connection.
    pub(super) fn add(&self, relays: [Relay; 2]) {
        let turn = self.connections.fetch_add(1, Relaxed);
        let (adder, bell) = &self.threads[turn % self.threads.len()];
        for relay in relays {
            drop(adder.send(relay));
        }
        let _ = rustix::io::write(bell, &1_u64.to_ne_bytes());
    }
}

fn run(links: &Links, added: &Receiver<Relay>, bell: &OwnedFd, spin_time: Duration) {
    // By default Linux may fire a timer 50 us late, in order to save wake-ups.
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1));
    tidemark_task::prefer_short_time_slices();
    let (mut relays, mut buffer) = (Vec::new(), vec![0; CHUNK_BYTES_MAX]);
    while !links.is_closed() {
        relays.extend(added.try_iter());
        relays.retain_mut(Relay::step);
        for ready in wait(&relays, bell, spin_time) {
            relays[ready].handle_ready(&mut buffer);
        }
    }
}

/// Waits until there may be something to do. Returns the relays whose sockets are ready.
fn wait(relays: &[Relay], bell: &OwnedFd, spin_time: Duration) -> Vec<usize> {
    let now = Instant::now();
    let (mut wake_at, mut sockets, mut owners) = (now + IDLE_PERIOD, Vec::new(), Vec::new());
    for (number, relay) in relays.iter().enumerate() {
        let (due, socket) = relay.awaited(now);
        wake_at = wake_at.min(due);
        owners.extend(socket.is_some().then_some(number));
        sockets.extend(socket);
    }
    sockets.push(PollFd::new(bell, PollFlags::IN));
    let timeout = (wake_at - now).saturating_sub(spin_time);
    let timeout = Timespec::try_from(timeout).expect("it is at most the idle period");
    if poll(&mut sockets, Some(&timeout)) == Ok(0) {
        // The kernel may have queued a thread on this core that a delivery has just woken.
        std::thread::yield_now();
    }
    let is_ready = |socket: &PollFd<'_>| !socket.revents().is_empty();
    if sockets.last().is_some_and(is_ready) {
        let _ = rustix::io::read(bell, &mut [0; 8]);
    }
    sockets.iter().zip(owners).filter(|(socket, _)| is_ready(socket)).map(|it| it.1).collect()
}
