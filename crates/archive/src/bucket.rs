//! Blocking requests to a directory or to S3, through `object_store`.
//!
//! | What the archive assumes | In a directory | In S3 |
//! |---|---|---|
//! | An object appears whole or not at all, and is durable once its put has returned | A rename, between fsyncs | Any put |
//! | Of two creates of one name, at most one takes effect | A hard link | `If-None-Match: *`, which [`Bucket::check_store`] tests |
//! | A listing of up to 1,000 names has the newest manifest, or one of the 32 before it | | One request, and that test too |

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path as Name;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};

use crate::directory::Directory;
use crate::error::ArchiveError;
use crate::location::Location;
use crate::s3::{self, Variables};

/// What S3 lists in one reply.
const LISTED_MAX: usize = 1000;
/// No object comes near this, so one that is larger is not read.
const OBJECT_BYTES_MAX: u64 = 1 << 30;
/// How `EIO`, `EBADMSG` and `EUCLEAN` end.
const ROT_ERRORS: [&str; 3] = ["(os error 5)", "(os error 74)", "(os error 117)"];
const PROBE: &str = "probe";
const UNLISTED: &str = "the store has objects here that its listings do not show, so no archive could be found in it. \
    AWS_ENDPOINT_URL must not have the bucket's name in it. If it had, any earlier objects lie under s3://BUCKET/BUCKET/PREFIX";

/// How long a listing may take to show a new object.
const LISTING_DELAY_MAX: Duration = Duration::from_secs(3);
const LISTING_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(crate) struct Bucket {
    /// Without it, each request goes wherever the path of the directory leads at that moment.
    store: Option<Arc<Store>>,
    /// Its path, if it is a directory.
    pub directory: Option<PathBuf>,
    threads: Arc<Threads>,
}

enum Store {
    S3(Box<s3::Client>),
    Directory(Directory),
    /// The directory does not exist, so it reads as this empty store.
    Absent(InMemory),
}

impl Store {
    fn objects(&self) -> &dyn ObjectStore {
        match self {
            Self::S3(it) => it.store(),
            Self::Directory(it) => &it.store,
            Self::Absent(it) => it,
        }
    }
}

/// The runtime is there until the drop.
struct Threads(Option<Runtime>);

impl Drop for Threads {
    /// A directory may hang.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Bucket {
    /// It makes no request, and does not touch a directory, which may hang. Its `threads` carry the bytes to and from S3.
    pub fn open(
        location: &Location,
        variables: &Variables,
        threads: usize,
    ) -> Result<Self, ArchiveError> {
        let refused = |why: &dyn Error| {
            ArchiveError::Refused(format!("cannot use {location}: {}", explain(why)))
        };
        let (store, directory) = match location {
            Location::Directory(path) => {
                (None, Some(std::path::absolute(path).map_err(|why| refused(&why))?))
            }
            Location::S3 { bucket, prefix } => {
                let client = s3::Client::new(bucket, prefix, variables);
                let client = client.map_err(|why| {
                    ArchiveError::Refused(format!("cannot use {location}: {why}"))
                })?;
                (Some(Arc::new(Store::S3(Box::new(client)))), None)
            }
        };
        // Tokio panics if it is refused a thread.
        tidemark_task::require_threads(threads).map_err(|why| refused(&why))?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("archive-io")
            .enable_all()
            .build();
        let threads = Arc::new(Threads(Some(runtime.map_err(|why| refused(&why))?)));
        Ok(Self { store, directory, threads })
    }

    /// One whose requests all go to the directory that the path leads to now.
    pub fn pinned(&self) -> Result<Self, ArchiveError> {
        Ok(Self { store: Some(self.store()?), ..self.clone() })
    }

    /// Creates its directory, if it is one.
    pub fn create_directory(&self) -> Result<(), ArchiveError> {
        let Some(path) = &self.directory else { return Ok(()) };
        let failed = |why| ArchiveError::Unavailable(format!("cannot write its directory: {why}"));
        Directory::create(path).map_err(failed)
    }

