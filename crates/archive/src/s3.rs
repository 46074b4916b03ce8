//! Makes the client of a bucket from the `AWS_` variables.

use std::time::Duration;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder};

use crate::error::ArchiveError;

/// The library repeats a failed request this often, within this time. Longer outages are its callers' to wait for.
const RETRIES_MAX: usize = 4;
const RETRY_TIME_MAX: Duration = Duration::from_secs(10);

/// It makes no request.
pub(crate) fn client(bucket: &str) -> Result<object_store::Result<AmazonS3>, ArchiveError> {
    // It fails only if it has been done already.
    #[allow(deprecated, reason = "it is the provider that the server has")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig {
        max_retries: RETRIES_MAX,
        retry_timeout: RETRY_TIME_MAX,
        ..RetryConfig::default()
    };
    let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
    // As with Amazon's own tools, an endpoint that begins with `http://` is enough.
    if std::env::var_os("AWS_ALLOW_HTTP").is_none() {
        builder = builder.with_allow_http(true);
    }
    check_variables()?;
    Ok(builder.build())
}

/// The library would panic at its first request to an address without a scheme, or with a line's end in a header.
fn check_variables() -> Result<(), ArchiveError> {
    for variable in [
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
        "AWS_SESSION_TOKEN",
        "AWS_REGION",
        "AWS_DEFAULT_REGION",
    ] {
        if std::env::var(variable).is_ok_and(|it| !it.chars().all(|it| it.is_ascii_graphic())) {
            return Err(ArchiveError::Refused(format!(
                "{variable} has a space, a line's end or the like"
            )));
        }
    }
    for variable in ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"] {
        let is_url = |text: &str| {
            reqwest::Url::parse(text).is_ok_and(|it| ["http", "https"].contains(&it.scheme()))
                && text.chars().all(|it| it.is_ascii_graphic() && it != '@')
        };
        if std::env::var(variable).is_ok_and(|it| !is_url(&it)) {
            return Err(ArchiveError::Refused(format!(
                "{variable} must be a URL, such as https://HOST:PORT"
            )));
        }
    }
    Ok(())
}
