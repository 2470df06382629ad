//! The public bound on `saved_at` that a secret one on `started_at` implies.

use chrono::{Months, NaiveDate, TimeDelta};

use crate::key::allowed;
use crate::{Analysis, Attribute, Days, Plan, Scale};

impl Plan {
    /// If it chooses trips only from some day on, and has no lower bound on `saved_at`: the first day on which those can have been saved.
    /// That is the day before, since a driver's clock may be ahead of UTC.
    pub fn implied_saved_at(&self) -> Option<NaiveDate> {
        let filter = match self.analysis() {
            _ if self.days().first > Days::ALL.first => return None,
            Analysis::Table(table) => table.subquery.as_ref().map_or(&table.filter, |subquery| &subquery.filter),
            Analysis::Regression(regression) => &regression.filter,
            Analysis::Study(_) => return None,
        };
        let first = *allowed(filter).flips().first().filter(|&&first| first > 0)?;
        let origin = NaiveDate::from_yo_opt(*Attribute::Year.range().start() as i32, 1)?;
        let days = (first % Scale::MONTH / Scale::DAY) as i64;
        Some(origin + Months::new((first / Scale::MONTH) as u32) + TimeDelta::days(days - 1))
    }
}

#[cfg(test)]
mod tests {
    use crate::{Plan, Question, Schema};

    #[test]
    fn only_a_lower_bound_on_every_chosen_trip_implies_one() {
        let schema = Schema::new(vec!["oslo".into()], vec!["uber".into()]).unwrap();
        for (condition, day) in [
            ("started_at >= '2025-03-01'", Some("2025-02-28")),
            ("started_at > '2025-03-17 12:00' AND wait_s > 0 AND saved_at < '2026-01-01'", Some("2025-03-16")),
            ("year(started_at) IN (2024, 2026)", Some("2023-12-31")),
            ("started_at >= '2025-03-01' AND saved_at >= '2025-01-01'", None),
            ("started_at >= '2025-03-01' OR wait_s > 0", None),
            ("started_at < '2025-03-01'", None),
        ] {
            let of_drivers = format!("(SELECT count(*) AS n FROM trips WHERE {condition} GROUP BY driver_id)");
            for sql in
                [format!("SELECT median(n) FROM {of_drivers}"), format!("SELECT count(*) FROM trips WHERE {condition}")]
            {
                let implied = Plan::new(&schema, &Question::Sql(sql)).unwrap().implied_saved_at();
                assert_eq!(implied.map(|day| day.to_string()).as_deref(), day, "{condition}");
            }
        }
    }
}
