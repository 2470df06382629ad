//! Which of a table's figures may be shown in each of its groups.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use super::Grid;
use super::amounts::{self, Use, Verdict};
use super::figure::{Figure, Values};
use super::keys::Source;
use super::span::{Cell, Span};
use crate::guard::{MAX_TESTS, tested};
use crate::{Expr, Filter, Measure, Refusal, Schema, Table};

/// The steps that the elimination may take, whichever atoms are fat. One is some 30 ns, and few of them are ever needed.
const MAX_STEPS: usize = 1 << 26;

/// Whether a figure stands for any sum, and for any quantile. Those are not added to each other, and so are audited apart.
pub(super) type Kinds = [bool; 2];

/// The audit of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableAudit {
    /// That of all its figures.
    pub grid: Grid,
    /// Each has a pass of the audit, in which a driver counts only by the trips on which it is not zero.
    pub amounts: Vec<Expr>,
    /// What must be summed over each group's trips, since a [`Verdict`] may ask whether that is zero.
    pub totals: Vec<Expr>,
    uses: Vec<Use>,
    kinds: Vec<Kinds>,
    groups: Vec<Group>,
    /// Its verdicts, if a study's audit has reached them already. It then has no atom to test.
    pub(crate) decided: Option<Vec<Vec<Verdict>>>,
}

impl TableAudit {
    fn new(source: Source, table: &Table, summed: &Values, figures: Vec<(Kinds, Figure)>) -> Result<Self, Refusal> {
        let (kinds, figures): (Vec<_>, Vec<_>) = figures.into_iter().unzip();
        let shared = [&table.filter, &table.guard].into_iter().chain(source.subquery.map(|subquery| &subquery.filter));
        let grid = Grid::new(source, &Filter::all(shared.cloned()), &figures)?;

        let group_of = grid.groups(&table.grouping);
        let mut groups =
            vec![Group { atoms: Vec::new(), cells: vec![Vec::new(); figures.len()] }; table.grouping.cells()];
        // Every row has a group, so an atom with none has no rows.
        for (atom, group) in group_of.iter().enumerate() {
            group.iter().for_each(|&group| groups[group].atoms.push(atom));
        }
        for (at, figure) in figures.iter().enumerate() {
            for (group, cell) in grid.cells(figure).into_iter().filter_map(|cell| Some((group_of[cell[0]]?, cell))) {
                groups[group].cells[at].push(cell);
            }
        }
        let steps =
            groups.iter().map(|group| Span::most_steps(group.cells.iter().flatten().count(), group.atoms.len()));
        if steps.sum::<usize>() > MAX_STEPS {
            return Err(Refusal::TooIntricate);
        }
        let (amounts, uses) = amounts::find(summed, &grid, &figures, |_| true);
        let totals = uses.iter().map(|it| it.total.clone()).collect();
        Ok(Self { grid, amounts, totals, uses, kinds, groups, decided: None })
    }

    pub(crate) fn decided(schema: &Schema, verdicts: Vec<Vec<Verdict>>, totals: Vec<Expr>) -> Result<Self, Refusal> {
        let grid = Grid::new(Source { schema, subquery: None }, &Filter::EVERYTHING, &[])?;
        let (amounts, uses, kinds, groups) = Default::default();
        Ok(Self { grid, amounts, totals, uses, kinds, groups, decided: Some(verdicts) })
    }

    /// The groups as they are audited with all drivers, and then with those who have each amount.
    fn passes(&self) -> impl Iterator<Item = (Option<usize>, Vec<Group>)> {
        let of_amount = |amount| {
            let uses = Vec::from_iter(self.uses.iter().filter(|it| it.amount == amount));
            (Some(amount), self.groups.iter().map(|group| group.narrowed(&uses)).collect())
        };
        [(None, self.groups.clone())].into_iter().chain((0..self.amounts.len()).map(of_amount))
    }

    /// The places of each thing that is tested for enough drivers: in each pass the atoms, and then some whole groups.
    pub fn tested(&self) -> Vec<Vec<usize>> {
        let mut tested = Vec::new();
        for (amount, groups) in self.passes() {
            tested.extend((0..self.grid.atoms().len()).map(|atom| self.grid.places(&[atom], amount)));
            tested.extend(groups.iter().filter(|it| it.is_tested()).map(|it| self.grid.places(&it.atoms, amount)));
        }
        tested
    }

