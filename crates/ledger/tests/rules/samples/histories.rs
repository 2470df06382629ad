//! A search of random histories for a combination of sums that rests on one driver, and is not one of standard answers alone.
//!
//! The real log says what each job reads and counts. The analyst sums any trips that it likes, and is shown a sum if two drivers count in
//! it. Each upload has a trip that a study takes, and most have one that it holds out. It has those in one week or in each of two, and
//! only a week's own run can take them from a sample. The same search must find a leak without each rule.

use ledgerline_sharing::{Digest, Field, Fp, Prg};

use super::standing::weekly;
use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Sums,
    Lone,
    Whole,
    Sample(Sample, Days),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// No reserved driver counts in a job of this kind.
    Spares(Kind),
    OnlyReservedAreSampled,
    OnlyItsOwnUploads,
    HeldByPositions,
    NoneReadBeforeTheResolution,
    NoneFromBeforeADecree,
}

const RULES: [Rule; 8] = [
    Rule::Spares(Kind::Sums),
    Rule::Spares(Kind::Lone),
    Rule::Spares(Kind::Whole),
    Rule::OnlyReservedAreSampled,
    Rule::OnlyItsOwnUploads,
    Rule::HeldByPositions,
    Rule::NoneReadBeforeTheResolution,
    Rule::NoneFromBeforeADecree,
];

/// A set of uploads, a bit each.
type Uploads = u64;

/// What a job reads, and whom it counts.
struct Asked {
    kind: Kind,
    treated: [Uploads; 2],
    without: [[Uploads; 2]; RULES.len()],
}

struct History {
    log: Log,
    coins: Prg,
    uploads: Vec<(Position, PublicKey)>,
    /// Those that no decree has dropped.
    kept: Uploads,
    /// Those that have a trip which is held out.
    paired: Uploads,
    /// The week in which each one's trips began, counted from the start.
    weeks: Vec<u32>,
    /// Whether each upload has trips of both weeks, and so has two of the places above.
    has_both_weeks: bool,
    jobs: Vec<Asked>,
    /// The version of the last approved job before the resolution, and the last position that a decree has kept.
    spent: [Position; 2],
}

/// The first three can be reserved.
fn drivers() -> [PublicKey; 5] {
    [9, 10, 20, 70, 80].map(one_in)
}

impl History {
    fn new(start: &Log, seed: u64) -> Self {
        let log = Log {
            network: start.network.clone(),
            state: start.state.clone(),
            filed: Vec::new(),
            objects: Vec::new(),
            ..*start
        };
        let coins = Prg::new(&Digest::of("histories of samples", &seed).into());
        let mut history = Self {
            log,
            coins,
            uploads: Vec::new(),
            kept: 0,
            paired: 0,
            weeks: Vec::new(),
            has_both_weeks: seed >= 120,
            jobs: Vec::new(),
            spent: Default::default(),
        };
        for step in 0..14 {
            if step == seed % 3 * 3 {
                history.spent[0] = history.log.state.jobs().used_up().position;
                history.log.reserve().unwrap();
            }
            if step == 0 && seed.is_multiple_of(6) {
                history.rush();
            }
            history.step();
        }
        history
    }

    fn step(&mut self) {
        match self.coins.below(14) {
            0..3 => self.grow(),
            3 => self.grow_and_ask(Kind::Sums),
            4 => self.grow_and_ask(Kind::Lone),
            5 => self.grow_and_ask(Kind::Whole),
            6..10 => self.grow_and_sample(),
            10 => {
                let _ = self.log.approved(weekly([None, Some(MIDDLE)][self.coins.below(2) as usize], 4));
                self.grow();
                self.log.pass_days(8);
                while let Some(run) = self.log.run() {
                    let frame = self.log.state.jobs().get(&run).unwrap().request.question.frame().unwrap();
                    self.note(run, frame.sample.map_or(Kind::Whole, |it| Kind::Sample(it, frame.saved())));
                }
            }
            11 => {
                self.log.jump(40);
                self.grow();
                self.sample(MIDDLE, 1);
                self.log.jump(-40);
                self.grow_and_sample();
            }
            _ => {
                self.grow();
                let (state, kept) = (self.log.state.clone(), self.kept);
                self.grow_and_sample();
                let second = state.council().restarts().len() as u8 + 1;
                restart(&mut self.log, &state, second);
                (self.kept, self.spent[1]) = (kept, state.position());
            }
        }
    }

    /// Chance seldom finds this: an edition of reserved drivers' single trips, between a lone job and a sample.
    fn rush(&mut self) {
        self.grow_by(0b11111, true);
        self.ask(Kind::Lone);
        self.grow_by(0b00011, false);
        self.ask(Kind::Sums);
        self.sample(HALF, 30);
    }

