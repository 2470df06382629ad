//! The row groups that a partition's batches are cut into.

use std::ops::Index;

use crate::Ranges;

static NONE: Ranges = Ranges::EMPTY;

/// The saved batches of each row group, by its number. No number is used again, so none comes to mean other rows.
///
/// A group that has lost a batch is emptied, and the rest go into a new one. One that is behind the [boundary](crate::Boundary)
/// is empty too, and takes no room.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowGroups {
    pub(crate) first: u32,
    pub(crate) groups: Vec<Ranges>,
}

impl RowGroups {
    /// The number before which all are empty.
    pub fn first(&self) -> u32 {
        self.first
    }

    /// The number of the next.
    pub fn end(&self) -> u32 {
        self.first + self.groups.len() as u32
    }

    /// Whether there has never been one.
    pub fn is_empty(&self) -> bool {
        self.end() == 0
    }

    /// One that has been begun.
    pub fn get(&self, group: u32) -> Option<&Ranges> {
        group.checked_sub(self.first).map_or(Some(&NONE), |place| self.groups.get(place as usize))
    }

    /// Those from the [first](Self::first) on, with their numbers.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &Ranges)> + Clone {
        (self.first..).zip(&self.groups)
    }

    /// Lets go of those that have a batch below some number. No row group has batches of two objects.
    pub(crate) fn begin_at(&mut self, batch: u64) {
        self.dissolve(&(0..batch).into());
        let empty = self.groups.iter().take_while(|group| group.is_empty()).count();
        self.first += self.groups.drain(..empty).len() as u32;
    }

    /// Gives one that was let go its batches back.
    pub(crate) fn restore(&mut self, group: u32, sources: Ranges) {
        self.groups.splice(..0, (group..self.first).map(|_| Ranges::default()));
        self.first = self.first.min(group);
        self.groups[(group - self.first) as usize] = sources;
    }

    /// Empties those that meet some batches.
    pub(crate) fn dissolve(&mut self, batches: &Ranges) {
        self.groups.iter_mut().filter(|group| group.meets(batches)).for_each(|group| *group = Ranges::default());
    }
}

impl Index<u32> for RowGroups {
    type Output = Ranges;

    fn index(&self, group: u32) -> &Ranges {
        self.get(group).expect("the row group has been begun")
    }
}
