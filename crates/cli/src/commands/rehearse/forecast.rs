//! What a larger input needs in order to end by a deadline, from the runs of a smaller one. It does no I/O.
//!
//! Time, data and traffic are all taken to grow in step with the input. journal/rescuing-a-job.md has the error of that.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use farside_cluster::values::{self, show_age, show_size};

use super::curve::{Needs, Point};

/// The part of a deadline that a forecast may fill. The rest is for its error.
const USABLE_SHARE_OF_DEADLINE: f64 = 0.5;
/// Two copies, and what the allocator rounds up. See "Lenders' memory" in the manual's page on sizing.
const LENT_BYTES_FOR_EACH: f64 = 2.1;
/// What a job maps beyond this many times its data is taken not to grow: Arrow's allocator maps a GiB at its start.
const MAX_MAPPED_BYTES_FOR_EACH: f64 = 1.5;
/// Traffic comes in bursts, so a link needs this many times the mean.
const BURSTINESS: f64 = 2.0;

/// The job that a rehearsal stands for.
#[derive(clap::Args, Clone, Copy)]
pub struct RealJob {
    /// How many times as large as this one the real input is. The verdict then says what to ask for
    #[arg(long, value_name = "FACTOR", value_parser = parse_scale)]
    scale: Option<f64>,
    /// The time in which the real job has to end [default: whatever the least budget that was tried takes]
    #[arg(long, value_name = "TIME", value_parser = values::time, requires = "scale")]
    deadline: Option<Duration>,
}

fn parse_scale(text: &str) -> Result<f64, String> {
    let scale = text.strip_suffix('x').unwrap_or(text).parse().ok();
    scale.filter(|scale| (1.0..=1e9).contains(scale)).ok_or("expected a factor of at least 1, such as 250".into())
}

/// What to ask for.
pub struct Forecast {
    scale: f64,
    deadline: Option<Duration>,
    needs: Needs,
    local_seconds: f64,
    /// The run in the least budget that meets the deadline, as all larger ones do.
    point: Option<Point>,
    reserved_bytes: u64,
}

impl RealJob {
    /// `None` unless the user has given a scale. The `points` have falling budgets.
    pub fn forecast(self, needs: Needs, local_seconds: f64, points: &[Point], reserved_bytes: u64) -> Option<Forecast> {
        let Self { scale: Some(scale), deadline } = self else { return None };
        let usable_seconds = deadline.map_or(f64::INFINITY, |time| time.as_secs_f64() * USABLE_SHARE_OF_DEADLINE);
        let is_in_time =
            |point: &&Point| !point.was_stopped && point.slowdown * local_seconds * scale <= usable_seconds;
        let point = points.iter().take_while(is_in_time).last().copied();
        Some(Forecast { scale, deadline, needs, local_seconds, point, reserved_bytes })
    }
}

impl Forecast {
    /// Whether there is a deadline, and no budget that was tried meets it.
    pub fn misses_deadline(&self) -> bool {
        self.deadline.is_some() && self.point.is_none()
    }

    fn scaled_mib(&self, bytes: u64) -> u64 {
        whole(bytes as f64 * self.scale).div_ceil(1 << 20)
    }
}

impl Display for Forecast {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let local_seconds = self.local_seconds * self.scale;
        let data = show_size(self.scaled_mib(self.needs.data_bytes) << 20);
        let all_local = show_age(whole(local_seconds));
        writeln!(f, "\nAn input {} times as large has {data} of data, and takes {all_local} all local.", self.scale)?;
        let Some(point) = self.point else {
            return writeln!(f, "No budget that was tried ends it in half of the deadline. The rest is for error.");
        };
        let seconds = local_seconds * point.slowdown;
        let fixed_bytes = self.needs.fixed_bytes().min(point.budget_bytes);
        let budget_mib = fixed_bytes.div_ceil(1 << 20) + self.scaled_mib(point.budget_bytes - fixed_bytes);
        let growing_bytes = self.reserved_bytes.min(whole(self.needs.data_bytes as f64 * MAX_MAPPED_BYTES_FOR_EACH));
        let reserved_mib = (self.reserved_bytes - growing_bytes).div_ceil(1 << 20) + self.scaled_mib(growing_bytes);
        let lent = show_size(whole((reserved_mib << 20) as f64 * LENT_BYTES_FOR_EACH));
        let gbit_per_second = BURSTINESS * 8e-9 * point.fetched_bytes as f64 * self.scale / seconds;
        writeln!(
            f,
            "It should end in about {} with --local-memory {budget_mib}MiB --reserve {reserved_mib}MiB.",
            show_age(whole(seconds))
        )?;
        writeln!(
            f,
            "That takes lenders with {lent} in all, one lender more, and a link of {gbit_per_second:.1} Gbit/s."
        )
    }
}

#[expect(
    clippy::cast_possible_truncation,
    clippy::cast_sign_loss,
    reason = "sizes are positive, and the cast saturates"
)]
fn whole(number: f64) -> u64 {
    number.ceil() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_budget_that_leaves_room_for_error_is_scaled_but_for_its_code() {
        let needs = Needs { code_bytes: 84 << 20, data_bytes: 1000 << 20 };
        let points = [(600, 1.5, false), (350, 2.0, false), (180, 3.0, false), (140, 3.1, true)].map(
            |(mib, slowdown, was_stopped)| Point {
                budget_bytes: mib << 20,
                slowdown,
                was_stopped,
                fetched_bytes: 5 << 30,
            },
        );
        let forecast = |seconds: Option<u64>| {
            let job = RealJob { scale: Some(100.0), deadline: seconds.map(Duration::from_secs) };
            job.forecast(needs, 10.0, &points, 1200 << 20).unwrap()
        };
        let in_time = forecast(Some(5000)).to_string();
        assert!(in_time.contains("0:33:20 with --local-memory 25100MiB --reserve 120000MiB"), "{in_time}");
        assert!(in_time.contains("246.1 GiB in all") && in_time.contains("4.3 Gbit/s"), "{in_time}");
        assert!(forecast(None).to_string().contains("--local-memory 8100MiB"));
        let with_idle_mapping =
            RealJob { scale: Some(100.0), deadline: None }.forecast(needs, 10.0, &points, 4000 << 20);
        assert!(with_idle_mapping.unwrap().to_string().contains("--reserve 152500MiB"));
        assert_eq!([2999, 3000].map(|seconds| forecast(Some(seconds)).misses_deadline()), [true, false]);
    }
}
