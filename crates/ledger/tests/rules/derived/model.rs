//! Random histories, beside a model of what each committee's derived batches really hold. Entries are often held back, so that
//! they reach the log after a loss, a handoff or a split.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_sharing::Prg;

use super::*;

/// The rows in a sharing: those of some drivers in some saved batches.
type Rows = (Span, Ranges);

struct Model {
    log: Log,
    coins: Prg,
    /// By partition, tenure and number.
    sharings: BTreeMap<(PartitionId, u64, u64), Rows>,
    /// Signed entries, each with the rows that it speaks of.
    signed: Vec<(Entry, Option<Rows>)>,
    seen: BTreeSet<&'static str>,
}

impl Model {
    fn pick<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let mut options = Vec::from_iter(options);
        (!options.is_empty()).then(|| options.swap_remove(self.coins.below(options.len() as u64) as usize))
    }

    fn step(&mut self, nodes: u32) -> Option<()> {
        let state = self.log.state.clone();
        let it = self.pick(state.partitions())?;
        let (id, [from, to]) = (it.id, [self.pick(it.custodies())?, self.pick(it.custodies())?]);
        let seats = self.pick([ALL, ALL, &ALL[1..], &ALL[..3]])?;
        let set = self.pick([Products, Logarithms])?;
        let held = self.pick(from.derived.held_by(|_| true).iter());
        match self.coins.below(100) {
            ..12 => {
                let driver = self.coins.below(50) as u32;
                _ = self.log.apply(&Entry::Batch(self.log.date(FIRST, ALL, self.log.batch(driver..driver + 1))));
            }
            12..15 => _ = self.log.demand(set),
            15..30 => {
                let group = self.pick(0..=it.row_groups().end())?;
                let next = it.ungrouped().iter().take(1 + self.coins.below(3) as usize).collect();
                let sources = it.row_groups().get(group).cloned().unwrap_or(next);
                let entry = self.log.derivation(id, Derived::columns(set, group), sources.clone(), seats);
                self.signed.push((entry, Some((it.range, sources))));
            }
            30..42 => {
                let entry = self.log.resharing_of(id, [from.tenure, to.tenure], Ranges::from_iter([held?]), seats);
                self.signed.push((entry, self.sharings.get(&(id, from.tenure, held?)).cloned()));
            }
            42..46 => {
                let seat = self.pick(0..4)?;
                self.signed.push((self.log.disclaimer(id, from.tenure, seat, Ranges::from_iter([held?])), None));
            }
            46..80 => self.post()?,
            80..85 => {
                _ = self.log.apply(&self.log.resharing_of(id, [from.tenure, to.tenure], to.unshared().clone(), ALL))
            }
            85..95 => {
                let stride = self.pick([Stride::Seat, Stride::Release(from.tenure)])?;
                let signers = it.demands(state.rules(), stride, state.roster())?.0.tenure;
                self.seen
                    .extend(it.awaits_derived(state.rules(), stride, state.roster(), self.log.now).then_some("a wait"));
                _ = self.log.apply(&self.log.handover_in(id, signers, stride, ALL));
            }
            95..98 => self.log.wait(self.coins.below(PATIENCE_MS)),
            98 if state.partitions().all(|it| it.custodies().count() == 1) => {
                self.seen.extend((self.log.epoch(0..nodes) > state.partitions().len()).then_some("a split"));
            }
            99 if self.log.first().custodies().count() == 1 => self.lose_a_batch()?,
            _ => {}
        }
        Some(())
    }

    fn lose_a_batch(&mut self) -> Option<()> {
        let kept = Ranges::from(0..self.log.first().extent.batches).without(&self.log.first().lost);
        let batch = self.pick(kept.iter())?;
        lose(&mut self.log, ALL, Ranges::from_iter([batch]));
        let target = lost(&self.log, 2, batch..batch + 1);
        exclude(&mut self.log, target, 3).unwrap();
        self.seen.insert("a loss");
        Some(())
    }

    /// Takes a signed entry to the log. Whatever it says, all that protects the saved batches must stay as it was.
    fn post(&mut self) -> Option<()> {
        let at = self.pick(0..self.signed.len())?;
        let (entry, rows) = self.signed.swap_remove(at);
        let safeguards = |state: &State| {
            let of = |it: &Custody| (it.reshared, it.unshared().clone(), [0, 1, 2, 3].map(|seat| it.lacked(seat)));
            Vec::from_iter(state.partitions().flat_map(Partition::custodies).map(of))
        };
        let before = safeguards(&self.log.state);
        self.log.apply(&entry).ok()?;
        assert_eq!(safeguards(&self.log.state), before);
        let (resharing, kind) = match entry {
            Entry::Derivation(attested) => (attested.statement.resharing(), "a derivation"),
            Entry::Resharing(attested) => (attested.statement, "a re-sharing"),
            _ => return None,
        };
        let number = resharing.batches()?.iter().next()?;
        self.sharings.insert((resharing.partition, resharing.tenure, number), rows.expect("nobody had it to send"));
        self.seen.insert(kind);
        Some(())
    }

    fn check(&self) {
        let Log { state, now, .. } = &self.log;
        assert!(borsh::from_slice::<State>(&borsh::to_vec(state).unwrap()).unwrap() == *state);
        for it in state.partitions() {
            let parts =
                Vec::from_iter(it.row_groups().iter().map(|it| it.1.clone()).chain([it.ungrouped(), it.lost.clone()]));
            let mut covered = Vec::from_iter(parts.iter().flat_map(Ranges::iter));
            covered.sort_unstable();
            assert!(covered.into_iter().eq(0..it.extent.batches), "a batch is in two places, or in none");

            for custody in it.custodies() {
                for number in custody.derived.held_by(|_| true).iter() {
                    let group = it.row_groups()[Derived::numbered(number).unwrap().index].clone();
                    assert_eq!(self.sharings.get(&(it.id, custody.tenure, number)), Some(&(it.range, group)));
                }
                let later = Moment { time_ms: now.time_ms + PATIENCE_MS, ..*now };
                let soonest = if it.derived_within_reach(state.roster()).is_empty() { *now } else { later };
                for stride in [Stride::Seat, Stride::Release(custody.tenure)] {
                    assert!(!it.awaits_derived(state.rules(), stride, state.roster(), soonest));
                }
            }
        }
    }
}

#[test]
fn a_derived_batch_always_has_exactly_its_row_groups_rows_of_its_partitions_drivers_and_holds_nothing_up() {
    let mut seen = BTreeSet::new();
    for seed in 0..std::env::var("WALKS").map_or(6, |walks| walks.parse().unwrap()) {
        let (log, coins) = (Log::founded(4, 0), Prg::new(&Digest::of("derived", &seed).into()));
        let mut model = Model { log, coins, sharings: BTreeMap::new(), signed: Vec::new(), seen };
        for step in 0..2500 {
            model.step(if step < 300 { 4 } else { 9 });
            model.check();
        }
        seen = model.seen;
    }
    assert_eq!(seen, ["a derivation", "a loss", "a re-sharing", "a split", "a wait"].into());
}
