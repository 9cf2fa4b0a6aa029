//! Latency over time as SVG, with the faults marked.

use plotters::coord::Shift;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use crate::trace::{Sample, Trace};

const PANEL_PIXELS: (u32, u32) = (480, 260);
const COLOURS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const FONT: &str = "sans-serif";

/// One scenario, on one or more systems. The first one's annotations are drawn.
pub(crate) struct Panel<'a> {
    pub(crate) title: &'a str,
    pub(crate) traces: Vec<(String, &'a Trace)>,
}

type Drawn = Result<(), DrawingAreaErrorKind<std::io::Error>>;

pub(crate) fn draw(panels: &[Panel<'_>]) -> String {
    let mut svg = String::new();
    draw_into(&mut svg, panels).expect("drawing into a string cannot fail");
    svg
}

fn draw_into(svg: &mut String, panels: &[Panel<'_>]) -> Drawn {
    let columns = panels.len().clamp(1, 2);
    let rows = panels.len().div_ceil(columns).max(1);
    let size = (2 * PANEL_PIXELS.0, u32::try_from(rows).expect("a few panels") * PANEL_PIXELS.1);
    let page = SVGBackend::with_string(svg, size).into_drawing_area();
    page.fill(&WHITE)?;
    // One scale for all panels, so that they compare at a glance.
    let stalls = panels.iter().flat_map(|panel| &panel.traces).map(|(_, trace)| trace.longest_stall_ms());
    let top_ms = 4.0 * stalls.fold(100.0, f64::max);
    for (index, (panel, area)) in panels.iter().zip(page.split_evenly((rows, columns))).enumerate() {
        panel.draw(&area, top_ms, index == 0)?;
    }
    page.present()
}

impl Panel<'_> {
    fn draw(&self, area: &DrawingArea<SVGBackend<'_>, Shift>, top_ms: f64, with_legend: bool) -> Drawn {
        const BOTTOM_MS: f64 = 0.05;

        let end = self.traces.iter().map(|(_, trace)| trace.seconds).fold(0.1, f64::max);
        let mut chart = ChartBuilder::on(area)
            .caption(self.title, (FONT, 18))
            .margin(8)
            .x_label_area_size(22)
            .y_label_area_size(50)
            .build_cartesian_2d(0.0..end, (BOTTOM_MS..top_ms).log_scale())?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.1))
            .label_style((FONT, 13))
            .x_labels(8)
            .x_label_formatter(&|seconds| format!("{} s", (seconds * 10.0).round() / 10.0))
            .y_label_formatter(&|&ms| if ms < 1e3 { format!("{ms} ms") } else { format!("{} s", ms / 1e3) })
            .draw()?;

        let annotations = self.traces.first().map_or(&[][..], |(_, trace)| &trace.annotations);
        if let [from, to, ..] = annotations {
            let corners = [(from.seconds, BOTTOM_MS), (to.seconds, top_ms)];
            chart.draw_series([Rectangle::new(corners, BLACK.mix(0.06).filled())])?;
        }
        // Each label has a row of its own, and leans towards the middle.
        for (annotation, row) in annotations.iter().zip(0..) {
            let line = [(annotation.seconds, BOTTOM_MS), (annotation.seconds, top_ms)];
            let (side, gap) =
                if annotation.seconds < end / 2.0 { (HPos::Left, 3) } else { (HPos::Right, -3) };
            let style = TextStyle::from((FONT, 12)).pos(Pos::new(side, VPos::Top));
            chart.draw_series([PathElement::new(line, BLACK.mix(0.4))])?;
            chart.draw_series([
                EmptyElement::at(line[1]) + Text::new(annotation.label, (gap, 2 + 11 * row), style)
            ])?;
        }

        for ((name, trace), colour) in self.traces.iter().zip(COLOURS.iter().cycle()) {
            let slowest: fn(&Sample) -> f64 = |sample| sample.max_ms;
            let lines =
                [("slowest", slowest, colour.mix(1.0)), ("median", |sample| sample.p50_ms, colour.mix(0.4))];
            for (what, value, style) in lines {
                let known = trace.samples.iter().filter(|sample| value(sample) > 0.0);
                let points = known.map(|sample| (sample.seconds, value(sample).max(BOTTOM_MS)));
                chart
                    .draw_series(LineSeries::new(points, style))?
                    .label(format!("{name}, {what}"))
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
            }
        }
        if with_legend {
            chart
                .configure_series_labels()
                .position(SeriesLabelPosition::UpperRight)
                .label_font((FONT, 13))
                .draw()?;
        }
        Ok(())
    }
}
