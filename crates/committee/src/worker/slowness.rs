//! What members say of their own slowness, and who stands out by that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Committee, PublicKey};

/// The thousandths of its time for which a node has lately kept others waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slowness {
    /// Its process stood still, or its line was down.
    pub paused: u16,
    /// In jobs, messages waited for its processor or its disk.
    pub behind: u16,
}

impl Slowness {
    /// With less, a member is as good as any. One pause of a second comes to about that, and every member is behind now and then.
    pub const LEAST: Self = Self { paused: 32, behind: 100 };
    /// With such pauses, a round beside a member takes longer than that round and the one before it do without it.
    pub(super) const MOST_PAUSED: u16 = 450;
}

/// Each node's last word.
#[derive(Default)]
pub(super) struct Words(pub BTreeMap<PublicKey, Slowness>);

impl Words {
    pub fn of(&self, node: &PublicKey) -> Slowness {
        self.0.get(node).copied().unwrap_or_default()
    }

    pub fn keeps_pausing(&self, committee: &Committee, node: &PublicKey) -> bool {
        self.stands_out(committee, node, |word| word.paused, 2)
    }

    /// Work falls unevenly, so this takes more.
    pub fn falls_behind(&self, committee: &Committee, node: &PublicKey) -> bool {
        self.stands_out(committee, node, |word| word.behind, 3)
    }

    /// Whether a member has so many times the share of half of its committee, and is among the t that have most. So liars can
    /// make only themselves stand out, or a member that honest ones outdo.
    fn stands_out(&self, committee: &Committee, node: &PublicKey, share: fn(Slowness) -> u16, times: u16) -> bool {
        let own = share(self.of(node));
        let all = || committee.members.iter().map(|member| (share(self.of(&member.id)), member.id));
        own >= share(Slowness::LEAST)
            && all().filter(|other| other.0 < own / times).count() >= committee.n().div_ceil(2)
            && all().filter(|&other| other > (own, *node)).count() < committee.t()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EpochKey, Member};

    /// Those of seven who keep pausing, if the first few say so much.
    fn pausing(shares: &[u16]) -> Vec<u8> {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        let committee = Committee { members: (0..7).map(member).collect() };
        let word = |(&paused, index)| (member(index).id, Slowness { paused, behind: 0 });
        let words = Words(shares.iter().zip(0..).map(word).collect());
        (0..7).filter(|&index| words.keeps_pausing(&committee, &member(index).id)).collect()
    }

    #[test]
    fn at_most_the_t_worst_stand_out_and_liars_make_nobody_do_so_among_equals() {
        assert_eq!([pausing(&[300, 20]), pausing(&[300, 100, 200])], [vec![0], vec![0, 2]]);
        assert!(pausing(&[0, 0, 200, 210, 220, 230, 240]).is_empty());
        assert_eq!(pausing(&[u16::MAX, u16::MAX, 200, 210, 220, 230, 240]), [0, 1]);
    }
}
