//! On any line, what the log accepts is in the end ordered, and retries never outgrow the line.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_council::{Block, Conduct, Config, Convened, Council, MAX_ENTRY_BYTES};
use ledgerline_sharing::{Prg, Seed};
use tokio::time::{sleep, timeout};

use crate::threads::{DEADLINE, Threads};
use crate::wires::{Line, wire};

fn quorum(size: usize) -> usize {
    size - (size - 1) / 3
}

/// A council in which all vote, on lines that have no limits yet. The last f members' settings are adjusted.
async fn behind_lines(size: usize, adjust: fn(Config) -> Config) -> (Threads, Arc<[Line]>) {
    let (mut council, lines) = (Threads::found(size).await, (0..size).map(|_| Line::default()).collect());
    for index in 0..size {
        council.stop(index).await;
    }
    for index in 0..size {
        let config = wire(&lines, index, council.config(index)).await;
        council.start_as(if index >= quorum(size) { adjust(config) } else { config }, index, 1);
    }
    let all_vote = async {
        while !(0..size).all(|index| council.member(index).is_voting()) {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(DEADLINE, all_vote).await.expect("a member never came to vote");
    (council, lines)
}

/// No two of its pieces are alike.
fn noise(length: usize) -> Bytes {
    let mut coins = Prg::new(&Seed::fresh());
    std::iter::repeat_with(|| coins.bytes::<32>()).flatten().take(length).collect()
}

/// Offers entries to a member every second, as their posters would, for as long as `posters` lives.
fn keep_offering(member: &Council, entries: Vec<Bytes>, posters: &mut tokio::task::JoinSet<()>) {
    let member = member.clone();
    entries.iter().for_each(|entry| member.submit(entry.clone()).unwrap());
    posters.spawn(async move {
        loop {
            sleep(Duration::from_secs(1)).await;
            member.waiting().into_iter().for_each(|entry| _ = member.submit(entry));
        }
    });
}

/// Three copies of it take a leader twelve seconds.
#[tokio::test]
async fn the_longest_entry_crosses_narrow_lines_once_and_short_ones_overtake_it() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    lines.iter().for_each(|line| line.up.limit(2000));
    let (long, mut posters) = (noise(MAX_ENTRY_BYTES), Default::default());
    keep_offering(council.member(0), vec![long.clone()], &mut posters);
    council.commit(0, noise(600)).await;
    assert!(council.log.iter().all(|it| !it.block.entries.contains(&long)), "the short entry had to wait");
    council.wait_for(0, &[long]).await;
    let most = lines.iter().map(|line| line.down.bytes()).max().unwrap();
    assert!((MAX_ENTRY_BYTES..2 * MAX_ENTRY_BYTES).contains(&most), "a member was sent {most} bytes");
}

/// Three copies of it take a leader ten seconds, and every member has been offered half.
#[tokio::test]
async fn a_backlog_that_no_view_could_carry_is_ordered_though_a_member_is_dead() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    council.stop(3).await;
    lines.iter().for_each(|line| line.up.limit(250));
    let (answers, mut posters) = (Vec::from_iter((0..200).map(|_| noise(520))), Default::default());
    (0..3).for_each(|index| keep_offering(council.member(index), answers[50 * index..][..100].into(), &mut posters));
    council.wait_for(0, &answers).await;
}

/// The block takes eight seconds of its line, and the engine waits two for a reply.
#[tokio::test]
async fn a_slow_member_fetches_a_long_block_once_and_then_makes_up_the_quorum() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    council.stop(3).await;
    let long = noise(MAX_ENTRY_BYTES);
    council.commit(0, long.clone()).await;
    lines[3].down.limit(1000);
    council.start_as(wire(&lines, 3, council.config(3)).await, 3, 1);
    council.wait_for(3, &[long]).await;
    council.commit(3, "it is back").await;
    council.stop(1).await;
    council.commit(3, "the quorum needs it").await;
    assert!(lines[3].down.bytes() < 2 * MAX_ENTRY_BYTES, "it was sent {} bytes", lines[3].down.bytes());
}

/// As with full queues in the modems, or slow disks.
#[tokio::test]
async fn the_log_goes_on_and_survives_a_restart_though_a_proposal_and_its_votes_take_longer_than_a_view() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    lines.iter().for_each(|line| line.up.delay(Duration::from_millis(1700)));
    council.commit(0, "slowly").await;
    lines.iter().for_each(|line| line.up.delay(Duration::from_millis(250)));
    for index in 0..4 {
        council.stop(index).await;
    }
    for index in 0..4 {
        council.start_as(wire(&lines, index, council.config(index)).await, index, 1);
    }
    council.commit(0, "and again").await;
}

/// No member would vote for a block that is so old, while views are short.
#[tokio::test]
async fn the_log_goes_on_though_every_proposal_takes_over_ten_seconds_to_cross() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    // A line that is silent for so long at once would count as cut.
    for step in 1..=3 {
        lines.iter().for_each(|line| line.up.delay(Duration::from_millis(3400) * step));
        sleep(Duration::from_secs(5)).await;
    }
    council.member(0).submit("very slowly".into()).unwrap();
    // Five views must fail before the timeouts are long enough.
    sleep(Duration::from_secs(60)).await;
    council.wait_for(0, &["very slowly".into()]).await;
}

