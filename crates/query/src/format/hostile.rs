//! A driver who writes what it likes where the committee will store it, and then searches for the other bits that would
//! get the row past the test. It knows the rules only as equations, so it does not share the honest client's mistakes.

use chrono::NaiveDate;
use ledgerline_sharing::{Field, Fp};

use super::{Format, Spelling};
use crate::{Attribute, Form, Layout, Schema, Service, Storage, Tier, Trip};

/// Bits still to be chosen, heaviest last, with their weights; and what they must add up to.
type Equation = (Vec<(usize, i64)>, i64);

struct Cheat {
    format: Format,
    /// Whether each bit of an upload row goes into nothing that is stored.
    free: Vec<bool>,
}

impl Cheat {
    /// One for the standard layout, and one for a layout whose every index can spell more than its range.
    fn all() -> [Self; 3] {
        let tier = |buckets, radices: &[u32]| Tier { buckets, radices: radices.to_vec() };
        let odd = |(attribute, standard)| match attribute {
            Attribute::Year | Attribute::Day => (attribute, Storage::Indexed(vec![tier(7, &[5])])),
            Attribute::Month | Attribute::Weekday => (attribute, Storage::Indexed(vec![tier(13, &[])])),
            Attribute::Duration => (attribute, Storage::Indexed(vec![tier(5, &[2, 60]), tier(3, &[32, 32, 32])])),
            Attribute::Tip => (attribute, Storage::Indexed(vec![tier(9, &[25, 25, 25])])),
            Attribute::HourlyPay => (attribute, Storage::Plain),
            _ => (attribute, standard),
        };
        [Layout::standard(3), Layout::compact(3), Layout(Layout::standard(3).0.into_iter().map(odd).collect())]
            .map(Self::new)
    }

    fn new(layout: Layout) -> Self {
        let platforms = ["p0", "p1", "p2"].map(String::from).into();
        let format = Format::new(&Schema::with_layout(vec!["c".into()], platforms, layout).unwrap());
        let mut free = vec![true; format.trips.width];
        format.trips.stored.iter().flat_map(|(_, form)| form.terms()).for_each(|(at, _)| free[at] = false);
        Self { format, free }
    }

    /// The row of a trip, but for some attributes, which may be anything that their digits can spell.
    fn forge(&self, trip: &Trip, changes: &[(Attribute, u64)]) -> Vec<Fp> {
        let mut row = self.format.encode_trip(trip).unwrap();
        for &(attribute, value) in changes {
            let Spelling::Indexed { lead, tiers, .. } = self.format.columns[attribute as usize].1.clone() else {
                panic!("{attribute:?} has no index");
            };
            let places = tiers.iter().flat_map(|(_, places)| places).chain([&lead]);
            places.flat_map(|place| place.bits()).for_each(|bit| bit.terms().for_each(|(at, _)| row[at] = Fp::ZERO));
            Spelling::Indexed { lead, tiers, slack: None }.write(value - attribute.range().start(), &mut row);
        }
        row
    }

    /// What is stored of a row, if any choice of its free bits makes it valid.
    fn smuggle(&self, mut row: Vec<Fp>) -> Option<Vec<Fp>> {
        let rules = &self.format.trips;
        row.iter_mut().zip(&self.free).filter(|(_, free)| **free).for_each(|(bit, _)| *bit = Fp::ZERO);
        let equation = |form: &Form, sum: Fp| {
            let mut open = Vec::from_iter(form.terms().filter(|it| self.free[it.0]).map(|(at, it)| (at, signed(it))));
            open.sort_by_key(|(_, weight)| weight.abs());
            (open, signed(sum - form.apply(&row)))
        };
        let mut equations = Vec::from_iter(rules.zeros.iter().map(|form| equation(form, Fp::ZERO)));
        // A product is linear in the free bits if neither factor has any.
        let is_fixed = |form: &Form| form.terms().all(|(at, _)| !self.free[at]);
        let linear = rules.products.iter().filter(|[a, b, _]| is_fixed(a) && is_fixed(b));
        equations.extend(linear.map(|[a, b, c]| equation(c, a.apply(&row) * b.apply(&row))));
        (solve(equations, &mut row) && rules.is_valid(&row)).then(|| rules.store(&row).concat())
    }

