//! Times the field's kernels beside a scalar loop: `cargo run --release -p ledgerline-sharing --example kernels`.
//!
//! One checked operation in a kernel takes its vector instructions away, and no test sees that. With AVX2 or AVX-512,
//! each line should be well under the first.

use std::hint::black_box;
use std::time::Instant;

use ledgerline_sharing::vector::{CACHED, add_scaled, combine, dot, times};
use ledgerline_sharing::{Prg, Seed};

const ROUNDS: usize = 50;
const CALLS: usize = 200;

/// Prints the best round, which other work on the machine has disturbed least.
fn time<T>(name: &str, products: usize, mut kernel: impl FnMut() -> T) {
    let round = |_| {
        let began = Instant::now();
        (0..CALLS).for_each(|_| drop(black_box(kernel())));
        began.elapsed()
    };
    let best = (0..ROUNDS).map(round).min().unwrap_or_default();
    println!("{name:24}{:6.2} ns a product", best.as_nanos() as f64 / (CALLS * products) as f64);
}

fn main() {
    let mut prg = Prg::new(&Seed([1; 32]));
    let [a, b, mut sums] = [(); 3].map(|()| prg.elements(CACHED));
    let weights = prg.elements(8);
    time("scalar", CACHED, || sums.iter_mut().zip(&a).for_each(|(sum, &term)| *sum += black_box(term) * weights[0]));
    time("times", CACHED, || times(black_box(&a), &b));
    time("add_scaled", CACHED, || add_scaled(&mut sums, black_box(&a), weights[0]));
    time("dot", CACHED, || dot(black_box(&a), &b));
    time("combine, of 8", 8 * CACHED, || combine(&weights, black_box(&[&a[..]; 8])));
}
