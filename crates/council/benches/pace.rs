//! What the council costs when idle, and how long an entry waits for it, with a process for each member.
//!
//! `cargo bench -p ledgerline-council -- 4 13 31`. Reads CPU time and memory from Linux's `/proc`.

#[path = "../tests/support/plan.rs"]
mod plan;
#[path = "../tests/support/processes.rs"]
mod processes;

use std::fs;
use std::time::{Duration, Instant};

use processes::Processes;
use tokio::time::{interval, sleep};

const IDLE: Duration = Duration::from_secs(10);
/// Between one entry's block and the next entry: longer than the spacing of blocks.
const PAUSE: Duration = Duration::from_millis(60);
const SECONDS_A_TICK: f64 = 0.01;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    processes::be_member_if_asked().await;
    let sizes: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    for size in if sizes.is_empty() { vec![4, 13, 31] } else { sizes } {
        measure(size).await;
    }
}

async fn measure(size: usize) {
    let start = Instant::now();
    let mut council = Processes::found(size);
    council.next().await;
    println!("{size} members: first block {:.1?} after the processes started", start.elapsed());
    sleep(Duration::from_secs(8)).await;

    let before = cpu_seconds(&council);
    sleep(IDLE).await;
    let share = (cpu_seconds(&council) - before) / IDLE.as_secs_f64() / size as f64;
    println!("  idle: {:.1}% of a core and {} MB each", 100.0 * share, resident_mb(&council) / size);

    waits(&mut council, "short entries", 100, 0).await;
    waits(&mut council, "entries of 1 MB", 10, 1_000_000).await;
    stream(&mut council).await;
    let down: Vec<_> = (size - (size - 1) / 3..size).collect();
    council.kill(&down).await;
    waits(&mut council, "f neighbours just killed", 2 * size, 0).await;
    waits(&mut council, "f neighbours still down", 100, 0).await;
}

/// Submits entries to member 0, one at a time, and times each until that member prints its block.
async fn waits(council: &mut Processes, label: &str, count: usize, padding: usize) {
    let mut waits = Vec::new();
    let before = cpu_seconds(council);
    for index in 0..count {
        sleep(PAUSE).await;
        let entry = format!("{label} {index} {}", "x".repeat(padding));
        let start = Instant::now();
        council.submit(0, &entry).await;
        council.wait_for(0, &entry, |_| ()).await;
        waits.push(start.elapsed());
    }
    let cpu = 1e3 * (cpu_seconds(council) - before) / (count * council.children.iter().flatten().count()) as f64;
    waits.sort();
    let [median, p95, max] = [count / 2, count * 95 / 100, count - 1].map(|rank| waits[rank].as_millis());
    println!("  {label} ({count}): median {median} ms, p95 {p95} ms, most {max} ms; {cpu:.1} ms of CPU a member each");
}

/// Submits 500 entries a second, of 1 kB each, to all members in turn.
async fn stream(council: &mut Processes) {
    const COUNT: usize = 2500;
    let size = council.children.len();
    let entry = |index: usize| format!("{index:1000}");
    let (start, before, mut ticks) = (Instant::now(), cpu_seconds(council), interval(Duration::from_millis(2)));
    for index in 0..COUNT {
        ticks.tick().await;
        council.submit(index % size, &entry(index)).await;
    }
    let share = (cpu_seconds(council) - before) / start.elapsed().as_secs_f64() / size as f64;
    council.wait_for(0, &entry(COUNT - 1), |_| ()).await;
    println!("  500 entries a second: {:.0}% of a core each", 100.0 * share);
}

/// The sum, over the running members, of the numbers at `places` after the name in `/proc/PID/stat`.
fn stat(council: &Processes, places: &[usize]) -> usize {
    let of = |pid| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let fields: Vec<_> = stat.rsplit(") ").next().unwrap().split(' ').collect();
        places.iter().map(|&place| fields[place].parse::<usize>().unwrap()).sum::<usize>()
    };
    council.children.iter().flatten().map(|child| of(child.id().unwrap())).sum()
}

fn cpu_seconds(council: &Processes) -> f64 {
    stat(council, &[11, 12]) as f64 * SECONDS_A_TICK
}

fn resident_mb(council: &Processes) -> usize {
    stat(council, &[21]) * 4096 / 1_000_000
}
