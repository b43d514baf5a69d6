//! The planner on hand-made profiles of one loop. The profiler's own tests show that real bursts look like these.

use crate::*;

const HEAP_BYTES: u64 = 1 << 30;
const COUNT: u64 = 1 << 24;
const TOUCHES: f64 = COUNT as f64;

fn at(file: &str, line: u32) -> Location {
    Location(vec![SourceLine { file: file.into(), line }])
}

fn sweep(step_bytes: u32) -> Motion {
    Motion { touches: TOUCHES, forward: TOUCHES, forward_bytes: TOUCHES * f64::from(step_bytes), ..Motion::default() }
}

fn appends(cursors: f64) -> Motion {
    Motion {
        touches: TOUCHES,
        appends: 0.9 * TOUCHES,
        cursors: cursors * TOUCHES,
        ranges: cursors * TOUCHES,
        ..Motion::default()
    }
}

fn within(range_bytes: u64, revisited: f64) -> Motion {
    let range_bytes = range_bytes as f64 * TOUCHES;
    let (ranges, compared, revisits) = (TOUCHES, TOUCHES, revisited * TOUCHES);
    Motion { touches: TOUCHES, ranges, range_bytes, compared, revisits, ..Motion::default() }
}

fn random() -> Motion {
    within(HEAP_BYTES / 2, 1.0)
}

/// A function that allocates two objects, each half of the heap, and then runs one loop.
#[derive(Clone)]
struct Case {
    outline: FunctionOutline,
    profile: Profile,
}

impl Case {
    fn new() -> Self {
        let call = |ordinal, within, synchronises| CallOutline {
            ordinal,
            within,
            callee: None,
            is_call: true,
            synchronises,
            resizes: false,
            location: at("/job/main.c", ordinal),
        };
        let outline = FunctionOutline {
            symbol: "main".into(),
            accesses: Vec::new(),
            loops: vec![LoopOutline { ordinal: 3, parent: None, takes_chunks: false }],
            calls: vec![call(1, None, false), call(2, None, false), call(4, Some(0), true)],
        };
        let context =
            |call| Context { calls: vec![outline.call_key(call)], allocations: 1, allocated_bytes: HEAP_BYTES / 2 };
        let function = FunctionProfile { entries: 1, counters: vec![1, COUNT, 1, 1, 0], accesses: [].into() };
        let profile = Profile {
            peak_bytes: HEAP_BYTES,
            duration_us: 100,
            contexts: vec![context(0), context(1)],
            timeline: [0, 100]
                .map(|at_us| Snapshot { at_us, live_bytes: [0, 1].map(|id| (id, HEAP_BYTES / 2)).into() })
                .into(),
            functions: [(outline.id(), function)].into(),
        };
        Self { outline, profile }
    }

    fn function(&mut self) -> &mut FunctionProfile {
        self.profile.functions.values_mut().next().unwrap()
    }

    /// Adds an 8-byte access at `offset` in records of `stride` bytes.
    fn access(mut self, kind: AccessKind, object: ContextId, (stride, offset): (u32, u32), motion: Motion) -> Self {
        let index = self.outline.accesses.len();
        let ordinal = 10 + u32::try_from(index).unwrap();
        let location = at("/job/main.c", ordinal);
        self.outline.accesses.push(AccessOutline {
            is_row: false,
            ordinal,
            kind,
            width: Some(8),
            within: Some(0),
            feeders: vec![],
            location,
        });
        let accesses = &mut self.function().accesses;
        let same_object = accesses.iter().filter(|(_, other)| other.contexts.contains_key(&object));
        let profile = AccessProfile {
            count: COUNT,
            threads: 1,
            bulk_bytes: 0,
            page_faults: COUNT,
            contexts: [(object, motion.touches)].into(),
            motion,
            jumping: Motion::default(),
            layouts: vec![(Layout { stride, offset }, motion.touches)],
            companions: same_object.map(|(&other, _)| (other, motion.touches)).collect(),
        };
        accesses.insert(index, profile);
        self
    }

    fn word(self, kind: AccessKind, object: ContextId, motion: Motion) -> Self {
        self.access(kind, object, (8, 0), motion)
    }

    fn synchronising(mut self) -> Self {
        self.function().counters[4] = COUNT;
        self
    }

    fn plan_with(&self, others: &[FunctionOutline]) -> Plan {
        self.profile.validate().unwrap();
        let plan =
            plan(&self.profile, &[Outline { functions: [std::slice::from_ref(&self.outline), others].concat() }]);
        plan.validate().unwrap();
        plan
    }

