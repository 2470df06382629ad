//! When a registration opens and closes, which depends on the roster, the partitions and the council alike.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_committee::PublicKey;

use super::State;
use crate::census::Census;
use crate::redraw::{Plan, candidates, depleted};
use crate::turnout::Quorum;
use crate::{
    Alarm, Chime, Custody, Draw, Feature, Moment, Network, Node, Partition, Rejection, Rotation, Signed, Turnout,
    group_cap,
};

impl State {
    /// The entry that the clock calls for, if any.
    pub fn chime(&self, network: &Network, now: Moment) -> Option<Chime> {
        let (parameters, registrations) = (network.parameters(), &self.registrations);
        if registrations.may_open(parameters, now) {
            let is_wanted = match registrations.draw {
                Draw::Inquorate { .. } => self.turnout(network).is_met(),
                _ => {
                    registrations.is_epoch_over(parameters, now)
                        || self.needs_repair(network, now)
                        || self.are_owners_due(now)
                }
            };
            return is_wanted.then_some(Chime::Open(registrations.number + 1));
        }
        // A term that may end at any block would take the named round with it, if its last leaders disliked the value.
        let is_closing = matches!(self.council.rotation(), Rotation::Closing { .. });
        let is_over = self.has_run_its_course(network, now)
            || (registrations.may_be_cut_short(parameters, &self.clock, now) && self.is_in_haste(network, now));
        (is_over && !is_closing).then_some(Chime::Close(registrations.number))
    }

    /// Whether a node's [`Alarm`] would open a registration by itself.
    pub fn may_alarm(&self, network: &Network, member: &PublicKey, now: Moment) -> bool {
        self.keeps_watch(network, member) && self.registrations.may_alarm(network.parameters(), member, now)
    }

    /// Whether it may raise one jointly. Those have no ration, since they open nothing without an honest node's.
    pub fn may_alarm_jointly(&self, network: &Network, member: &PublicKey, now: Moment) -> bool {
        self.has(Feature::JointAlarms)
            && self.keeps_watch(network, member)
            && self.registrations.may_open(network.parameters(), now)
            && !self.extension.alarmed.contains(member)
    }

    /// Whether it serves on a committee, or on the council.
    fn keeps_watch(&self, network: &Network, member: &PublicKey) -> bool {
        let has_seat = self.council.has(network, member) || self.custodies_of(*member).next().is_some();
        has_seat && self.roster.serves(member)
    }

    pub(super) fn raise_jointly(
        &mut self,
        network: &Network,
        now: Moment,
        alarm: &Signed<Alarm>,
    ) -> Result<(), Rejection> {
        if alarm.statement.registration <= self.registrations.number || self.extension.alarmed.contains(&alarm.signer) {
            return Err(Rejection::Repeated);
        } else if alarm.statement.registration > self.registrations.number + 1
            || !self.may_alarm_jointly(network, &alarm.signer, now)
        {
            return Err(Rejection::NotDue);
        }
        alarm.verify(network)?;
        self.extension.alarmed.insert(alarm.signer);
        let alarmed = || self.extension.alarmed.iter();
        let is_alarmed = |Custody { committee, .. }: &Custody| {
            alarmed().filter(|id| committee.seat_of(id).is_some()).count() > committee.t()
        };
        if alarmed().filter(|id| self.council.has(network, id)).count() > network.council_faults()
            || self.custodies_of(alarm.signer).any(|(_, custody, _)| is_alarmed(custody))
        {
            self.registrations.open(now);
        }
        Ok(())
    }

    /// Whether a member may add its alarm to a registration that is open already.
    pub fn may_second_alarm(&self, member: &PublicKey) -> bool {
        self.has(Feature::SecondedAlarms)
            && matches!(self.registrations.draw, Draw::Registering { .. })
            && self.partitions.iter().any(|it| it.latest().committee.seat_of(member).is_some())
            && !self.extension.alarmed.contains(member)
    }

    /// Whether the open registration is to be cut short, because too few of some committee have answered for it to do any work.
    ///
    /// The draw is then for such committees alone, and the next registration gives everybody else their time. Four in five of those
    /// must have answered, so that whoever silences nodes for a moment gains little in the draw.
    pub fn is_in_haste(&self, network: &Network, now: Moment) -> bool {
        if !matches!(self.registrations.draw, Draw::Registering { .. })
            || self.registrations.is_epoch_over(network.parameters(), now)
        {
            return false;
        }
        let inquorate = self.inquorate();
        let is_elsewhere = |node: &&Node| {
            inquorate.iter().all(|&index| self.partitions[index].latest().committee.seat_of(&node.id).is_none())
        };
        let (others, has_answered) = (|| self.awaited().filter(is_elsewhere), |node: &&Node| self.has_answered(node));
        let (size, cap) = (network.parameters().committee_size as usize, self.committee_cap(network));
        !inquorate.is_empty()
            && 5 * self.seatable(network, others().filter(has_answered)) >= 4 * self.seatable(network, others())
            && self.seatable(network, self.awaited().filter(has_answered)) >= self.turnout(network).needed as usize
            && Census::of(self.roster.candidates().filter(has_answered)).fills(size, cap)
    }

