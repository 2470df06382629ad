//! One simulated task with liars and bad weather, all drawn from a seed, and judged against the core's promises.

mod audit;
mod workload;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use ledgerline_committee::{Fallback, Moment, Offence, Place, WORTH_KINGS};
use ledgerline_sharing::{Digest, Fp, Prg, Seed, Shares};

use self::audit::Audit;
pub use self::workload::{Outcome, Workload};
use crate::liar::{Attack, Liar, Lie, LyingTap};
use crate::sim::{Cast, Script, Sim, TIMEOUT, Weather};

/// How long after the network heals every honest member must have its result.
const DEADLINE: Duration = Duration::from_secs(3600);

/// Everything that makes one run.
#[derive(Clone, Debug)]
pub struct Trial {
    /// Decides the keys, the inputs, the coins and the schedule.
    pub seed: u64,
    /// The size of the committee, and of the senders' if there is one.
    pub n: usize,
    /// Whether the senders are the committee's own nodes.
    pub repairing: bool,
    /// What is computed.
    pub workload: Workload,
    /// Each lying place, its attack, and of how many chances it takes one.
    pub liars: BTreeMap<Place, (Attack, u64)>,
    /// Places that never start.
    pub gone: Vec<Place>,
    /// Honest places that crash, and when they do and come back.
    pub outages: Vec<(Place, Duration, Duration)>,
    /// The network.
    pub weather: Weather,
}

/// A broken promise.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// An honest member finished with a wrong value or a wrong share.
    #[error("attempt {0:?} gave a wrong result")]
    WrongResult(Digest),
    /// A verdict does not check, or names an honest node.
    #[error("place {0} was named wrongly")]
    WronglyNamed(Place),
    /// A lie reached a check and its teller was not named.
    #[error("place {0} got away with {1:?}")]
    Unnamed(Place, Lie),
    /// An honest member opened something under a view that was not endorsed, or endorsed products that were not proved.
    #[error("place {0} went on too soon at {1:?}")]
    Hasty(Place, Moment),
    /// An honest coordinator did nothing about a parcel that an honest member lacked.
    #[error("the complaint of place {0} about step {2} of attempt {1:?} was not heard")]
    Unheard(Place, Digest, usize),
    /// An honest member never got a result.
    #[error("the work did not finish after the network healed")]
    Unfinished,
}

/// What a trial that kept the promises saw.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Who was named, and for what.
    pub named: BTreeSet<(Place, Offence)>,
    /// How many lies were told.
    pub lies: usize,
    /// How many of those reached a check.
    pub lies_checked: usize,
    /// How many attempts were planned.
    pub attempts: usize,
    /// When the last honest member finished.
    pub finished_at: Duration,
    /// Equal for two runs only if the same messages went at the same times.
    pub trace: Digest,
}

/// A trial under way.
pub struct Running {
    /// The simulation, to be run as the caller likes.
    pub sim: Sim<Script<(Workload, Shares), Outcome>>,
    /// The committee's honest members that are not gone.
    pub honest: Vec<Place>,
    answer: (Vec<Fp>, Vec<Fp>),
    liars: BTreeMap<Place, Arc<Liar>>,
    audit: Audit,
}

impl Trial {
    /// The trials of this seed and all above it multiply through kings.
    pub const KINGS: u64 = 1_000_000_000;
    /// From this seed on they transfer through kings instead.
    pub const KING_TRANSFERS: u64 = 2 * Self::KINGS;
    /// From this seed on they do any work through kings, and all the liars desert or scribble.
    pub const DESERTERS: u64 = 3 * Self::KINGS;
    /// From this seed on their first attempts are crew-only, and there are liars of every kind.
    pub const CREW_ONLY: u64 = 4 * Self::KINGS;

    /// Honest members on a calm network.
    pub fn calm(seed: u64, n: usize, workload: Workload) -> Self {
        let (liars, gone, outages) = Default::default();
        Self { seed, n, repairing: false, workload, liars, gone, outages, weather: Weather::calm() }
    }

