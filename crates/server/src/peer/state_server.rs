//! Answers the other members' [calls](super::state_call) for parts of this node's state.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{StateReply, StateRequest, Store};
use tokio::time::timeout;

use super::frame::{Frames, invalid};
use super::handshake::{Handshake, Purpose};
use super::roster::Peer;
use super::state_call::{SILENCE_MAX, framed, receive, send, while_saying_so};
use crate::blocking;
use crate::net::tls::Stream;

/// A connection that carries no request for this long is closed. The asking end dials again.
const IDLE_MAX: Duration = Duration::from_mins(1);

/// The answering end.
#[derive(Clone)]
pub(crate) struct StateServer {
    pub handshake: Handshake,
    pub store: Arc<Store>,
    pub scheduler: Scheduler,
}

impl StateServer {
    /// Answers the requests on `stream`, for as long as `peer` is a member.
    pub async fn serve(&self, stream: Stream, peer: &Peer, purpose: Purpose) -> io::Result<()> {
        let check = |_: &_| self.check_partner(peer);
        self.serve_while(stream, (&peer.name, purpose), check, |_| std::future::ready(Ok(()))).await
    }

    /// Answers each request of the node with this `name` that passes `check`, both before and after the work.
    /// The work waits for `admit`, whose outcome is kept until the reply has been sent. Its error declines the request.
    pub(super) async fn serve_while<Held, Admission: Future<Output = Result<Held, String>>>(
        &self,
        mut stream: Stream,
        (name, purpose): (&str, Purpose),
        check: impl Fn(&StateRequest) -> io::Result<()>,
        admit: impl Fn(StateRequest) -> Admission,
    ) -> io::Result<()> {
        let mut frames = Frames::new(StateRequest::BYTES_MAX);
        // The asking end hangs up when it has no more to ask.
        while let Ok(request) = receive(&mut stream, &mut frames, IDLE_MAX).await {
            let request =
                StateRequest::decode(&request).ok_or_else(|| invalid("a request is malformed"))?;
            check(&request)?;
            if let StateRequest::Summary { at_least: Some(_), .. } = request {
                tracing::info!("sending the state to {name}");
            }
            let work = async {
                Ok(match admit(request.clone()).await {
                    Ok(held) => (self.answer(request.clone(), purpose).await?, Some(held)),
                    Err(why) => (framed(&StateReply::Declined(why).encode()), None),
                })
            };
            let (reply, _admission) = while_saying_so(&mut stream, work, SILENCE_MAX).await?;
            check(&request)?;
            timeout(IDLE_MAX, send(&mut stream, &reply)).await??;
        }
        Ok(())
    }

    async fn answer(&self, request: StateRequest, purpose: Purpose) -> io::Result<Bytes> {
        let store = self.store.clone();
        let reply = blocking::run(move || {
            let reply = match store.check_rows_agree() {
                Err(why) if purpose == Purpose::Transfer => StateReply::Declined(why.to_string()),
                _ => store.answer(&request),
            };
            tidemark_task::give_way();
            let body = reply.encode();
            tidemark_task::give_way();
            framed(&body)
        })
        .await?;
        if purpose == Purpose::Transfer {
            self.scheduler.take_async(Class::Member, reply.len(), tokio::time::sleep).await;
        } else {
            // A client may be waiting for a repair, so it is other background work that yields.
            self.scheduler.charge(Class::Member, reply.len());
        }
        Ok(reply)
    }

    /// Ids are easy to guess, so without this check a removed member could read every value.
    fn check_partner(&self, peer: &Peer) -> io::Result<()> {
        let partners = self.handshake.roster.borrow().value_partners(self.handshake.disk);
        let is_peer = |(disk, name, _): &_| *disk == peer.disk && *name == peer.name;
        if partners.iter().flatten().any(is_peer) {
            return Ok(());
        }
        let why = format!("{} is not a member that this node gives its state to", peer.name);
        Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
    }
}
