//! Carries the requests to a bucket, and decides when one has taken too long.
//!
//! A limit on a whole request fails a sound but narrow link: twelve downloads of 16 MiB share it, all run out of time together,
//! and all begin again. No limit would let one silent server stop the archive for good.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use tokio::time::timeout;

use super::trust::tls_config;
use super::variables::Variables;

/// For how long a reply may stand still.
const SILENCE_MAX: Duration = Duration::from_millis(if cfg!(test) { 500 } else { 30_000 });
/// An upload gets that long, and a second more for each so many bytes. The kernel ends it sooner if the peer is gone.
const UPLOAD_BYTES_PER_SECOND_MIN: u32 = 32 << 10;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct Connector {
    variables: Variables,
    /// Reading the system's certificates takes a while, so all clients share this.
    tls: Arc<OnceLock<rustls::ClientConfig>>,
}

impl Connector {
    pub fn new(variables: &Variables) -> Self {
        Self { variables: variables.clone(), tls: Arc::default() }
    }

    fn client(
        &self,
        options: &ClientOptions,
        read_timeout: Option<Duration>,
    ) -> reqwest::Result<reqwest::Client> {
        let is_on = |key| {
            options.get_config_value(&key).is_some_and(|it| {
                ["1", "true", "on", "yes", "y"].contains(&&*it.to_ascii_lowercase())
            })
        };
        let checks = !is_on(ClientConfigKey::AllowInvalidCertificates);
        let tls = self.tls.get_or_init(|| tls_config(&self.variables, checks)).clone();
        let mut builder = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .user_agent("tidemark")
            .http1_only()
            .https_only(!is_on(ClientConfigKey::AllowHttp))
            .connect_timeout(CONNECT_TIME_MAX);
        if let Some(proxy) = options.get_config_value(&ClientConfigKey::ProxyUrl) {
            let excluded = options.get_config_value(&ClientConfigKey::ProxyExcludes);
            let excluded = excluded.and_then(|it| reqwest::NoProxy::from_string(&it));
            builder = builder.proxy(reqwest::Proxy::all(proxy)?.no_proxy(excluded));
        }
        if let Some(time) = read_timeout {
            builder = builder.read_timeout(time);
        }
        builder.build()
    }
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = |read_timeout| {
            let failed = |why: reqwest::Error| object_store::Error::Generic {
                store: "S3",
                source: why.into(),
            };
            self.client(options, read_timeout).map_err(failed)
        };
        Ok(HttpClient::new(Service {
            reading: client(Some(SILENCE_MAX))?,
            uploading: client(None)?,
        }))
    }
}

/// The variables have secrets.
impl fmt::Debug for Connector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Connector")
    }
}

#[derive(Debug)]
struct Service {
    reading: reqwest::Client,
    /// A limit on silence would count all the time in which a body is being sent.
    uploading: reqwest::Client,
}

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes = request.body().content_length();
        if bytes == 0 {
            return self.reading.call(request).await;
        }
        let exchange = async {
            let (head, body) = self.uploading.call(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let time_max =
            SILENCE_MAX + Duration::from_secs(bytes as u64) / UPLOAD_BYTES_PER_SECOND_MIN;
        timeout(time_max, exchange)
            .await
            .map_err(|why| HttpError::new(HttpErrorKind::Timeout, why))?
    }
}