    /// Whether the honest client could have had this stored.
    fn is_honest(&self, stored: &[Fp]) -> bool {
        let upload = self.decode(stored).and_then(|trip| self.format.encode_trip(&trip).ok());
        upload.is_some_and(|upload| self.format.trips.store(&upload).concat() == stored)
    }

    fn decode(&self, stored: &[Fp]) -> Option<Trip> {
        let read = |attribute| self.format.column(attribute).value.apply(stored).value() as u32;
        let [year, month, day, hour, second] = Attribute::CLOCK.map(read);
        let clock = format!("{year}-{month:02}-{day:02}T{hour:02}:{:02}:{:02}Z", second / 60, second % 60);
        let fare_is_known = self.format.column(Attribute::RiderFare).known.apply(stored) == Fp::ONE;
        Some(Trip {
            started_at: clock.parse().ok()?,
            city: "c".into(),
            platform: format!("p{}", read(Attribute::Platform)),
            service: *Service::ALL.get(read(Attribute::Service) as usize)?,
            duration_s: read(Attribute::Duration),
            wait_s: read(Attribute::Wait),
            distance_m: read(Attribute::Distance),
            base_pay_cents: read(Attribute::BasePay),
            tip_cents: read(Attribute::Tip),
            bonus_cents: read(Attribute::Bonus),
            rider_fare_cents: fare_is_known.then(|| read(Attribute::RiderFare)),
            surge_pct: read(Attribute::Surge),
        })
    }
}

fn signed(value: Fp) -> i64 {
    i64::try_from(value.value()).unwrap_or_else(|_| -((Fp::ZERO - value).value() as i64))
}

/// Tries every choice of the open bits, by branch and bound.
fn solve(mut equations: Vec<Equation>, row: &mut [Fp]) -> bool {
    let within_reach = |(open, sum): &Equation| {
        let reach = |sign: i64| open.iter().map(|(_, weight)| (sign * weight).max(0)).sum::<i64>();
        (-reach(-1)..=reach(1)).contains(sum)
    };
    if !equations.iter().all(within_reach) {
        return false;
    }
    equations.retain(|(open, _)| !open.is_empty());
    let shortest = equations.iter().map(|(open, _)| open).min_by_key(|open| open.len());
    let Some(&(at, _)) = shortest.and_then(|open| open.last()) else { return true };
    [0, 1].into_iter().any(|bit| {
        let mut rest = equations.clone();
        for (open, sum) in &mut rest {
            *sum -= bit * open.extract_if(.., |term| term.0 == at).map(|term| term.1).sum::<i64>();
        }
        row[at] = Fp::signed(bit);
        solve(rest, row)
    })
}

fn trip(started_at: &str, duration_s: u32, cents: [u32; 3]) -> Trip {
    Trip {
        started_at: started_at.parse().unwrap(),
        city: "c".into(),
        platform: "p2".into(),
        service: Service::Grocery,
        duration_s,
        wait_s: 65535,
        distance_m: 4000,
        base_pay_cents: cents[0],
        tip_cents: cents[1],
        bonus_cents: cents[2],
        rider_fare_cents: (cents[1] > 0).then_some(cents[0]),
        surge_pct: 1023,
    }
}

#[test]
fn hourly_pay_must_follow_from_the_pay_and_the_duration() {
    let [cheat, ..] = Cheat::all();
    let claim = |trip: &Trip, cents| cheat.smuggle(cheat.forge(trip, &[(Attribute::HourlyPay, cents)])).is_some();
    for duration in [1, 900, 901, 65535] {
        let trip = trip("2024-03-03T06:00:00Z", duration, [800, 100, 50]);
        let due = trip.hourly_pay();
        assert!(claim(&trip, due));
        assert_eq!([0, due - 1, due + 1, 1_000_000_000, 2_100_000_000].map(|it| claim(&trip, it)), [false; 5]);
    }
}

