//! Driver effects, and errors that are clustered by driver, publish sums over each two trips of one driver. A driver adds to the product
//! of two levels' columns only by having both levels, so that sum may be one driver's though each level has many.
//!
//! So trips are sorted into [kinds], and a *link* is two kinds, or one kind twice. A driver has it by two such trips. A combination of
//! the published sums is a quadratic form, which rests on the drivers of every link on which it is not zero. A link is *joined* if any
//! form that is zero on the links with enough drivers is zero on it too. The fit is refused if anybody has a link that is not.
//!
//! That tells whether anybody has. So that a study cannot ask it of one set of trips after another, all the fits of a file that need it
//! share one test.
//!
//! `journal/figures-over-drivers.md` has the argument, and the options.

mod echelon;
mod kinds;

use std::collections::HashSet;

use ledgerline_sharing::{Digest, Field, Fp, vector};

use self::echelon::Echelon;
use self::kinds::{Dice, Kind};
use super::Grid;
use super::keys::grouped;
use crate::guard::MAX_TESTS;
use crate::{Expr, Filter, Refusal, Regression, StandardErrors};

/// Each costs up to three products a trip. The links of any further ones must be joined by those of the first.
const MOST_KINDS: usize = 128;
/// Elimination is cubic in the sums. With more of them, no link joins another.
const MOST_SUMS: usize = 1536;

/// A regression, and whether it runs on each atom of some grid.
pub(super) type Fitted<'a> = (&'a Regression, &'a [bool]);

/// The links of a regression, beside the others of its study.
pub struct Links {
    /// The trips that any of them runs on.
    pub filter: Filter,
    /// Of those, the trips of each kind that is tested. The links come in the order of [`in_triangle`](crate::in_triangle).
    pub trips: Vec<Filter>,
    /// A driver counts in a link by two new trips on which this is above zero.
    pub weight: Expr,
    /// With driver effects, each of these must vary within enough drivers, or none.
    pub numbers: Vec<Expr>,
    /// With robust errors, each of these must vary within enough drivers on those trips, or be the same on all of them.
    pub round_amounts: Vec<(Expr, Filter)>,
    /// Whether it may be told that somebody has a link which is not joined.
    pub(super) may_tell: bool,
    /// Whether each regression is this one or has been published. The others are the rest of its file.
    pub(super) is_given: Vec<bool>,
    kinds: Vec<Kind>,
    /// How many columns each has.
    widths: Vec<usize>,
    /// Whether two trips add the square of their difference, and not their product.
    is_within: bool,
    dice: Dice,
}

impl Regression {
    /// Whether it has links or round amounts, which its audit must test before anything is summed.
    pub fn has_links(&self) -> bool {
        self.audit.as_ref().is_some_and(|audit| self.pairs_trips() || !audit.round_amounts.is_empty())
    }

    pub(crate) fn pairs_trips(&self) -> bool {
        self.absorbs_drivers || self.errors == StandardErrors::Cluster
    }
}

impl Links {
    /// What analysts and reviewers are told of clustered errors.
    pub(crate) const OF_CLUSTERS: &str = "For errors clustered by driver, publishes whether enough drivers have two trips, and trips \
        at both of each two levels. Refuses the fit if only a few have both, which is likely of two cities: write `| city` and not \
        `factor(city)`, fit each city alone, or ask for hc1 errors.";
    /// And of driver effects.
    pub(crate) const OF_EFFECTS: &str = "Publishes whether enough drivers have two trips, trips at both of each two levels, and trips \
        that differ in each number. Refuses if only a few have, which is likely of two distant months: write a trend such as \
        `month(started_at)` and not a factor of it, or before and after a date, or keep to two adjacent months.";
    /// And of robust errors beside a surge or a bonus.
    pub(crate) const OF_ROUND_AMOUNTS: &str = "For robust errors beside a surge or a bonus, publishes whether enough drivers have two \
        that differ, or else all are alike. Refuses the fit if neither is so.";

