//! The HTTP port: `/metrics`, `/livez`, `/readyz` and `/status`.
//!
//! It opens before the data directory does. A start may take half an hour to convert a state, or wait for
//! room, and a supervisor must not take that for a hung process.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response, StatusCode};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::service::Service;
use crate::config::Config;
use crate::error::NodeError;
use crate::net::connection_pool::ConnectionPool;
use crate::net::listen::{accept, listen};
use crate::runtime_thread::RuntimeThread;

const CONNECTIONS_MAX: usize = 512;
const BUFFER_BYTES_MAX: usize = 16 << 10;
/// Each connection serves one request, and is closed after this time if no newer one displaces it.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(5);
/// The first probes wait this long for the start to end. So after an ordinary start, whoever gets an
/// answer finds the client port open.
const START_WAIT_MAX: Duration = Duration::from_secs(5);

/// The thread that serves the HTTP port. A supervisor restarts a node whose probe is late, so probes share
/// a thread with no client.
pub struct Probes {
    /// It is `None` until the node has started.
    service: watch::Sender<Option<Arc<Service>>>,
    _thread: RuntimeThread,
}

impl Probes {
    /// Opens the port. Until a node [runs](crate::run()), it says that the process is live and not ready.
    pub fn start(config: &Config) -> Result<Self, NodeError> {
        let listener = listen("--listen-http", &config.listen_http)?;
        let (thread, (service, watched)) = (RuntimeThread::start("probes")?, watch::channel(None));
        thread.serve(listener, |listener| serve(listener, watched))?;
        Ok(Self { service, _thread: thread })
    }

    pub(super) fn report_on(&self, service: Arc<Service>) {
        self.service.send_replace(Some(service));
    }
}

async fn serve(listener: TcpListener, mut service: watch::Receiver<Option<Arc<Service>>>) {
    let _ = tokio::time::timeout(START_WAIT_MAX, service.changed()).await;
    let pool = ConnectionPool::small(CONNECTIONS_MAX);
    loop {
        let (socket, from) = accept(&listener).await;
        let slot = pool.admit(from.ip()).expect("no slot in this pool is pinned");
        let service = service.borrow().clone();
        tokio::spawn(async move {
            let answer = service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(answer(
                    service.as_deref(),
                    request.uri().path(),
                )))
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

fn answer(service: Option<&Service>, path: &str) -> Response<String> {
    const TEXT: &str = "text/plain; charset=utf-8";
    let (code, content_type, body) = match (path, service) {
        ("/livez", _) => (StatusCode::OK, TEXT, "ok\n".to_owned()),
        (_, None) => (
            StatusCode::SERVICE_UNAVAILABLE,
            TEXT,
            "this node is starting: see its log\n".to_owned(),
        ),
        ("/readyz", Some(service)) if *service.stopping.borrow() => {
            (StatusCode::SERVICE_UNAVAILABLE, TEXT, "this node is shutting down\n".to_owned())
        }
        ("/readyz", Some(service)) => match service.backend.status.latest() {
            status if status.ready => (StatusCode::OK, TEXT, "ok\n".to_owned()),
            status => {
                let why = status.waiting.as_deref().unwrap_or("starting");
                (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{why}\n"))
            }
        },
        ("/status", Some(service)) => {
            (StatusCode::OK, "application/json", service.backend.status.latest().to_json())
        }
        ("/metrics", Some(service)) => {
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
