//! The grid of some figures. Its *atoms* are the largest sets of trips that none of them tells apart.

use std::slice::from_ref;

use super::figure::{Figure, spelt_out};
use super::keys::{GridKey, Keys, Source, grouped, numbered, union};
use super::span::Cell;
use crate::budget::spend;
use crate::key::MAX_CELLS;
use crate::{Expr, Filter, Grouping, Key, Level, Ranges, Refusal, Value};

#[derive(Clone, Debug, PartialEq, Eq)]
struct Atom {
    combinations: Vec<usize>,
    /// A bit for each of the figures' marks that it meets.
    marks: u64,
}

/// All that tells apart the trips of some figures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grid {
    /// Those that lie under a subquery come first.
    keys: Keys,
    /// How many do.
    under: usize,
    atoms: Vec<Atom>,
    /// Those of all the figures. The last has the lowest bit.
    marks: Vec<Filter>,
    /// The atoms that differ only in their marks.
    kin: Vec<Vec<usize>>,
    /// Each key that has several levels, in words.
    summary: String,
}

impl Grid {
    /// All the figures are of rows that meet `scope`.
    pub(super) fn new(source: Source, scope: &Filter, figures: &[Figure]) -> Result<Self, Refusal> {
        Self::with(source, scope, figures, |_, _| {})
    }

    /// That of a study. A lone question's outputs are read by its grid, which so must stay as it was when they were published.
    pub(super) fn of_study(source: Source, scope: &Filter, figures: &[Figure]) -> Result<Self, Refusal> {
        Self::with(source, scope, figures, Keys::fold_months)
    }

    fn with(
        source: Source,
        scope: &Filter,
        figures: &[Figure],
        adjust: fn(&mut Keys, &Filter),
    ) -> Result<Self, Refusal> {
        let scope = spelt_out(scope);
        let mut keys = Keys::new(source, &scope, figures.iter().flat_map(Figure::filters));
        adjust(&mut keys, &scope);
        let is_under = |key: &GridKey| source.subquery.is_some_and(|subquery| key.subject.is_under(subquery));
        keys.0.sort_by_cached_key(|key| !is_under(key));
        let summary = source.summary(&keys);
        if keys.combinations() > MAX_CELLS {
            return Err(Refusal::Grid { keys: summary, max: MAX_CELLS });
        }

        let mut counted = keys.meeting(&Filter::Any(figures.iter().map(|figure| figure.rows.clone()).collect()));
        counted.intersect_with(&keys.meeting(&scope));
        let mut alike = vec![0; keys.combinations()];
        let mut marks = Vec::<&Filter>::new();
        for figure in figures {
            alike = numbered(alike.into_iter().zip(cut(&keys, figure, &[])));
            marks.extend(Vec::from_iter(figure.marks.iter().filter(|mark| !marks.contains(mark))));
        }
        Refusal::at_most(u64::BITS as usize, marks.len(), "clipped values and quotients")?;
        let marks = Vec::from_iter(marks.into_iter().cloned());
        let meeting = Vec::from_iter(marks.iter().map(|mark| keys.meeting(mark)));
        let met = |combination| bits(meeting.iter().map(|mark| mark[combination]));

        let atoms = grouped(counted.ones().map(|it| ((alike[it], met(it)), it)));
        let kin = grouped(atoms.iter().enumerate().map(|(atom, combinations)| (alike[combinations[0]], atom)));
        let atoms = atoms.into_iter().map(|combinations| Atom { marks: met(combinations[0]), combinations }).collect();
        Ok(Self { under: keys.0.iter().filter(|key| is_under(key)).count(), keys, atoms, marks, kin, summary })
    }

    /// The keys that lie under a subquery, and the others. A *combination* is a cell of each, the second changing fastest.
    pub fn groupings(&self) -> [Grouping; 2] {
        let key = |GridKey { subject, levels, .. }: &GridKey| Key {
            name: String::new(),
            levels: levels.iter().map(|set| Level { label: Value::Null, rows: subject.among(set) }).collect(),
        };
        let (under, others) = self.keys.0.split_at(self.under);
        [under, others].map(|keys| Grouping::unchecked(keys.iter().filter(|it| it.levels.len() > 1).map(key).collect()))
    }

    /// The combinations that make up each atom.
    pub fn atoms(&self) -> impl ExactSizeIterator<Item = &[usize]> {
        self.atoms.iter().map(|atom| &atom.combinations[..])
    }

    pub(super) fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Which atoms are as good as fat, given which are.
    ///
    /// One is if it differs from a fat one only in that some amounts are constant on it: there was no wait, say, or the pay was
    /// clipped. A combination of sums adds up one polynomial over both. If that is zero where the amounts vary, it is zero here.
    pub(super) fn cover(&self, fat: &[bool]) -> Vec<bool> {
        cover(&self.kin, |atom| self.marks_met(atom), fat)
    }

