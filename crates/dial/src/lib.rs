//! How nodes and tools reach a host.
//!
//! A [`Dialler`] reaches any name that resolves in the end and has one address that answers. The lookup
//! is allowed to finish, and each address has a deadline of its own. The addresses are raced as in RFC 8305,
//! and the race includes the caller's handshake, since a proxy or a frozen process accepts connections too.

mod names;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{FusedFuture, OptionFuture};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::names::{Lookup, Names};

/// How long an address is tried alone before the next one joins the race.
const ADDRESS_HEAD_START: Duration = Duration::from_millis(250);
/// How long a lookup may take before the addresses of the one before it are tried.
const LOOKUP_HEAD_START: Duration = Duration::from_millis(25);
/// The system's resolver gives up sooner unless it hangs. A later answer still serves the next dial.
const LOOKUP_WAIT_MAX: Duration = Duration::from_mins(1);

/// Opens connections, and remembers where each name led. Clones share that memory.
#[derive(Clone, Debug, Default)]
pub struct Dialler {
    names: Names,
}

/// How far the attempt on one address got. The furthest failure says most about the host.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Unanswered,
    Refused,
    Accepted,
}

impl Dialler {
    /// Connects to a name or an IP address, and returns what `greet` makes of the first connection on
    /// which it succeeds. Each address has `patience` for connecting and greeting.
    ///
    /// The first dial of a name waits for its lookup. A later one looks it up again, but does not depend on that.
    pub async fn dial<T, Greeting: Future<Output = io::Result<T>>>(
        &self,
        (host, port): (&str, u16),
        patience: Duration,
        greet: impl Fn(TcpStream) -> Greeting,
    ) -> io::Result<T> {
        let (known, lookup) = self.addresses_of(host).await?;
        let late = lookup.map(|lookup| timeout(patience, lookup.answer()).fuse());
        let mut late = pin!(OptionFuture::from(late));
        let mut untried = VecDeque::from(known.clone());
        let mut attempts = FuturesUnordered::new();
        let mut failures = Vec::new();
        loop {
            if let Some(mut address) = untried.pop_front() {
                address.set_port(port);
                attempts.push(attempt(address, patience, &greet));
            }
            tokio::select! {
                Some(outcome) = attempts.next() => match outcome {
                    Ok((address, greeted)) => {
                        self.names.prefer(host, address.ip());
                        return Ok(greeted);
                    }
                    Err(failure) => failures.push(failure),
                },
                answer = &mut late, if !late.is_terminated() => {
                    if let Some(Ok(Ok(found))) = answer {
                        untried.extend(found.into_iter().filter(|it| !known.contains(it)));
                    }
                }
                () = sleep(ADDRESS_HEAD_START), if !untried.is_empty() => {}
                else => break,
            }
        }
        let furthest = failures.into_iter().max_by_key(|(stage, _)| *stage);
        Err(furthest.map_or_else(|| names::failure(host, "it has no address"), |(_, error)| error))
    }

    /// Returns the addresses to begin with, and the lookup if it is still under way.
    async fn addresses_of(&self, host: &str) -> io::Result<(Vec<SocketAddr>, Option<Lookup>)> {
        if let Ok(ip) = host.parse() {
            return Ok((vec![SocketAddr::new(ip, 0)], None));
        }
        let (known, lookup) = self.names.look_up(host);
        let wait = if known.is_empty() { LOOKUP_WAIT_MAX } else { LOOKUP_HEAD_START };
        match timeout(wait, lookup.clone().answer()).await {
            Ok(answer) => Ok((answer.map_err(|why| names::failure(host, &why))?, None)),
            Err(_) if known.is_empty() => Err(names::failure(host, "the resolver hangs")),
            Err(_) => Ok((known, Some(lookup))),
        }
    }
}

async fn attempt<T, Greeting: Future<Output = io::Result<T>>>(
    address: SocketAddr,
    patience: Duration,
    greet: &impl Fn(TcpStream) -> Greeting,
) -> Result<(SocketAddr, T), (Stage, io::Error)> {
    let deadline = Instant::now() + patience;
    let timed_out = |step| {
        io::Error::new(io::ErrorKind::TimedOut, format!("{step} timed out after {patience:.1?}"))
    };
    let socket = timeout_at(deadline, TcpStream::connect(address))
        .await
        .map_err(|_| (Stage::Unanswered, timed_out("connecting")))?
        .map_err(|error| (Stage::Refused, error))?;
    let greeting = async {
        socket.set_nodelay(true)?;
        greet(socket).await
    };
    match timeout_at(deadline, greeting).await {
        Ok(Ok(greeted)) => Ok((address, greeted)),
        Ok(Err(error)) => Err((Stage::Accepted, error)),
        Err(_) => Err((Stage::Accepted, timed_out("it accepts connections, but its answer"))),
    }
}

#[cfg(test)]
mod tests;
