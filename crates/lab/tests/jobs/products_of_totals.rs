//! With reviewers, no product or quotient of drivers' totals rests on a few drivers. Three are enough here.

use crate::audited_tables::{AS_USUAL, Change, ON_LYFT, pool};
use crate::links::{ON_BOLT, careers};
use crate::oracle::Trips;
use crate::queries::rows;

const DRIVERS: &str = "(SELECT count(*) AS n, sum(base_pay_cents) AS pay, sum(duration_s) AS s,
    sum(base_pay_cents * base_pay_cents) AS squares, count_if(platform = 'uber') AS uber, count_if(platform = 'lyft') AS lyft,
    sum(if(platform = 'lyft', 100 * base_pay_cents, -1)) AS net,
    sum(if(platform = 'lyft', base_pay_cents, 0)) AS lyft_pay FROM trips WHERE platform <> 'bolt' GROUP BY driver_id)";

/// Whatever is shown must be what is shown without an audit.
fn is_withheld(trips: &Trips, figures: &str, drivers: &str) -> bool {
    let sql = format!("SELECT count(*), {figures} FROM {drivers}");
    let [unreviewed, audited] = [0, 2].map(|reviewers| rows(&pool(trips, reviewers), &sql));
    assert!(unreviewed.withheld_values.is_empty(), "{sql}");
    let mut shown = (0..audited.columns.len()).filter(|&at| !audited.withheld_values.contains(&[0, at]));
    assert!(shown.all(|at| audited.rows[0][at] == unreviewed.rows[0][at]), "{sql}");
    !audited.withheld_values.is_empty()
}

/// Some careers, and so many drivers with two trips on Uber and two on Lyft. If those are enough, as many have each of some larger counts.
fn with_both(others: &[(usize, &[Change])], drivers: usize) -> Trips {
    let most = [AS_USUAL, AS_USUAL, AS_USUAL, AS_USUAL, ON_LYFT, ON_LYFT, ON_LYFT];
    let more =
        [&most[..6], &most[1..6], &most[1..], &most[2..]].map(|own| (if drivers < 3 { 0 } else { drivers }, own));
    careers(&[others, &[(drivers, &most[2..6])], &more].concat())
}

#[test]
fn a_figure_that_mixes_two_kinds_of_trip_needs_enough_drivers_with_both() {
    for figures in [
        "sum(uber * lyft_pay)",
        "avg(uber), avg(lyft_pay), covar_pop(uber, lyft_pay)",
        "corr(n, lyft_pay)",
        "var_pop(uber + lyft_pay)",
        "var_pop(n), var_pop(uber), var_pop(lyft)",
        "var_pop(pay), var_pop(lyft_pay)",
        "sum(100 * lyft // n)",
        "sum(CASE WHEN uber > 0 THEN lyft_pay ELSE 0 END)",
        "sum(n * n) - sum(lyft * lyft) - sum(uber * uber)",
        "median(lyft_pay + 1000000 * (lyft - uber))",
        "median(net)",
    ] {
        for drivers in [1, 2, 3] {
            // The others' counts vary, or the test of counts would withhold some of these by itself.
            let others = Vec::from_iter((2..8).flat_map(|n| [(3, &[AS_USUAL; 7][..n]), (3, &[ON_LYFT; 7][..n])]));
            let trips = with_both(&others, drivers);
            assert_eq!(is_withheld(&trips, figures, DRIVERS), drivers < 3, "{figures}, {drivers}");
        }
    }
}

#[test]
fn one_that_is_a_plain_sum_on_drivers_with_one_trip_needs_enough_with_two() {
    for figures in ["sum(pay), sum(n * pay)", "sum(pay), sum(pay // n)", "sum(squares), var_pop(pay)"] {
        for drivers in [1, 3] {
            let trips = careers(&[(5, &[AS_USUAL]), (drivers, &[AS_USUAL; 2]), (drivers, &[AS_USUAL; 3])]);
            assert_eq!(is_withheld(&trips, figures, DRIVERS), drivers < 3, "{figures}, {drivers}");
        }
    }
}

