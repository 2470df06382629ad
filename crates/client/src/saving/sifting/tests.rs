//! The other rules are held by `web/test/overlaps.test.ts`, for this client and the page at once.

use ledgerline_query::{Origin, Schema, Service, Trip};
use ledgerline_sharing::Seed;

use super::*;
use crate::saving::tag::tag;

const KEY: Seed = Seed([1; 32]);

fn trip(offset: &str, tip_cents: u32) -> Trip {
    Trip {
        started_at: format!("2024-03-01T17:30:00{offset}").parse().unwrap(),
        city: "boston".into(),
        platform: "lyft".into(),
        service: Service::Ride,
        duration_s: 600,
        wait_s: 0,
        distance_m: 4000,
        base_pay_cents: 900,
        tip_cents,
        bonus_cents: 0,
        rider_fare_cents: None,
        surge_pct: 100,
    }
}

fn tagged(offset: &str, tip_cents: u32, origin: Origin) -> Tag {
    tag_of(&trip(offset, tip_cents), origin)
}

fn tag_of(trip: &Trip, origin: Origin) -> Tag {
    let schema = Schema::new(vec!["boston".into()], vec!["lyft".into(), "uber".into()]).unwrap();
    tag(&KEY, &schema, trip, &origin, 0)
}

fn standing(saved: Tag, tag: Tag, overlaps: Overlaps) -> Standing<u8> {
    sift(
        &KEY,
        &HashMap::from([(saved, 7)]),
        &HashSet::new(),
        &[Sent { index: 0, trip: &trip("Z", 0), tag, former_tag: None, traits: None }],
        &overlaps,
    )[0]
}

#[test]
fn a_time_without_an_offset_is_the_same_trip_as_that_time_with_any() {
    let standing = |saved, sent| standing(saved, sent, Overlaps::Unattended);
    let (text, zoneless) = (tagged("-05:00", 0, Origin::Columns), tagged("Z", 0, Origin::Zoneless));
    assert_eq!([standing(text, zoneless), standing(zoneless, text)], [Standing::Rival(7); 2]);
    assert_eq!(standing(zoneless, zoneless), Standing::Saved(7));
    assert_eq!(standing(text, tagged("Z", 0, Origin::Columns)), Standing::New);
    assert_eq!(standing(text, tagged("Z", 1, Origin::Zoneless)), Standing::New);
}

#[test]
fn a_raised_tip_is_a_correction_from_its_driver_and_another_trip_in_a_bulk_load() {
    for (offset, origin) in [("-05:00", Origin::Columns), ("Z", Origin::Zoneless)] {
        let (saved, raised) = (tagged("-05:00", 0, Origin::Columns), tagged(offset, 200, origin));
        assert_eq!(standing(saved, raised, Overlaps::Ask), Standing::Rival(7));
        assert_eq!(standing(saved, raised, Overlaps::Others([0].into())), Standing::New);
        assert_eq!(standing(saved, raised, Overlaps::Unattended), Standing::New);
    }
}

#[test]
fn an_equal_trip_counts_once_whatever_its_driver_says_and_whichever_kind_of_file_has_it() {
    let traits = vec![Some(Traits { span_s: 900, is_platform_told: true, ..Traits::default() })];
    let (exported, plain) = (tagged("-05:00", 0, Origin::Export { traits }), tagged("-05:00", 0, Origin::Columns));
    assert_eq!(standing(exported, plain, Overlaps::Others([0].into())), Standing::Saved(7));
}

#[test]
fn a_driver_is_asked_about_a_trip_whose_offset_is_corrected() {
    let [saved, corrected] = ["Z", "-05:00"].map(|offset| tagged(offset, 0, Origin::Columns));
    assert_eq!(standing(saved, corrected, Overlaps::Ask), Standing::Doubtful(7));
}

