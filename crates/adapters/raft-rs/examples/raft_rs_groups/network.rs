//! Carries the messages of all groups over one Unix socket to each peer. Raft repeats whatever is dropped.
//!
//! A frame is `group u64 | length u32 | message`.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use protobuf::Message as _;
use tidemark_log_raft_rs::raft::eraftpb::Message;

const QUEUE_MAX: usize = 100_000;

fn address(root: &Path, member: u64) -> PathBuf {
    root.join(format!("{member}.socket"))
}

/// Gives `deliver` each message that arrives for `member`. The caller must hold that member's log.
pub fn listen(
    root: &Path,
    member: u64,
    deliver: impl Fn(u64, Message) + Clone + Send + 'static,
) -> io::Result<()> {
    _ = std::fs::remove_file(address(root, member));
    let listener = UnixListener::bind(address(root, member))?;
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let deliver = deliver.clone();
            thread::spawn(move || receive(BufReader::new(stream), deliver));
        }
    });
    Ok(())
}

/// A queue of messages to `member`, each with its group.
pub fn connect(root: &Path, member: u64) -> SyncSender<(u64, Message)> {
    let ((sender, queue), address) = (mpsc::sync_channel(QUEUE_MAX), address(root, member));
    thread::spawn(move || {
        while let Ok(first) = queue.recv() {
            _ = UnixStream::connect(&address).and_then(|stream| send(stream, first, &queue));
        }
    });
    sender
}

fn receive(mut stream: impl Read, deliver: impl Fn(u64, Message)) -> io::Result<()> {
    loop {
        let (mut group, mut len) = ([0; 8], [0; 4]);
        stream.read_exact(&mut group)?;
        stream.read_exact(&mut len)?;
        let (mut bytes, mut message) =
            (vec![0; u32::from_le_bytes(len) as usize], Message::default());
        stream.read_exact(&mut bytes)?;
        message.merge_from_bytes(&bytes).map_err(io::Error::other)?;
        deliver(u64::from_le_bytes(group), message);
    }
}

fn send(
    stream: UnixStream,
    mut next: (u64, Message),
    queue: &Receiver<(u64, Message)>,
) -> io::Result<()> {
    let mut stream = BufWriter::new(stream);
    loop {
        for (group, message) in std::iter::once(next).chain(queue.try_iter()) {
            let bytes = message.write_to_bytes().map_err(io::Error::other)?;
            stream.write_all(&group.to_le_bytes())?;
            stream.write_all(&(bytes.len() as u32).to_le_bytes())?;
            stream.write_all(&bytes)?;
        }
        stream.flush()?;
        next = queue.recv().map_err(io::Error::other)?;
    }
}
