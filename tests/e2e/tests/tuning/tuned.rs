//! Every job and every program of the corpus can be tuned on one input, and is then right on another that does not fit.

use farside_e2e::{Cluster, Program, Run, command};

const SMALL: [&str; 6] = ["--mb", "16", "--threads", "2", "--seed", "0"];
const LARGE: [&str; 6] = ["--mb", "64", "--threads", "3", "--seed", "7"];
const SWITCHES: [&str; 8] = ["prefetch", "hints", "fields", "sections", "credits", "pacing", "balancing", "packing"];

/// Runs the tuned program locally, then on far memory once with each of `options`.
fn check(folder: &str, name: &str, options: &[String]) {
    let program = Program::make(folder, name);
    let (tuned, expected) = (program.tune(&SMALL), program.stock_output(&LARGE));
    let explanation = command("farside").arg("explain").arg(&tuned).success();
    assert!(!explanation.contains("Rewritten loops: 0"), "{explanation}");
    assert_eq!(command(&tuned).args(LARGE).success(), expected);

    let cluster = Cluster::start(4, "256MiB");
    for option in options {
        let options: Vec<_> = ["--local-memory=48MiB"].into_iter().chain(option.split_whitespace()).collect();
        assert_eq!(cluster.run(&options, &tuned).args(LARGE).finish().success_within(48), expected, "{option}");
    }
}

fn check_all(folder: &str, names: &[&str], options: &[String]) {
    std::thread::scope(|scope| {
        for name in names {
            scope.spawn(move || check(folder, name, options));
        }
    });
}

macro_rules! programs {
    ($folder:literal: $($(#[$attribute:meta])? $name:ident),+) => {$(
        #[test]
        $(#[$attribute])?
        fn $name() {
            check($folder, stringify!($name), &[String::new()]);
        }
    )+};
}

programs!("bench/jobs": join, rollup, pagerank, graph_rank, #[ignore = "tuning polars takes minutes"] polars_join);
programs!("bench/programs/corpus": asof_join, bfs, chained_join, merge_join, push_rank, record_sort, user_visits);
programs!("bench/programs/corpus": friend_lists, group_by, mutual_friends, order_totals, radix_join, shortest_paths, url_counts);
programs!("bench/programs/corpus":
    #[ignore = "for the soak"] arg_sort,
    #[ignore = "for the soak"] batch_join,
    #[ignore = "for the soak"] bitmap_bfs,
    #[ignore = "for the soak"] brandes,
    #[ignore = "for the soak"] bucket_join,
    #[ignore = "for the soak"] card_totals,
    #[ignore = "for the soak"] chunked_frame,
    #[ignore = "for the soak"] communities,
    #[ignore = "for the soak"] components,
    #[ignore = "for the soak"] cores,
    #[ignore = "for the soak"] csv_frame,
    #[ignore = "for the soak"] dijkstra,
    #[ignore = "for the soak"] distinct_pairs,
    #[ignore = "for the soak"] edge_list,
    #[ignore = "for the soak"] edge_rank,
    #[ignore = "for the soak"] filter_sort,
    #[ignore = "for the soak"] followers,
    #[ignore = "for the soak"] forward_star,
    #[ignore = "for the soak"] grown_rank,
    #[ignore = "for the soak"] hooking,
    #[ignore = "for the soak"] hubs,
    #[ignore = "for the soak"] index_join,
    #[ignore = "for the soak"] kruskal,
    #[ignore = "for the soak"] late_orders,
    #[ignore = "for the soak"] ledger_chains,
    #[ignore = "for the soak"] linear_join,
    #[ignore = "for the soak"] list_join,
    #[ignore = "for the soak"] locked_lists,
    #[ignore = "for the soak"] map_join,
    #[ignore = "for the soak"] merge_maps,
    #[ignore = "for the soak"] multi_join,
    #[ignore = "for the soak"] multimap_join,
    #[ignore = "for the soak"] name_totals,
    #[ignore = "for the soak"] neighbour_means,
    #[ignore = "for the soak"] pair_list,
    #[ignore = "for the soak"] pivot,
    #[ignore = "for the soak"] random_walks,
    #[ignore = "for the soak"] relabel,
    #[ignore = "for the soak"] robin_join,
    #[ignore = "for the soak"] rolling,
    #[ignore = "for the soak"] run_merge,
    #[ignore = "for the soak"] shard_join,
    #[ignore = "for the soak"] sort_groups,
    #[ignore = "for the soak"] sparse_pull,
    #[ignore = "for the soak"] spill_join,
    #[ignore = "for the soak"] star_join,
    #[ignore = "for the soak"] string_frame,
    #[ignore = "for the soak"] string_join,
    #[ignore = "for the soak"] tag_groups,
    #[ignore = "for the soak"] tag_index,
    #[ignore = "for the soak"] tickets,
    #[ignore = "for the soak"] top_items,
    #[ignore = "for the soak"] tree_join,
    #[ignore = "for the soak"] triangles,
    #[ignore = "for the soak"] two_steps,
    #[ignore = "for the soak"] union_find,
    #[ignore = "for the soak"] volcano,
    #[ignore = "for the soak"] wide_table,
    #[ignore = "for the soak"] word_groups
);

/// The first runs on page faults. At so small a size the second's lists are short, and it waits at nearly every node.
const THRASHERS: [&str; 2] = ["neighbour_sets", "shard_totals"];

#[test]
fn the_thrashers_locally() {
    check_all("bench/programs/corpus", &THRASHERS, &[]);
}

#[test]
#[ignore = "takes minutes"]
fn the_thrashers_on_far_memory() {
    check_all("bench/programs/corpus", &THRASHERS, &[String::new()]);
}

#[test]
fn switches_change_only_the_speed() {
    let all = SWITCHES.join(",");
    let options: Vec<_> = SWITCHES.iter().chain([&&*all]).map(|switches| format!("--without={switches}")).collect();
    check_all("bench/jobs", &["join", "rollup", "pagerank"], &options);
}

#[test]
fn a_team_that_runs_two_copies_of_a_dynamic_loop_agrees_on_its_chunks() {
    let tuned = Program::compile("orphaned_loop.c", &["-fopenmp"]).tune(&["500000"]);
    let cluster = Cluster::start(4, "256MiB");
    let output = cluster.run(&["--local-memory", "128MiB"], &tuned).arg("2000000").finish().success_within(128);
    assert_eq!(output, "0 iterations did not run once\n");
}