#[test]
fn a_lone_trip_in_our_own_columns_whose_start_is_corrected_is_asked_about_but_not_in_a_bulk_load() {
    let saved = tagged("Z", 0, Origin::Columns);
    let standing = |start: &str, tip_cents, overlaps| {
        let trip = &Trip { started_at: start.parse().unwrap(), ..trip("Z", tip_cents) };
        let sent = Sent { index: 0, trip, tag: tag_of(trip, Origin::Columns), former_tag: None, traits: None };
        sift(&KEY, &HashMap::from([(saved, 7)]), &HashSet::new(), &[sent], &overlaps)[0]
    };
    for start in ["2024-03-01T18:30:00Z", "2024-03-08T17:30:00Z", "2025-07-19T09:14:00Z"] {
        assert_eq!(standing(start, 0, Overlaps::Ask), Standing::Doubtful(7), "{start}");
        assert_eq!([standing(start, 0, Overlaps::Unattended), standing(start, 50, Overlaps::Ask)], [Standing::New; 2]);
    }
}

/// How a load finds a trip that an earlier release saved, by how each one's start ends and by its tip.
fn standing_to_former(saved: &str, sent: &str, tip_cents: u32) -> Standing<u8> {
    let [saved, former, tag] =
        [(saved, 0), (sent, tip_cents), ("Z", tip_cents)].map(|(end, tip)| tagged(end, tip, Origin::Columns));
    let file = [Sent { index: 0, trip: &trip(sent, tip_cents), tag, former_tag: Some(former), traits: None }];
    let file = with_former_tags(&KEY, [saved].iter(), &file);
    sift(&KEY, &HashMap::from([(saved, 7)]), &HashSet::new(), &file, &Overlaps::Unattended)[0]
}

#[test]
fn a_trip_that_an_earlier_release_tagged_with_its_fraction_of_a_second_is_known_again() {
    for [saved, sent] in
        [[".250Z"; 2], [".123456789Z"; 2], [".250Z", "Z"], [".250Z", ".3Z"], [".123456Z", ".123Z"], ["Z", ".5Z"]]
    {
        assert_eq!(standing_to_former(saved, sent, 0), Standing::Saved(7), "{saved} and {sent}");
        assert_eq!(standing_to_former(saved, sent, 1), Standing::New);
    }
}

mod open_bugs {
    use super::*;

    /// FL26. Its hash differs just as a late tip's would.
    #[test]
    #[should_panic(expected = "it counts twice")]
    fn such_a_trip_is_known_to_a_load_without_any_of_its_microseconds() {
        assert_ne!(standing_to_former(".123456Z", "Z", 0), Standing::New, "it counts twice");
    }

    /// N9. Only a withdrawal takes the earlier reading back.
    #[test]
    #[should_panic(expected = "the misreading stays")]
    fn a_better_reading_of_a_saved_trip_takes_its_place() {
        let [misread, right] = [0, 200].map(|tip| tagged("-05:00", tip, Origin::Columns));
        assert_ne!(standing(misread, right, Overlaps::Ask), Standing::Rival(7), "the misreading stays");
    }

    /// U4. A driver may work for two apps at once.
    #[test]
    #[should_panic(expected = "it counts twice")]
    fn a_lone_trip_whose_app_and_pay_are_corrected_in_its_file_is_asked_about() {
        let corrected = Trip { platform: "uber".into(), base_pay_cents: 700, ..trip("Z", 0) };
        let (saved, corrected) = (tagged("Z", 0, Origin::Columns), tag_of(&corrected, Origin::Columns));
        assert_ne!(standing(saved, corrected, Overlaps::Ask), Standing::New, "it counts twice");
    }

    /// FL27.
    #[test]
    #[should_panic(expected = "two trips have one tag")]
    fn trips_that_differ_only_in_their_tips_have_different_tags() {
        let mut seen = HashSet::new();
        assert!((0..1 << 20).all(|tip| seen.insert(tagged("Z", tip, Origin::Columns))), "two trips have one tag");
    }
}
