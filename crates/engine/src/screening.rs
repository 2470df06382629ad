//! The round that comes before an audited regression's sums, and finds the trips that it may run on.

use std::sync::Arc;

use ledgerline_committee::gadget::power_sums_needed;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Outputs, Regression, RegressionAudit};
use ledgerline_sharing::{Fp, Shares};

use crate::circuit::{Circuit, Subject};
use crate::enough::{Atoms, are_all_zero};
use crate::groups::{ByCell, Groups};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::tally::Tallies;
use crate::wire::Wire;
use crate::{Conclusion, Progress, Terms};

/// Where the home finds its sums.
pub(crate) struct Screening {
    audit: Arc<RegressionAudit>,
    atoms: Atoms,
    /// Each combination's count of trips, old and new, unless those that fail are to be left out.
    counts: Option<ByCell>,
}

impl Screening {
    pub fn new(trips: Subject, regression: &Regression, audit: &Arc<RegressionAudit>, terms: Terms) -> (Pass, Self) {
        let mut tallies = Tallies::new(Circuit::new(trips.clone()), power_sums_needed(terms.min_drivers));
        let chosen = tallies.circuit.filter(&regression.filter);
        let groups = Groups::new(&mut tallies, &audit.grid.groupings()[1]);
        let counts = (!regression.drops_thin).then(|| groups.sums(&mut tallies, &chosen, &[Wire::present()]));
        let weight = tallies.circuit.number(&audit.weight).value;
        let weight = tallies.circuit.times(&chosen, &weight);
        let counting = tallies.circuit.counting(&regression.small_cities);
        let weight = tallies.circuit.times(&counting, &weight);
        let atoms = Atoms::new(&mut tallies, &Vec::from_iter(audit.grid.atoms()), &groups, &[weight]);
        (Pass::new(Preparation::new(trips, None).into(), tallies), Self { audit: audit.clone(), atoms, counts })
    }

    /// Progress that it could make. Fat atoms with no pattern cost the next round most.
    pub fn plausible_progress(&self) -> Progress {
        let is_fat = |atom: u64| (atom * atom).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 63 == 0;
        Progress {
            round: 1,
            cells: Vec::new(),
            fat: (0..self.audit.grid.atoms().len() as u64).map(is_fat).collect(),
            ..Progress::default()
        }
    }

    /// Opens which atoms are fat and, if that matters, whether there is any trip in one that fails. Not in which, nor how many.
    pub async fn conclude(&self, cx: &mut Context, total: &[Fp]) -> Result<Conclusion, Halt> {
        let fat = self.atoms.open(cx, total).await?;
        let passing = self.audit.passing(&fat);
        let failing = self.audit.grid.atoms().zip(&passing).filter(|(_, passes)| !**passes).flat_map(|(own, _)| own);
        let strays = Shares::from_iter(failing.filter_map(|&at| Some(total[self.counts.as_ref()?[at].start])));
        Ok(if passing.contains(&true) && are_all_zero(cx, &strays).await? {
            Conclusion::Next { progress: Progress { round: 1, fat, ..Progress::default() }, kept: Shares::default() }
        } else {
            Conclusion::Done(Outputs::AuditedSums { fat, sums: None })
        })
    }
}
