//! What the kernel has counted of processes and of the loopback interface.

use std::fs;

use anyhow::Context;

/// The most that a process has held at once, in bytes.
pub fn peak_memory(pid: &u64) -> anyhow::Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).context("a node has died")?;
    let (_, peak) = status.split_once("VmHWM:").context("a node has died")?;
    field(Some(peak), 0).map(|kilobytes| kilobytes << 10)
}

/// Has [`peak_memory`] count from now.
pub fn forget_peak(pid: &u64) -> std::io::Result<()> {
    fs::write(format!("/proc/{pid}/clear_refs"), "5")
}

/// The cores that this process may run on.
pub fn allowed_cores() -> anyhow::Result<Vec<usize>> {
    let status = fs::read_to_string("/proc/self/status")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let mut cores = Vec::new();
    for range in list.context("the benchmark needs Linux's /proc")?.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<usize>()?..=last.parse()?);
    }
    Ok(cores)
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
