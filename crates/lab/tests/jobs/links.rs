//! With reviewers, no sum over two trips of one driver rests on a few drivers. Three are enough here.

use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::StandardErrors::{self, Classical, Cluster, Hc1};
use ledgerline_query::{Answer, Fit, NamedQuestion, Outputs, Plan, Question, Refusal, Revision, Service, Trip};
use ledgerline_sharing::{Field, Fp};

use crate::audited_fits::{figures, finish};
use crate::audited_tables::{AS_USUAL, Change, ON_LYFT, crowds, pool};
use crate::oracle::{self, Dice, Trips};
use crate::studies::{IN_LIMA, IN_PUNE, is_held_out, reviewed, upload};

pub const ON_BOLT: Change = |it| it.platform = "bolt".into();
const SURGED: Change = |it| it.surge_pct = 150;
const AT_NIGHT: Change = |it| it.started_at = "2024-03-05T23:20:30Z".parse().unwrap();

/// So many drivers for each list, each with a usual trip for every change in it.
pub fn careers(lists: &[(usize, &[Change])]) -> Trips {
    let drivers = lists.iter().flat_map(|&(drivers, changes)| std::iter::repeat_n(changes, drivers)).zip(0..);
    let changes = Vec::from_iter(drivers.flat_map(|(changes, driver)| changes.iter().map(move |it| (driver, *it))));
    let trip = |((driver, change), (_, mut trip)): ((u64, Change), (u64, Trip))| {
        change(&mut trip);
        (driver, trip)
    };
    changes.iter().copied().zip(crowds(&[(changes.len(), AS_USUAL)])).map(trip).collect()
}

fn regression(formula: &str, filter: Option<&str>, errors: StandardErrors) -> Question {
    Question::Regression { formula: formula.into(), filter: filter.map(Into::into), errors }
}

/// Any answer must be the one that is given without an audit.
fn is_refused(trips: &Trips, question: &Question) -> bool {
    match finish(trips, 2, question, |it| it) {
        Err(Refusal::TooFewInBoth | Refusal::TooFewWithin) => true,
        answer => {
            assert_eq!(answer.map(figures), finish(trips, 0, question, |it| it).map(figures), "{question:?}");
            false
        }
    }
}

/// Four drivers have only usual trips, four only changed ones, and some have both.
fn with_both(drivers: usize, change: Change) -> Trips {
    careers(&[(4, &[AS_USUAL; 2]), (4, &[change; 2]), (drivers, &[AS_USUAL, change])])
}

#[test]
fn clustered_errors_need_enough_drivers_in_both_of_two_levels_or_none() {
    for (terms, change) in [
        ("I(city = 'lima') * (base_pay_cents + distance_m)", IN_LIMA),
        ("duration_s + city", IN_LIMA),
        ("0 + duration_s:platform", ON_LYFT),
        ("I(if(platform = 'lyft', duration_s, 0)) + I(if(platform = 'uber', duration_s, 0))", ON_LYFT),
        ("duration_s * platform | city", ON_LYFT),
        ("I(hour(started_at)), thin = drop", AT_NIGHT),
        ("log(surge_pct)", SURGED),
    ] {
        for drivers in 0..4 {
            let question = regression(&format!("tip_cents ~ {terms}"), None, Cluster);
            assert_eq!(
                is_refused(&with_both(drivers, change), &question),
                (1..3).contains(&drivers),
                "{terms}, {drivers}"
            );
        }
    }
}

#[test]
fn each_way_on_that_the_refusal_names_is_answered() {
    let trips = with_both(1, IN_LIMA);
    let refusal = finish(&trips, 2, &regression("tip_cents ~ distance_m + factor(city)", None, Cluster), |it| it);
    let reason = refusal.unwrap_err().to_string();
    for (words, question) in [
        ("`| city`", regression("tip_cents ~ distance_m | city", None, Cluster)),
        ("WHERE", regression("tip_cents ~ distance_m", Some("city = 'lima'"), Cluster)),
        ("hc1", regression("tip_cents ~ distance_m + factor(city)", None, Hc1)),
    ] {
        assert!(reason.contains(words) && !is_refused(&trips, &question), "{words}");
    }
}

