//! Makeweights: `sum(tip_cents) WHERE` Ana `OR tip_cents = 500` has drivers enough, but the question itself says what all the
//! others add. So what it fixes must not count.
//!
//! To let in both Ana and the makeweights, a condition must be *mixed*: it must have alternatives about different things, and
//! one of those must be about what is summed. No other question gets a guard here, so a rare bonus can still be summed.

use crate::expr::Part;
use crate::{Attribute, Expr, Filter, MAX_DRIVER_ROWS, Op, Ranges, Scale};

use super::{FEW_VALUES, note};

/// A trip's hourly pay is zero just if the rest of these are.
const PAY: [Attribute; 4] = [Attribute::HourlyPay, Attribute::BasePay, Attribute::Tip, Attribute::Bonus];

/// All that decides which cell a row is in, if any.
pub(crate) struct Selection<'a> {
    pub filter: &'a Filter,
    pub keys: Vec<Expr>,
    /// If the rows are a subquery's, those of its keys that are [telling].
    pub telling: &'a [usize],
}

/// The keys of a subquery that read what it sums. Choosing a level of one may fix those sums.
pub(crate) fn telling(keys: &[Expr], sums: &[Expr]) -> Vec<usize> {
    let summed = Vec::from_iter(sums.iter().flat_map(Input::all));
    let is_summed =
        |part: Part| matches!(part, Part::Expr(Expr::Column(it, _)) if summed.contains(&Input::Column(*it)));
    (0..keys.len()).filter(|&key| !keys[key].visit(&mut |part| !is_summed(part))).collect()
}

impl Selection<'_> {
    /// For a value that is summed over some rows of a cell, the weights whose drivers must be none or enough: what each
    /// adds beyond the least, on all those rows, and on those that the question does not fix.
    pub fn unfixed(&self, of: &Expr, rows: &Filter) -> Vec<Expr> {
        let conjuncts = match Filter::all([self.filter.clone(), rows.clone(), of.known()]) {
            Filter::All(parts) => parts,
            only => vec![only],
        };
        let conditions = conjuncts.iter().map(Condition::of_filter).chain(self.keys.iter().map(Condition::of_key));
        let (conditions, inputs) = (Vec::from_iter(conditions), Input::all(of));
        let tells =
            |other: &Input| !inputs.is_empty() && matches!(other, Input::Key(key) if self.telling.contains(key));
        let is_ours = |others: &[Input]| others.iter().any(|other| inputs.contains(other) || tells(other));
        let is_kin = |others: &[Input]| others.iter().any(|other| inputs.iter().any(|own| own.is_kin(*other)));

        let (mut may_be_zero, mut fixed) = (false, Vec::new());
        for mixed in conditions.iter().filter(|condition| condition.topics.len() > 1) {
            let mut numbers = Vec::new();
            mixed.compared.iter().for_each(|(number, _)| note(&mut numbers, number));
            for number in numbers {
                let (narrow, read) = (narrow_stretches(number, &conditions), Input::all(number));
                may_be_zero |= !narrow.is_empty() && is_kin(&read);
                narrow.into_iter().filter(|_| is_ours(&read)).for_each(|rows| note(&mut fixed, rows));
            }
            may_be_zero |=
                mixed.compared.iter().any(|(number, set)| is_ours(&Input::all(number)) && may_cap(number, set));
            mixed.branches.iter().filter(|(read, _)| is_ours(read)).for_each(|(_, it)| note(&mut fixed, it.clone()));
        }
        if !may_be_zero && fixed.is_empty() {
            return Vec::new();
        }
        // Each is also left out alone, or Ana could be made to look like one more makeweight.
        let together = [Filter::NOTHING, Filter::any(fixed.clone())];
        let added = of.clone().with(Op::Subtract, Expr::integer(of.bounds(MAX_DRIVER_ROWS).low.max(0)));
        let weight = |fixed: Filter| added.clone().when(Filter::all([rows.clone(), fixed.negated()]), Expr::NULL);
        together.into_iter().chain(fixed).map(weight).collect()
    }
}

/// Whether a comparison may let in the trips on which a column is at its least. Most tips are, so any cap all but fixes them.
fn may_cap(number: &Expr, accepted: &Ranges) -> bool {
    !matches!(number, Expr::Column(..)) || accepted.contains(Ranges::position(number.bounds(1).low))
}

/// Every threshold that a number is compared with cuts its range. These are the rows in each piece that has few values, and
/// that some comparison lets in.
fn narrow_stretches(number: &Expr, conditions: &[Condition]) -> Vec<Filter> {
    let bounds = number.bounds(MAX_DRIVER_ROWS);
    let (start, end) = (Ranges::position(bounds.low), Ranges::position(bounds.high) + 1);
    let sets = conditions.iter().flat_map(|condition| &condition.compared).filter(|(of, _)| of == number);
    let inner = sets.clone().flat_map(|(_, set)| set.flips()).copied().filter(|cut| (start..end).contains(cut));
    let cuts = Vec::from_iter(std::collections::BTreeSet::from_iter(inner.chain([start, end])));
    let narrow = cuts.windows(2).filter(|piece| i128::from(piece[1] - piece[0]) <= FEW_VALUES);
    let narrow = narrow.filter(|piece| sets.clone().any(|(_, accepted)| accepted.contains(piece[0])));
    narrow.map(|piece| number.among(Ranges::between(piece[0], piece[1]))).collect()
}