    fn grow(&mut self) {
        let who = [0b11111, 0b00111, 0b00011, 1 << self.coins.below(5), 0][self.coins.below(5) as usize];
        let is_paired = self.coins.below(5) > 0;
        self.grow_by(who, is_paired);
    }

    fn grow_by(&mut self, who: u8, is_paired: bool) {
        let chosen = (0..5).filter(|at| who >> at & 1 == 1).map(|at| drivers()[at]);
        let chosen = Vec::from_iter(chosen.take(Uploads::BITS as usize - self.uploads.len()));
        // One from elsewhere, whose trips no question takes, lets an edition be made.
        let saved = self.log.upload(chosen.iter().copied().chain([one_in(100)]));
        let weeks = if self.has_both_weeks { vec![0, 1] } else { vec![(saved.0 % 2) as u32] };
        let parts = chosen.into_iter().flat_map(|driver| weeks.iter().map(move |&week| (driver, week)));
        for (driver, week) in parts.take(Uploads::BITS as usize - self.uploads.len()) {
            self.kept |= 1 << self.uploads.len();
            self.paired |= Uploads::from(is_paired) << self.uploads.len();
            self.uploads.push((saved, driver));
            self.weeks.push(week);
        }
    }

    fn grow_and_ask(&mut self, kind: Kind) {
        self.grow();
        self.ask(kind);
    }

    fn ask(&mut self, kind: Kind) {
        let job = match kind {
            Kind::Sums => self.log.ask(0, Sums),
            Kind::Lone => self.log.ask_with_approval(),
            _ => self.log.study().0,
        };
        self.note(job, kind);
    }

    fn grow_and_sample(&mut self) {
        self.grow();
        let (sample, back) = ([HALF, MIDDLE][self.coins.below(2) as usize], [1, 2, 30][self.coins.below(3) as usize]);
        self.sample(sample, back);
    }

    fn sample(&mut self, sample: Sample, back: u32) {
        self.log.pass_days(1);
        let end = (self.log.now.unix_ms() / DAY_MS) as u32;
        let days = Days { first: end - back, end };
        if let Ok(job) = self.log.approved(Frame { sample: Some(sample), when: When::Saved(days) }) {
            self.note(job, Kind::Sample(sample, days));
        }
    }

    fn such(&self, test: impl Fn(Position, &PublicKey) -> bool) -> Uploads {
        let found = self.uploads.iter().enumerate().filter(|(_, (saved, driver))| test(*saved, driver));
        found.map(|(at, _)| 1 << at).sum::<Uploads>() & self.kept
    }

    fn note(&mut self, job: JobId, kind: Kind) {
        let treated = [0, 1].map(|side| self.such(|saved, driver| self.log.treats(job)(saved, driver)[side]));
        let without = RULES.map(|rule| self.without(rule, (job, kind), treated).unwrap_or(treated));
        let frame = self.log.state.jobs().get(&job).unwrap().request.question.frame();
        let period = frame.filter(|it| it.sample.is_some()).and_then(|it| it.period());
        let is_taken = |&(_, &week): &(usize, &u32)| period.is_none_or(|it| it.first == START + 7 * week);
        let taken: Uploads = self.weeks.iter().enumerate().filter(is_taken).map(|(at, _)| 1 << at).sum();
        let confined = |uploads: [Uploads; 2]| uploads.map(|it| it & taken);
        self.jobs.push(Asked { kind, treated: confined(treated), without: without.map(confined) });
    }

    /// What a job would read and count without a rule, if that has a part in it.
    fn without(&self, rule: Rule, (job, kind): (JobId, Kind), [read, counted]: [Uploads; 2]) -> Option<[Uploads; 2]> {
        let (state, version) = (&self.log.state, self.log.admitted(job).unwrap());
        let after = |since: Position| read & self.such(|saved, _| saved > since);
        let Kind::Sample(_, days) = kind else {
            return (rule == Rule::Spares(kind)).then(|| [read, after(version.since.unwrap())]);
        };
        let sampling = state.sampling(&self.log.network, state.jobs().get(&job).unwrap());
        let (own, unspent) =
            (self.such(|saved, driver| !sampling.is_anothers(saved, driver)), after(version.since.unwrap()));
        let on = |sample: Option<Sample>, days| {
            let is_on = state.saved_on(days, version.position);
            self.such(|saved, driver| {
                is_on(saved) && sample.is_none_or(|it| it.ranges().contains(&sample_range(driver)))
            })
        };
        let held_by_days =
            |held, job: &Asked| if let Kind::Sample(it, days) = job.kind { held | on(Some(it), days) } else { held };
        let unreserved = on(None, days) & self.such(|_, driver| sample_range(driver) >= Sample::RESERVED);
        match rule {
            Rule::Spares(_) => None,
            Rule::OnlyReservedAreSampled => Some([read | unreserved, counted | unreserved]),
            Rule::OnlyItsOwnUploads => Some([read, unspent]),
            Rule::HeldByPositions => Some([read, unspent & !self.jobs.iter().fold(0, held_by_days)]),
            Rule::NoneReadBeforeTheResolution => Some([read, own & after(self.spent[1])]),
            Rule::NoneFromBeforeADecree => Some([read, own & after(self.spent[0])]),
        }
    }