    fn patterns(&self) -> Vec<Pattern> {
        self.plan_with(&[]).functions[&self.outline.id()].accesses.values().map(|access| access.pattern).collect()
    }
}

use AccessKind::{AtomicUpdate, Load, Store};
const STREAM: Pattern = Pattern::Stream { backward: false };

#[test]
fn a_scan_of_a_few_fields_selects_them_and_one_of_most_does_not() {
    let scan =
        |stride| Case::new().access(Load, 0, (stride, 0), sweep(stride)).access(Load, 0, (stride, 16), sweep(stride));
    assert_eq!(scan(128).patterns(), [Pattern::Fields { stride: 128 }; 2]);
    assert_eq!(scan(24).patterns(), [STREAM; 2]);
}

#[test]
fn an_update_in_place_selects_fields_unless_its_stores_are_ragged() {
    let update = |offset| Case::new().access(Load, 0, (128, 0), sweep(128)).access(Store, 0, (128, offset), sweep(128));
    assert_eq!(update(0).patterns(), [Pattern::Fields { stride: 128 }; 2]);
    assert_eq!(update(4).patterns(), [Pattern::SWEEP; 2]);
}

#[test]
fn only_what_is_written_whole_and_not_read_gets_cursors() {
    assert_eq!(Case::new().word(Store, 0, sweep(8)).patterns(), [Pattern::Combining { count: 1 }]);
    assert_eq!(Case::new().word(Store, 0, appends(1000.0)).patterns(), [Pattern::Combining { count: 1000 }]);
    assert_eq!(Case::new().word(Load, 0, sweep(8)).word(Store, 0, sweep(8)).patterns(), [Pattern::SWEEP; 2]);
    assert_eq!(Case::new().word(Store, 0, sweep(8)).synchronising().patterns(), [Pattern::SWEEP]);
}

#[test]
fn stores_that_take_turns_share_a_cursor_and_a_rare_load_does_not_spoil_it() {
    let rare = Motion { touches: 10.0, ..Motion::default() };
    let merge = Case::new().word(Store, 0, sweep(16)).word(Store, 0, sweep(16)).word(Load, 0, rare);
    assert_eq!(merge.patterns(), [Pattern::Combining { count: 1 }, Pattern::Combining { count: 1 }, Pattern::Guard]);
    assert_eq!(Case::new().word(Store, 0, sweep(16)).patterns(), [Pattern::SWEEP]);
}

#[test]
fn two_objects_of_one_site_are_planned_apart() {
    let mut pass = Case::new().word(Load, 0, sweep(8)).word(Store, 0, appends(256.0));
    pass.function().accesses.values_mut().for_each(|access| access.companions.clear());
    assert_eq!(pass.patterns(), [STREAM, Pattern::Combining { count: 256 }]);
}

#[test]
fn a_sparse_sweep_is_gathered_unless_it_is_a_field_behind_a_filter() {
    let sparse = |case: Case| case.access(Load, 0, (128, 8), sweep(50 * 128));
    assert_eq!(sparse(Case::new()).patterns(), [Pattern::Gather { writes: false, line_bytes: 8 }]);
    let filter = Case::new().access(Load, 0, (128, 0), sweep(128));
    assert_eq!(sparse(filter).patterns(), [Pattern::Fields { stride: 128 }; 2]);
}

#[test]
fn random_accesses_gather_scatter_or_ask_for_residency() {
    let gather = |writes| Pattern::Gather { writes, line_bytes: 8 };
    assert_eq!(Case::new().word(Load, 0, sweep(8)).word(Load, 1, random()).patterns(), [STREAM, gather(false)]);
    assert_eq!(Case::new().word(Store, 0, sweep(8)).word(Load, 0, random()).patterns(), [gather(true); 2]);
    assert_eq!(Case::new().word(Store, 0, random()).patterns(), [Pattern::Scatter]);
    assert_eq!(Case::new().word(AtomicUpdate, 0, random()).patterns(), [Pattern::Shared]);
    assert_eq!(Case::new().word(AccessKind::AtomicLoad, 0, random()).patterns(), [gather(false)]);
}

#[test]
fn a_gather_from_what_its_own_loop_allocates_uses_sectors() {
    let mut case = Case::new().word(Load, 1, random());
    case.outline.calls[1].within = Some(0);
    case.function().counters[3] = COUNT / 16;
    assert_eq!(case.patterns(), [Pattern::Shared]);
}