#[test]
fn so_is_each_that_it_names_for_months_beside_driver_effects() {
    // Three drivers work in each two adjacent months, and one in all of them.
    let months =
        Vec::from_iter((1..12).flat_map(|first| [[first, first, first + 1, first + 1]; 3]).flatten().chain(1..=12));
    let mut trips = careers(&[(33, &[AS_USUAL; 4]), (1, &[AS_USUAL; 12])]);
    for ((_, trip), month) in trips.iter_mut().zip(months) {
        trip.started_at = format!("2024-{month:02}-05T10:20:30Z").parse().unwrap();
    }
    let fit = |terms: &str, filter, errors| regression(&format!("tip_cents ~ distance_m {terms}"), filter, errors);
    let (effects, trend) = ("+ factor(month(started_at)) | driver_id", "month(started_at) + I(month(started_at)^2)");
    let reason = finish(&trips, 2, &fit(effects, None, Classical), |it| it).unwrap_err().to_string();
    for (words, question) in [
        (trend, fit(&format!("+ {trend} | driver_id"), None, Classical)),
        (trend, fit(&format!("+ {trend} | driver_id"), None, Cluster)),
        ("before and after a date", fit("+ I(started_at >= '2024-07-01') | driver_id", None, Cluster)),
        ("adjacent months", fit(effects, Some("month(started_at) IN (5, 6)"), Classical)),
        ("in place of the driver", fit("| month(started_at)", None, Cluster)),
    ] {
        assert!(reason.contains(words) && !is_refused(&trips, &question), "{question:?}");
    }
}

#[test]
fn robust_errors_need_enough_drivers_with_two_surges_or_that_all_are_alike() {
    let (high, odd): (Change, Change) = (|it| it.surge_pct = 200, |it| it.surge_pct = 180);
    let [on_lyft, odd_on_lyft]: [Change; 2] = [
        |it| (it.platform, it.surge_pct) = ("lyft".into(), 150),
        |it| (it.platform, it.surge_pct) = ("lyft".into(), 180),
    ];
    let usual: [(_, &[Change]); 2] = [(4, &[AS_USUAL; 2]), (4, &[SURGED; 2])];
    let varied: [(_, &[Change]); 3] = [(3, &[SURGED, high]), (3, &[ON_LYFT; 2]), (3, &[on_lyft; 2])];
    let pool = |more: &[(usize, &[Change])]| careers(&[&usual[..], more].concat());
    let with_a_third_on_lyft = pool(&[&varied[..], &[(1, &[odd_on_lyft])]].concat());
    for (trips, terms, is_odd) in [
        (pool(&[]), "surge_pct", false),
        (pool(&[(1, &[odd])]), "surge_pct", true),
        (pool(&[(2, &[SURGED, odd])]), "log(surge_pct) + distance_m", true),
        (pool(&[(1, &[odd])]), "I(surge_pct > 100)", false),
        (pool(&[(3, &[SURGED, high]), (1, &[odd])]), "surge_pct", false),
        (with_a_third_on_lyft.clone(), "surge_pct", false),
        (with_a_third_on_lyft, "surge_pct * platform", true),
    ] {
        for errors in [Hc1, Cluster] {
            let question = regression(&format!("tip_cents ~ {terms}"), None, errors);
            let expected = if is_odd { Err(Refusal::OddAmount) } else { finish(&trips, 0, &question, |it| it) };
            let given = finish(&trips, 2, &question, |it| it);
            assert_eq!(given.map(figures), expected.clone().map(figures), "{terms}, {errors:?}");
            let in_a_study = files(&for_a_study(trips.clone()), &[&[question]]).remove(0);
            assert_eq!(in_a_study.map(figures), expected.map(figures).map_err(|why| why.to_string()), "{terms}");
        }
    }
}

