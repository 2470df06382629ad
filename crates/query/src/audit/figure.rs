//! What tells a figure's trips apart. It is read from the lowered plan, so no way of spelling a condition hides it.

use std::collections::BTreeSet;

use crate::budget::spend;
use crate::{Attribute, Expr, Filter, Key, MAX_DRIVER_ROWS, Op, Ranges, Refusal, Value};

/// Amounts that may well be at their least on all trips but one. A product with such a one picks that trip out.
const SPARSE: [Attribute; 4] = [Attribute::Surge, Attribute::Bonus, Attribute::Tip, Attribute::Wait];
/// Those of them that may as well have one other value on all trips but one.
pub(super) const ROUND: [Attribute; 2] = [Attribute::Surge, Attribute::Bonus];
/// A value that reads both may be hourly pay, spelt out.
const OF_HOURLY_PAY: [Attribute; 2] = [Attribute::BasePay, Attribute::Duration];
const FEW_VALUES: u128 = 64;

/// A sum or a quantile, or all the sums of a regression. Its *cells* are its rows, cut by each of its cuts and marks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Figure {
    /// No other rows add anything to it.
    pub rows: Filter,
    /// Each has filters of which no row meets two.
    pub cuts: Vec<Vec<Filter>>,
    /// For some of its amounts, the rows outside which that is a constant. See [`Grid::cover`](super::Grid::cover).
    pub marks: Vec<Filter>,
    /// If it is a sum, the [parts](Values::parts) of what is summed.
    pub parts: Vec<(Expr, Filter)>,
    /// The subquery's totals that go into its value, each with whether it is multiplied by some other amount.
    pub totals: BTreeSet<(usize, bool)>,
}

impl Figure {
    pub fn of(rows: &Filter) -> Self {
        Self { rows: spelt_out(rows), cuts: Vec::new(), marks: Vec::new(), parts: Vec::new(), totals: BTreeSet::new() }
    }

    pub fn cut_first_by<'a>(&mut self, keys: impl IntoIterator<Item = &'a Key>) {
        let own = std::mem::take(&mut self.cuts);
        keys.into_iter().for_each(|key| self.cut(&Filter::EVERYTHING, key.levels.iter().map(|level| &level.rows)));
        self.cuts.extend(own);
    }

    pub fn filters(&self) -> impl Iterator<Item = &Filter> {
        [&self.rows].into_iter().chain(self.cuts.iter().flatten()).chain(&self.marks)
    }

    fn cut<'a>(&mut self, within: &Filter, parts: impl IntoIterator<Item = &'a Filter>) {
        let cut = Vec::from_iter(parts.into_iter().map(|part| Filter::all([within.clone(), spelt_out(part)])));
        if !self.cuts.contains(&cut) {
            self.cuts.push(cut);
        }
    }

    /// One with few values, such as a trip's whole hours, is all but a factor.
    fn cut_by_quotient(&mut self, within: &Filter, quotient: &Expr) {
        let bounds = quotient.bounds(MAX_DRIVER_ROWS);
        match (bounds.high.abs_diff(bounds.low) < FEW_VALUES).then(|| Key::new(String::new(), quotient)) {
            Some(Ok(key)) => self.cut(within, key.levels.iter().map(|level| &level.rows)),
            _ => self.mark(&off_least(quotient)),
        }
    }

    /// Takes away the mark of an amount, and says whether it had one.
    pub fn unmark(&mut self, amount: &Expr) -> bool {
        self.marks.extract_if(.., |mark| *mark == off_least(amount)).count() > 0
    }

    fn mark(&mut self, rows: &Filter) {
        let mark = spelt_out(rows);
        if !self.marks.contains(&mark) {
            self.marks.push(mark);
        }
    }
}

/// All the values that some figures sum, or all that they rank.
pub(super) struct Values<'a> {
    pub all: Vec<&'a Expr>,
    /// What the subquery sums, if they are its rows'.
    pub totals: &'a [Expr],
}

