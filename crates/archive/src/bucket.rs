//! Blocking requests to a directory or to S3, through `object_store`.
//!
//! | What the archive assumes | In a directory | In S3 |
//! |---|---|---|
//! | An object appears whole or not at all, and is durable once its put has returned | A rename, between fsyncs | Any put |
//! | Of two creates of one name, at most one takes effect | A hard link | `If-None-Match: *`, which [`Bucket::check_creates`] tests |
//! | A listing of up to 1,000 names has the newest manifest, or one of the 32 before it | | One request |

use std::error::Error;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Name;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::{Builder, Runtime};

use crate::error::ArchiveError;
use crate::location::Location;

/// The library repeats a failed request this often, within this time. Longer outages are its callers' to wait for.
const RETRIES_MAX: usize = 4;
const RETRY_TIME_MAX: Duration = Duration::from_secs(10);
/// What S3 lists in one reply.
const LISTED_MAX: usize = 1000;
/// No object comes near this, so one that is larger is not read.
const OBJECT_BYTES_MAX: u64 = 1 << 30;
const PROBE: &str = "probe";

pub(crate) struct Bucket {
    store: Box<dyn ObjectStore>,
    /// Its path, if it is a directory.
    pub directory: Option<PathBuf>,
    /// It is there until the drop.
    runtime: Option<Runtime>,
}

impl Bucket {
    /// It makes no request, and creates nothing. Its `threads` carry the bytes to and from S3.
    pub fn open(location: &Location, threads: usize) -> Result<Self, ArchiveError> {
        let refused = |why: &dyn Error| {
            ArchiveError::Refused(format!("cannot use {location}: {}", explain(why)))
        };
        let (store, directory): (Box<dyn ObjectStore>, _) = match location {
            Location::Directory(path) => {
                let path = resolve(path).map_err(|why| refused(&why))?;
                let prefix = Name::from_absolute_path(&path).map_err(|why| refused(&why))?;
                let files = LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true);
                (Box::new(PrefixStore::new(files, prefix)), Some(path))
            }
            Location::S3 { bucket, prefix } => {
                // It fails only if it has been done already.
                #[allow(deprecated, reason = "it is the provider that the server has")]
                let _ = rustls::crypto::ring::default_provider().install_default();
                let retry = RetryConfig {
                    max_retries: RETRIES_MAX,
                    retry_timeout: RETRY_TIME_MAX,
                    ..RetryConfig::default()
                };
                let mut builder =
                    AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                // As with Amazon's own tools, an endpoint that begins with `http://` is enough.
                if std::env::var_os("AWS_ALLOW_HTTP").is_none() {
                    builder = builder.with_allow_http(true);
                }
                check_variables()?;
                let (s3, prefix) =
                    (builder.build().map_err(|why| refused(&why))?, Name::parse(prefix));
                (Box::new(PrefixStore::new(s3, prefix.map_err(|why| refused(&why))?)), None)
            }
        };
        // Tokio panics if it is refused a thread.
        tidemark_task::require_threads(threads).map_err(|why| refused(&why))?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("archive-io")
            .enable_all()
            .build();
        Ok(Self { store, directory, runtime: Some(runtime.map_err(|why| refused(&why))?) })
    }

    pub fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("only the drop takes it")
    }

    pub fn get(&self, name: &str) -> Result<Bytes, ArchiveError> {
        let found = self.runtime().block_on(self.store.get(&name.into()));
        let found = found.map_err(|error| match error {
            object_store::Error::NotFound { .. } => ArchiveError::Missing(name.to_owned()),
            error => failed("read", name, &error),
        })?;
        if found.meta.size > OBJECT_BYTES_MAX {
            return Err(ArchiveError::Damaged(name.to_owned(), "it is far too large"));
        }
        self.runtime().block_on(found.bytes()).map_err(|error| failed("read", name, &error))
    }

    pub fn has(&self, name: &str) -> Result<bool, ArchiveError> {
        match self.runtime().block_on(self.store.head(&name.into())) {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(failed("read", name, &error)),
        }
    }

    /// Some of the names in a folder. They are all, or in S3 the first 1,000.
    pub fn first_names(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        let count = if self.directory.is_some() { usize::MAX } else { LISTED_MAX };
        self.collect(folder, self.listing(folder).take(count).boxed())
    }

    pub fn names(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        self.collect(folder, self.listing(folder))
    }

    fn listing(&self, folder: &str) -> BoxStream<'static, object_store::Result<String>> {
        self.store.list(Some(&folder.into())).map_ok(|it| it.location.to_string()).boxed()
    }

    fn collect(
        &self,
        folder: &str,
        names: BoxStream<'_, object_store::Result<String>>,
    ) -> Result<Vec<String>, ArchiveError> {
        self.runtime().block_on(names.try_collect()).map_err(|error| failed("list", folder, &error))
    }

    /// The folders in a folder, in order.
    pub fn folders(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        let listed = self.runtime().block_on(self.store.list_with_delimiter(Some(&folder.into())));
        let listed = listed.map_err(|error| failed("list", folder, &error))?;
        let mut folders: Vec<_> = listed.common_prefixes.iter().map(Name::to_string).collect();
        folders.sort();
        Ok(folders)
    }

    pub fn put(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        let put = self.runtime().block_on(self.store.put(&name.into(), bytes.into()));
        put.map(drop).map_err(|error| failed("write", name, &error))
    }

    /// Returns false if the object exists. That may be the work of an earlier try of this very call.
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError> {
        match self.runtime().block_on(self.store.put_opts(
            &name.into(),
            bytes.into(),
            PutMode::Create.into(),
        )) {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(failed("write", name, &error)),
        }
    }

    /// Refuses a server that ignores the condition of a create. Two members could there replace each other's manifests.
    pub fn check_creates(&self) -> Result<(), ArchiveError> {
        let create = || {
            self.create(
                PROBE,
                "This object tests whether the store honours If-None-Match.\n".into(),
            )
        };
        if create()? && create()? {
            let why = "this store ignores If-None-Match, so it cannot hold an archive: use a later version of it";
            return Err(ArchiveError::Refused(why.to_owned()));
        }
        Ok(())
    }

    /// An object that is gone already is no failure.
    pub fn delete(&self, names: Vec<String>) -> Result<(), ArchiveError> {
        let deleted = self.store.delete_stream(stream::iter(names).map(|it| Ok(it.into())).boxed());
        let mut failures = deleted
            .filter_map(async |it| {
                it.err().filter(|it| !matches!(it, object_store::Error::NotFound { .. }))
            })
            .boxed();
        self.runtime()
            .block_on(failures.next())
            .map_or(Ok(()), |error| Err(failed("delete", "old objects", &error)))
    }
}

