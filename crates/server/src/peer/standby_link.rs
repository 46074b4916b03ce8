//! A connection between a standby and its source. The standby dials, and says who it is. The source answers with its standing,
//! or with a refusal. The connection then carries either [messages](Message), or the [calls](super::state_call) of a fetch.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tidemark_core::standby::{Hello, Message, Signal, Standing};
use tidemark_store::{StateReply, StateRequest};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::frame::{self, Frames, MESSAGE_BYTES_MAX, invalid};
use super::handshake::{Handshake, Purpose};
use super::state_call::{SILENCE_MAX, exchange, framed, receive, send};
use super::state_server::StateServer;
use crate::config::Address;
use crate::net::tls::{Distrust, PeerCertificate, Stream};

const HELLO_BYTES_MAX: usize = 1 << 10;
/// This is more than the largest request of a client, with its principal.
const CALL_BYTES_MAX: usize = 2 << 20;
/// An end that neither sends nor reads for this long is given up. A standby's core gives up much sooner.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// Small frames that are waiting share a write of about this size.
const WRITE_BYTES_MAX: usize = 64 << 10;

/// One end of such a connection.
pub(crate) struct StandbyLink {
    stream: Stream,
    frames: Frames,
}

/// What a source has answered to the hello, in the error of a [dial](StandbyLink::dial).
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Refused(String);

/// The words of a node that has answered a [dial](StandbyLink::dial), if that has failed for a refusal or for a certificate.
pub(crate) fn refusal_in(error: &io::Error) -> Option<String> {
    let inner = error.get_ref()?;
    (inner.is::<Refused>() || inner.is::<Distrust>()).then(|| inner.to_string())
}

/// A message as it is sent.
pub(crate) fn frame_of(message: impl Into<Message>) -> Bytes {
    let mut out = BytesMut::new();
    frame::put(&mut out, |out| message.into().encode(out));
    out.freeze()
}

impl StandbyLink {
    /// The standby's side of the handshake.
    pub async fn dial(
        handshake: &Handshake,
        Address { host, port }: &Address,
        purpose: Purpose,
    ) -> io::Result<(Self, Standing)> {
        let program_version = tidemark_formats::ClusterVersion::NEWEST.0;
        let hello =
            frame_of(Signal::Hello(Hello { program_version, name: handshake.name.to_string() }));
        let greet = async |socket| {
            let mut stream = handshake.connect(socket, host, purpose).await?;
            let mut frames = Frames::new(MESSAGE_BYTES_MAX);
            let answer = async {
                send(&mut stream, &hello).await?;
                receive(&mut stream, &mut frames, handshake.timeout).await
            };
            let answer = answer.await.map_err(|error| handshake.tls.explain_hang_up(error))?;
            match Message::decode(answer).map_err(invalid)? {
                Message::Signal(Signal::Standing(it)) => Ok((Self { stream, frames }, it)),
                Message::Signal(Signal::Refused(why)) => {
                    Err(io::Error::new(io::ErrorKind::InvalidData, Refused(why)))
                }
                _ => Err(invalid("it breaks the protocol")),
            }
        };
        handshake.dialler.dial((host, *port), handshake.timeout, greet).await.map_err(explain)
    }

    /// The source's side, up to the hello. The standby sends nothing more until that has been answered.
    pub async fn accept(
        handshake: &Handshake,
        socket: TcpStream,
    ) -> io::Result<(Self, Hello, Option<PeerCertificate>)> {
        let greet = async {
            let mut stream = handshake.tls.accept(socket).await?;
            let mut frames = Frames::new(HELLO_BYTES_MAX);
            let hello = receive(&mut stream, &mut frames, handshake.timeout).await?;
            let Ok(Message::Signal(Signal::Hello(hello))) = Message::decode(hello) else {
                return Err(invalid("it is no standby of a release that this one knows"));
            };
            let certificate = PeerCertificate::of(&stream);
            let frames = Frames::new(StateRequest::BYTES_MAX.max(CALL_BYTES_MAX));
            Ok((Self { stream, frames }, hello, certificate))
        };
        timeout(handshake.timeout, greet).await?
    }

    /// The other end's, if peers have TLS.
    pub fn certificate(&self) -> Option<PeerCertificate> {
        PeerCertificate::of(&self.stream)
    }

    pub async fn send(&mut self, signal: Signal) -> io::Result<()> {
        timeout(IDLE_MAX, send(&mut self.stream, &frame_of(signal))).await?
    }

    /// Sends each of the `outgoing` frames and then drops it, and passes on each message that arrives. It ends without an error once
    /// the last frame has been sent. `on_part` is told whenever a read leaves a message incomplete.
    pub async fn carry<F: AsRef<[u8]>>(
        self,
        mut outgoing: mpsc::UnboundedReceiver<F>,
        mut on_message: impl FnMut(Message) -> io::Result<()>,
        on_part: impl Fn(),
    ) -> io::Result<()> {
        let ((mut reader, mut writer), mut frames) = (tokio::io::split(self.stream), self.frames);
        let read = async {
            loop {
                while let Some(body) = frames.take()? {
                    on_message(Message::decode(body).map_err(invalid)?)?;
                }
                if frames.buffered_bytes() > 0 {
                    on_part();
                }
                timeout(IDLE_MAX, frames.fill(&mut reader)).await??;
            }
        };
        let write = async {
            let mut gathered = Vec::new();
            while let Some(frame) = outgoing.recv().await {
                let is_small = frame.as_ref().len() < WRITE_BYTES_MAX;
                gathered.extend_from_slice(if is_small { frame.as_ref() } else { &[] });
                if is_small && gathered.len() < WRITE_BYTES_MAX && !outgoing.is_empty() {
                    continue;
                }
                let large = frame.as_ref().chunks(16 * WRITE_BYTES_MAX).filter(|_| !is_small);
                for piece in std::iter::once(&gathered[..]).chain(large) {
                    timeout(IDLE_MAX, writer.write_all(piece)).await??;
                }
                timeout(IDLE_MAX, writer.flush()).await??;
                gathered.clear();
            }
            Ok(())
        };
        tokio::select! {
            ended = read => ended,
            ended = write => ended,
        }
    }

    /// Makes one request of a fetch, and returns the reply with its size.
    pub async fn ask(&mut self, request: &StateRequest) -> io::Result<(StateReply, usize)> {
        exchange(&mut self.stream, &framed(&request.encode()), SILENCE_MAX).await
    }

    /// Answers such requests, for as long as `check` allows.
    pub async fn give_state<Held, Admission: Future<Output = Result<Held, String>>>(
        self,
        (server, name): (&StateServer, &str),
        check: impl Fn(&StateRequest) -> io::Result<()>,
        admit: impl Fn(StateRequest) -> Admission,
    ) -> io::Result<()> {
        server.serve_while(self.stream, (name, Purpose::Transfer), check, admit).await
    }
}

/// A node closes a connection without a word if it does not understand its first bytes.
fn explain(error: io::Error) -> io::Error {
    if !matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset) {
        return error;
    }
    invalid(
        "it hangs up. Give a peer address, of a node that runs this release, and use the peers' TLS on both or on neither",
    )
}
