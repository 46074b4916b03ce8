//! The client's errors tell truthfully whether a request may have arrived.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use http::{HeaderMap, Response};
use prost::Message;
use tidemark_etcd::{CallError, Client, Code, Status, grpc, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// A server that treats a put as its key says, and counts the requests that reach it.
async fn scripted_server() -> (Client, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()));
    let arrivals = Arc::new(AtomicUsize::new(0));
    let count = Arc::clone(&arrivals);
    tokio::spawn(async move {
        loop {
            let socket = listener.accept().await.unwrap().0;
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let hang_up = Arc::new(tokio::sync::Notify::new());
            while let Some(Ok((request, mut respond))) = tokio::select! {
                next = connection.accept() => next,
                () = hang_up.notified() => None,
            } {
                count.fetch_add(1, SeqCst);
                let hang_up = Arc::clone(&hang_up);
                tokio::spawn(async move {
                    let frame = request.into_body().data().await.unwrap().unwrap();
                    let key = pb::PutRequest::decode(frame.slice(5..)).unwrap().key;
                    let status = match &key[..] {
                        b"answer" => Status::OK,
                        b"hang up" => return hang_up.notify_one(),
                        b"stay silent" => std::future::pending().await,
                        words => Status::new(Code::Unavailable, String::from_utf8_lossy(words)),
                    };
                    let mut body = respond.send_response(Response::new(()), false).unwrap();
                    body.send_data(grpc::encode(&pb::PutResponse::default()), false).unwrap();
                    let mut trailers = HeaderMap::new();
                    status.write_to(&mut trailers);
                    body.send_trailers(trailers).unwrap();
                });
            }
        }
    });
    (client, arrivals)
}

async fn put(client: &Client, key: &'static str) -> Result<pb::PutResponse, CallError> {
    client.put(&pb::PutRequest { key: key.into(), ..Default::default() }).await
}

#[tokio::test]
async fn lost_answer_is_unknown_and_never_resent() {
    let (client, arrivals) = scripted_server().await;
    assert!(matches!(put(&client, "hang up").await, Err(CallError::NoAnswer(_))));
    while put(&client, "answer").await.is_err_and(|error| error.certainly_not_applied()) {}
    assert_eq!(arrivals.load(SeqCst), 2);
}

#[tokio::test]
async fn silent_connection_is_given_up() {
    let (client, _) = scripted_server().await;
    client.connect().await.unwrap();
    let error = put(&client.with_timeout(Duration::from_millis(50)), "stay silent").await;
    assert!(!error.unwrap_err().certainly_not_applied());
    assert!(!client.is_connected());
}

#[tokio::test]
async fn only_the_servers_word_makes_a_refusal_certain() {
    let (client, _) = scripted_server().await;
    for (words, certain) in [("busy; not applied", true), ("outcome unknown", false), ("?", false)]
    {
        assert_eq!(put(&client, words).await.unwrap_err().certainly_not_applied(), certain);
    }
}

#[tokio::test]
async fn nothing_is_sent_to_a_frozen_or_absent_server() {
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&frozen.local_addr().unwrap().to_string())
        .with_timeout(Duration::from_millis(50));
    assert!(matches!(put(&client, "answer").await, Err(CallError::NotSent(_))));
    drop(frozen);
    assert!(matches!(put(&client, "answer").await, Err(CallError::NotSent(_))));
}

/// Takes one call on each connection. It answers none, and says in a GOAWAY that the last stream that
/// it has taken is `last_stream`. A connection's first call is stream 1.
async fn departing_server(last_stream: u8) -> (Client, Arc<AtomicUsize>) {
    const DATA: u8 = 0;
    const PING: u8 = 6;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string());
    let arrivals = Arc::new(AtomicUsize::new(0));
    let count = Arc::clone(&arrivals);
    let serve = async move |mut socket: TcpStream| {
        socket.read_exact(&mut [0; 24]).await.unwrap();
        socket.write_all(&[0, 0, 0, 4, 0, 0, 0, 0, 0]).await.unwrap();
        let mut head = [0; 9];
        while socket.read_exact(&mut head).await.is_ok() {
            let mut payload = vec![0; head[2].into()];
            socket.read_exact(&mut payload).await.unwrap();
            if head[3] == PING {
                head[4] = 1;
                socket.write_all(&[&head[..], &payload].concat()).await.unwrap();
            } else if head[3] == DATA {
                count.fetch_add(1, SeqCst);
                let go_away = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, last_stream, 0, 0, 0, 0];
                socket.write_all(&go_away).await.unwrap();
                socket.shutdown().await.unwrap();
            }
        }
    };
    tokio::spawn(async move {
        loop {
            serve(listener.accept().await.unwrap().0).await;
        }
    });
    client.connect().await.unwrap();
    (client, arrivals)
}

#[tokio::test]
async fn call_that_a_stopping_server_has_not_taken_is_tried_on_a_new_connection() {
    let (client, arrivals) = departing_server(0).await;
    assert!(matches!(put(&client, "").await, Err(CallError::NotSent(_))));
    assert_eq!(arrivals.load(SeqCst), 2);
}

#[tokio::test]
async fn call_that_a_stopping_server_has_taken_is_never_resent() {
    let (client, arrivals) = departing_server(1).await;
    assert!(matches!(put(&client, "").await, Err(CallError::NoAnswer(_))));
    assert_eq!(arrivals.load(SeqCst), 1);
}