#[test]
fn a_duration_must_be_in_its_range_though_its_digits_spell_more() {
    for cheat in Cheat::all() {
        let unpaid = trip("2024-03-03T06:00:00Z", 1, [0; 3]);
        let claim = |seconds| cheat.smuggle(cheat.forge(&unpaid, &[(Attribute::Duration, seconds)])).is_some();
        assert_eq!([1, 65535, 65536].map(claim), [true, true, false]);
    }
}

#[test]
fn a_date_must_be_in_the_calendar_and_have_its_own_weekday() {
    let ([cheat, ..], trip) = (Cheat::all(), trip("2024-03-03T06:00:00Z", 1, [0; 3]));
    for (year, month) in Attribute::Year.range().flat_map(|year| (1..=12).map(move |month| (year, month))) {
        // The weekday is linear in the day, so one day of each month stands for all.
        let days = [(1, false), (year % 28 + 1, true), (28, false), (29, false), (30, false), (31, false)];
        for (day, try_every_weekday) in days {
            let date = NaiveDate::from_ymd_opt(year as i32, month as u32, day as u32);
            let own = date.map(|date| u64::from(chrono::Datelike::weekday(&date).num_days_from_sunday()));
            for weekday in (0..7).filter(|&it| try_every_weekday || own.is_none_or(|own| own == it)) {
                let parts = [Attribute::Year, Attribute::Month, Attribute::Day, Attribute::Weekday];
                let changes = Vec::from_iter(parts.into_iter().zip([year, month, day, weekday]));
                let passes = cheat.smuggle(cheat.forge(&trip, &changes)).is_some();
                assert_eq!(passes, own == Some(weekday), "{changes:?}");
            }
        }
    }
}

#[test]
fn the_honest_client_passes_on_every_day() {
    let [Cheat { format, .. }, ..] = Cheat::all();
    let days = NaiveDate::from_ymd_opt(2010, 1, 1).unwrap().iter_days();
    for (day, count) in days.take_while(|day| chrono::Datelike::year(day) <= 2041).zip(0..) {
        let trip = trip(&format!("{day}T23:59:59-05:00"), 65535 - 5 * count, [11 * count, count % 7, 131_071]);
        assert!(format.trips.is_valid(&format.encode_trip(&trip).unwrap()), "{trip:?}");
    }
}

#[test]
fn whatever_mutation_passes_is_stored_as_an_honest_trip_would_be() {
    let trips = [
        trip("2010-01-01T00:00:00+14:00", 65535, [0; 3]),
        trip("2041-12-31T23:59:59-12:00", 1, [131_071; 3]),
        trip("2024-02-29T17:30:05-05:00", 10800, [9899; 3]),
        trip("2023-02-28T06:00:00Z", 65534, [923, 1, 0]),
    ];
    for (cheat, trip) in Cheat::all().iter().flat_map(|cheat| trips.iter().map(move |trip| (cheat, trip))) {
        let honest = cheat.format.encode_trip(trip).unwrap();
        let bound = Vec::from_iter((1..honest.len()).filter(|&at| !cheat.free[at]));
        let (mut passed, mut refused) = (0, 0);
        // Every flip of one bit, and every move of a set bit to another place, which changes a one-hot digit.
        let moves = bound
            .iter()
            .filter(|&&from| honest[from] == Fp::ONE)
            .flat_map(|&from| bound.iter().filter(move |to| to.abs_diff(from) < 40).map(move |&to| (from, to)));
        for (a, b) in bound.iter().map(|&at| (at, at)).chain(moves) {
            let mut row = honest.clone();
            (row[a], row[b]) = (Fp::ONE - honest[a], Fp::ONE - honest[b]);
            match cheat.smuggle(row) {
                Some(stored) => {
                    assert!(cheat.is_honest(&stored), "bits {a} and {b} of {trip:?}");
                    passed += 1;
                }
                None => refused += 1,
            }
        }
        assert!(passed > 100 && refused > 100, "{passed} passed and {refused} were refused");
    }
}