impl<'a> Values<'a> {
    /// The sum of a value.
    pub fn sum(&self, of: &Expr) -> Result<Figure, Refusal> {
        let mut figure = Figure { parts: self.parts(of), ..Figure::of(&self.support(of)) };
        self.read(&mut figure, of, &Filter::EVERYTHING, false).map(|()| figure)
    }

    /// The sums of the products of some values, over the rows that have them all.
    pub fn products(&self, of: &[Expr]) -> Result<Figure, Refusal> {
        let mut figure = Figure::of(&Filter::all(of.iter().map(known)));
        for part in of.iter().flat_map(|of| self.parts(of)) {
            figure.parts.extend((!figure.parts.contains(&part)).then_some(part));
        }
        of.iter().try_for_each(|of| self.read(&mut figure, of, &Filter::EVERYTHING, true)).map(|()| figure)
    }

    /// A quantile of a value.
    pub fn quantile(&self, of: &Expr, among: &Filter) -> Result<Figure, Refusal> {
        let mut figure = Figure::of(among);
        if !is_of_calendar(of) {
            self.read(&mut figure, of, &Filter::EVERYTHING, false)?;
        }
        Ok(figure)
    }

    /// One of a figure's [totals](Figure::totals), as a figure of the trips under the subquery.
    pub fn of_total(&self, (sum, is_multiplied): (usize, bool)) -> Result<Figure, Refusal> {
        let mut figure = Figure::of(&self.support(&self.totals[sum]));
        self.read(&mut figure, &self.totals[sum], &Filter::EVERYTHING, is_multiplied).map(|()| figure)
    }

    /// The rows outside which a value adds nothing to a sum.
    fn support(&self, of: &Expr) -> Filter {
        match of {
            Expr::Constant(Value::Integer(0)) => Filter::NOTHING,
            Expr::Case(arms) => in_any_arm(arms, |arm| self.support(arm)),
            Expr::Total(sum, _) => self.support(&self.totals[*sum]),
            _ => known(of),
        }
    }

    /// Adds the cuts and marks of a value, which counts only `within` some rows.
    fn read(&self, figure: &mut Figure, of: &Expr, within: &Filter, is_multiplied: bool) -> Result<(), Refusal> {
        match of {
            _ if is_of_calendar(of)
                && let Ok(key) = Key::new(String::new(), of) =>
            {
                figure.cut(within, key.levels.iter().map(|level| &level.rows));
            }
            Expr::Column(Attribute::Second, _) => return Err(Refusal::Key("the time within the hour".into())),
            Expr::Column(amount, _) if is_multiplied && ROUND.contains(amount) => figure.cut(within, [&off_least(of)]),
            Expr::Column(amount, _) if is_multiplied && SPARSE.contains(amount) => figure.mark(&off_least(of)),
            // Some apps do not tell it.
            Expr::Column(Attribute::Distance, _) if is_multiplied => figure.mark(&off_least(of)),
            Expr::Column(Attribute::HourlyPay, _) if is_multiplied && !self.has_its_own_amount(of) => {
                for part in [Attribute::Tip, Attribute::Bonus] {
                    self.read(figure, &part.expr(), within, true)?;
                }
            }
            Expr::Column(..) | Expr::Constant(_) => {}
            Expr::Total(sum, _) => {
                figure.totals.insert((*sum, is_multiplied));
                figure.cut(within, [&known(&self.totals[*sum])]);
                self.read(figure, &self.totals[*sum], within, is_multiplied)?;
            }
            Expr::Case(arms) => match clipped(arms).filter(|_| self.has_its_own_amount(of)) {
                Some((unclipped, value)) => {
                    figure.mark(unclipped);
                    self.read(figure, value, within, is_multiplied)?;
                }
                None => {
                    figure.cut(within, arms.iter().map(|(rows, _)| rows));
                    for (rows, arm) in arms.iter().filter(|(_, arm)| !is_constant(arm)) {
                        self.read(figure, arm, &Filter::all([within.clone(), spelt_out(rows)]), is_multiplied)?;
                    }
                }
            },
            Expr::Binary(op, sides) => {
                if is_multiplied && is_a_division(of) {
                    figure.cut_by_quotient(within, &sides[0].clone().with(Op::Divide, sides[1].clone()));
                }
                let are_multiplied = match op {
                    Op::Add | Op::Subtract => is_multiplied && !self.has_its_own_amount(of),
                    Op::Multiply => is_multiplied || !sides.iter().any(is_constant),
                    Op::Divide | Op::Remainder => {
                        is_multiplied
                            || (!is_constant(&sides[1]) && sides.iter().any(|side| self.may_seldom_vary(side)))
                    }
                };
                sides.iter().try_for_each(|side| self.read(figure, side, within, are_multiplied))?;
            }
            Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => {
                self.read(figure, inner, within, is_multiplied)?;
            }
        }
        Ok(())
    }

