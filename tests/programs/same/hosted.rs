// A library whose loop allocates now and then. Its host's `malloc` reads the row that the loop has just written.
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

#[no_mangle]
pub extern "C" fn fill(count: usize, latest: &AtomicPtr<u64>) {
    let (mut rows, mut kept) = (Vec::<u64>::with_capacity(count), Vec::with_capacity(count));
    let rows = rows.as_mut_ptr();
    for row in 0..count {
        unsafe { rows.add(row).write(row as u64 * 7919 % 1013) };
        if row % 1000 == 999 {
            latest.store(rows.wrapping_add(row), Relaxed);
            kept.push(Box::new([row; 5]));
            latest.store(std::ptr::null_mut(), Relaxed);
        }
    }
    std::hint::black_box((rows, kept));
}
