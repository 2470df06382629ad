//! A member with a real seat sends the others damaged copies of all that they say, on every channel, and damaged answers.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use futures::future::{join_all, try_join_all};
use ledgerline_committee::SigningKey;
use ledgerline_sharing::{Digest, Prg, Seed};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::ballots::{Ballots, Sealed};
use crate::config::Seats;
use crate::inquiry::{Question, Ticket, encode};
use crate::mesh::{Channel, Mesh, Receiver, Sender};
use crate::rejoin::{Report, Stance};
use crate::runtime::{Context, Running};
use crate::{Config, Convened, GroupKey, Member, Opening, found};

/// The engine shuts a peer out at its first malformed message on some channels, so each of those has a run of its own.
const RUNS: [&[Channel]; 5] = [
    &[
        Channel::Entries,
        Channel::Questions,
        Channel::Endorsements,
        Channel::Ballots,
        Channel::Greetings,
        Channel::Pieces,
    ],
    &[Channel::Votes],
    &[Channel::Certificates],
    &[Channel::Blocks],
    &[Channel::MissingBlocks, Channel::MissingCertificates],
];

fn damaged(model: &[u8], coins: &mut Prg) -> Vec<u8> {
    let mut bytes = model.to_vec();
    let reach = [16, 64, usize::MAX][coins.below(3) as usize];
    let at = coins.below(bytes.len().min(reach) as u64 + 1) as usize;
    match coins.below(6) {
        0 => bytes.truncate(at),
        1 => bytes.extend(coins.bytes::<8>()),
        2 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
        3 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0),
        4 => bytes[at..].iter_mut().take(1).for_each(|byte| *byte ^= 1 << coins.below(8)),
        _ => {}
    }
    bytes
}

/// Sends damaged copies of the last that it has heard, or of its own questions.
async fn babble(mut sender: impl commonware_p2p::Sender, mut receiver: impl commonware_p2p::Receiver, mut coins: Prg) {
    let questions = [
        Question::Outcome,
        Question::Position,
        Question::Finalization { height: 1 },
        Question::Piece { helpers: vec![0, 1, 2] },
    ];
    let mut heard = None;
    for question in questions.iter().cycle() {
        if let Ok(Ok((_, bytes))) = timeout(Duration::from_millis(20), receiver.recv()).await {
            heard = Some(bytes.as_ref().to_vec());
        }
        let model = heard.clone().filter(|_| coins.below(4) > 0).unwrap_or_else(|| encode(&([0u8; 16], question)));
        sender.send(Recipients::All, damaged(&model, &mut coins), false);
    }
}

async fn misinform(mut questions: Receiver, mut answers: Sender, mut coins: Prg) {
    while let Ok((peer, bytes)) = questions.recv().await {
        let Ok((ticket, _)) = borsh::from_slice::<(Ticket, Question)>(bytes.as_ref()) else { continue };
        for stance in [Stance::Starting, Stance::Forgetful, Stance::Voting(Some(u64::MAX))] {
            let report = Report { stance, finalization: Some(vec![0; 131]), vote: Some(vec![1; 100]) };
            answers.send(
                Recipients::One(peer.clone()),
                encode(&(ticket, damaged(&encode(&report), &mut coins))),
                false,
            );
        }
    }
}

async fn misbehave(context: Context, config: Config, group: GroupKey, run: usize) {
    let namespace = crate::engine::namespace(&group, config.term);
    let mut mesh = Mesh::new(&context, &Seats::new(&config).unwrap(), config.listen, &namespace);
    let coins = |channel: Channel| Prg::new(&Digest::of("hostile", &(run, channel as u8)).into());
    let mut tasks = Vec::<futures::future::LocalBoxFuture<()>>::new();
    let mut rest = vec![
        Channel::Votes,
        Channel::Certificates,
        Channel::MissingCertificates,
        Channel::Blocks,
        Channel::MissingBlocks,
        Channel::Pieces,
    ];
    rest.extend([Channel::Entries, Channel::Questions, Channel::Endorsements, Channel::Greetings, Channel::Ballots]);
    let (answers, _unread) = mesh.open(Channel::Answers);
    let ballots = Ballots::new(&config, group, watch::Sender::default(), answers.clone());
    for channel in rest {
        let (sender, mut receiver) = mesh.open(channel);
        tasks.push(match channel {
            _ if RUNS[run].iter().all(|&it| it as u8 != channel as u8) => match channel {
                Channel::Questions => Box::pin(misinform(receiver, answers.clone(), coins(channel))),
                _ => Box::pin(async move { while receiver.recv().await.is_ok() {} }),
            },
            Channel::Votes => {
                Box::pin(babble(Sealed(sender, ballots.clone()), Sealed(receiver, ballots.clone()), coins(channel)))
            }
            _ => Box::pin(babble(sender, receiver, coins(channel))),
        });
    }
    let _links = mesh.start();
    join_all(tasks).await;
}

#[tokio::test]
async fn nothing_that_a_member_sends_stops_another_or_keeps_it_from_starting() {
    let (folder, root) = (tempfile::tempdir().unwrap(), Seed::fresh());
    let host = Ipv4Addr::new(127, root.0[0] | 1, root.0[1], root.0[2] & 0x7f | 1);
    let address = |index: u16| SocketAddr::from((host, 19_400 + index));
    let members = [0, 1, 2, 3]
        .map(|index| Member { key: SigningKey::new(&root.derive(&index)).public(), address: address(index) });
    let configs = [0u16, 1, 2, 3].map(|index| Config {
        patience: Duration::from_millis(500),
        ..Config::new(folder.path().join(index.to_string()), root.derive(&index), address(index), members.into())
    });
    let group = try_join_all(configs.iter().map(found)).await.unwrap()[0];
    for run in 0..RUNS.len() {
        let config = configs[3].clone();
        let liar = Running::start(&configs[3], move |context| misbehave(context, config, group, run)).unwrap();
        let start =
            |config: &Config| Convened::resume(config.clone(), group).unwrap().open(Opening::genesis(&group), 1);
        let mut honest = Vec::from_iter(configs[..3].iter().map(start));
        sleep(Duration::from_secs(1)).await;
        for (index, (member, blocks)) in honest.iter_mut().enumerate() {
            let entry = bytes::Bytes::from(format!("run {run} through {index}"));
            member.submit(entry.clone()).unwrap();
            let is_final =
                async { while !blocks.next().await.expect("it has stopped").block.entries.contains(&entry) {} };
            timeout(Duration::from_secs(120), is_final).await.expect("the council has stalled");
        }
        for (member, _) in honest {
            assert!(member.caught().borrow().keys().all(|caught| *caught == members[3].key));
            member.stop().await;
        }
        liar.stop().await;
    }
}
