//! Distributions over small counts, worked out without taking one probability from another.

/// The chances of 0, 1, 2 and so on.
pub type Odds = Vec<f64>;

/// The successes in `trials`, where `chance(trial, successes so far)` is that of one more.
fn successes(trials: u32, chance: impl Fn(f64, f64) -> f64) -> Odds {
    (0..trials).fold(vec![1.0], |odds, trial| {
        let mut next = vec![0.0; odds.len() + 1];
        for (count, weight) in odds.iter().enumerate() {
            let chance = chance(trial.into(), count as f64).clamp(0.0, 1.0);
            next[count] += weight * (1.0 - chance);
            next[count + 1] += weight * chance;
        }
        next
    })
}

/// How many of `drawn` out of `all` are among the `marked`.
pub fn hypergeometric(all: f64, marked: f64, drawn: u32) -> Odds {
    successes(drawn, |trial, found| (marked - found) / (all - trial).max(1.0))
}

/// How many of `members` leave, if each is expected to do so `exposure` times.
pub fn leavers(members: u32, exposure: f64) -> Odds {
    successes(members, |_, _| -(-exposure).exp_m1())
}

/// The chance of `least` or more.
pub fn at_least(odds: &[f64], least: u32) -> f64 {
    odds.iter().skip(least as usize).fold(0.0, |sum, chance| sum + chance).min(1.0)
}

/// The mean of `value`.
pub fn expect(odds: &[f64], value: impl Fn(u32) -> f64) -> f64 {
    (0..).zip(odds).map(|(count, chance)| chance * value(count)).sum()
}

/// The chance that something happens at least once in so many independent trials.
pub fn ever(chance: f64, trials: f64) -> f64 {
    if trials == 0.0 || chance == 0.0 { 0.0 } else { -(trials * (-chance.min(1.0)).ln_1p()).exp_m1() }
}

/// Where a count stands after a unit of time, if it goes from k to k+1 at `rates[k]`. The last rate must be zero.
///
/// The closed form is an alternating sum, which loses every digit of a small chance. This takes a short step as a
/// Poisson mixture of jumps, and squares it.
pub fn climb(start: &[f64], rates: &[f64]) -> Odds {
    let fastest = rates.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
    let squarings = fastest.log2().ceil().max(0.0) as i32;
    let jumps = fastest / 2f64.powi(squarings);
    let short_step = |from: usize| {
        let (mut term, mut sum) = (vec![0.0; rates.len()], vec![0.0; rates.len()]);
        term[from] = (-jumps).exp();
        for jump in 1..rates.len() + 24 {
            for k in (0..rates.len()).rev() {
                sum[k] += term[k];
                let arrives = if k > 0 { term[k - 1] * (rates[k - 1] / fastest) } else { 0.0 };
                term[k] = (term[k] * (1.0 - rates[k] / fastest) + arrives) * jumps / jump as f64;
            }
        }
        sum
    };
    let apply = |odds: &[f64], step: &[Odds]| -> Odds {
        (0..rates.len()).map(|to| odds.iter().zip(step).map(|(chance, row)| chance * row[to]).sum()).collect()
    };
    let step: Vec<_> = (0..rates.len()).map(short_step).collect();
    apply(start, &(0..squarings).fold(step, |step, _| step.iter().map(|row| apply(row, &step)).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_close(found: f64, expected: f64, slack: f64) {
        assert!((found / expected - 1.0).abs() < slack, "{found:e} is not {expected:e}");
    }

    #[test]
    fn tiny_chances_keep_their_digits() {
        let all_of_them: f64 = (0..22).map(|i| f64::from(22 - i) / f64::from(100_000 - i)).product();
        assert_close(at_least(&hypergeometric(1e5, 22.0, 22), 22), all_of_them, 1e-12);
        assert_close(ever(1e-80, 1e5), 1e-75, 1e-12);
        // Ten members that each leave at one rate are a climb too.
        for exposure in [1e-9, 0.3, 20.0] {
            let rates: Vec<_> = (0..=10).map(|gone| f64::from(10 - gone) * exposure).collect();
            assert_close(climb(&[1.0], &rates)[10], leavers(10, exposure)[10], 1e-10);
        }
    }

    #[test]
    fn the_figures_of_the_design_come_out_of_its_own_assumptions() {
        let storm = |holders, lost| ever(at_least(&hypergeometric(800.0, 100.0, holders), lost), 61.0);
        assert_close(storm(13, 5), 0.62, 0.01);
        assert_close(storm(13, 9), 0.000_15, 0.04);
        assert_close(storm(9, 5), 0.13, 0.04);
        let capture = |n: u32| ever(at_least(&hypergeometric(800.0, 16.0, n), n / 3 + 1), f64::from(800 / n * 2920));
        assert_close(capture(13), 0.29, 0.02);
        assert_close(capture(31), 1e-8, 0.5);
    }
}
