//! What a study's frame does to each of its questions.

use std::sync::Arc;

use super::{Analysis, Plan};
use crate::lower::Counts;
use crate::{Class, Days, Filter, Frame, Question, Refusal, Review, date_of};

impl Plan {
    /// Has a question take only a frame's days, and only the trips of its period.
    pub(super) fn confine_to(&mut self, frame: &Frame) -> Result<(), Refusal> {
        if self.days != Days::ALL {
            return Err(Refusal::Study(
                "a study that has saved, sample or every takes its days from those; leave saved_at out",
            ));
        }
        self.days = frame.saved();
        self.class = Class::Review(Review { reason: "it is in a study".into(), rewording: String::new() });
        let Some(period) = frame.period() else { return Ok(()) };
        // The audit parts two figures over drivers only within one job.
        if self.sums_by_driver() {
            return Err(Refusal::Study(
                "a standing study may have no subquery, count of drivers or clustered errors, since the same drivers \
                 could be followed from one period to the next",
            ));
        }
        let began = self.began_on(period)?;
        let filter = match &mut self.analysis {
            Analysis::Table(table) => &mut Arc::make_mut(table).filter,
            Analysis::Regression(regression) => &mut Arc::make_mut(regression).filter,
            Analysis::Study(_) => unreachable!("studies do not nest"),
        };
        *filter = Filter::all([filter.clone(), began]);
        Ok(())
    }

    /// It is planned apart, so that nothing in the analyst's text can reach it.
    fn began_on(&self, Days { first, end }: Days) -> Result<Filter, Refusal> {
        let [first, end] = [first, end].map(date_of);
        let sql = format!("SELECT count(*) FROM trips WHERE started_at >= '{first}' AND started_at < '{end}'");
        match Self::unmetered(&self.schema, &Question::Sql(sql), Counts::Asked)?.analysis {
            Analysis::Table(table) => Ok(table.filter.clone()),
            _ => unreachable!("a query has a table"),
        }
    }
}
