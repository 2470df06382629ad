//! Review: member groups sign for the questions that are not standard, one at a time or by template.
//!
//! The log cannot plan a question. So a request declares its class, the log holds the job by that, and the home refuses a
//! job whose plan says otherwise.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_query::{self as query, Plan};
use ledgerline_sharing::Digest;

use crate::{JobId, Rejection, Statement};

/// How many templates one group may ever sign for or against.
const MAX_TEMPLATES_OF_A_GROUP: usize = 1024;

/// What a request says of its question's plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Declaration {
    /// How it may come to run.
    pub class: Class,
    /// The hash of its [template](Plan::template) and its class. So the approval of sums by month does not let through sums by
    /// the second, which differ only in their constants.
    pub template: Digest,
}

/// All that the log needs of a [`query::Class`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// It runs at once.
    #[default]
    Rates,
    /// It runs once it passes the sums test. This is the [digest](query::Sums::digest) of its cells.
    Sums(Digest),
    /// It runs once it is approved.
    Review,
}

impl Declaration {
    /// The true one.
    pub fn of(plan: &Plan) -> Self {
        let class = match plan.class() {
            query::Class::Rates => Class::Rates,
            query::Class::Sums(sums) => Class::Sums(sums.digest()),
            query::Class::Review(_) => Class::Review,
        };
        Self { class, template: Digest::of("template", &(plan.class().name(), plan.template())) }
    }
}

/// What a member group signs as a reviewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Approval {
    /// For one held job.
    Job(JobId),
    /// For every question that has this template, whatever its constants and whoever asks it.
    Template(Digest),
    /// Takes that back for good, so that it cannot be replayed.
    Retraction(Digest),
}

impl Statement for Approval {
    const DOMAIN: &'static str = "approval";
}

/// For each member group, the templates that it has signed, and whether it still approves of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Templates(BTreeMap<PublicKey, BTreeMap<Digest, bool>>);

impl Templates {
    pub fn sign(&mut self, group: PublicKey, template: Digest, approves: bool) -> Result<(), Rejection> {
        let signed = self.0.get(&group);
        match signed.and_then(|signed| signed.get(&template)) {
            Some(&earlier) if earlier == approves => return Err(Rejection::Repeated),
            Some(false) => return Err(Rejection::Retracted),
            None if signed.map_or(0, BTreeMap::len) >= MAX_TEMPLATES_OF_A_GROUP => return Err(Rejection::TooLarge),
            _ => {}
        }
        self.0.entry(group).or_default().insert(template, approves);
        Ok(())
    }

    pub fn approves(&self, group: &PublicKey, template: &Digest) -> bool {
        self.0.get(group).and_then(|signed| signed.get(template)) == Some(&true)
    }
}

/// Who reviews today, and how many of them must sign.
pub(crate) struct Reviewers {
    pub groups: BTreeSet<PublicKey>,
    pub needed: usize,
}