#[test]
fn stores_that_stray_into_a_shared_site_use_sectors_too() {
    let mut case = Case::new().word(AtomicUpdate, 0, random()).word(Store, 1, random());
    assert_eq!(case.patterns(), [Pattern::Shared, Pattern::Scatter]);
    case.function().accesses.get_mut(&1).unwrap().contexts.insert(0, TOUCHES / 10.0);
    assert_eq!(case.patterns(), [Pattern::Shared; 2]);
}

#[test]
fn only_the_table_that_would_miss_gets_sectors() {
    let mut case = Case::new().word(AtomicUpdate, 0, random()).word(AtomicUpdate, 1, random());
    case.function().accesses.get_mut(&1).unwrap().page_faults = COUNT / 10_000;
    assert_eq!(case.patterns(), [Pattern::Shared, super::choice::RANDOM_TILE]);
}

#[test]
fn a_nest_begins_on_page_faults_only_if_its_sectors_are_for_a_table_that_fits() {
    let is_paged_first = |table_bytes, page_faults| {
        let mut case = Case::new().word(Load, 0, sweep(8)).word(AtomicUpdate, 1, random());
        case.profile.timeline.iter_mut().for_each(|snapshot| snapshot.live_bytes.extend([(1, table_bytes)]));
        case.function().accesses.get_mut(&1).unwrap().page_faults = page_faults;
        assert_eq!(case.patterns(), [STREAM, Pattern::Shared]);
        case.plan_with(&[]).functions[&case.outline.id()].loops[&3].is_paged_first
    };
    assert!(is_paged_first(HEAP_BYTES / 50, 100));
    assert!(!is_paged_first(HEAP_BYTES / 50, COUNT / 10));
    assert!(!is_paged_first(HEAP_BYTES / 2, COUNT / 10));
}

#[test]
fn code_that_sweeps_for_one_caller_and_jumps_for_another_gathers() {
    let mut shared = Case::new().word(Load, 0, sweep(8));
    let rarely =
        Motion { touches: TOUCHES / 16.0, range_bytes: TOUCHES * (HEAP_BYTES / 32) as f64, ..Motion::default() };
    shared.function().accesses.get_mut(&0).unwrap().jumping = rarely;
    assert_eq!(shared.patterns(), [Pattern::Gather { writes: false, line_bytes: 8 }]);
}

#[test]
fn a_modest_range_is_a_tile_only_if_it_moves_on() {
    let probe = |revisited| Case::new().word(Load, 0, within(HEAP_BYTES / 64, revisited)).patterns();
    assert_eq!(probe(0.0), [Pattern::Tile { range_share: 1.0 / 64.0, random: false, backward: false }]);
    assert_eq!(probe(1.0), [Pattern::Gather { writes: false, line_bytes: 8 }]);
}

#[test]
fn a_gather_fed_by_a_short_local_array_narrows_its_stripe() {
    let mut batches = Case::new().word(Load, 0, sweep(8)).word(Load, 1, random());
    batches.outline.accesses[1].feeders = vec![0];
    batches.function().counters[0] = COUNT / 1024;
    let stripes = |case: &Case| case.plan_with(&[]).sites.iter().map(|site| site.stripe_width).max();
    assert_eq!(stripes(&batches), Some(super::GATHER_STRIPE));
    batches.function().accesses.get_mut(&0).unwrap().contexts.clear();
    assert_eq!(stripes(&batches), Some(super::NARROW_STRIPE));
}

#[test]
fn a_site_that_is_gathered_from_has_a_narrow_stripe() {
    let stripes = |case: &Case| case.plan_with(&[]).sites.iter().map(|site| site.stripe_width).max();
    assert_eq!(stripes(&Case::new().word(Load, 0, sweep(8))), Some(0));
    assert_eq!(stripes(&Case::new().word(Load, 0, random())), Some(super::GATHER_STRIPE));
}

#[test]
fn a_small_site_stays_untagged() {
    let mut case = Case::new().word(Load, 0, sweep(8)).word(Load, 1, sweep(8));
    case.profile.timeline.iter_mut().for_each(|snapshot| snapshot.live_bytes.extend([(1, HEAP_BYTES / 10_000)]));
    let plan = case.plan_with(&[]);
    assert_eq!(plan.sites.iter().map(|site| &*site.label).collect::<Vec<_>>(), ["main.c:1"]);
    assert_eq!(case.patterns(), [STREAM]);
}

