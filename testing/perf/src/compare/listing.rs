//! Lists every run in one short line, without judging any.

use serde_json::Value;

use super::Run;
use super::table::{median, short};
use crate::scenario::FOR_EACH_SECOND_AWAY;

const HEADING: &str =
    "p50/p99/p99.9 read99 served/s failed cpu-us driver-us stolen-ms late99 answers";

/// Renders each case's runs, with those of one variant together and in the order of their time.
pub(super) fn render(runs: &[Run]) -> String {
    let mut lines = vec![HEADING.to_owned()];
    for runs in runs.chunk_by(|one, next| std::ptr::eq(one.case, next.case)) {
        let typical = |pointer| {
            median(runs.iter().filter_map(|run| number(&run.results, pointer))).map(short)
        };
        let floor = typical("/floors/0/p50_ms").zip(typical("/floors/0/p99_ms"));
        let mut heading = vec![format!("[{}]", runs[0].case.name)];
        heading.extend(floor.map(|(p50, p99)| format!("floor {p50}/{p99}")));
        heading.extend(typical("/direct_write_ms").map(|ms| format!("disk {ms}")));
        heading
            .extend(typical("/measurements/0/traffic/round_trip_ms").map(|ms| format!("rtt {ms}")));
        lines.push(heading.join(" "));

        let mut runs: Vec<_> = runs.iter().collect();
        runs.sort_by_key(|run| &run.variant.name);
        lines.extend(runs.into_iter().flat_map(lines_of));
    }
    lines.join("\n")
}

/// A line for each of the run's measurements, and one for its failure.
pub(super) fn lines_of(run: &Run) -> Vec<String> {
    let measurements = run.results["measurements"].as_array().map_or(&[][..], Vec::as_slice);
    let line = |measurement: &Value| match measurement["label"].as_str() {
        Some(label) if measurements.len() > 1 => format!("{label}: {}", figures(measurement)),
        _ => figures(measurement),
    };
    let catch_up = (["checks", "notes"]
        .iter()
        .filter_map(|it| run.results[it].as_array())
        .flatten())
    .filter(|it| it["name"].as_str().is_some_and(|name| name.contains(FOR_EACH_SECOND_AWAY)))
    .filter_map(|it| Some(format!("catch-up {} s/s away", short(it["value"].as_f64()?))));
    let lines = measurements.iter().map(line).chain(catch_up).chain(run.failure.clone());
    lines.map(|line| format!("{} {line}", run.variant.name)).collect()
}

fn figures(measurement: &Value) -> String {
    let at = |pointer| number(measurement, pointer);
    let cell = |value: Option<f64>| value.map_or("-".into(), short);
    let latencies = ["/writes/p50_ms", "/writes/p99_ms", "/writes/p999_ms"];
    let failures = ["/writes/refused", "/writes/unknown", "/reads/refused", "/reads/unknown"];
    let answers = if measurement["wrong_answers"] != 0 {
        "WRONG"
    } else if measurement["read_back_error"].is_null() {
        "ok"
    } else {
        "UNREAD"
    };
    [
        latencies.map(at).map(cell).join("/"),
        cell(at("/reads/p99_ms")),
        cell(at("/writes/per_second").map(f64::round)),
        cell(failures.into_iter().map(at).sum()),
        cell(at("/usage/cpu_us_per_write").map(f64::round)),
        cell(at("/usage/driver_us_per_write")),
        cell(at("/usage/stolen_ms").map(f64::round)),
        cell(at("/lateness/p99_ms")),
        answers.into(),
    ]
    .join(" ")
}

fn number(object: &Value, pointer: &str) -> Option<f64> {
    object.pointer(pointer)?.as_f64()
}

#[test]
fn a_line_counts_every_failure_and_shows_a_wrong_answer() {
    let measurement = serde_json::json!({
        "writes": {"p50_ms": 1.234, "p99_ms": 12.34, "p999_ms": 2000, "per_second": 39_940.2, "refused": 1, "unknown": 2},
        "reads": {"p99_ms": 3.5, "refused": 4, "unknown": 8},
        "usage": {"cpu_us_per_write": 99.6, "driver_us_per_write": null, "stolen_ms": 19.999},
        "lateness": {"p99_ms": 0.25},
        "wrong_answers": 1,
    });
    assert_eq!(figures(&measurement), "1.23/12.3/2000 3.50 39.9k 15 100 - 20 0.25 WRONG");
}
