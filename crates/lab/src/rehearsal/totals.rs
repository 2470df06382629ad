//! A rehearsal's counts of drivers by their rates, and each round's total from those beside a scan's.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_engine::{ChangeCircuit, Changed, Job, Progress, Run, Totals};
use ledgerline_sharing::{Fp, Shares};

use super::{Rehearsal, Traffic};

impl Rehearsal {
    /// How many logbooks are stored.
    pub fn logbooks(&self) -> usize {
        self.runs.len()
    }

    /// Adds or subtracts some logbooks, one stretch after another, on shares. Gives the pages that count drivers, and the totals, opened.
    pub fn count_drivers(&self, stretches: &[(Range<usize>, bool)]) -> (Vec<Shares>, Totals) {
        let (schema, mut stage, mut totals) = (self.format.schema(), self.stage(), Totals::new());
        let (circuit, mut all) = (Arc::new(ChangeCircuit::new(&self.format)), Vec::<(Vec<Run>, Vec<Fp>)>::new());
        for (stretch, is_added) in stretches.iter().cloned() {
            let [start, end] =
                [stretch.start, stretch.end].map(|run| self.runs[..run].iter().map(|it| it.0.rows).sum());
            let (runs, cities): (Vec<Run>, Vec<usize>) = self.runs[stretch].iter().copied().unzip();
            // Every member's share of a constant is that constant.
            let column = |at: usize| Ok::<_, Infallible>(self.columns[at][start..end].into());
            let city = |at| Ok(cities.iter().map(|&city| Fp::from(city == at)).collect());
            let own =
                Totals::from_iter(runs.iter().filter_map(|it| Some((it.driver, totals.get(&it.driver)?.clone()))));
            let Ok(changes) = circuit.load((&runs, is_added), column, city);
            let mut opened = Vec::new();
            (self.meter)(circuit.memory(runs.len()), &mut || {
                opened = stage.perform(
                    vec![(circuit.clone(), changes.clone(), own.clone()); self.committee],
                    |(circuit, changes, totals), cx| {
                        Box::pin(async move {
                            assert!(circuit.are_marked(cx, totals).await?, "each driver has its own totals");
                            let made = circuit.run(cx, changes.clone(), totals.clone()).await?;
                            cx.open(&made).await
                        })
                    },
                    &mut Traffic::default(),
                )
            });
            let made = opened[0].to_vec();
            totals.extend(Changed { runs: &runs, made: &made }.totals(schema.places()).map(|it| (it.0, it.1.into())));
            all.push((runs, made));
        }
        let (logbooks, all) = (all.iter().map(|it| it.0.len()).sum(), Arc::new(all));
        let pages = schema.rate_pages().into_iter().map(|page| {
            let mut opened = Vec::new();
            (self.meter)(Changed::memory(page, logbooks), &mut || {
                opened = stage.perform(
                    vec![(page, all.clone()); self.committee],
                    |(page, all), cx| {
                        Box::pin(async move {
                            let all = Vec::from_iter(all.iter().map(|(runs, made)| Changed { runs, made }));
                            let counts = Changed::count(cx, *page, &all).await?;
                            cx.open(&counts).await
                        })
                    },
                    &mut Traffic::default(),
                )
            });
            Shares::from(&opened[0][..])
        });
        (pages.collect(), totals)
    }

    /// For each of a job's rounds that can look drivers up in some pages, its total from them and its total from a scan, in the clear.
    pub fn totals_of_drivers(&self, job: &Job, pages: &[Shares]) -> Vec<Option<[Vec<Fp>; 2]>> {
        let both = |progress: Progress| {
            let round = Arc::new(job.round(&progress).expect("the home made it"));
            Some(self.looked_up(&round, round.lookup_of_drivers()?, pages))
        };
        [Progress::default()].into_iter().chain(self.run(job).progress).map(both).collect()
    }
}
