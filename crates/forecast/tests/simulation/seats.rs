//! Colluders against the ledger's own `draw` and `refill`.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_committee::{EpochKey, PublicKey};
use ledgerline_forecast::{Colluders, Scenario};
use ledgerline_ledger::{Contact, Node, Position, draw, group_cap, partition_count, refill};

use crate::{CALM, Dice, assert_ratio};

/// Each honest member leaves 0.2 times in an epoch, as at 5% an hour for four hours.
const CHURN: f64 = 0.2 / 8760.0;

struct Network {
    nodes: Vec<Node>,
    colluders: BTreeSet<PublicKey>,
    tables: Vec<Vec<Option<Node>>>,
    /// The colluders that have given up a seat in this epoch, if that is held against them.
    vacated: Option<BTreeSet<PublicKey>>,
    cap: usize,
    dice: Dice,
}

impl Network {
    fn new(scenario: &Scenario) -> Self {
        let mut dice = Dice::new();
        let groups: Vec<_> = (0..scenario.groups).map(|_| PublicKey(dice.seed().0)).collect();
        let (address, voucher) = (([127, 0, 0, 1], 1).into(), groups[0]);
        let contact =
            Contact { address, epoch_key: EpochKey([0; 32]), registration: 0, leaving: false, serial: 0, voucher };
        let node = |&group| Node { id: PublicKey(dice.seed().0), group, contact, joined: Position(1) };
        let nodes: Vec<_> = groups.iter().cycle().take(scenario.nodes as usize).map(node).collect();
        let colludes = |&(index, _): &(u32, &Node)| match scenario.colluders {
            Colluders::Nodes(count) => index < count,
            Colluders::Groups(count) => index % scenario.groups < count,
        };
        let colluders = (0..).zip(&nodes).filter(colludes).map(|(_, node)| node.id).collect();
        Self { nodes, colluders, tables: Vec::new(), vacated: None, cap: group_cap(13, groups.len()), dice }
    }

    fn draw(&mut self) {
        self.vacated.iter_mut().for_each(BTreeSet::clear);
        let by_id: BTreeMap<_, _> = self.nodes.iter().map(|node| (node.id, *node)).collect();
        let committees = draw(&self.nodes, 13, partition_count(self.nodes.len(), 13), self.cap, self.dice.seed());
        let table =
            |members: &[_]| members.iter().map(|it: &ledgerline_committee::Member| Some(by_id[&it.id])).collect();
        self.tables = committees.iter().map(|committee| table(&committee.members)).collect();
    }

    /// Honest nodes give way to newcomers of their groups, and a table is refilled when it has a vacancy.
    fn churn(&mut self, turns: f64) {
        let rate = self.nodes.len() as f64;
        let mut now = self.dice.wait(rate);
        while now < turns {
            now += self.dice.wait(rate);
            let index = self.dice.below(self.nodes.len());
            let gone = self.nodes[index];
            if !self.colluders.contains(&gone.id) {
                self.nodes[index].id = PublicKey(self.dice.seed().0);
                self.tables.iter_mut().flatten().for_each(|seat| _ = seat.take_if(|node| node.id == gone.id));
                let depleted = |&at: &usize| self.tables[at].iter().any(Option::is_none);
                let order: Vec<_> = (0..self.tables.len()).filter(depleted).collect();
                if !order.is_empty() {
                    refill(
                        &mut self.tables,
                        &order,
                        &self.nodes,
                        &self.vacated.clone().unwrap_or_default(),
                        |_, _| false,
                        self.cap,
                        self.dice.seed(),
                    );
                }
            }
        }
    }

    /// The colluders give up every seat but those at the first table, and come back once the seats are filled.
    fn lurk(&mut self) {
        let colludes = |node: &Node| self.colluders.contains(&node.id);
        for left in self.tables[1..].iter_mut().flatten().filter_map(|seat| seat.take_if(|node| colludes(node))) {
            self.vacated.iter_mut().for_each(|vacated| _ = vacated.insert(left.id));
        }
        let honest: Vec<_> = self.nodes.iter().copied().filter(|node| !colludes(node)).collect();
        let order = Vec::from_iter(1..self.tables.len());
        refill(&mut self.tables, &order, &honest, &BTreeSet::new(), |_, _| false, self.cap, self.dice.seed());
    }

    fn held(&self, table: usize) -> usize {
        self.tables[table].iter().flatten().filter(|node| self.colluders.contains(&node.id)).count()
    }
}

