//! The real dealing and the real policy of repair, through two months of churn and storms on up to 800 nodes in 40 groups.
//!
//! Some groups lie. They keep no fragment, and say that they hold some objects and lack the rest, so that repair goes to the rest.
//! They rejoin under new keys, with twice their share of nodes, to gather slots. The first seven members in turn for the first
//! object are theirs, and never repair. Honest nodes vanish at 5% an hour, and an eighth of them at once every five days.

use std::collections::BTreeMap;

use ledgerline_archive::repair::{self, Repair};
use ledgerline_archive::{Census, NEEDED, Name, SLOTS, Slot, SlotSet, Slots};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::{Digest, Prg};

use crate::*;

const NODES: usize = 800;
const GROUPS: usize = 40;
const SEATS: usize = 22;
const LIARS: usize = 7;
const STEPS_AN_HOUR: u64 = 6;
const OBJECTS: usize = 60;
/// How many of a partition's objects each of those stands for, in its first year and its tenth.
const FIRST_YEAR: usize = 12;
const TENTH_YEAR: usize = 122;
const FRAGMENT: usize = 66_000;
/// The seconds between one member's repairs beside [slow liars](crate::slow). They can draw out each of two counts by 8, the
/// read by 18 and the sending by 36, or by 120 more in a class that links hold back. Reads overlap too, and so do not set the pace.
const SLOW_RESCUE_S: i64 = (2 * 8 + 18 + 36_usize).div_ceil(repair::AT_ONCE) as i64;
const _: () = assert!(18 / repair::READS_AT_ONCE as i64 <= SLOW_RESCUE_S);
const SLOW_REPAIR_S: i64 = (2 * 8 + 18 + 36 + 120) / repair::AT_ONCE as i64;

struct Node {
    candidate: Candidate,
    lies: bool,
    /// When it vanished. It keeps its slots for an hour.
    gone: Option<u64>,
}

/// Which objects the liars say that they hold.
#[derive(Clone, Copy, Debug)]
enum Claim {
    /// One in so many.
    Every(usize),
    /// All but a few of the fullest that would be due, on which members are to spend their time.
    AllButDecoys,
}

struct World {
    coins: Prg,
    /// For the order of repairs.
    lots: Prg,
    claim: Claim,
    scale: usize,
    nodes: Vec<Node>,
    keys: usize,
    flickers: bool,
    /// Whether the liars answer as late as they may.
    dawdle: bool,
    slots: Slots,
    /// The slots of honest owners that are there, and those of liars.
    honest: SlotSet,
    lying: SlotSet,
    /// The fragments that honest owners have.
    held: BTreeMap<Name, SlotSet>,
    credit: [i64; SEATS],
    outcome: Outcome,
}

#[derive(Debug)]
struct Outcome {
    fewest_fragments: usize,
    most_lying_slots: usize,
    /// Fragments read and written in repair.
    traffic: u64,
}

impl World {
    fn new(roster: usize, lying_groups: usize, flickers: bool) -> Self {
        let extra = (roster..roster + lying_groups * roster / GROUPS).map(|node| (node, node % lying_groups));
        let node = |(node, group)| Node { candidate: candidate(node, group), lies: group < lying_groups, gone: None };
        let nodes = Vec::from_iter((0..roster).map(|node| (node, node % GROUPS)).chain(extra).map(node));
        // An object's first byte is the seat whose turn comes first.
        let name = |number: usize| Name(Digest(std::array::from_fn(|at| [number % SEATS, number][at.min(1)] as u8)));
        Self {
            coins: Prg::new(&SEED),
            lots: Prg::new(&SEED.derive(&"lots")),
            claim: Claim::Every(OBJECTS),
            scale: TENTH_YEAR,
            keys: nodes.len(),
            flickers,
            dawdle: false,
            slots: dealt(&Vec::from_iter(nodes.iter().map(|node| node.candidate)), LIARS),
            nodes,
            honest: SlotSet::default(),
            lying: SlotSet::default(),
            held: (0..OBJECTS).map(|number| (name(number), Slot::all().collect())).collect(),
            credit: [0; SEATS],
            outcome: Outcome { fewest_fragments: SLOTS, most_lying_slots: 0, traffic: 0 },
        }
    }