    /// Whether each atom is covered by no other.
    pub(super) fn richest(&self) -> Vec<bool> {
        let mut richest = vec![true; self.atoms.len()];
        for (&atom, &other) in
            self.kin.iter().flat_map(|kin| kin.iter().flat_map(move |a| kin.iter().map(move |b| (a, b))))
        {
            spend(1);
            richest[atom] &= atom == other || self.marks_met(atom) & !self.marks_met(other) != 0;
        }
        richest
    }

    /// The trips of one atom, by conditions on its keys.
    pub(super) fn filter_of(&self, atom: usize) -> Filter {
        let chosen = Vec::from_iter((0..self.atoms.len()).map(|other| other == atom));
        Filter::any(self.blocks(&chosen).into_iter().map(Filter::all))
    }

    /// Whether each atom can have a trip that meets a filter.
    pub(super) fn meeting(&self, filter: &Filter) -> Vec<bool> {
        let meeting = self.keys.meeting(filter);
        self.atoms().map(|own| own.iter().any(|&combination| meeting[combination])).collect()
    }

    /// Where the drivers of some atoms are counted. Each combination has a place for all of them, and one for those who have each amount.
    pub(super) fn places(&self, atoms: &[usize], amount: Option<usize>) -> Vec<usize> {
        let first = amount.map_or(0, |amount| (1 + amount) * self.keys.combinations());
        atoms.iter().flat_map(|&atom| &self.atoms[atom].combinations).map(|combination| first + combination).collect()
    }

    /// The cells of one of its figures.
    pub(super) fn cells(&self, figure: &Figure) -> Vec<Cell> {
        let cells = self.by_atom(&cut(&self.keys, figure, &figure.marks));
        grouped(cells.into_iter().enumerate().filter_map(|(atom, cell)| Some((cell?, atom))))
    }

    /// The same, but not cut by its marks.
    pub(super) fn parts(&self, figure: &Figure) -> Vec<Cell> {
        self.cells(&Figure { marks: Vec::new(), ..figure.clone() })
    }

    /// A bit for each mark that one of its figures has.
    pub(super) fn marks_of(&self, figure: &Figure) -> u64 {
        bits(self.marks.iter().map(|mark| figure.marks.contains(mark)))
    }

    /// A bit for each mark that an atom meets.
    pub(super) fn marks_met(&self, atom: usize) -> u64 {
        self.atoms[atom].marks
    }

    /// Each atom's cell of a grouping, on the rows of the figures that are cut by it.
    pub(super) fn groups(&self, grouping: &Grouping) -> Vec<Option<usize>> {
        let mut groups = vec![Some(0); self.atoms.len()];
        for key in grouping.keys() {
            for (group, level) in groups.iter_mut().zip(self.levels(key)) {
                *group = group.zip(level).map(|(group, level)| group * key.levels.len() + level);
            }
        }
        groups
    }

    /// Each atom's level of a key by which all its figures are cut.
    pub(super) fn levels(&self, key: &Key) -> Vec<Option<usize>> {
        self.sides(key.levels.iter().map(|level| &level.rows))
    }