#[test]
fn more_kinds_than_are_tested_are_fitted_if_the_others_join_them_all() {
    // 24 hours on six days, of which each driver has all; and then a seventh day, which only one of them has.
    let at = |day: usize, hour: usize| format!("2024-03-{:02}T{hour:02}:20:30Z", 4 + day).parse().unwrap();
    let mut trips = careers(&[(3, &[AS_USUAL; 288])]);
    trips.iter_mut().enumerate().for_each(|(place, (_, trip))| trip.started_at = at(place / 24 % 6, place % 24));
    let formula = "tip_cents ~ factor(hour(started_at)) + factor(dayofweek(started_at))";
    assert!(!is_refused(&trips, &regression(formula, None, Cluster)));
    let sundays = careers(&[(3, &[AS_USUAL; 2])]).into_iter();
    trips.extend(sundays.map(|(driver, trip)| (2 + driver, Trip { started_at: at(6, 9), ..trip })));
    assert!(is_refused(&trips, &regression(formula, None, Cluster)));
}

#[test]
fn a_refused_fit_opens_no_sum_and_nothing_of_who_has_both() {
    let [lima, pune] = [IN_LIMA, IN_PUNE].map(|change| {
        let trips = careers(&[(3, &[AS_USUAL; 2]), (3, &[IN_LIMA; 2]), (3, &[IN_PUNE; 2]), (1, &[AS_USUAL, change])]);
        let pool = pool(&trips, 2);
        let it = pool.run(&pool.job(&regression("tip_cents ~ city", None, Cluster)).unwrap());
        (it.outputs, Vec::from_iter(it.opened.iter().map(|value| value.value() == 0)))
    });
    assert!(matches!(lima.0, Outputs::AuditedSums { sums: None, .. }));
    assert_eq!(lima, pune);
}

#[test]
fn an_absorbed_factor_can_part_two_columns() {
    // Lyft's column is zero in Lima, and Bolt's in Oslo. Their product is that of whoever drives for Uber in both.
    let bolt_in_lima: Change = |it| (it.city, it.platform) = ("lima".into(), "bolt".into());
    for drivers in [0, 1, 3] {
        let trips =
            careers(&[(3, &[AS_USUAL, ON_LYFT]), (3, &[IN_LIMA, bolt_in_lima]), (drivers, &[AS_USUAL, IN_LIMA])]);
        assert_eq!(is_refused(&trips, &regression("tip_cents ~ platform | city", None, Cluster)), drivers == 1);
    }
}

#[test]
fn two_platforms_need_enough_drivers_over_all_cities_and_not_in_each() {
    let on_lyft_in_lima: Change = |it| (it.city, it.platform) = ("lima".into(), "lyft".into());
    let alone = [AS_USUAL, ON_LYFT, IN_LIMA, on_lyft_in_lima].map(|change| [change; 2]);
    let alone = alone.each_ref().map(|own| (3, &own[..]));
    for in_lima in [1, 2] {
        let both: [(_, &[Change]); 2] = [(1, &[AS_USUAL, ON_LYFT]), (in_lima, &[IN_LIMA, on_lyft_in_lima])];
        let trips = careers(&[&alone[..], &both].concat());
        for (terms, errors) in [("platform + city", Cluster), ("platform + city | driver_id", Classical)] {
            assert_eq!(is_refused(&trips, &regression(&format!("tip_cents ~ {terms}"), None, errors)), in_lima == 1);
        }
    }
}

#[test]
fn with_driver_effects_two_factors_may_not_be_parted_by_one_driver() {
    let parcel: Change = |it| it.service = Service::Parcel;
    let lyft_parcel: Change = |it| (it.platform, it.service) = ("lyft".into(), Service::Parcel);
    for drivers in [1, 3] {
        let trips = careers(&[
            (4, &[AS_USUAL, AS_USUAL, lyft_parcel]),
            (3, &[parcel; 2]),
            (drivers, &[AS_USUAL, parcel, lyft_parcel]),
        ]);
        let question = regression("tip_cents ~ platform + service | driver_id", None, Classical);
        assert_eq!(is_refused(&trips, &question), drivers == 1);
    }
}

