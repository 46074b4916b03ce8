//! The client of a bucket: its settings, its connections, and what to say when it is refused.

mod advice;
mod transport;
mod trust;
mod variables;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, Checksum};
use object_store::path::Path as Name;
use object_store::prefix::PrefixStore;

pub(crate) use self::advice::advice_on;
use self::transport::Connector;
pub(crate) use self::variables::Variables;

/// The library repeats a failed request this often, within this time. Longer outages are its callers' to wait for.
const RETRIES_MAX: usize = 4;
const RETRY_TIME_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Client {
    plain: PrefixStore<AmazonS3>,
    /// A bucket with Object Lock takes a put only with a checksum, and some other stores refuse one.
    with_checksums: PrefixStore<AmazonS3>,
    needs_checksums: AtomicBool,
}

impl Client {
    /// It makes no request.
    pub fn new(bucket: &str, prefix: &str, variables: &Variables) -> Result<Self, String> {
        let retry = RetryConfig {
            max_retries: RETRIES_MAX,
            retry_timeout: RETRY_TIME_MAX,
            ..RetryConfig::default()
        };
        let builder = variables.builder()?.with_bucket_name(bucket).with_retry(retry);
        let builder = builder.with_http_connector(Connector::new(variables));
        let prefix = Name::parse(prefix).map_err(|why| why.to_string())?;
        let [plain, with_checksums] =
            [builder.clone(), builder.with_checksum_algorithm(Checksum::SHA256)].map(|it| {
                it.build()
                    .map(|s3| PrefixStore::new(s3, prefix.clone()))
                    .map_err(|why| why.to_string())
            });
        Ok(Self { plain: plain?, with_checksums: with_checksums?, needs_checksums: false.into() })
    }

    pub fn store(&self) -> &PrefixStore<AmazonS3> {
        if self.needs_checksums.load(Relaxed) { &self.with_checksums } else { &self.plain }
    }

    /// Takes the words with which a put was refused. Returns whether it is worth repeating, since later puts have a checksum.
    pub fn learn_from(&self, refusal: &str) -> bool {
        let refusal = refusal.to_ascii_lowercase();
        let wants_checksum =
            ["content-md5", "x-amz-checksum"].iter().any(|it| refusal.contains(it));
        self.needs_checksums.fetch_or(wants_checksum, Relaxed);
        wants_checksum
    }
}
