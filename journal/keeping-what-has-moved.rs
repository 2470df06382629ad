//! A storm among 800 nodes, under several rules for drawing an incoming committee again. It only counts members and minutes.
//!
//!     rustc -O --edition 2024 keeping-what-has-moved.rs && ./keeping-what-has-moved MINUTES_A_HANDOFF WAVES
//!
//! Every rule meets the same departures, seat by seat. The waves of a storm are a twentieth of a handoff apart.

const PARTITIONS: u64 = 32;
const N: u32 = 22;
const T: u32 = 7;
const ALL: u32 = (1 << N) - 1;
const LOADS: usize = 20;
const STORMS: u64 = 20_000;
/// A minute.
const CHURN: f64 = 0.05 / 60.0;
const EPOCH_MINUTES: f64 = 240.0;
const COLLUDERS: u32 = 3;

struct Dice(u64);

impl Dice {
    fn unit(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((mixed ^ mixed >> 31) >> 11) as f64 / (1u64 << 53) as f64
    }

    fn seats(&mut self, chance: f64) -> u32 {
        (0..N).filter(|_| self.unit() < chance).map(|seat| 1 << seat).sum()
    }
}

/// Members are sets of seats. An epoch's handoff is counted as if it kept its members.
struct Partition {
    sitting: u32,
    latest: u32,
    holders: [u32; LOADS],
    left: Vec<usize>,
    is_seated: bool,
    is_overdue: bool,
    /// In this handoff.
    draws: usize,
}

type Rule = fn(&Partition) -> bool;

impl Partition {
    fn gone(&self) -> u32 {
        N - self.latest.count_ones()
    }

    fn is_past(&self, part: f64) -> bool {
        !self.is_seated && self.gone() < T && (self.left.len() as f64) < (1.0 - part) * LOADS as f64
    }

    fn was_drawn(&self, times: usize) -> bool {
        self.draws >= times && self.gone() <= T
    }

    fn lose(&mut self, seats: u32) {
        [&mut self.sitting, &mut self.latest].into_iter().chain(&mut self.holders).for_each(|it| *it &= !seats);
    }

    fn register(&mut self, carries_on: Rule) {
        let is_moving = !self.left.is_empty();
        if (self.gone() > 1 && !(is_moving && carries_on(self))) || (self.is_overdue && !is_moving) {
            self.draws = if is_moving { self.draws + 1 } else { 1 };
            (self.latest, self.left, self.is_seated, self.is_overdue) = (ALL, (0..LOADS).collect(), false, false);
        }
        if !self.is_seated && self.sitting.count_ones() <= 2 * T {
            (self.sitting, self.is_seated) = (self.latest, true);
        }
    }

    fn move_a_load(&mut self) {
        let Some(at) = (0..self.left.len()).min_by_key(|&at| self.holders[self.left[at]].count_ones()) else { return };
        self.holders[self.left.remove(at)] = self.latest;
        if self.left.is_empty() {
            (self.sitting, self.is_seated) = (self.latest, true);
        }
    }

    fn fewest_holders(&self) -> u32 {
        self.holders.iter().map(|it| it.count_ones()).min().unwrap_or(0)
    }
}

