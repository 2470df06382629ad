//! How much of its time this node has lately lost to pauses, which it tells its fellows.
//!
//! Every step of an attempt waits for the whole crew, so a member that keeps pausing must be left out before work begins. Only the
//! member sees all of its pauses, in an idle network too. On its word all agree, itself included, and it is taken back when they end.
//! A liar gains only what silence would give it. See journal/slow-members.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::{PublicKey, SuspectList};
use ledgerline_messages::wire::Message;
use ledgerline_node_core::Node;
use tokio::time::{Instant, sleep_until};

use crate::lock;

/// A node looks at its clock this often, and has lost whatever it comes late by.
const GLANCE: Duration = Duration::from_millis(200);
/// Timers are late by this much on any machine.
const SLACK: Duration = Duration::from_millis(2);
/// Fellows probe each other more often than this during a job.
const OUTAGE: Duration = Duration::from_millis(1200);
/// The share is a moving average over about so long.
const LATELY: Duration = Duration::from_secs(30);
/// One long absence counts for no more. It says little of what is to come.
const LONGEST: Duration = Duration::from_secs(5);
/// A word is repeated so often, and lapses if it has not been six times over.
const REPEAT: Duration = Duration::from_secs(10);

/// This node's word, and those of others.
pub struct Pauses {
    node: Arc<Node>,
    suspect_list: SuspectList,
    /// When each word came.
    heard: Mutex<BTreeMap<PublicKey, Instant>>,
}

impl Pauses {
    pub(crate) fn new(node: Arc<Node>, suspect_list: SuspectList) -> Self {
        Self { node, suspect_list, heard: Mutex::default() }
    }

    /// Takes a node's word on the thousandths of its time that it has lost.
    pub fn hear(&self, node: PublicKey, thousandths: u16) {
        lock(&self.heard).insert(node, Instant::now());
        self.suspect_list.note_pauses(node, thousandths);
    }

    /// Tells one more node, if there is anything to tell.
    pub(crate) fn tell(&self, node: &PublicKey) {
        let said = self.suspect_list.pauses(&self.node.id());
        if said > 0 {
            self.node.send(node, &Message::Pauses(said));
        }
    }

    /// Keeps the account, for ever. To others a line that is down is a pause too, so `last_heard` says when bytes last came, while
    /// they should.
    pub(crate) async fn run(
        &self,
        fellows: impl Fn() -> BTreeSet<PublicKey>,
        last_heard: impl Fn() -> Option<Instant>,
    ) -> ! {
        let (me, mut account) = (self.node.id(), Account::new(Instant::now()));
        let (mut told, mut heard) = (account.at, account.at);
        loop {
            let due = account.at + GLANCE;
            sleep_until(due).await;
            heard = heard.max(last_heard().unwrap_or_else(Instant::now));
            let deafness = Some(heard.elapsed()).filter(|&time| time >= OUTAGE).unwrap_or_default();
            account.add(Instant::now(), due.elapsed().saturating_sub(SLACK).max(deafness));
            let (said, now) = (self.suspect_list.pauses(&me), account.at);
            let word = account.word(said);
            if word != said || (word > 0 && now >= told + REPEAT) {
                told = now;
                self.hear(me, word);
                fellows().iter().for_each(|fellow| self.node.send(fellow, &Message::Pauses(word)));
            }
            let mut words = lock(&self.heard);
            let lapsed = words.extract_if(.., |_, at| *at + 6 * REPEAT < now);
            lapsed.for_each(|(node, _)| self.suspect_list.note_pauses(node, 0));
        }
    }
}

struct Account {
    at: Instant,
    /// The share of its time that was lost, as of then.
    share: f64,
    /// When the last loss ended.
    counted: Instant,
}

impl Account {
    fn new(now: Instant) -> Self {
        Self { at: now, share: 0.0, counted: now }
    }

    /// Moves on to `now`. The last part of the time until then was `lost`, and may have been counted in part.
    fn add(&mut self, now: Instant, lost: Duration) {
        let kept = |time: Duration| (-time.div_duration_f64(LATELY)).exp();
        self.share = self.share * kept(now - self.at) + 1.0 - kept(lost.min(now - self.counted).min(LONGEST));
        self.at = now;
        if !lost.is_zero() {
            self.counted = now;
        }
    }

    /// What to say in place of `said`. Members differ while a word is on its way, so only a large change is told.
    fn word(&self, said: u16) -> u16 {
        let thousandths = (self.share * 1000.0) as u16;
        match thousandths {
            _ if thousandths.abs_diff(said) <= thousandths.max(said) / 4 => said,
            _ if thousandths < SuspectList::FEWEST_PAUSES / 2 => 0,
            _ => thousandths,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's last word after some spells, each of so many milliseconds of which the last so many were lost.
    fn word(spells: impl IntoIterator<Item = (u64, u64)>) -> u16 {
        let mut account = Account::new(Instant::now());
        spells.into_iter().fold(0, |said, (all, lost)| {
            account.add(account.at + Duration::from_millis(all), Duration::from_millis(lost));
            account.word(said)
        })
    }

    #[test]
    fn a_node_tells_of_the_share_that_it_loses_and_takes_that_back_in_two_minutes() {
        let (third, calm) = (|| [(600, 200)].repeat(200), [(200, 0)].repeat(600));
        assert!((250..=340).contains(&word(third())));
        assert_eq!(word([third(), calm.clone()].concat()), 0);
        assert_eq!(word([vec![(3_600_000, 3_600_000)], calm[..400].to_vec()].concat()), 0);
    }

    #[test]
    fn a_hiccup_is_not_told_and_an_outage_counts_once() {
        assert_eq!(word([(500, 300)]), 0);
        let outage = word([(1000, 0)].into_iter().chain((1200..=2000).step_by(200).map(|deaf| (200, deaf))));
        assert!((48..=66).contains(&outage), "{outage}");
    }
}
