//! The trials. A *trial* is a scenario with its flags, and the figures that are read from its
//! `results.json`.

use clap::builder::PossibleValue;
use serde_json::Value;

use super::table::{Figure, Kind, Target};

#[derive(Clone, Copy, Debug)]
pub(super) struct Trial {
    pub name: &'static str,
    pub scenario: &'static str,
    pub flags: &'static [&'static str],
    read: fn(&mut Reader),
    about: &'static str,
}

const fn trial(
    name: &'static str,
    scenario: &'static str,
    flags: &'static [&'static str],
    read: fn(&mut Reader),
    about: &'static str,
) -> Trial {
    Trial { name, scenario, flags, read, about }
}

#[rustfmt::skip]
const TRIALS: &[Trial] = &[
    trial("harbor", "harbor", &[], harbor, "CPU for each write, and the latency of writes and reads"),
    trial("zones", "harbor", &["--round-trip", "1ms"], zones, "harbor with the members 1 ms apart"),
    trial("leader-loss", "leader-loss", &[], leader_loss, "the pause and the failed writes after a kill and after silence"),
    trial("quiet", "quiet", &[], quiet, "the latency at 100 writes/s, and an idle node's CPU"),
    trial("main", "main", &[], whole_budget, "the whole budget, while a follower is lost and catches up"),
    trial("small", "small-rate", &[], small_rate, "the highest rate of small writes inside the budget, with reads"),
    trial("small-no-reads", "small-rate", &["--load", "--reads 0"], small_rate, "the same without reads"),
    trial("untuned", "untuned", &[], untuned, "the p99 under each of the untuned loads"),
    trial("hostile", "hostile", &[], hostile, "the p99 beside each of eight hostile clients"),
    trial("tls", "tls", &["--rounds", "1"], tls, "harbor under TLS"),
    trial("overload", "overload", &[], overload, "three times the capacity of the CPU"),
    trial("overload-links", "overload", &["--link-rate", "500Mbit", "--rate", "6000"], overload, "three times the capacity of links of 500 Mbit/s"),
];

impl clap::ValueEnum for Trial {
    fn value_variants<'a>() -> &'a [Self] {
        TRIALS
    }

    fn to_possible_value(&self) -> Option<PossibleValue> {
        Some(PossibleValue::new(self.name).help(self.about))
    }
}

impl Trial {
    /// Reads the figures of one run. A run that failed early may have none.
    pub(super) fn figures(&self, results: &Value) -> Vec<Figure> {
        let mut reader = Reader { results, figures: Vec::new() };
        (self.read)(&mut reader);
        reader.figures
    }
}

const CPU: &str = "/usage/cpu_us_per_write";
const WRITE_P50: &str = "/writes/p50_ms";
const WRITE_P99: &str = "/writes/p99_ms";
const READ_P50: &str = "/reads/p50_ms";
const READ_P99: &str = "/reads/p99_ms";
const BUDGET_P99: Target = Target::Limit(5.0);
const NO_HIGHER: Target = Target::TimesBase(1.0);
const ZERO: Target = Target::Limit(0.0);

fn harbor(run: &mut Reader) {
    run.measured("steady", CPU, "CPU us/write", Kind::Typical, Target::TimesBase(0.55));
    run.measured("steady", WRITE_P50, "write p50", Kind::Typical, NO_HIGHER);
    run.measured("steady", WRITE_P99, "write p99", Kind::Tail, NO_HIGHER);
    run.measured("steady", READ_P50, "read p50", Kind::Typical, NO_HIGHER);
    run.measured("steady", READ_P99, "read p99", Kind::Tail, NO_HIGHER);
}

fn zones(run: &mut Reader) {
    let twice_the_floor = Target::times(2.0, run.floor(WRITE_P50));
    run.measured("steady", WRITE_P50, "write p50", Kind::Typical, twice_the_floor);
    run.measured("steady", WRITE_P99, "write p99", Kind::Tail, BUDGET_P99);
    run.measured("steady", READ_P99, "read p99", Kind::Tail, BUDGET_P99);
}

fn leader_loss(run: &mut Reader) {
    for fault in ["kill", "silence"] {
        for (stated, name, kind) in [
            ("longest pause at the other nodes", "pause", Kind::Tail),
            ("failed writes at the other nodes", "failed elsewhere", Kind::Count),
            ("failed writes at the leader", "failed at leader", Kind::Information),
        ] {
            run.stated(&format!("[{fault}] {stated}"), &format!("{fault}: {name}"), kind, None);
        }
    }
}

fn quiet(run: &mut Reader) {
    run.measured("steady", WRITE_P50, "write p50", Kind::Typical, NO_HIGHER);
    run.measured("steady", WRITE_P99, "write p99", Kind::Tail, NO_HIGHER);
    run.stated("busiest idle node", "idle CPU %", Kind::IdleCpu, None);
}

fn whole_budget(run: &mut Reader) {
    run.measured("load", WRITE_P99, "write p99", Kind::Tail, BUDGET_P99);
    run.stated("commit p99.9", "write p99.9", Kind::Tail, None);
    run.stated("worst second's p99", "worst second", Kind::Tail, None);
    run.stated("read p99", "read p99", Kind::Tail, None);
    run.stated("longest gap", "longest gap", Kind::Tail, None);
    run.stated("elections", "elections", Kind::Count, None);
    run.limits_missed("load", "limits missed");
}

