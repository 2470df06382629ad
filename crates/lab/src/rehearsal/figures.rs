//! A rehearsal's running figures, and each round's total from those beside a scan's.

use std::convert::Infallible;
use std::sync::Arc;

use ledgerline_engine::{FigureCircuit, Figured, Job, Progress, Run};
use ledgerline_query::Rate;
use ledgerline_sharing::{Fp, Shares};

use super::{Rehearsal, Traffic};

impl Rehearsal {
    /// Works every logbook's figures out on shares, and opens them. Gives those after and those before, each as a pool whose trips they are.
    pub fn figures(&self, rate: Rate) -> [Self; 2] {
        let earlier =
            |logbook: usize| (0..logbook).filter(move |&at| self.runs[at].0.driver == self.runs[logbook].0.driver);
        let wanted =
            Vec::from_iter((0..self.runs.len()).map(|it| Figured { logbook: it, earlier: earlier(it).collect() }));
        let circuit = FigureCircuit::new(&self.format, rate);
        // Every member's share of a constant is that constant.
        let column = |at: usize| Ok::<_, Infallible>(self.columns[at].clone().into());
        let city = |at| Ok(self.runs.iter().map(|run| Fp::from(run.1 == at)).collect());
        let Ok(rows) = circuit.running.load(self.runs.iter().map(|run| run.0.rows).collect(), &wanted, column, city);
        let state = Arc::new((circuit, rows, wanted));
        let opened = self.stage().perform(
            vec![state; self.committee],
            |state, cx| {
                Box::pin(async move {
                    let made = state.0.run(cx, &state.1, &state.2).await?;
                    cx.open(&made).await
                })
            },
            &mut Traffic::default(),
        );
        let mut columns = opened[0].chunks(self.runs.len()).map(Vec::from);
        [(); 2].map(|()| Self {
            columns: Arc::new(columns.by_ref().take(Rate::COLUMNS).collect()),
            runs: self.runs.iter().map(|&(run, city)| (Run { rows: 1, ..run }, city)).collect(),
            ..Self::new(self.format.schema())
        })
    }

    /// For each of a job's rounds that can read figures, its total from those and its total from a scan, in the clear.
    pub fn totals_by_figures(&self, job: &Job, [after, before]: &[Self; 2]) -> Vec<Option<[Vec<Fp>; 2]>> {
        let both = |progress: Progress| {
            let round = Arc::new(job.round(&progress).expect("the home made it"));
            let own = &round.figures()?.round;
            Some([after.scan(own) - &before.scan(own), self.scan(&round)].map(Shares::into_vec))
        };
        [Progress::default()].into_iter().chain(self.run(job).progress).map(both).collect()
    }
}
