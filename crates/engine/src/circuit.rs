//! Arithmetic that is done alike on every row. Sums are free. A *gate* is a sum of products, and costs one output a row
//! however many terms it has. A *pack* opens the way to a number's digits, and costs as many digits of a mask a row.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_committee::gadget::masks_for;
use ledgerline_query::budget::{Memo, spend};
use ledgerline_query::{Expr, Filter, Format, Grouping};
use ledgerline_sharing::{Field, Fp};

use crate::digits::{Binary, Clamped};
use crate::wire::{Part, Source, Wire};

/// The layers between two openings of packs. An opening takes a proof and many steps, so each waits for the last layer of its
/// phase, and all of a phase are opened together.
const PHASE: usize = 1 << 20;
/// A circuit that passes this will be refused. So its filters and numbers are no longer worked out, which could take minutes.
pub(crate) const MOST_GATES: usize = 1 << 15;

#[derive(BorshSerialize)]
pub(crate) struct Gate {
    pub terms: Vec<(Wire, Wire)>,
    /// How many steps must come before it.
    pub layer: usize,
}

/// An expression on each row.
#[derive(Clone)]
pub(crate) struct Number {
    /// Zero for NULL.
    pub value: Wire,
    /// 1 where it is not NULL.
    pub known: Wire,
}

/// A number on each row that is opened under a mask, side by side with others.
#[derive(BorshSerialize)]
pub(crate) struct Pack {
    pub of: Wire,
    pub digits: usize,
    pub layer: usize,
    /// The borrows that have been made, by the place that they go into.
    #[borsh(skip)]
    pub borrows: BTreeMap<u32, Wire>,
}

/// What a circuit's rows are: trips, or the cells of a grouping. A cell has its measures as stored columns, after `present`.
#[derive(Clone)]
pub(crate) struct Subject {
    pub format: Arc<Format>,
    /// For cells, their grouping, and the most rows that one can have.
    pub cells: Option<(Arc<Grouping>, u64)>,
}

/// Asking twice for the same gate, filter or number gives one.
#[derive(BorshSerialize)]
pub(crate) struct Circuit {
    #[borsh(skip)]
    pub subject: Subject,
    pub gates: Vec<Gate>,
    pub packs: Vec<Pack>,
    pub city_sets: Vec<Vec<usize>>,
    /// For each, whether it holds each cell.
    pub cell_sets: Vec<Vec<bool>>,
    /// Whether some number might not fit the field. Then the job must be refused.
    pub is_too_wide: bool,
    /// Whether it reads [derived columns](crate::derived), where it could work them out.
    pub reads_derived: bool,
    /// Whether every row is known to have them, so that a quotient is best compared by its stored digits.
    pub has_derived: bool,
    #[borsh(skip)]
    pub filters: Memo<Filter, Wire>,
    #[borsh(skip)]
    pub numbers: Memo<Expr, Number>,
    /// Whether a cell has any row, if a division has found that out on the way.
    #[borsh(skip)]
    pub has_rows: Option<Wire>,
    /// How often each quotient has been compared without dividing.
    #[borsh(skip)]
    pub comparisons: Memo<Expr, usize>,
    #[borsh(skip)]
    pub clamped: Memo<Expr, Clamped>,
    /// Whether its rows are all cells of [short drivers](crate::gather::SHORT).
    pub is_short: bool,
    /// Whether they are [figures](crate::figures), which have no sums. It is too wide if it reads any.
    #[borsh(skip)]
    pub is_on_figures: bool,
    #[borsh(skip)]
    packed: HashMap<(Wire, u32), usize>,
    #[borsh(skip)]
    known: HashMap<Vec<(Wire, Wire)>, usize>,
}

impl Circuit {
    pub fn new(subject: Subject) -> Self {
        let (gates, packs, city_sets, cell_sets, filters, numbers, packed, known) = Default::default();
        let reads_derived = subject.cells.is_none();
        Self {
            subject,
            reads_derived,
            has_derived: false,
            gates,
            packs,
            city_sets,
            cell_sets,
            is_too_wide: false,
            has_rows: None,
            clamped: Memo::default(),
            is_short: false,
            is_on_figures: false,
            comparisons: Memo::default(),
            filters,
            numbers,
            packed,
            known,
        }
    }

    pub fn is_hopeless(&self) -> bool {
        self.gates.len() > MOST_GATES
    }

