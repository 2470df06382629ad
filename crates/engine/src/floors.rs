//! Which side of a constant a quotient is on, without dividing: `a // b >= k` is `a >= k * b`.
//!
//! It is done here and not in the plan, so that a question is classed and audited as it was asked.

use ledgerline_query::{Expr, Filter, Op, Ranges};

use crate::circuit::Circuit;
use crate::wire::Wire;

/// More comparisons of one quotient than this would cost as much as it does.
const MOST_COMPARISONS: usize = 3;

impl Circuit {
    /// The rows on which a quotient, less `low`, is in a set. `None` if it is better to divide, or that has been done.
    pub fn multiplied_out(&mut self, of: &Expr, low: i128, set: &Ranges) -> Option<Filter> {
        let (Expr::Binary(Op::Divide, sides), false) = (of, self.is_at_hand(of)) else { return None };
        let [above, below] = &**sides;
        (self.bounds(below).low >= 0).then_some(())?;
        let side = match *set.flips() {
            [0] => above.known(),
            [flip] | [0, flip] => self.side(of, [above, below], low.checked_add(flip.into())?, set.contains(0))?,
            _ => return None,
        };
        // A quotient by zero is NULL, and so on neither side.
        Some(Filter::all([side, below.positive()]))
    }

    /// The same rows from stored digits, if the number is a quotient that has those, or is such a comparison multiplied out.
    pub fn by_stored_digits(&mut self, of: &Expr, low: i128, set: &Ranges) -> Option<Wire> {
        let format = self.has_derived.then(|| self.subject.format.clone())?;
        if format.derived().digits(of).is_some() {
            let clamped = self.stored_clamp(of)?;
            return self.among_digits(clamped, low, set);
        }
        let (&[flip] | &[0, flip]) = set.flips() else { return None };
        (low.checked_add(flip.into())? == 0).then_some(())?;
        let (quotient, floor) = format.derived().floor_of(of)?;
        let side = if set.contains(0) { Ranges::between(0, floor) } else { Ranges::from(floor) };
        let clamped = self.stored_clamp(quotient)?;
        self.among_digits(clamped, 0, &side)
    }

    /// Whether reading a number costs nothing more.
    pub fn is_at_hand(&self, of: &Expr) -> bool {
        self.numbers.get(of).is_some()
    }

    fn side(&mut self, of: &Expr, [above, below]: [&Expr; 2], edge: i128, is_under: bool) -> Option<Filter> {
        let earlier = self.comparisons.get(of).copied().unwrap_or(0);
        // SQL rounds towards zero, so up to there a quotient reaches the edge as soon as it passes the whole number before.
        let (multiple, least) = if edge > 0 { (edge, 0) } else { (edge - 1, 1) };
        let floor = below.clone().with(Op::Multiply, Expr::integer(multiple));
        let difference = above.clone().with(Op::Subtract, floor.clone());
        (earlier < MOST_COMPARISONS && self.bounds(&difference).magnitude() >> 61 == 0).then_some(())?;
        let (compared, least) = floor.as_integer().map_or((difference, least), |floor| (above.clone(), floor + least));
        (least.unsigned_abs() >> 61 == 0).then_some(())?;
        self.comparisons.insert(of.clone(), earlier + 1);
        let edge = Ranges::position(least);
        Some(Filter::Among(compared, if is_under { Ranges::between(0, edge) } else { Ranges::from(edge) }, true))
    }
}