    /// Only a lone fit may have driver effects.
    pub(super) fn new(grid: &Grid, fits: &[Fitted], (filter, weight): (Filter, Expr), seed: Digest) -> Self {
        let (dice, within) = (Dice::new(seed), fits.iter().map(|fit| fit.0).find(|it| it.absorbs_drivers));
        let (mut kinds, widths) = kinds::of(grid, fits, dice);
        if kinds.len() > MOST_KINDS {
            // Those that span the rest go first.
            let mut span = Echelon::new(1 + widths.iter().sum::<usize>());
            let mut is_new = |kind: &Kind| span.insert([kind.columns(dice, 0), vec![Fp::ONE]].concat());
            let (first, rest): (Vec<_>, Vec<_>) = kinds.into_iter().partition(|kind| is_new(kind));
            kinds = first.into_iter().chain(rest).collect();
        }
        let trips = match &kinds[..] {
            [] | [_] => vec![Filter::EVERYTHING],
            _ => kinds.iter().take(MOST_KINDS).map(|kind| kind.trips(grid)).collect(),
        };
        let numbers = within.iter().flat_map(|it| it.unshifted().take(it.shifts.len() - it.rests.len()));
        Self {
            filter,
            trips,
            weight,
            numbers: numbers.cloned().collect(),
            round_amounts: Vec::new(),
            may_tell: true,
            is_given: vec![true; fits.len()],
            kinds,
            widths,
            is_within: within.is_some(),
            dice,
        }
    }

    /// Why a regression has no sums, given the tests of its links. The first is whether its round amounts passed.
    pub(crate) fn refusal(regression: &Regression, tests: &[bool]) -> Refusal {
        match tests.first() {
            Some(false) => Refusal::OddAmount,
            _ if regression.absorbs_drivers => Refusal::TooFewWithin,
            _ => Refusal::TooFewInBoth,
        }
    }

    /// Whether all its kinds are tested.
    pub(super) fn is_whole(&self) -> bool {
        self.kinds.len() <= MOST_KINDS
    }

    /// Begins to find which are joined, in the regression and those that have been published.
    pub fn joiner(&self) -> Joiner<'_> {
        self.joiner_of(self.is_given.clone())
    }

    /// Likewise in all the regressions of its file too, unless that is the same.
    pub fn joiner_of_all(&self) -> Option<Joiner<'_>> {
        self.is_given.contains(&false).then(|| self.joiner_of(vec![true; self.widths.len()]))
    }

    fn joiner_of(&self, fits: Vec<bool>) -> Joiner<'_> {
        let tested = self.trips.len().min(self.kinds.len());
        let pairs = (0..tested).flat_map(|first| (first..tested).map(move |second| [first, second]));
        let sums = self.widths.iter().zip(&fits).filter(|it| *it.1).map(|(width, _)| width * (width + 1) / 2).sum();
        let mut joiner = Joiner {
            links: self,
            fits,
            sums,
            span: Echelon::new(sums),
            unjoined: pairs.enumerate().collect(),
            due: Vec::new(),
            tested: HashSet::new(),
            draws: 0,
        };
        joiner.regroup();
        joiner
    }
}

/// A link's number, and its two kinds.
type Link = (usize, [usize; 2]);

/// Whoever drives it answers each list of tests that is [due](Self::due), until none is.
///
/// Links on which the forms that are left are all in proportion are tested together, since any such form rests on all their drivers.
/// So beside the weekday, two platforms need enough drivers over all days, and not on each.
pub struct Joiner<'a> {
    links: &'a Links,
    /// Whether it takes each regression.
    fits: Vec<bool>,
    sums: usize,
    /// What the links with enough drivers add.
    span: Echelon,
    unjoined: Vec<Link>,
    due: Vec<Vec<Link>>,
    tested: HashSet<Vec<Link>>,
    /// How many sets of made-up amounts have been used.
    draws: u64,
}

