//! Refuses a path that a person did not mean as the name of a local file.
//!
//! Linux takes any bytes for a name. So `s3://ledger/monday`, or `"/volume/data"` with its quotes, would become a new
//! folder in the working directory, and the data would lie where nobody looks for it.

use std::path::{Path, PathBuf};

const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];

/// Returns a path from a flag, a variable or a file, or says in one line what was left in it.
///
/// # Examples
///
/// ```
/// assert!(tidemark_disk::typed_path("/volume/data".into()).is_ok());
/// assert!(tidemark_disk::typed_path("${VOLUME}/data".into()).is_err());
/// ```
pub fn typed_path(path: PathBuf) -> Result<PathBuf, String> {
    let text = path.to_string_lossy();
    let first = text.split('/').next().unwrap_or_default();
    let names_host = first.match_indices(':').any(|(at, _)| !is_in_time(first.as_bytes(), at));
    if names_host || first.starts_with(r"\\") {
        return Err(
            "this is a URL or a path on another machine, and only a local path is served. \
                    For a local folder of that name, begin with `./`"
                .to_owned(),
        );
    }
    if first.starts_with('~') && !Path::new(first).exists() {
        return Err("only a shell expands `~`, so give the whole path".to_owned());
    }
    match leftover_in(&text) {
        Some(leftover) => Err(format!(
            "the path has {leftover}. Give the plain path. If a folder of this very name holds data, \
             move that to the place that was meant, or give a link to it"
        )),
        None => Ok(path),
    }
}

/// Whether the colon at this place is like that of `monday-02:00`, and so follows no host and no scheme.
fn is_in_time(name: &[u8], colon: usize) -> bool {
    let digits = name[colon + 1..].iter().take_while(|it| it.is_ascii_digit()).count();
    name[..colon].last().is_some_and(u8::is_ascii_digit) && digits == 2 && name[colon + 1] < b'6'
}

/// What a shell, a template or a file of variables should have removed.
fn leftover_in(text: &str) -> Option<&'static str> {
    let any_name = |test: &dyn Fn(&str) -> bool| text.split('/').any(test);
    let starts_variable = |it: char| it.is_ascii_alphabetic() || "_{(".contains(it);
    let is_placeholder = |name: &str| match name.as_bytes() {
        [b'%', letter, ..] | [.., b'%', letter] => letter.is_ascii_alphabetic(),
        name => matches!(name, [b'<', .., b'>']),
    };
    if text.contains(char::is_control) || text.contains(['\u{feff}', '\u{200b}']) {
        Some("an invisible character, such as the carriage return of a Windows file")
    } else if any_name(&|name| name.starts_with(QUOTES) || name.ends_with(QUOTES)) {
        Some("quotes, which a file of variables keeps")
    } else if text.split('$').skip(1).any(|it| it.starts_with(starts_variable))
        || text.contains("{{")
        || any_name(&is_placeholder)
    {
        Some("a variable that nothing has expanded")
    } else if text.contains(" #") {
        Some("a comment")
    } else if text.trim() != text {
        Some("a space at one end")
    } else if text.starts_with('=') || text.ends_with([';', ',', '\\']) {
        Some("punctuation at one end")
    } else if [",/", ", /", ";/"].iter().any(|it| text.contains(it)) {
        Some("a list of several paths")
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_that_was_not_meant_so_is_refused_with_its_cause() {
        let table: [(&str, &[&str]); 11] = [
            (
                "URL",
                &["ada@host:backups", r"\\nas\a", "10.0.0.5:9000/a", "store1:80/a", "nas2:2027"],
            ),
            ("variable", &["/var/lib/tidemark-%i", "/mnt/n%H/a", "<no value>/a", "/mnt/<name>"]),
            ("several", &["/mnt/a,/mnt/b", "/mnt/a, /mnt/b", "/mnt/a;/mnt/b"]),
            (
                "URL",
                &["s3://ledger/monday", "s3:/a", "file:///a", "ada@host:/a", "host:a/b", r"C:\a"],
            ),
            ("only a shell", &["~", "~/a", "~ada/a"]),
            ("invisible", &["/volume\r", "/volume\n", "\u{feff}/volume", "/volume\t"]),
            ("quotes", &["\"/volume/a\"", "'/volume'", "“/volume”", "/volume/\"a\"/b", "`pwd`/a"]),
            (
                "variable",
                &["${V}/a", "$V/a", "/mnt/$(V)", "/mnt/n$_N", "%V%/a", "%S/a", "/{{ v }}"],
            ),
            ("comment", &["/volume # the ledger"]),
            ("space", &[" /volume", "/volume ", "/volume\u{a0}"]),
            ("punctuation", &["=/volume", "/volume;", "/volume,", "/volume \\"]),
        ];
        for (cause, paths) in table {
            for path in paths {
                let refusal = typed_path(path.into()).expect_err(path);
                assert!(refusal.contains(cause), "{path:?}: {refusal}");
            }
        }
    }

    #[test]
    fn an_unusual_name_is_kept_as_it_is() {
        for path in [
            "monday-02:00:00",
            "monday-02:00/",
            "2027-01-10T02:00:00+01:00/ledger",
            "/backups/2027-01-10T02:00:00/a",
            "./s3:/ledger/monday",
            "./~/a",
            "/pods/kubernetes.io~csi/a~",
            "/mnt/c$/ada's ledger",
            "/a/100%/b=c/#1/größe",
            ".",
        ] {
            assert_eq!(typed_path(path.into()), Ok(path.into()));
        }
    }

    /// However a plain path is put together, it passes, and its quoted form does not.
    #[test]
    fn plain_names_pass_and_no_bytes_cause_a_panic() {
        use std::os::unix::ffi::OsStringExt;
        for seed in 0..2000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let plain: String = (0..rng.usize(1..20))
                .map(|_| rng.choice("ab9./-_é".chars().collect::<Vec<_>>()).unwrap())
                .collect();
            assert!(typed_path(plain.clone().into()).is_ok(), "{plain}");
            assert!(typed_path(format!("\"{plain}\"").into()).is_err(), "{plain}");
            let bytes: Vec<u8> = (0..rng.usize(..12)).map(|_| rng.u8(..)).collect();
            let path = PathBuf::from(std::ffi::OsString::from_vec(bytes));
            assert!(typed_path(path.clone()).is_err() || typed_path(path.clone()) == Ok(path));
        }
    }
}
