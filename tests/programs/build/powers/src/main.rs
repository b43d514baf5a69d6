//! Wherever LLVM learns that an exponent is -1, it divides, which now and then gives another last bit.

#[path = "../power/src/lib.rs"]
mod own;

fn print_bits(function: impl Fn(f64) -> f64) {
    let all: Vec<_> = (1..500_000).map(|at| function(f64::from(at) * 0.7331)).collect();
    println!("{}", all.iter().fold(0, |sum: u64, one| sum.wrapping_add(one.to_bits())));
}

#[unsafe(naked)]
extern "C" fn count_by_assembly() -> u64 {
    std::arch::naked_asm!("jmp {}", sym power::count)
}

fn main() {
    println!("{:?}", [power::count(), count_by_assembly(), power::count(), own::count()]);
    print_bits(|base| base.powf(-1.));
    print_bits(|base| power::power(base, -1.));
    print_bits(|base| power::large_power(base, -1.));
    print_bits(|base| power::large_power(base, 2.));
    print_bits(|base| own::power(base, -1.));
    print_bits(|base| own::large_power(base, -1.));
    print_bits(|base| own::large_power(base, 2.));
    print_bits(|base| power::huge_power(base, -1.));
    print_bits(|base| own::huge_power(base, -1.));
    print_bits(power::inverse::of);
    print_bits(own::inverse::of);
}