impl Drop for Bucket {
    /// A directory may hang.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// The whole path of a directory that may not exist yet, without links or `..`.
fn resolve(path: &Path) -> std::io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let resolved = |it: &Path| {
        Some(it.canonicalize().ok()?.iter().chain(path.strip_prefix(it).ok()?).collect())
    };
    Ok(path.ancestors().find_map(resolved).unwrap_or_else(|| path.clone()))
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

fn failed(verb: &str, name: &str, error: &object_store::Error) -> ArchiveError {
    let why = format!("cannot {verb} {name}: {}", explain(error));
    match error {
        object_store::Error::PermissionDenied { .. }
        | object_store::Error::Unauthenticated { .. } => ArchiveError::Refused(why),
        _ => ArchiveError::Unavailable(why),
    }
}

/// One line, which ends with the first cause.
fn explain(error: &dyn Error) -> String {
    let (text, cause) =
        (error.to_string(), std::iter::successors(error.source(), |it| (*it).source()).last());
    let cause = cause.map(ToString::to_string).filter(|cause| !text.contains(cause));
    let text = cause.map_or_else(|| text.clone(), |cause| format!("{text}: {cause}"));
    without_echoes(&text).split_whitespace().collect::<Vec<_>>().join(" ")
}

/// Keeps only the code and the message of a server's reply. The rest may repeat our session token, and a node's status is public.
fn without_echoes(text: &str) -> String {
    let Some((before, reply)) = text.split_once('<') else { return text.to_owned() };
    let field = |tag| Some(reply.split_once(tag)?.1.split_once('<')?.0);
    let fields: Vec<_> = ["<Code>", "<Message>"].into_iter().filter_map(field).collect();
    format!("{before}{}", fields.join(": "))
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_error_does_not_repeat_what_the_request_had() {
        let said = "400: <?xml version=\"1.0\"?><Error><Code>ExpiredToken</Code><Message>It has expired.</Message>\
                    <Token-0>secret</Token-0></Error>";
        assert_eq!(super::without_echoes(said), "400: ExpiredToken: It has expired.");
    }
}
