//! What a larger input needs in order to end by a deadline, from the runs of a smaller one. It does no I/O.
//!
//! Time, data and traffic are all taken to grow in step with the input. Wherever one size cannot tell, a figure errs on the large
//! side. journal/forecasts-that-hold.md has the runs that test that.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use farside_cluster::values::{self, show_age, show_size};

use super::curve::{Needs, Point};

/// The part of a deadline that a forecast may fill. The rest is for its error.
const USABLE_SHARE_OF_DEADLINE: f64 = 0.5;
/// What the manual's page on sizing asks of four lenders, and so of any number; it also covers several reservations at once.
const LENT_BYTES_FOR_EACH: f64 = 2.3;
/// Traffic comes in bursts, so a link needs this many times the mean.
const BURSTINESS: f64 = 2.0;
/// A shorter run may be mostly start-up, which a larger input does not repeat.
const TELLING_SECONDS: f64 = 1.0;
/// An allocator may map a fixed amount ahead, as Arrow's does a GiB. That shows in a reservation of so many times the data.
const SPARSE_RESERVATION: u64 = 2;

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
    needs: Needs,
    local_seconds: f64,
    reserved_bytes: u64,
    finding: Finding,
}

enum Finding {
    /// The run in the least budget that meets the deadline, as all larger ones do.
    InTime(Point),
    Late,
    /// The rehearsal's input is too small to tell.
    CannotTell,
}

impl RealJob {
    /// `None` unless the user has given a scale. The `points` have falling budgets.
    pub fn forecast(self, needs: Needs, local_seconds: f64, points: &[Point], reserved_bytes: u64) -> Option<Forecast> {
        let Self { scale: Some(scale), deadline } = self else { return None };
        let usable_seconds = deadline.map_or(f64::INFINITY, |time| time.as_secs_f64() * USABLE_SHARE_OF_DEADLINE);
        let is_in_time =
            |point: &&Point| !point.was_stopped && point.slowdown * local_seconds * scale <= usable_seconds;
        let finding = match points.iter().take_while(is_in_time).last() {
            _ if !needs.is_telling() => Finding::CannotTell,
            None => Finding::Late,
            Some(&point) => Finding::InTime(point),
        };
        Some(Forecast { scale, needs, local_seconds, reserved_bytes, finding })
    }
}

impl Forecast {
    /// Whether it names a budget, a reservation, lenders and a link.
    pub fn has_figures(&self) -> bool {
        matches!(self.finding, Finding::InTime(_))
    }

    /// The most that an array or a hash table can grow: one that doubles when it is full may be just about to.
    fn growth(&self) -> f64 {
        self.scale.log2().ceil().exp2()
    }

    fn grown_mib(&self, bytes: u64) -> u64 {
        whole(bytes as f64 * self.growth()).div_ceil(1 << 20)
    }

    fn figures(&self, f: &mut Formatter, point: &Point) -> fmt::Result {
        let seconds = self.local_seconds * self.scale * point.slowdown;
        let growing_bytes = self.needs.growing_bytes(point);
        let budget_mib = (point.budget_bytes - growing_bytes).div_ceil(1 << 20) + self.grown_mib(growing_bytes);
        let reserved_mib = self.grown_mib(self.reserved_bytes);
        let lent_gib = up_to_a_tenth(reserved_mib as f64 / 1024.0 * LENT_BYTES_FOR_EACH);
        // A job may write in one phase and read in another, so the two directions' times add up.
        let gbit_per_second = up_to_a_tenth(BURSTINESS * 8e-9 * point.moved_bytes as f64 * self.scale / seconds);
        let time = show_age(whole(seconds));
        writeln!(f, "It should end in about {time} with --local-memory {budget_mib}MiB --reserve {reserved_mib}MiB.")?;
        writeln!(
            f,
            "That takes lenders with {lent_gib:.1} GiB in all, one lender more, and a link of {gbit_per_second:.1} Gbit/s."
        )?;
        if self.growth() > self.scale {
            writeln!(
                f,
                "The sizes allow for tables that grow by doubling, and so to {} times their size.",
                self.growth()
            )?;
        }
        if self.reserved_bytes > SPARSE_RESERVATION * self.needs.data_bytes {
            writeln!(
                f,
                "The job maps much that it never touches. If that does not grow, a larger rehearsal reserves less."
            )?;
        }
        Ok(())
    }
}

