//! What gives stored shares their meaning is as the first release had it. `fixtures/record_vectors` runs this file there.

use ledgerline_query::{Attribute, Format, Layout, Schema, Storage, Tier, Trip};
use ledgerline_sharing::{Digest, Fp, Prg, Seed};

fn trip(started_at: &str, numbers: [u32; 7], rider_fare_cents: Option<u32>) -> Trip {
    let [duration_s, wait_s, distance_m, base_pay_cents, tip_cents, bonus_cents, surge_pct] = numbers;
    Trip {
        started_at: started_at.parse().unwrap(),
        city: "boston".into(),
        platform: "app0".into(),
        service: "grocery".parse().unwrap(),
        duration_s,
        wait_s,
        distance_m,
        base_pay_cents,
        tip_cents,
        bonus_cents,
        rider_fare_cents,
        surge_pct,
    }
}

/// The hash of what is uploaded and stored for a logbook, with a usual trip and the two ends of every range.
fn logbook(layout: fn(usize) -> Layout, platforms: usize) -> Digest {
    let (cities, apps) = (vec!["austin".into(), "boston".into()], (0..platforms).map(|it| format!("app{it}")));
    let schema = Schema::with_layout(cities, apps.collect(), layout(platforms)).unwrap().with_spare(40).unwrap();
    let (format, cents) = (Format::new(&schema), 131_071);
    let trips = [
        trip("2024-02-29T17:30:09-05:00", [1260, 95, 8047, 1133, 200, 0, 130], Some(2150)),
        trip("2010-01-01T00:00:00+00:00", [65_535, 0, 0, 0, 0, 0, 100], None),
        trip("2041-12-31T23:59:59+05:45", [1, 65_535, 1_048_575, cents, cents, cents, 1023], Some(cents)),
    ];
    let (rows, header) = (format.encode_run(&trips).unwrap(), format.encode_header("boston").unwrap());
    Digest::of("logbook", &(&schema, format.trips().store(&rows), format.headers().store(&header), rows, header))
}

/// It is spelt out, since the first release has no `Layout::first`.
fn first_standard(platforms: usize) -> Layout {
    let mut layout = Layout::standard(platforms);
    layout.0[Attribute::HourlyPay as usize].1 =
        Storage::Indexed(vec![Tier { buckets: 24, radices: vec![21, 20] }, Tier { buckets: 1, radices: vec![2; 31] }]);
    layout
}

#[test]
fn hashes_coins_the_field_and_rows_are_the_first_releases() {
    let mut coins = Prg::new(&Seed([1; 32]));
    let mut now = format!("digest {}\n", Digest::of("domain", &(1u8, "text", [2u64])));
    now += &format!("coins {:?} {}\n", coins.bytes::<8>(), coins.below(1_000_003));
    now += &format!("field {:?}\n", Fp::as_bytes(&[Fp::new(3 << 58) * Fp::new(5 << 57) - Fp::new(7)]));
    for platforms in [1, 3, 16] {
        now += &format!("standard rows, {platforms} platforms {}\n", logbook(first_standard, platforms));
        now += &format!("compact rows, {platforms} platforms {}\n", logbook(Layout::compact, platforms));
    }
    now.lines().for_each(|line| println!("vector: {line}"));
    assert_eq!(now, include_str!("../../../../fixtures/rules-1/vectors.txt"));
}
