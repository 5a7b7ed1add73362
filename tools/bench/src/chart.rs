//! Throughput, latency, lag and memory over time, as one SVG.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::observer::MemberFigures;
use crate::report::{Figures, Report, WINDOW_SECONDS, grouped};

const WIDTH: u32 = 960;
const PANEL_HEIGHT: u32 = 170;
const TITLE_HEIGHT: u32 = 40;
const LEGEND_WIDTH: u32 = 130;
/// A run with fewer gets no panel of them.
const WINDOWS_MIN: usize = 6;
const FONT: &str = "sans-serif";
const INK: RGBColor = RGBColor(0x33, 0x3b, 0x47);
const GRID: RGBColor = RGBColor(0xe6, 0xe9, 0xee);

/// Okabe and Ito's colours, which colour-blind readers can tell apart, and two more.
const COLOURS: [RGBColor; 9] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(0, 0, 0),
    RGBColor(136, 136, 136),
    RGBColor(120, 80, 30),
];

struct Panel {
    title: &'static str,
    lines: Vec<(String, Points)>,
}

/// A missing point breaks the line.
type Points = Vec<Option<(f64, f64)>>;

pub fn write(report: &Report, path: &Path) -> Result<()> {
    let mib = |bytes: u64| (bytes > 0).then_some(bytes as f64 / f64::from(1 << 20));
    let mut panels = vec![
        by_stream(report, "Commits a second", |figures| Some(figures.commits_per_s)),
        by_stream(report, "Latency, 99th percentile with retries (ms)", |figures| figures.p99_ms),
    ];
    if report.streams.iter().any(|stream| stream.p99_ms_by_ten_seconds.len() >= WINDOWS_MIN) {
        panels.push(by_window(report));
    }
    if !report.observations.is_empty() {
        panels.extend([
            by_member(report, "Lag (transactions)", |member| member.lag.map(|lag| lag as f64)),
            by_member(report, "Private memory of the member (MiB)", |m| mib(m.member_bytes)),
            by_member(report, "Private memory of its PostgreSQL (MiB)", |m| mib(m.postgres_bytes)),
            by_member(report, "Certification history (entries)", |m| m.history.map(|n| n as f64)),
        ]);
    }
    let height = TITLE_HEIGHT + PANEL_HEIGHT * panels.len() as u32;
    let mut svg = String::new();
    draw(&SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area(), report, &panels)?;
    std::fs::write(path, svg).with_context(|| format!("could not write \"{}\"", path.display()))
}

fn by_stream(report: &Report, title: &'static str, value: fn(&Figures) -> Option<f64>) -> Panel {
    let point = |(second, figures): (usize, &Option<Figures>)| {
        Some((second as f64 + 0.5, value(figures.as_ref()?)?))
    };
    let lines = report.streams.iter().map(|stream| {
        (stream.name.to_owned(), stream.timeline.iter().enumerate().map(point).collect())
    });
    Panel { title, lines: lines.collect() }
}

fn by_window(report: &Report) -> Panel {
    let point = |(at, p99): (usize, &Option<f64>)| {
        Some(((at as f64 + 0.5) * WINDOW_SECONDS as f64, (*p99)?))
    };
    let lines = report.streams.iter().map(|stream| {
        (
            stream.name.to_owned(),
            stream.p99_ms_by_ten_seconds.iter().enumerate().map(point).collect(),
        )
    });
    Panel { title: "Latency, 99th percentile of every ten seconds (ms)", lines: lines.collect() }
}

fn by_member(
    report: &Report,
    title: &'static str,
    value: impl Fn(&MemberFigures) -> Option<f64>,
) -> Panel {
    let lines = report.observations[0].members.iter().enumerate().map(|(index, member)| {
        let points = report.observations.iter();
        let points = points.map(|seen| Some((seen.second, value(seen.members.get(index)?)?)));
        (format!("member {}", member.id), points.collect())
    });
    Panel { title, lines: lines.collect() }
}

fn draw(page: &DrawingArea<SVGBackend, Shift>, report: &Report, panels: &[Panel]) -> Result<()> {
    page.fill(&WHITE)?;
    let (head, body) = page.split_vertically(TITLE_HEIGHT);
    let title = format!("interlock bench {}", report.scenario);
    head.draw_text(&title, &(FONT, 22).into_font().color(&INK), (16, 12))?;
    let end = panels.iter().flat_map(Panel::points).map(|(x, _)| x).fold(1.0, f64::max).ceil();
    let areas = body.split_evenly((panels.len(), 1));
    for (index, (area, panel)) in areas.iter().zip(panels).enumerate() {
        draw_panel(area, panel, report, end, index == 0)?;
    }
    Ok(page.present()?)
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    panel: &Panel,
    report: &Report,
    end: f64,
    names_events: bool,
) -> Result<()> {
    let text = |size: u32| (FONT, size).into_font().color(&INK);
    area.draw_text(panel.title, &text(16), (80, 4))?;
    let top = 1.1 * panel.points().map(|(_, y)| y).fold(4.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .margin_top(24)
        .margin_right(LEGEND_WIDTH)
        .x_label_area_size(26)
        .y_label_area_size(80)
        .build_cartesian_2d(0.0..end, 0.0..top)?;
    chart
        .configure_mesh()
        .disable_x_mesh()
        .max_light_lines(0)
        .bold_line_style(GRID)
        .axis_style(GRID)
        .label_style(text(14))
        .y_labels(5)
        .x_label_formatter(&|second| format!("{second} s"))
        .y_label_formatter(&|value| grouped(*value as u64))
        .draw()?;

    for (row, event) in report.events.iter().filter(|event| event.begins_phase).enumerate() {
        let x = event.second.min(end);
        chart.draw_series(LineSeries::new([(x, 0.0), (x, top)], INK.mix(0.3)))?;
        if names_events {
            let at = (x + end / 200.0, top * (0.15 + 0.14 * (row % 4) as f64));
            chart.draw_series([Text::new(event.text.clone(), at, text(13))])?;
        }
    }
    for (row, ((name, points), colour)) in
        panel.lines.iter().zip(COLOURS.iter().cycle()).enumerate()
    {
        for stretch in points.split(Option::is_none) {
            let stretch = stretch.iter().flatten().copied();
            chart.draw_series(LineSeries::new(stretch, colour.stroke_width(2)))?;
        }
        let at = ((WIDTH - LEGEND_WIDTH + 12) as i32, 24 + 14 * row as i32);
        area.draw_text(name, &text(14).color(colour), at)?;
    }
    Ok(())
}

impl Panel {
    fn points(&self) -> impl Iterator<Item = (f64, f64)> {
        self.lines.iter().flat_map(|(_, points)| points.iter().flatten().copied())
    }
}
