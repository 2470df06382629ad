//! What a study's earlier files leave to a revision. Their audits are played again, on the tests that they opened.

use super::study::MAX_QUESTIONS;
use super::{Analysis, Course, Study};
use crate::audit::Past;
use crate::budget::uncounted;
use crate::{Days, Instalment, Question, Refusal, Schema, StudyAudit};

/// The files so far. The default is what a study's first finds.
#[derive(Default)]
pub(super) struct Earlier {
    /// Those of all their questions.
    pub days: Option<Days>,
    /// The questions that have had turns in an audit.
    asked: Vec<Analysis>,
    courses: Vec<(Question, Course)>,
    past: Option<Past>,
}

impl Earlier {
    /// That which a question took, if it has been asked in the same words.
    pub fn course_of(&self, question: &Question) -> Option<Course> {
        self.courses.iter().find(|(asked, _)| asked == question).map(|(_, course)| course.clone())
    }

    /// The audit of the next file's questions, which come with their names.
    pub fn audit_with(&mut self, schema: &Schema, further: Vec<(&str, &mut Analysis)>) -> Result<StudyAudit, Refusal> {
        let mut earlier = self.asked.clone();
        let (names, further): (Vec<_>, Vec<_>) = further.into_iter().unzip();
        self.asked.extend(further.iter().map(|it| Analysis::clone(it)));
        Refusal::at_most(MAX_QUESTIONS, self.asked.len(), "tables and regressions in one study")?;
        let mut all = Vec::from_iter(earlier.iter_mut().chain(further.into_iter().map(|it| &mut *it)));
        StudyAudit::new(schema, &mut all, self.past.as_ref().map(|past| (past, &names[..])))
    }

    /// Follows the planning of a file that has been answered.
    pub fn conclude(&mut self, study: &Study, file: &Instalment) -> Result<(), Refusal> {
        let (audit, mut fat, mut tests) = (study.audit.as_ref().ok_or(Refusal::ForeignOutputs)?, file.fat(), 0);
        // Its home had the audit's own budgets and no other. With less it would come out differently.
        let (courses, past) = uncounted(|| {
            let (decisions, past) = audit.decide(|_| {
                tests += 1;
                fat.next() == Some(true)
            });
            (study.courses_by(decisions), past.into_past())
        });
        (tests == file.fat().count()).then_some(()).ok_or(Refusal::ForeignOutputs)?;
        // A fit that its links have refused is audited anew, since another of its file may have been to blame.
        let fresh =
            Vec::from_iter(file.questions.iter().zip(courses).enumerate().filter(|(at, _)| !study.repeats(*at)));
        let are_linked = past.are_linked(fresh.len());
        let settled =
            fresh.into_iter().zip(are_linked).filter(|((_, (_, course)), is_linked)| *is_linked || !course.has_links());
        self.courses.extend(settled.map(|((_, (asked, course)), _)| (asked.question.clone(), course)));
        self.past = Some(past);
        Ok(())
    }
}
