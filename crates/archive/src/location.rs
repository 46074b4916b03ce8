//! Where an archive is, as an operator writes it.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use tidemark_log::disk::typed_path;

/// A directory, `file:///directory` or `s3://bucket/prefix`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// It may not exist yet.
    Directory(PathBuf),
    /// The `AWS_` variables say where the bucket is.
    S3 {
        /// The bucket's name.
        bucket: String,
        /// It has no slash at either end, and may be empty.
        prefix: String,
    },
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let directory = |path: &str| typed_path(path.into()).map(Self::Directory);
        let scheme =
            text.split_once(':').filter(|(it, rest)| !it.contains('/') && rest.starts_with('/'));
        let Some((scheme, rest)) = scheme else {
            return if text.is_empty() {
                Err("give a directory or a URL".into())
            } else if text.to_ascii_lowercase().starts_with("s3//") {
                // Each member would write to a folder of its own machine.
                Err("write it with a colon, as s3://BUCKET/PREFIX".into())
            } else {
                directory(text)
            };
        };
        match (scheme.to_ascii_lowercase().as_str(), rest.strip_prefix("//")) {
            ("s3", Some(rest)) => in_bucket(rest),
            ("s3", None) => Err("write it with two slashes, as s3://BUCKET/PREFIX".into()),
            ("file", rest_after_slashes) => {
                let path = rest_after_slashes
                    .map_or(rest, |it| it.strip_prefix("localhost").unwrap_or(it));
                if !path.starts_with('/') {
                    return Err("write it with three slashes, as file:///DIRECTORY".into());
                }
                let path = percent_encoding::percent_decode_str(path).decode_utf8();
                directory(&path.map_err(|_| "its escapes are not UTF-8")?)
            }
            _ => Err(format!(
                "this is a URL whose scheme `{scheme}` is not served. Give a directory, file:///DIRECTORY or \
                 s3://BUCKET/PREFIX. The address of an S3 server goes in AWS_ENDPOINT_URL"
            )),
        }
    }
}

fn in_bucket(text: &str) -> Result<Location, String> {
    let (bucket, prefix) = text.split_once('/').unwrap_or((text, ""));
    let is_name = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
    if bucket.is_empty() || !bucket.chars().all(is_name) {
        return Err("write it as s3://BUCKET/PREFIX. The server's address goes in AWS_ENDPOINT_URL, and the keys in \
                    AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            .into());
    }
    let parts: Vec<_> = prefix.split('/').filter(|it| !it.is_empty()).collect();
    let is_part = |part: &&str| {
        ![".", ".."].contains(part)
            && part.chars().all(|it| it.is_alphanumeric() || "-._=:@+".contains(it))
    };
    if !parts.iter().all(is_part) {
        return Err("each part of its prefix must be a name of letters, digits and -._=:@+".into());
    }
    Ok(Location::S3 { bucket: bucket.to_owned(), prefix: parts.join("/") })
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } if prefix.is_empty() => write!(f, "s3://{bucket}"),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_read_as_people_write_it() {
        for (text, meant) in [
            ("/mnt/a", "/mnt/a"),
            ("backups/2027-01-10T05:20:09", "backups/2027-01-10T05:20:09"),
            ("file:///mnt/a%20b", "/mnt/a b"),
            ("file://localhost/mnt/a", "/mnt/a"),
            ("file:/mnt/a", "/mnt/a"),
            ("s3://ledger", "s3://ledger"),
            ("S3://ledger//eu/prod/", "s3://ledger/eu/prod"),
        ] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), meant);
        }
    }

    #[test]
    fn any_other_gets_an_error_that_names_the_cause() {
        for (text, cause) in [
            ("", "give a directory"),
            ("gs://ledger/a", "`gs` is not served"),
            ("https://s3.example.com/ledger", "AWS_ENDPOINT_URL"),
            ("s3:/ledger/a", "two slashes"),
            ("s3//ledger/a", "a colon"),
            ("s3://", "s3://BUCKET/PREFIX"),
            ("s3://host:9000/ledger", "AWS_ENDPOINT_URL"),
            ("s3://key@ledger/a", "AWS_ACCESS_KEY_ID"),
            ("s3://ledger/a?region=eu", "each part"),
            ("s3://ledger/${CLUSTER}", "each part"),
            ("s3://ledger/../a", "each part"),
            ("file://mnt/a", "three slashes"),
            ("host:archive", "another machine"),
            ("~/archive", "only a shell"),
        ] {
            let why = text.parse::<Location>().unwrap_err();
            assert!(why.contains(cause), "{text}: {why}");
        }
    }
}
