//! Errors that are clustered by driver publish how many drivers there are. A study's question with a subquery is audited apart, so
//! if that counted only some of the same drivers, the two could differ by one.

use super::figure::spelt_out;
use crate::{Analysis, Expr, Filter, Measure, Refusal, Regression, StandardErrors, Table};

/// Checks all the questions of a study, and of its revisions.
pub(super) fn check(analyses: &[Analysis]) -> Result<(), Refusal> {
    for pair in analyses.iter().flat_map(|one| analyses.iter().map(move |other| (one, other))) {
        if let (Analysis::Table(table), Analysis::Regression(regression)) = pair
            && regression.errors == StandardErrors::Cluster
            && counts_only_some(table, regression)
        {
            return Err(Refusal::Study(
                "errors that are clustered by driver count the drivers, so a subquery of the same study must have the regression's \
                 WHERE, which also leaves out the zeros of each log(), and no condition or key on a driver's totals",
            ));
        }
    }
    Ok(())
}

fn counts_only_some(table: &Table, regression: &Regression) -> bool {
    let Some(subquery) = &table.subquery else { return false };
    let takes_all = |rows: &Filter| *rows == Expr::Total(0, [1, 1]).positive() || spelt_out(rows) == Filter::EVERYTHING;
    let reads_totals = |rows: &Filter| !rows.visit(&mut |part: &Expr| !matches!(part, Expr::Total(..)));
    let is_of_all = |measure: &Measure| match measure {
        Measure::Sum(Expr::Case(arms)) => arms.iter().any(|(rows, arm)| takes_all(rows) && *arm == Expr::ONE),
        Measure::Sum(of) => *of == Expr::ONE,
        Measure::Quantile(quantile) => takes_all(&quantile.among),
        Measure::Drivers(rows) => takes_all(rows),
        _ => true,
    };
    spelt_out(&subquery.filter) != spelt_out(&regression.filter)
        || !(takes_all(&table.filter) && takes_all(&table.guard) && table.measures.iter().all(is_of_all))
        || table.grouping.keys().iter().flat_map(|key| &key.levels).any(|level| reads_totals(&level.rows))
}
