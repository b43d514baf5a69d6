//! The five jobs, untuned and too large for their budget, print what their stock builds print, whatever befalls a lender.

use farside_e2e::{Cluster, Program, Run};

#[derive(Clone, Copy)]
enum Fault {
    None,
    Kill,
    Pause,
}

fn check(name: &str, mb: u32, threads: u32, budget_mib: u64, fault: Fault) {
    let (job, mb, threads) = (Program::job(name), mb.to_string(), threads.to_string());
    let arguments = ["--mb", &mb, "--threads", &threads];
    let cluster = Cluster::start(4, "256MiB");
    let running = cluster.run(&["--local-memory", &format!("{budget_mib}MiB")], &job.far).args(arguments).start();
    match fault {
        Fault::None => {}
        Fault::Kill => cluster.kill(cluster.wait_for_busiest()),
        Fault::Pause => cluster.pause(cluster.wait_for_busiest()),
    }
    assert_eq!(running.finish().success_within(budget_mib), job.stock_output(&arguments));
}

macro_rules! job {
    ($name:ident, $mb:literal $(, #[$attribute:meta])?) => {
        mod $name {
            use super::{Fault, check};

            const NAME: &str = stringify!($name);

            #[test]
            $(#[$attribute])?
            fn four_threads_in_48_mib() {
                check(NAME, $mb, 4, 48, Fault::None);
            }

            #[test]
            $(#[$attribute])?
            fn sixteen_threads_in_128_mib() {
                check(NAME, 160, 16, 128, Fault::None);
            }

            #[test]
            $(#[$attribute])?
            fn with_a_lender_killed() {
                check(NAME, $mb, 4, 48, Fault::Kill);
            }

            #[test]
            $(#[$attribute])?
            fn with_a_lender_paused() {
                check(NAME, $mb, 4, 48, Fault::Pause);
            }
        }
    };
}

job!(join, 64);
job!(rollup, 64);
job!(pagerank, 64);
job!(graph_rank, 64);
job!(polars_join, 64, #[ignore = "building polars twice takes minutes"]);
