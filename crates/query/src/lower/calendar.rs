//! What can be said of `started_at`.

use std::cmp::Ordering;

use chrono::{Datelike, Days, Months, NaiveDate, NaiveDateTime, NaiveTime, TimeDelta, Timelike};

use super::{Column, Rows};
use crate::budget::spend;
use crate::expr::MAX_CHOICES;
use crate::key::{allowed, labelled};
use crate::tree::{Function, Part, Period, Scalar};
use crate::{Attribute, Expr, Filter, Op, Ranges, Refusal, Scale, Value};

pub(super) fn part(part: Part) -> Expr {
    match part {
        Part::Year => Attribute::Year.expr(),
        Part::Quarter => labelled(Scale::Attribute(Attribute::Month), 3, (1..=4).map(Value::Integer)),
        Part::Month => Attribute::Month.expr(),
        Part::Day => Attribute::Day.expr(),
        Part::Hour => Attribute::Hour.expr(),
        Part::Minute => Attribute::Second.expr().with(Op::Divide, Expr::integer(60)),
        Part::Second => Attribute::Second.expr().with(Op::Remainder, Expr::integer(60)),
        Part::DayOfWeek => Attribute::Weekday.expr(),
        Part::IsoDow => labelled(Scale::Attribute(Attribute::Weekday), 1, [7, 1, 2, 3, 4, 5, 6].map(Value::Integer)),
    }
}

impl Period {
    /// The first day of the one that has a date.
    fn start(self, date: NaiveDate) -> NaiveDate {
        let months_back = |months| date - Days::new(date.day0().into()) - Months::new(date.month0() % months);
        match self {
            Self::Year => months_back(12),
            Self::Quarter => months_back(3),
            Self::Month => months_back(1),
            Self::Week => date - Days::new(date.weekday().num_days_from_monday().into()),
            Self::Day => date,
        }
    }

    /// The first day of each period in which a filter allows a trip. If it allows none, a key still needs a level.
    fn starts(self, filter: &Filter) -> Vec<NaiveDate> {
        let (first, last) = Attribute::Year.range().into_inner();
        let [first, end] = [first, last + 1].map(|year| NaiveDate::from_yo_opt(year as i32, 1).expect("it is a year"));
        let (allowed, all) =
            (allowed(filter), std::iter::successors(Some(self.start(first)), |it| Some(self.after(*it))));
        let all = all.take_while(|start| *start < end).inspect(|_| spend(8));
        let starts = Vec::from_iter(all.filter(|&start| allowed.meets(position(start), position(self.after(start)))));
        if starts.is_empty() { vec![self.start(first)] } else { starts }
    }

    fn after(self, start: NaiveDate) -> NaiveDate {
        match self {
            Self::Year => start + Months::new(12),
            Self::Quarter => start + Months::new(3),
            Self::Month => start + Months::new(1),
            Self::Week => start + Days::new(7),
            Self::Day => start + Days::new(1),
        }
    }
}

/// Where a moment's whole second lies on [`Scale::Clock`].
fn position(moment: impl Into<NaiveDateTime>) -> u64 {
    let moment = moment.into();
    let Some(year) = u64::from(moment.year().unsigned_abs()).checked_sub(*Attribute::Year.range().start()) else {
        return 0;
    };
    (year * 12 + u64::from(moment.month0())) * Scale::MONTH
        + u64::from(moment.day0()) * Scale::DAY
        + u64::from(moment.num_seconds_from_midnight())
}

/// The first day on which a filter may choose a trip, unless that is the first that there is.
pub(crate) fn first_day(filter: &Filter) -> Option<NaiveDate> {
    Period::Day.starts(filter).first().copied().filter(|&day| position(day) > 0)
}

/// Each day on which a filter may choose a trip, as all that is true of its trips' dates.
pub(crate) fn days(filter: &Filter) -> impl Iterator<Item = Filter> + use<> {
    Period::Day.starts(filter).into_iter().map(|day| {
        let parts = [
            (Attribute::Month, day.month0()),
            (Attribute::Day, day.day0()),
            (Attribute::Weekday, day.weekday().num_days_from_sunday()),
        ];
        let part =
            |(of, at): (_, u32)| Filter::Within(Scale::Attribute(of), Ranges::between(at.into(), (at + 1).into()));
        let clock = Filter::Within(Scale::Clock, Ranges::between(position(day), position(day) + Scale::DAY));
        Filter::All(parts.map(part).into_iter().chain([clock]).collect())
    })
}

impl Rows {
    pub fn is_moment(&self, scalar: &Scalar) -> bool {
        matches!(scalar, Scalar::Column(at) if matches!(self.columns[*at], Column::Moment))
    }

    /// The first day of a trip's period. It is right only on the trips that count.
    pub fn periods(&self, period: Period) -> Result<Expr, Refusal> {
        let starts = period.starts(&self.filter);
        Refusal::at_most(MAX_CHOICES, starts.len(), "periods, unless WHERE bounds started_at")?;
        Ok(by_period(&starts, |start| Value::Date(start.to_string())))
    }

    /// If a key is the year, and the filter rules some out, the same for that.
    pub fn year_allowed(&self, key: &Scalar) -> Option<Expr> {
        let starts = is_year(key).then(|| Period::Year.starts(&self.filter))?;
        (starts.len() < Attribute::Year.range().count())
            .then(|| by_period(&starts, |start| Value::Integer(start.year().into())))
    }
}

pub(super) fn is_year(key: &Scalar) -> bool {
    matches!(key, Scalar::Call(Function::Part(Part::Year), _))
}

/// A label for each period. Every row must have one, so a period that is left out goes with its neighbour.
fn by_period(starts: &[NaiveDate], label: impl Fn(NaiveDate) -> Value) -> Expr {
    Expr::case(starts.iter().enumerate().map(|(at, &start)| {
        let from = if at == 0 { 0 } else { position(start) };
        let set = starts.get(at + 1).map_or(Ranges::from(from), |&next| Ranges::between(from, position(next)));
        (Filter::Within(Scale::Clock, set), Expr::Constant(label(start)))
    }))
}

/// The trips on which `started_at`, or the first day of its period, is below a constant, equal to it, and above it.
pub(super) fn order(period: Option<Period>, constant: NaiveDateTime) -> Result<[(Ordering, Filter); 3], Refusal> {
    let (is_exact, above) = match period {
        None => (constant.nanosecond() == 0, position(constant + TimeDelta::seconds(1))),
        Some(_) if constant.time() != NaiveTime::MIN => {
            return Err(Refusal::Constant { found: format!("'{constant}'"), expected: "a date such as '2024-03-01'" });
        }
        Some(period) => {
            let start = period.start(constant.date());
            (start == constant.date(), position(period.after(start)))
        }
    };
    let equal = if is_exact { position(constant) } else { above };
    let stretches = [
        (Ordering::Less, Ranges::between(0, equal)),
        (Ordering::Equal, Ranges::between(equal, above)),
        (Ordering::Greater, Ranges::from(above)),
    ];
    Ok(stretches.map(|(order, set)| (order, Filter::Within(Scale::Clock, set))))
}
