//! A batch's dealings with the job's [hot records](crate::kept::records). A hit is copied into the batch, and so skips the sort, the
//! link and the lender.

use farside_abi::GatherEntry;

use super::records::Records;
use crate::buffers::copy;
use crate::kept;
use crate::kept::records::{SAMPLE, key_of};

/// The look-ups whose misses of the processor's cache overlap.
const GROUP: usize = 64;

/// The keys and the places of requested records that will be offered to the table.
#[derive(Default)]
pub(super) struct Offers(Vec<(u64, usize)>);

impl Offers {
    /// Gives each want its place, and queues requests for those that are not hot.
    pub fn request(&mut self, records: &mut Records, wants: &mut [GatherEntry]) {
        let (cache, record_bytes) = (records.cache(), records.record_bytes());
        let Some(table) = kept::records().table(record_bytes, wants.len()) else {
            return records.request_loosely(wants);
        };
        let (mut rest, mut sampled) = (Vec::with_capacity(wants.len()), Vec::new());
        for group in wants.chunks_mut(GROUP) {
            let mut keys = [None; GROUP];
            for (key, want) in keys.iter_mut().zip(&*group) {
                *key = key_of(cache, want.record, record_bytes).inspect(|&key| table.prefetch(key));
            }
            for (&key, want) in keys.iter().zip(group) {
                if let Some(found) = key.and_then(|key| table.get(key)) {
                    want.place = records.take_place();
                    // SAFETY: the position is this record's until the batch ends, and the table's never changes.
                    unsafe { copy(found, want.place, record_bytes) };
                } else {
                    let key = key.filter(|&key| rest.len() % SAMPLE == 0 && table.is_vacant(key));
                    sampled.extend(key.map(|key| (key, rest.len())));
                    want.place = 0;
                    rest.push(*want);
                }
            }
        }
        kept::records().count(&table, wants.len(), wants.len() - rest.len());
        records.request_loosely(&mut rest);
        let mut next = 0;
        for want in wants {
            let is_cold = want.place == 0;
            want.place = std::hint::select_unpredictable(is_cold, rest.get(next).map_or(0, |it| it.place), want.place);
            next += usize::from(is_cold);
        }
        let copied = sampled.into_iter().filter(|&(_, index)| rest[index].place != rest[index].record);
        self.0.extend(copied.map(|(key, index)| (key, rest[index].place)));
    }

    /// Makes the offers, if their records have arrived, and forgets them.
    pub fn settle(&mut self, records: &Records) {
        if !self.0.is_empty()
            && records.has_arrived()
            && let Some(table) = kept::records().table(records.record_bytes(), 0)
        {
            self.0.iter().for_each(|&(key, _)| table.prefetch(key));
            // SAFETY: each was requested after its key was taken, has arrived, and is only ever read.
            self.0.iter().for_each(|&(key, place)| unsafe { table.offer(key, place) });
        }
        self.0.clear();
    }
}
