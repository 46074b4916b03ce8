//! Gathers the runs of each figure, judges them, and prints them as a table.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Build {
    Base,
    Candidate,
}

/// One figure of one run.
#[derive(Clone, Debug)]
pub(super) struct Figure {
    pub name: String,
    pub kind: Kind,
    pub value: f64,
    /// The same figure of the floor, which was measured just before.
    pub floor: Option<f64>,
    pub target: Target,
    /// The load generator fell behind its schedule, so the figure may be too bad.
    pub late: bool,
}

/// Says which direction is better, and how far two medians may differ by chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// A median latency, or the CPU time for each write. The margin is 10%.
    Typical,
    /// A high percentile or a longest pause. The margin is 25%.
    Tail,
    /// The one kind of which more is better. The margin is 10%.
    Rate,
    /// Failures or elections. There is no margin.
    Count,
    /// A percentage of a core. The margin is 0.2, which is two of the kernel's ticks in 10 s.
    IdleCpu,
    /// It is shown, but is never better or worse.
    Information,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Target {
    None,
    /// This value, or better.
    Limit(f64),
    /// This multiple of the base's median, or better.
    TimesBase(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Better,
    Same,
    Worse,
    NotJudged,
}

#[derive(Default)]
pub(super) struct Table {
    rows: Vec<Row>,
}

struct Row {
    trial: &'static str,
    name: String,
    kind: Kind,
    base: Vec<Figure>,
    candidate: Vec<Figure>,
}

#[derive(Clone, Copy)]
struct Spread {
    least: f64,
    median: f64,
    most: f64,
}

impl Target {
    /// This multiple of another figure of the same run, or better, if the run has that figure.
    pub(super) fn times(factor: f64, other: Option<f64>) -> Self {
        other.map_or(Self::None, |other| Self::Limit(factor * other))
    }
}

impl Table {
    pub(super) fn add(&mut self, trial: &'static str, build: Build, figures: Vec<Figure>) {
        for figure in figures {
            let found = self.rows.iter().position(|it| it.trial == trial && it.name == figure.name);
            let place = found.unwrap_or_else(|| {
                let (name, kind) = (figure.name.clone(), figure.kind);
                self.rows.push(Row { trial, name, kind, base: Vec::new(), candidate: Vec::new() });
                self.rows.len() - 1
            });
            match build {
                Build::Base => self.rows[place].base.push(figure),
                Build::Candidate => self.rows[place].candidate.push(figure),
            }
        }
    }

    pub(super) fn worse_figures(&self) -> usize {
        self.rows.iter().filter(|row| row.verdict() == Verdict::Worse).count()
    }

    pub(super) fn render(&self, is_terse: bool) -> String {
        let heading = ["ms, or as named", "base", "candidate", "floor", "target, met", "verdict"];
        let mut lines = vec![heading.map(String::from).to_vec()];
        for rows in self.rows.chunk_by(|one, next| one.trial == next.trial) {
            lines.push(vec![format!("[{}]", rows[0].trial)]);
            lines.extend(rows.iter().map(Row::cells));
        }
        let width = |column: usize| {
            let widest = lines.iter().filter_map(|cells| Some(cells.get(column)?.len())).max();
            widest.filter(|_| !is_terse).unwrap_or(0)
        };
        let line = |cells: &Vec<String>| {
            let padded = cells.iter().enumerate().map(|(at, it)| format!("{it:0$}", width(at)));
            let joined = padded.collect::<Vec<_>>().join(if is_terse { "|" } else { "  " });
            format!("{}\n", joined.trim_end())
        };
        lines.iter().map(line).collect()
    }
}

impl Row {
    /// A difference is beyond the noise if every run of one build beats every run of the other,
    /// and the medians differ by more than the figure's margin.
    ///
    /// The first condition alone is not enough. With three runs each, one figure in twenty would
    /// be worse by chance, and a comparison has dozens of figures.
    fn verdict(&self) -> Verdict {
        let (Some(base), Some(candidate)) = (values(&self.base), values(&self.candidate)) else {
            return Verdict::NotJudged;
        };
        let margin = match self.kind {
            Kind::Typical | Kind::Rate => 0.10 * base.median,
            Kind::Tail => 0.25 * base.median,
            Kind::Count => 0.0,
            Kind::IdleCpu => 0.2,
            Kind::Information => return Verdict::NotJudged,
        };
        let ranges_overlap = candidate.least <= base.most && base.least <= candidate.most;
        if ranges_overlap || (candidate.median - base.median).abs() <= margin {
            Verdict::Same
        } else if (candidate.median > base.median) == (self.kind == Kind::Rate) {
            Verdict::Better
        } else {
            Verdict::Worse
        }
    }

    /// Returns the target, and how many of the candidate's runs met it. A target that follows
    /// another figure differs from run to run, and its median is shown.
    fn target(&self) -> Option<String> {
        let limit = |run: &Figure| match run.target {
            Target::None => None,
            Target::Limit(limit) => Some(limit),
            Target::TimesBase(factor) => Some(factor * values(&self.base)?.median),
        };
        let more_is_better = self.kind == Kind::Rate;
        let meets = |run: &&Figure| {
            limit(run)
                .is_some_and(|it| if more_is_better { run.value >= it } else { run.value <= it })
        };
        let shown = short(Spread::of(self.candidate.iter().filter_map(limit))?.median);
        let (met, runs) = (self.candidate.iter().filter(meets).count(), self.candidate.len());
        Some(format!("{}{shown} {met}/{runs}", if more_is_better { ">=" } else { "<=" }))
    }

    fn cells(&self) -> Vec<String> {
        let runs = |runs: &[Figure]| {
            let stars = "*".repeat(runs.iter().filter(|run| run.late).count());
            values(runs).map_or("no data".into(), |spread| format!("{spread}{stars}"))
        };
        let floors = self.base.iter().chain(&self.candidate).filter_map(|run| run.floor);
        let verdict = match self.verdict() {
            Verdict::Better => "better",
            Verdict::Same => "same",
            Verdict::Worse => "WORSE",
            Verdict::NotJudged => "",
        };
        vec![
            self.name.clone(),
            runs(&self.base),
            runs(&self.candidate),
            Spread::of(floors).map(|floor| short(floor.median)).unwrap_or_default(),
            self.target().unwrap_or_default(),
            verdict.into(),
        ]
    }
}

fn values(runs: &[Figure]) -> Option<Spread> {
    Spread::of(runs.iter().map(|run| run.value))
}

pub(super) fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    Some(Spread::of(values)?.median)
}

