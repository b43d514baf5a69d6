//! Which places on the job's slabs hold a line, and which are vacant. This is pure bookkeeping.
//!
//! A line keeps its place for as long as it is committed: sections read the lenders without a lock, so it could not be
//! moved. A vacant place belongs to no address, and any line may be given it. A slab goes back when its last line does.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use farside_store::Slab;

/// No object has this id. It has the vacancies that destroyed objects have left among other objects' lines.
pub(super) const NOBODY: u32 = 0;

/// Room for one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Vacancy {
    pub slab: Slab,
    pub offset: u32,
    /// It still holds what an earlier line had there.
    pub is_stale: bool,
}

/// The job's slabs. Objects are named by their ids.
#[derive(Default)]
pub(crate) struct Places {
    /// For the slabs that hold any.
    lines_in: HashMap<Slab, usize>,
    /// The slabs that hold none, each with the object for which it was reserved or whose line left it last.
    empty: BTreeMap<Slab, u32>,
    /// What each object has reserved ahead or has freed, in the order in which it will use them. No list is empty.
    vacancies: BTreeMap<u32, VecDeque<Vacancy>>,
}

impl Places {
    /// Adds the places of new slabs.
    pub fn add(&mut self, object: u32, places: impl Iterator<Item = (Slab, u32)>) {
        for (slab, offset) in places {
            self.empty.insert(slab, object);
            self.vacancies.entry(object).or_default().push_back(Vacancy { slab, offset, is_stale: false });
        }
    }

    pub fn lines_in(&self, slab: Slab) -> usize {
        self.lines_in.get(&slab).copied().unwrap_or(0)
    }

    pub fn vacancies_of(&self, object: u32) -> usize {
        self.vacancies.get(&object).map_or(0, VecDeque::len)
    }

    /// How many vacancies the objects have that are `counted`.
    pub fn vacancies_of_all(&self, counted: impl Fn(u32) -> bool) -> usize {
        self.vacancies.iter().filter(|&(&object, _)| counted(object)).map(|(_, list)| list.len()).sum()
    }

    /// Gives an object `count` vacancies of the `givers`, to be occupied at once. Those who have most give first.
    pub fn hand_over(&mut self, object: u32, count: usize, is_giver: impl Fn(u32) -> bool) {
        let mut taken = Vec::new();
        while taken.len() < count {
            let givers = self.vacancies.iter_mut().filter(|&(&giver, _)| is_giver(giver));
            let (&giver, list) = givers.max_by_key(|(_, list)| list.len()).expect("the givers have that many");
            taken.extend(list.drain(..list.len().min(count - taken.len())));
            if list.is_empty() {
                self.vacancies.remove(&giver);
            }
        }
        taken.into_iter().rev().for_each(|vacancy| self.vacancies.entry(object).or_default().push_front(vacancy));
    }

    /// Takes an object's next vacancy for one of its lines.
    pub fn occupy(&mut self, object: u32) -> Vacancy {
        let list = self.vacancies.get_mut(&object).expect("the line has been reserved");
        let vacancy = list.pop_front().expect("no list is empty");
        if list.is_empty() {
            self.vacancies.remove(&object);
        }
        self.empty.remove(&vacancy.slab);
        *self.lines_in.entry(vacancy.slab).or_default() += 1;
        vacancy
    }

    /// Takes back the place of a line that has been decommitted. Call [`Self::remove_empty`] before any is occupied.
    pub fn vacate(&mut self, object: u32, vacancy: Vacancy) {
        let lines = self.lines_in.get_mut(&vacancy.slab).expect("the line was in this slab");
        *lines -= 1;
        if *lines == 0 {
            self.lines_in.remove(&vacancy.slab);
            self.empty.insert(vacancy.slab, object);
        }
        self.vacancies.entry(object).or_default().push_back(vacancy);
    }

    /// Forgets an object's slabs that hold no line, with all of their vacancies, and returns them.
    pub fn remove_empty(&mut self, object: u32) -> BTreeSet<Slab> {
        let slabs: BTreeSet<_> = self.empty.extract_if(.., |_, of| *of == object).map(|(slab, _)| slab).collect();
        if !slabs.is_empty() {
            self.vacancies.retain(|_, list| {
                list.retain(|vacancy| !slabs.contains(&vacancy.slab));
                list.shrink_to(2 * list.len());
                !list.is_empty()
            });
        }
        slabs
    }

    /// Leaves to others the vacancies of an object that is gone, and whose empty slabs have been removed.
    pub fn disown(&mut self, object: u32) {
        if let Some(list) = self.vacancies.remove(&object) {
            self.vacancies.entry(NOBODY).or_default().extend(list);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Objects reserve, borrow and free at random, over slabs whose handles are reused.
    #[test]
    fn every_place_is_occupied_or_vacant_and_a_slab_goes_with_its_last_line() {
        for seed in 0..200 {
            let (mut rng, mut places) = (fastrand::Rng::with_seed(seed), Places::default());
            let (mut sizes, mut lines) = (BTreeMap::<Slab, u32>::new(), Vec::<(u32, Vacancy)>::new());
            for _ in 0..100 {
                let object = rng.u32(1..5);
                let is_other = |other| other != object;
                if rng.bool() {
                    let borrowed = rng.usize(..=places.vacancies_of_all(is_other));
                    for _ in 0..rng.usize(..3) {
                        let (slab, size) = ((0..).map(Slab).find(|it| !sizes.contains_key(it)).unwrap(), rng.u32(1..6));
                        sizes.insert(slab, size);
                        places.add(object, (0..size).map(|offset| (slab, offset)));
                    }
                    places.hand_over(object, borrowed, is_other);
                    let count = rng.usize(borrowed..=places.vacancies_of(object));
                    lines.extend((0..count).map(|_| (object, places.occupy(object))));
                } else {
                    let is_destroyed = rng.u8(..4) == 0;
                    let freed: Vec<_> =
                        lines.extract_if(.., |line| line.0 == object && (is_destroyed || rng.bool())).collect();
                    freed.iter().for_each(|&(_, place)| places.vacate(object, place));
                    places.remove_empty(object).iter().for_each(|slab| _ = sizes.remove(slab).unwrap());
                    let holds_a_line = |slab| lines.iter().any(|line| line.1.slab == slab);
                    assert!(freed.iter().all(|line| sizes.contains_key(&line.1.slab) == holds_a_line(line.1.slab)));
                    if is_destroyed {
                        places.disown(object);
                    }
                }
                let all = places.vacancies.values().flatten().chain(lines.iter().map(|line| &line.1));
                let all: Vec<_> = all.map(|place| (place.slab, place.offset)).collect();
                let reserved = sizes.iter().flat_map(|(&slab, &size)| (0..size).map(move |offset| (slab, offset)));
                let reserved: HashSet<_> = reserved.collect();
                assert!(all.len() == reserved.len() && HashSet::from_iter(all) == reserved, "seed {seed}");
            }
            lines.into_iter().for_each(|(object, place)| places.vacate(object, place));
            (1..5).flat_map(|object| places.remove_empty(object)).for_each(|slab| _ = sizes.remove(&slab));
            assert!(sizes.is_empty() && places.vacancies.is_empty(), "seed {seed}");
        }
    }
}