impl Display for Forecast {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let scale = self.scale;
        if let Finding::CannotTell = self.finding {
            return writeln!(
                f,
                "\nThis rehearsal cannot tell what an input {scale} times as large needs. Give it a larger one."
            );
        }
        let data = show_size(whole(self.needs.data_bytes as f64 * scale));
        let all_local = show_age(whole(self.local_seconds * scale));
        writeln!(f, "\nAn input {scale} times as large has {data} of data, and takes {all_local} all local.")?;
        if let Finding::InTime(point) = &self.finding {
            self.figures(f, point)?;
        } else {
            writeln!(f, "No budget that was tried ends it in half of the deadline. The rest is for error.")?;
        }
        if self.local_seconds < TELLING_SECONDS {
            writeln!(
                f,
                "The times are on the long side: this run was short, and its start-up has been multiplied too."
            )?;
        }
        Ok(())
    }
}

/// Rounds up, and never to nothing.
fn up_to_a_tenth(number: f64) -> f64 {
    (10.0 * number).ceil().max(1.0) / 10.0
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

    const NEEDS: Needs = Needs { code_bytes: 84 << 20, input_bytes: 0, data_bytes: 1000 << 20, processes: 1 };
    const POINT: Point = Point {
        budget_bytes: 350 << 20,
        slowdown: 2.0,
        was_stopped: false,
        resident_data_bytes: 0,
        moved_bytes: 5 << 30,
    };

    fn said(scale: f64, needs: Needs, point: Point, reserved_mib: u64) -> String {
        let job = RealJob { scale: Some(scale), deadline: None };
        job.forecast(needs, 10.0, &[point], reserved_mib << 20).unwrap().to_string()
    }

    #[test]
    fn the_least_budget_that_leaves_room_for_error_is_scaled_but_for_its_code() {
        let points = [(600, 1.5, false), (350, 2.0, false), (180, 3.0, false), (140, 3.1, true)]
            .map(|(mib, slowdown, was_stopped)| Point { budget_bytes: mib << 20, slowdown, was_stopped, ..POINT });
        let forecast = |seconds: Option<u64>| {
            let job = RealJob { scale: Some(128.0), deadline: seconds.map(Duration::from_secs) };
            job.forecast(NEEDS, 10.0, &points, 1200 << 20).unwrap()
        };
        let in_time = forecast(Some(6000)).to_string();
        assert!(in_time.contains("0:42:40 with --local-memory 32100MiB --reserve 153600MiB"), "{in_time}");
        assert!(in_time.contains("345.0 GiB in all") && in_time.contains("4.3 Gbit/s"), "{in_time}");
        assert!(forecast(None).to_string().contains("--local-memory 10340MiB"));
        assert_eq!([3839, 3840].map(|seconds| forecast(Some(seconds)).has_figures()), [false, true]);
    }

    #[test]
    fn all_that_is_mapped_grows_and_may_double() {
        assert!(said(2.0, NEEDS, POINT, 4000).contains("--reserve 8000MiB"));
        assert!(said(3.0, NEEDS, POINT, 4000).contains("--local-memory 1100MiB --reserve 16000MiB"));
    }

    #[test]
    fn mapped_inputs_grow_and_so_does_room_that_the_data_has_taken_from_code() {
        assert!(said(2.0, Needs { input_bytes: 200 << 20, ..NEEDS }, POINT, 1).contains("--local-memory 600MiB"));
        assert!(
            said(2.0, NEEDS, Point { resident_data_bytes: 316 << 20, ..POINT }, 1).contains("--local-memory 650MiB")
        );
    }

    #[test]
    fn a_rehearsal_that_cannot_tell_names_no_figure() {
        let text = said(2.0, Needs { data_bytes: 300 << 20, ..NEEDS }, POINT, 400);
        assert!(text.contains("cannot tell") && !text.contains("iB"), "{text}");
    }

    #[test]
    fn a_pool_whose_data_fits_in_its_workers_allowance_is_named_no_figure() {
        let of_a_pool =
            |data_mib: u64| said(8.0, Needs { data_bytes: data_mib << 20, processes: 17, ..NEEDS }, POINT, 1);
        assert!(of_a_pool(400).contains("cannot tell"));
        assert!(of_a_pool(1000).contains("It should end"));
    }

    #[test]
    fn the_lenders_admit_the_reservation_however_many_they_are() {
        let hosts = Vec::from_iter((0..40).map(|host| host.to_string()));
        for count in 2..hosts.len() {
            let each_bytes = whole(f64::from(1 << 30) * LENT_BYTES_FOR_EACH).div_ceil(count as u64);
            let lenders = Vec::from_iter(hosts[..=count].iter().map(|host| (host.as_str(), each_bytes)));
            assert!(farside_wire::sized_heap_bytes(&lenders) >= 1 << 30, "{count}");
        }
    }
}
