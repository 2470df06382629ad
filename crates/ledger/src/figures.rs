//! Which earlier uploads count in an upload's running figures.
//!
//! They are those that had not been withdrawn when it was saved. That never changes, so a figure means the same whenever it is made,
//! and one that replaces withdrawn trips starts anew.

use ledgerline_committee::PublicKey;

use crate::{Exclusions, Position};

impl Exclusions {
    /// Whether an `earlier` upload of a driver's counts in the figures of the one that was `saved` at some position.
    pub fn counts_in_figures(&self, driver: &PublicKey, earlier: Position, saved: Position) -> bool {
        !self.removals(driver).any(|removal| removal.precedes(saved) && removal.saved.contains(&earlier))
    }

    /// Whether those are just the earlier ones that a version counts. It must count that upload itself.
    pub fn figures_serve(&self, version: Position, driver: &PublicKey, saved: Position) -> bool {
        let mut earlier = self.removals(driver).filter(|removal| *removal.saved.start() <= saved);
        earlier.all(|removal| removal.precedes(saved) == removal.is_in_effect(version))
    }

    /// Whether the committee of some tenure is given zeros in place of an upload's figures, since an erased upload counts in them.
    pub fn are_figures_erased(&self, tenure: u64, driver: &PublicKey, saved: Position) -> bool {
        self.removals(driver).any(|removal| {
            let erased = removal.erasure().filter(|(_, first)| *first <= tenure);
            erased.is_some_and(|(all, _)| all.contains(&saved) || (*all.start() <= saved && !removal.precedes(saved)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ground, Moment, Rules};

    const DRIVER: PublicKey = PublicKey([0; 32]);

    /// One driver's uploads and exclusions, after the events that the digits of `history` spell.
    fn play(history: u32) -> (Vec<Position>, Exclusions) {
        let (mut uploads, mut exclusions, now) = (Vec::new(), Exclusions::default(), Moment::default());
        for step in 1..=7 {
            let (at, event) = (Position(step.into()), history / 6u32.pow(step - 1) % 6);
            match event {
                0 if exclusions.is_revoked(&DRIVER) => {}
                0 => {
                    uploads.push(at);
                    exclusions.replace(at, &DRIVER);
                }
                // A withdrawal, which may have been held back until after the last upload.
                1 | 2 => {
                    let kept = Vec::from_iter(uploads.iter().filter(|&&it| !exclusions.is_withdrawn(&DRIVER, it)));
                    if let Some(last) = kept.len().checked_sub(event as usize) {
                        exclusions.add(now, DRIVER, Ground::Withdrawn, *kept[0]..=*kept[last]);
                    }
                }
                3 => exclusions.settle(at, None, true),
                4 => exclusions.erase(Rules::current(), &[], |_| false, |_, _| Some(1)),
                _ => exclusions.revoke(now, DRIVER),
            }
        }
        (uploads, exclusions)
    }

    #[test]
    fn in_every_short_history_a_figure_that_serves_counts_the_versions_uploads_and_none_outlives_an_erased_one() {
        let mut anew = 0;
        for (uploads, exclusions) in (0..6u32.pow(7)).map(play) {
            for (count, &saved) in (1..).zip(&uploads) {
                let those = |test: &dyn Fn(Position) -> bool| {
                    Vec::from_iter(uploads[..count].iter().copied().filter(|&earlier| test(earlier)))
                };
                let figured = those(&|earlier| exclusions.counts_in_figures(&DRIVER, earlier, saved));
                let is_erased = exclusions.are_figures_erased(1, &DRIVER, saved);
                assert_eq!(is_erased, figured.iter().any(|&it| exclusions.is_erased(1, &DRIVER, it)), "{exclusions:?}");
                for version in (saved.0..=7).map(Position).filter(|&it| !exclusions.excludes(it, &DRIVER, saved)) {
                    let counted = those(&|earlier| !exclusions.excludes(version, &DRIVER, earlier));
                    assert_eq!(exclusions.figures_serve(version, &DRIVER, saved), figured == counted, "{exclusions:?}");
                    assert!(figured != counted || !is_erased || exclusions.bars(version, false).is_some());
                    anew += usize::from(figured == counted && figured.len() < count);
                }
            }
        }
        assert!(anew > 0, "no replacement's figures served");
    }
}
