//! The report's two kinds of chart. Colours come from the style sheet: the `i`-th part of anything has the class `c<i>`.

use std::fmt::{Result, Write};

use farside_cluster::values::show_size;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 280.0;
const LEFT: f64 = 84.0;
const RIGHT: f64 = 24.0;
const TOP: f64 = 24.0;
const BOTTOM: f64 = 28.0;
/// An axis has at most this many steps.
const STEPS: f64 = 8.0;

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
    html.push_str("<div class=\"bar\" aria-hidden=\"true\">");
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
    let bytes_step = ((top_bytes / STEPS).log2().ceil()).exp2().max(1.0);
    for bytes in ticks(bytes_step, top_bytes) {
        let (level, label) = (y(bytes), show_round_size(bytes));
        write!(html, "<path class=\"grid\" d=\"M{left} {level:.1}H{right}\"/>")?;
        text(html, left - 8.0, level + 4.0, "end", &label)?;
    }
    let (unit, unit_seconds) = if end_seconds < 600.0 { ("s", 1.0) } else { ("min", 60.0) };
    let step = round_step(end_seconds / unit_seconds / STEPS);
    for time in ticks(step, end_seconds / unit_seconds) {
        // Rounded, as a multiple of a tenth is not exact.
        let label = format!("{} {unit}", (time * 1e6).round() / 1e6);
        text(html, x(time * unit_seconds), HEIGHT - 8.0, "middle", &label)?;
    }
    for (layer, band) in bands.iter().enumerate() {
        write!(html, "<polygon class=\"c{layer}\" points=\"")?;
        let upper = (0..times.len()).map(|sample| (sample, layer + 1));
        for (sample, layers) in upper.chain((0..times.len()).rev().map(|sample| (sample, layer))) {
            write!(html, "{:.1},{:.1} ", x(times[sample]), y(height_at(sample, layers)))?;
        }
        writeln!(html, "\"><title>{}</title></polygon>", band.name)?;
    }
    let level = y(limit_bytes as f64);
    write!(html, "<path class=\"limit\" d=\"M{left} {level:.1}H{right}\"/>")?;
    text(html, right, level - 6.0, "end", &format!("--local-memory {}", show_size(limit_bytes)))?;
    writeln!(html, "</svg>")
}

fn text(html: &mut String, x: f64, y: f64, anchor: &str, text: &str) -> Result {
    writeln!(html, "<text x=\"{x:.1}\" y=\"{y:.1}\" text-anchor=\"{anchor}\">{text}</text>")
}

/// The multiples of `step`, from zero up to `end`.
fn ticks(step: f64, end: f64) -> impl Iterator<Item = f64> {
    (0_u32..).map(move |index| f64::from(index) * step).take_while(move |&tick| tick <= end)
}

/// The next of 1, 2, 5, 10, 20 and so on, or of their fractions.
fn round_step(least: f64) -> f64 {
    let decade = 10_f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|factor| factor * decade).find(|&step| step >= least).unwrap_or(10.0 * decade)
}

#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "a tick is a whole number of bytes")]
fn show_round_size(bytes: f64) -> String {
    show_size(bytes as u64).replace(".0 ", " ")
}
