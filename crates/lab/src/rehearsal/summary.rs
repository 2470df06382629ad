//! A rehearsal's summary, and each round's total from that beside a scan's.

use std::convert::Infallible;
use std::sync::Arc;

use ledgerline_engine::{Conclusion, Job, Lookup, Progress, Round, SummaryCircuit};
use ledgerline_query::Outputs;
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Fp, Shares};

use super::{Rehearsal, Traffic};

impl Rehearsal {
    /// Works each page out on shares, and opens it.
    pub fn summarise(&self) -> Vec<Shares> {
        let mut stage = self.stage();
        let pages = self.format.schema().summary_pages().into_iter().map(|page| {
            let circuit = Arc::new(SummaryCircuit::new(&self.format, page));
            self.cut(circuit.limit()).into_iter().fold(Shares::zeros(page.elements()), |counts, (rows, runs, _)| {
                // Every member's share of a constant is that constant.
                let column = |at: usize| Ok::<_, Infallible>(rows.iter().map(|&row| self.columns[at][row]).collect());
                let city = |at| Ok(runs.iter().map(|run| Fp::from(run.1 == at)).collect());
                let Ok(rows) = circuit.load(&Vec::from_iter(runs.iter().map(|run| run.0)), column, city);
                let opened = stage.perform(
                    vec![(circuit.clone(), Arc::new(rows)); self.committee],
                    |(circuit, rows), cx| {
                        Box::pin(async move {
                            let made = circuit.run(cx, rows).await?;
                            cx.open(&made).await
                        })
                    },
                    &mut Traffic::default(),
                );
                counts + &opened[0]
            })
        });
        pages.collect()
    }

    /// For each of a job's rounds that can read those pages, its total from them and its total from a scan, in the clear.
    pub fn totals(&self, job: &Job, pages: &[Shares]) -> Vec<Option<[Vec<Fp>; 2]>> {
        let both = |progress: Progress| {
            let round = Arc::new(job.round(&progress).expect("the home made it"));
            Some(self.looked_up(&round, round.lookup()?, pages))
        };
        [Progress::default()].into_iter().chain(self.run(job).progress).map(both).collect()
    }

    pub(super) fn looked_up(&self, round: &Arc<Round>, lookup: &Lookup, pages: &[Shares]) -> [Vec<Fp>; 2] {
        let Ok(counts) = lookup.sums(lookup.pages().map(|page| Ok::<_, Infallible>(pages[page].clone())));
        let tested = lookup.tests().map(|tests| self.scan(tests)).unwrap_or_default();
        [counts + &lookup.place_tests(&tested), self.scan(round)].map(Shares::into_vec)
    }

    /// What a job of one round opens, from some pages that also count all the trips of `gone`.
    pub fn outputs_without(&self, job: &Job, pages: &[Shares], gone: &Self) -> Option<Outputs> {
        let (round, mut stage) = (Arc::new(job.round(&Progress::default()).ok()?), self.stage());
        let lookup = round.lookup()?;
        let Ok(counted) = lookup.sums(lookup.pages().map(|page| Ok::<_, Infallible>(pages[page].clone())));
        let subtracted = stage.perform(
            vec![(round.clone(), gone.scan(&round)); self.committee],
            |(round, sums), cx| {
                Box::pin(async move {
                    let sums = round.without_stripes(cx, sums.clone()).await?;
                    cx.open(&sums).await
                })
            },
            &mut Traffic::default(),
        );
        let tested = lookup.place_tests(&self.scan(lookup.tests()?));
        let total = (counted - &subtracted[0] + &tested) * Fp::new(self.copies);
        let mut conclusions = stage.perform(
            vec![(round.clone(), total, Shares::default()); self.committee],
            |(round, total, kept), cx| Box::pin(round.conclude(cx, total, kept, None)),
            &mut Traffic::default(),
        );
        if let Conclusion::Done(outputs) = conclusions.remove(0) { Some(outputs) } else { None }
    }

    pub(super) fn scan(&self, round: &Arc<Round>) -> Shares {
        let mut stage = self.stage();
        self.cut(round.own_limit()).iter().fold(Shares::zeros(round.sums()), |total, cut| {
            let summed = self.sum_chunk(&mut stage, round, (0, cut), (None, &[]), &mut Traffic::default());
            total + &interpolate(&Vec::from_iter(summed.into_iter().map(|it| it.sums).enumerate()), Point::SECRET)
        })
    }
}