    /// Which of some filters each atom meets.
    pub(super) fn sides<'a>(&self, cut: impl Iterator<Item = &'a Filter>) -> Vec<Option<usize>> {
        self.by_atom(&self.keys.sides(&Vec::from_iter(cut.map(spelt_out))))
    }

    /// For each of some atoms, the value of a number, if that is a key and leaves it only one. It is empty if that is no key.
    pub(super) fn only_values(&self, of: &Expr, atoms: &[usize]) -> Vec<Option<i128>> {
        let Some(key) = self.keys.about(of) else { return Vec::new() };
        let only = |&atom: &usize| {
            let mut values = self.atoms[atom].combinations.iter().map(|&it| self.keys.only_value(it, key));
            values.next()?.filter(|&first| values.all(|other| other == Some(first)))
        };
        atoms.iter().map(only).collect()
    }

    /// For each atom, that of a coarser grid which has all its trips, if the keys show one.
    pub(super) fn within(&self, coarser: &Self) -> Vec<Option<usize>> {
        let mut found = vec![Some(0); self.atoms.len()];
        for GridKey { subject, levels, .. } in &coarser.keys.0 {
            let mut cut = Vec::from_iter(levels.iter().map(|set| subject.among(set)));
            let last = self.by_atom(&self.keys.sides(&cut));
            cut.reverse();
            let first = self.by_atom(&self.keys.sides(&cut)).into_iter().map(|side| Some(levels.len() - 1 - side?));
            for ((combination, first), last) in found.iter_mut().zip(first).zip(last) {
                let level = first.filter(|_| first == last);
                *combination = combination.zip(level).map(|(before, level)| before * levels.len() + level);
            }
        }
        let mut atom_of = vec![None; coarser.keys.combinations()];
        coarser.atoms().enumerate().for_each(|(atom, own)| own.iter().for_each(|&at| atom_of[at] = Some(atom)));
        found.into_iter().map(|combination| atom_of[combination?]).collect()
    }

    fn by_atom<T: Copy>(&self, by_combination: &[T]) -> Vec<T> {
        self.atoms().map(|combinations| by_combination[combinations[0]]).collect()
    }

    /// For each combination, whether it is in one of some atoms.
    pub(super) fn by_combination(&self, chosen: &[bool]) -> Vec<bool> {
        let mut found = vec![false; self.keys.combinations()];
        self.atoms().zip(chosen).for_each(|(own, &is_chosen)| own.iter().for_each(|&at| found[at] = is_chosen));
        found
    }

    /// Some atoms, as conditions in SQL of which each of their trips meets one.
    pub(super) fn conditions(&self, source: Source, chosen: &[bool]) -> Vec<String> {
        self.blocks(chosen).into_iter().map(|block| source.condition(&Filter::All(block))).collect()
    }

    /// Some atoms, as lists of conditions. Each of their trips meets all of one list.
    fn blocks(&self, chosen: &[bool]) -> Vec<Vec<Filter>> {
        let (Keys(keys), chosen) = (&self.keys, self.by_combination(chosen));
        let levels =
            |at| Vec::from_iter(keys.iter().enumerate().map(|(key, it)| it.levels[self.keys.level(at, key)].clone()));
        // Each has a set for each key. Those that differ in one key alone are joined.
        let mut blocks = Vec::from_iter((0..chosen.len()).filter(|&at| chosen[at]).map(levels));
        let mut order = Vec::from_iter((0..keys.len()).filter(|&key| keys[key].levels.len() > 1));
        order.sort_by_key(|&key| keys[key].levels.len());
        for key in order {
            let joined = |mut alike: Vec<Vec<Ranges>>| {
                alike[0][key] = union(alike.iter().map(|sets| &sets[key]));
                alike.swap_remove(0)
            };
            let by_the_rest = blocks.into_iter().map(|sets| ([&sets[..key], &sets[key + 1..]].concat(), sets));
            blocks = grouped(by_the_rest).into_iter().map(joined).collect();
        }
        let whole = Vec::from_iter(keys.iter().map(|key| union(&key.levels)));
        let condition = |sets: Vec<Ranges>| {
            let narrowed = (0..keys.len()).filter(|&key| sets[key] != whole[key]);
            narrowed.map(|key| keys[key].subject.among(&sets[key])).collect()
        };
        blocks.into_iter().map(condition).collect()
    }

    /// It, in a sentence or two.
    pub(super) fn description(&self) -> String {
        match self.atoms.len() {
            0 | 1 => {
                "Its grid has one atom: it treats all its trips alike. Publishes whether they have enough drivers."
                    .into()
            }
            atoms => format!(
                "Its grid tells trips apart by {}. Publishes whether each of its {atoms} atoms has enough drivers.",
                self.summary
            ),
        }
    }
}

fn bits(set: impl Iterator<Item = bool>) -> u64 {
    set.fold(0, |bits, is_set| bits << 1 | u64::from(is_set))
}

/// See [`Grid::cover`]. `kin` has the atoms that differ only in their `marks`.
pub(super) fn cover(kin: &[Vec<usize>], marks: impl Fn(usize) -> u64, fat: &[bool]) -> Vec<bool> {
    let mut covered = vec![false; fat.len()];
    for kin in kin {
        let of_fat = Vec::from_iter(kin.iter().filter(|&&atom| fat[atom]).map(|&atom| marks(atom)));
        kin.iter().for_each(|&atom| covered[atom] = of_fat.iter().any(|all| marks(atom) & !all == 0));
    }
    covered
}

/// For each combination among a figure's rows, a number that is the same just where its cuts, and some marks, all are.
fn cut(keys: &Keys, figure: &Figure, marks: &[Filter]) -> Vec<Option<usize>> {
    let mut cells = vec![0; keys.combinations()];
    for cut in figure.cuts.iter().map(Vec::as_slice).chain(marks.iter().map(from_ref)) {
        cells = numbered(cells.into_iter().zip(keys.sides(cut)));
    }
    let rows = keys.meeting(&figure.rows);
    cells.into_iter().enumerate().map(|(combination, cell)| rows[combination].then_some(cell)).collect()
}
