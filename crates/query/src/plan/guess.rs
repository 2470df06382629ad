//! What a study is likely to show. Where that is little, the audit is played again without each key, to find the one to blame.

use super::{Analysis, Course, Study};
use crate::{Expr, NewLogbooks};

/// A guess at what comes of one question.
#[derive(Clone, Debug)]
pub struct Guess {
    /// How many cells its `WHERE` leaves it. A regression has one.
    pub cells: usize,
    /// See [`Course::whole_cells`].
    pub whole_cells: Option<usize>,
    /// Whether that is under half of them.
    pub is_thin: bool,
    /// If it is, each key that would have to go for it not to be, and how to do without that.
    pub advice: Vec<String>,
}

impl Study {
    /// That of each question, if a figure needs so many drivers. There are none unless it is audited.
    pub fn guesses(&self, new: NewLogbooks, needed: u32) -> Vec<Guess> {
        let Some(audit) = &self.audit else { return Vec::new() };
        let shown = |spared: &[usize]| {
            let drivers = audit.likely_drivers(new, spared);
            let courses = self.courses(|own| own.iter().map(|&at| drivers[at]).sum::<f64>() >= needed.into());
            Vec::from_iter(courses.iter().map(Course::whole_cells))
        };
        let at_best = self.courses(|_| true);
        let cells = Vec::from_iter(at_best.iter().zip(self.cells()).map(|(it, all)| it.whole_cells().unwrap_or(all)));
        let is_thin = |shown: &[Option<usize>], at: usize| shown[at].is_some_and(|it| 2 * it < cells[at].max(1));
        let as_asked = shown(&[]);
        let guess = |at: usize| Guess {
            cells: cells[at],
            whole_cells: as_asked[at],
            is_thin: is_thin(&as_asked, at),
            advice: Vec::new(),
        };
        let mut guesses = Vec::from_iter((0..cells.len()).map(guess));
        if !guesses.iter().any(|it| it.is_thin) {
            return guesses;
        }

        // Rare levels cost nothing to leave out, so those go first. They go together, since sparing one would hide the others behind it.
        let ((rare, others), logged) = (audit.suspects(), self.logged());
        let alone = [rare.clone()].into_iter().chain(others.iter().map(|&key| vec![key]));
        let beside = others.iter().filter(|_| !rare.is_empty()).map(|&key| [&rare[..], &[key]].concat());
        for spared in alone.chain(beside).filter(|it| !it.is_empty()) {
            if guesses.iter().all(|it| !it.is_thin || !it.advice.is_empty()) {
                break;
            }
            let without = shown(&spared);
            for (at, guess) in guesses.iter_mut().enumerate() {
                if guess.is_thin && guess.advice.is_empty() && !is_thin(&without, at) {
                    guess.advice = spared.iter().map(|&key| audit.advice(key, &logged)).collect();
                }
            }
        }
        guesses
    }

    /// All whose logarithm some question takes.
    fn logged(&self) -> Vec<Expr> {
        let mut logged = Vec::new();
        for plan in &self.plans {
            let values = match &plan.analysis {
                Analysis::Table(table) => table.values(false),
                Analysis::Regression(regression) => regression.unshifted().collect(),
                Analysis::Study(_) => unreachable!("studies do not nest"),
            };
            for of in values {
                of.visit(&mut |part: &Expr| {
                    logged.extend(if let Expr::Log(inner) = part { Some(Expr::clone(&**inner)) } else { None });
                    true
                });
            }
        }
        logged
    }
}
