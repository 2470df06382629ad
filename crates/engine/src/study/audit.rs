//! The first round of a reviewed study. Partitions take the power sums of each combination of its grid's keys, and the home goes
//! through the whole audit on those. No question is summed before that is over.
//!
//! Each amount needs a pass of such sums. If one round has no room for all passes, the home keeps the first ones unopened until it has the last.

use std::ops::Range;

use ledgerline_committee::gadget::power_sums_needed;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Attribute, Filter, Key, Outputs, Scale, Service, StudyAudit, StudyOutputs};
use ledgerline_sharing::Shares;

use crate::circuit::{Circuit, Subject};
use crate::enough::Atoms;
use crate::holdout::BothSides;
use crate::limits::{MAX_GATES, MAX_SUMS};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::tally::{Tallies, Tally};
use crate::wire::Wire;
use crate::{Conclusion, Progress, Terms};

const PAIR: [Attribute; 2] = [Attribute::Platform, Attribute::Service];

pub(crate) struct AuditRound {
    /// Where the home finds each combination's power sums in each pass, among those of all rounds.
    places: Vec<Range<usize>>,
    /// How many sums the earlier rounds have left.
    pub kept: usize,
    /// What leads to the next round, if there is one.
    pub next: Option<Progress>,
}

impl AuditRound {
    pub fn new(trips: Subject, audit: &StudyAudit, terms: Terms, round: u32) -> Option<(Pass, Self)> {
        let mut tallies = Tallies::new(Circuit::new(trips.clone()), power_sums_needed(terms.min_drivers));
        let [_, grid] = audit.grid.groupings();
        let (keys, circuit) = (grid.keys(), &mut tallies.circuit);
        let city = keys.iter().position(|key| key.cities().is_some());
        let of_pair = PAIR.map(|part| keys.iter().position(|key| is_of(key, part)));
        let others = Vec::from_iter((0..keys.len()).filter(|&at| city != Some(at) && !of_pair.contains(&Some(at))));
        let (passes, powers) = (audit.passes().count(), tallies.powers);
        let of_a_pass = grid.cells() * powers;
        let gates = 2 * others.iter().map(|&at| keys[at].levels.len()).product::<usize>();
        let at_once = (MAX_SUMS / of_a_pass).min(MAX_GATES / 2 / gates).max(1);
        let passes_of = |round: usize| round * at_once..passes.min((round + 1) * at_once);
        let own = Some(passes_of(round as usize)).filter(|own| !own.is_empty())?;
        let tally = BothSides {
            cities: city.and_then(|at| keys[at].cities()).unwrap_or_default(),
            lanes: lanes(circuit, audit, own.clone(), others.iter().map(|&at| &keys[at])),
            classes: classes(circuit, of_pair.map(|at| Some(&keys[at?]))),
        };
        let cells = tally.cells();
        tallies.push(Tally::BothSides(tally), cells, powers);
        let place = |at: usize| {
            let (pass, levels) = (at / grid.cells(), grid.coordinates(at % grid.cells()));
            let beside = passes_of(pass / at_once);
            let first = city.map_or(0, |at| levels[at]) * beside.len() + pass - beside.start;
            let order = others.iter().chain(of_pair.iter().flatten());
            let entry = order.fold(first, |entry, &at| entry * keys[at].levels.len() + levels[at]);
            let start = beside.start * of_a_pass + entry * powers;
            start..start + powers
        };
        let home = Self {
            places: (0..passes * grid.cells()).map(place).collect(),
            kept: own.start * of_a_pass,
            next: (own.end < passes).then(|| Progress { round: round + 1, ..Progress::default() }),
        };
        Some((Pass::new(Preparation::new(trips, None).into(), tallies), home))
    }

    /// The last round opens whether each thing that the audit asks about has enough drivers.
    pub async fn conclude(
        &self,
        cx: &mut Context,
        audit: &StudyAudit,
        total: &Shares,
        kept: &Shares,
    ) -> Result<Conclusion, Halt> {
        let all = Shares::from_iter(kept.iter().chain(total.iter()).copied());
        if let Some(progress) = self.next.clone() {
            return Ok(Conclusion::Next { progress, kept: all });
        }
        let (mut auditor, mut fat) = (audit.auditor(), Vec::new());
        while let Some(due) = auditor.due() {
            let enough = Atoms::of(&due, &self.places).open(cx, &all).await?;
            auditor.take(&enough);
            fat.extend(enough);
        }
        Ok(Conclusion::Done(Outputs::Study(StudyOutputs { fat: Some(fat), questions: Vec::new() })))
    }
}

fn is_of(key: &Key, part: Attribute) -> bool {
    matches!(key.levels[0].rows, Filter::Within(Scale::Attribute(own), _) if own == part)
}

/// For each of some passes and each combination of some keys, the trips that count and are held out, and those that count and are not.
fn lanes<'a>(
    circuit: &mut Circuit,
    audit: &StudyAudit,
    passes: Range<usize>,
    keys: impl Iterator<Item = &'a Key>,
) -> Vec<[Wire; 2]> {
    let (counted, weight) = (circuit.filter(&audit.counted), circuit.number(&audit.weight).value);
    let (all, is_held_out) = (circuit.times(&counted, &weight), circuit.filter(&Filter::held_out()));
    let held_out = circuit.times(&all, &is_held_out);
    let sides = [held_out.clone(), all - &held_out];
    let one_hots = Vec::from_iter(keys.map(|key| circuit.levels(key)));
    let (combinations, mut lanes) = (circuit.joint(one_hots), Vec::new());
    for amounts in audit.passes().take(passes.end).skip(passes.start) {
        let amounts = amounts.map(|amount| circuit.number(amount).value);
        let sides = [0, 1].map(|at| circuit.times(&sides[at], &amounts[at]));
        lanes.extend(combinations.iter().map(|lane| sides.each_ref().map(|side| circuit.times(side, lane))));
    }
    lanes
}

/// For each level of the platform and each of the service, their pairs. What is no key has one level.
fn classes(circuit: &mut Circuit, keys: [Option<&Key>; 2]) -> Vec<Vec<Wire>> {
    let counts = [circuit.subject.format.schema().platforms().len(), Service::ALL.len()];
    let one_hots = [0, 1].map(|part| {
        let only = |at| Filter::Within(Scale::Attribute(PAIR[part]), ledgerline_query::Ranges::between(at, at + 1));
        Vec::from_iter((0..counts[part] as u64).map(|at| circuit.filter(&only(at))))
    });
    let pairs = circuit.joint(one_hots);
    let [platforms, services] = [0, 1].map(|part| {
        let values = |rows: &Filter| {
            let is_outside = |at: usize| matches!(rows, Filter::Within(_, set) if !set.contains(at as u64));
            Vec::from_iter((0..counts[part]).filter(|&at| !is_outside(at)))
        };
        keys[part]
            .map_or(vec![values(&Filter::EVERYTHING)], |key| key.levels.iter().map(|it| values(&it.rows)).collect())
    });
    let class = |platforms: &[usize], services: &[usize]| {
        let places =
            platforms.iter().flat_map(|platform| services.iter().map(move |service| platform * counts[1] + service));
        places.map(|at| pairs[at].clone()).collect()
    };
    platforms.iter().flat_map(|platforms| services.iter().map(|services| class(platforms, services))).collect()
}
