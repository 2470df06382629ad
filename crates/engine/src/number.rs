//! Expressions as wires.

use ledgerline_query::{Bounds, Expr, Filter, LIMB_BITS, Op, Scale};

use crate::binary::two_to;
use crate::circuit::{Circuit, Number};
use crate::wire::{Source, Wire, element};

/// A number up to this is one limb.
const MAX_LIMB: i128 = (1 << 21) - 1;

/// A piece of a number, narrow enough to be multiplied, with the most that it can be.
pub(crate) type Limb = (Wire, u64);

impl Circuit {
    pub fn bounds(&self, of: &Expr) -> Bounds {
        of.bounds(self.subject.cells.as_ref().map_or(1, |(_, rows)| *rows))
    }

    pub fn number(&mut self, of: &Expr) -> Number {
        if let Some(known) = self.numbers.get(of) {
            return known.clone();
        }
        let never_null = |value| Number { value, known: Wire::present() };
        let number = match of {
            _ if *of == Expr::NULL || self.is_hopeless() => Number { value: Wire::ZERO, known: Wire::ZERO },
            _ if self.reads_derived
                && let Some([value, known]) = self.subject.format.derived().number(of) =>
            {
                Number { value: (&value).into(), known: (&known).into() }
            }
            Expr::Constant(_) => never_null(Wire::constant(of.as_integer().unwrap_or(0))),
            Expr::Column(attribute, _) => {
                let column = self.subject.format.column(*attribute);
                Number { value: (&column.value).into(), known: (&column.known).into() }
            }
            Expr::Total(measure, _) => {
                self.is_too_wide |= self.is_on_figures;
                never_null(Wire::of(Source::Stored(1 + measure)))
            }
            Expr::Bounded(inner, _) => never_null(self.number(inner).value),
            Expr::Binary(op, sides) => self.arithmetic(*op, &sides[0], &sides[1]),
            Expr::Log(inner) | Expr::LogRest(inner) => {
                let (value, bounds) = (self.number(inner).value, self.bounds(inner));
                let [log, rest] = self.logarithm(&value, bounds);
                self.numbers.insert(Expr::Log(inner.clone()), log.clone());
                self.numbers.insert(Expr::LogRest(inner.clone()), rest.clone());
                if let Expr::Log(_) = of { log } else { rest }
            }
            Expr::Case(arms) if let Some(by_city) = self.by_city(arms) => never_null(by_city),
            Expr::Case(arms) => {
                // Each row is in one arm, so the last needs no test.
                let mut flags = Vec::from_iter(arms[..arms.len() - 1].iter().map(|(filter, _)| self.filter(filter)));
                flags.push(flags.iter().sum::<Wire>().not());
                let (values, known): (Vec<_>, Vec<_>) =
                    arms.iter().map(|(_, arm)| self.number(arm)).map(|it| (it.value, it.known)).unzip();
                Number {
                    value: self.dot(flags.iter().cloned().zip(values)),
                    known: self.dot(flags.into_iter().zip(known)),
                }
            }
        };
        self.numbers.insert(of.clone(), number.clone());
        number
    }

    /// A constant for each city is one product a row, however many cities there are.
    fn by_city(&mut self, arms: &[(Filter, Expr)]) -> Option<Wire> {
        let arm = |(filter, arm): &(Filter, Expr)| match filter {
            Filter::Within(Scale::City, cities) => Some((cities.clone(), arm.as_integer()?)),
            _ => None,
        };
        let arms: Vec<_> = arms.iter().map(arm).collect::<Option<_>>()?;
        let by_run =
            arms.iter().fold(Wire::ZERO, |sum, (cities, value)| sum.plus(element(*value), &self.logbooks_in(cities)));
        Some(self.times(&Wire::present(), &by_run))
    }

    fn arithmetic(&mut self, op: Op, left: &Expr, right: &Expr) -> Number {
        let (a, b) = (self.number(left), self.number(right));
        let (value, other_known) = match op {
            Op::Add | Op::Subtract => {
                let second = if op == Op::Add { b.value } else { Wire::ZERO - &b.value };
                let sum = if a.known == b.known {
                    a.value + &second
                } else {
                    self.dot([(a.value, b.known.clone()), (second, a.known.clone())])
                };
                (sum, b.known)
            }
            Op::Multiply => (self.times(&a.value, &b.value), b.known),
            Op::Divide | Op::Remainder => {
                let Number { value: quotient, known } = self.quotient(left, right);
                let taken = Wire::ZERO - &quotient;
                (
                    if op == Op::Divide { quotient } else { self.dot([(a.value, known.clone()), (taken, b.value)]) },
                    known,
                )
            }
        };
        Number { value, known: self.all(vec![a.known, other_known]) }
    }

    /// The limbs of a number that is not negative, lowest first. A stored number has its own, and a choice takes its
    /// arms', so that only a wide product needs a mask.
    pub fn limbs(&mut self, of: &Expr) -> Vec<Limb> {
        let bounds = self.bounds(of);
        match of {
            _ if bounds.high <= MAX_LIMB => vec![(self.number(of).value, bounds.high as u64)],
            Expr::Column(attribute, _) => self
                .subject
                .format
                .column(*attribute)
                .limbs
                .iter()
                .map(|limb| ((&limb.form).into(), limb.max))
                .collect(),
            Expr::Case(arms)
                if arms.iter().all(|(_, arm)| self.bounds(arm).low >= 0 && self.bounds(arm).high <= bounds.high) =>
            {
                let arms = Vec::from_iter(arms.iter().map(|(filter, arm)| (self.filter(filter), self.limbs(arm))));
                let limb = |at: usize| {
                    let having = || arms.iter().filter_map(|(flag, limbs)| Some((flag, limbs.get(at)?)));
                    let most = having().map(|(_, limb)| limb.1).max()?;
                    Some((self.dot(having().map(|(flag, limb)| (flag.clone(), limb.0.clone()))), most))
                };
                (0..).map_while(limb).collect()
            }
            _ => {
                let value = self.number(of).value;
                let digits = self.binary(&value, bounds);
                let limb = |start: u32| {
                    let [all, higher] = [start, start + LIMB_BITS].map(|places| self.shifted(&digits, places as i32));
                    (all.plus(-two_to(LIMB_BITS), &higher), (1 << LIMB_BITS.min(digits.width - start)) - 1)
                };
                (0..digits.width).step_by(LIMB_BITS as usize).map(limb).collect()
            }
        }
    }
}
