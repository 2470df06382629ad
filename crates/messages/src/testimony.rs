//! A node's signed word on what the log says, for browsers, which can neither replay the log nor plan a query.
//!
//! One node's word proves nothing. The same words from t+1 members of a committee have an honest member behind them.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::Signature;
use ledgerline_ledger::Statement;
use ledgerline_query::{Heading, Question};
use serde::{Deserialize, Serialize};

/// Asks for a node's account of some matter.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Testify {
    /// What about.
    pub matter: Matter,
    /// The caller's own, so that no earlier testimony can be passed off as this one.
    #[serde(with = "hex")]
    pub nonce: [u8; 16],
}

/// What a node can testify to.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "about", rename_all = "snake_case")]
pub enum Matter {
    /// A driver's saved uploads. Only the members of its committee know.
    Uploads {
        /// The pseudonym.
        #[serde(with = "hex")]
        driver: [u8; 32],
        /// The sequence number of the first that is wanted.
        from: u64,
    },
    /// What a question would publish, and what it weighs.
    Cost {
        /// The question.
        question: Question,
        /// What a study's file has at its top.
        #[serde(default, skip_serializing_if = "Heading::is_empty")]
        heading: Heading,
        /// The version that it would name.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        version: Option<u64>,
    },
    /// The latest questions.
    Questions,
    /// How far a recent job has come, and its answer.
    Job {
        /// Its name.
        #[serde(with = "hex")]
        job: [u8; 32],
    },
    /// The latest questions whose SQL has some text in it.
    Search {
        /// In lower case, and without spaces.
        text: String,
    },
    /// The questions that wait for review.
    Held,
    /// What a reviewer should know of one.
    Brief {
        /// Its job.
        #[serde(with = "hex")]
        job: [u8; 32],
    },
    /// The latest of the jobs that are open or finished recently, each with how far it has come.
    Jobs(Selection),
    /// What earlier editions have shown, where a recent job's answer withholds cells.
    Earlier {
        /// Its name.
        #[serde(with = "hex")]
        job: [u8; 32],
    },
    /// The latest standing studies that have been approved, however old.
    Standing,
    /// The runs of one.
    Series {
        /// Its name.
        #[serde(with = "hex")]
        job: [u8; 32],
    },
}

/// Which jobs are to be listed. A page compares the account with what it asked, so what it left out stays out.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Selection {
    /// Only this analyst's, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub analyst: Option<String>,
    /// Only those at this stage.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stage: Option<String>,
    /// Only those that were asked before this record of the public history.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before: Option<u64>,
}

impl Matter {
    /// Whether it may cost a member some work, so that callers are served by turns. Saving never waits for that.
    pub fn takes_turns(&self) -> bool {
        !matches!(self, Self::Uploads { .. })
    }

    /// Whether it is longer than any that needs asking. A gateway copies a matter for each member, who holds it while it
    /// waits its turn, so neither takes such a one.
    pub fn is_too_long(&self) -> bool {
        // The log takes no question of more than 16 kB.
        let most = if matches!(self, Self::Cost { .. }) { (16 << 10) + 128 } else { 256 };
        !borsh::object_length(self).is_ok_and(|length| length <= most)
    }
}

/// JSON: the [`Testify`] as `asked`, and what the log says as `found`. Honest nodes write the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Account(pub String);

impl Statement for Account {
    const DOMAIN: &'static str = "testimony";
}

/// An account, and its witness's signature.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// What is said.
    pub account: Account,
    /// On its digest.
    pub signature: Signature,
}
