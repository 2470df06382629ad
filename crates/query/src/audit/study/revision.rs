//! What a revision's audit takes from the one before it.
//!
//! A claim that has passed is assumed, and never tested again: on the finer atoms of later keys it might fail, and its figure would
//! then drop out of the elimination, though it has been published.

use super::auditor::Claims;
use super::{Claim, Shape, StudyAudit};
use crate::audit::figure::Figure;
use crate::{Expr, Refusal};

const REWEIGHED: &str = "beside these questions an earlier one would have needed a stricter audit, as when a later one parts total pay \
     into its columns, or sets a condition on an amount that was multiplied. Use each amount as the study did, or make a new study";

/// What has passed of one question.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Assumed {
    pub claims: Claims,
    /// The places of those that have then failed in some amount's pass, each after that amount.
    pub failed: Vec<(usize, [usize; 2])>,
    /// Whether it is a regression with links that has been published.
    pub is_linked: bool,
}

/// An audit that is over.
#[derive(Clone, Debug)]
pub(crate) struct Past {
    pub(super) audit: StudyAudit,
    pub(super) passed: Vec<Assumed>,
}

impl Past {
    /// Whether each of the last so many questions is a regression with links that has been published.
    pub(crate) fn are_linked(&self, last: usize) -> impl Iterator<Item = bool> {
        self.passed[self.passed.len() - last..].iter().map(|it| it.is_linked)
    }

    /// Has an audit of the same questions and some more assume what has passed, and give turns only to the rest.
    pub(super) fn continue_in(&self, next: &mut StudyAudit) -> Result<(), Refusal> {
        let audit = &self.audit;
        let is_kept = |at: usize| {
            let is_summed_in_a_table = audit.shapes.iter().any(|shape| shape.has_table_figure(at));
            is_alike(&audit.figures[at], &next.figures[at])
                && (!is_summed_in_a_table || is_same_set(&audit.amounts_of(at), &next.amounts_of(at)))
        };
        let is_same_shape = audit.shapes == next.shapes[..audit.shapes.len()];
        (is_same_shape && (0..audit.figures.len()).all(is_kept)).then_some(()).ok_or(Refusal::Study(REWEIGHED))?;

        let coarser = next.grid.within(&audit.grid);
        for (question, passed) in self.passed.iter().enumerate() {
            let mut claims =
                Vec::from_iter(next.turns.extract_if(.., |it| it.question == question).flat_map(|it| it.claims));
            if let Shape::Regression { .. } = audit.shapes[question] {
                claims = on_atoms_of(&passed.claims, claims, &coarser).ok_or(Refusal::Study(REWEIGHED))?;
            } else {
                let places = std::collections::HashSet::<_>::from_iter(passed.claims.iter().map(|(place, _)| *place));
                claims.retain(|(place, _)| places.contains(place));
            }
            (claims.len() == passed.claims.len()).then_some(()).ok_or(Refusal::Study(REWEIGHED))?;
            let renumbered = |&(amount, place): &(usize, _)| {
                Some((next.amounts.iter().position(|it| *it == audit.amounts[amount])?, place))
            };
            let failed = passed.failed.iter().filter_map(renumbered).collect();
            next.earlier.push(Assumed { claims, failed, is_linked: passed.is_linked });
        }
        Ok(())
    }
}

impl StudyAudit {
    fn amounts_of(&self, figure: usize) -> Vec<&Expr> {
        self.uses.iter().filter(|it| it.figure == figure).map(|it| &self.amounts[it.amount]).collect()
    }
}

impl Shape {
    fn has_table_figure(self, figure: usize) -> bool {
        matches!(self, Self::Table { first, figures, .. } if (first..first + figures).contains(&figure))
    }
}

fn is_alike(one: &Figure, other: &Figure) -> bool {
    (&one.rows, &one.parts) == (&other.rows, &other.parts)
        && is_same_set(&one.cuts, &other.cuts)
        && is_same_set(&one.marks, &other.marks)
}

fn is_same_set<T: PartialEq>(one: &[T], other: &[T]) -> bool {
    one.iter().all(|it| other.contains(it)) && other.iter().all(|it| one.contains(it))
}

/// A regression's claims on a finer grid, with only the trips of those that had `passed`. `None` if some atom is not surely in or out.
fn on_atoms_of(passed: &Claims, claims: Claims, coarser: &[Option<usize>]) -> Option<Claims> {
    let taken = std::collections::HashSet::<_>::from_iter(passed.iter().flat_map(|(_, claim)| &claim.parts[0]));
    let mut kept = Vec::new();
    for (place, claim) in claims {
        let mut part = Vec::new();
        for &atom in &claim.parts[0] {
            part.extend(taken.contains(&coarser[atom]?).then_some(atom));
        }
        kept.extend((!part.is_empty()).then(|| (place, Claim { parts: vec![part], ..claim })));
    }
    Some(kept)
}
