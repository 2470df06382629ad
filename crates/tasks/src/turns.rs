//! A queue that serves its senders in rotation, and each one's items in order.

use std::collections::VecDeque;

pub(crate) struct Turns<K, T>(VecDeque<(K, VecDeque<T>)>);

impl<K, T> Default for Turns<K, T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq, T> Turns<K, T> {
    pub fn push(&mut self, sender: K, item: T) {
        match self.0.iter_mut().find(|queue| queue.0 == sender) {
            Some((_, items)) => items.push_back(item),
            None => self.0.push_back((sender, [item].into())),
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let (sender, mut items) = self.0.pop_front()?;
        let item = items.pop_front();
        if !items.is_empty() {
            self.0.push_back((sender, items));
        }
        item
    }

    /// Each sender's first item.
    pub fn heads(&self) -> impl Iterator<Item = &T> {
        self.0.iter().filter_map(|(_, items)| items.front())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_keeps_another_sender_waiting_for_one_item_at_a_time() {
        let mut turns = Turns::default();
        [1, 2, 3, 4, 11, 12].into_iter().for_each(|item| turns.push(item / 10, item));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| turns.pop())), [1, 11, 2, 12, 3, 4]);
    }
}
