//! The places of freed lines that forked children still read, because the lenders had no room for [a copy](crate::lines::history).

use std::sync::Weak;

use farside_store::Store;

use super::places::{NOBODY, Places, Vacancy};
use crate::lines::history::Shelf;

/// Each place counts as occupied for as long as its shelf lasts.
#[derive(Default)]
pub(super) struct Loans(Vec<(Weak<Shelf>, Vacancy)>);

impl Loans {
    pub fn add(&mut self, shelf: Weak<Shelf>, place: Vacancy) {
        self.0.push((shelf, place));
    }

    /// Vacates the places that no child reads any more, and gives back the slabs that this empties.
    pub fn collect(&mut self, places: &mut Places, store: &Store) {
        let returned = Vec::from_iter(self.0.extract_if(.., |(shelf, _)| shelf.strong_count() == 0));
        if returned.is_empty() {
            return;
        }
        for (_, place) in returned {
            places.vacate(NOBODY, place);
        }
        store.release(&Vec::from_iter(places.remove_empty(NOBODY)));
    }
}