#[test]
fn so_does_one_that_mixes_two_kinds_with_two_of_each() {
    for drivers in [1, 3] {
        let trips = with_both(&[(5, &[AS_USUAL, AS_USUAL, ON_LYFT])], drivers);
        let figures = "sum(n * lyft_pay) - sum(uber * lyft_pay) - sum(lyft_pay)";
        assert_eq!(is_withheld(&trips, figures, DRIVERS), drivers < 3);
    }
}

#[test]
fn two_trips_of_one_kind_count_only_beside_the_other_kinds() {
    // The covariance and the means give the sum of `(uber - 1) * lyft_pay`, to which only the last drivers add.
    let (figures, drivers) =
        ("avg(uber), avg(lyft_pay), covar_pop(uber, lyft_pay)", format!("{DRIVERS} WHERE uber > 0"));
    for count in [1, 3] {
        let trips = with_both(&[(4, &[AS_USUAL, ON_LYFT, ON_LYFT]), (4, &[AS_USUAL; 2])], count);
        assert_eq!(is_withheld(&trips, figures, &drivers), count < 3, "{count}");
    }
}

#[test]
fn nor_is_it_enough_that_some_have_two_of_one_kind_and_others_two_of_the_other() {
    for count in [1, 3] {
        let both = [AS_USUAL, AS_USUAL, ON_LYFT, ON_LYFT];
        let trips = careers(&[(4, &both[1..]), (4, &both[..3]), (count, &both)]);
        assert_eq!(is_withheld(&trips, "sum((uber - 1) * (lyft - 1))", DRIVERS), count < 3, "{count}");
    }
}

#[test]
fn drivers_whom_a_figure_sets_apart_for_lacking_a_kind_do_not_need_it() {
    let drivers = "(SELECT count(*) AS n, sum(base_pay_cents) FILTER (WHERE platform = 'lyft') AS lyft FROM trips GROUP BY driver_id)";
    for count in [1, 3] {
        let trips = with_both(&[(4, &[AS_USUAL; 2]), (4, &[ON_LYFT; 2]), (3, &[AS_USUAL; 3])], count);
        assert_eq!(is_withheld(&trips, "covar_pop(n, coalesce(lyft, 0))", drivers), count < 3);
    }
}

#[test]
fn no_product_with_a_count_gives_the_total_of_the_one_driver_whose_count_is_not_the_others() {
    let drivers =
        "(SELECT count(*) AS n, sum(surge_pct) AS surges, sum(base_pay_cents) AS pay FROM trips GROUP BY driver_id)";
    let with_counts = |counts: &[(usize, usize)]| {
        careers(&Vec::from_iter(counts.iter().map(|&(drivers, trips)| (drivers, &[AS_USUAL; 9][..trips]))))
    };
    let varied = with_counts(&[(3, 2), (3, 3), (3, 4), (1, 8)]);
    for (figures, rows, others) in [
        ("sum(pay), sum(n * pay)", "", &[2][..]),
        ("avg(n), avg(pay), covar_pop(n, pay)", "", &[4]),
        ("sum(pay), sum(pay // n)", "", &[2]),
        ("sum(least(pay, 99999)), sum(surges * least(pay, 99999))", "", &[3]),
        ("sum((n - 2) * (n - 3) * least(pay, 99999))", "", &[2, 3]),
        ("sum(pay), sum(n * pay), sum(pay // n)", "", &[3, 4]),
        ("sum(pay), sum(n * pay)", "WHERE n IN (2, 8)", &[2, 3, 4]),
    ] {
        let counts = Vec::from_iter(others.iter().map(|&trips| (5, trips)).chain([(1, 8)]));
        assert!(is_withheld(&with_counts(&counts), figures, &format!("{drivers} {rows}")), "{figures} {rows}");
        // With no surge at all, a product with the surges is withheld anyway.
        assert!(figures.contains("surges") || !is_withheld(&varied, figures, drivers), "{figures}");
    }
}

