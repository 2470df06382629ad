//! The upload form, its rules, and what is stored of it.

use ledgerline_query::{
    Attribute, Format, LIMB_BITS, Layout, Schema, SchemaError, Service, Trip, TripError, padded_rows,
};
use ledgerline_sharing::{Field, Fp};

fn names(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|i| format!("{prefix}{i}")).collect()
}

fn format(platforms: usize) -> Format {
    Format::new(&Schema::new(names("c", 5), names("p", platforms)).unwrap())
}

fn trip(started_at: &str, duration_s: u32, cents: u32) -> Trip {
    Trip {
        started_at: started_at.parse().unwrap(),
        city: "c1".into(),
        platform: "p0".into(),
        service: Service::Grocery,
        duration_s,
        wait_s: 65535,
        distance_m: 1_048_575,
        base_pay_cents: cents,
        tip_cents: cents,
        bonus_cents: cents,
        rider_fare_cents: (cents > 0).then_some(cents),
        surge_pct: 100 + cents % 924,
    }
}

fn examples() -> Vec<Trip> {
    vec![
        trip("2010-01-01T00:00:00+14:00", 65535, 0),
        trip("2041-12-31T23:59:59-12:00", 1, 131_071),
        trip("2024-02-29T17:30:05-05:00", 10800, 9899),
        trip("2024-03-03T06:00:00Z", 10800, 9900),
        trip("2024-03-03T06:00:00Z", 900, 923),
    ]
}

fn stored(format: &Format, upload: &[Fp]) -> Vec<Fp> {
    format.trips().store(upload).concat()
}

/// What the planner relies on: bounds hold, limbs add up, and digits are one-hot and spell the value.
fn assert_coherent(format: &Format, row: &[Fp]) {
    for (attribute, _) in &format.schema().layout().0 {
        let column = format.column(*attribute);
        let read = |form: &ledgerline_query::Form| form.apply(row).value();
        let value = read(&column.value);
        assert!(column.limbs.iter().all(|limb| read(&limb.form) <= limb.max), "{attribute:?}");
        assert_eq!(column.limbs.iter().rev().fold(0, |sum, limb| (sum << LIMB_BITS) + read(&limb.form)), value);
        assert!(read(&column.known) == 1 || (read(&column.known), value) == (0, 0));
        let Some(index) = &column.index else { continue };
        let digit = |forms: &[ledgerline_query::Form]| {
            assert_eq!(forms.iter().map(|form| u128::from(read(form))).sum::<u128>(), 1, "{attribute:?}");
            forms.iter().position(|form| read(form) == 1).unwrap() as u64
        };
        assert!(index.tiers.iter().flat_map(|(_, digits)| digits).flatten().all(|form| read(form) <= 1));
        let (mut bucket, mut first) = (digit(&index.lead), *attribute.range().start());
        for (tier, digits) in &index.tiers {
            if bucket < tier.buckets.into() {
                assert_eq!(first + digits.iter().fold(bucket, |sum, d| sum * d.len() as u64 + digit(d)), value);
                break;
            }
            (bucket, first) = (bucket - u64::from(tier.buckets), first + tier.capacity());
        }
        assert!(attribute.range().contains(&value), "{attribute:?}");
    }
}

#[test]
fn a_trip_with_its_seal_takes_178_elements() {
    assert_eq!(format(16).trips().stored_width() + 1, 178);
    assert_eq!(format(16).trips().upload_width(), 485);
    let compact = Schema::with_layout(names("c", 1), names("p", 16), Layout::compact(16)).unwrap();
    assert_eq!(Format::new(&compact).trips().stored_width() + 1, 128);
}

#[test]
fn honest_trips_are_valid_and_read_back() {
    for (format, trip) in [1, 2, 16].into_iter().flat_map(|n| examples().into_iter().map(move |t| (format(n), t))) {
        let upload = format.encode_trip(&trip).unwrap();
        assert!(format.trips().is_valid(&upload));
        let row = stored(&format, &upload);
        assert_coherent(&format, &row);
        let read = |attribute| format.column(attribute).value.apply(&row).value();
        assert_eq!(read(Attribute::HourlyPay), trip.hourly_pay());
        assert_eq!(read(Attribute::Surge), u64::from(trip.surge_pct));
        assert_eq!(read(Attribute::Duration), u64::from(trip.duration_s));
        assert_eq!(read(Attribute::RiderFare), u64::from(trip.rider_fare_cents.unwrap_or(0)));
        let [year, month, day, hour, second] = Attribute::CLOCK.map(read);
        let clock = format!("{year}-{month:02}-{day:02}T{hour:02}:{:02}:{:02}", second / 60, second % 60);
        assert!(trip.started_at.to_string().starts_with(&clock));
    }
}

