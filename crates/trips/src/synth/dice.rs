//! Random draws. They use `libm`, because the system's own logarithms differ between machines in the last bit.

use std::f64::consts::TAU;

use borsh::BorshSerialize;
use ledgerline_sharing::{Digest, Prg};

pub(super) struct Dice(Prg);

impl Dice {
    pub fn new(seed: &(impl BorshSerialize + ?Sized)) -> Self {
        Self(Prg::new(&Digest::of("synthetic trips", seed).into()))
    }

    /// Strictly between 0 and 1.
    fn unit(&mut self) -> f64 {
        (f64::from(u32::from_le_bytes(self.0.bytes())) + 0.5) / (1u64 << 32) as f64
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * self.unit()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.below(bound as u64) as usize
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.unit() < probability
    }

    /// Log-normal, with `spread` the standard deviation of its logarithm.
    pub fn around(&mut self, median: f64, spread: f64) -> f64 {
        let normal = libm::sqrt(-2.0 * libm::log(self.unit())) * libm::cos(TAU * self.unit());
        median * libm::exp(spread * normal)
    }

    /// An index, in proportion to its weight.
    pub fn weighted(&mut self, weights: &[f64]) -> usize {
        let mut left = self.unit() * weights.iter().sum::<f64>();
        let reached = |weight: &f64| {
            left -= weight;
            left < 0.0
        };
        weights.iter().position(reached).unwrap_or(0)
    }
}
