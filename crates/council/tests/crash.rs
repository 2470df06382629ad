//! Members are killed with SIGKILL in the middle of their work, and no block that any of them printed ever changes.

#[path = "support/plan.rs"]
mod plan;
#[path = "support/processes.rs"]
mod processes;

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use ledgerline_council::Block;
use libtest_mimic::{Arguments, Trial};
use processes::{Printed, Processes};

const SIZE: usize = 4;
const ALL: &[usize] = &[0, 1, 2, 3];
const VICTIMS: [&[usize]; 6] = [ALL, &[1], &[0, 2], ALL, &[3], ALL];

fn main() {
    block_on(processes::be_member_if_asked());
    // More rounds make a soak of it.
    let rounds = std::env::var("COUNCIL_CRASH_ROUNDS").map_or(VICTIMS.len(), |rounds| rounds.parse().unwrap());
    let tests = vec![
        Trial::test("killing_any_or_all_members_under_load_loses_no_final_block", move || {
            block_on(killing_any_or_all_members_under_load_loses_no_final_block(rounds));
            Ok(())
        }),
        Trial::test("a_paused_member_holds_nobody_up_and_catches_up", || {
            block_on(a_paused_member_holds_nobody_up_and_catches_up());
            Ok(())
        }),
    ];
    libtest_mimic::run(&Arguments::from_args(), tests).exit()
}

fn block_on(work: impl Future<Output = ()>) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work);
}

async fn killing_any_or_all_members_under_load_loses_no_final_block(rounds: usize) {
    let mut council = Processes::found(SIZE);
    let mut log = BTreeMap::<u64, Block>::new();
    let mut witness = |(member, group, certified): &Printed| {
        let block = &certified.block;
        let first_seen = log.entry(block.header.height).or_insert_with(|| {
            certified.verify(group).unwrap();
            block.clone()
        });
        assert_eq!(first_seen, block, "member {member} contradicts an earlier block");
    };
    for (round, victims) in VICTIMS.iter().cycle().take(rounds).enumerate() {
        commit_through_each(&mut council, round, &mut witness).await;
        for step in 0..40 + round * 7 % 50 {
            council.submit(step % SIZE, &format!("load {round} {step} {}", "x".repeat(step * 37))).await;
            tokio::time::sleep(Duration::from_millis(3)).await;
        }
        council.kill(victims).await;
        victims.iter().for_each(|&victim| council.start(victim));
    }
    commit_through_each(&mut council, rounds, &mut witness).await;
}

async fn a_paused_member_holds_nobody_up_and_catches_up() {
    let mut council = Processes::found(SIZE);
    let signal = |council: &Processes, member: usize, signal: &str| {
        let pid = council.children[member].as_ref().unwrap().id().unwrap();
        assert!(Command::new("sh").arg("-c").arg(format!("kill -{signal} {pid}")).status().unwrap().success());
    };
    commit_through_each(&mut council, 0, &mut |_| ()).await;
    // The second pause leaves a quorum only if the first sleeper votes again.
    for (sleeper, awake) in [(3, 0), (0, 3)] {
        signal(&council, sleeper, "STOP");
        for step in 0..20 {
            let entry = format!("{sleeper} sleeps {step} {}", "x".repeat(500_000));
            council.submit(awake, &entry).await;
            council.wait_for(awake, &entry, |_| ()).await;
        }
        signal(&council, sleeper, "CONT");
    }
    commit_through_each(&mut council, 1, &mut |_| ()).await;
}

/// A restarted member prints its whole log on the way to the new entry, so the witness sees all of it again.
async fn commit_through_each(council: &mut Processes, round: usize, witness: &mut impl FnMut(&Printed)) {
    for member in 0..SIZE {
        let entry = format!("round {round} through {member}");
        council.submit(member, &entry).await;
        council.wait_for(member, &entry, &mut *witness).await;
    }
}
