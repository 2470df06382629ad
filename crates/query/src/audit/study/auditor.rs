//! A study's audit, as it goes along. It reads no amount, so the home goes through all of it before any question is summed.
//!
//! A turn has two halves. The first tests the atoms of its own claims, and drops those that could not be shown even alone. The second
//! tests the atoms of the rest and of all that has passed, and eliminates.
//!
//! The tables' claims that have passed then take their turns again, in a *pass* for each [amount](crate::audit::amounts).

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;

use super::merged::Merged;
use super::revision::{Assumed, Past};
use super::{Claim, Decision, Shape, StudyAudit, Turn};
use crate::audit::regression::Clustered;
use crate::audit::span::{Cell, Span};
use crate::budget::{FOR_A_STUDY, metered, taken};
use crate::guard::MAX_TESTS;
use crate::{Filter, Refusal};

/// In each pass. The home makes them all in one attempt. Whatever would come later is taken for thin.
const MOST_TESTS: usize = 3 * MAX_TESTS / 2;

pub(super) type Claims = Vec<([usize; 2], Claim)>;

/// An audit that is under way. Whoever drives it answers each list of tests that is [due](Self::due), until none is.
pub struct Auditor<'a> {
    audit: &'a StudyAudit,
    /// That of this pass, unless it is the first.
    amount: Option<usize>,
    /// What passed in each earlier one.
    outcomes: Vec<Vec<Claims>>,
    turns: std::vec::IntoIter<Turn>,
    half: Option<Half>,
    /// The atoms of each half that has made a test.
    tested: Vec<Merged>,
    /// Each question's claims that have passed.
    passed: Vec<Claims>,
    /// The questions for which the budget did not last.
    unfinished: HashSet<usize>,
    /// The questions that have a claim which could have been shown alone.
    showable: HashSet<usize>,
    /// The regressions with links that have been published.
    linked: Vec<usize>,
    tests_left: usize,
    steps_left: u64,
}

/// Half a turn, which waits for its tests.
struct Half {
    question: usize,
    is_second: bool,
    claims: Claims,
    merged: Merged,
}

impl<'a> Auditor<'a> {
    pub(super) fn new(audit: &'a StudyAudit) -> Self {
        let assumed = |question: usize| audit.earlier.get(question).map(|it| it.claims.clone()).unwrap_or_default();
        let mut auditor = Self {
            audit,
            amount: None,
            outcomes: Vec::new(),
            turns: audit.turns.clone().into_iter(),
            half: None,
            tested: Vec::new(),
            passed: Vec::from_iter((0..audit.shapes.len()).map(assumed)),
            unfinished: HashSet::new(),
            showable: HashSet::new(),
            linked: (0..audit.earlier.len()).filter(|&question| audit.earlier[question].is_linked).collect(),
            tests_left: MOST_TESTS,
            steps_left: FOR_A_STUDY,
        };
        auditor.begin_turn();
        auditor
    }

    /// The sets of trips that must next be tested for enough drivers, each as the places of some combinations of the grid's keys. There may be none.
    /// `None` once the audit is over.
    pub fn due(&self) -> Option<Vec<Vec<usize>>> {
        let merged = &self.half.as_ref()?.merged;
        let unknown = merged.atoms.iter().zip(&merged.fat).filter(|(_, fat)| fat.is_none()).take(self.tests_left);
        Some(unknown.map(|(own, _)| self.audit.grid.places(own, self.amount)).collect())
    }

    /// Takes whether each of those has enough.
    pub fn take(&mut self, enough: &[bool]) {
        let Some(mut half) = self.half.take() else { return };
        half.merged.fat.iter_mut().filter(|fat| fat.is_none()).zip(enough).for_each(|(fat, &is)| *fat = Some(is));
        self.tests_left -= enough.len();
        let question = half.question;
        if half.is_second {
            self.showable.extend((!half.claims.is_empty()).then_some(question));
            let passed = self.within_budget(question, |it| it.eliminate(&half));
            self.passed[question].extend(passed.into_iter().flatten());
        } else {
            self.half = self.within_budget(question, |it| it.half(question, true, half.showable(it.published())));
        }
        self.tested.extend((!enough.is_empty()).then_some(half.merged));
        self.begin_turn();
    }