#[test]
fn only_new_trips_that_have_the_distance_make_a_link() {
    let question = regression("tip_cents ~ distance_m * platform | driver_id", None, Classical);
    let untold: Change = |it| (it.platform, it.distance_m) = ("lyft".into(), 0);
    let trips =
        careers(&[(4, &[AS_USUAL; 2]), (4, &[ON_LYFT; 2]), (4, &[AS_USUAL, untold]), (1, &[AS_USUAL, ON_LYFT])]);
    assert!(is_refused(&trips, &question));
    // The difference from an earlier answer would be the one new driver's.
    for drivers in [1, 3] {
        let mut pool = reviewed(&with_both(4, ON_LYFT));
        pool.age();
        upload(&mut pool, &with_both(drivers, ON_LYFT).into_iter().map(|(driver, it)| (100 + driver, it)).collect());
        assert_eq!(
            pool.run(&pool.job(&question).unwrap()).answer.err(),
            (drivers == 1).then_some(Refusal::TooFewWithin)
        );
    }
}

/// Each trip has another beside it that is held out.
fn for_a_study(trips: Trips) -> Rehearsal {
    let with_its_twin = |(driver, trip): (u64, Trip)| {
        [(driver, Trip { started_at: "2024-03-05T10:20:04Z".parse().unwrap(), ..trip.clone() }), (driver, trip)]
    };
    reviewed(&trips.into_iter().flat_map(with_its_twin).collect())
}

/// The answers to a study's file, and then to its revisions.
fn files(pool: &Rehearsal, files: &[&[Question]]) -> Vec<Result<Fit, String>> {
    let (mut fits, mut past) = (Vec::new(), None::<Revision>);
    for file in files {
        let named = |(at, it): (usize, &Question)| NamedQuestion { name: at.to_string(), question: it.clone() };
        let questions = Vec::from_iter(file.iter().enumerate().map(named));
        let study = past.map_or(Question::Study(questions.clone()), |it| Question::Revised(questions, it.into()));
        let outputs = pool.run(&pool.job(&study).unwrap()).outputs;
        past = Revision::after([0; 32], &study, &borsh::to_vec(&outputs).unwrap());
        let Ok(Answer::Study(answer)) = Plan::new(&oracle::schema(), &study).unwrap().finish(&outputs) else {
            panic!()
        };
        let fit = |it| if let Answer::Fit(fit) = it { fit } else { panic!("{it:?}") };
        fits.extend(answer.questions.into_iter().map(|it| it.answer.map(fit)));
    }
    fits
}

#[test]
fn a_study_refuses_such_a_fit_alone_and_a_revision_can_reword_it() {
    let both = Some("city IN ('oslo', 'lima')");
    let [by_city, absorbed] =
        ["duration_s * city", "duration_s | city"].map(|it| regression(&format!("tip_cents ~ {it}"), both, Cluster));
    let classical = regression("tip_cents ~ duration_s * city", both, Classical);
    for drivers in [0, 1, 3] {
        let trips = with_both(drivers, IN_LIMA);
        assert!(trips.iter().all(|(_, trip)| !is_held_out(trip)));
        let asked = [by_city.clone(), classical.clone(), by_city.clone(), absorbed.clone()];
        let fits = files(&for_a_study(trips.clone()), &[&asked[..2], &asked[2..]]);
        for (question, fit) in asked.iter().zip(fits) {
            let expected = match drivers == 1 && *question == by_city {
                true => Err(Refusal::TooFewInBoth.to_string()),
                false => Ok(finish(&trips, 0, question, |it| it).unwrap()),
            };
            assert_eq!(fit.map(figures), expected, "{drivers}");
        }
    }
}