#[test]
fn whatever_a_hostile_driver_gets_past_the_rules_is_coherent() {
    let format = format(3);
    let (mut passed, mut refused) = (0, 0);
    for trip in examples() {
        let honest = format.encode_trip(&trip).unwrap();
        // Related bits lie near each other, so these are all the flips of one or two bits that could cancel.
        for (a, b) in (1..honest.len()).flat_map(|a| (a..honest.len().min(a + 127)).map(move |b| (a, b))) {
            let mut upload = honest.clone();
            (upload[a], upload[b]) = (Fp::ONE - honest[a], Fp::ONE - honest[b]);
            if format.trips().is_valid(&upload) {
                assert_coherent(&format, &stored(&format, &upload));
                passed += 1;
            } else {
                refused += 1;
            }
        }
    }
    assert!(passed > 1000 && refused > 1000);
}

#[test]
fn padding_is_valid_and_stores_zeros() {
    let format = format(3);
    let width = format.trips().upload_width();
    let run = format.encode_run(&examples()).unwrap();
    assert_eq!(run.len(), 8 * width);
    assert!(run.chunks(width).all(|row| format.trips().is_valid(row)));
    assert!(stored(&format, &run[5 * width..]).iter().all(|&element| element == Fp::ZERO));
    assert_eq!([1, 4, 5, 20, 33, 30_000].map(padded_rows), [4, 4, 8, 20, 40, 32_768]);
}

#[test]
fn every_valid_header_is_stored_in_exactly_one_city() {
    let format = format(3);
    let rows = (0..64).map(|bits| (0..6).map(|i| Fp::new(bits >> i & 1)).collect::<Vec<_>>());
    let valid: Vec<_> = rows.filter(|row| format.headers().is_valid(row)).collect();
    assert_eq!(valid.len(), 6);
    for row in valid {
        assert_eq!(format.headers().store(&row).concat().iter().map(|e| u128::from(e.value())).sum::<u128>(), 1);
    }
    assert_eq!(format.headers().store(&format.encode_header("c3").unwrap())[3], [Fp::ONE]);
}

#[test]
fn a_bad_trip_names_its_column() {
    let schema = format(3).schema().clone();
    let column = |trip: Trip| schema.check(&trip).unwrap_err().column();
    assert_eq!(column(trip("2024-01-01T00:00:00Z", 0, 1)), "duration_s");
    assert_eq!(column(trip("2009-12-31T23:59:59-08:00", 1, 1)), "started_at");
    assert_eq!(column(trip("2024-01-01T00:00:00Z", 1, 131_072)), "base_pay_cents");
    assert_eq!(column(Trip { city: "atlantis".into(), ..examples().remove(0) }), "city");
    assert!(matches!("2024-01-01 10:00".parse::<ledgerline_query::Timestamp>(), Err(TripError::BadTimestamp(_))));
}

#[test]
fn decoding_a_schema_checks_it() {
    let schema = format(3).schema().clone();
    assert_eq!(borsh::from_slice::<Schema>(&borsh::to_vec(&schema).unwrap()).unwrap(), schema);
    let json = serde_json::to_string(&schema).unwrap();
    assert_eq!(serde_json::from_str::<Schema>(&json).unwrap(), schema);
    assert!(serde_json::from_str::<Schema>(&json.replace("[23,23]", "[23,0]")).is_err());
    assert_eq!(Schema::new(vec!["a".into(), "a".into()], names("p", 1)), Err(SchemaError::Repeated("a".into())));
}

mod open_bugs {
    use super::*;

    /// K17.
    #[test]
    #[should_panic(expected = "an invented trip passes")]
    fn a_trip_that_never_happened_is_refused() {
        let (format, invented) = (format(3), trip("2024-03-03T06:00:00Z", 1, 130_000));
        assert!(format.encode_trip(&invented).is_err(), "an invented trip passes");
    }
}