fn small_rate(run: &mut Reader) {
    run.stated("highest rate", "writes/s", Kind::Rate, Some(Target::TimesBase(2.0)));
}

fn untuned(run: &mut Reader) {
    for label in run.labels() {
        run.measured(label, WRITE_P99, &format!("{label}: p99"), Kind::Tail, BUDGET_P99);
        run.limits_missed(label, &format!("{label}: limits missed"));
    }
}

fn hostile(run: &mut Reader) {
    const UNDISTURBED: &str = "no attack";
    let beside_attack = Target::times(1.5, run.value(UNDISTURBED, WRITE_P99));
    for label in run.labels() {
        let target = if label == UNDISTURBED { BUDGET_P99 } else { beside_attack };
        run.measured(label, WRITE_P99, &format!("{label}: p99"), Kind::Tail, target);
    }
}

fn tls(run: &mut Reader) {
    run.measured("tls 1", CPU, "CPU us/write", Kind::Typical, Target::None);
    run.measured("tls 1", WRITE_P50, "write p50", Kind::Typical, Target::None);
    run.measured("tls 1", WRITE_P99, "write p99", Kind::Tail, BUDGET_P99);
    run.measured("plain 1", WRITE_P99, "plain p99", Kind::Tail, BUDGET_P99);
}

fn overload(run: &mut Reader) {
    const THRICE: &str = "three times the capacity";
    run.stated("] capacity", "capacity/s", Kind::Rate, None);
    let capacity = run.figures.last().map(|figure| figure.value);
    let most_of_it = Target::times(0.9, capacity);
    run.measured(THRICE, "/writes/per_second", "served/s at three times", Kind::Rate, most_of_it);
    let admitted_p99 = "/writes/answered_latency/p99_ms";
    run.measured(THRICE, admitted_p99, "admitted p99", Kind::Tail, Target::Limit(50.0));
    run.measured(THRICE, "/writes/unknown", "unknown", Kind::Count, ZERO);
}

/// Collects figures from one `results.json`. A figure that is not there is left out.
struct Reader<'a> {
    results: &'a Value,
    figures: Vec<Figure>,
}

impl<'a> Reader<'a> {
    /// Takes the number at a JSON pointer in the measurement with this label.
    fn measured(&mut self, label: &str, pointer: &str, name: &str, kind: Kind, target: Target) {
        let Some(value) = self.value(label, pointer) else { return };
        let (floor, late) = (self.floor(pointer), self.sender_was_late(label));
        self.figures.push(Figure { name: name.into(), kind, value, floor, target, late });
    }

    /// Takes the note or check whose name contains `words`. A check's limit is the default target.
    fn stated(&mut self, words: &str, name: &str, kind: Kind, target: Option<Target>) {
        let mut statements = self.list("notes").chain(self.list("checks"));
        let Some(found) = statements.find(|it| text(it, "name").contains(words)) else { return };
        let Some(value) = found["value"].as_f64() else { return };
        let target = target.or(found["limit"].as_f64().map(Target::Limit)).unwrap_or(Target::None);
        // The name begins with the label of the measurement before it, in brackets.
        let label = text(found, "name").split(['[', ']']).nth(1).unwrap_or_default();
        let late = self.sender_was_late(label);
        self.figures.push(Figure { name: name.into(), kind, value, floor: None, target, late });
    }

    /// Counts the limits of the budget that one measurement exceeded. The count jumps when a
    /// figure is near its limit, so it is held against its target, but not against the base.
    fn limits_missed(&mut self, label: &str, name: &str) {
        let prefix = format!("[{label}]");
        let checks = self.list("checks").filter(|it| text(it, "name").starts_with(&prefix));
        let missed: Vec<_> = checks.map(|it| it["value"].as_f64() > it["limit"].as_f64()).collect();
        if !missed.is_empty() {
            self.figures.push(Figure {
                name: name.into(),
                kind: Kind::Information,
                value: missed.iter().filter(|is_missed| **is_missed).count() as f64,
                floor: None,
                target: ZERO,
                late: self.sender_was_late(label),
            });
        }
    }

    fn labels(&self) -> Vec<&'a str> {
        self.list("measurements").map(|it| text(it, "label")).collect()
    }

    fn value(&self, label: &str, pointer: &str) -> Option<f64> {
        self.measurement(label)?.pointer(pointer)?.as_f64()
    }

    /// The floor has a counterpart only to the median and the p99 of writes.
    fn floor(&self, pointer: &str) -> Option<f64> {
        self.results["floors"][0][pointer.strip_prefix("/writes/")?].as_f64()
    }

    fn sender_was_late(&self, label: &str) -> bool {
        self.measurement(label).is_some_and(|it| it["sender_was_late"] == true)
    }

    fn measurement(&self, label: &str) -> Option<&'a Value> {
        self.list("measurements").find(|it| it["label"] == label)
    }

    fn list(&self, name: &str) -> impl Iterator<Item = &'a Value> + use<'a> {
        self.results[name].as_array().into_iter().flatten()
    }
}

fn text<'a>(object: &'a Value, field: &str) -> &'a str {
    object[field].as_str().unwrap_or_default()
}
