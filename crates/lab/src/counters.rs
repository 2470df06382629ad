//! What the kernel has counted of processes and of the loopback interface.

use std::fs;

use anyhow::Context;

/// The most that a process has held at once, in bytes.
pub fn peak_memory(pid: &u64) -> anyhow::Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).context("a node has died")?;
    field(status.split_once("VmHWM:").map(|parts| parts.1), 0).map(|kilobytes| kilobytes << 10)
}

pub fn cpu_ticks(pid: &u64) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let after_name = stat.rsplit_once(')').map(|parts| parts.1);
    Some(field(after_name, 11).ok()? + field(after_name, 12).ok()?)
}

pub fn loopback_bytes() -> anyhow::Result<u64> {
    field(fs::read_to_string("/proc/net/dev")?.split_once(" lo:").map(|parts| parts.1), 0)
}

fn field(text: Option<&str>, index: usize) -> anyhow::Result<u64> {
    text.and_then(|text| text.split_whitespace().nth(index)?.parse().ok()).context("the benchmark needs Linux's /proc")
}
