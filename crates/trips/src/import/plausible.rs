//! Whether a file's usual trip could have happened. A wrong unit or currency moves every trip by a large factor, so
//! the median shows it, and one odd trip does not.

use ledgerline_query::Trip;

/// Why these trips must not be sent, if there is a reason.
pub fn doubt(trips: &[Trip]) -> Option<String> {
    let usual = |of: fn(&Trip) -> Option<u64>| {
        let mut all: Vec<_> = trips.iter().filter_map(of).collect();
        all.sort_unstable();
        Some(all[all.len().checked_sub(1)? / 2])
    };
    let minutes = usual(|trip| Some(u64::from(trip.duration_s) / 60))?;
    // A file that has no distances gives them as zero.
    let speed = usual(|trip| {
        (trip.distance_m > 0).then(|| u64::from(trip.distance_m) * 36 / (u64::from(trip.duration_s) * 10))
    });
    let dollars = usual(|trip| Some(trip.hourly_pay() / 100))?;
    if !(2..=600).contains(&minutes) {
        Some(format!("the usual trip here takes {minutes} minutes. Check the unit of its time"))
    } else if let Some(speed) = speed.filter(|speed| !(1..=130).contains(speed)) {
        Some(format!("the usual trip here goes at {speed} km an hour. Check the units"))
    } else if !(3..=120).contains(&dollars) {
        Some(format!("the usual trip here pays {dollars} dollars an hour. Check the currency and the units"))
    } else {
        None
    }
}