    /// For each group, each figure's verdict, given whether each of those has enough.
    pub fn verdicts(&self, enough: &[bool]) -> Vec<Vec<Verdict>> {
        let mut verdicts = vec![vec![Some(Vec::new()); self.kinds.len()]; self.groups.len()];
        let mut enough = enough.iter().copied();
        for (amount, groups) in self.passes() {
            let fat = self.grid.cover(&Vec::from_iter(enough.by_ref().take(self.grid.atoms().len())));
            for (group, verdicts) in groups.iter().zip(&mut verdicts) {
                let has_enough = group.is_tested() && enough.next() == Some(true);
                let passes = match group.atoms.iter().any(|&atom| fat[atom]) {
                    true => group.verdicts(&fat, &self.kinds),
                    // Its totals alone overlap nothing.
                    false => group.cells.iter().map(|cells| has_enough && group.is_total(cells)).collect(),
                };
                for (verdict, passes) in verdicts.iter_mut().zip(&passes) {
                    verdict.take_if(|_| amount.is_none() && !passes);
                }
                for (total, &Use { figure, amount: own, .. }) in self.uses.iter().enumerate() {
                    if amount == Some(own) && !passes[figure] && !group.cells[figure].is_empty() {
                        verdicts[figure].iter_mut().for_each(|totals| totals.push(total));
                    }
                }
            }
        }
        self.decided.clone().unwrap_or(verdicts)
    }

    /// What it publishes and withholds, a sentence or two a line.
    pub(crate) fn description(&self) -> Vec<String> {
        let rule = match self.groups.iter().any(|group| group.atoms.len() > 1) {
            true => {
                "Withholds a figure that has conditions unless there is such an atom on each side of them that it reads, and \
                 in what sets it apart from the other figures. Every key and condition thins every atom, so ask for few."
            }
            false => "Publishes nothing else about one that has not.",
        };
        let amounts = (!self.amounts.is_empty()).then(|| amounts::RULE.into());
        [self.grid.description(), rule.into()].into_iter().chain(amounts).collect()
    }
}

/// What `GROUP BY` makes one row of. No two share an atom, so each is audited alone.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Group {
    atoms: Vec<usize>,
    /// Each figure's.
    cells: Vec<Vec<Cell>>,
}

impl Group {
    /// With only the figures that have some amount, and the atoms that can add to it.
    fn narrowed(&self, uses: &[&Use]) -> Self {
        let mut cells = vec![Vec::new(); self.cells.len()];
        uses.iter().for_each(|it| cells[it.figure] = it.narrow(&self.cells[it.figure]));
        Self { atoms: BTreeSet::from_iter(cells.iter().flatten().flatten().copied()).into_iter().collect(), cells }
    }

    /// Whether a figure treats all its trips alike.
    fn is_total(&self, cells: &[Cell]) -> bool {
        matches!(cells, [only] if only.len() == self.atoms.len())
    }

    /// Whether it has a test of its own, so that a total is never withheld for the conditions of another figure.
    fn is_tested(&self) -> bool {
        self.atoms.len() > 1 && self.cells.iter().any(|cells| self.is_total(cells))
    }

    fn verdicts(&self, fat: &[bool], kinds: &[Kinds]) -> Vec<bool> {
        // The largest go first, and so a total before its parts. No amount has a say in that.
        let atoms = |figure: usize| self.cells[figure].iter().flatten();
        let mut order = Vec::from_iter(0..self.cells.len());
        order.sort_by_cached_key(|&at| Reverse((atoms(at).filter(|&&atom| fat[atom]).count(), atoms(at).count())));
        let mut spans = [Span::new(fat), Span::new(fat)];
        let mut passes = vec![false; order.len()];
        for at in order {
            let mut own = spans.iter_mut().zip(kinds[at]).filter(|(_, is_of_kind)| *is_of_kind);
            passes[at] = !self.cells[at].is_empty() && own.all(|(span, _)| span.admit(&self.cells[at]));
        }
        passes
    }
}

/// What a measure sums or ranks.
fn values(measure: &Measure) -> &[Expr] {
    match measure {
        Measure::Sum(of) => std::slice::from_ref(of),
        Measure::Products(both) => both,
        Measure::Quantile(quantile) => std::slice::from_ref(&quantile.of),
        _ => &[],
    }
}