    fn begin_turn(&mut self) {
        while self.half.is_none()
            && let Some(Turn { question, claims }) = self.next_turn()
        {
            self.half = self.within_budget(question, |it| it.half(question, false, claims));
        }
    }

    fn next_turn(&mut self) -> Option<Turn> {
        while self.turns.len() == 0 && self.outcomes.len() < self.audit.amounts.len() {
            self.begin_pass(self.outcomes.len());
        }
        self.turns.next()
    }

    fn begin_pass(&mut self, amount: usize) {
        let shapes = &self.audit.shapes;
        self.outcomes.push(std::mem::replace(&mut self.passed, vec![Vec::new(); shapes.len()]));
        (self.amount, self.tested) = (Some(amount), Vec::new());
        (self.tests_left, self.steps_left) = (MOST_TESTS, FOR_A_STUDY);
        let mut turns = Vec::new();
        for (question, shape) in shapes.iter().enumerate() {
            let mut claims = self.having(amount, question);
            match (shape, self.audit.earlier.get(question)) {
                (_, Some(Assumed { failed, .. })) => {
                    let failed = HashSet::<_>::from_iter(failed);
                    claims.retain(|(place, _)| !failed.contains(&(amount, *place)));
                    self.passed[question] = claims;
                }
                // Its amounts are among its keys already. In a revision it cannot go before the tables that have been published.
                (Shape::Regression { .. }, _) if self.audit.earlier.is_empty() => self.passed[question] = claims,
                _ => turns.extend((!claims.is_empty()).then_some(Turn { question, claims })),
            }
        }
        self.turns = turns.into_iter();
    }

    /// Those of a question's claims that passed at first and have an amount, on the atoms that can add to it.
    fn having(&self, amount: usize, question: usize) -> Claims {
        let (Shape::Table { first, .. } | Shape::Regression { figure: first }) = self.audit.shapes[question] else {
            return Vec::new();
        };
        let narrowed = |(place, claim): &([usize; 2], Claim)| {
            let used = self.audit.uses.iter().find(|it| (it.figure, it.amount) == (first + place[1], amount))?;
            let parts = used.narrow(&claim.parts);
            (!parts.is_empty()).then_some((*place, Claim { parts, ..*claim }))
        };
        self.outcomes[0][question].iter().filter_map(narrowed).collect()
    }

    fn within_budget<T>(&mut self, question: usize, work: impl FnOnce(&Self) -> T) -> Option<T> {
        let (before, done) = (taken(), metered(self.steps_left, || Ok(work(self))).ok());
        self.steps_left = self.steps_left.saturating_sub(taken() - before);
        self.unfinished.extend((done.is_none() && self.amount.is_none()).then_some(question));
        done
    }

    /// The claims that have passed, each once.
    fn earlier(&self) -> impl Iterator<Item = &Claim> {
        let mut seen = HashSet::new();
        self.passed.iter().flatten().map(|(_, claim)| claim).filter(move |claim| seen.insert(*claim))
    }

    /// Those of them that are earlier files'.
    fn published(&self) -> HashSet<&Claim> {
        self.passed[..self.audit.earlier.len()].iter().flatten().map(|(_, claim)| claim).collect()
    }

    fn half(&self, question: usize, is_second: bool, claims: Claims) -> Half {
        let earlier = self.earlier().take_while(|_| is_second && !claims.is_empty());
        let mut merged = Merged::new(&self.audit.grid, earlier.chain(claims.iter().map(|(_, claim)| claim)));
        self.tested.iter().for_each(|tested| merged.infer_from(tested));
        Half { question, is_second, claims, merged }
    }

