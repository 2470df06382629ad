//! How much of its time this node has lately kept its fellows waiting, which it tells them.
//!
//! Every step of an attempt waits for the whole crew, so a slow member must be left out before work begins. Only the member sees
//! all of its pauses, in an idle network too. On its word all agree, itself included, and it is taken back once it has recovered.
//! A liar gains only what silence would give it. See journal/slow-members.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::{PublicKey, Slowness, SuspectList};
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
/// A share is a moving average over about so long.
const LATELY: Duration = Duration::from_secs(30);
/// Only jobs show a slow processor, so the time between them passes so many times more slowly for that.
const IDLING: u32 = 20;
/// One long absence counts for no more. It says little of what is to come.
const LONGEST: Duration = Duration::from_secs(5);
/// A word is repeated so often, and lapses if it has not been six times over.
const REPEAT: Duration = Duration::from_secs(10);

/// This node's accounts, and the words of others.
pub struct Timekeeper {
    node: Arc<Node>,
    suspect_list: SuspectList,
    behind: Mutex<Account>,
    /// When each word came.
    words: Mutex<BTreeMap<PublicKey, Instant>>,
}

impl Timekeeper {
    pub(crate) fn new(node: Arc<Node>, suspect_list: SuspectList) -> Self {
        Self { node, suspect_list, behind: Mutex::new(Account::new(Instant::now())), words: Mutex::default() }
    }

    /// Takes a node's word.
    pub fn hear(&self, node: PublicKey, word: Slowness) {
        lock(&self.words).insert(node, Instant::now());
        self.suspect_list.note_slowness(node, word);
    }

    /// Notes that the messages of over t members have waited since some time for one of a job's workers.
    pub(crate) fn note_backlog(&self, since: Instant) {
        lock(&self.behind).lose(Instant::now(), since.elapsed());
    }

    /// Tells one more node, if there is anything to tell.
    pub(crate) fn tell(&self, node: &PublicKey) {
        let said = self.suspect_list.slowness(&self.node.id());
        if said != Slowness::default() {
            self.node.send(node, &Message::Slowness(said));
        }
    }

    /// Keeps the accounts, for ever. To others a line that is down is a pause too, so during a job `last_heard` says when bytes last came.
    pub(crate) async fn run(
        &self,
        fellows: impl Fn() -> BTreeSet<PublicKey>,
        last_heard: impl Fn() -> Option<Instant>,
    ) -> ! {
        let (me, mut now) = (self.node.id(), Instant::now());
        let (mut paused, mut told, mut heard) = (Account::new(now), now, now);
        loop {
            sleep_until(now + GLANCE).await;
            let (passed, in_job) = (std::mem::replace(&mut now, Instant::now()).elapsed(), last_heard());
            heard = heard.max(in_job.unwrap_or(now));
            let deafness = Some(heard.elapsed()).filter(|&time| time >= OUTAGE).unwrap_or_default();
            paused.age(passed);
            paused.lose(now, passed.saturating_sub(GLANCE + SLACK).max(deafness));
            lock(&self.behind).age(if in_job.is_some() { passed } else { passed / IDLING });

            let said = self.suspect_list.slowness(&me);
            let word = Slowness {
                paused: paused.word(said.paused, Slowness::LEAST.paused),
                behind: lock(&self.behind).word(said.behind, Slowness::LEAST.behind),
            };
            if word != said || (word != Slowness::default() && now >= told + REPEAT) {
                told = now;
                self.hear(me, word);
                fellows().iter().for_each(|fellow| self.node.send(fellow, &Message::Slowness(word)));
            }
            let mut words = lock(&self.words);
            let lapsed = words.extract_if(.., |_, at| *at + 6 * REPEAT < now);
            lapsed.for_each(|(node, _)| self.suspect_list.note_slowness(node, Slowness::default()));
        }
    }
}

/// The share of its time that a node has lost in one way.
struct Account {
    share: f64,
    /// When the last loss ended.
    counted: Instant,
}

impl Account {
    fn new(now: Instant) -> Self {
        Self { share: 0.0, counted: now }
    }

    fn age(&mut self, time: Duration) {
        self.share *= kept(time);
    }

    /// The last so long until `now` was lost, and may have been counted in part.
    fn lose(&mut self, now: Instant, lost: Duration) {
        if !lost.is_zero() {
            self.share += 1.0 - kept(lost.min(now.saturating_duration_since(self.counted)).min(LONGEST));
            self.counted = self.counted.max(now);
        }
    }

    /// The thousandths to tell in place of `said`. Members differ while a word is on its way, so only a large change is told, and
    /// nothing that is far from the `least` that matters.
    fn word(&self, said: u16, least: u16) -> u16 {
        let thousandths = (self.share * 1000.0) as u16;
        match thousandths {
            _ if thousandths.abs_diff(said) <= thousandths.max(said) / 4 => said,
            _ if thousandths < least / 3 => 0,
            _ => thousandths,
        }
    }
}

fn kept(time: Duration) -> f64 {
    (-time.div_duration_f64(LATELY)).exp()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node's last word after some spells, each of so many milliseconds of which the last so many were lost.
    fn word(spells: impl IntoIterator<Item = (u64, u64)>) -> u16 {
        let mut now = Instant::now();
        let mut account = Account::new(now);
        spells.into_iter().fold(0, |said, (all, lost)| {
            now += Duration::from_millis(all);
            account.age(Duration::from_millis(all));
            account.lose(now, Duration::from_millis(lost));
            account.word(said, Slowness::LEAST.paused)
        })
    }

    #[test]
    fn a_node_tells_of_the_share_that_it_loses_and_takes_that_back_in_two_minutes() {
        let (third, calm) = (|| [(600, 200)].repeat(200), [(200, 0)].repeat(600));
        assert!((240..=340).contains(&word(third())));
        assert_eq!(word([third(), calm.clone()].concat()), 0);
        assert_eq!(word([vec![(3_600_000, 3_600_000)], calm].concat()), 0);
    }

    #[test]
    fn a_hiccup_is_not_told_and_an_outage_counts_once() {
        assert_eq!(word([(500, 250)]), 0);
        let outage = word([(1000, 0)].into_iter().chain((1200..=2000).step_by(200).map(|deaf| (200, deaf))));
        assert!((48..=66).contains(&outage), "{outage}");
    }
}