    fn may_seldom_vary(&self, of: &Expr) -> bool {
        !is_constant(of) && (self.dense(of, None).is_empty() || !of.visit(&mut |part| !is_a_division(part)))
    }

    /// Whether it reads a dense amount that nothing else does. No other figure can then be taken from it to leave its parts.
    fn has_its_own_amount(&self, of: &Expr) -> bool {
        let read_by = |value: &&Expr| {
            let mut amounts = self.dense(value, Some(of));
            amounts.extend(OF_HOURLY_PAY.iter().all(|part| amounts.contains(part)).then_some(Attribute::HourlyPay));
            amounts
        };
        let elsewhere = Vec::from_iter(self.all.iter().flat_map(read_by));
        self.dense(of, None).iter().any(|amount| !elsewhere.contains(amount) && self.moves_with(of, *amount))
    }

    /// Whether a value is a multiple of an amount, plus things that do not read it, or is that clipped.
    fn moves_with(&self, of: &Expr, amount: Attribute) -> bool {
        let reads = |side: &Expr| self.dense(side, None).contains(&amount);
        match of {
            Expr::Column(own, _) => *own == amount,
            Expr::Total(sum, _) => self.moves_with(&self.totals[*sum], amount),
            Expr::Case(arms) => clipped(arms).is_some_and(|(_, value)| self.moves_with(value, amount)),
            Expr::Binary(op, sides) => [[0, 1], [1, 0]].into_iter().any(|[own, other]| {
                let keeps_it = match op {
                    Op::Add | Op::Subtract => !reads(&sides[other]),
                    Op::Multiply => sides[other].as_integer().is_some_and(|factor| factor != 0),
                    Op::Divide | Op::Remainder => false,
                };
                keeps_it && self.moves_with(&sides[own], amount)
            }),
            _ => false,
        }
    }

    /// The amounts that go into a value and are not sparse, other than by way of one part of it.
    fn dense(&self, of: &Expr, but_for: Option<&Expr>) -> Vec<Attribute> {
        spend(4);
        match of {
            _ if Some(of) == but_for => Vec::new(),
            Expr::Column(Attribute::HourlyPay, _) => [&OF_HOURLY_PAY[..], &[Attribute::HourlyPay]].concat(),
            Expr::Column(amount, _) if Attribute::NUMBERS.contains(amount) && !SPARSE.contains(amount) => vec![*amount],
            Expr::Column(..) | Expr::Constant(_) => Vec::new(),
            Expr::Total(sum, _) => self.dense(&self.totals[*sum], but_for),
            Expr::Binary(_, sides) => sides.iter().flat_map(|side| self.dense(side, but_for)).collect(),
            Expr::Case(arms) => arms.iter().flat_map(|(_, arm)| self.dense(arm, but_for)).collect(),
            Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => self.dense(inner, but_for),
        }
    }
}

