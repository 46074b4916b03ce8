//! Connections that other members dialled.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use super::frame::{Frames, LETTER_BYTES_MAX, invalid};
use super::handshake::Hello;
use super::{Greeter, NetEvent, Purpose};
use crate::clerk::Letter;
use crate::event::{Event, Inbox};
use crate::tls::Stream;

/// Far more than a cluster has. It bounds what strangers can make this node hold.
const CONNECTIONS_MAX: usize = 256;
const COMPLAINT_GAP: Duration = Duration::from_secs(5);

struct Reception {
    greeter: Greeter,
    inbox: Inbox,
    on_transfer: Box<dyn Fn(std::net::TcpStream) + Send + Sync>,
    complained: Mutex<Option<Instant>>,
}

/// Accepts connections for ever. Those for a state transfer go to `on_transfer`, not yet greeted.
pub(crate) async fn accept(
    listener: TcpListener,
    greeter: Greeter,
    inbox: Inbox,
    on_transfer: impl Fn(std::net::TcpStream) + Send + Sync + 'static,
) {
    let (on_transfer, complained) = (Box::new(on_transfer), Mutex::new(None));
    let reception = Arc::new(Reception { greeter, inbox, on_transfer, complained });
    let room = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Ok(permit) = room.clone().acquire_owned().await {
        let Ok((socket, from)) = listener.accept().await else {
            // Out of file descriptors, most likely.
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        let reception = reception.clone();
        tokio::spawn(async move {
            if let Err(error) = reception.serve(socket).await {
                reception.complain(from, &error);
            }
            drop(permit);
        });
    }
}

impl Reception {
    async fn serve(&self, mut socket: TcpStream) -> io::Result<()> {
        if self.greeter.purpose_of(&mut socket).await? == Purpose::Transfer {
            (self.on_transfer)(socket.into_std()?);
            return Ok(());
        }
        let (stream, hello) = self.greeter.greet(socket).await?;
        self.inbox.post(Event::Net(NetEvent::InboundOpened(hello.name.clone())));
        let ended = self.read_letters(stream, &hello).await;
        self.inbox.post(Event::Net(NetEvent::InboundClosed(hello.name)));
        ended
    }

    async fn read_letters(&self, mut stream: Stream, hello: &Hello) -> io::Result<()> {
        let name = &hello.name;
        let mut frames = Frames::new(LETTER_BYTES_MAX);
        loop {
            frames.fill(&mut stream).await?;
            // A copy may have connected while the real member was down.
            self.greeter.occupants.admit(name, hello.process)?;
            let mut letters = Vec::new();
            while let Some(body) = frames.take()? {
                letters.push(Letter::decode(body).map_err(invalid)?);
            }
            if !letters.is_empty() {
                self.inbox.post(Event::Net(NetEvent::Letters(name.clone(), letters)));
            }
        }
    }

    /// A peer that stops is no news here; one that is refused is, but not many times a second.
    fn complain(&self, from: SocketAddr, error: &io::Error) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, TimedOut, UnexpectedEof};
        let mut complained = self.complained.lock();
        if !matches!(error.kind(), BrokenPipe | ConnectionReset | TimedOut | UnexpectedEof)
            && complained.is_none_or(|at| at.elapsed() > COMPLAINT_GAP)
        {
            *complained = Some(Instant::now());
            tracing::warn!("refused a peer connection from {from}: {error}");
        }
    }
}