    fn churn(&mut self, step: u64) {
        let per_million = 50_000 / STEPS_AN_HOUR + if step % (120 * STEPS_AN_HOUR) == 100 { 125_000 } else { 0 };
        let (mut was_there, before) = (BTreeMap::new(), self.slots.clone());
        for node in &mut self.nodes {
            if self.coins.below(1_000_000) < per_million {
                node.gone.get_or_insert(step);
            }
            was_there.insert(node.candidate.id, node.gone.is_none());
            if node.gone.is_some_and(|gone| node.lies || step >= gone + STEPS_AN_HOUR) {
                self.keys += 1;
                (node.candidate.id, node.gone) = (key("node", self.keys), None);
            }
        }
        let away = (self.flickers && step % STEPS_AN_HOUR == 5).then(|| key("group", 0));
        let roster = Vec::from_iter(self.nodes.iter().map(|node| node.candidate).filter(|it| Some(it.group) != away));
        deal(&mut self.slots, &roster, (LIARS, GROUPS), step * HOUR / STEPS_AN_HOUR);

        let nodes: BTreeMap<PublicKey, &Node> = self.nodes.iter().map(|node| (node.candidate.id, node)).collect();
        let owner = |slot| nodes[&self.slots.owner(slot).unwrap()];
        self.lying = Slot::all().filter(|&slot| owner(slot).lies).collect();
        self.honest = Slot::all().filter(|&slot| !owner(slot).lies && owner(slot).gone.is_none()).collect();
        // An owner that is still there hands its fragments on.
        let is_lost = |&slot: &Slot| !self.honest.contains(slot) || !was_there[&before.owner(slot).unwrap()];
        let lost = Slot::all().filter(is_lost).collect();
        self.held.values_mut().for_each(|held| *held = held.without(&lost));
        let fewest = self.held.values().map(SlotSet::count).min().unwrap();
        self.outcome.fewest_fragments = self.outcome.fewest_fragments.min(fewest);
        self.outcome.most_lying_slots = self.outcome.most_lying_slots.max(self.lying.count());
    }

    /// Members take their censuses at different times, so each sees what those before it have done.
    fn repair(&mut self, step: u64) {
        let answered = self.honest.iter().chain(self.lying.iter()).collect();
        for seat in (LIARS..SEATS).filter(|&seat| seat as u64 % 3 == step % 3) {
            let mut census = Census { answered, held: self.held.clone(), ..Census::default() };
            for name in self.claimed() {
                census.held.entry(name).and_modify(|held| *held = held.iter().chain(self.lying.iter()).collect());
            }
            let allowance = repair::allowance(50_000_000 / 8, HOUR / 2) as i64;
            // One object here costs more than an allowance, so a member runs into debt, and pays that off first.
            self.credit[seat] = self.credit[seat].min(0) + allowance;
            let due = repair::due(&census, &self.slots, |name| (seat + SEATS - usize::from(name.0.0[0])) % SEATS);
            for due in repair::in_fair_order(due, &mut self.lots) {
                if self.credit[seat] <= 0 {
                    break;
                }
                let seconds = if due.is_late { SLOW_RESCUE_S } else { SLOW_REPAIR_S };
                let waiting = i64::from(self.dawdle) * allowance * self.scale as i64 * seconds / 1800;
                self.credit[seat] -= waiting.max(due.cost(self.scale * FRAGMENT) as i64);
                self.carry_out(due);
            }
        }
    }

    fn claimed(&self) -> Vec<Name> {
        let mut names = Vec::from_iter(self.held.keys().copied());
        match self.claim {
            Claim::Every(step) => names.into_iter().step_by(step).collect(),
            Claim::AllButDecoys => {
                names.sort_by_key(|name| self.held[name].count());
                let threshold = repair::due_at(self.slots.effective_owners());
                let due = names.partition_point(|name| self.held[name].count() <= threshold);
                names.drain(due.saturating_sub(OBJECTS / 6)..due);
                names
            }
        }
    }

