//! Random histories, beside a model of what each committee really stores. The last seat lies: it signs for anything, and leads so that
//! an honest member is left out. Entries are held back, to reach the log after a retirement, a loss, a handoff, a split or a decree.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_sharing::Prg;

use super::*;
use crate::snapshots::{MAJORITY, draft, signed, tip, verify};

const LIAR: u8 = 3;
const THIN: &[u8] = &[0, 1, LIAR];

/// Who has a committee's sharing of a batch or a pack.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Held {
    /// One more lost disk destroys it.
    Thinly,
    ByAll,
}

struct Model {
    log: Log,
    coins: Prg,
    /// By partition, tenure and number.
    stores: BTreeMap<(PartitionId, u64, u64), Held>,
    signed: Vec<Entry>,
    /// What each running job was ready to unpack when it began, in each partition.
    ready: BTreeMap<(JobId, PartitionId), Ranges>,
    seen: BTreeSet<&'static str>,
}

fn kept(it: &Partition) -> Ranges {
    Ranges::from(0..it.extent.batches).without(&it.lost)
}

impl Model {
    fn pick<T>(&mut self, options: impl IntoIterator<Item = T>) -> Option<T> {
        let mut options = Vec::from_iter(options);
        (!options.is_empty()).then(|| options.swap_remove(self.coins.below(options.len() as u64) as usize))
    }

    fn held(&self, it: &Partition, tenure: u64, number: u64) -> Option<Held> {
        self.stores.get(&(it.id, tenure, number)).copied()
    }

    /// The batches for which some committee's honest members all have what the log would hand on.
    fn safe(&self, it: &Partition) -> Ranges {
        let is_safe = |&number: &u64| it.custodies().any(|own| self.held(it, own.tenure, number) == Some(Held::ByAll));
        it.retired.stood_for(&it.retired.stored_for(&kept(it)).iter().filter(is_safe).collect())
    }

    fn step(&mut self, nodes: u32) -> Option<()> {
        let state = self.log.state.clone();
        let it = self.pick(state.partitions())?;
        let (from, to, seats) = (self.pick(it.custodies())?, self.pick(it.custodies())?, self.pick([ALL, THIN])?);
        let all =
            Vec::from_iter(self.stores.range((it.id, from.tenure, 0)..(it.id, from.tenure + 1, 0)).map(|it| it.0.2));
        let (any, a_pack) =
            (self.pick(all.clone()), self.pick(all.into_iter().filter(|&it| Derived::is_pack(it)).rev().take(2)));
        let entry = match self.coins.below(200) {
            ..16 => {
                let driver = self.coins.below(50) as u32;
                return self.post(Entry::Batch(self.log.date(FIRST, ALL, self.log.batch(driver..driver + 1))));
            }
            16..36 => self.packing(it, seats)?,
            36..56 => self.confirming(it, a_pack?)?,
            56..76 => self.carrying(it, [from.tenure, to.tenure], a_pack?, seats)?,
            76..86 => self.owning_up(it, from, LIAR, a_pack?),
            86..146 => {
                return self
                    .pick(0..self.signed.len())
                    .map(|at| self.signed.swap_remove(at))
                    .and_then(|it| self.post(it));
            }
            146..156 => return self.carry_all(it.id),
            156..176 => self
                .pick([Stride::Seat, Stride::Release(from.tenure)])
                .and_then(|stride| self.handing_over(it, stride))?,
            176..180 => return ask(&mut self.log, None, true).ok().map(drop),
            180..187 => return cancel(&mut self.log, 0, state.jobs().open().first()?.id).ok(),
            187..193 => return self.pick([1, 1, 1, PATIENCE_MS]).map(|ms| self.log.wait(ms)),
            193..195 => return self.draw(nodes),
            195..197 => return self.lose_every_copy(it, any?),
            197 => return self.give_up(it.id),
            198 if self.coins.below(4) == 0 => self.log.indexing(Some(0)),
            199 if state.era() == Era(0) && state.partitions().flat_map(Partition::custodies).count() == 1 => {
                return self.decree();
            }
            _ => return None,
        };
        self.signed.push(entry);
        Some(())
    }

    fn packing(&self, it: &Partition, seats: &[u8]) -> Option<Entry> {
        self.log.state.derived_due(it).into_iter().find_map(|pack| {
            let next = || Some(it.ungrouped().iter().take(2).collect()).filter(|it: &Ranges| it.count() == 2);
            let sources = it.row_groups().get(pack.index).cloned().or_else(next)?;
            let has_them = sources.iter().all(|batch| self.held(it, it.tenure, batch).is_some());
            has_them.then(|| self.log.derivation(it.id, pack, sources, seats))
        })
    }

    /// Honest members wait for each other to be topped up, here and in a handoff.
    fn confirming(&self, it: &Partition, pack: u64) -> Option<Entry> {
        let group = Derived::numbered(pack)?.index;
        (self.held(it, it.tenure, pack) == Some(Held::ByAll)).then(|| self.log.confirmation(it.id, group, ALL))
    }

