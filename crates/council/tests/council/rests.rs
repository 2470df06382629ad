//! Rests, which here would outlast the tests.

use std::time::Duration;

use ledgerline_council::{Header, leader};
use tokio::time::timeout;

use crate::threads::{DEADLINE, Threads};

const DAY: Duration = Duration::from_secs(86_400);
/// Longer than any timeout of a round.
const QUIET: Duration = Duration::from_secs(5);

/// Has every member rest after each block, as its node would, until no more come. Returns the last.
async fn lull(council: &mut Threads) -> Header {
    council.commit(0, "begin").await;
    for index in 1..4 {
        council.wait_for(index, &["begin".into()]).await;
    }
    let rest = async {
        loop {
            let last = council.log.last().unwrap().block.header;
            (0..4).for_each(|index| council.member(index).rest_after(last.height, Duration::ZERO, DAY));
            if timeout(QUIET, council.next(0)).await.is_err() {
                return last;
            }
            for index in 1..4 {
                council.next(index).await;
            }
        }
    };
    timeout(DEADLINE, rest).await.expect("the council does not rest")
}

#[tokio::test]
async fn a_resting_council_makes_no_block_until_an_entry_comes() {
    let mut council = Threads::found(4).await;
    lull(&mut council).await;
    council.commit(1, "wake").await;
}

#[tokio::test]
async fn an_entry_does_not_wait_out_the_rest_of_a_leader_that_has_died() {
    let mut council = Threads::found(4).await;
    let members = Vec::from_iter(council.config(0).members.iter().map(|member| member.key));
    let next = leader(lull(&mut council).await.round + 1, members.clone());
    let dead = members.iter().position(|member| *member == next).unwrap();
    council.stop(dead).await;
    council.commit((dead + 1) % 4, "wake").await;
}