    /// The claims that pass.
    fn eliminate(&self, half: &Half) -> Claims {
        let fat = half.merged.covered();
        let mut spans = [Span::new(&fat), Span::new(&fat)];
        let earlier = self.earlier().take_while(|_| !half.claims.is_empty());
        let mut earlier = Vec::from_iter(earlier.map(|claim| (claim.is_quantile, half.merged.cells(claim))));
        // That takes the fewest steps.
        earlier.sort_by_key(|(_, cells)| cells[0].len());
        earlier.iter().for_each(|(is_quantile, cells)| spans[usize::from(*is_quantile)].assume(cells));
        let mut best = admit(spans.clone(), &half.merged, &fat, half.claims.clone());
        let may_narrow = matches!(self.audit.shapes[half.question], Shape::Regression { .. }) && self.amount.is_none();
        if may_narrow && best.1.len() < half.claims.len() {
            // All the trips may differ too little from those that an earlier table has shown. It can then take just those.
            for shown in &self.passed[..half.question] {
                let other = admit(spans.clone(), &half.merged, &fat, narrowed(&half.claims, shown));
                best = if other.0 > best.0 { other } else { best };
            }
        }
        best.1
    }

    /// `was_refused` says that of each regression with links in turn.
    pub(super) fn decisions(&mut self, mut was_refused: impl FnMut() -> bool) -> Vec<Result<Decision, Refusal>> {
        self.outcomes.push(std::mem::take(&mut self.passed));
        let audit = self.audit;
        let decision = |(question, shape): (usize, &Shape)| match *shape {
            _ if self.unfinished.contains(&question) => Err(Refusal::TooIntricate),
            Shape::Apart => Ok(Decision::Apart),
            Shape::Table { groups, first, figures } => Ok(self.figures(question, groups, first..first + figures)),
            Shape::Regression { .. } => self.trips(question).inspect(|decision| {
                let has_links = matches!(decision, Decision::Trips(.., Some(_)));
                self.linked.extend((has_links && !was_refused()).then_some(question));
            }),
        };
        audit.shapes.iter().enumerate().skip(audit.earlier.len()).map(decision).collect()
    }

    /// What it leaves to a revision, once it has given its decisions.
    pub(crate) fn into_past(self) -> Past {
        let passed = (0..self.audit.shapes.len()).map(|question| self.outcome(question)).collect();
        Past { audit: self.audit.clone(), passed }
    }

    /// A table's figure that fails in an amount's pass may still be shown as zero. A regression leaves such a cell out.
    fn outcome(&self, question: usize) -> Assumed {
        let (mut claims, mut failed) = (self.outcomes[0][question].clone(), Vec::new());
        for (amount, outcome) in self.outcomes[1..].iter().enumerate() {
            let passed = HashSet::<_>::from_iter(outcome[question].iter().map(|(place, _)| *place));
            let places = self.having(amount, question).into_iter().map(|(place, _)| place);
            failed.extend(places.filter(|place| !passed.contains(place)).map(|place| (amount, place)));
        }
        if let Shape::Regression { .. } = self.audit.shapes[question] {
            let failed = HashSet::<_>::from_iter(failed.drain(..).map(|(_, place)| place));
            claims.retain(|(place, _)| !failed.contains(place));
        }
        Assumed { claims, failed, is_linked: self.linked.contains(&question) }
    }

    fn figures(&self, question: usize, groups: usize, figures: Range<usize>) -> Decision {
        let mut verdicts = vec![vec![None; figures.len()]; groups];
        let Assumed { claims, failed, .. } = self.outcome(question);
        claims.iter().for_each(|&([group, figure], _)| verdicts[group][figure] = Some(Vec::new()));
        let uses = || self.audit.uses.iter().filter(|it| figures.contains(&it.figure));
        for (amount, [group, figure]) in failed {
            let total = uses().position(|it| (it.figure, it.amount) == (figures.start + figure, amount));
            verdicts[group][figure].iter_mut().for_each(|totals| totals.extend(total));
        }
        Decision::Figures(verdicts, uses().map(|it| it.total.clone()).collect())
    }