    fn handing_over(&self, it: &Partition, stride: Stride) -> Option<Entry> {
        let (signers, batches) = it.demands(self.log.state.rules(), stride, self.log.state.roster())?;
        let has = |number| self.held(it, signers.tenure, number) == Some(Held::ByAll);
        it.retired
            .stored_for(&batches.without(&it.lost))
            .iter()
            .all(has)
            .then(|| self.log.handover_in(it.id, signers.tenure, stride, ALL))
    }

    /// They pass a fellow over only for what can be made again.
    fn carrying(&self, it: &Partition, [from, tenure]: [u64; 2], number: u64, seats: &[u8]) -> Option<Entry> {
        let batches = Ranges::from_iter([number]);
        self.held(it, from, number).filter(|_| seats == ALL || it.can_remake(&batches))?;
        let Entry::Resharing(signed) = self.log.resharing_of(it.id, [from, tenure], batches, seats) else {
            return None;
        };
        let resharing = Resharing { passed_over: [2].into_iter().collect(), ..signed.statement };
        Some(Entry::Resharing(self.log.signed(it.id, tenure, seats, resharing)))
    }

    /// A member's word that it lacks something.
    fn owning_up(&self, it: &Partition, own: &Custody, seat: u8, number: u64) -> Entry {
        let (mut missing, tenure) = (it.retired.stood_for(&Ranges::from_iter([number])), own.tenure);
        if Derived::are(&missing) {
            return self.log.disclaimer(it.id, tenure, seat.into(), missing);
        }
        missing.add(own.missing(seat.into()).unwrap());
        let claim =
            Holding { partition: it.id, tenure, as_of: self.log.state.position(), batches: it.extent.batches, missing };
        let member =
            (0..).map(|index| key("node", index)).find(|key| own.committee.seat_of(&key.public()) == Some(seat.into()));
        Entry::Holding(Signed::new(&self.log.network, &member.unwrap(), claim))
    }

    /// Whatever the log takes, no batch that was safe may cease to be.
    fn post(&mut self, entry: Entry) -> Option<()> {
        let before = Vec::from_iter(self.log.state.partitions().map(|it| (self.safe(it), it.retired.clone())));
        self.log.filed.clear();
        self.log.apply(&entry).ok()?;
        let held = |signers: &Seats| if signers.count() == ALL.len() { Held::ByAll } else { Held::Thinly };
        match self.log.filed.last().map(|filed| &filed.record.event) {
            Some(Event::Saved { batch, signers }) => {
                _ = self.stores.insert((batch.partition, batch.tenure, batch.number), held(signers))
            }
            Some(Event::Reshared { resharing: it, signers, taken }) => {
                self.stores.extend(taken.iter().map(|number| ((it.partition, it.tenure, number), held(signers))));
            }
            _ => {}
        }
        for (it, (safe, retired)) in self.log.state.partitions().zip(before) {
            assert_eq!(safe.without(&self.safe(it)), Ranges::default(), "after {entry:?}");
            let when = if it.custodies().count() > 1 { "a retirement in a handoff" } else { "a retirement" };
            self.seen.extend((it.retired.batches().count() > retired.batches().count()).then_some(when));
            self.seen.extend(retired.batches().meets(&it.lost).then_some("a lost pack"));
        }
        Some(())
    }

    /// Tops every committee up, as far as any has a copy.
    fn carry_all(&mut self, id: PartitionId) -> Option<()> {
        let it = &self.log.state.partition(id).ok()?.clone();
        for to in it.custodies().filter(|to| it.receives(to.tenure)) {
            let mut wanted = it.derived_within_reach(self.log.state.roster());
            (0..ALL.len()).for_each(|seat| wanted.add(&it.retired.stored_for(&to.lacked(seat).unwrap())));
            for number in wanted.iter() {
                let entry = it.custodies().find_map(|from| self.carrying(it, [from.tenure, to.tenure], number, ALL));
                entry.and_then(|entry| self.post(entry));
            }
        }
        Some(())
    }

    /// At a split, each member copies what stands for the saved batches.
    fn draw(&mut self, nodes: u32) -> Option<()> {
        let before = self.log.state.clone();
        self.log.wait(EPOCH_MS);
        (0..nodes).for_each(|node| _ = self.log.apply(&self.log.join(node, self.log.state.position().0)));
        _ = self.log.chime();
        self.log.registration_of(0..nodes, &[]);
        for half in self
            .log
            .state
            .partitions()
            .filter(|it| before.partition(it.id).ok().is_none_or(|was| was.tenure != it.tenure))
        {
            let whole = before.partition(half.forebear?.partition).ok()?;
            for number in half.retired.stored_for(&kept(half)).iter() {
                let copy = self.held(whole, whole.tenure, number);
                self.stores.extend(copy.map(|held| ((half.id, half.tenure, number), held)));
            }
            assert_eq!(self.safe(half), self.safe(whole));
            self.seen.extend((!half.retired.packs().is_empty()).then_some("a split of packs"));
        }
        Some(())
    }

