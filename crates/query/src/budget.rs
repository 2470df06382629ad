//! The budget of steps for planning. `journal/planning-budget.md` has the options and the measurements.
//!
//! Anybody may have a question planned, and a short one can spell out an enormous expression. So the steps are counted
//! where all work ends up: wherever an expression, a filter or a wire is copied, compared or walked. No pass has to
//! remember to ask, and one that runs out is unwound, as a cancelled query is in Salsa. The count depends on the
//! question and the schema alone, so every node refuses the same questions.

use std::cell::Cell;
use std::collections::HashMap;
use std::hash::Hash;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::Refusal;

// The driver's page takes only the schema from this crate, and plans nothing.
#[cfg(not(any(panic = "unwind", target_family = "wasm")))]
compile_error!("planning unwinds when its budget is spent");

/// The steps that a question's plan may take. One is 5 to 10 ns, and allocates some 10 bytes at most.
pub const FOR_A_PLAN: u64 = 1 << 24;
/// Those that its grid may take, if it is audited.
pub const FOR_A_GRID: u64 = 1 << 26;
/// Those that its circuits may take. Little of what these allocate is kept.
pub const FOR_CIRCUITS: u64 = 1 << 26;
/// Those of a whole study: for its plans and grid, for its audit, and for its circuits.
pub const FOR_A_STUDY: u64 = 1 << 28;

thread_local! {
    static TAKEN: Cell<u64> = const { Cell::new(0) };
    /// How high `TAKEN` may go.
    static LIMIT: Cell<u64> = const { Cell::new(u64::MAX) };
}

struct Spent;

/// Does some work within a budget. It must hold no lock, and change nothing but its result.
pub fn metered<T>(budget: u64, work: impl FnOnce() -> Result<T, Refusal>) -> Result<T, Refusal> {
    let outer = LIMIT.replace(LIMIT.get().min(TAKEN.get() + budget));
    let result = catch_unwind(AssertUnwindSafe(work));
    LIMIT.set(outer);
    result.unwrap_or_else(|cause| if cause.is::<Spent>() { Err(Refusal::TooIntricate) } else { resume_unwind(cause) })
}

/// Counts steps that are about to be taken. Outside [`metered`] work that is all it does.
pub fn spend(steps: usize) {
    TAKEN.set(TAKEN.get() + steps as u64);
    if TAKEN.get() > LIMIT.get() {
        resume_unwind(Box::new(Spent));
    }
}

/// How many steps this thread has ever taken.
pub fn taken() -> u64 {
    TAKEN.get()
}

/// A hash map whose steps are those of walking each key once. How often it really compares keys is a matter of chance.
#[derive(Clone)]
pub struct Memo<K, V>(HashMap<K, V>);

impl<K: Eq + Hash, V> Memo<K, V> {
    /// What was stored under a key.
    pub fn get(&self, key: &K) -> Option<&V> {
        _ = key.eq(key);
        uncounted(|| self.0.get(key))
    }

    /// Stores a value.
    pub fn insert(&mut self, key: K, value: V) {
        _ = key.eq(&key);
        uncounted(|| self.0.insert(key, value));
    }
}

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Eq + Hash, V> FromIterator<(K, V)> for Memo<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(pairs: I) -> Self {
        let mut memo = Self::default();
        pairs.into_iter().for_each(|(key, value)| memo.insert(key, value));
        memo
    }
}

/// Does some work outside any budget, and charges nobody for it.
pub(crate) fn uncounted<T>(work: impl FnOnce() -> T) -> T {
    let (taken, limit) = (TAKEN.get(), LIMIT.replace(u64::MAX));
    let result = work();
    TAKEN.set(taken);
    LIMIT.set(limit);
    result
}
