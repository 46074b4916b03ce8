//! The client against `h2`'s server.

use h2::server::{Builder, SendResponse};
use h2::{Reason, RecvStream};
use http::{HeaderMap, Request, Response};
use tidemark_etcd::{Code, Status, method};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::*;

type Server = h2::server::Connection<TcpStream, Bytes>;

const PATIENCE: Duration = Duration::from_mins(1);

/// Returns a connected client, whose connection is given to `serve`.
async fn connect<F: Future<Output = ()> + Send>(
    builder: Builder,
    timeout: Duration,
    serve: impl FnOnce(Server) -> F + Send + 'static,
) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&listener.local_addr().unwrap().to_string(), None, timeout);
    tokio::spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        serve(builder.handshake(socket).await.unwrap()).await;
    });
    client.connect().await.unwrap();
    client
}

/// Refuses a delete unread, and answers any other call with its path and then its own message.
async fn echo((request, mut respond): (Request<RecvStream>, SendResponse<Bytes>)) {
    let (head, mut body) = request.into_parts();
    if head.uri.path() == method::DELETE_RANGE {
        let mut refusal = Response::new(());
        Status::new(Code::ResourceExhausted, "100% full").write_to(refusal.headers_mut());
        return drop(respond.send_response(refusal, true));
    }
    let mut received = Vec::new();
    while let Some(chunk) = body.data().await {
        received.extend_from_slice(chunk.as_ref().unwrap());
        body.flow_control().release_capacity(chunk.unwrap().len()).unwrap();
    }
    let message = [head.uri.path().as_bytes(), &Vec::decode(&received[5..]).unwrap()].concat();
    let mut stream = respond.send_response(Response::new(()), false).unwrap();
    stream.send_data(grpc::encode(&message), false).unwrap();
    let mut trailers = HeaderMap::new();
    Status::OK.write_to(&mut trailers);
    stream.send_trailers(trailers).unwrap();
}

async fn echo_all(mut server: Server) {
    while let Some(Ok(call)) = server.accept().await {
        tokio::spawn(echo(call));
    }
}

#[tokio::test]
async fn calls_of_any_size_get_their_own_answers_within_the_servers_limits() {
    let mut builder = Builder::new();
    builder.initial_window_size(5000).max_concurrent_streams(3).max_local_error_reset_streams(None);
    let client = connect(builder, PATIENCE, echo_all).await;
    let call = |number: usize| {
        let path = [method::PUT, method::TXN, method::DELETE_RANGE, method::RANGE][number % 4];
        let (client, message) = (client.clone(), vec![number as u8; number * number * 7]);
        async move {
            let expected = match path {
                method::DELETE_RANGE => {
                    Err(Status::new(Code::ResourceExhausted, "100% full").into())
                }
                _ => Ok([path.as_bytes(), &message].concat()),
            };
            assert!(client.call::<Vec<u8>>(path, &message).await == expected, "call {number}");
        }
    };
    // The answers are larger than the client's window.
    (0..350).map(call).collect::<JoinSet<_>>().join_all().await;
}

#[tokio::test]
async fn only_a_call_that_the_server_has_not_taken_counts_as_not_sent() {
    let serve = async |mut server: Server| {
        let _taken = server.accept().await;
        server.abrupt_shutdown(Reason::NO_ERROR);
        while server.accept().await.is_some() {}
    };
    let mut builder = Builder::new();
    builder.max_concurrent_streams(1);
    let client = connect(builder, PATIENCE, serve).await;
    let put = || client.call::<()>(method::PUT, &());
    let outcomes = tokio::join!(biased; put(), put());
    assert!(matches!(outcomes, (Err(CallError::NoAnswer(_)), Err(CallError::NotSent(_)))));
    assert!(!client.is_connected() && matches!(put().await, Err(CallError::NotSent(_))));
}

#[test]
fn a_goaway_discards_the_calls_after_the_one_that_it_names() {
    let mut streams = Streams::new("http", "node", None);
    (0..3).for_each(|number| streams.start(number, method::PUT, grpc::encode(&())));
    streams.frame_requests();
    let goaway = [0, 0, 8, 7, 0, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0];
    assert_eq!([&goaway[..12], &goaway].map(|it| streams.receive(it)), [Ok(0), Ok(17)]);
    assert!(matches!(streams.ended[..], [(2, Err(CallError::NotSent(_)))]));
    assert_eq!((streams.takes_calls(), streams.oldest()), (false, Some(&0)));
}

#[tokio::test]
async fn a_call_that_times_out_is_reset_and_a_silent_connection_is_given_up() {
    let (tell, told) = oneshot::channel();
    let serve = async |mut server: Server| {
        let (_request, mut respond) = server.accept().await.unwrap().unwrap();
        tokio::spawn(echo_all(server));
        tell.send(poll_fn(|cx| respond.poll_reset(cx)).await.ok()).unwrap();
    };
    let client = connect(Builder::new(), Duration::from_secs(2), serve).await;
    assert!(matches!(client.call::<()>(method::PUT, &()).await, Err(CallError::NoAnswer(_))));
    assert_eq!((told.await.unwrap(), client.is_connected()), (Some(Reason::CANCEL), false));
}