    /// Draws a sum for each job, and gives those that are shown: the standard ones, and then all. Each has the trips that a study
    /// would take, and those that it would hold out.
    fn draw(&mut self, without: Option<usize>) -> [Vec<[Uploads; 2]>; 2] {
        let (mut standard, mut shown, mut wanted) = (Vec::new(), Vec::new(), vec![Uploads::MAX]);
        let by_driver = drivers().map(|own| self.of(own));
        wanted.push(!(by_driver[0] | by_driver[1]));
        for job in &self.jobs {
            let [read, counted] = without.map_or(job.treated, |rule| job.without[rule]);
            let one = [0, 1 << self.coins.below(self.uploads.len().max(1) as u64)][self.coins.below(2) as usize];
            let chosen = read & (wanted[self.coins.below(wanted.len() as u64) as usize] ^ one);
            let (sum, counted) = match job.kind {
                Kind::Sums => ([read, read & self.paired], counted),
                Kind::Lone => ([chosen, [0, chosen, read][self.coins.below(3) as usize] & self.paired], counted),
                Kind::Whole | Kind::Sample(..) => ([chosen, 0], counted & self.paired),
            };
            if by_driver.iter().filter(|own| *own & counted & sum[0] != 0).count() >= 2 {
                standard.extend((job.kind == Kind::Sums).then_some(sum));
                wanted.extend([sum[0], !sum[0]]);
                shown.push(sum);
            }
        }
        [standard, shown]
    }

    fn of(&self, driver: PublicKey) -> Uploads {
        self.uploads.iter().enumerate().filter(|(_, it)| it.1 == driver).map(|(at, _)| 1 << at).sum()
    }

    fn leaks(&self, [standard, shown]: &[Vec<[Uploads; 2]>; 2]) -> bool {
        let lost = |sums, driver| rank(sums, Uploads::MAX) - rank(sums, !self.of(driver));
        drivers().into_iter().any(|driver| lost(shown, driver) > lost(standard, driver))
    }
}

/// That of some sums, on some uploads' trips. It is their Gram matrix's, in which a row with no pivot is all zeros.
fn rank(sums: &[[Uploads; 2]], on: Uploads) -> usize {
    let dot = |a: &[Uploads; 2], b: &[Uploads; 2]| {
        Fp::new(((a[0] & b[0] & on).count_ones() + (a[1] & b[1] & on).count_ones()).into())
    };
    let mut matrix = Vec::from_iter(sums.iter().map(|a| Vec::from_iter(sums.iter().map(|b| dot(a, b)))));
    let mut rank = 0;
    while let Some(mut top) = matrix.pop() {
        let pivot = top.pop().unwrap();
        rank += usize::from(pivot != Fp::ZERO);
        for row in &mut matrix {
            let own = row.pop().unwrap();
            row.iter_mut().zip(&top).filter(|_| pivot != Fp::ZERO).for_each(|(x, &y)| *x = *x * pivot - own * y);
        }
    }
    rank
}

#[test]
fn no_combination_of_sums_rests_on_one_driver_and_one_does_without_each_rule() {
    let (start, mut shown, mut needless) = (crowded(1), 0, Vec::from_iter(0..RULES.len()));
    for seed in 0..180 {
        let mut history = History::new(&start, seed);
        for _ in 0..200 {
            let sums = history.draw(None);
            assert!(!history.leaks(&sums), "history {seed} leaks");
            shown += sums[1].len();
            needless.retain(|&rule| {
                let sums = history.draw(Some(rule));
                !history.leaks(&sums)
            });
        }
    }
    assert_eq!(Vec::from_iter(needless.iter().map(|&rule| RULES[rule])), [], "nothing leaked without these");
    assert!(shown > 2 * 180 * 200, "only {shown} sums were shown");
}
