//! Numbers and names as the page shows them.

use std::fmt::Write;

/// A share, such as `12.5%`.
pub fn percent(part: f64, whole: f64) -> String {
    format!("{:.1}%", if whole > 0.0 { 100.0 * part / whole } else { 0.0 })
}

/// A time in the unit that suits it.
pub fn show_time(seconds: f64) -> String {
    match seconds {
        ..1e-3 => format!("{:.0} µs", seconds * 1e6),
        ..1.0 => format!("{:.1} ms", seconds * 1e3),
        ..600.0 => format!("{seconds:.1} s"),
        _ => format!("{:.0} min", seconds / 60.0),
    }
}

/// A table's cell for a number. Zeros are left out, so that the eye finds the rest.
pub fn cell(html: &mut String, figure: Option<String>) -> std::fmt::Result {
    write!(html, "<td class=n>{}", figure.as_deref().unwrap_or("·"))
}

/// Text from the program, which must not become markup.
pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
