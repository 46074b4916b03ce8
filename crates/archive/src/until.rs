//! Reads `--until`, as people and their tools write it.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use chrono::DateTime;

/// The last second of the year 9999.
const MILLIS_MAX: u64 = 253_402_300_799_000;
/// Each has its year in four digits, and its month as a word or after the year, so none can be misread.
const FORMATS: [&str; 9] = [
    "%Y-%m-%dT%H:%M:%S%.f %#z",
    "%Y-%m-%d %H:%M:%S%.f %#z",
    "%Y-%m-%dT%H:%M %#z",
    "%Y-%m-%d %H:%M %#z",
    "%Y/%m/%d %H:%M:%S%.f %#z",
    "%Y%m%dT%H%M%S%.f %#z",
    // `date -R`, `date` and `git log`.
    "%a, %d %b %Y %H:%M:%S %#z",
    "%a %b %e %H:%M:%S %#z %Y",
    "%a %b %e %H:%M:%S %Y %#z",
];

/// A point in a ledger's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// Just after the write with this revision.
    Revision(u64),
    /// In milliseconds since 1970, by the leader's clock.
    Time(u64),
}

impl FromStr for Until {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim().trim_matches(['"', '\'']);
        text.parse().ok().map(Self::Revision).or_else(|| millis_of(text).map(Self::Time)).ok_or_else(|| {
            "give a revision, or a time with its date and its zone, such as 2027-01-10T14:02:00Z or \
             2027-01-10T15:02:00+01:00. A zone is Z, UTC or an offset, since a name like CST has several meanings"
                .to_owned()
        })
    }
}

fn millis_of(text: &str) -> Option<u64> {
    let text = with_plain_zone(text);
    let parsed = FORMATS.iter().find_map(|it| DateTime::parse_from_str(&text, it).ok());
    let parsed = parsed.or_else(|| DateTime::parse_from_str(text.strip_prefix('@')?, "%s%.f").ok());
    u64::try_from(parsed?.timestamp_millis()).ok()
}

/// Leaves only the offset of a zone, and writes a decimal comma as a point.
fn with_plain_zone(text: &str) -> String {
    let mut text = text.to_ascii_uppercase().replace('\u{2212}', "-");
    if let Some(at) =
        text.rfind(',').filter(|at| text[at + 1..].starts_with(|it: char| it.is_ascii_digit()))
    {
        text.replace_range(at..=at, ".");
    }
    // Go, Java and JavaScript add the zone's name to its offset.
    let has_offset = |it: &str| {
        it.rsplit_once(['+', '-']).is_some_and(|(before, _)| before.contains(':'))
            || it.ends_with('Z')
    };
    let name_at = text
        .find(['[', '('])
        .or(text.rfind(' ').filter(|at| text[at + 1..].chars().all(|it| it.is_ascii_alphabetic())));
    if let Some(at) = name_at.filter(|at| has_offset(text[..*at].trim_end())) {
        text.truncate(at);
    }
    for name in ["UTC", "GMT"] {
        text = match text.split_once(name) {
            Some((before, after)) if after.starts_with(['+', '-']) => format!("{before}{after}"),
            Some((before, after)) => format!("{before}Z{after}"),
            None => text,
        };
    }
    // The parser wants two digits for the hours of an offset.
    if let Some(at) = text
        .rfind(['+', '-'])
        .filter(|at| text[at + 1..].split(':').next().is_some_and(|it| it.len() == 1))
    {
        text.insert(at + 1, '0');
    }
    text.trim_end().to_owned()
}

impl fmt::Display for Until {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Revision(revision) => write!(f, "revision {revision}"),
            Self::Time(millis) => f.write_str(&time_of(millis)),
        }
    }
}

/// Milliseconds since 1970, in the form that `--until` takes.
pub fn time_of(millis: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(millis.min(MILLIS_MAX)))
        .to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_with_any_usual_spelling_of_its_zone() {
        for text in [
            "2027-01-10T15:02:00+0100",
            "2027-01-10T15:02:00+01",
            "2027-01-10T15:02+01:00",
            "2027-01-10 15:02:00 +0100",
            "2027-01-10 15:02:00.000000123 +0100 CET",
            "2027-01-10 14:02:00 +0000 UTC",
            "2027-01-10T15:02:00,000000000+01:00",
            "2027-01-10T15:02:00+01:00[Europe/Paris]",
            "2027-01-10T09:02:00\u{2212}05:00",
            "2027-01-10 19:32:00 GMT+5:30",
            "2027-01-10 15:02:00 UTC+1",
            "2027-01-10 14:02:00 UTC",
            "2027-01-10 14:02 utc",
            "2027-01-10T14:02:00GMT",
            "2027-01-10 14:02:00 Z",
            "\"2027-01-10T14:02:00Z\"\r",
            "2027/01/10 14:02:00 +0000",
            "20270110T140200Z",
            "Sun, 10 Jan 2027 15:02:00 +0100",
            "Sun, 10 Jan 2027 14:02:00 GMT",
            "Sun Jan 10 14:02:00 UTC 2027",
            "Sun Jan 10 09:02:00 2027 -0500",
            "@1799589720",
        ] {
            assert_eq!(text.parse(), Ok(Until::Time(1_799_589_720_000)), "{text}");
        }
        for text in [
            "2027-01-10 15:02:00 CET",
            "2027-01-10 02:02:00 PM",
            "01/02/2027 14:02:00Z",
            "2027-01-10 14:02",
        ] {
            assert!(text.parse::<Until>().is_err(), "{text}");
        }
    }
}