impl Spread {
    fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        let mut sorted: Vec<_> = values.collect();
        sorted.sort_by(f64::total_cmp);
        let (least, most) = (*sorted.first()?, *sorted.last()?);
        let median = f64::midpoint(sorted[(sorted.len() - 1) / 2], sorted[sorted.len() / 2]);
        Some(Self { least, median, most })
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}-{})", short(self.median), short(self.least), short(self.most))
    }
}

/// Writes a number with about three digits.
pub(super) fn short(value: f64) -> String {
    match value {
        100_000.0.. => format!("{:.0}k", value / 1000.0),
        10_000.0.. => format!("{:.1}k", value / 1000.0),
        _ if value >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(kind: Kind, target: Target, base: [f64; 3], candidate: [f64; 3]) -> Table {
        let mut table = Table::default();
        for (build, values) in [(Build::Base, base), (Build::Candidate, candidate)] {
            let run =
                |value| Figure { name: "x".into(), kind, value, floor: None, target, late: false };
            table.add("trial", build, values.map(run).into());
        }
        table
    }

    #[test]
    fn only_a_consistent_and_large_difference_is_beyond_the_noise() {
        let usual = [100.0, 98.0, 104.0];
        for (kind, base, candidate, verdict) in [
            (Kind::Typical, usual, [115.0, 112.0, 120.0], Verdict::Worse),
            (Kind::Typical, usual, [85.0, 80.0, 88.0], Verdict::Better),
            (Kind::Typical, usual, [106.0, 105.0, 107.0], Verdict::Same),
            (Kind::Typical, usual, [150.0, 103.0, 160.0], Verdict::Same),
            (Kind::Tail, usual, [115.0, 112.0, 120.0], Verdict::Same),
            (Kind::Tail, usual, [130.0, 112.0, 140.0], Verdict::Worse),
            (Kind::Rate, usual, [85.0, 80.0, 88.0], Verdict::Worse),
            (Kind::Rate, usual, [115.0, 112.0, 120.0], Verdict::Better),
            (Kind::Count, [0.0; 3], [0.0; 3], Verdict::Same),
            (Kind::Count, [0.0; 3], [1.0; 3], Verdict::Worse),
            (Kind::IdleCpu, [0.2; 3], [0.3; 3], Verdict::Same),
            (Kind::IdleCpu, [0.2; 3], [0.6; 3], Verdict::Worse),
            (Kind::Information, [0.0; 3], [9.0; 3], Verdict::NotJudged),
        ] {
            let table = table(kind, Target::None, base, candidate);
            assert_eq!(table.rows[0].verdict(), verdict, "{kind:?} {candidate:?}");
            assert_eq!(table.worse_figures(), usize::from(verdict == Verdict::Worse));
        }
    }

    #[test]
    fn each_run_of_the_candidate_is_held_against_the_target() {
        let row = |kind, target, candidate| {
            let text = table(kind, target, [200.0, 190.0, 220.0], candidate).render(true);
            text.lines().last().unwrap().to_owned()
        };
        assert_eq!(
            row(Kind::Typical, Target::TimesBase(0.5), [99.5, 120.0, 90.0]),
            "x|200 (190-220)|99.5 (90-120)||<=100 2/3|better"
        );
        assert_eq!(
            row(Kind::Rate, Target::TimesBase(2.0), [210.0, 400.0, 300.0]),
            "x|200 (190-220)|300 (210-400)||>=400 1/3|same"
        );
    }
}