#[test]
fn clustered_fits_of_one_study_do_not_differ_by_one_driver() {
    // The squares of whole drivers' scores, less those in each city, are the products of the driver who has both.
    let asked = ["city IN ('oslo', 'lima')", "city = 'oslo'", "city = 'lima'"]
        .map(|filter| regression("tip_cents ~ duration_s | city", Some(filter), Cluster));
    for drivers in [0, 1, 3] {
        let pool = for_a_study(with_both(drivers, IN_LIMA));
        for split in [&[&asked[..]][..], &[&asked[..2], &asked[2..]], &[&asked[..1], &asked[1..2], &asked[2..]]] {
            let given = Vec::from_iter(files(&pool, split).iter().map(Result::is_ok));
            assert_eq!(given, [true, true, drivers != 1], "{drivers}");
        }
    }
}

/// Oslo against Lima on each of three platforms, where one driver of Oslo's may have a trip in Lima too.
fn across_cities(stray: Option<Change>) -> (Rehearsal, [Question; 3]) {
    let in_lima: [Change; 3] = [
        IN_LIMA,
        |it| (it.city, it.platform) = ("lima".into(), "lyft".into()),
        |it| (it.city, it.platform) = ("lima".into(), "bolt".into()),
    ];
    let [uber, lyft, bolt] = in_lima.map(|change| [change; 2]);
    let both = Vec::from_iter([AS_USUAL].into_iter().chain(stray));
    let trips = careers(&[(4, &[AS_USUAL; 2]), (4, &uber), (4, &lyft), (4, &bolt), (1, &both)]);
    let on = |platform| format!("(city = 'oslo' AND platform = 'uber') OR (city = 'lima' AND platform = '{platform}')");
    (
        for_a_study(trips),
        ["uber", "lyft", "bolt"].map(|it| regression("tip_cents ~ I(city = 'lima')", Some(&on(it)), Cluster)),
    )
}

#[test]
fn which_fits_of_a_file_are_refused_says_nothing_of_the_trip_that_joins_two_cities() {
    let on_bolt: Change = |it| (it.city, it.platform) = ("lima".into(), "bolt".into());
    let in_oslo = regression("tip_cents ~ duration_s", Some("city = 'oslo' AND platform = 'uber'"), Cluster);
    for stray in [None, Some(IN_LIMA), Some(on_bolt)] {
        let (pool, [uber, lyft, bolt]) = across_cities(stray);
        let file = [uber, lyft.clone(), in_oslo.clone(), bolt];
        let given = Vec::from_iter(files(&pool, &[&file, &[lyft]]).iter().map(Result::is_ok));
        // A fit that needs no such test is given all the same, and a revision may ask a blameless one again.
        assert_eq!(given, [stray.is_none(), stray.is_none(), true, stray.is_none(), true]);
    }
}

mod open_bugs {
    use super::*;

    /// PY4. The fit must be given where nobody has both, and cannot be where one driver has.
    #[test]
    #[should_panic(expected = "the refusal tells")]
    fn no_refusal_tells_that_somebody_has_two_levels() {
        let is_given = |stray| {
            let (pool, [uber, ..]) = across_cities(stray);
            files(&pool, &[&[uber]])[0].is_ok()
        };
        assert!(is_given(None) == is_given(Some(IN_LIMA)), "the refusal tells");
    }
}

fn rank(mut rows: Vec<Vec<Fp>>) -> usize {
    let mut rank = 0;
    while let Some(row) = rows.pop() {
        let Some(lead) = row.iter().position(|it| *it != Fp::ZERO) else { continue };
        let scale = row[lead].inverse().unwrap();
        for other in &mut rows {
            let times = other[lead] * scale;
            other.iter_mut().zip(&row).for_each(|(own, weight)| *own -= times * *weight);
        }
        rank += 1;
    }
    rank
}

/// Those of a trip, given its one amount.
type Columns<'a> = &'a dyn Fn(&Trip, Fp) -> Vec<Fp>;

