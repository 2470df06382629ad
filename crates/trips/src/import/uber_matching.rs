//! Which payments are for which trips. The two files share no identifier, only times.
//!
//! A ride's payment bears the time of its request. A delivery's bears the time of the customer's order, which no other
//! file has, and orders are not delivered in turn. So deliveries are taken together until there are as many of them as
//! there have been orders. Those orders paid for those deliveries, whichever was for which, and they make one trip.

use std::collections::BTreeMap;

use super::table::{Row, Table};
use super::uber_payments::Payment;

/// An order may be dated this long after a courier accepted it.
const SLACK_S: i64 = 5;
/// An order that has waited longer was not delivered by this courier.
const LONGEST_LEAD_S: i64 = 3600;

/// One row of a table of trips. Times are seconds on the local clock.
pub struct Leg<'a> {
    pub table: &'a Table,
    pub row: &'a Row,
    pub requested: i64,
    /// The request, or the pickup if that came first: a reserved ride's request bears the time it was booked for.
    pub began: i64,
    pub picked_up: i64,
    pub dropped_off: i64,
    /// How far the local clock is ahead of UTC.
    pub offset: Option<i64>,
    pub metres: u128,
    /// What the rider was charged.
    pub price: Option<i128>,
    pub city: &'a str,
    pub product: &'a str,
    pub surge: &'a str,
    pub is_delivery: bool,
}

/// What becomes one trip.
#[derive(Default)]
pub struct Job<'a> {
    pub legs: Vec<Leg<'a>>,
    pub payments: Vec<Payment<'a>>,
    pub is_matched: bool,
}

/// The legs are in order of time, and so are the jobs.
pub fn jobs<'a>(legs: Vec<Leg<'a>>, mut unclaimed: BTreeMap<i64, Payment<'a>>) -> Vec<Job<'a>> {
    let (delivered, rides): (Vec<_>, Vec<_>) = legs.into_iter().partition(|leg| leg.is_delivery);
    let ride = |leg: Leg<'a>| {
        // The two files round the same moment differently.
        let payments: Vec<_> =
            [leg.requested - 1, leg.requested].iter().filter_map(|at| unclaimed.remove(at)).collect();
        Job { legs: vec![leg], is_matched: !payments.is_empty(), payments }
    };
    let mut jobs: Vec<_> = rides.into_iter().map(ride).collect();
    jobs.extend(deliveries(delivered, unclaimed.into_values().filter(|payment| payment.is_delivery)));
    jobs.sort_by_key(|job| job.legs[0].began);
    batched(jobs)
}

fn deliveries<'a>(legs: Vec<Leg<'a>>, orders: impl Iterator<Item = Payment<'a>>) -> Vec<Job<'a>> {
    let mut orders = orders.peekable();
    let mut jobs: Vec<Job> = Vec::new();
    for leg in legs {
        let is_recent = |order: &Payment| leg.requested - order.at <= LONGEST_LEAD_S;
        let is_open = |job: &mut Job| match &job.legs[job.payments.len().min(job.legs.len())..] {
            // An order from before the pickup of a delivery that has none may be that one's.
            [.., unpaid] => orders.peek().is_some_and(|order| order.at <= unpaid.picked_up),
            [] => job.payments.get(job.legs.len()).is_some_and(is_recent),
        };
        let mut job = jobs.pop_if(is_open).unwrap_or_default();
        let placed = std::iter::from_fn(|| orders.next_if(|order| order.at <= leg.requested + SLACK_S));
        job.payments.extend(placed.filter(is_recent));
        job.legs.push(leg);
        job.is_matched = job.legs.len() == job.payments.len();
        jobs.push(job);
    }
    jobs
}

/// Riders or orders that were carried together make one trip, since the time was spent on them all.
fn batched(jobs: Vec<Job>) -> Vec<Job> {
    let mut batches: Vec<Job> = Vec::new();
    let mut busy_until = i64::MIN;
    for job in jobs {
        let overlaps = job.legs.iter().any(|leg| leg.picked_up < busy_until);
        busy_until = job.legs.iter().map(|leg| leg.dropped_off).fold(busy_until, i64::max);
        match batches.last_mut() {
            Some(last) if overlaps => {
                last.legs.extend(job.legs);
                last.payments.extend(job.payments);
                last.is_matched &= job.is_matched;
            }
            _ => batches.push(job),
        }
    }
    batches
}
