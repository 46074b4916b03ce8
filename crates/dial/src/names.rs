//! Looks names up, one lookup at a time for each, and keeps the last answer.
//!
//! A lookup cannot be cancelled, so it has a thread of its own, and its answer is kept even if nobody
//! waits for it any more.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType};
use parking_lot::Mutex;
use tidemark_task::BackgroundTask;
use tokio::sync::watch;

/// A node calls back whoever claims an address, so there is no other bound on the names.
const NAMES_MAX: usize = 1024;

/// The addresses of a name in the order in which to try them, all with port 0, or why it has none.
type Answer = Result<Vec<SocketAddr>, String>;

/// Why a lookup gave no address.
pub(crate) enum Unresolved {
    /// The name is gone. Its last addresses may belong to another host by now, so they are forgotten.
    NoSuchName(String),
    /// The lookup says nothing about the name, so its last addresses stay in use.
    NoAnswer(String),
}

pub(crate) type Resolver = fn(&str) -> Result<Vec<SocketAddr>, Unresolved>;

#[derive(Clone, Debug)]
pub(crate) struct Names {
    resolver: Resolver,
    by_host: Arc<Mutex<HashMap<String, Name>>>,
}

#[derive(Debug, Default)]
struct Name {
    /// The last answer.
    addresses: Vec<SocketAddr>,
    /// The address that won the last race.
    preferred: Option<IpAddr>,
    under_way: Option<Lookup>,
    used_at: Option<Instant>,
}

/// One lookup, which any number of dials may wait for.
#[derive(Clone, Debug)]
pub(crate) struct Lookup(watch::Sender<Option<Answer>>);

impl Lookup {
    pub async fn answer(self) -> Answer {
        let mut receiver = self.0.subscribe();
        let answer = receiver.wait_for(Option::is_some).await.expect("this is a sender");
        answer.clone().expect("it was waited for")
    }
}

impl Default for Names {
    fn default() -> Self {
        Self::new(ask_system)
    }
}

impl Names {
    pub fn new(resolver: Resolver) -> Self {
        Self { resolver, by_host: Arc::default() }
    }

    /// Begins a lookup, unless one is under way. Returns the last known addresses, and that lookup.
    pub fn look_up(&self, host: &str) -> (Vec<SocketAddr>, Lookup) {
        let mut by_host = self.by_host.lock();
        if by_host.len() >= NAMES_MAX {
            let oldest = by_host.values().map(|name| name.used_at).min();
            by_host.retain(|_, name| Some(name.used_at) != oldest);
        }
        let name = by_host.entry(host.to_owned()).or_default();
        name.used_at = Some(Instant::now());
        if let Some(lookup) = &name.under_way {
            return (name.in_order(), lookup.clone());
        }
        let lookup = name.under_way.insert(Lookup(watch::Sender::new(None))).clone();
        let (names, host, same) = (self.clone(), host.to_owned(), lookup.clone());
        let thread = BackgroundTask::<()>::spawn("lookup", move |_| {
            let found = (names.resolver)(&host);
            names.by_host.lock().entry(host).or_default().finish(&same, found);
        });
        match thread {
            Ok(thread) => thread.detach(),
            Err(refusal) => name.finish(&lookup, Err(Unresolved::NoAnswer(refusal.to_string()))),
        }
        (name.in_order(), lookup)
    }

    /// Has later dials begin with this address, for as long as the name has it.
    pub fn prefer(&self, host: &str, address: IpAddr) {
        if let Some(name) = self.by_host.lock().get_mut(host) {
            name.preferred = Some(address);
        }
    }
}

impl Name {
    fn finish(&mut self, lookup: &Lookup, found: Result<Vec<SocketAddr>, Unresolved>) {
        let answer = match found {
            Ok(addresses) => {
                self.addresses = addresses;
                Ok(self.in_order())
            }
            Err(Unresolved::NoAnswer(_)) if !self.addresses.is_empty() => Ok(self.in_order()),
            Err(Unresolved::NoAnswer(why) | Unresolved::NoSuchName(why)) => {
                self.addresses.clear();
                Err(why)
            }
        };
        self.under_way = None;
        lookup.0.send_replace(Some(answer));
    }

    /// The last winner comes first. The two families then take turns, since one often fails as a whole.
    fn in_order(&self) -> Vec<SocketAddr> {
        let mut ordered = self.addresses.clone();
        ordered.sort_by_key(|address| {
            let before = self.addresses.iter().take_while(|it| *it != address);
            let turn = before.filter(|it| it.is_ipv4() == address.is_ipv4()).count();
            (Some(address.ip()) != self.preferred, turn)
        });
        ordered
    }
}

fn ask_system(host: &str) -> Result<Vec<SocketAddr>, Unresolved> {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    match dns_lookup::getaddrinfo(Some(host), None, Some(hints)) {
        Ok(found) => Ok(found.flatten().map(|it| it.sockaddr).collect()),
        Err(error) => Err(match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => {
                Unresolved::NoSuchName("there is no such name".to_owned())
            }
            LookupErrorKind::Again => Unresolved::NoAnswer("no name server answers".to_owned()),
            _ => Unresolved::NoAnswer(io::Error::from(error).to_string()),
        }),
    }
}

pub(crate) fn failure(host: &str, why: &str) -> io::Error {
    io::Error::other(format!("the lookup of {host} failed: {why}"))
}
