//! A surge or a bonus has few values. A regression that reads one in two forms, such as itself and its square, can fit each of
//! three values exactly, though a single trip has the third. A key with every value would not fit in a grid, so that is refused.
//! So is a table that has the same sums of products.

use super::figure::{ROUND, Values, off_least};
use crate::filter::conjuncts;
use crate::{Analysis, Attribute, Expr, Filter, Measure, Op, Refusal, Regression, StandardErrors, Table};

/// The values that some figures sum, and the conditions that choose or group their trips.
#[derive(Default)]
struct Uses<'a> {
    /// Those of regressions, and those that tables multiply by others.
    variables: Vec<&'a Expr>,
    /// All those of tables.
    others: Vec<&'a Expr>,
    conditions: Vec<&'a Filter>,
}

pub(super) fn check(regression: &Regression) -> Result<(), Refusal> {
    let mut uses = Uses::default();
    uses.add(regression);
    uses.check("")
}

/// Robust errors have the square of such an amount, and so are a second form of it. They can do no harm if enough drivers have two values
/// of it besides its least, or if there is only one. This gives each that the regression reads, with the trips of each slope that it has.
pub(super) fn round_amounts(regression: &Regression) -> Result<Vec<(Expr, Filter)>, Refusal> {
    if !matches!(regression.errors, StandardErrors::Hc1 | StandardErrors::Cluster) {
        return Ok(Vec::new());
    }
    let figure = Values { all: regression.numbers.iter().collect(), totals: &[] }.products(&regression.numbers)?;
    let mut found = Vec::new();
    for amount in ROUND.into_iter().filter(|&it| regression.numbers.iter().any(|of| !forms(of, it).is_empty())) {
        let has_some = off_least(&amount.expr());
        let cuts = figure.cuts.iter().filter_map(|cut| if let [rows] = &cut[..] { Some(rows) } else { None });
        found.extend(cuts.filter(|rows| conjuncts(rows).contains(&has_some)).map(|rows| (amount.expr(), rows.clone())));
    }
    Ok(found)
}

pub(super) fn check_table(table: &Table) -> Result<(), Refusal> {
    let mut uses = Uses::default();
    uses.add_table(table);
    uses.check("")
}

/// The sums of a study's other questions can stand in for the second form.
pub(super) fn check_together(analyses: &[Analysis]) -> Result<(), Refusal> {
    let mut uses = Uses::default();
    for analysis in analyses {
        match analysis {
            Analysis::Regression(regression) => uses.add(regression),
            Analysis::Table(table) => uses.add_table(table),
            Analysis::Study(_) => {}
        }
    }
    uses.check(", there or in another question of its study,")
}

impl<'a> Uses<'a> {
    fn add(&mut self, regression: &'a Regression) {
        // The rests of logarithms come last.
        self.variables.extend(regression.unshifted().take(regression.shifts.len() - regression.rests.len()));
        let levels = (0..regression.factors()).flat_map(|factor| &regression.factor(factor).levels);
        self.conditions.extend(levels.map(|level| &level.rows).chain([&regression.filter]));
    }

    fn add_table(&mut self, table: &'a Table) {
        if !table.measures.iter().any(Measure::sums_an_amount) {
            return;
        }
        let inner = table.subquery.iter().map(|it| (&it.grouping, &it.filter));
        for (grouping, filter) in inner.chain([(&table.grouping, &table.filter)]) {
            let levels = grouping.keys().iter().flat_map(|key| &key.levels).map(|level| &level.rows);
            self.conditions.extend(levels.chain([filter]));
        }
        let is_a_product = |part: &Expr| matches!(part, Expr::Binary(Op::Multiply, sides) if sides.iter().all(|side| side.as_integer().is_none()));
        for of in table.values(false).into_iter().chain(table.subquery.iter().flat_map(|it| &it.sums)) {
            self.others.push(of);
            self.variables.extend((!of.visit(&mut |part| !is_a_product(part))).then_some(of));
        }
        for measure in &table.measures {
            if let Measure::Products([first, second]) = measure
                && first != second
            {
                self.variables.extend([first, second]);
            }
        }
    }

