//! The report's two kinds of chart. Colours come from the style sheet: the `i`-th part of anything has the class `c<i>`.

use std::fmt::{Result, Write};

use crate::values::show_size;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 280.0;
const LEFT: f64 = 84.0;
const RIGHT: f64 = 24.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = 28.0;
const TICKS: u32 = 4;

/// One layer of a stack, with a value for each time.
pub struct Band {
    pub name: &'static str,
    pub bytes: Vec<u64>,
}

/// Names the colours of the chart that follows.
pub fn legend(html: &mut String, names: impl Iterator<Item = String>) -> Result {
    html.push_str("<p class=\"legend\">");
    for (index, name) in names.enumerate() {
        write!(html, "<span><i class=\"c{index}\"></i>{name}</span>")?;
    }
    writeln!(html, "</p>")
}

/// A horizontal bar of several parts, which is full at `scale`.
pub fn bar(html: &mut String, parts: &[f64], scale: f64) -> Result {
    html.push_str("<div class=\"bar\">");
    for (index, part) in parts.iter().enumerate() {
        write!(html, "<i class=\"c{index}\" style=\"width:{:.2}%\"></i>", 100.0 * part / scale.max(f64::MIN_POSITIVE))?;
    }
    writeln!(html, "</div>")
}

/// Bands stacked over time, under a dashed line at `limit_bytes`.
pub fn stacked_areas(html: &mut String, times: &[f64], bands: &[Band], limit_bytes: u64) -> Result {
    let height_at =
        |sample: usize, layers: usize| bands[..layers].iter().map(|band| band.bytes[sample] as f64).sum::<f64>();
    let top_bytes =
        (0..times.len()).map(|sample| height_at(sample, bands.len())).fold(limit_bytes.max(1) as f64, f64::max);
    let end_seconds = times.iter().copied().fold(1e-3, f64::max);
    let x = |seconds: f64| LEFT + (WIDTH - LEFT - RIGHT) * seconds / end_seconds;
    let y = |bytes: f64| HEIGHT - BOTTOM - (HEIGHT - BOTTOM - TOP) * bytes / top_bytes;
    let (left, right) = (x(0.0), x(end_seconds));

    writeln!(
        html,
        "<svg viewBox=\"0 0 {WIDTH} {HEIGHT}\" role=\"img\" aria-label=\"Local memory by use, over time\">"
    )?;
    for tick in 0..=TICKS {
        let (bytes, seconds) =
            (limit_bytes / u64::from(TICKS) * u64::from(tick), end_seconds * f64::from(tick) / f64::from(TICKS));
        let (level, class) = (y(bytes as f64), if tick == TICKS { "limit" } else { "grid" });
        write!(html, "<path class=\"{class}\" d=\"M{left} {level:.1}H{right}\"/>")?;
        write!(
            html,
            "<text x=\"{}\" y=\"{:.1}\" text-anchor=\"end\">{}</text>",
            left - 8.0,
            level + 4.0,
            show_size(bytes)
        )?;
        writeln!(
            html,
            "<text x=\"{:.1}\" y=\"{}\" text-anchor=\"middle\">{seconds:.1} s</text>",
            x(seconds),
            HEIGHT - 8.0
        )?;
    }
    for (layer, band) in bands.iter().enumerate() {
        write!(html, "<polygon class=\"c{layer}\" points=\"")?;
        let upper = (0..times.len()).map(|sample| (sample, layer + 1));
        for (sample, layers) in upper.chain((0..times.len()).rev().map(|sample| (sample, layer))) {
            write!(html, "{:.1},{:.1} ", x(times[sample]), y(height_at(sample, layers)))?;
        }
        writeln!(html, "\"><title>{}</title></polygon>", band.name)?;
    }
    writeln!(html, "</svg>")
}
