use ledgerline_sharing::{Field, Prg, Seed};

use super::*;
use crate::{Layout, Schema, Storage};

/// Every layout that a release has had, one with odd digits and plain pay, and one that indexes all that can be.
fn formats() -> Vec<Format> {
    let tier = |buckets, radices: &[u32]| Tier { buckets, radices: radices.to_vec() };
    let odd = |(attribute, standard)| match attribute {
        Attribute::Year | Attribute::Day => (attribute, Storage::Indexed(vec![tier(7, &[5])])),
        Attribute::Month | Attribute::Weekday => (attribute, Storage::Indexed(vec![tier(13, &[])])),
        Attribute::Duration | Attribute::HourlyPay => (attribute, Storage::Plain),
        _ => (attribute, standard),
    };
    let wide = |(attribute, standard): (Attribute, _)| match Attribute::NUMBERS.contains(&attribute) {
        true if !attribute.is_nullable() => {
            (attribute, Storage::Indexed(vec![tier(1, &[]), tier(33, &[2]), tier(2, &[3; 19])]))
        }
        _ => (attribute, standard),
    };
    let mut formats = Vec::new();
    for (platforms, cities, spare) in [(1, 1, 0), (2, 2, 0), (3, 3, 2), (16, 500, 12)] {
        let names = |count: usize| Vec::from_iter((0..count).map(|at| format!("n{at}")));
        let standard = || Layout::standard(platforms).0.into_iter();
        let unusual = [Layout(standard().map(odd).collect()), Layout(standard().map(wide).collect())];
        for layout in
            [Layout::standard, Layout::first, Layout::compact].map(|it| it(platforms)).into_iter().chain(unusual)
        {
            let schema = Schema::with_layout(names(cities), names(platforms), layout).unwrap();
            formats.push(Format::new(&schema.with_spare(spare).unwrap()));
        }
    }
    formats
}

/// Both ends of all that an attribute can spell, and of each bucket and power of two on the way.
fn extremes(spelling: &Spelling) -> Vec<u64> {
    let (mut ends, mut end) = (Vec::from_iter((0..32).map(|bit| 1 << bit)), 0);
    match spelling {
        Spelling::Plain { bits, .. } => end = bits.max + 1,
        Spelling::Indexed { tiers, .. } => {
            for (tier, _) in tiers {
                ends.extend((1..=u64::from(tier.buckets)).map(|buckets| end + buckets * tier.bucket_width()));
                end += tier.capacity();
            }
        }
    }
    ends.into_iter().chain([end]).flat_map(|it| [it - 1, it]).filter(|&value| value < end).collect()
}

/// The stored form of a row with any values, whether or not the committee's test would pass it.
fn stored(format: &Format, mut value: impl FnMut(&Column, &Spelling) -> Option<u64>) -> Vec<Fp> {
    let mut row = vec![Fp::ZERO; format.trips.width];
    row[PRESENT] = Fp::ONE;
    for (column, spelling) in &format.columns {
        let mut unbounded = spelling.clone();
        if let Spelling::Indexed { slack, .. } = &mut unbounded {
            *slack = None;
        }
        value(column, spelling).into_iter().for_each(|value| unbounded.write(value, &mut row));
    }
    format.trips.store(&row).concat()
}

fn header(format: &Format, city: usize) -> Vec<Fp> {
    (0..format.headers.stored_width()).map(|at| Fp::from(at == city)).collect()
}

fn round_trip(packing: &PackFormat, trip: Vec<Fp>, header: Vec<Fp>) -> Vec<Fp> {
    let elements = packing.pack.apply(trip.iter().copied().chain([packing.city.apply(&header)]));
    assert!(elements.iter().zip(&packing.bits).all(|(element, &bits)| element.value() >> bits == 0 && bits <= BITS));
    let bits = || elements.iter().flat_map(|it| (0..PackFormat::STRIDE).map(|at| Fp::new(it.value() >> at & 1)));
    let in_stages = packing.staged.each_ref().map(|it| it.rest.apply(it.fields.apply(bits())));
    assert_eq!(packing.unpack(&elements), in_stages);
    assert_eq!(in_stages, [trip, header]);
    elements
}

#[test]
fn every_extreme_of_every_attribute_comes_back_in_every_tier_layout_and_city() {
    let mut coins = Prg::new(&Seed([1; 32]));
    for format in formats() {
        let (packing, mut cities) = (PackFormat::new(&format), (0..format.headers.stored_width()).cycle());
        for (varied, spelling) in &format.columns {
            for (value, others) in extremes(spelling).into_iter().zip((0..3).cycle()) {
                let trip = stored(&format, |column, spelling| {
                    let most = extremes(spelling).into_iter().max()?;
                    match others {
                        _ if column.attribute == varied.attribute => Some(value),
                        0 => (!column.attribute.is_nullable()).then_some(0),
                        1 => Some(most),
                        _ => Some(coins.below(most + 1)),
                    }
                });
                round_trip(&packing, trip, header(&format, cities.next().unwrap()));
            }
        }
    }
}

#[test]
fn padding_keeps_its_city_and_an_erased_row_is_zeros_in_both_forms() {
    for format in formats() {
        let (packing, zeros) = (PackFormat::new(&format), vec![Fp::ZERO; format.trips.stored_width()]);
        round_trip(&packing, zeros.clone(), header(&format, format.headers.stored_width() - 1));
        assert!(round_trip(&packing, zeros, header(&format, usize::MAX)).iter().all(|&it| it == Fp::ZERO));
    }
}

#[test]
fn a_row_of_any_released_layout_is_four_elements_whose_meaning_never_changes() {
    let packed = formats().into_iter().skip(15).take(3).map(|format| {
        let trip = stored(&format, |_, spelling| Some(extremes(spelling).into_iter().max()? * 5 / 7));
        round_trip(&PackFormat::new(&format), trip, header(&format, 300))
    });
    let packed = Vec::from_iter(packed);
    assert!(packed.iter().all(|elements| elements.len() == 4));
    // Later releases may give new charters another standard layout, but that of the first is fixed.
    assert_eq!(packed[1], [3266973725160299377, 1485866179073188205, 12867407872486838, 10337372695990].map(Fp::new));
}
