//! Passing the council's key from one term to the next.

#[path = "support/plan.rs"]
mod plan;

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_council::*;
use ledgerline_sharing::Digest;
use tempfile::TempDir;
use tokio::time::timeout;

const DEADLINE: Duration = Duration::from_secs(120);

/// Founders 0 to 3, and their successors 4 to 7, of whom none has sat before.
struct Terms {
    group: GroupKey,
    founders: Vec<Config>,
    next: Vec<Config>,
    _folder: TempDir,
}

type Record = (PublicKey, Vec<u8>);

fn id(config: &Config) -> PublicKey {
    SigningKey::new(&config.identity).public()
}

fn ids(configs: &[Config]) -> Vec<PublicKey> {
    configs.iter().map(id).collect()
}

impl Terms {
    async fn found() -> Self {
        let folder = TempDir::new().unwrap();
        let founders: Vec<_> = (0..4).map(|index| plan::config(folder.path(), 4, index)).collect();
        let seat = |config: Config| Config { term: 3, members: config.members[4..].to_vec(), ..config };
        let next = (4..8).map(|index| seat(plan::config(folder.path(), 8, index))).collect();
        let group = timeout(DEADLINE, try_join_all(founders.iter().map(found))).await.unwrap().unwrap()[0];
        Self { group, founders, next, _folder: folder }
    }

    fn successors(&self) -> Vec<Successor> {
        self.next.iter().map(|config| Successor::new(config, self.group, &ids(&self.founders)).unwrap()).collect()
    }

    /// Has every founder deal for `term`. A letter from founder i gets to successor j if `arrives(i, j)`.
    fn deal(&self, term: u32, successors: &mut [Successor], arrives: fn(usize, usize) -> bool) -> Vec<Record> {
        let (founders, next) = (ids(&self.founders), ids(&self.next));
        let mut dealers: Vec<_> = self.founders.iter().map(|it| Predecessor::deal(it, term, &next).unwrap()).collect();
        for from in (0..4).chain(0..4) {
            let (dealer, letters) = &mut dealers[from];
            for (to, letter) in letters {
                let seat = next.iter().position(|id| id == to).unwrap();
                if let Some(reply) =
                    arrives(from, seat).then(|| successors[seat].read(&founders[from], letter)).flatten()
                {
                    dealer.acknowledged(to, &reply);
                }
            }
        }
        founders.into_iter().zip(dealers.into_iter().map(|(dealer, _)| dealer.record())).collect()
    }
}

fn inherit(successor: &mut Successor, records: &[Record]) -> Option<Inheritance> {
    successor.inherit(records.iter().map(|(dealer, record)| (*dealer, &record[..])))
}

async fn next(blocks: &mut Blocks) -> CertifiedBlock {
    timeout(DEADLINE, blocks.next()).await.expect("the council has stalled").unwrap()
}

#[tokio::test]
async fn new_members_go_on_under_the_same_key_from_the_last_block_of_the_old() {
    let terms = Terms::found().await;
    let resume = |config: &Config| Convened::resume(config.clone(), terms.group).unwrap();
    let mut old: Vec<_> = terms.founders.iter().map(|it| resume(it).open(Opening::genesis(&terms.group), 1)).collect();
    let mut successors = terms.successors();
    let records = terms.deal(3, &mut successors, |_, _| true);

    // Fewer than a quorum cannot end a term, however often they lead.
    old[..2].iter().for_each(|(council, _)| council.close());
    for _ in 0..3 {
        assert_eq!(next(&mut old[0].1).await.block.header.stage, Stage::Within);
    }
    old[2].0.close();
    let last = loop {
        let header = next(&mut old[0].1).await.block.header;
        if header.stage == Stage::Last {
            break header;
        }
    };

    old[0].0.submit("too late".into()).unwrap();
    let shares = Vec::from_iter(successors.iter_mut().map(|successor| inherit(successor, &records).unwrap()));
    let key = shares[0].key();
    let sit = |(share, config): (_, &Config)| {
        Convened::inherit(config.clone(), terms.group, share).unwrap().open(Opening::after(&last), 0)
    };
    let mut new: Vec<_> = shares.into_iter().zip(&terms.next).map(sit).collect();
    let first = next(&mut new[3].1).await;
    assert_eq!((first.verify(&key), first.verify(&terms.group)), (Ok(()), Err(Forged::Signature)));
    assert!(first.block.header.follows(&last) && first.block.header.height == last.height + 1);
    assert!(first.block.header.round > last.round);
    assert!(timeout(Duration::from_secs(2), old[0].1.next()).await.is_err());
    assert_eq!(old[0].0.waiting(), ["too late"]);
    assert_eq!(first.certificate.verify(&key, &Header { stage: Stage::Void, ..last }), Err(Forged::Void));

    let digest = Digest::of("statement", &1);
    assert_eq!(join_all(new[..2].iter().map(|(council, _)| council.endorse(digest))).await, [None, None]);
    let endorsements = join_all(new.iter().map(|(council, _)| council.endorse(digest))).await;
    let [lasting, term] = endorsements.into_iter().flatten().next().unwrap();
    assert!(terms.group.endorsed(&digest, &lasting) && key.endorsed(&digest, &term));

    // A member that loses its disk gets both shares back, and makes up a quorum with them.
    new[0].0.stop().await;
    std::fs::remove_dir_all(&terms.next[0].folder).unwrap();
    new[0] = resume(&terms.next[0]).open(Opening::after(&last), 0);
    assert_eq!(next(&mut new[0].1).await.block, first.block);
    let digest = Digest::of("statement", &2);
    let endorse = || join_all(new[..3].iter().map(|(council, _)| council.endorse(digest)));
    let endorsed = async {
        loop {
            if let Some(endorsement) = endorse().await[0] {
                break endorsement;
            }
        }
    };
    let [lasting, term] = timeout(DEADLINE, endorsed).await.unwrap();
    assert!(terms.group.endorsed(&digest, &lasting) && key.endorsed(&digest, &term));
}

