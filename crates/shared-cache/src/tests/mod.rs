mod model;

use std::cell::Cell;
use std::collections::BTreeSet;

use farside_abi::{FAR_BASE, LINE_BYTES, SECTOR_BYTES};
use farside_critical::Critical;

use crate::index::ENTRIES;
use crate::ring::{Block, SectorRef, WayGuard};
use crate::sector::SectorBytes;
use crate::table::{Refusal, Table};
use crate::{Layout, Occupancy};

thread_local!(static BLOCK: Cell<Block> = Cell::default());

fn table() -> Table {
    let zeros = |bytes: usize| vec![0_u8; bytes + 64].leak().as_mut_ptr().expose_provenance().next_multiple_of(64);
    let layout = Layout::new(0, 1);
    BLOCK.take();
    // SAFETY: the memory is zeroed, aligned, large enough and leaked.
    unsafe { layout.table(zeros(layout.index_bytes()), zeros(layout.data_bytes())) }
}

fn add(table: &Table, address: usize) -> Result<SectorRef, Refusal> {
    let attempt = |_| match BLOCK.with(|block| table.find_or_add(address, block, || true)) {
        Err(Refusal::NoBlock) => (BLOCK.with(|block| table.take_block(block)), None).1,
        other => Some(other),
    };
    (0..=table.ring.blocks()).find_map(attempt).unwrap_or(Err(Refusal::NoBlock))
}

fn edit<R>(table: &Table, found: SectorRef, change: impl FnOnce(&mut WayGuard) -> R) -> R {
    change(&mut table.ring.way(found.way).lock_if(&Critical::begin(), |tag| tag.id() == found.id).unwrap())
}

fn sector(number: usize) -> usize {
    FAR_BASE + number * SECTOR_BYTES
}

#[test]
fn only_idle_ways_are_replaced() {
    let table = table();
    let added: Vec<_> = (0..table.ring.len()).map(|number| add(&table, sector(number)).unwrap()).collect();
    added.iter().for_each(|&found| edit(&table, found, |sector| sector.write(0, &[1])));
    let late = sector(table.ring.len());
    assert_eq!(add(&table, late).err(), Some(Refusal::NoBlock));
    edit(&table, added[3], |sector| sector.begin_write_back().map(drop));
    assert_eq!(add(&table, late).err(), Some(Refusal::NoBlock));
    edit(&table, added[3], |sector| sector.end_write_back());
    assert_eq!(add(&table, late).unwrap().way, added[3].way);
    assert!(table.find(sector(3)).is_none() && table.find(late).is_some());
}

#[test]
fn a_sector_that_comes_back_to_its_way_has_a_new_id() {
    let table = table();
    let first = add(&table, sector(0)).unwrap();
    assert!(table.try_to_vacate(first.way, |_| true));
    (1..table.ring.len()).for_each(|number| _ = add(&table, sector(number)).unwrap());
    let second = add(&table, sector(0)).unwrap();
    assert!(second.way == first.way && second.id != first.id);
}

#[test]
fn a_recall_finds_the_sectors_of_every_region_that_was_admitted_and_visits_no_other() {
    let (table, occupancy) = (table(), Occupancy::default());
    let ways_found = || BTreeSet::from_iter(table.index.ways_of(occupancy.regions(FAR_BASE)));
    let admit = |number| occupancy.admit(sector(number)).then(|| add(&table, sector(number)).unwrap().way);
    let last = LINE_BYTES / SECTOR_BYTES - 1;
    assert_eq!(admit(5000), None);
    occupancy.open();
    let mut ways = BTreeSet::from([0, 1023, last].map(|number| admit(number).unwrap()));
    let unmarked = add(&table, sector(2000)).unwrap().way;
    assert_eq!(ways_found(), ways);

    // These cover more sectors than the index has sets.
    ways.extend((1..last).step_by(3000).map(|number| admit(number).unwrap()).chain([unmarked]));
    occupancy.close();
    assert_eq!((admit(0), ways_found()), (None, ways));
}

#[test]
fn a_full_set_refuses() {
    let table = table();
    let is_rival = |&address: &usize| std::ptr::eq(table.index.set_of(address), table.index.set_of(FAR_BASE));
    let rivals: Vec<_> = (0..).map(sector).filter(is_rival).take(ENTRIES + 1).collect();
    let added: Vec<_> = rivals[..ENTRIES].iter().map(|&address| add(&table, address).unwrap()).collect();
    assert_eq!(add(&table, rivals[ENTRIES]).err(), Some(Refusal::NoEntry));
    assert!(table.try_to_vacate(added[5].way, |_| true));
    assert!(add(&table, rivals[ENTRIES]).is_ok());
}

#[test]
fn every_range_of_a_sector_is_written_and_read_exactly() {
    let (sector, mut expected, mut values) = (SectorBytes::default(), [0; SECTOR_BYTES], (0..=250).cycle());
    for range in (0..SECTOR_BYTES).flat_map(|start| (start + 1..=SECTOR_BYTES).map(move |end| start..end)) {
        expected[range.clone()].fill_with(|| values.next().unwrap());
        sector.write(range.start, &expected[range.clone()]);
        let (mut part, mut all) = (vec![0; range.len()], [0; SECTOR_BYTES]);
        sector.read(range.start, &mut part);
        sector.read(0, &mut all);
        assert_eq!((&part[..], all), (&expected[range], expected));
    }
}
