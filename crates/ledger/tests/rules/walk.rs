//! A random walk. Its statements are about what the state expects, but often damaged *before* they are signed, with the real keys.
//! Every node applies whatever a block holds, so an entry that panicked would stop them all, and again at each restart.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Ballot, Choice, Offence, SigningKey, TwoBallots};
use ledgerline_ledger::*;
use ledgerline_sharing::{Digest, Prg};

use crate::fixture::*;
use crate::jobs::weighing;

const NODES: u32 = 12;

struct Walk {
    log: Log,
    coins: Prg,
    nodes: Vec<SigningKey>,
}

impl Walk {
    fn below(&mut self, bound: usize) -> usize {
        self.coins.below(bound as u64) as usize
    }

    /// One time in four, changes a byte or puts an extreme number somewhere, if that still decodes.
    fn damaged<T: BorshSerialize + BorshDeserialize>(&mut self, value: T) -> T {
        let mut bytes = borsh::to_vec(&value).unwrap();
        let (at, small) = (self.below(bytes.len()), [self.below(4) as u8]);
        let patch: &[u8] = match self.below(16) {
            0 => &small,
            1 => &[0; 8],
            2 => &[0xff; 4],
            3 => &[0xff; 8],
            _ => &[],
        };
        bytes[at..].iter_mut().zip(patch).for_each(|(byte, patch)| *byte = *patch);
        borsh::from_slice(&bytes).unwrap_or(value)
    }

    fn signed<T: Statement + BorshDeserialize>(&mut self, key: &SigningKey, statement: T) -> Signed<T> {
        let statement = self.damaged(statement);
        Signed::new(&self.log.network, key, statement)
    }

    fn attested<T: Statement + BorshDeserialize>(&mut self, members: &[SigningKey], statement: T) -> Attested<T> {
        let (statement, absent) = (self.damaged(statement), self.below(8));
        let signers = members.iter().enumerate().filter(|(seat, _)| *seat != absent);
        let digest = statement.digest(&self.log.network);
        Attested { signatures: signers.map(|(seat, key)| (seat as u8, key.sign(&digest))).collect(), statement }
    }

    fn resolved<T: Statement + BorshDeserialize>(&mut self, resolution: T) -> Resolved<T> {
        let unsigned = Resolved::new(self.damaged(resolution));
        (0..3).fold(unsigned, |resolved, group| resolved.signed_by(&self.log.network, &key("group", group)))
    }

    fn keys(&self, committee: &ledgerline_committee::Committee) -> Vec<SigningKey> {
        let key = |id| self.nodes.iter().find(|key| key.public() == id).unwrap().clone();
        committee.members.iter().map(|member| key(member.id)).collect()
    }

    fn of_a_node(&mut self) -> Option<Entry> {
        let (index, state) = (self.below(NODES as usize), self.log.state.clone());
        let node = self.nodes[index].clone();
        Some(match self.below(100) {
            ..40 => {
                let contact = self.log.contact(index as u32, state.position().0).statement;
                let contact = if self.below(20) == 0 {
                    self.signed(&node, contact)
                } else {
                    Signed::new(&self.log.network, &node, contact)
                };
                self.log.announce(self.log.vouch(index as u32 % 4, node.public(), Role::Node), contact)
            }
            40..45 => Entry::Alarm(self.signed(&node, Alarm { registration: state.registration() + 1 })),
            45..60 => Entry::Chime(state.chime(&self.log.network, self.log.now)?),
            60..70 => reveal(state.draw().awaited_round()?),
            70 if index < 2 => {
                let incarnation = |byte| Digest([byte; 32]);
                let first = Ballot { council: [0; 96], round: 1, incarnation: incarnation(0), choice: Choice::Nullify };
                let second = Ballot {
                    incarnation: incarnation(index as u8),
                    choice: Choice::Finalize(Digest::default()),
                    ..first
                };
                TwoBallots([first, self.damaged(second)].map(|ballot| ballot.sign(&node))).into()
            }
            _ => {
                let speech = match state.council().rotation() {
                    Rotation::RollCall(_) => Speech::Present(([127, 0, 0, 1], 9).into()),
                    _ if self.below(4) == 0 => Speech::Dealt(vec![1; 8]),
                    _ => Speech::Ready(Readiness { sharing: Digest::default(), key: [1; 96], exposed: Vec::new() }),
                };
                Entry::Council(self.signed(&node, Motion { term: state.council().issued(), speech }))
            }
        })
    }