    fn store(&self) -> Result<Arc<Store>, ArchiveError> {
        if let Some(store) = &self.store {
            return Ok(store.clone());
        }
        let opened = Directory::open(self.directory.as_ref().expect("a bucket has its store"));
        let failed = |why| ArchiveError::Unavailable(format!("cannot read its directory: {why}"));
        let absent = || Store::Absent(InMemory::new());
        Ok(Arc::new(opened.map_err(failed)?.map_or_else(absent, Store::Directory)))
    }

    pub fn runtime(&self) -> &Runtime {
        self.threads.0.as_ref().expect("only the drop takes it")
    }

    /// Waits for a request. Its directory stays open until then.
    fn request<T>(
        &self,
        request: impl AsyncFnOnce(&dyn ObjectStore) -> T,
    ) -> Result<T, ArchiveError> {
        let store = self.store()?;
        Ok(self.runtime().block_on(request(store.objects())))
    }

    /// A file system with checksums, or a bad sector, shows rot as an error. So does a mount that is lost, but for every file.
    pub fn get(&self, name: &str) -> Result<Bytes, ArchiveError> {
        let is_unreadable = |outcome: &Result<_, _>| {
            let has_sign = |why: &str| ROT_ERRORS.iter().any(|it| why.ends_with(it));
            self.directory.is_some()
                && matches!(outcome, Err(ArchiveError::Unavailable(why)) if has_sign(why))
        };
        let outcome = self.read(name);
        if is_unreadable(&outcome) && self.read(PROBE).is_ok() && is_unreadable(&self.read(name)) {
            return Err(ArchiveError::Damaged(name.to_owned(), "its disk cannot read it"));
        }
        outcome
    }

    fn read(&self, name: &str) -> Result<Bytes, ArchiveError> {
        self.request(async |store| {
            let found = store.get(&name.into()).await.map_err(|error| match error {
                object_store::Error::NotFound { .. } => ArchiveError::Missing(name.to_owned()),
                error => self.failed("read", name, &error),
            })?;
            if found.meta.size > OBJECT_BYTES_MAX {
                return Err(ArchiveError::Damaged(name.to_owned(), "it is far too large"));
            }
            found.bytes().await.map_err(|error| self.failed("read", name, &error))
        })?
    }

    pub fn has(&self, name: &str) -> Result<bool, ArchiveError> {
        match self.request(async |store| store.head(&name.into()).await)? {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(self.failed("read", name, &error)),
        }
    }

    /// Some of the names in a folder. They are all, or in S3 the first 1,000.
    pub fn first_names(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        self.listing(folder, if self.directory.is_some() { usize::MAX } else { LISTED_MAX })
    }

    pub fn names(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        self.listing(folder, usize::MAX)
    }

    fn listing(&self, folder: &str, count_max: usize) -> Result<Vec<String>, ArchiveError> {
        let listed = self.request(async |store| {
            let names = store.list(Some(&folder.into())).map_ok(|it| it.location.to_string());
            names.take(count_max).try_collect().await
        });
        listed?.map_err(|error| self.failed("list", folder, &error))
    }

    /// The folders in a folder, in order.
    pub fn folders(&self, folder: &str) -> Result<Vec<String>, ArchiveError> {
        let listed = self.request(async |it| it.list_with_delimiter(Some(&folder.into())).await)?;
        let listed = listed.map_err(|error| self.failed("list", folder, &error))?;
        let mut folders: Vec<_> = listed.common_prefixes.iter().map(Name::to_string).collect();
        folders.sort();
        Ok(folders)
    }

    #[expect(clippy::needless_pass_by_value, reason = "no caller keeps them")]
    pub fn put(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        self.write(name, &bytes, &PutMode::Overwrite).map(drop)
    }