    /// A random workload, with t liars in each committee, in random weather.
    pub fn random(seed: u64, n: usize) -> Self {
        let (mut coins, t) = (Prg::new(&Digest::of("trial", &(seed, n)).into()), n / 3);
        let size = coins.below(40) as usize;
        let workload = match coins.below(16) {
            0..=3 if seed >= Self::CREW_ONLY => Workload::CrewOnly { rows: WORTH_KINGS + size },
            _ if seed >= Self::CREW_ONLY => Workload::CrewOnly { rows: size },
            0..=6 if seed >= Self::DESERTERS => Workload::Kings { rows: size },
            7..=11 if seed >= Self::DESERTERS => Workload::KingRescue { rows: size },
            _ if seed >= Self::KING_TRANSFERS => Workload::KingTransfer { len: size },
            _ if seed >= Self::KINGS => Workload::Kings { rows: size },
            0 => Workload::Products { rows: 6000 + size },
            1..=6 => Workload::Products { rows: size },
            7..=8 => Workload::Comparison,
            9..=12 => Workload::Transfer { len: size * size * 2 },
            _ => Workload::Rescue { rows: size },
        };
        let mut trial = Self::calm(seed, n, workload);
        let places = if trial.has_senders() { 2 * n } else { n };
        trial.repairing = trial.has_senders() && coins.below(4) == 0;
        trial.weather = Weather::random(places, &mut coins);

        let receivers = shuffled(0..n, &mut coins);
        let senders = if trial.repairing {
            receivers.iter().map(|seat| n + seat).collect()
        } else {
            shuffled(n..places, &mut coins)
        };
        let attack = |coins: &mut Prg| {
            let of_kings = [Attack::Deserter, Attack::Deserter, Attack::Scribbler];
            let attacks = Attack::value_variants()
                .iter()
                .copied()
                .filter(|attack| seed >= Self::CREW_ONLY || !of_kings.contains(attack));
            let attacks = if (Self::DESERTERS..Self::CREW_ONLY).contains(&seed) {
                of_kings.into()
            } else {
                Vec::from_iter(attacks)
            };
            (attacks[coins.below(attacks.len() as u64) as usize], [1, 2, 5][coins.below(3) as usize])
        };
        let (common, alike) = (attack(&mut coins), coins.below(2) == 0);
        trial
            .liars
            .extend(receivers[..t].iter().map(|&place| (place, if alike { common } else { attack(&mut coins) })));
        for &place in senders.iter().take(t) {
            let is_plain = coins.below(2) == 0 && seed < Self::DESERTERS;
            trial.liars.insert(place, if is_plain { (Attack::WrongTransfer, 1) } else { attack(&mut coins) });
        }
        if let Workload::Rescue { .. } = workload {
            trial.gone = senders[t..][..coins.below(t as u64 + 1) as usize].to_vec();
        }
        if coins.below(2) == 0 {
            trial.weather.rushing = trial.liars.keys().copied().collect();
        }
        for _ in 0..coins.below(4) * coins.below(n as u64) {
            let (place, times) =
                (coins.below(places as u64) as usize, [(); 2].map(|()| trial.weather.stormy_moment(&mut coins)));
            if !trial.gone.contains(&place) && !trial.liars.contains_key(&place) {
                trial.outages.push((place, times[0].min(times[1]), times[0].max(times[1])));
            }
        }
        trial
    }

    /// Runs until every honest member has a result, and a while longer, and judges what happened.
    pub fn run(&self) -> Result<Summary, Violation> {
        let mut running = self.start();
        let finished = running.sim.finish(&running.honest.clone(), self.weather.heals_at + DEADLINE);
        let finished_at = running.sim.now();
        running.sim.run_for(TIMEOUT * 2);
        let summary = running.judge()?;
        if finished { Ok(Summary { finished_at, ..summary }) } else { Err(Violation::Unfinished) }
    }