    fn trips(&self, question: usize) -> Result<Decision, Refusal> {
        let StudyAudit { grid, turns, .. } = self.audit;
        let asked = turns.iter().filter(|turn| turn.question == question).flat_map(|turn| atoms(&turn.claims)).count();
        let (chosen, clustered) = (self.chosen(question), self.clustered(question).map(Box::new));
        match chosen.iter().filter(|is_chosen| **is_chosen).count() {
            0 if self.showable.contains(&question) && !self.audit.earlier.is_empty() => Err(Refusal::Study(
                "too few new drivers set it apart from the study's earlier questions; give it the WHERE of one of those, and fewer keys",
            )),
            0 if self.showable.contains(&question) => Err(Refusal::Study(
                "too few new drivers set it apart from the study's earlier questions; put it before them, or give all the \
                 questions one WHERE, which also leaves out the zeros of each log()",
            )),
            0 => Err(Refusal::Study(
                "too few new drivers are in each of its cells; leave a factor or a condition out, or widen its WHERE",
            )),
            count if count == asked => Ok(Decision::Trips(Filter::EVERYTHING, Vec::new(), clustered)),
            _ => Ok(Decision::Trips(grid.trips(&chosen), grid.conditions(self.audit.source(), &chosen), clustered)),
        }
    }

    /// Whether a regression runs on each atom.
    fn chosen(&self, question: usize) -> Vec<bool> {
        let mut chosen = vec![false; self.audit.grid.atoms().len()];
        atoms(&self.outcome(question).claims).for_each(|atom| chosen[atom] = true);
        chosen
    }

    fn clustered(&self, question: usize) -> Option<Clustered> {
        let StudyAudit { grid, weight, clustered, .. } = self.audit;
        clustered.iter().find(|(own, _)| *own == question)?;
        let is_given = |own: usize| own == question || self.linked.contains(&own);
        let fits = clustered.iter().filter(|(own, _)| is_given(*own) || *own >= self.audit.earlier.len());
        let fits = fits.map(|(own, regression)| ((regression.clone(), self.chosen(*own)), is_given(*own)));
        let (fits, is_given) = fits.filter(|((_, atoms), _)| atoms.contains(&true)).unzip();
        Some(Clustered { grid: grid.clone(), weight: weight.clone(), fits, is_given })
    }
}

impl Half {
    /// The claims that have a fat atom in each of their cells, or that had one when an earlier file was `published`.
    fn showable(&self, published: HashSet<&Claim>) -> Claims {
        let fat = self.merged.covered();
        let is_showable = |claim| self.merged.cells(claim).iter().all(|cell| cell.iter().any(|&atom| fat[atom]));
        self.claims.iter().filter(|(_, claim)| is_showable(claim) || published.contains(claim)).cloned().collect()
    }
}

fn atoms(claims: &Claims) -> impl Iterator<Item = usize> {
    claims.iter().flat_map(|(_, claim)| &claim.parts).flatten().copied()
}

/// A regression's claims, on only the atoms of some others.
fn narrowed(claims: &Claims, within: &Claims) -> Claims {
    let (within, mut claims) = (HashSet::<_>::from_iter(atoms(within)), claims.clone());
    claims.retain_mut(|(_, claim)| {
        claim.parts[0].retain(|atom| within.contains(atom));
        !claim.parts[0].is_empty()
    });
    claims
}

/// The claims that pass, and how many fat atoms they have. Those with most go first, so a margin costs the smallest of its cells.
/// Ties go by the charter's order of cities and platforms. No amount has a say.
fn admit(mut spans: [Span; 2], merged: &Merged, fat: &[bool], claims: Claims) -> (usize, Claims) {
    let size = |cells: &[Cell]| cells.iter().flatten().filter(|&&atom| fat[atom]).count();
    let mut claims = Vec::from_iter(claims.into_iter().map(|(place, claim)| (merged.cells(&claim), place, claim)));
    claims.sort_by_cached_key(|(cells, _, claim)| (Reverse(size(cells)), claim.parts[0][0]));
    claims.retain(|(cells, _, claim)| spans[usize::from(claim.is_quantile)].admit(cells));
    let sizes = claims.iter().map(|(cells, ..)| size(cells)).sum();
    (sizes, claims.into_iter().map(|(_, place, claim)| (place, claim)).collect())
}