    /// The first layer in which some wires can be read.
    fn layer_after<'a>(&self, wires: impl Iterator<Item = &'a Wire>) -> usize {
        let after = |(source, _)| match source {
            Source::Gate(gate) => self.gates[gate].layer + 1,
            Source::Masked(pack, ..) => self.packs[pack].layer + 1,
            _ => 0,
        };
        wires.flat_map(Wire::terms).map(after).max().unwrap_or(0)
    }

    /// Sorts some gates. Those of one layer that multiply the same wire by one other, such as a filter by each number,
    /// go together, since their proof is then as short as one's.
    pub fn families(&self, gates: Vec<usize>) -> Vec<Vec<usize>> {
        let (mut families, mut places) = (Vec::<Vec<usize>>::new(), HashMap::new());
        for gate in gates {
            let place = match &self.gates[gate].terms[..] {
                [(common, other)] if !other.is_by_run() => {
                    *places.entry((self.gates[gate].layer, common)).or_insert(families.len())
                }
                _ => families.len(),
            };
            families.resize(families.len().max(place + 1), Vec::new());
            families[place].push(gate);
        }
        families
    }

    /// Has a number opened.
    pub fn pack(&mut self, number: &Binary) -> usize {
        let (of, digits) = (number.lifted(), number.digits);
        let layer = self.layer_after([&of].into_iter()) / PHASE * PHASE + PHASE - 1;
        *self.packed.entry((of, digits)).or_insert_with_key(|(of, _)| {
            let at = self.packs.len();
            // The top digit is not 3, so it propagates nothing.
            let borrows = [(0, Part::Borrow.at(at, 0)), (digits, Part::Generates.at(at, digits - 1))].into();
            self.packs.push(Pack { of: of.clone(), digits: digits as usize, layer, borrows });
            at
        })
    }

    /// How many masks it spends on so many rows.
    pub fn masks(&self, rows: usize) -> usize {
        let mut layers = BTreeMap::<_, Vec<_>>::new();
        self.packs.iter().for_each(|pack| layers.entry(pack.layer).or_default().push((rows, pack.digits)));
        layers.values().map(|columns| masks_for(columns)).sum()
    }

    /// 1 on the rows that stand for these cells.
    pub fn in_cells(&mut self, cells: Vec<bool>) -> Wire {
        if cells.iter().all(|is_in| *is_in == cells[0]) {
            return Wire::constant(cells[0].into());
        }
        self.cell_sets.push(cells);
        Wire::of(Source::Cells(self.cell_sets.len() - 1))
    }

    /// 1 on the rows, padding too, of logbooks in these cities.
    pub fn in_cities(&mut self, cities: Vec<usize>) -> Wire {
        if cities.is_empty() {
            return Wire::ZERO;
        }
        spend(self.city_sets.len() + cities.len());
        let set = self.city_sets.iter().position(|set| *set == cities).unwrap_or_else(|| {
            self.city_sets.push(cities);
            self.city_sets.len() - 1
        });
        Wire::of(Source::Cities(set))
    }

    /// A sum of products: at most one gate.
    pub fn dot(&mut self, pairs: impl IntoIterator<Item = (Wire, Wire)>) -> Wire {
        let (mut linear, mut terms) = (Wire::ZERO, Vec::new());
        for (a, b) in pairs.into_iter().filter(|(a, b)| *a != Wire::ZERO && *b != Wire::ZERO) {
            match (a.as_constant().filter(|_| !b.reads_city()), b.as_constant().filter(|_| !a.reads_city())) {
                (Some(scale), _) => linear = linear.plus(scale, &b),
                (_, Some(scale)) => linear = linear.plus(scale, &a),
                _ => terms.push((a, b)),
            }
        }
        if terms.is_empty() {
            return linear;
        }
        let layer = self.layer_after(terms.iter().flat_map(|(a, b)| [a, b]));
        let gate = *self.known.entry(terms).or_insert_with_key(|terms| {
            self.gates.push(Gate { terms: terms.clone(), layer });
            self.gates.len() - 1
        });
        linear + &Wire::of(Source::Gate(gate))
    }

    pub fn times(&mut self, a: &Wire, b: &Wire) -> Wire {
        self.dot([(a.clone(), b.clone())])
    }

    /// Whether all of some bits are set.
    pub fn all(&mut self, mut bits: Vec<Wire>) -> Wire {
        bits.retain(|bit| !bit.is_present());
        bits.dedup();
        if bits.contains(&Wire::ZERO) { Wire::ZERO } else { self.all_counted(&bits.iter().sum(), bits.len() as u64) }
    }

    /// Whether all of `k` bits are set, given only how many are. That is `count` choose `k`, and takes about `k / 2`
    /// gates: the factors `count - i` and `count - (k - 1 - i)` multiply to one shared product plus a constant.
    pub fn all_counted(&mut self, count: &Wire, k: u64) -> Wire {
        self.all_counted_with(&Wire::present(), count, k)
    }

    /// The same, with another wire for the constant 1.
    pub fn all_counted_with(&mut self, one: &Wire, count: &Wire, k: u64) -> Wire {
        let constant = |value| one * Fp::new(value);
        let mut factors = Vec::new();
        if k >= 2 {
            let outermost = self.times(count, &(count.clone() - &constant(k - 1)));
            factors.extend((0..k / 2).map(|i| constant(i * (k - 1 - i)) + &outermost));
        }
        factors.extend((k % 2 == 1).then(|| count.clone() - &constant(k / 2)));
        while factors.len() > 1 {
            let pair = |pair: &[Wire]| if let [a, b] = pair { self.times(a, b) } else { pair[0].clone() };
            factors = factors.chunks(2).map(pair).collect();
        }
        let scale = (1..=k).map(Fp::new).product::<Fp>().inverse().expect("k is far below p");
        &factors.pop().unwrap_or_else(|| one.clone()) * scale
    }

    /// The one-hot vector of several one-hot vectors together, the last changing fastest.
    pub fn joint(&mut self, vectors: impl IntoIterator<Item = Vec<Wire>>) -> Vec<Wire> {
        vectors.into_iter().reduce(|a, b| self.outer(&a, &b)).unwrap_or_else(|| vec![Wire::present()])
    }

    /// The first row and column need no gates, since each row and column has a known sum.
    fn outer(&mut self, a: &[Wire], b: &[Wire]) -> Vec<Wire> {
        let mut rows = vec![b.to_vec()];
        for entry in &a[1..] {
            let mut row: Vec<_> = b[1..].iter().map(|other| self.times(entry, other)).collect();
            row.insert(0, entry.clone() - &row.iter().sum());
            rows[0] = rows[0].iter().zip(&row).map(|(rest, taken)| rest.clone() - taken).collect();
            rows.push(row);
        }
        rows.concat()
    }
}