    /// Sets the trial up.
    pub fn start(&self) -> Running {
        let seed = Seed::from(Digest::of("run of a trial", &(self.seed, self.n)));
        let mut coins = Prg::new(&seed);
        let cast = match (self.has_senders(), self.repairing) {
            (false, _) => Cast::new(self.n, &seed),
            (true, false) => Cast::with_senders(self.n, self.n, &seed),
            (true, true) => Cast::repairing(self.n, &seed),
        };
        let (workload, input) = (self.workload, self.workload.input(&mut coins));
        let shares = cast.share(&input, &mut coins);
        let mut sim = Sim::new(cast.clone(), &seed, move |place| Script {
            rescuing: matches!(workload, Workload::Rescue { .. } | Workload::KingRescue { .. }),
            thrifty: matches!(workload, Workload::KingRescue { .. }),
            fallback: matches!(workload, Workload::CrewOnly { .. }).then(Fallback::default),
            ..Script::new((workload, shares[place].clone()), |(workload, input), cx| Box::pin(workload.run(cx, input)))
        });
        sim.weather = self.weather.clone();
        self.gone.iter().for_each(|&place| sim.keep_away(place));
        for &(place, down, up) in &self.outages {
            sim.crash_at(down, place);
            sim.start_at(up, place);
        }

        let (audit, accomplices) = (Audit::attach(&mut sim), Vec::from_iter(self.liars.keys().copied()));
        let mut liars = BTreeMap::new();
        for (&place, &(attack, one_in)) in &self.liars {
            let liar = Liar::new(attack, one_in, coins.seed());
            sim.set_conduct(place, liar.clone());
            sim.set_tap(
                place,
                LyingTap::new(liar.clone(), cast.task.clone(), place, cast.keys[place].clone(), accomplices.clone()),
            );
            liars.insert(place, liar);
        }
        let honest =
            cast.members().into_iter().filter(|place| !liars.contains_key(place) && !self.gone.contains(place));
        Running { sim, honest: honest.collect(), answer: workload.answer(&input), liars, audit }
    }

    fn has_senders(&self) -> bool {
        !matches!(
            self.workload,
            Workload::Products { .. } | Workload::Kings { .. } | Workload::CrewOnly { .. } | Workload::Comparison
        )
    }
}

impl Running {
    /// Checks all that must hold at any moment, whether or not the work is finished.
    pub fn judge(&self) -> Result<Summary, Violation> {
        self.check_results()?;
        self.audit.check_conduct(self)?;
        let (record, task) = (&self.sim.record, &self.sim.cast.task);
        let mut named = BTreeSet::new();
        for (_, verdict) in record.verdicts.iter().filter(|(by, _)| !self.liars.contains_key(by)) {
            if named.iter().all(|&(culprit, _)| culprit != verdict.culprit) {
                let guilty = verdict.check().filter(|_| self.liars.contains_key(&verdict.culprit));
                named.insert((verdict.culprit, guilty.ok_or(Violation::WronglyNamed(verdict.culprit))?.1));
            }
        }

        let lies: Vec<_> =
            self.liars.iter().flat_map(|(&place, liar)| liar.told().into_iter().map(move |lie| (place, lie))).collect();
        let checked: Vec<_> =
            lies.iter().filter(|(place, lie)| self.audit.reached_a_check(self, *place, lie, &lies)).collect();
        let is_named = |place| named.iter().any(|&(culprit, _)| task.member(culprit) == task.member(place));
        if let Some(&&(place, lie)) = checked.iter().find(|(place, _)| !is_named(*place)) {
            return Err(Violation::Unnamed(place, lie));
        }
        let (attempts, finished_at) = (self.audit.attempts(), self.sim.now());
        Ok(Summary { named, lies: lies.len(), lies_checked: checked.len(), attempts, finished_at, trace: record.trace })
    }

    /// Every honest opening is the answer, and honest shares under one name are shares of the answer.
    fn check_results(&self) -> Result<(), Violation> {
        let mut sharings = BTreeMap::<Digest, Vec<(Place, &Shares)>>::new();
        for &place in &self.honest {
            for (name, outcome) in &self.sim.record.results[place] {
                if outcome.opened != self.answer.0 {
                    return Err(Violation::WrongResult(*name));
                }
                sharings.entry(*name).or_default().push((place, &outcome.shared));
            }
        }
        let cast = &self.sim.cast;
        let mut decidable = sharings.into_iter().filter(|(_, shares)| shares.len() > cast.task.committee.t());
        match decidable.find(|(_, shares)| cast.reconstruct(shares).as_ref() != Some(&self.answer.1)) {
            Some((name, _)) => Err(Violation::WrongResult(name)),
            None => Ok(()),
        }
    }
}

fn shuffled(places: impl Iterator<Item = Place>, coins: &mut Prg) -> Vec<Place> {
    let mut places: Vec<_> = places.collect();
    places.sort_by_cached_key(|_| coins.bytes::<8>());
    places
}