    /// Returns false if the object exists. That may be the work of an earlier try of this very call.
    #[expect(clippy::needless_pass_by_value, reason = "no caller keeps them")]
    pub fn create(&self, name: &str, bytes: Bytes) -> Result<bool, ArchiveError> {
        self.write(name, &bytes, &PutMode::Create)
    }

    fn write(&self, name: &str, bytes: &Bytes, mode: &PutMode) -> Result<bool, ArchiveError> {
        let (store, is_create) = (self.store()?, *mode == PutMode::Create);
        if matches!(*store, Store::Absent(_)) {
            return Err(ArchiveError::Unavailable(format!(
                "cannot write {name}: the directory is gone"
            )));
        }
        let put = || {
            let (bytes, mode) = (bytes.clone().into(), mode.clone().into());
            self.runtime().block_on(store.objects().put_opts(&name.into(), bytes, mode))
        };
        let outcome = match (put(), &*store) {
            (Err(error), Store::S3(client)) if client.learn_from(&explain(&error)) => put(),
            (outcome, _) => outcome,
        };
        match outcome {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) if is_create => Ok(false),
            Err(error) => Err(self.failed("write", name, &error)),
        }
    }

    /// Refuses a server that ignores the condition of a create, where two members could replace each other's manifests.
    /// Refuses one that does not list what it has, too.
    pub fn check_store(&self) -> Result<(), ArchiveError> {
        let probe = Bytes::from("This object tests whether the store honours If-None-Match.\n");
        if self.create(PROBE, probe.clone())? && self.create(PROBE, probe.clone())? {
            let why = if self.get(PROBE).is_ok_and(|it| it == probe) {
                "this store ignores If-None-Match, so it cannot hold an archive: use a later version of it"
            } else {
                "this server does not keep what is put, so it is no S3 store: check AWS_ENDPOINT_URL"
            };
            return Err(ArchiveError::Refused(why.to_owned()));
        }
        self.check_lists()
    }

    /// Fails if a writer has left its probe here, and no listing shows that. No manifest could then be found.
    pub fn check_lists(&self) -> Result<(), ArchiveError> {
        let began = Instant::now();
        while self.directory.is_none() && self.has(PROBE)? {
            let listed = self.request(async |store| store.list_with_delimiter(None).await)?;
            let listed = listed.map_err(|error| self.failed("list", "the archive", &error))?;
            if listed.objects.iter().any(|it| it.location.as_ref() == PROBE) {
                break;
            }
            if began.elapsed() > LISTING_DELAY_MAX {
                return Err(ArchiveError::Refused(UNLISTED.to_owned()));
            }
            std::thread::sleep(LISTING_PAUSE);
        }
        Ok(())
    }

    /// An object that is gone already is no failure.
    pub fn delete(&self, names: Vec<String>) -> Result<(), ArchiveError> {
        let failure = self.request(async |store| {
            let deleted = store.delete_stream(stream::iter(names).map(|it| Ok(it.into())).boxed());
            let is_failure = |it: &_| !matches!(it, object_store::Error::NotFound { .. });
            deleted.filter_map(async |it| it.err().filter(is_failure)).boxed().next().await
        });
        failure?.map_or(Ok(()), |error| Err(self.failed("delete", "old objects", &error)))
    }

    fn failed(&self, verb: &str, name: &str, error: &object_store::Error) -> ArchiveError {
        // The library names a directory's files by the path of its handle, which would mean nothing to the reader.
        let cause = std::iter::successors(Some(error as &dyn Error), |it| (*it).source()).last();
        let cause = cause.filter(|_| self.directory.is_some()).unwrap_or(error);
        let why = format!("cannot {verb} {name}: {}", explain(cause));
        let why =
            s3::advice_on(&why).map_or_else(|| why.clone(), |advice| format!("{why}. {advice}"));
        match error {
            object_store::Error::PermissionDenied { .. }
            | object_store::Error::Unauthenticated { .. } => ArchiveError::Refused(why),
            _ => ArchiveError::Unavailable(why),
        }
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