    fn of_a_committee(&mut self) -> Option<Entry> {
        let (state, made_ms) = (self.log.state.clone(), self.log.now.time_ms);
        let it = state.partitions().nth(self.below(state.partitions().len()))?;
        let custody = it.custodies().nth(self.below(it.custodies().count()))?;
        let (members, partition, tenure) = (self.keys(&custody.committee), it.id, custody.tenure);
        let (member, batch) = (&members[self.below(4)], self.below(it.extent.batches as usize + 1) as u64);
        Some(match self.below(40) {
            ..6 => {
                let driver = self.below(50) as u32;
                let batch = self.damaged(self.log.batch(driver..driver + 1));
                Entry::Batch(self.log.date(FIRST, &[0, 1, 2], batch))
            }
            6..16 => {
                let missing = Ranges::from_iter((self.below(4) == 0).then_some(batch));
                let holding =
                    Holding { partition, tenure, as_of: state.position(), batches: it.extent.batches, missing };
                Entry::Holding(self.signed(member, holding))
            }
            16..26 => {
                let load = Load {
                    from: vec![it.tenure],
                    batches: (batch..it.extent.batches).into(),
                    transcripts: Digest(self.coins.bytes()),
                };
                let resharing = Resharing {
                    partition,
                    tenure,
                    made_ms,
                    loads: vec![load],
                    passed_over: Seats::default(),
                    sponsor: None,
                };
                Entry::Resharing(self.attested(&members, resharing))
            }
            26..37 => {
                let released = it.custodies().nth(self.below(it.custodies().count()))?.tenure;
                let stride = [Stride::Seat, Stride::Release(released)][self.below(2)];
                Entry::Handover(
                    self.attested(&members, Handover { partition, tenure, stride, made_ms, lower: Default::default() }),
                )
            }
            37 => Entry::Resignation(self.signed(member, Resignation { partition, tenure })),
            38 => {
                let outage = Outage::in_state(&state, 2 + self.below(2));
                self.resolved(Target::Lost { partition, outage, batches: (batch..batch + 1).into() }).into()
            }
            _ => {
                let finding = Finding {
                    culprit: self.nodes[0].public(),
                    offence: Offence::BadParcel,
                    evidence: Digest::default(),
                };
                let finding = self.damaged(finding);
                crate::verdicts::sworn(&self.log, finding, finding, &members)
            }
        })
    }

    fn of_a_job(&mut self) -> Option<Entry> {
        let (state, analyst) = (self.log.state.clone(), key("analyst", 0));
        let Some(job) = state.jobs().open().get(self.below(6)) else {
            let named = state.jobs().last_version().filter(|_| self.below(4) == 0).map(|it| it.position);
            let declaration = [Declaration::Rates, Declaration::Sums, Declaration::Review][self.below(3)];
            let request = JobRequest { declaration, without_lost: true, ..weighing(&self.log, 0, named, 1).statement };
            return Some(Entry::Job(self.signed(&analyst, request)));
        };
        let group = key("group", self.below(4) as u32);
        let (running, version, home) = match self.below(8) {
            0 => return Some(Entry::Cancel(self.signed(&analyst, Cancellation(job.id)))),
            1 => return Some(Entry::Abort(job.id)),
            2 | 3 => return Some(Entry::Approval(self.signed(&group, Approval(job.id)))),
            _ => state.jobs().under_way().last()?,
        };
        let (partition, tenure) = (home, state.partition(home).ok()?.tenure);
        let (home, job, round) = (self.keys(&state.partition(home).ok()?.committee), running.id, running.milestones);
        Some(match self.below(4) {
            3 => {
                let member = &home[self.below(home.len())];
                Entry::Inability(self.signed(member, Inability { job, partition, tenure, hindrance: Hindrance::Bug }))
            }
            0 => Entry::Opening(self.attested(&home, Opening { job, round })),
            1 => Entry::Milestone(self.attested(&home, Milestone { job, round, progress: vec![1; 8] })),
            _ => Entry::Outcome(
                self.attested(&home, Outcome { job, version: version.position, answer: Answer::Published(vec![1]) }),
            ),
        })
    }

