//! The HTTP port: `/metrics`, `/livez`, `/readyz` and `/status`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;

use super::service::Service;
use crate::net::connection_pool::ConnectionPool;
use crate::net::listen::accept;

const CONNECTIONS_MAX: usize = 512;
const BUFFER_BYTES_MAX: usize = 16 << 10;
/// Each connection serves one request, and is closed after this time if no newer one displaces it.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(5);

pub(super) async fn serve(listener: TcpListener, service: Arc<Service>) {
    let pool = ConnectionPool::small(CONNECTIONS_MAX);
    loop {
        let (socket, from) = accept(&listener).await;
        let slot = pool.admit(from.ip()).expect("no slot in this pool is pinned");
        let service = Arc::clone(&service);
        tokio::spawn(async move {
            let answer = service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(answer(&service, request.uri().path())))
            });
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .keep_alive(false)
                .max_buf_size(BUFFER_BYTES_MAX)
                .serve_connection(TokioIo::new(socket), answer);
            // Whatever goes wrong here is the other side's loss alone.
            slot.hold(tokio::time::timeout(CONNECTION_TIME_MAX, connection)).await;
        });
    }
}

fn answer(service: &Service, path: &str) -> Response<String> {
    const TEXT: &str = "text/plain; charset=utf-8";
    let (code, content_type, body) = match path {
        "/livez" => (StatusCode::OK, TEXT, "ok\n".to_owned()),
        "/readyz" if *service.stopping.borrow() => {
            (StatusCode::SERVICE_UNAVAILABLE, TEXT, "this node is shutting down\n".to_owned())
        }
        "/readyz" => match service.backend.status.latest() {
            status if status.ready => (StatusCode::OK, TEXT, "ok\n".to_owned()),
            status => {
                let why = status.waiting.as_deref().unwrap_or("starting");
                (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{why}\n"))
            }
        },
        "/status" => {
            (StatusCode::OK, "application/json", service.backend.status.latest().to_json())
        }
        "/metrics" => {
            let text = service.metrics.render(service.backend.status.latest());
            (StatusCode::OK, "text/plain; version=0.0.4; charset=utf-8", text)
        }
        _ => (StatusCode::NOT_FOUND, TEXT, "try /metrics, /livez, /readyz or /status\n".to_owned()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = code;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
