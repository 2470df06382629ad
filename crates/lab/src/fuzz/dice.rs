//! Choices read from bytes, so that a coverage-guided fuzzer can steer them.

use std::collections::VecDeque;

/// A finite supply of choices. Once it is spent, every choice is the first, which is always the most ordinary.
pub struct Dice(VecDeque<u8>);

impl Dice {
    /// Takes one byte for each choice.
    pub fn new(choices: &[u8]) -> Self {
        Self(choices.iter().copied().collect())
    }

    /// Whether no choices are left.
    pub fn is_spent(&self) -> bool {
        self.0.is_empty()
    }

    /// A number below `bound` and below 256.
    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(self.0.pop_front().unwrap_or(0)) % bound
    }

    /// True one time in `times`.
    pub fn one_in(&mut self, times: usize) -> bool {
        self.below(times) == times - 1
    }

    /// One of some items, usually one of the last few.
    pub fn recent<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        let reach = if self.one_in(4) { items.len() } else { items.len().min(4) };
        (reach > 0).then(|| items[items.len() - 1 - self.below(reach)].clone())
    }

    /// Usually `usual`; else a neighbour, something small, or an edge.
    pub fn near(&mut self, usual: usize) -> usize {
        match self.below(20) {
            ..16 => usual,
            16 => usual.wrapping_add(1),
            17 => usual.wrapping_sub(1),
            18 => self.below(16),
            _ => self.edge(),
        }
    }

    /// A number at the edge of some range.
    pub fn edge(&mut self) -> usize {
        [126, 127, 128, 1 << 20, (1 << 24) + 1, u32::MAX as usize, 1 << 63, usize::MAX][self.below(8)]
    }

    /// Usually leaves a list alone; else cuts it, repeats some of it, or changes its order.
    pub fn disturb<T: Clone>(&mut self, items: &mut Vec<T>) {
        let Some(last) = items.len().checked_sub(1).filter(|_| self.one_in(4)) else { return };
        let index = self.below(items.len());
        match self.below(6) {
            0 => items.truncate(index),
            1 => drop(items.remove(index)),
            2 => items.push(items[index].clone()),
            3 => items[index] = items[last].clone(),
            4 => items.swap(index, last),
            _ => items.extend(vec![items[index].clone(); self.below(200)]),
        }
    }
}