    fn of_the_groups(&mut self) -> Entry {
        let (somebody, number) = (key("driver", self.below(50) as u32).public(), self.log.state.position().0);
        let resolution = match self.below(7) {
            0 => return Entry::Analyst(self.signed(&key("group", 3), Vouch { key: somebody, role: Role::Analyst })),
            1 => return self.resolved(Target::Driver(somebody)).into(),
            2 => Resolution::Withdraw(somebody),
            3 => Resolution::AddCities(vec!["reno".into()]),
            4 => Resolution::RaiseBound((1 << 22) + number),
            5 => Resolution::AcceptTurnout { after: self.log.state.turnout(&self.log.network).after, nodes: 4 },
            _ => Resolution::Expel(key("group", 3).public()),
        };
        self.resolved(resolution).into()
    }

    fn end_block(&mut self) {
        let ms = [1_000, 1_000, GRACE_MS, EPOCH_MS / 4][self.below(4)];
        let Log { state, network, now, .. } = &mut self.log;
        if let Rotation::Closing { .. } = state.council().rotation() {
            state.end_block(
                network,
                *now,
                Some(LastBlock { height: now.round, time_ms: now.time_ms, digest: Digest::default() }),
            );
        }
        self.log.wait(ms);
        let snapshot = Snapshot { state: self.log.state.clone(), ..Snapshot::default() };
        assert!(borsh::from_slice::<Snapshot>(&snapshot.encode().bytes).unwrap() == snapshot);
    }
}

/// The fixture checks that an entry which is refused changes nothing. `WALKS` makes a soak of it.
#[test]
fn no_entry_panics_or_leaves_a_state_that_cannot_travel() {
    let mut counted = BTreeSet::new();
    for seed in 0..std::env::var("WALKS").map_or(12, |walks| walks.parse().unwrap()) {
        let (log, coins) = (Log::founded(NODES, seed % 3), Prg::new(&Digest::of("walk", &seed).into()));
        let mut walk = Walk { log, coins, nodes: (0..NODES).map(|index| key("node", index)).collect() };
        for _ in 0..2500 {
            let entry = match walk.below(100) {
                ..50 => walk.of_a_node(),
                50..80 => walk.of_a_committee(),
                80..97 => walk.of_a_job(),
                97 => Some(walk.of_the_groups()),
                _ => {
                    walk.end_block();
                    None
                }
            };
            let Some(entry) = entry else { continue };
            let entry = if walk.below(8) == 0 { walk.damaged(entry) } else { entry };
            if walk.log.apply(&entry).is_ok() {
                counted.extend([borsh::to_vec(&entry).unwrap()[0]]);
                let bytes = borsh::to_vec(&Item::Entry(entry)).unwrap();
                assert!(!is_rubbish(&walk.log.network, &bytes), "the council would have left out an entry that counts");
            }
        }
    }
    assert!(counted.len() >= 20, "only these kinds of entry ever counted: {counted:?}");
}

#[test]
fn an_entry_that_causes_a_panic_changes_nothing_and_those_around_it_count() {
    struct Buggy;
    impl Beacon for Buggy {
        fn value(&self, _: u64, _: &[u8]) -> Option<Digest> {
            panic!("an overflow")
        }

        fn endorsed(&self, _: [u8; 96], _: &Digest, _: &[u8; 48]) -> bool {
            false
        }

        fn fits(&self, _: &[u8]) -> bool {
            false
        }
    }
    let mut log = Log::empty(4, 0);
    (0..4).for_each(|index| _ = log.apply(&log.join(index, 0)).unwrap());
    let [first, last] = [1, 2].map(|it| Entry::Analyst(log.vouch(0, key("analyst", it).public(), Role::Analyst)));
    let entries = [first.clone(), reveal(log.state.draw().awaited_round().unwrap()), last.clone()];
    let (state, outcomes) = log.state.after(&log.network, &Buggy, log.now, &entries);
    let positions = Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.map(|it| it.position)));
    assert_eq!(positions, [log.apply(&first), Err(Rejection::Malformed), log.apply(&last)]);
    assert!(positions[2].is_ok() && state == log.state);
}