#[test]
fn nor_does_a_count_that_is_hidden_in_a_total() {
    let most = [AS_USUAL, AS_USUAL, AS_USUAL, AS_USUAL, ON_LYFT, ON_LYFT, ON_LYFT, ON_LYFT];
    let all_but_one_alike = careers(&[(9, &most[2..6]), (1, &most[2..7])]);
    let varied = careers(&[(3, &most[2..6]), (3, &most[2..7]), (3, &most[2..])]);
    for total in ["tip_cents + 1", "2 * (tip_cents - 50)", "if(platform = 'lyft', 2, tip_cents)"] {
        let drivers = format!("(SELECT sum({total}) AS own, sum(tip_cents) AS tips FROM trips GROUP BY driver_id)");
        let figures = "sum(tips), var_pop(tips), covar_pop(own, tips)";
        assert!(is_withheld(&all_but_one_alike, figures, &drivers), "{total}");
        assert!(!is_withheld(&varied, figures, &drivers), "{total}");
    }
}

mod open_bugs {
    use super::*;

    /// KE1. Only a `CASE` that is the whole of a total is seen to count some trips.
    #[test]
    #[should_panic(expected = "a count of some trips gives one driver's total")]
    fn nor_does_a_count_of_some_trips_that_is_hidden_in_a_total() {
        let most = [AS_USUAL, AS_USUAL, AS_USUAL, ON_LYFT, ON_LYFT, ON_LYFT];
        let trips = careers(&[(6, &most[1..5]), (6, &most[1..]), (1, &most[..5])]);
        let withholds = |n| {
            let drivers = format!("(SELECT {n} AS n, sum(base_pay_cents) AS pay FROM trips GROUP BY driver_id)");
            is_withheld(&trips, "sum(pay), covar_pop(n, pay)", &drivers)
        };
        assert!(withholds("count_if(platform = 'uber')"));
        let hidden = "sum(2 * CASE WHEN platform = 'uber' THEN 1 ELSE 0 END)";
        assert!(withholds(hidden), "a count of some trips gives one driver's total");
    }

    /// PY2. A median is some driver's total, and that driver may have one trip in it.
    #[test]
    #[should_panic(expected = "it is that trip's")]
    fn the_median_of_drivers_totals_is_no_trips_pay() {
        let trips = careers(&[(6, &[AS_USUAL; 2]), (6, &[ON_LYFT; 9]), (1, &[AS_USUAL, ON_LYFT])]);
        let shown = rows(&pool(&trips, 2), &format!("SELECT median(lyft_pay) FROM {DRIVERS}")).rows;
        let pay = ledgerline_query::Value::Integer(trips.last().unwrap().1.base_pay_cents.into());
        assert!(shown != [[pay]], "it is that trip's");
    }
}

#[test]
fn a_product_of_two_rare_amounts_needs_enough_drivers_with_both() {
    let drivers =
        "(SELECT sum(if(platform = 'uber', tip_cents, 0)) AS uber, sum(if(platform = 'uber', 0, tip_cents)) AS others
        FROM trips GROUP BY driver_id)";
    let (untipped, untipped_on_bolt): (Change, Change) =
        (|it| it.tip_cents = 0, |it| (it.tip_cents, it.platform) = (0, "bolt".into()));
    for both in [1, 3] {
        let trips = careers(&[
            (3, &[AS_USUAL, AS_USUAL, untipped_on_bolt, untipped_on_bolt]),
            (3, &[untipped, untipped, ON_BOLT, ON_BOLT]),
            (both, &[AS_USUAL, AS_USUAL, ON_BOLT, ON_BOLT]),
        ]);
        assert_eq!(is_withheld(&trips, "covar_pop(uber, others)", drivers), both < 3);
    }
}

#[test]
fn figures_that_mix_nothing_need_nobody_with_both() {
    let trips = careers(&[(4, &[AS_USUAL; 2]), (4, &[ON_LYFT; 3]), (1, &[AS_USUAL, ON_LYFT])]);
    for figures in
        ["avg(uber), avg(lyft_pay)", "var_pop(uber), var_pop(lyft)", "corr(n, pay)", "median(3600 * pay // s)"]
    {
        assert!(!is_withheld(&trips, figures, DRIVERS), "{figures}");
    }
    let with_one_trip = careers(&[(5, &[AS_USUAL])]);
    assert!(!is_withheld(&with_one_trip, "avg(3600 * pay // s), stddev(3600 * pay // s)", DRIVERS));
}