/// The engine forgets a request after two seconds.
#[tokio::test]
async fn a_member_fetches_the_blocks_that_it_missed_though_every_reply_is_late() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    council.stop(3).await;
    council.commit(0, "meanwhile").await;
    council.stop(1).await;
    lines[3].down.delay(Duration::from_millis(2100));
    council.start_as(wire(&lines, 3, council.config(3)).await, 3, 1);
    council.wait_for(3, &["meanwhile".into()]).await;
}

#[tokio::test]
async fn members_that_wait_for_their_term_greet_each_other_ever_more_seldom() {
    let (mut council, lines) = behind_lines(4, |config| config).await;
    let mut waiting = Vec::new();
    for index in 0..4 {
        council.stop(index).await;
        waiting.push(Convened::resume(wire(&lines, index, council.config(index)).await, council.group).unwrap());
    }
    for member in &mut waiting {
        timeout(DEADLINE, member.linked()).await.expect("a member heard too few");
    }
    sleep(Duration::from_secs(4)).await;
    let (before, began) = (lines[0].up.bytes(), tokio::time::Instant::now());
    sleep(Duration::from_secs(4)).await;
    let rate = (lines[0].up.bytes() - before) as f64 / began.elapsed().as_secs_f64();
    assert!(rate < 1000.0, "it sends {rate} bytes a second");
}

fn stuffing_blocks(config: Config) -> Config {
    struct Stuffer;
    impl Conduct for Stuffer {
        fn proposing(&self, block: &mut Block) -> bool {
            block.entries = vec![noise(MAX_ENTRY_BYTES), noise(MAX_ENTRY_BYTES)];
            true
        }
    }
    Config { conduct: Arc::new(Stuffer), ..config }
}

fn stuff_queue(member: &Council) {
    for (count, length) in [(3, MAX_ENTRY_BYTES), (40, 40_000), (400, 3000)] {
        (0..count).for_each(|_| member.submit(noise(length)).unwrap());
    }
}

#[tokio::test]
async fn a_member_that_stuffs_its_queue_and_its_blocks_with_long_entries_keeps_nobody_out() {
    let (mut council, lines) = behind_lines(4, stuffing_blocks).await;
    lines[..3].iter().for_each(|line| line.up.limit(1000));
    stuff_queue(council.member(3));
    for (index, length) in [(0, 600), (1, 100_000), (2, 5000), (0, 600)] {
        let (entry, mut posters) = (noise(length), Default::default());
        keep_offering(council.member(index), vec![entry.clone()], &mut posters);
        council.wait_for(index, &[entry]).await;
    }
}

/// The recommended council, on uplinks of 10 Mbit/s that are 60 ms long. Each test prints what it has measured.
mod of_31 {
    use tokio::task::JoinSet;
    use tokio::time::Instant;

    use super::*;

    const SIZE: usize = 31;
    /// What P17 allows after a fault.
    const PATIENCE: Duration = Duration::from_secs(180);

    /// The longest entry and 800 answers to a registration come at once. Meanwhile one batch after another must get in.
    async fn orders_everything(mut council: Threads, lines: &[Line], running: usize) {
        for line in lines {
            line.up.limit(10_000);
            line.up.delay(Duration::from_millis(60));
        }
        (1..running).for_each(|index| council.start_reading(index));
        let (honest, began, mut posters) = (quorum(SIZE), Instant::now(), JoinSet::new());
        let answers = Vec::from_iter((0..800).map(|_| noise(520)));
        for index in 0..honest {
            let posted_here = [index, (index + 1) % honest].map(|first| answers[first..].iter().step_by(honest));
            keep_offering(council.member(index), posted_here.into_iter().flatten().cloned().collect(), &mut posters);
        }
        let longest = vec![noise(MAX_ENTRY_BYTES)];
        (0..2).for_each(|index| keep_offering(council.member(index), longest.clone(), &mut posters));

        let (mut awaited, mut waits) =
            (vec![("the registration", answers), ("the longest entry", longest)], Vec::new());
        while !awaited.is_empty() {
            let (batch, posted, read) = (vec![noise(2000)], Instant::now(), council.log.len());
            keep_offering(council.member(waits.len() % honest), batch.clone(), &mut posters);
            council.wait_for(0, &batch).await;
            waits.push(posted.elapsed());
            awaited.retain_mut(|(name, entries)| {
                assert!(began.elapsed() < PATIENCE, "{name} is late, and batches took {waits:.1?}");
                entries.retain(|entry| council.log[read..].iter().all(|it| !it.block.entries.contains(entry)));
                if entries.is_empty() {
                    println!("{name} was ordered within {:.0?}", began.elapsed());
                }
                !entries.is_empty()
            });
        }
        println!("batches took {waits:.1?}");
    }

    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "takes minutes, and several cores"]
    async fn the_longest_entry_and_a_registration_are_ordered_beside_batches() {
        let (council, lines) = behind_lines(SIZE, |config| config).await;
        orders_everything(council, &lines, SIZE).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "takes minutes, and several cores"]
    async fn so_they_are_while_ten_are_dead() {
        let (mut council, lines) = behind_lines(SIZE, |config| config).await;
        for index in quorum(SIZE)..SIZE {
            council.stop(index).await;
        }
        orders_everything(council, &lines, quorum(SIZE)).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    #[ignore = "takes minutes, and several cores"]
    async fn so_they_are_while_ten_with_wide_lines_stuff_their_queues_and_blocks() {
        let (council, lines) = behind_lines(SIZE, stuffing_blocks).await;
        (quorum(SIZE)..SIZE).for_each(|index| stuff_queue(council.member(index)));
        orders_everything(council, &lines[..quorum(SIZE)], SIZE).await;
    }
}
