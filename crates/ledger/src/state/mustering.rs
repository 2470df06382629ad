//! When a muster opens and closes, which depends on the roster, the partitions and the council alike.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_committee::PublicKey;

use super::State;
use crate::census::Census;
use crate::redraw::{Plan, candidates, depleted};
use crate::turnout::Quorum;
use crate::{Chime, Draw, Moment, Network, Node, Partition, Rotation, Turnout, group_cap};

impl State {
    /// The entry that the clock calls for, if any.
    pub fn chime(&self, network: &Network, now: Moment) -> Option<Chime> {
        let (parameters, musters) = (network.parameters(), &self.musters);
        if musters.may_open(parameters, now) {
            let is_wanted = match musters.draw {
                Draw::Inquorate { .. } => self.turnout(network).is_met(),
                _ => musters.is_epoch_over(parameters, now) || self.needs_repair(network, now),
            };
            return is_wanted.then_some(Chime::Open(musters.number + 1));
        }
        // A term that may end at any block would take the named round with it, if its last leaders disliked the value.
        let is_closing = matches!(self.council.rotation(), Rotation::Closing { .. });
        let is_over = self.is_answered(network) || musters.is_overdue(parameters, &self.clock, now);
        (is_over && !is_closing).then_some(Chime::Close(musters.number))
    }

    /// Whether enough nodes are present for a draw.
    pub fn turnout(&self, network: &Network) -> Turnout {
        let staying = self.roster.nodes().filter(|node| !node.contact.leaving);
        self.musters.quorum.turnout(self.seatable(network, self.roster.willing()), self.seatable(network, staying))
    }

    /// The turnout of the last of this epoch's draws that was [thin](Turnout::is_thin), if any was.
    pub fn thin_draw(&self) -> Option<Turnout> {
        self.musters.thin_draw
    }

    /// Whether some nodes are at least half as many as those who are present, counted as for a turnout.
    pub(crate) fn is_half_of_the_roster<'a>(
        &self,
        network: &Network,
        ids: impl Iterator<Item = &'a PublicKey>,
    ) -> bool {
        2 * self.seatable(network, ids.filter_map(|id| self.roster.node(id)))
            >= self.seatable(network, self.roster.willing())
    }

    fn seatable<'a>(&self, network: &Network, nodes: impl Iterator<Item = &'a Node>) -> usize {
        let (census, cap) = (Census::of(nodes), self.committee_cap(network));
        census.seatable(self.committees(network, &census), cap)
    }

    /// How many of those who are present later draws may count on.
    fn dependable(&self, network: &Network) -> usize {
        let (census, seats) = (Census::of(self.roster.willing()), network.parameters().committee_size as usize);
        census.dependable(self.committees(network, &census), seats, self.committee_cap(network))
    }

    /// How many there are, or would be after a first draw.
    fn committees(&self, network: &Network, census: &Census) -> usize {
        match self.partitions.len() {
            0 => census.partitions(network.parameters().committee_size as usize, self.committee_cap(network), 0),
            count => count,
        }
    }

    /// Whether all whom the muster waits for have answered.
    pub(super) fn is_answered(&self, network: &Network) -> bool {
        match self.musters.draw {
            Draw::Gathering => {
                self.roster.candidates().count() >= network.parameters().founding_nodes as usize
                    && self.could_draw(network)
            }
            Draw::Mustering { .. } => self.roster.willing().all(|node| node.contact.muster == self.musters.number),
            _ => false,
        }
    }

    pub(super) fn close_muster(&mut self, network: &Network, now: Moment) {
        Arc::make_mut(&mut self.roster).count(self.musters.number);
        let turnout = self.turnout(network);
        if turnout.is_met() {
            let renews = self.musters.is_epoch_over(network.parameters(), now);
            let plan = Plan::new(network, &self.roster, &self.partitions, &mut self.growth, renews, now);
            let quorum = Quorum::met(turnout, self.dependable(network), self.musters.number, plan.renews);
            self.musters.close(network, plan, turnout, quorum, now);
        } else {
            self.musters.draw = Draw::Inquorate { time_ms: now.time_ms };
        }
    }

    fn needs_repair(&self, network: &Network, now: Moment) -> bool {
        let (size, cap) = (network.parameters().committee_size as usize, self.committee_cap(network));
        let calls_for_one = |stays: &dyn Fn(&PublicKey) -> bool| {
            let is_urgent = |it: &Arc<Partition>| {
                it.is_overdue() || (it.is_stuck(network, now) && it.is_wasting_away(&self.roster, stays))
            };
            self.partitions.iter().any(is_urgent) || !depleted(&self.partitions, false, stays).is_empty()
        };
        // The draw may have to make do with nodes that have been named. Their seats are then not vacant, but others may be.
        calls_for_one(&|id| self.roster.is_candidate(id)) && {
            let drawable = candidates(&self.roster, size, cap);
            let ids = BTreeSet::from_iter(drawable.iter().map(|node| node.id));
            Census::of(&drawable).fills(size, cap) && calls_for_one(&|id| ids.contains(id))
        }
    }

    fn could_draw(&self, network: &Network) -> bool {
        Census::of(self.roster.candidates())
            .fills(network.parameters().committee_size as usize, self.committee_cap(network))
    }

    fn committee_cap(&self, network: &Network) -> usize {
        group_cap(network.parameters().committee_size as usize, self.roster.groups().members(network).len())
    }
}
