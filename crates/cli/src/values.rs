//! Sizes, counts, times, rates and addresses, as people type and read them.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::time::Duration;

use bytesize::ByteSize;

/// Parses `48GiB`, `512MB` or a number of bytes.
pub fn size(text: &str) -> Result<u64, String> {
    match text.parse::<ByteSize>() {
        Ok(size) if size.as_u64() < 1 << 60 => Ok(size.as_u64()),
        Ok(_) => Err("that is more memory than any machine has".into()),
        Err(_) => Err("write a size as a number and a unit, such as 512MiB or 48GiB".into()),
    }
}

/// Parses the name of a job's owner.
pub fn owner(text: &str) -> Result<String, String> {
    if text.trim().is_empty() { Err("an owner needs a name".into()) } else { farside_directory::whole_name(text) }
}

/// Parses a number of things, of which there must be one at least.
pub fn count(text: &str) -> Result<NonZeroUsize, String> {
    text.parse().map_err(|_| "write a whole number, 1 or more".into())
}

/// Parses `20us`, `1.5s` or `2min`.
pub fn time(text: &str) -> Result<Duration, String> {
    const TEN_YEARS: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
    match humantime::parse_duration(text) {
        Ok(time) => Ok(time.min(TEN_YEARS)),
        Err(_) => Err("write a time as a number and a unit, such as 20us, 30s or 5min".into()),
    }
}

/// Parses `10Gbit` or `500MiB`, with or without `/s`, into bytes a second.
pub fn rate(text: &str) -> Result<u64, String> {
    let amount = text.strip_suffix("/s").unwrap_or(text);
    let bytes = match amount.strip_suffix("bit") {
        Some(bits) => size(bits).map(|bits| bits / 8),
        None => size(amount),
    };
    bytes.ok().filter(|&bytes| bytes > 0).ok_or_else(|| "write a rate such as 10Gbit/s or 500MiB/s".into())
}

/// Parses `HOST:PORT`, and looks the host up.
pub fn address(text: &str) -> Result<SocketAddr, String> {
    let found: Vec<_> = text.to_socket_addrs().map_err(|error| format!("{error}; write HOST:PORT"))?.collect();
    found.iter().find(|each| each.is_ipv4()).or(found.first()).copied().ok_or_else(|| "no such host".into())
}

/// A size for people to read, such as `1.5 GiB`.
pub fn show_size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

/// A length of time as hours, minutes and seconds.
pub fn show_age(seconds: u64) -> String {
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_mean_what_they_say() {
        assert_eq!(size("48GiB"), Ok(48 << 30));
        assert_eq!(size("1.5 MB"), Ok(1_500_000));
        assert_eq!(time("20us"), Ok(Duration::from_micros(20)));
        assert_eq!(time("0"), Ok(Duration::ZERO));
        assert_eq!(rate("8Gbit/s"), Ok(1_000_000_000));
        assert_eq!(rate("1MiB"), Ok(1 << 20));
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "GiB", "12 parsecs", "-1GiB", "1e99", "99999999999999999999TiB", "NaN", "1..2MiB"] {
            assert!(size(text).is_err() && time(text).is_err() && rate(text).is_err(), "{text}");
        }
        assert!(time("20").is_err());
        assert!(rate("0").is_err());
        assert!(address("7400").is_err());
    }
}