#[test]
fn a_block_that_no_snapshot_saw_is_planned_for() {
    let mut case = Case::new().word(Load, 0, sweep(8)).word(Load, 1, sweep(8));
    case.profile.timeline.iter_mut().for_each(|snapshot| _ = snapshot.live_bytes.remove(&1));
    assert_eq!(case.patterns(), [STREAM, STREAM]);
}

#[test]
fn a_site_is_the_users_call_and_not_the_librarys() {
    let mut case = Case::new().word(Load, 0, sweep(8));
    let location = at("/usr/include/c++/vector", 99);
    let calls = vec![CallOutline {
        ordinal: 0,
        within: None,
        callee: None,
        is_call: true,
        synchronises: false,
        resizes: false,
        location,
    }];
    let grow = FunctionOutline { symbol: "grow".into(), calls, ..FunctionOutline::default() };
    case.profile.functions.insert(grow.id(), FunctionProfile { entries: 2, counters: vec![2], accesses: [].into() });
    case.profile.contexts.iter_mut().for_each(|context| context.calls.insert(0, grow.call_key(0)));
    let plan = case.plan_with(std::slice::from_ref(&grow));
    assert_eq!(plan.sites.len(), 2);
    assert!(!plan.functions.contains_key(&grow.id()));
}

#[test]
fn a_copy_that_did_not_run_takes_the_plan_of_one_that_did_and_a_stranger_does_not() {
    let case = Case::new().word(Load, 0, sweep(8)).word(Load, 1, random());
    let copy = FunctionOutline { symbol: "copy".into(), ..case.outline.clone() };
    let mut stranger = FunctionOutline { symbol: "stranger".into(), calls: Vec::new(), ..case.outline.clone() };
    stranger.accesses[1].location = at("/job/other.c", 1);

    let plan = case.plan_with(&[copy.clone(), stranger.clone()]);
    let adopted = &plan.functions[&copy.id()];
    assert_eq!(adopted.accesses.values().map(|access| access.pattern).collect::<Vec<_>>(), case.patterns());
    assert!(adopted.loops[&3].nest && adopted.calls[&1].site.is_some());
    assert!(!plan.functions.contains_key(&stranger.id()));
}

#[test]
fn a_profile_of_another_program_gives_an_empty_plan() {
    let mut case = Case::new().word(Load, 0, sweep(8));
    case.outline.loops.push(LoopOutline { ordinal: 7, parent: None, takes_chunks: false });
    assert_eq!(case.plan_with(&[]), Plan::default());
}

#[test]
fn explain_names_each_section_and_says_why_a_loop_was_left_alone() {
    let case =
        Case::new().access(Load, 0, (128, 0), sweep(128)).word(AtomicUpdate, 1, random()).word(Load, 1, random());
    let section = |kind, access, fields: &[_], obstacle| SectionRemark {
        kind,
        accesses: vec![access],
        unpredicted: Vec::new(),
        fields: fields.into(),
        obstacle,
    };
    let remark =
        |nest, line, outcome| Remark { function: case.outline.id(), nest, location: at("/job/main.c", line), outcome };
    let sections = vec![section(SectionKind::Fields, 10, &[(0, 8)], None), section(SectionKind::Shared, 11, &[], None)];
    let remarks = vec![
        remark(Some(3), 9, Outcome::Rewritten(sections)),
        remark(None, 12, Outcome::LeftAlone { accesses: vec![12], obstacle: Obstacle::NoLoop }),
    ];
    insta::assert_snapshot!(explain(&Report { plan: case.plan_with(&[]), remarks }));
}

#[test]
fn random_plans_are_valid_and_depend_on_their_seeds() {
    let outlines = [Outline { functions: vec![Case::new().word(Load, 0, sweep(8)).word(Store, 1, random()).outline] }];
    (0..200).for_each(|seed| random_plan(&outlines, seed).validate().unwrap());
    assert_eq!(random_plan(&outlines, 1), random_plan(&outlines, 1));
    assert_ne!(random_plan(&outlines, 1), random_plan(&outlines, 2));
}

#[test]
fn a_document_of_another_kind_is_refused_with_advice() {
    let error = Plan::from_bytes(&Profile::default().to_bytes()).unwrap_err().to_string();
    assert!(error.contains("found a profile") && error.contains("farside tune"), "{error}");
}