impl Table {
    /// The same table, with the audit in place of its tests for enough drivers. Aggregates that stay secret are audited too.
    pub(crate) fn audited(&self, schema: &Schema) -> Result<Self, Refusal> {
        super::forms::check_table(self)?;
        let totals = self.subquery.as_ref().map_or(&[][..], |subquery| &subquery.sums);
        let mut table = self.clone();
        let values = [false, true].map(|ranked| Values { all: self.values(ranked), totals });
        let mut own = self.own_figures(&values)?;
        table.subquery.iter_mut().try_for_each(|subquery| super::totals::mark(schema, subquery, &values, &mut own))?;
        let figures = table.test_by(own, false)?;
        if !figures.is_empty() {
            let source = Source { schema, subquery: table.subquery.as_ref() };
            table.audit = Some(TableAudit::new(source, self, &values[0], figures)?);
        }
        Ok(table)
    }

    /// All that it sums, or all that it ranks.
    pub(crate) fn values(&self, ranked: bool) -> Vec<&Expr> {
        self.measures.iter().filter(|it| is_quantile(it) == ranked).flat_map(values).collect()
    }

    /// Each of its measures that is no test, with the figure that must pass for it, if any.
    pub(super) fn own_figures(&self, [summed, ranked]: &[Values; 2]) -> Result<Vec<(Measure, Vec<Figure>)>, Refusal> {
        let products = self.measures.iter().filter(|measure| matches!(measure, Measure::Products(_)));
        let factors = Vec::from_iter(products.flat_map(values));
        let with_figure = |measure: &Measure| {
            let figure = match measure {
                // Or the log would have part of a variance that is withheld.
                Measure::Sum(of) if factors.contains(&of) => Some(summed.products(values(measure))?),
                Measure::Sum(of) => Some(summed.sum(of)?),
                Measure::Products(both) => Some(summed.products(both)?),
                Measure::Quantile(quantile) => Some(ranked.quantile(&quantile.of, &quantile.among)?),
                Measure::Drivers(rows) => Some(Figure::of(rows)),
                Measure::Derived(_) | Measure::Enough(_) | Measure::Tails(_) | Measure::Audit(_) => None,
            };
            Ok((measure.clone(), Vec::from_iter(figure)))
        };
        self.measures.iter().filter(|measure| !measure.is_a_test()).map(with_figure).collect()
    }

    /// Gives each of those figures once, and makes their verdicts its tests. `kinds_apart` keeps any from standing for both a sum and a quantile.
    pub(super) fn test_by(
        &mut self,
        own: Vec<(Measure, Vec<Figure>)>,
        kinds_apart: bool,
    ) -> Result<Vec<(Kinds, Figure)>, Refusal> {
        let mut figures = Vec::<(Kinds, Figure)>::new();
        let mut measures = Vec::new();
        for (measure, own) in own {
            let tests = own.into_iter().map(|mut figure| {
                figure.totals.clear();
                let kind = usize::from(is_quantile(&measure));
                let is_same = |(kinds, earlier): &(Kinds, Figure)| (kinds[kind] || !kinds_apart) && *earlier == figure;
                let at = figures.iter().position(is_same).unwrap_or(figures.len());
                figures.extend((at == figures.len()).then_some(([false; 2], figure)));
                figures[at].0[kind] = true;
                Measure::Audit(at)
            });
            let tests = tests.collect();
            measures.push((measure, tests));
        }
        let conditions = figures.iter().map(|(kinds, it)| (kinds_apart && kinds[1], &it.rows, &it.cuts, &it.marks));
        let tests = self.grouping.cells() * HashSet::<_>::from_iter(conditions).len();
        Refusal::at_most(MAX_TESTS, tests, "aggregates with conditions of their own, over all cells")?;
        if !figures.is_empty() {
            (self.measures, self.needs) = tested(measures);
            self.opened.resize(self.measures.len(), None);
        }
        figures.iter_mut().for_each(|(_, figure)| figure.cut_first_by(self.grouping.keys()));
        Ok(figures)
    }
}

fn is_quantile(measure: &Measure) -> bool {
    matches!(measure, Measure::Quantile(_))
}