    fn check(&self, place: &str) -> Result<(), Refusal> {
        let values = || self.variables.iter().chain(&self.others);
        for amount in ROUND {
            let Some(first) = self.variables.iter().flat_map(|of| forms(of, amount)).next() else { continue };
            // A logarithm brings a condition of its own, which only leaves out its NULLs.
            let known = first.known();
            let is_tested = self.conditions.iter().any(|it| tests(it, amount, &known));
            let chooses =
                |part: &Expr| matches!(part, Expr::Case(arms) if arms.iter().any(|it| tests(&it.0, amount, &known)));
            let is_chosen_by = values().any(|of| !of.visit(&mut |part| !chooses(part)));
            if is_tested || is_chosen_by || values().flat_map(|of| forms(of, amount)).any(|form| form != first) {
                let column = amount.column();
                return Err(Refusal::expression(
                    format!(
                        "a reviewed regression or product that has {column} as a number and{place} in a second form or a condition"
                    ),
                    format!("use it once, or in bands alone, as in factor(least({column} // 50, 4))"),
                ));
            }
        }
        Ok(())
    }
}

/// Whether a filter has a condition on an amount alone, other than the one that is `allowed`.
fn tests(rows: &Filter, amount: Attribute, allowed: &Filter) -> bool {
    match rows {
        Filter::All(parts) | Filter::Any(parts) => parts.iter().any(|part| tests(part, amount, allowed)),
        Filter::Among(of, ..) => rows != allowed && forms(of, amount) == [of],
        Filter::Within(..) => false,
    }
}

/// The largest parts of a value that are arithmetic on an amount alone.
fn forms(of: &Expr, amount: Attribute) -> Vec<&Expr> {
    let reads = |wanted| !of.visit(&mut |part| !matches!(part, Expr::Column(own, _) if (*own == amount) == wanted));
    match of {
        _ if !reads(true) => Vec::new(),
        Expr::Case(arms) => arms.iter().flat_map(|(_, arm)| forms(arm, amount)).collect(),
        _ if !reads(false) => vec![of],
        Expr::Binary(_, sides) => sides.iter().flat_map(|side| forms(side, amount)).collect(),
        Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => forms(inner, amount),
        Expr::Column(..) | Expr::Constant(_) | Expr::Total(..) => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use crate::{Plan, Question, Schema, StandardErrors};

    fn refusal(terms: &str, filter: Option<&str>, reviewers: u32) -> Option<String> {
        let schema = Schema::new(vec!["reno".into()], vec!["lyft".into(), "uber".into()]).unwrap();
        let (formula, filter) = (format!("hourly_pay ~ {terms}"), filter.map(String::from));
        let question = Question::Regression { formula, filter, errors: StandardErrors::Classical };
        Plan::to_run(&schema, &question, reviewers).err().map(|refusal| refusal.to_string())
    }

    #[test]
    fn two_forms_of_a_round_amount_are_refused_where_there_are_reviewers() {
        for (terms, filter) in [
            ("surge_pct + I(surge_pct^2)", None),
            ("surge_pct * platform + log(surge_pct)", None),
            ("bonus_cents + I(bonus_cents > 0)", None),
            ("log(bonus_cents) + I(bonus_cents > 500)", None),
            ("surge_pct + I(if(surge_pct > 100, surge_pct, 0))", None),
            ("surge_pct", Some("surge_pct > 100")),
        ] {
            assert!(refusal(terms, filter, 2).is_some_and(|it| it.contains("use it once")), "{terms}");
            assert_eq!(refusal(terms, filter, 0), None);
        }
    }

    #[test]
    fn one_form_may_be_in_several_terms() {
        for terms in [
            "surge_pct * platform + surge_pct:distance_m + bonus_cents",
            "log(surge_pct) * platform",
            "log(bonus_cents)",
            "log(base_pay_cents + tip_cents + bonus_cents)",
            "factor(least(surge_pct // 50, 4))",
            "duration_s + I(duration_s^2)",
        ] {
            assert_eq!(refusal(terms, None, 2), None, "{terms}");
        }
    }
}