#[tokio::test]
async fn a_lying_dealer_neither_stops_the_resharing_nor_exposes_anybody() {
    let terms = Terms::found().await;
    let other_term = terms.deal(2, &mut terms.successors(), |_, _| true);
    for lie in 0..4 {
        let mut successors = terms.successors();
        // The liar is founder 0. It keeps a part back, and so reveals it.
        let mut records = terms.deal(3, &mut successors, |from, to| (from, to) != (0, 1));
        match lie {
            0 => {}
            1 => records[0].1.reverse(),
            2 => records[0].1 = records[1].1.clone(),
            _ => records[0].1 = other_term[0].1.clone(),
        }
        assert!(lie == 0 || inherit(&mut successors[0], &records[..3]).is_none(), "two dealers are no quorum");
        let shares: Vec<_> = successors.iter_mut().map(|successor| inherit(successor, &records).unwrap()).collect();
        assert!(shares.iter().all(|share| share.sharing() == shares[0].sharing() && share.exposed().is_empty()));
        assert!(inherit(&mut successors[0], &records).is_none(), "a share that may have voted is not new twice");
    }
}

#[tokio::test]
async fn a_successor_that_honest_dealers_had_to_reveal_is_reported() {
    let terms = Terms::found().await;
    let mut successors = terms.successors();
    let records = terms.deal(3, &mut successors, |from, to| to != 2 || from >= 2);
    assert_eq!(inherit(&mut successors[0], &records).unwrap().exposed(), [id(&terms.next[2])]);
}

#[tokio::test]
async fn one_founders_word_for_the_old_sharing_is_not_enough_and_a_strangers_is_nothing() {
    let terms = Terms::found().await;
    let mut successor = terms.successors().remove(0);
    let letter = |from: usize, term| {
        let (_, letters) = Predecessor::deal(&terms.founders[from], term, &ids(&terms.next)).unwrap();
        letters.into_iter().find(|(to, _)| *to == id(&terms.next[0])).unwrap().1
    };
    let founders = ids(&terms.founders);
    assert_eq!(successor.read(&id(&terms.next[1]), &letter(0, 3)), None);
    assert_eq!(successor.read(&founders[0], &letter(0, 3)), None);
    assert_eq!(successor.read(&founders[0], &letter(0, 3)), None);
    assert!(successor.read(&founders[1], &letter(1, 3)).is_some());
    assert_eq!(successor.read(&founders[2], &letter(0, 3)), None, "it is not that founder's share");
}

#[tokio::test]
async fn a_successor_is_linked_only_once_it_hears_a_quorum() {
    let terms = Terms::found().await;
    let convene = |index: usize| Convened::resume(terms.next[index].clone(), terms.group).unwrap();
    let (mut first, _second) = (convene(0), convene(1));
    assert!(timeout(Duration::from_secs(3), first.linked()).await.is_err());
    let _third = convene(2);
    timeout(DEADLINE, first.linked()).await.unwrap();
}
