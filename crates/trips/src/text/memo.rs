//! Headings and names come again in every row, so what each means is worked out once.

use std::sync::Mutex;

use foldhash::HashMap;

/// A file of ever new texts must not fill the memory.
const MOST_TEXTS: usize = 1024;
const LONGEST_TEXT: usize = 256;

/// The results of one function of a text.
#[derive(Default)]
pub struct Memo<T>(Mutex<HashMap<String, T>>);

impl<T: Copy> Memo<T> {
    pub fn of(&self, text: &str, work: impl FnOnce() -> T) -> T {
        // Another thread has no need to wait.
        let Ok(mut known) = self.0.try_lock() else { return work() };
        if let Some(&result) = known.get(text) {
            return result;
        }
        let result = work();
        if known.len() == MOST_TEXTS {
            known.clear();
        }
        known.extend((text.len() <= LONGEST_TEXT).then(|| (text.into(), result)));
        result
    }
}