    /// The partitions of whose latest committees fewer than 2t+1 have answered the registration, and t+1 have raised the alarm. So an
    /// honest member has missed its fellows, and they are not merely late with their answers.
    fn inquorate(&self) -> Vec<usize> {
        let is_inquorate = |&index: &usize| {
            let committee = &self.partitions[index].latest().committee;
            let nodes = committee.members.iter().filter_map(|member| self.roster.node(&member.id));
            nodes.clone().filter(|node| self.extension.alarmed.contains(&node.id)).count() > committee.t()
                && nodes.filter(|node| self.has_answered(node)).count() < committee.quorum()
        };
        (0..self.partitions.len()).filter(is_inquorate).collect()
    }

    /// Those whom a registration waits for.
    fn awaited(&self) -> impl Iterator<Item = &Node> {
        let since = self.extension.last_full_registration.unwrap_or(self.roster.counted());
        self.roster.nodes().filter(move |node| node.contact.registration >= since && !node.contact.leaving)
    }

    fn has_answered(&self, node: &Node) -> bool {
        node.contact.registration == self.registrations.number
    }

    fn has_run_its_course(&self, network: &Network, now: Moment) -> bool {
        self.is_answered(network)
            || self.registrations.is_overdue(network.parameters(), &self.clock, now)
            || self.awaits_only_the_long_silent(network, now)
    }

    /// Whether all who have yet to answer have been silent for a grace period already, since a registration that was cut short.
    fn awaits_only_the_long_silent(&self, network: &Network, now: Moment) -> bool {
        let grace_ms = network.parameters().grace_ms;
        self.registrations.opening().is_some()
            && self
                .extension
                .short_registration
                .is_some_and(|opening| opening.is_older_than(grace_ms, &self.clock, now))
            && self.awaited().all(|node| self.has_answered(node) || self.roster.is_absent(&node.id))
    }

    /// Whether enough nodes are present for a draw.
    pub fn turnout(&self, network: &Network) -> Turnout {
        let staying = self.roster.nodes().filter(|node| !node.contact.leaving);
        self.registrations
            .quorum
            .turnout(self.seatable(network, self.roster.willing()), self.seatable(network, staying))
    }

    /// Whether a node that is leaving has a seat, and those who stay could not fill a committee without it.
    pub fn is_stranded(&self, network: &Network, node: &PublicKey) -> bool {
        let (seats, groups) =
            (network.parameters().committee_size as usize, self.roster.groups().members(network).len());
        self.roster.is_leaving(node)
            && self.partitions().any(|partition| partition.latest().committee.seat_of(node).is_some())
            && !Census::of(self.roster.willing()).fills(seats, crate::group_cap(seats, groups))
    }

    /// The turnout of the last of this epoch's draws that was [thin](Turnout::is_thin), if any was.
    pub fn thin_draw(&self) -> Option<Turnout> {
        self.registrations.thin_draw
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

    /// Whether all whom the registration waits for have answered.
    pub(super) fn is_answered(&self, network: &Network) -> bool {
        match self.registrations.draw {
            Draw::Gathering => {
                self.roster.candidates().count() >= network.parameters().founding_nodes as usize
                    && self.could_draw(network)
            }
            Draw::Registering { .. } => self.awaited().all(|node| self.has_answered(node)),
            _ => false,
        }
    }

    pub(super) fn close_registration(&mut self, network: &Network, now: Moment) {
        let is_cut_short = !self.has_run_its_course(network, now);
        let inquorate = self.inquorate();
        self.extension.alarmed.clear();
        let last_full = self.extension.last_full_registration.unwrap_or(self.roster.counted());
        self.extension.last_full_registration = is_cut_short.then_some(last_full);
        self.extension.short_registration = self.registrations.opening().filter(|_| is_cut_short);
        Arc::make_mut(&mut self.roster).count(self.registrations.number);
        self.note_size(now);
        let turnout = self.turnout(network);
        if turnout.is_met() {
            let renews = self.registrations.is_epoch_over(network.parameters(), now);
            let mut plan =
                Plan::new(network, self.rules(), &self.roster, &self.partitions, &mut self.growth, renews, now);
            if is_cut_short {
                plan.restrict(&inquorate);
            }
            let quorum = Quorum::met(turnout, self.dependable(network), self.registrations.number, plan.renews);
            self.registrations.close(network, plan, turnout, quorum, now);
        } else {
            self.registrations.draw = Draw::Inquorate { time_ms: now.time_ms };
        }
    }

    fn needs_repair(&self, network: &Network, now: Moment) -> bool {
        let (size, cap) = (network.parameters().committee_size as usize, self.committee_cap(network));
        let calls_for_one = |stays: &dyn Fn(&PublicKey) -> bool| {
            let is_urgent = |it: &Arc<Partition>| {
                it.is_overdue() || (it.is_stuck(network, now) && it.is_wasting_away(&self.roster, stays))
            };
            self.partitions.iter().any(is_urgent)
                || !depleted(self.rules(), &self.roster, &self.partitions, false, stays).is_empty()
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