fn run(rule: Rule, minutes: f64, waves: usize) -> String {
    let (step, mut lasts) = (minutes / LOADS as f64, Vec::new());
    let (mut moved, mut stalled, mut thin, mut near_loss, mut undone, mut moving) = (0, 0, 0, 0, 0, 0);
    for storm in 0..STORMS {
        let (mut last, mut stalls) = (0, [false; 10 * LOADS]);
        for index in 0..PARTITIONS {
            let mut dice = Dice((storm * PARTITIONS + index) << 20);
            let (holders, left) = ([ALL; LOADS], Vec::new());
            let mut it =
                Partition { sitting: ALL, latest: ALL, holders, left, is_seated: true, is_overdue: false, draws: 0 };
            for _ in 0..(180.0 / step) as usize {
                it.is_overdue |= dice.unit() < step / EPOCH_MINUTES;
                let seat = (dice.unit() * f64::from(N)) as u32;
                it.lose(u32::from(dice.unit() < CHURN * step * f64::from(N)) << seat);
                it.move_a_load();
                it.register(rule);
            }
            it.is_overdue = false;
            let (was_moving, draws, mut fewest) = (!it.left.is_empty(), it.draws, N);
            for (now, stall) in stalls.iter_mut().enumerate() {
                it.lose(
                    dice.seats(CHURN * step + if now < waves { 1.0 - 0.875f64.powf(1.0 / waves as f64) } else { 0.0 }),
                );
                fewest = fewest.min(it.fewest_holders());
                it.register(rule);
                undone += usize::from(now + 1 == waves && was_moving && it.draws > draws);
                if it.left.is_empty() && now + 1 >= waves {
                    break;
                }
                *stall |= it.is_seated && !it.left.is_empty();
                thin += usize::from(it.sitting.count_ones() <= 2 * T + 2);
                (moved, last) = (moved + usize::from(!it.left.is_empty()), last.max(now + 1));
                it.move_a_load();
            }
            (moving, near_loss) =
                (moving + usize::from(was_moving), near_loss + usize::from(fewest <= T + COLLUDERS + 2));
        }
        lasts.push(last);
        stalled += stalls.iter().filter(|&&it| it).count();
    }
    lasts.sort_unstable();
    let (each, quantile) =
        (|it: usize| it as f64 / STORMS as f64, |part: f64| lasts[(part * STORMS as f64) as usize] as f64 * step);
    format!(
        "{:.1} of {:.1} | {:.1}; {:.1}; {:.1} | {:.1} | {:.1} | {:.1} | {:.1}%",
        each(undone),
        each(moving),
        each(lasts.iter().sum()) * step,
        quantile(0.5),
        quantile(0.9),
        each(moved) / LOADS as f64,
        each(stalled) * step,
        each(thin) * step,
        100.0 * each(near_loss)
    )
}

fn main() {
    let rules: [(&str, Rule); 12] = [
        ("always", |it| it.was_drawn(1)),
        ("past a twentieth, or drawn twice", |it| it.is_past(0.0) || it.was_drawn(2)),
        ("past half, or drawn twice", |it| it.is_past(0.5) || it.was_drawn(2)),
        ("past 3/4, or drawn twice", |it| it.is_past(0.75) || it.was_drawn(2)),
        ("past 7/8, or drawn twice", |it| it.is_past(0.875) || it.was_drawn(2)),
        ("drawn twice", |it| it.was_drawn(2)),
        ("past 3/4, drawn twice, or past 1/4 with no quorum", |it| {
            it.is_past(0.75) || it.was_drawn(2) || (it.is_past(0.25) && it.sitting.count_ones() <= 2 * T)
        }),
        ("past 3/4, or drawn four times", |it| it.is_past(0.75) || it.was_drawn(4)),
        ("past 3/4, less a quarter for each redraw", |it| it.is_past(1.0 - it.draws as f64 / 4.0) || it.was_drawn(4)),
        ("past half, or drawn four times", |it| it.is_past(0.5) || it.was_drawn(4)),
        ("past 3/4; 1/8 if drawn twice; or drawn four times", |it| {
            it.is_past(0.75) || (it.was_drawn(2) && 8 * it.left.len() <= 7 * LOADS) || it.was_drawn(4)
        }),
        ("never", |_| false),
    ];
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<usize>().expect("a number")));
    println!(
        "| It carries on | Undone | Last whole: mean; median; p90 | Handoffs moved | Scans wait | Thin | Near loss |"
    );
    for (name, rule) in rules {
        println!("| {name} | {} |", run(rule, numbers[0] as f64, numbers[1]));
    }
}
