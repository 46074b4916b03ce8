use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use parking_lot::Mutex;
use tokio::net::TcpListener;

use super::*;
use crate::names::Unresolved;

type Found = Result<Vec<SocketAddr>, Unresolved>;

/// For each test's name, the answers that its lookups wait for.
static ANSWERS: Mutex<BTreeMap<String, Arc<Mutex<Receiver<Found>>>>> = Mutex::new(BTreeMap::new());

const PATIENCE: Duration = Duration::from_secs(30);

fn ip(last: u8) -> IpAddr {
    Ipv4Addr::new(127, 0, 0, last).into()
}

/// A name whose lookups end when the test says so, and one port that is open at 127.0.0.1 and 127.0.0.2.
struct Host {
    dialler: Dialler,
    name: &'static str,
    port: u16,
    answers: Sender<Found>,
    _listeners: [TcpListener; 2],
}

impl Host {
    async fn new(name: &'static str) -> Self {
        let first = TcpListener::bind((ip(1), 0)).await.unwrap();
        let port = first.local_addr().unwrap().port();
        let second = TcpListener::bind((ip(2), port)).await.unwrap();
        let (answers, receiver) = channel();
        ANSWERS.lock().insert(name.to_owned(), Arc::new(Mutex::new(receiver)));
        let names = Names::new(|name| {
            let answers = ANSWERS.lock()[name].clone();
            answers.lock().recv().unwrap_or(Ok(Vec::new()))
        });
        Self { dialler: Dialler { names }, name, port, answers, _listeners: [first, second] }
    }

    fn resolve_to(&self, addresses: &[u8]) {
        self.answers.send(Ok(addresses.iter().map(|it| (ip(*it), 0).into()).collect())).unwrap();
    }

    async fn fail_lookup(&self, how: fn(String) -> Unresolved) -> bool {
        let (_, lookup) = self.dialler.names.look_up(self.name);
        self.answers.send(Err(how("on purpose".into()))).unwrap();
        lookup.answer().await.is_ok()
    }

    /// Returns the address that won. The greeting never ends at any but `answering`.
    async fn dial(&self, answering: u8, patience: Duration) -> io::Result<IpAddr> {
        let greet = async |socket: TcpStream| match socket.peer_addr()?.ip() {
            reached if reached == ip(answering) => Ok(reached),
            _ => std::future::pending().await,
        };
        self.dialler.dial((self.name, self.port), patience, greet).await
    }
}

#[tokio::test]
async fn dials_share_one_lookup_and_wait_for_it_beyond_their_patience() {
    let host = Host::new("slow").await;
    let (first, second, ()) = tokio::join!(host.dial(1, PATIENCE), host.dial(1, PATIENCE), async {
        tokio::time::pause();
        sleep(PATIENCE + Duration::from_secs(1)).await;
        tokio::time::resume();
        host.resolve_to(&[1]);
    });
    assert_eq!([first.unwrap(), second.unwrap()], [ip(1); 2]);
}

#[tokio::test]
async fn an_address_that_refuses_or_is_silent_loses_to_one_that_answers_which_then_comes_first() {
    let host = Host::new("three").await;
    host.resolve_to(&[3, 1, 2]);
    let dial = timeout(PATIENCE, host.dial(2, 2 * PATIENCE));
    assert_eq!(dial.await.expect("it waited for the silent one").unwrap(), ip(2));
    assert_eq!(host.dialler.names.look_up(host.name).0[0].ip(), ip(2));
}

#[tokio::test]
async fn the_last_address_serves_while_lookups_hang_or_fail_but_not_once_the_name_is_gone() {
    let host = Host::new("failing").await;
    host.resolve_to(&[1]);
    host.dial(1, PATIENCE).await.unwrap();
    host.dial(1, PATIENCE).await.expect("the second lookup hangs");
    assert!(host.fail_lookup(Unresolved::NoAnswer).await);
    assert!(!host.fail_lookup(Unresolved::NoSuchName).await);

    host.answers.send(Err(Unresolved::NoAnswer("on purpose".into()))).unwrap();
    let error = host.dial(1, PATIENCE).await.unwrap_err();
    assert_eq!(error.to_string(), "the lookup of failing failed: on purpose");
}

#[tokio::test]
async fn a_name_that_has_moved_is_reached_by_the_dial_that_began_at_its_old_address() {
    let host = Host::new("moved").await;
    host.resolve_to(&[3]);
    let refused = host.dial(2, PATIENCE).await.unwrap_err();
    assert_eq!(refused.kind(), io::ErrorKind::ConnectionRefused);
    let (reached, ()) = tokio::join!(host.dial(2, PATIENCE), async {
        sleep(4 * LOOKUP_HEAD_START).await;
        host.resolve_to(&[2]);
    });
    assert_eq!(reached.unwrap(), ip(2));
}

#[tokio::test]
async fn the_error_is_that_of_the_address_which_got_furthest() {
    let host = Host::new("refusing").await;
    host.resolve_to(&[3, 1, 4]);
    let greet = async |_| Err::<(), _>(io::Error::other("a bad certificate"));
    let error = host.dialler.dial((host.name, host.port), PATIENCE, greet).await.unwrap_err();
    assert_eq!(error.to_string(), "a bad certificate");
}
