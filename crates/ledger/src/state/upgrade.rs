//! Which rules hold, and the switch from one to the next.

use std::sync::Arc;

use super::State;
use super::apply::Filing;
use super::extension::Extension;
use crate::{Event, Moment, Network, Position, Rejection, Rules};

impl State {
    /// The state before a network's first block.
    pub fn founding(network: &Network) -> Self {
        Self { extension: Extension::under(network.founding_rules()), ..Self::default() }
    }

    /// The rules by which the next entry is judged.
    pub fn rules(&self) -> Rules {
        self.extension.rules
    }

    /// Those by which the entry at a position was. A job's answer was worked out wholly under the rules of its record's position.
    pub fn rules_at(&self, position: Position) -> Rules {
        self.extension.ended.iter().find(|(_, last)| position <= *last).map_or(self.rules(), |(rules, _)| *rules)
    }

    pub(super) fn upgrade(&mut self, rules: Rules, not_before_ms: u64, now: Moment) -> Result<Filing, Rejection> {
        if now.unix_ms() < not_before_ms {
            return Err(Rejection::NotDue);
        }
        self.extension.ended.push((self.rules(), self.next()));
        self.extension.rules = rules;
        let opened = Arc::make_mut(&mut self.jobs).restart(now);
        Ok(self.publish(Event::Upgraded { rules, opened }))
    }
}
