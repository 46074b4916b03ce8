//! The HTTP port: `/metrics`, `/livez`, `/readyz` and `/status`, and etcd's `/health` and `/version`.
//!
//! It opens before the data directory does. A start may take half an hour to convert a state, or wait for
//! room, and a supervisor must not take that for a hung process.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response, StatusCode, Uri};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::service::Service;
use super::services::maintenance::API_VERSION;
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
const STARTING: &str = "this node is starting: see its log";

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
                std::future::ready(Ok::<_, Infallible>(answer(service.as_deref(), request.uri())))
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

pub(super) fn answer(service: Option<&Service>, uri: &Uri) -> Response<String> {
    const JSON: &str = "application/json";
    const TEXT: &str = "text/plain; charset=utf-8";
    let (code, content_type, body) = match (uri.path(), service) {
        ("/livez", _) => (StatusCode::OK, TEXT, "ok\n".to_owned()),
        ("/health", _) => {
            let (code, body) = health(service, uri.query().unwrap_or_default());
            (code, JSON, body)
        }
        ("/version", _) => {
            let versions = json!({ "etcdserver": API_VERSION, "etcdcluster": API_VERSION });
            (StatusCode::OK, JSON, versions.to_string())
        }
        (_, None) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{STARTING}\n")),
        ("/readyz", Some(service)) => match service.readiness() {
            Ok(()) => (StatusCode::OK, TEXT, "ok\n".to_owned()),
            Err(why) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, format!("{why}\n")),
        },
        ("/status", Some(service)) => {
            (StatusCode::OK, JSON, service.backend.status.latest().to_json())
        }
        ("/metrics", Some(service)) => {
            let text = service.render_metrics();
            (StatusCode::OK, "text/plain; version=0.0.4; charset=utf-8", text)
        }
        _ => (StatusCode::NOT_FOUND, TEXT, "try /metrics, /livez, /readyz or /status\n".to_owned()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = code;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

/// etcd's `/health`, which says what `/readyz` says. A liveness probe adds `serializable=true`, and must
/// not fail for the lack of a majority. That form therefore says what `/livez` says.
fn health(service: Option<&Service>, query: &str) -> (StatusCode, String) {
    let asks_if_live = query.split('&').any(|it| it == "serializable=true");
    let (code, health, reason) = match service.map_or(Err(STARTING.to_owned()), Service::readiness)
    {
        Err(why) if !asks_if_live => (StatusCode::SERVICE_UNAVAILABLE, "false", why),
        _ => (StatusCode::OK, "true", String::new()),
    };
    (code, json!({ "health": health, "reason": reason }).to_string())
}