fn is_constant(of: &Expr) -> bool {
    matches!(of, Expr::Constant(_))
}

pub(super) fn is_a_division(of: &Expr) -> bool {
    matches!(of, Expr::Binary(Op::Divide | Op::Remainder, _))
}

/// Whether it is arithmetic on parts of `started_at`, and on nothing else.
pub(super) fn is_of_calendar(of: &Expr) -> bool {
    spend(1);
    match of {
        Expr::Column(part, _) => !Attribute::NUMBERS.contains(part),
        Expr::Binary(_, sides) => sides.iter().all(|side| is_constant(side) || is_of_calendar(side)),
        _ => false,
    }
}

/// If a choice is `least` or `greatest` of a value and a constant, the rows on which it is that value, and the value.
fn clipped(arms: &[(Filter, Expr)]) -> Option<(&Filter, &Expr)> {
    let ([(_, Expr::Constant(Value::Integer(end))), (rows, value)]
    | [(rows, value), (_, Expr::Constant(Value::Integer(end)))]) = arms
    else {
        return None;
    };
    let is_a_bound = matches!(rows, Filter::Among(of, set, _) if of == value && set.flips().len() == 1);
    (is_a_bound && rows.limits(value).iter().any(|limit| limit.abs_diff(*end) <= 1)).then_some((rows, value))
}

fn in_any_arm(arms: &[(Filter, Expr)], rows: impl Fn(&Expr) -> Filter) -> Filter {
    Filter::any(arms.iter().map(|(filter, arm)| Filter::all([spelt_out(filter), rows(arm)])))
}

/// The rows on which a number is 1, if it is 0 on the others.
pub(super) fn indicated(of: &Expr) -> Option<&Filter> {
    let Expr::Case(arms) = of else { return None };
    let [(rows, first), (_, second)] = &arms[..] else { return None };
    ([first, second].map(Expr::as_integer) == [Some(1), Some(0)]).then_some(rows)
}

/// The rows on which a number is further from zero than it has to be.
pub(super) fn off_least(of: &Expr) -> Filter {
    other_than(of, least(of))
}

/// The nearest to zero that a number can be.
pub(super) fn least(of: &Expr) -> i128 {
    let bounds = of.bounds(MAX_DRIVER_ROWS);
    0.clamp(bounds.low, bounds.high)
}

/// The rows on which a number is neither NULL nor a given one.
fn other_than(of: &Expr, value: i128) -> Filter {
    match of {
        Expr::Case(arms) => in_any_arm(arms, |arm| other_than(arm, value)),
        // A row of a subquery has a trip.
        _ if of.rate(MAX_DRIVER_ROWS).is_some_and(|rate| rate.low > value.max(0)) => known(of),
        _ => of.among(Ranges::integers(value, value).complement()),
    }
}

/// The rows on which a value is not NULL, in terms of what would make it so. A `WHERE` can rule that out.
fn known(of: &Expr) -> Filter {
    match of {
        _ if !of.is_nullable() => Filter::EVERYTHING,
        Expr::Binary(Op::Divide | Op::Remainder, sides) => Filter::all([known(&sides[0]), other_than(&sides[1], 0)]),
        Expr::Binary(_, sides) => Filter::all(sides.iter().map(known)),
        Expr::Case(arms) => in_any_arm(arms, known),
        Expr::Log(inner) | Expr::LogRest(inner) => inner.positive(),
        _ => of.known(),
    }
}

/// The same filter, with each test for NULL put as [`known`] does.
pub(super) fn spelt_out(filter: &Filter) -> Filter {
    match filter {
        Filter::All(parts) => Filter::all(parts.iter().map(spelt_out)),
        Filter::Any(parts) => Filter::any(parts.iter().map(spelt_out)),
        Filter::Among(of, set, true) if set.constant() == Some(true) => known(of),
        Filter::Among(of, set, false) if set.constant() == Some(true) => known(of).negated(),
        _ => filter.clone(),
    }
}
