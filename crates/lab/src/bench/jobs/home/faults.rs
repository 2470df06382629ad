//! The parts of the benchmark in which members leave, die or stall.

use std::mem::take;
use std::thread::sleep;
use std::time::Duration;

use ledgerline_sharing::{Prg, Seed};
use serde_json::Value;

use super::Run;
use super::meter::Cost;
use crate::bench::jobs::answer;
use crate::bench::jobs::questions::{Asked, Kind};

impl Run<'_> {
    pub(super) fn repair(&mut self) -> anyhow::Result<()> {
        let repair = self.committee.repair(&self.victims()?, Duration::ZERO)?;
        self.record("repair-until-draw", repair.until_draw, None);
        self.record_transfer("repair", repair.transfer)
    }

    pub(super) fn busy_repair(&mut self) -> anyhow::Result<()> {
        self.set_delay(0);
        let (victims, mut pool) = (self.victims()?, take(&mut self.pool));
        let period = Duration::from_secs(self.options.job_every);
        let (repair, waits) =
            self.traffic().beside_jobs(&mut pool, period, || self.committee.repair(&victims, Duration::ZERO))?;
        self.pool = pool;
        self.record_waits("busy-repair", waits);
        self.record_transfer("busy-repair", repair.transfer)
    }

    /// The members whose loss starts a repair. Spare nodes are ready for their seats.
    pub(super) fn victims(&self) -> anyhow::Result<Vec<Value>> {
        self.committee.add_spares(self.committee.vacancies_for_a_repair(), self.pause)
    }

    /// All that a committee goes through in a day, once each.
    pub(super) fn day(&mut self) -> anyhow::Result<()> {
        self.set_delay(0);
        let (victims, mut pool) = (self.committee.add_spares(2, self.pause)?, take(&mut self.pool));
        let [lull, between_jobs] = [self.options.lull, self.options.job_every].map(Duration::from_secs);
        let mut moves = Vec::new();
        let waits = self.traffic().at_random(&mut pool, between_jobs, || {
            sleep(lull);
            moves.push(("day-repair", self.committee.repair(&victims, lull)?));
            sleep(lull);
            moves.push(("day-handoff", self.committee.replace_all(Duration::ZERO)?));
            sleep(lull);
            Ok(())
        })?;
        self.pool = pool;
        self.record_waits("day", waits);
        moves.into_iter().for_each(|(name, it)| self.record(name, it.transfer, None));
        Ok(())
    }

    /// Runs each job undisturbed, and then kills a member halfway through the same. Each time it is another.
    pub(super) fn losses(&mut self) -> anyhow::Result<()> {
        for (number, asked) in self.questions().into_iter().enumerate() {
            let halfway = Duration::from_secs_f64(self.time(&asked)?.seconds / 2.0);
            self.committee.meter()?.until_quiet(self.pause);
            let cost = self.committee.losing(number % self.hosts.members(), halfway, || self.time(&asked))?;
            self.record(&format!("{}-loss", asked.kind), cost, Some(self.committee.meter()?.until_quiet(self.pause)));
        }
        Ok(())
    }

    pub(super) fn stallers(&mut self) -> anyhow::Result<()> {
        self.committee.stall()?;
        for asked in self.questions() {
            self.committee.meter()?.until_quiet(self.pause);
            self.record(&format!("{}-stallers", asked.kind), self.time(&asked)?, None);
        }
        Ok(())
    }

    /// Those of all runs, at the usual delay.
    pub(super) fn questions(&mut self) -> Vec<Asked> {
        self.set_delay(0);
        let of_turn = |turn| Vec::from_iter(self.options.only.iter().map(|&kind| self.question(kind, turn)));
        (0..self.options.runs.get()).flat_map(of_turn).collect()
    }

    /// Runs a job and checks its answer. Nodes may die meanwhile.
    fn time(&self, asked: &Asked) -> anyhow::Result<Cost> {
        let (meter, arguments) = (self.committee.meter()?, [&asked.arguments[..], &["--timeout=24h".into()]].concat());
        let before = meter.read();
        let (done, _) = answer(&self.committee.network, &arguments)?;
        let cost = meter.read().since(&before);
        self.show_phases(&done)?;
        asked.check_against(&self.pool, &done).and(Ok(cost))
    }

    pub(super) fn handoff(&mut self) -> anyhow::Result<()> {
        let handoff = match self.options.epoch {
            Some(_) => self.committee.next_epoch()?,
            None => self.committee.replace_all(self.pause)?,
        };
        self.record_transfer("handoff", handoff.transfer)
    }

    /// Also checks an answer of the new committee.
    fn record_transfer(&mut self, name: &str, cost: Cost) -> anyhow::Result<()> {
        self.record(name, cost, Some(self.committee.meter()?.until_quiet(self.pause)));
        let asked = Kind::Regression.ask(&self.schema, &mut Prg::new(&Seed::fresh()));
        asked.check_against(&self.pool, &answer(&self.committee.network, &asked.arguments)?.0)
    }
}
