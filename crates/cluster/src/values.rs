//! Sizes, counts, times, rates and addresses, as people type and read them.

use std::ffi::OsStr;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::TypedValueParser;
use farside_wire::visible_text;

/// Parses `48GiB`, `512MB` or a number of bytes.
pub fn size(text: &str) -> Result<u64, String> {
    match visible_text(text).parse::<ByteSize>() {
        Ok(_) if visible_text(text).parse::<f64>().is_ok_and(|bytes| bytes.fract() > 0.0) => {
            Err("that is a number of bytes. Give a unit, as in 1.5GiB".into())
        }
        Ok(size) if size.as_u64() < 1 << 60 => Ok(size.as_u64()),
        Ok(_) => Err("that is more memory than any machine has".into()),
        Err(_) => Err("write a size as a number and a unit, such as 512MiB or 48GiB".into()),
    }
}

/// The same where a few bytes would be accepted, but cannot have been meant.
pub fn large_size(text: &str) -> Result<u64, String> {
    match visible_text(text).parse::<u32>() {
        Ok(bytes @ 1..0x10_0000) => Err(format!("that is a number of bytes. Give a unit, as in {bytes}GiB")),
        _ => size(text),
    }
}

/// Parses the name of a job's owner.
pub fn owner(text: &str) -> Result<String, String> {
    name(text, "an owner")
}

/// Parses the name of a lender's machine.
pub fn host(text: &str) -> Result<String, String> {
    name(text, "a host")
}

/// Parses the name of some hosts that fail together.
pub fn rack(text: &str) -> Result<String, String> {
    name(text, "a rack")
}

fn name(text: &str, bearer: &str) -> Result<String, String> {
    Some(crate::directory::whole_name(text)?).filter(|name| !name.is_empty()).ok_or(format!("{bearer} needs a name"))
}

/// Gives another parser only what can be seen of a value.
#[derive(Clone)]
pub struct Visible<P>(pub P);

impl<P: TypedValueParser> TypedValueParser for Visible<P> {
    type Value = P::Value;

    fn parse_ref(
        &self,
        command: &clap::Command,
        arg: Option<&clap::Arg>,
        value: &OsStr,
    ) -> Result<P::Value, clap::Error> {
        self.0.parse_ref(command, arg, visible_text(&value.to_string_lossy()).as_ref())
    }
}

/// Parses a number of things, of which there must be one at least.
pub fn count(text: &str) -> Result<NonZeroUsize, String> {
    visible_text(text).parse().map_err(|_| "write a whole number, 1 or more".into())
}

/// Parses `20us`, `1.5s` or `2min`.
pub fn time(text: &str) -> Result<Duration, String> {
    const TEN_YEARS: Duration = Duration::from_secs(10 * 365 * 24 * 3600);
    match humantime::parse_duration(&visible_text(text)) {
        Ok(time) => Ok(time.min(TEN_YEARS)),
        Err(_) => Err("write a time as a number and a unit, such as 20us, 30s or 5min".into()),
    }
}

/// Parses `10Gbit` or `500MiB`, with or without `/s`, into bytes a second.
pub fn rate(text: &str) -> Result<u64, String> {
    let text = visible_text(text);
    let amount = text.strip_suffix("/s").unwrap_or(&text);
    let bytes = match amount.strip_suffix("bit") {
        Some(bits) => size(bits).map(|bits| bits / 8),
        None => size(amount),
    };
    bytes.ok().filter(|&bytes| bytes > 0).ok_or_else(|| "write a rate such as 10Gbit/s or 500MiB/s".into())
}

/// Parses `HOST:PORT`, and looks the host up.
pub fn address(text: &str) -> Result<SocketAddr, String> {
    let text = Vec::from_iter(text.split(':').map(visible_text)).join(":");
    let found: Vec<_> = text.to_socket_addrs().map_err(|error| format!("{error}; write HOST:PORT"))?.collect();
    found.iter().find(|each| each.is_ipv4()).or(found.first()).copied().ok_or_else(|| "no such host".into())
}

/// The same for an address that other machines are to use.
pub fn public_address(text: &str) -> Result<SocketAddr, String> {
    check_public(&visible_text(text).to_lowercase(), address(text)?)
}

fn check_public(text: &str, found: SocketAddr) -> Result<SocketAddr, String> {
    if found.ip().is_loopback() && !text.contains("localhost") && !text.starts_with("127.") && !text.contains("::") {
        return Err(format!(
            "on this machine that name means {}, which no other can reach; see /etc/hosts. Give the address itself",
            found.ip()
        ));
    }
    if found.port() == 0 { Err("nobody can connect to port 0".into()) } else { Ok(found) }
}

/// A size for people to read, such as `1.5 GiB`.
pub fn show_size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

/// A length of time as hours, minutes and seconds.
pub fn show_age(seconds: u64) -> String {
    format!("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

/// Tells the user of a hard limit's bound on each of a job's processes.
pub fn explain_process_bound(bytes: u64) -> String {
    let size = show_size(bytes);
    format!(
        "the job's hard `ulimit -v` or `-d` lets each of its processes keep at most {size} local, whatever its budget is"
    )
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
    fn a_name_for_loopback_is_not_advertised_by_accident() {
        let found = SocketAddr::from(([127, 0, 1, 1], 7400));
        assert!(check_public("lender7:7400", found).is_err());
        assert!(["localhost:7400", "127.0.1.1:7400"].iter().all(|text| check_public(text, found).is_ok()));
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