/// A number that each row has.
#[derive(Clone, Copy, PartialEq)]
enum Input {
    Column(Attribute),
    Total(usize),
    /// Of a subquery.
    Key(usize),
}

impl Input {
    /// Those that go into a value, and not only into its conditions.
    fn all(of: &Expr) -> Vec<Self> {
        match of {
            Expr::Constant(_) => Vec::new(),
            Expr::Column(attribute, _) => vec![Self::Column(*attribute)],
            Expr::Total(measure, _) => vec![Self::Total(*measure)],
            Expr::Binary(_, sides) => sides.iter().flat_map(Self::all).collect(),
            Expr::Case(arms) => arms.iter().flat_map(|(_, arm)| Self::all(arm)).collect(),
            Expr::Log(inner) | Expr::Bounded(inner, _) => Self::all(inner),
        }
    }

    /// Whether one's being zero may show that the other is.
    fn is_kin(self, other: Self) -> bool {
        match (self, other) {
            (Self::Column(a), Self::Column(b)) => [a, b].contains(&PAY[0]) && PAY.contains(&a) && PAY.contains(&b),
            (Self::Total(_), Self::Total(_)) => true,
            _ => false,
        }
    }
}

/// One thing that a condition is about.
#[derive(PartialEq)]
enum Topic {
    Scale(Scale),
    /// A weighted sum of inputs, or a quotient of two. Any other arithmetic could hide an OR, and is about its parts.
    Number(Expr),
}

/// A key, or one of the conditions that a row must all meet.
#[derive(Default)]
struct Condition {
    topics: Vec<Topic>,
    /// Each number that it compares with constants, and the values that it lets in.
    compared: Vec<(Expr, Ranges)>,
    /// Other sets of rows on which it may fix some inputs: arms of a choice, and levels of a calendar part or of a key.
    branches: Vec<(Vec<Input>, Filter)>,
}

impl Condition {
    fn of_filter(filter: &Filter) -> Self {
        let mut condition = Self::default();
        condition.filter(filter);
        condition
    }

    fn of_key(key: &Expr) -> Self {
        let mut condition = Self { compared: vec![(key.clone(), Ranges::from(0))], ..Self::default() };
        condition.value(key);
        condition
    }

    fn filter(&mut self, filter: &Filter) {
        match filter {
            Filter::All(parts) | Filter::Any(parts) => parts.iter().for_each(|part| self.filter(part)),
            Filter::Within(scale, _) => {
                match *scale {
                    Scale::Attribute(part) => self.branches.push((vec![Input::Column(part)], filter.clone())),
                    Scale::Level(key) => self.branches.push((vec![Input::Key(key)], filter.clone())),
                    Scale::City | Scale::Clock => {}
                }
                note(&mut self.topics, Topic::Scale(*scale));
            }
            // A NULL feeds no aggregate, so it is no makeweight.
            Filter::Among(Expr::Column(..), set, _) if *set == Ranges::from(0) => {}
            Filter::Among(of, set, inside) => {
                self.compared.push((of.clone(), if *inside { set.clone() } else { set.complement() }));
                self.value(of);
            }
        }
    }

    fn value(&mut self, of: &Expr) {
        match (of, driver_sum(of)) {
            (_, Some(sum)) => self.value(sum),
            (Expr::Constant(_), _) => {}
            (Expr::Binary(_, sides), _) if sides.iter().any(|side| side.as_integer().is_some()) => {
                sides.iter().for_each(|side| self.value(side));
            }
            (Expr::Binary(op, sides), _)
                if matches!(op, Op::Multiply | Op::Remainder) || !sides.iter().all(is_linear) =>
            {
                // A product is zero if either side is.
                let zeros = sides.iter().map(|side| (side.clone(), Ranges::integers(0, 0)));
                self.compared.extend(zeros.filter(|_| *op == Op::Multiply));
                sides.iter().for_each(|side| self.value(side));
            }
            (Expr::Case(arms), _) => {
                for (rows, arm) in arms.iter() {
                    self.branches.push((Input::all(arm), rows.clone()));
                    self.filter(rows);
                    self.value(arm);
                }
            }
            (Expr::Log(inner) | Expr::Bounded(inner, _), _) => self.value(inner),
            _ => note(&mut self.topics, Topic::Number(of.clone())),
        }
    }
}

/// A subquery's sum is NULL where it has no rows, which is no choice of the analyst's.
fn driver_sum(of: &Expr) -> Option<&Expr> {
    let Expr::Case(arms) = of else { return None };
    if let [(_, sum @ Expr::Total(..)), (_, Expr::Constant(crate::Value::Null))] = &arms[..] { Some(sum) } else { None }
}

fn is_linear(of: &Expr) -> bool {
    match of {
        Expr::Constant(_) | Expr::Column(..) | Expr::Total(..) => true,
        Expr::Binary(Op::Add | Op::Subtract, sides) => sides.iter().all(is_linear),
        Expr::Binary(Op::Multiply, sides) => {
            sides.iter().all(is_linear) && sides.iter().any(|side| side.as_integer().is_some())
        }
        _ => driver_sum(of).is_some(),
    }
}
