//! A forecast as one SVG picture: the passes over the busiest site, and three small charts.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Forecast, SiteOutlook};
use crate::ids::SkyTime;
use crate::sky::{Sky, Window};

const WIDTH: f64 = 1200.0;
const HEIGHT: f64 = 860.0;
const INK: &str = "#1f2933";
const MUTED: &str = "#66727f";
const PALE: &str = "#dde3ea";
const BLUE: &str = "#1f6fb2";
const LIGHT_BLUE: &str = "#9cc3e4";
const RED: &str = "#c8372d";
/// The timeline shows at most this much orbit time, so that single passes stay legible.
const TIMELINE_S: f64 = 900.0;
const FAR_MS: f64 = 8.0;
const BARS: usize = 10;

#[derive(Clone, Copy)]
struct Frame {
    x: f64,
    y: f64,
    width: f64,
    height: f64,
}

#[derive(Default)]
struct Canvas(String);

impl Canvas {
    fn rect(&mut self, x: f64, y: f64, width: f64, height: f64, fill: &str) {
        self.0 +=
            &format!("<rect x='{x:.1}' y='{y:.1}' width='{width:.1}' height='{height:.1}' fill='{fill}'/>\n");
    }

    fn line(&mut self, (x1, y1): (f64, f64), (x2, y2): (f64, f64), stroke: &str) {
        self.0 +=
            &format!("<path d='M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}' stroke='{stroke}' stroke-opacity='.5'/>\n");
    }

    fn text(&mut self, x: f64, y: f64, attributes: &str, text: &str) {
        let text = text.replace('&', "&amp;").replace('<', "&lt;");
        self.0 += &format!("<text x='{x:.1}' y='{y:.1}' {attributes}>{text}</text>\n");
    }

    fn label(&mut self, x: f64, y: f64, anchor: &str, text: &str) {
        self.text(x, y, &format!("font-size='12' fill='{MUTED}' text-anchor='{anchor}'"), text);
    }

    fn heading(&mut self, frame: Frame, title: &str, key: &str) {
        self.text(frame.x, frame.y - 30.0, &format!("font-size='15' font-weight='bold' fill='{INK}'"), title);
        self.label(frame.x, frame.y - 12.0, "start", key);
    }

    fn bars(&mut self, frame: Frame, bars: &[Bar]) {
        let (left, room, pitch) = (frame.x + 100.0, frame.width - 165.0, frame.height / BARS as f64);
        let longest = bars.iter().map(|bar| bar.whole).fold(f64::MIN_POSITIVE, f64::max);
        for (row, bar) in bars.iter().enumerate() {
            let y = frame.y + pitch * row as f64;
            self.label(left - 8.0, y + 13.0, "end", &bar.name);
            self.rect(left, y, room * bar.whole / longest, pitch - 5.0, LIGHT_BLUE);
            self.rect(left, y, room * bar.part / longest, pitch - 5.0, bar.colour);
            self.label(left + room * bar.whole / longest + 6.0, y + 13.0, "start", &bar.figure);
        }
    }
}

/// A horizontal bar with a darker part.
struct Bar {
    name: String,
    whole: f64,
    part: f64,
    colour: &'static str,
    figure: String,
}

impl Forecast {
    pub fn picture(&self, sky: &Sky, title: &str) -> String {
        let mut canvas = Canvas::default();
        canvas.rect(0.0, 0.0, WIDTH, HEIGHT, "white");
        canvas.text(30.0, 38.0, &format!("font-size='20' font-weight='bold' fill='{INK}'"), title);
        if let Some(site) = self.sites.iter().rev().max_by_key(|site| site.sessions) {
            self.draw_timeline(
                sky,
                site,
                &mut canvas,
                Frame { x: 30.0, y: 105.0, width: WIDTH - 60.0, height: 400.0 },
            );
        }
        let column = |i: f64| Frame { x: 30.0 + 390.0 * i, y: 605.0, width: 360.0, height: 230.0 };
        self.draw_hops(&mut canvas, column(0.0));
        self.draw_hosts(&mut canvas, column(1.0));
        self.draw_links(&mut canvas, column(2.0));
        let size = format!("width='{WIDTH}' height='{HEIGHT}' viewBox='0 0 {WIDTH} {HEIGHT}'");
        format!(
            "<svg xmlns='http://www.w3.org/2000/svg' {size} font-family='sans-serif'>\n{}</svg>\n",
            canvas.0
        )
    }

