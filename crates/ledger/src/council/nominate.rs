//! Choosing the next council from those who answered the roll call.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::{Council, Councillor};
use crate::census::Census;
use crate::{Draw, Feature, Network, Node, Position, State};

/// What ranks the nodes for empty seats: the beacon's value in the epoch's draw, which nobody could steer. The draws
/// between are passed over, since a member can call for one whenever it dislikes the ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Lot {
    epoch: u64,
    seed: Digest,
    /// Nodes that joined after this position could have chosen their names to suit the seed.
    roster: Position,
    /// The same for the draw that is due.
    next_roster: Option<Position>,
}

impl Lot {
    /// The lot after a block that has led to `state`.
    pub fn after(self, state: &State) -> Self {
        let (epoch, roster) = (state.epoch(), self.next_roster.unwrap_or(state.position()));
        match state.draw() {
            Draw::Due { .. } => Self { next_roster: Some(roster), ..self },
            Draw::Made { seed, .. } if epoch > self.epoch => Self { epoch, seed, roster, next_roster: None },
            _ => Self { next_roster: None, ..self },
        }
    }
}

/// A node's claim to a seat, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// By seniority.
    Survivor(usize),
    /// By lot.
    Newcomer([u8; 32]),
    /// By when it joined, which was after the lot was known.
    Latecomer(Position),
    Retiree,
}

pub(super) struct Nomination<'a> {
    pub council: &'a Council,
    pub network: &'a Network,
    pub state: &'a State,
    pub present: &'a BTreeMap<PublicKey, SocketAddr>,
    /// Whether the senior member comes after the newcomers.
    pub retiring: bool,
}

impl Nomination<'_> {
    /// Whether every sitting member is sure of its seat, so that there is no need to wait for anybody else.
    pub fn changes_nothing(&self) -> bool {
        let members = self.members();
        let is_sure = |node: &&Node| self.blemishes(node) == (false, false) && fellows(&members, node) < self.share();
        !self.retiring && members.len() == self.network.council_size() && members.iter().all(is_sure)
    }

    /// Whether an unfit member would stay and no seat change, while a node that has only just joined may yet answer.
    pub fn awaits_a_successor(&self) -> bool {
        let keeps_all = |nominees: Vec<Councillor>| nominees.iter().all(|it| self.council.has(self.network, &it.id));
        self.state.has(Feature::FitterCouncils)
            && self.members().iter().any(|node| !self.council.is_fit(self.state.roster(), &node.id))
            && self.state.unheard_candidates().any(|node| !self.present.contains_key(&node.id))
            && self.choose().is_some_and(keeps_all)
    }

    /// The sitting members, with at most f changes. Those who have not answered go first, so 2f+1 must have. Then whoever has
    /// held up most resharings makes way, since no other change can be made while it does, and then whoever has the worst
    /// [rank](Self::rank), if anybody has a better. No group gains a seat beyond its cap.
    ///
    /// The council never shrinks, or delaying honest nodes' answers would raise the liars' part of it.
    pub fn choose(&self) -> Option<Vec<Councillor>> {
        let (size, sitting) = (self.network.council_size(), self.council.members(self.network));
        let present = || self.present.keys().filter_map(|id| self.state.roster().node(id));
        let fit = present().filter(|node| self.blemishes(node) == (false, false));
        let (cap, mut seated) = (Census::of(fit).cap(size, self.groups()), self.members());
        for _ in 0..self.network.council_faults() {
            let survivors = seated.iter().copied().filter(|node| seated.len() == size && sitting.contains(&node.id));
            let worst =
                survivors.max_by_key(|node| (self.council.benched.get(&node.id), self.rank(&sitting, &seated, node)));
            let mut next = Vec::from_iter(seated.iter().copied().filter(|&node| Some(node) != worst));
            let is_eligible =
                |node: &&Node| !sitting.contains(&node.id) && !next.contains(node) && fellows(&next, node) < cap;
            let rank = |node: &&Node| self.rank(&sitting, &next, node);
            let best = present().filter(is_eligible).filter(|node| self.may_replace(node, worst)).min_by_key(rank);
            let Some(best) = best.filter(|best| worst.is_none_or(|worst| rank(best) < rank(&worst))) else { break };
            next.push(best);
            seated = next;
        }
        seated.sort_by_key(|node| self.claim(&sitting, node));
        let councillor = |node: &&Node| Councillor { id: node.id, address: self.present[&node.id] };
        (seated.len() == size).then(|| seated.iter().map(councillor).collect())
    }

    /// Whether an outsider may have a member's seat, or an empty one. One that is leaving may have been told that it can be switched
    /// off. Any other that is unfit is no gain over a member that is no worse.
    fn may_replace(&self, outsider: &Node, member: Option<&Node>) -> bool {
        let roster = self.state.roster();
        let is_a_gain = self.council.is_fit(roster, &outsider.id)
            || member.is_none_or(|member| self.blemishes(outsider) < self.blemishes(member));
        !self.state.has(Feature::FitterCouncils) || (is_a_gain && !roster.is_leaving(&outsider.id))
    }

    /// The sitting members who have answered.
    fn members(&self) -> Vec<&Node> {
        let answered = self.council.members(self.network).into_iter().filter(|id| self.present.contains_key(id));
        answered.filter_map(|id| self.state.roster().node(&id)).collect()
    }

    fn groups(&self) -> usize {
        self.state.roster().groups().members(self.network).len()
    }

    /// The most seats that a member group need have, if all stand.
    fn share(&self) -> usize {
        self.network.council_size().div_ceil(self.groups())
    }

    /// The lower the better. Nodes come in the order of their claims. After all others come those whose group has its share
    /// of the `seated`, then the benched, and last the nodes that are named, leaving or absent.
    fn rank(&self, sitting: &[PublicKey], seated: &[&Node], node: &Node) -> ((bool, bool), usize, Claim) {
        (self.blemishes(node), (fellows(seated, node) + 1).saturating_sub(self.share()), self.claim(sitting, node))
    }

    /// A group's second benched node benches all its newcomers, or one with many could spoil every attempt.
    fn blemishes(&self, node: &Node) -> (bool, bool) {
        let (roster, benched) = (self.state.roster(), &self.council.benched);
        let spoilers = benched.iter().filter(|&(_, &spoilt)| spoilt > 0).filter_map(|(id, _)| roster.node(id));
        let of_its_group = spoilers.filter(|other| other.group == node.group);
        let is_shunned = of_its_group.count() >= 2 && !self.council.has(self.network, &node.id);
        (!self.council.is_fit(roster, &node.id), benched.contains_key(&node.id) || is_shunned)
    }

    fn claim(&self, sitting: &[PublicKey], node: &Node) -> Claim {
        let lot = self.council.lot;
        match sitting.iter().position(|id| *id == node.id) {
            Some(0) if self.retiring => Claim::Retiree,
            Some(seniority) => Claim::Survivor(seniority),
            None if node.joined > lot.roster => Claim::Latecomer(node.joined),
            None => Claim::Newcomer(Digest::of("council lot", &(lot.seed, node.id)).0),
        }
    }
}

/// How many other nodes of its group are seated.
fn fellows(seated: &[&Node], node: &Node) -> usize {
    seated.iter().filter(|other| other.group == node.group && other.id != node.id).count()
}