proptest::proptest! {
    /// Damage that keeps the syntax whole is the kind that reaches the planner.
    #[test]
    fn whatever_is_read_from_a_damaged_profile_gives_a_valid_plan(
        edits in proptest::collection::vec((0..1000usize, "0|1|7|4294967295|18446744073709551615|1e99"), 1..6),
    ) {
        let case = Case::new().word(Load, 0, sweep(8)).word(Store, 0, random()).word(Store, 1, appends(9.0));
        let text = String::from_utf8(case.profile.to_bytes()).unwrap();
        let is_number = |byte: &u8| byte.is_ascii_digit() || *byte == b'.';
        let mut pieces: Vec<_> = text.as_bytes().chunk_by(|a, b| is_number(a) == is_number(b)).collect();
        for (place, number) in &edits {
            let place = 2 * (place % (pieces.len() / 2)) + 1;
            pieces[place] = number.as_bytes();
        }
        if let Ok(profile) = Profile::from_bytes(&pieces.concat()) {
            let plan = Case { profile, ..case }.plan_with(&[]);
            proptest::prop_assert_eq!(Plan::from_bytes(&plan.to_bytes()).unwrap(), plan);
        }
    }
}

#[test]
fn the_pivots_of_a_quicksort_do_not_make_its_sweeps_random() {
    let rare = |steps: f64| {
        let (touches, steps) = (TOUCHES / 100.0, steps * TOUCHES / 200.0);
        Motion { touches, forward: steps, backward: steps, ranges: 100.0 * touches, ..Motion::default() }
    };
    let sort = |steps| Case::new().word(Load, 0, sweep(8)).word(Store, 0, sweep(8)).word(Store, 0, rare(steps));
    assert_eq!(sort(0.97).patterns(), [Pattern::SWEEP, Pattern::SWEEP, Pattern::Guard]);
    assert_eq!(sort(0.0).patterns(), [Pattern::Gather { writes: true, line_bytes: 8 }; 3]);
}

#[test]
fn explain_counts_each_access_once_and_lists_those_of_rewritten_loops_that_nothing_fetches_ahead_for() {
    let case = Case::new().word(Load, 0, random()).word(Load, 1, random());
    let gather = |accesses: &[_], unpredicted: &[_]| SectionRemark {
        kind: SectionKind::Gather,
        accesses: accesses.into(),
        unpredicted: unpredicted.into(),
        fields: Vec::new(),
        obstacle: None,
    };
    let outcome = Outcome::Rewritten(vec![gather(&[10], &[]), gather(&[10, 11], &[11])]);
    let remark = Remark { function: case.outline.id(), nest: Some(3), location: at("/job/main.c", 9), outcome };
    let text = explain(&Report { plan: case.plan_with(&[]), remarks: vec![remark] });
    for words in ["main.c:9: 100.0% of far accesses", "Left alone: 1,", "main.c:11: 50.0%", "cannot be computed ahead"]
    {
        assert!(text.contains(words), "no {words:?} in {text}");
    }
}

/// The patterns of a loop over batches of 2,048 rows, in a program that has so many such functions.
fn in_pipeline(stages: usize, page_faults: [u64; 2]) -> Vec<Pattern> {
    let short_runs = Motion { forward: 0.999 * TOUCHES, ..sweep(8) };
    let mut case = Case::new().word(Load, 0, short_runs).word(Load, 1, within(HEAP_BYTES / 50, 0.0));
    let function = case.function();
    function.counters[0] = COUNT / 2048;
    function.accesses.values_mut().zip(page_faults).for_each(|(access, misses)| access.page_faults = misses);
    let profile = function.clone();
    let copy = |stage| FunctionOutline { symbol: format!("stage_{stage}"), ..case.outline.clone() };
    let others: Vec<_> = (1..stages).map(copy).collect();
    case.profile.functions.extend(others.iter().map(|other| (other.id(), profile.clone())));
    case.plan_with(&others).functions[&case.outline.id()].accesses.values().map(|access| access.pattern).collect()
}

#[test]
fn a_pipeline_gets_sections_only_where_it_would_fault_many_times_in_a_batch() {
    let once_a_batch = COUNT / 2048;
    assert_eq!(in_pipeline(100, [once_a_batch; 2]), []);
    assert_eq!(in_pipeline(100, [once_a_batch, COUNT / 4]), [Pattern::Gather { writes: false, line_bytes: 8 }]);
    assert!(matches!(in_pipeline(2, [once_a_batch; 2])[..], [STREAM, Pattern::Tile { .. }]));
}
