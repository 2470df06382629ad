//! Drivers in small cities count only in weekly editions, and then from further back. Three drivers are enough here.

use ledgerline_query::{Answer, Question, Refusal, SmallCities, StandardErrors, Value};

use crate::audited_tables::{AS_USUAL, Change, crowds};
use crate::studies::{reviewed, upload};

const IN_LIMA: Change = |it| it.city = "lima".into();
const RATES: &str = "SELECT city, median(hourly_pay) FROM trips GROUP BY city";

/// Oslo is small. Each of two cities has three drivers, of whom so many uploaded before the last edition, and within the week.
fn answer(question: &Question, earlier: usize, is_weekly: bool) -> Result<Answer, Refusal> {
    let trips = crowds(&[(1, AS_USUAL), (1, IN_LIMA)].repeat(3));
    let mut pool = reviewed(&trips[..4 * earlier].to_vec());
    pool.small_cities = SmallCities { cities: vec![0], others_since: is_weekly.then_some(2 * earlier as u64) };
    upload(&mut pool, &trips[4 * earlier..].to_vec());
    pool.run(&pool.job(question)?).answer
}

fn shown(sql: &str, earlier: usize, is_weekly: bool) -> Vec<Value> {
    let Ok(Answer::Rows(table)) = answer(&Question::Sql(sql.into()), earlier, is_weekly) else { panic!("{sql}") };
    table.rows.into_iter().map(|mut row| row.remove(0)).collect()
}

#[test]
fn only_a_small_citys_drivers_count_from_the_week_before() {
    let [oslo, lima] = ["oslo", "lima"].map(|city| Value::Text(city.into()));
    assert_eq!(shown(RATES, 0, true), [lima, oslo.clone()]);
    assert_eq!(shown(RATES, 1, true), [oslo]);
    let of_one = |city| format!("SELECT median(hourly_pay) FROM trips WHERE city = '{city}' AND duration_s >= 60");
    assert_eq!(["oslo", "lima"].map(|city| shown(&of_one(city), 1, true).len()), [1, 0]);
}

#[test]
fn they_count_in_no_other_edition_whatever_is_asked() {
    assert_eq!(shown(RATES, 0, false), [Value::Text("lima".into())]);
    for (city, is_shown) in [("oslo", false), ("lima", true)] {
        let trips = format!("FROM trips WHERE city = '{city}'");
        for rows in [trips.clone(), format!("FROM (SELECT sum(tip_cents) AS tip_cents {trips} GROUP BY driver_id)")] {
            assert_eq!(
                shown(&format!("SELECT sum(tip_cents) {rows}"), 0, false).len(),
                usize::from(is_shown),
                "{rows}"
            );
        }
        let (formula, filter) = ("base_pay_cents ~ duration_s".into(), Some(format!("city = '{city}'")));
        let fit = answer(&Question::Regression { formula, filter, errors: StandardErrors::Classical }, 0, false);
        assert_eq!(fit.is_ok(), is_shown);
    }
}