    fn draw_timeline(&self, sky: &Sky, site: &SiteOutlook, canvas: &mut Canvas, frame: Frame) {
        let title = format!(
            "Passes over {}, which has {} sessions",
            sky.site_name(site.site).unwrap_or_default(),
            site.sessions
        );
        let key = "Grey: a host in range. Blue: it is a source; darker for more sessions. \
                   Lines: handovers, red from 8 ms. Red bands: no host in range.";
        canvas.heading(frame, &title, key);

        let shown = self.duration.min(sky.timing.real(TIMELINE_S)).max(Duration::from_millis(1));
        let x = |t: SkyTime| frame.x + frame.width * t.min(shown).div_duration_f64(shown);
        let windows = sky.windows(site.site, Duration::ZERO, shown);
        let pitch = (frame.height / windows.len().max(1) as f64).min(48.0);
        // Windows come in order of setting, so a host's first that has not set is the one meant.
        let row = |host, t| windows.iter().position(|window: &Window| window.host == host && window.set >= t);
        let top = |row: usize| frame.y + pitch * row as f64;
        for &(from, until) in &site.gaps {
            canvas.rect(x(from), frame.y, x(until) - x(from), frame.height, "#f8dcd9");
        }
        for (row, window) in windows.iter().enumerate() {
            canvas.rect(x(window.rise), top(row), x(window.set) - x(window.rise), pitch * 0.8, PALE);
            if pitch >= 12.0 && x(window.rise) > frame.x + 40.0 {
                canvas.label(
                    x(window.rise) - 5.0,
                    top(row) + pitch * 0.4 + 4.0,
                    "end",
                    &window.host.to_string(),
                );
            }
        }

        let stays = || self.stays.iter().filter(|stay| stay.site == site.site && stay.from < shown);
        canvas.0 += &format!("<g fill-opacity='{:.2}'>\n", (3.0 / site.sessions as f64).clamp(0.2, 1.0));
        for (stay, row) in stays().filter_map(|stay| Some((stay, row(stay.host, stay.from)?))) {
            let until = stay.until.min(windows[row].set);
            canvas.rect(x(stay.from), top(row), x(until) - x(stay.from), pitch * 0.8, BLUE);
        }
        canvas.0 += "</g>\n";
        for (stay, hop) in
            stays().filter(|stay| stay.until < shown).filter_map(|stay| Some((stay, stay.hop?)))
        {
            if let Some((from, to)) = row(stay.host, stay.from).zip(row(hop.to, stay.until)) {
                let end = |row| (x(stay.until), top(row) + pitch * 0.4);
                canvas.line(
                    end(from),
                    end(to),
                    if hop.delay.as_secs_f64() * 1e3 < FAR_MS { BLUE } else { RED },
                );
            }
        }

        let base = frame.y + frame.height + 4.0;
        canvas.line((frame.x, base), (frame.x + frame.width, base), INK);
        for tick in (0..=6).map(|sixth| shown * sixth / 6) {
            canvas.line((x(tick), base), (x(tick), base + 5.0), INK);
            canvas.label(x(tick), base + 19.0, "middle", &format!("{:.0} s", tick.as_secs_f64()));
        }
    }

    fn draw_hops(&self, canvas: &mut Canvas, frame: Frame) {
        const EDGES_MS: [f64; BARS] = [0.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, FAR_MS, 10.0, 20.0];
        canvas.heading(frame, "Hops at all sites", "Handovers by one-way delay");
        let mut counts = BTreeMap::<usize, f64>::new();
        for hop_ms in self.hops_ms(None).values() {
            *counts.entry(EDGES_MS.partition_point(|edge| edge <= hop_ms) - 1).or_default() += 1.0;
        }
        let bar = |(i, from): (usize, &f64)| {
            let count = counts.get(&i).copied().unwrap_or_default();
            let name =
                EDGES_MS.get(i + 1).map_or(format!("{from} ms or more"), |to| format!("{from} to {to} ms"));
            Bar {
                name,
                whole: count,
                part: count,
                colour: if *from < FAR_MS { BLUE } else { RED },
                figure: count.to_string(),
            }
        };
        canvas.bars(frame, &EDGES_MS.iter().enumerate().map(bar).collect::<Vec<_>>());
    }

    fn draw_hosts(&self, canvas: &mut Canvas, frame: Frame) {
        canvas.heading(frame, "Busiest hosts", "Most copies held; dark: most sources");
        let bars = self.hosts.iter().take(BARS).map(|peak| Bar {
            name: peak.host.to_string(),
            whole: peak.copies as f64,
            part: peak.sources as f64,
            colour: BLUE,
            figure: peak.copies.to_string(),
        });
        canvas.bars(frame, &bars.collect::<Vec<_>>());
    }

    fn draw_links(&self, canvas: &mut Canvas, frame: Frame) {
        canvas.heading(frame, "Busiest links", "Greatest share of capacity used; dark: logs alone");
        let bars = self.links.iter().take(BARS).map(|link| Bar {
            name: format!("{} → {}", link.from, link.to),
            whole: link.total_mbit / link.capacity_mbit,
            part: link.live_mbit / link.capacity_mbit,
            colour: BLUE,
            figure: if link.full_s > 0.0 {
                format!("full {:.0} s", link.full_s)
            } else {
                format!("{:.0}%", 100.0 * link.total_mbit / link.capacity_mbit)
            },
        });
        canvas.bars(frame, &bars.collect::<Vec<_>>());
    }
}
