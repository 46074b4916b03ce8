//! Draws line charts as SVG. A chart is a stack of panels over one x axis, and its `Display` writes
//! the file.

use std::fmt::{self, Formatter};

const WIDTH: f64 = 960.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - 150.0;
const TOP: f64 = 64.0;
const FIRST_PANEL_HEIGHT: f64 = 320.0;
const PANEL_HEIGHT: f64 = 150.0;
const PANEL_GAP: f64 = 24.0;
/// The average width of a letter in an annotation, with some to spare.
const LETTER_WIDTH: f64 = 6.5;
/// These can be told apart with any kind of colour vision.
const COLOURS: [&str; 5] = ["#0072b2", "#009e73", "#e69f00", "#aaaaaa", "#cc79a7"];
/// A line with no more points than this shows them as dots.
const DOTS_MAX: usize = 30;

/// A whole picture.
pub struct Chart {
    /// The heading.
    pub title: String,
    /// The line of text under the heading.
    pub caption: String,
    /// The axis that the panels share.
    pub x: Axis,
    /// The panels, from top to bottom.
    pub panels: Vec<Panel>,
    /// Labelled vertical lines, each with its position on the x axis.
    pub annotations: Vec<(f64, String)>,
}

/// Lines over one y axis.
pub struct Panel {
    /// The y axis.
    pub y: Axis,
    /// The lines. The first is drawn on top of the others.
    pub lines: Vec<Line>,
    /// The height of a dashed horizontal line that shows the budget.
    pub limit: Option<f64>,
}

/// One series.
pub struct Line {
    /// Its name in the legend.
    pub name: String,
    /// Its points as (x, y), in the order in which they are joined.
    pub points: Vec<(f64, f64)>,
}

/// An axis, which fits itself to its values.
#[derive(Clone, Copy)]
pub struct Axis {
    label: &'static str,
    is_log: bool,
}

/// An axis fitted to its values and to a stretch of pixels.
struct Scale {
    axis: Axis,
    ticks: Vec<f64>,
    pixels: (f64, f64),
}

impl Axis {
    /// A linear axis that starts at zero.
    pub fn linear(label: &'static str) -> Self {
        Self { label, is_log: false }
    }

    /// A logarithmic axis.
    pub fn log(label: &'static str) -> Self {
        Self { label, is_log: true }
    }

    /// A logarithmic axis has no place for zero, which stands for "no requests".
    fn shows(self, value: f64) -> bool {
        !self.is_log || value > 0.0
    }

    fn fit(self, values: impl Iterator<Item = f64>, pixels: (f64, f64)) -> Scale {
        let (low, high) = values
            .filter(|value| self.shows(*value))
            .fold((f64::MAX, 1.0_f64), |(low, high), value| (low.min(value), high.max(value)));
        let round = (-3..12).flat_map(|power| [1.0, 2.0, 5.0].map(|it| it * 10.0_f64.powi(power)));
        let round: Vec<f64> = round.collect();
        let first_from = |value: f64| round.partition_point(|it| *it < value).min(round.len() - 1);
        let ticks = if self.is_log {
            round[first_from(low.min(high)).saturating_sub(1)..=first_from(high)].to_vec()
        } else {
            let step = round[first_from(high / ((pixels.1 - pixels.0).abs() / 32.0))];
            (0..=(high / step).ceil() as u32).map(|tick| f64::from(tick) * step).collect()
        };
        Scale { axis: self, ticks, pixels }
    }
}

impl Scale {
    fn at(&self, value: f64) -> f64 {
        let along = |value: f64| if self.axis.is_log { value.ln() } else { value };
        let (first, last) = (along(self.ticks[0]), along(self.ticks[self.ticks.len() - 1]));
        self.pixels.0 + (self.pixels.1 - self.pixels.0) * (along(value) - first) / (last - first)
    }
}

impl fmt::Display for Chart {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let more_panels = self.panels.len().saturating_sub(1) as f64;
        let bottom = TOP + FIRST_PANEL_HEIGHT + more_panels * (PANEL_GAP + PANEL_HEIGHT);
        let height = bottom + 48.0;
        writeln!(
            f,
            "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' \
             font-family='sans-serif' font-size='12' fill='#333'>\n\
             <rect width='{WIDTH}' height='{height}' fill='white'/>"
        )?;
        text(f, (LEFT, 26.0), "font-size='17' font-weight='bold'", &self.title)?;
        text(f, (LEFT, 46.0), "", &self.caption)?;

        let lines = self.panels.iter().flat_map(|panel| &panel.lines);
        let x = self.x.fit(lines.flat_map(|line| &line.points).map(|it| it.0), (LEFT, RIGHT));
        for &tick in &x.ticks {
            text(f, (x.at(tick), bottom + 16.0), "text-anchor='middle'", &short(tick))?;
        }
        text(f, (LEFT.midpoint(RIGHT), bottom + 38.0), "text-anchor='middle'", self.x.label)?;