    fn decree(&mut self) -> Option<()> {
        let last = Snapshot { tip: tip(self.log.now.time_ms), state: self.log.state.clone() };
        let decree = Decree { term: last.state.council().issued() + 1, ..draft(&last) };
        let decreed = CertifiedSnapshot::decreed(last.encode(), signed(&self.log, decree, &MAJORITY, ALL));
        self.log.state = verify(&self.log, &decreed, &last).unwrap().state;
        self.log.network = self.log.network.in_era(self.log.state.era());
        self.seen.insert("a decree").then_some(())
    }

    /// More faults than the promise covers. The signatures that are held back have run out by then.
    fn lose_every_copy(&mut self, it: &Partition, number: u64) -> Option<()> {
        (!it.retired.batches().contains(number) && !it.lost.contains(number))
            .then(|| self.log.wait(Handover::LIFE_MS + 1))?;
        for own in it.custodies() {
            self.stores.remove(&(it.id, own.tenure, number));
            ALL.iter().for_each(|&seat| _ = self.log.apply(&self.owning_up(it, own, seat, number)));
        }
        Some(())
    }

    fn give_up(&mut self, partition: PartitionId) -> Option<()> {
        let (it, outage) = (self.log.state.partition(partition).ok()?, Outage::in_state(&self.log.state, 2));
        let batches = self.log.state.lost_throughout(it, outage);
        let packs = it.derived_within_reach(self.log.state.roster());
        assert!(!batches.iter().filter_map(|batch| it.pack_of(batch)).any(|pack| packs.contains(pack)));
        let sign = |resolved: Resolved<_>, group| resolved.signed_by(&self.log.network, &key("group", group));
        self.post((0..3).fold(Resolved::new(Target::Lost { partition, outage, batches }), sign).into())
    }

    fn check(&mut self) {
        let state = &self.log.state;
        assert!(borsh::from_slice::<State>(&borsh::to_vec(state).unwrap()).unwrap() == *state);
        for it in state.partitions() {
            let rows_of = |number| Vec::from_iter(it.retired.stood_for(&Ranges::from_iter([number])).iter());
            let mut covered = Vec::from_iter(it.retired.stored_for(&kept(it)).iter().flat_map(rows_of));
            covered.sort_unstable();
            assert!(covered.into_iter().eq(kept(it).iter()), "a batch would be read twice, or not at all");
            for (job, ..) in state.jobs().under_way() {
                let ready = self.ready.entry((job.id, it.id)).or_insert_with(|| it.packed_for(job.began_ms));
                assert!(it.packed_for(job.began_ms).without(ready).is_empty(), "a job was not ready for a pack");
                self.seen.extend((ready != it.retired.batches()).then_some("a wait for a job"));
            }
        }
    }

    /// The faults end, though some job is always running. Every handoff must then end, and every row group be retired.
    fn heal(&mut self) {
        for _ in 0..200 {
            for id in Vec::from_iter(self.log.state.partitions().map(|it| it.id)) {
                self.log.wait(PATIENCE_MS);
                self.give_up(id);
                self.carry_all(id);
                let it = &self.log.state.partition(id).unwrap().clone();
                let strides = it.outgoing().map(|old| Stride::Release(old.tenure)).chain([Stride::Seat]);
                let confirmed = self
                    .log
                    .state
                    .confirmations_due(it)
                    .into_iter()
                    .filter_map(|pack| self.confirming(it, pack.number()));
                let entries = confirmed
                    .chain(self.packing(it, ALL))
                    .chain(strides.filter_map(|stride| self.handing_over(it, stride)));
                Vec::from_iter(entries).into_iter().for_each(|entry| _ = self.post(entry));
            }
            let earlier = Vec::from_iter(self.log.state.jobs().open().iter().map(|job| job.id));
            self.log.wait(1);
            _ = ask(&mut self.log, None, true);
            earlier.into_iter().for_each(|job| _ = cancel(&mut self.log, 0, job));
            self.check();
            let is_done =
                |it: &Partition| it.custodies().count() == 1 && kept(it).without(it.retired.batches()).count() < 2;
            if self.log.state.partitions().all(|it| is_done(it) && self.safe(it) == kept(it)) {
                return;
            }
        }
        panic!("a handoff never ends, or old rows are never retired");
    }
}

#[test]
fn no_entry_puts_a_trip_at_risk_every_job_is_ready_for_what_is_retired_and_packing_ends() {
    let all = [
        "a decree",
        "a lost pack",
        "a retirement",
        "a retirement in a handoff",
        "a split of packs",
        "a wait for a job",
    ];
    let (mut seen, least) = (BTreeSet::new(), std::env::var("WALKS").map_or(8, |walks| walks.parse().unwrap()));
    for seed in 0..3 * least {
        if seed >= least && seen == all.into() {
            break;
        }
        let (mut log, coins) = (Log::founded(4, 0), Prg::new(&Digest::of("packs", &seed).into()));
        log.apply(&log.indexing(Some(0))).unwrap();
        let (stores, signed, ready) = Default::default();
        let mut model = Model { log, coins, stores, signed, ready, seen };
        for step in 0..2000 {
            model.step(if step < 600 { 4 } else { 9 });
            model.check();
        }
        model.heal();
        seen = model.seen;
    }
    assert_eq!(seen, all.into());
}