/// The part of all committees that colluders hold when `epoch` has passed.
fn captured(scenario: &Scenario, epochs: usize, epoch: impl Fn(&mut Network)) -> f64 {
    let mut network = Network::new(scenario);
    let run = |_| {
        network.draw();
        epoch(&mut network);
        (0..network.tables.len()).filter(|&table| network.held(table) > 4).count() as f64 / network.tables.len() as f64
    };
    (0..epochs).map(run).sum::<f64>() / epochs as f64
}

/// The chance for one of the 13 committees, from that for any.
fn each(any: f64) -> f64 {
    1.0 - (1.0 - any).powf(1.0 / 13.0)
}

#[test]
fn draws_are_captured_as_often_as_forecast() {
    let (nodes, whole) = (Colluders::Nodes, Colluders::Groups);
    for (groups, colluders) in [(200, nodes(40)), (20, nodes(40)), (5, nodes(40)), (40, whole(8)), (20, whole(5))] {
        let scenario = Scenario { groups, colluders, ..CALM };
        let forecast = scenario.forecast().unwrap();
        assert_eq!(forecast.partitions as usize, partition_count(200, 13));
        let what = format!("drawn, {colluders:?} in {groups} groups");
        assert_ratio(&what, each(forecast.capture.by_draws), captured(&scenario, 1000, |_| ()), 0.85, 1.2);
    }
}

#[test]
fn repairs_add_to_capture_and_no_more_than_forecast() {
    for (groups, colluders) in [(20, Colluders::Nodes(30)), (40, Colluders::Groups(7))] {
        let scenario = Scenario { groups, colluders, churn: CHURN, ..CALM };
        let capture = scenario.forecast().unwrap().capture;
        let seen = captured(&scenario, 500, |network| network.churn(0.2));
        assert_ratio(&format!("repaired, {colluders:?}"), each(capture.with_repairs), seen, 1.0, 1.8);
        assert!(seen > each(capture.by_draws));
    }
}

#[test]
fn four_whole_groups_never_capture_a_committee() {
    let scenario = Scenario { colluders: Colluders::Groups(4), churn: CHURN, ..CALM };
    assert_eq!(scenario.forecast().unwrap().capture.with_repairs, 0.0);
    assert_eq!(captured(&scenario, 100, |network| network.churn(0.2)), 0.0);
}

/// The part of 200 epochs in which colluders who give up their other seats capture their best committee.
fn captured_by_lurking(mut network: Network) -> f64 {
    let epoch = |_: &usize| {
        network.draw();
        let best = (0..13).max_by_key(|&table| network.held(table)).unwrap();
        network.tables.swap(0, best);
        for _ in 0..10 {
            network.lurk();
            network.churn(0.02);
        }
        network.held(0) > 4
    };
    (0..200).filter(epoch).count() as f64 / 200.0
}

const LURKERS: Scenario = Scenario { colluders: Colluders::Nodes(16), churn: CHURN, ..CALM };

#[test]
fn counting_vacated_seats_takes_away_what_lurking_gains() {
    let seen = captured_by_lurking(Network { vacated: Some(BTreeSet::new()), ..Network::new(&LURKERS) });
    assert_ratio("vacated seats count", LURKERS.forecast().unwrap().capture.with_repairs, seen, 0.8, 4.0);
}

/// The ledger does count them. This is what that is worth.
#[test]
fn colluders_whose_vacated_seats_did_not_count_would_do_far_better() {
    let (capture, seen) = (LURKERS.forecast().unwrap().capture, captured_by_lurking(Network::new(&LURKERS)));
    assert_ratio("not lurking", capture.with_repairs, seen, 0.0, 0.5);
}

/// Seats go by lot, and the senior member retires every half hour.
#[test]
fn colluders_who_stay_take_over_the_council_as_often_as_forecast() {
    const YEARS: f64 = 600.0;
    let scenario = Scenario { groups: 200, council: 31, colluders: Colluders::Nodes(20), churn: 0.05, ..CALM };
    let (mut dice, mut seats, mut falls) = (Dice::new(), vec![false; 31], 0);
    let (mut now, mut retirement) = (0.0, 0.5);
    while now < YEARS * 8760.0 {
        now += dice.wait(31.0 * scenario.churn);
        let (retires, leaver) = (now >= retirement, dice.below(31));
        if retires {
            (now, retirement) = (retirement, retirement + 0.5);
        } else if seats[leaver] {
            continue;
        }
        seats.remove(if retires { 0 } else { leaver });
        let held = seats.iter().filter(|&&colludes| colludes).count();
        seats.push(dice.below(200 - 30) < 20 - held);
        if held == 10 && seats[30] {
            falls += 1;
            seats.fill(false);
        }
    }
    let a_year = -(-scenario.forecast().unwrap().capture.council).ln_1p();
    assert_ratio("council, falls a year", a_year, f64::from(falls) / YEARS, 0.8, 1.3);
}
