//! Writes a server's messages to standard error on a thread of their own.
//!
//! A full pipe or a hung journal must neither stall consensus, nor keep alive a process that has to end. So
//! once [`start`] has been called, no function here waits for standard error for longer than [`WAIT_MAX`].

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;

use crate::BackgroundTask;

/// How long [`say`] and [`flush`] wait for standard error.
pub const WAIT_MAX: Duration = Duration::from_secs(5);
/// A [`Queue`] drops its messages while this many are waiting.
const QUEUED_MAX: usize = 2048;

/// Some text, and whoever waits until it has been written.
type Message = (Vec<u8>, Option<mpsc::Sender<()>>);

static WRITER: OnceLock<BackgroundTask<Message>> = OnceLock::new();
static QUEUED: AtomicUsize = AtomicUsize::new(0);

/// Starts the thread, which lasts as long as the process. The reports of panics go through it too.
pub fn start() -> io::Result<()> {
    let writer = BackgroundTask::<Message>::spawn("messages", |messages| {
        while let Ok((text, _waiter)) = messages.recv() {
            let _ = io::stderr().write_all(&text);
            QUEUED.fetch_sub(1, Relaxed);
        }
    })?;
    WRITER.get_or_init(|| writer);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        say(&format!("thread '{}' {panic}\n{backtrace}", thread.name().unwrap_or("<unnamed>")));
    }));
    Ok(())
}

/// Writes a line that is too important to drop, after all that is queued, and waits for that.
pub fn say(line: &str) {
    write_and_wait(format!("{}\n", tidemark_disk::with_names(line)).into_bytes());
}

/// Waits until all that is queued has been written.
pub fn flush() {
    write_and_wait(Vec::new());
}

fn write_and_wait(text: Vec<u8>) {
    let (waiter, written) = mpsc::channel();
    send((text, Some(waiter)));
    let _ = written.recv_timeout(WAIT_MAX);
}

fn send(message: Message) {
    match WRITER.get() {
        Some(writer) => {
            QUEUED.fetch_add(1, Relaxed);
            writer.send(message);
        }
        None => drop(io::stderr().write_all(&message.0)),
    }
}

/// Queues each write as one message, or drops it if the thread has fallen behind.
pub struct Queue;

impl Write for Queue {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        if QUEUED.load(Relaxed) < QUEUED_MAX {
            send((text.to_vec(), None));
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