impl Joiner<'_> {
    /// The sets of links that must next be tested for enough drivers. `None` once it is over.
    pub fn due(&self) -> Option<Vec<Vec<usize>>> {
        let numbers = |links: &Vec<Link>| links.iter().map(|link| link.0).collect();
        (!self.due.is_empty()).then(|| self.due.iter().map(numbers).collect())
    }

    /// Takes whether each of those has enough.
    pub fn take(&mut self, enough: &[bool]) {
        let mut joined = HashSet::new();
        for (links, &is_fat) in std::mem::take(&mut self.due).into_iter().zip(enough) {
            if is_fat {
                joined.extend(links.iter().copied());
                while self.sums <= MOST_SUMS && self.widen(links[0].1) {}
            }
            self.tested.insert(links);
        }
        self.unjoined.retain(|link| !joined.contains(link));
        self.regroup();
    }

    /// The links that nobody may have. `None` if they cannot all be tested for that.
    pub fn unjoined(mut self) -> Option<Vec<usize>> {
        let is_testable =
            (self.links.is_whole() || self.joins_all()) && (self.links.may_tell || self.unjoined.is_empty());
        is_testable.then(|| self.unjoined.iter().map(|link| link.0).collect())
    }

    /// What two trips of one driver add to each sum, given their columns.
    fn added(&self, first: &[Fp], second: &[Fp]) -> Vec<Fp> {
        if self.links.is_within {
            let difference = Vec::from_iter(first.iter().zip(second).map(|(a, b)| *a - *b));
            self.products(&difference, &difference)
        } else {
            self.products(first, second)
        }
    }

    /// No sum has columns of two regressions. Their residuals are taken to be the same, as they may be.
    fn products<'a>(&self, mut first: &'a [Fp], mut second: &'a [Fp]) -> Vec<Fp> {
        let mut products = Vec::new();
        for (&width, &is_taken) in self.links.widths.iter().zip(&self.fits) {
            let [a, b] = [&mut first, &mut second].map(|all| all.split_off(..width).expect("each has all columns"));
            products.extend(
                (0..width).filter(|_| is_taken).flat_map(|i| (i..width).map(move |j| a[i] * b[j] + a[j] * b[i])),
            );
        }
        products
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.draws
    }

    /// Adds two made-up trips to the span. Once those add nothing to it, no others of their kinds would.
    fn widen(&mut self, kinds: [usize; 2]) -> bool {
        let links = self.links;
        let [first, second] = kinds.map(|kind| links.kinds[kind].columns(links.dice, self.draw()));
        let added = self.added(&first, &second);
        self.span.insert(added)
    }

    /// A random one of the forms that are zero on every link with enough drivers.
    fn form(&mut self) -> Vec<Fp> {
        let (draw, dice) = (self.draw(), self.links.dice);
        self.span.orthogonal(|at| dice.throw("form", [draw, at as u64]))
    }

    fn regroup(&mut self) {
        let (links, forms) = (self.links, [self.form(), self.form()]);
        let tested = &links.kinds[..links.trips.len().min(links.kinds.len())];
        let trips =
            [self.draw(), self.draw()].map(|draw| Vec::from_iter(tested.iter().map(|it| it.columns(links.dice, draw))));
        let ratio = |[first, second]: [usize; 2]| {
            let added = self.added(&trips[0][first], &trips[1][second]);
            Some((vector::dot(&forms[0], &added) * vector::dot(&forms[1], &added).inverse()?).value())
        };
        let labelled = |link @ (_, [a, b]): Link| Some((ratio([a, b])?.min(ratio([b, a])?), link));
        let labelled = Vec::from_iter(self.unjoined.iter().copied().filter_map(labelled));
        self.unjoined = labelled.iter().map(|(_, link)| *link).collect();
        let untested = grouped(labelled).into_iter().filter(|links| !self.tested.contains(links));
        self.due = untested.take(MAX_TESTS - self.tested.len()).collect();
    }

    /// Whether the forms that are left are zero on any two trips.
    fn joins_all(&mut self) -> bool {
        let (links, form) = (self.links, self.form());
        let mixed = [self.draw(), self.draw()].map(|draw| kinds::mean(links.kinds.iter(), links.dice, draw));
        vector::dot(&form, &self.added(&mixed[0], &mixed[1])) == Fp::ZERO
    }
}
