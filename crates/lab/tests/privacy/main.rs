//! What t members see is the same for two inputs with the same outputs. `journal/testing-privacy.md` says how much
//! these tests show, and what they leave out.
//!
//! A [scene](scene) runs the real workers many times, with new coins for the honest and all else held still. A
//! [wiretap](view) turns each run into a vector of field elements, and the two inputs' vectors are
//! [compared](likeness) by the equations that they satisfy. Each kind of check has a planted leak that fails it.

mod arithmetic;
mod dealing;
mod gadgets;
mod handoff;
mod kings;
mod likeness;
mod packing;
mod scene;
mod span;
mod uniformity;
mod view;

use ledgerline_sharing::Fp;

fn elements(numbers: &[u64]) -> Vec<Fp> {
    numbers.iter().copied().map(Fp::new).collect()
}