        let mut span = (TOP + FIRST_PANEL_HEIGHT, TOP);
        for panel in &self.panels {
            panel.draw(f, &x, span)?;
            span = (span.0 + PANEL_GAP + PANEL_HEIGHT, span.0 + PANEL_GAP);
        }
        for (number, (at, label)) in self.annotations.iter().enumerate() {
            let at = x.at(*at);
            path(f, "stroke='#555' stroke-dasharray='2 3'", &[(at, TOP), (at, bottom)])?;
            // Put the label left of its line if it would otherwise reach into the legend.
            let fits = at + 3.0 + LETTER_WIDTH * label.chars().count() as f64 <= RIGHT;
            let (at, style) = if fits {
                (at + 3.0, "font-size='11'")
            } else {
                (at - 3.0, "font-size='11' text-anchor='end'")
            };
            text(f, (at, TOP + 12.0 + 13.0 * (number % 5) as f64), style, label)?;
        }
        writeln!(f, "</svg>")
    }
}

impl Panel {
    fn draw(&self, f: &mut Formatter<'_>, x: &Scale, (bottom, top): (f64, f64)) -> fmt::Result {
        let values = self.lines.iter().flat_map(|line| &line.points).map(|point| point.1);
        let y = self.y.fit(values.chain(self.limit), (bottom, top));
        let level = |value| [(LEFT, y.at(value)), (RIGHT, y.at(value))];
        for &tick in &x.ticks {
            path(f, "stroke='#eee'", &[(x.at(tick), top), (x.at(tick), bottom)])?;
        }
        for &tick in &y.ticks {
            path(f, "stroke='#eee'", &level(tick))?;
            text(f, (LEFT - 6.0, y.at(tick) + 4.0), "text-anchor='end'", &short(tick))?;
        }
        let upright = "text-anchor='middle' transform='rotate(-90)'";
        text(f, (-top.midpoint(bottom), 22.0), upright, self.y.label)?;
        if let Some(limit) = self.limit {
            path(f, "stroke='#d55e00' stroke-dasharray='6 4'", &level(limit))?;
            text(
                f,
                (RIGHT - 4.0, y.at(limit) - 4.0),
                "fill='#d55e00' text-anchor='end'",
                "budget",
            )?;
        }
        // Draw backwards, so that the first line lies on top.
        for (number, line) in self.lines.iter().enumerate().rev() {
            let colour = COLOURS[number % COLOURS.len()];
            let shown = line.points.iter().filter(|point| self.y.shows(point.1));
            let points: Vec<_> = shown.map(|point| (x.at(point.0), y.at(point.1))).collect();
            path(f, &format!("stroke='{colour}' stroke-width='1.5'"), &points)?;
            for (x, y) in points.iter().filter(|_| points.len() <= DOTS_MAX) {
                writeln!(f, "<circle cx='{x:.1}' cy='{y:.1}' r='3' fill='{colour}'/>")?;
            }
            let row = top + 10.0 + 18.0 * number as f64;
            let swatch = [(RIGHT + 10.0, row), (RIGHT + 26.0, row)];
            path(f, &format!("stroke='{colour}' stroke-width='3'"), &swatch)?;
            text(f, (RIGHT + 32.0, row + 4.0), "", &line.name)?;
        }
        Ok(())
    }
}

fn path(f: &mut Formatter<'_>, style: &str, points: &[(f64, f64)]) -> fmt::Result {
    write!(f, "<polyline fill='none' stroke-linejoin='round' {style} points='")?;
    points.iter().try_for_each(|(x, y)| write!(f, "{x:.1},{y:.1} "))?;
    writeln!(f, "'/>")
}

fn text(f: &mut Formatter<'_>, (x, y): (f64, f64), style: &str, words: &str) -> fmt::Result {
    let words = words.replace('&', "&amp;").replace('<', "&lt;");
    writeln!(f, "<text x='{x:.1}' y='{y:.1}' {style}>{words}</text>")
}

fn short(tick: f64) -> String {
    let tick = (tick * 1000.0).round() / 1000.0;
    if tick >= 1000.0 { format!("{}k", tick / 1000.0) } else { tick.to_string() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_near_the_legend_lies_left_of_its_mark() {
        let line = Line { name: "p99".into(), points: vec![(0.0, 1.0), (100.0, 1.0)] };
        let chart = Chart {
            title: String::new(),
            caption: String::new(),
            x: Axis::linear("s"),
            panels: vec![Panel { y: Axis::linear("ms"), lines: vec![line], limit: None }],
            annotations: vec![(10.0, "n1 killed".into()), (98.0, "n1 is back".into())],
        };
        let svg = chart.to_string();
        assert!(svg.contains("'11'>n1 killed<") && svg.contains("'end'>n1 is back<"), "{svg}");
    }
}
