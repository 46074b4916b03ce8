//! Reads the `AWS_` variables as files of variables really have them, and refuses those at which the library would panic.

use std::collections::BTreeMap;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};

/// The variables of a process. An empty one counts as unset.
#[derive(Clone, Default)]
pub(crate) struct Variables(BTreeMap<String, String>);

impl Variables {
    pub fn of_process() -> Self {
        let lossy = |text: std::ffi::OsString| text.to_string_lossy().into_owned();
        Self::new(std::env::vars_os().map(|(name, value)| (lossy(name), lossy(value))))
    }

    pub fn new(variables: impl IntoIterator<Item = (String, String)>) -> Self {
        let is_set = |value: &str| !["", "\"\"", "''"].contains(&value.trim());
        Self(variables.into_iter().filter(|(_, value)| is_set(value)).collect())
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    /// An error names the variable, and never quotes it.
    pub fn builder(&self) -> Result<AmazonS3Builder, String> {
        // As with Amazon's own tools, an endpoint that begins with `http://` is enough.
        let mut builder = AmazonS3Builder::new().with_allow_http(true);
        for (name, value) in self.0.iter().filter(|(name, _)| name.starts_with("AWS_")) {
            let Ok(key) = name.to_ascii_lowercase().parse() else { continue };
            let value = checked(key, value).map_err(|why| format!("{name} {why}"))?;
            builder = builder.with_config(key, value);
        }
        match [Key::AccessKeyId, Key::SecretAccessKey]
            .map(|it| builder.get_config_value(&it).is_some())
        {
            [true, false] => {
                Err("AWS_ACCESS_KEY_ID is set, and AWS_SECRET_ACCESS_KEY is not".to_owned())
            }
            [false, true] => {
                Err("AWS_SECRET_ACCESS_KEY is set, and AWS_ACCESS_KEY_ID is not".to_owned())
            }
            _ => Ok(builder),
        }
    }
}

fn checked(key: Key, value: &str) -> Result<String, &'static str> {
    if ['"', '\''].iter().any(|it| value.starts_with(*it) && value.trim_end().ends_with(*it)) {
        return Err("still has its quotes, as `docker run --env-file` leaves them");
    }
    let is_one_word = value.chars().all(|it| it.is_ascii_graphic());
    let is_name = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    match key {
        Key::Endpoint | Key::S3Endpoint | Key::StsEndpoint | Key::MetadataEndpoint => {
            endpoint(value.trim())
                .ok_or("must be a URL, such as https://HOST:PORT, with no user, space or query")
        }
        Key::AccessKeyId | Key::SecretAccessKey | Key::Token | Key::Region | Key::DefaultRegion
            if !is_one_word =>
        {
            Err("has a space, a line's end or the like")
        }
        Key::Region | Key::DefaultRegion if !value.chars().all(is_name) => {
            Err("must be the name of a region, such as eu-west-1")
        }
        _ => Ok(value.to_owned()),
    }
}

/// The library parses each address in two ways, so it gets the one spelling that both take.
fn endpoint(text: &str) -> Option<String> {
    let url = reqwest::Url::parse(text).ok()?;
    let is_plain = ["http", "https"].contains(&url.scheme())
        && text.chars().all(|it| it.is_ascii_graphic() && !"@?#,${}<>".contains(it))
        && !url.path().contains("//");
    (is_plain && url.as_str().parse::<http::Uri>().is_ok())
        .then(|| url.as_str().trim_end_matches('/').to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(name: &str, value: &str, key: Key) -> Result<Option<String>, String> {
        let keys =
            [("AWS_ACCESS_KEY_ID", "made-up"), ("AWS_SECRET_ACCESS_KEY", "made-up"), (name, value)];
        let variables =
            Variables::new(keys.map(|(name, value)| (name.to_owned(), value.to_owned())));
        variables.builder().map(|it| it.get_config_value(&key))
    }

    #[test]
    fn an_endpoint_is_mended_or_refused_by_its_name() {
        let read = |value| read("AWS_ENDPOINT_URL", value, Key::Endpoint);
        for text in [
            "http:/127.0.0.1:9",
            "HTTP://127.0.0.1:9/",
            "http:127.0.0.1:9",
            "http:///127.0.0.1:9",
            "http:\\\\127.0.0.1:9",
            " http://127.0.0.1:9\r",
        ] {
            assert_eq!(read(text), Ok(Some("http://127.0.0.1:9".to_owned())), "{text}");
        }
        for text in [
            "127.0.0.1:9",
            "localhost:9",
            "s3://a",
            "http://",
            "http://a:b@c",
            "http://a?b",
            "http://a:99999",
            "http://${HOST}",
            "http://http://a",
            "\"http://a\"",
            "http://a,b",
            "http://a # b",
        ] {
            assert!(read(text).unwrap_err().starts_with("AWS_ENDPOINT_URL "), "{text}");
        }
    }

    #[test]
    fn an_empty_variable_is_unset_and_a_spoilt_one_is_named() {
        for (name, key) in [
            ("AWS_SESSION_TOKEN", Key::Token),
            ("AWS_REGION", Key::Region),
            ("AWS_ENDPOINT_URL_S3", Key::S3Endpoint),
        ] {
            for empty in ["", " ", "\r", "\"\""] {
                assert_eq!(read(name, empty, key), Ok(None));
            }
            for spoilt in ["'secret'", "secret\r", "se cret"] {
                let why = read(name, spoilt, key).unwrap_err();
                assert!(why.starts_with(name) && !why.contains("cret"), "{why}");
            }
        }
        assert!(read("AWS_REGION", "eu/west", Key::Region).is_err());
        assert!(read("AWS_SECRET_ACCESS_KEY", "a", Key::Token).is_ok());
    }
}
