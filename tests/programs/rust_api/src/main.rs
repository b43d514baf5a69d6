//! Asks for more than the lenders have, goes on, and syncs.

use std::hint::black_box;

fn main() -> std::io::Result<()> {
    let mut data = vec![1_u8; 8 << 20];
    println!("refused: {}", black_box(&mut data).try_reserve(4 << 30).is_err());
    farside::sync()?;
    println!("synced {}", data.iter().map(|&byte| usize::from(byte)).sum::<usize>());
    Ok(())
}