    fn carry_out(&mut self, repair: Repair) {
        self.outcome.traffic += repair.traffic() as u64;
        let held = self.held.get_mut(&repair.name).unwrap();
        if held.count() >= NEEDED {
            repair.missing.without(&self.lying).iter().for_each(|slot| held.insert(slot));
        }
    }
}

const DAYS: u64 = 60;

fn play(lying_groups: usize, flickers: bool) -> Outcome {
    play_in(World::new(NODES, lying_groups, flickers))
}

fn play_in(mut world: World) -> Outcome {
    for step in 0..DAYS * 24 * STEPS_AN_HOUR {
        world.churn(step);
        world.repair(step);
    }
    println!("{:?}", world.outcome);
    world.outcome
}

#[test]
fn the_threshold_rises_as_the_roster_shrinks() {
    assert_eq!([4, 22, 23, 40, 100, 800, 10_000].map(repair::due_at), [1024, 1024, 1015, 925, 820, 704, 658]);
}

#[test]
fn among_honest_owners_repair_is_lazy_and_far_from_loss() {
    let outcome = play(0, false);
    // Fragments fall from 974 to 704 in six and a half hours, and a repair moves 256 and the 270 between.
    let calculated = (256.0 + 270.0) * 24.0 / 6.5;
    let daily = outcome.traffic as f64 / (DAYS * OBJECTS as u64) as f64;
    assert!(outcome.fewest_fragments > 2 * NEEDED && (0.9..1.1).contains(&(daily / calculated)), "{daily}");
}

#[test]
fn t_groups_that_gather_slots_and_withhold_starve_no_object() {
    let outcome = play(7, false);
    assert_eq!(outcome.most_lying_slots, 7 * 36);
    assert!(outcome.fewest_fragments >= NEEDED);
}

/// One of them leaves each hour and comes straight back, to be given honest owners' slots and throw their fragments away.
#[test]
fn nor_do_they_by_having_slots_evened_out_to_them_again_and_again() {
    assert!(play(7, true).fewest_fragments >= NEEDED);
}

#[test]
fn nor_by_answering_as_late_as_they_may() {
    assert!(play_in(World { dawdle: true, ..World::new(NODES, 7, false) }).fewest_fragments >= NEEDED);
}

/// Slots then vanish in clumps of ten.
#[test]
fn nor_on_a_roster_of_100_whichever_objects_they_claim() {
    for claim in [Claim::Every(OBJECTS), Claim::Every(2), Claim::Every(1), Claim::AllButDecoys] {
        assert!(play_in(World { dawdle: true, claim, ..World::new(100, 7, false) }).fewest_fragments >= NEEDED);
    }
}

/// This is the stated limit. It also shows that the simulation can lose an object.
#[test]
fn a_third_of_the_slots_can_destroy_one() {
    let outcome = play_in(World { dawdle: true, claim: Claim::Every(2), ..World::new(NODES, 10, false) });
    assert!(outcome.most_lying_slots > SLOTS / 3 && outcome.fewest_fragments < NEEDED);
}

/// The storms are those of a seed. Of the first six, 2 and 5 are the worst.
fn on_40_nodes(scale: usize, seed: u64) -> usize {
    let (coins, claim) = (Prg::new(&SEED.derive(&seed)), Claim::Every(2));
    play_in(World { dawdle: true, claim, scale, coins, ..World::new(40, 7, false) }).fewest_fragments
}

/// The log has so few owners keep no more than that.
#[test]
fn a_quarter_of_the_slots_starve_no_object_of_a_first_year_on_40_nodes() {
    assert!(on_40_nodes(FIRST_YEAR, 2) >= NEEDED);
}

/// Nothing brings retired rows back when owners go.
#[test]
fn an_archive_of_ten_years_outlasts_lying_slots_on_a_roster_that_has_shrunk_to_40() {
    assert!([2, 5].into_iter().all(|seed| on_40_nodes(TENTH_YEAR, seed) >= NEEDED), "an object was lost");
}