/// Whether some combination of the published sums is zero for all drivers but one or two, whatever the amounts. Nothing here uses the planner.
fn gives_drivers_away(trips: &Trips, columns: Columns, is_within: bool) -> bool {
    let mut dice = Dice::new(5);
    let mut added = |own: &[(u64, Trip)]| {
        let mut random = || Fp::new(1 + dice.below(1 << 30) as u64);
        let rows = Vec::from_iter(own.iter().map(|(_, trip)| (random(), columns(trip, random()))));
        let (count, width) = (Fp::new(own.len() as u64), rows[0].1.len());
        let sum = |of: &dyn Fn(Fp, &[Fp]) -> Fp| rows.iter().map(|(residual, row)| of(*residual, row)).sum::<Fp>();
        let entry = |(a, b): (usize, usize)| match is_within {
            true => count * sum(&|_, row| row[a] * row[b]) - sum(&|_, row| row[a]) * sum(&|_, row| row[b]),
            false => sum(&|residual, row| residual * row[a]) * sum(&|residual, row| residual * row[b]),
        };
        Vec::from_iter((0..width).flat_map(|a| (a..width).map(move |b| (a, b))).map(entry))
    };
    let drivers =
        Vec::from_iter(trips.chunk_by(|a, b| a.0 == b.0).map(|own| Vec::from_iter((0..21).map(|_| added(own)))));
    let without =
        |a, b| rank((0..drivers.len()).filter(|&at| at != a && at != b).flat_map(|at| drivers[at].clone()).collect());
    let whole = without(usize::MAX, usize::MAX);
    (0..drivers.len()).any(|a| (a + 1..drivers.len()).any(|b| without(a, b) < whole))
}

#[test]
fn no_fit_that_is_given_on_a_random_pool_has_a_combination_of_sums_that_few_drivers_make() {
    let on_lyft_in_lima: Change = |it| (it.city, it.platform) = ("lima".into(), "lyft".into());
    let (cells, mut dice, mut counts) = ([AS_USUAL, ON_LYFT, ON_BOLT, IN_LIMA, on_lyft_in_lima], Dice::new(11), [0; 3]);
    for _ in 0..12 {
        let alone = cells.map(|change| (3, vec![change; 1 + dice.below(2)]));
        let mut career = || (1 + dice.below(3), Vec::from_iter((0..2 + dice.below(2)).map(|_| cells[dice.below(5)])));
        let lists = Vec::from_iter(alone.into_iter().chain([career(), career(), career()]));
        let trips = careers(&Vec::from_iter(lists.iter().map(|(drivers, own)| (*drivers, &own[..]))));
        let levels = |it: &Trip| [it.platform == "lyft", it.platform == "bolt", it.city == "lima"].map(Fp::from);
        let added = |it: &Trip, amount| [&levels(it)[..], &[Fp::ONE, amount]].concat();
        let crossed = |it: &Trip, amount| vec![Fp::ONE, amount, levels(it)[2], amount * levels(it)[2]];
        let absorbed = |it: &Trip, amount| {
            let own =
                Vec::from_iter(trips.iter().filter(|other| other.1.city == it.city).map(|other| levels(&other.1)));
            let mean =
                |at: usize| own.iter().map(|it| it[at]).sum::<Fp>() * Fp::new(own.len() as u64).inverse().unwrap();
            vec![amount, levels(it)[0] - mean(0), levels(it)[1] - mean(1)]
        };
        let fits: [(_, _, Columns); 5] = [
            ("duration_s + platform + city", Cluster, &added),
            ("duration_s * city", Cluster, &crossed),
            ("duration_s + platform | city", Cluster, &absorbed),
            ("duration_s + platform + city | driver_id", Classical, &added),
            ("duration_s * city | driver_id", Classical, &crossed),
        ];
        for (terms, errors, columns) in fits {
            let (pool, question) = (pool(&trips, 2), regression(&format!("tip_cents ~ {terms}"), None, errors));
            let outputs = pool.run(&pool.job(&question).unwrap()).outputs;
            let is_given = matches!(outputs, Outputs::AuditedSums { sums: Some(_), .. });
            let would_leak = gives_drivers_away(&trips, columns, errors == Classical);
            assert!(!(is_given && would_leak), "{terms}: {trips:?}");
            counts[usize::from(is_given) + 2 * usize::from(would_leak)] += 1;
        }
    }
    let [_, given, leaking] = counts;
    assert!(given >= 10 && leaking >= 10, "{counts:?}");
}
