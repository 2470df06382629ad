//! Fits glibc's allocator to a node, whose many short-lived threads pass large vectors to each other.
//!
//! Left alone it keeps a heap for each thread, so that a node stays at twice what it ever used at once, and it maps and
//! unmaps each large vector, which costs a page fault for every 4 kB. With other allocators this module does nothing.
#![cfg_attr(all(target_os = "linux", target_env = "gnu"), expect(unsafe_code, reason = "two calls into libc"))]

use std::fs;
use std::path::Path;

use crate::limits::NEARLY;

/// Has all threads share one heap, and reuse it. Call it before there are other threads.
pub fn share_one_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for (option, value) in
        [(libc::M_ARENA_MAX, 1), (libc::M_MMAP_THRESHOLD, 32 << 20), (libc::M_TRIM_THRESHOLD, 128 << 20)]
    {
        // SAFETY: it takes two integers, and locks the allocator itself.
        unsafe { libc::mallopt(option, value) };
    }
}

/// Returns the heap's free pages to the system.
pub fn give_back() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes an integer, locks the allocator itself, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// What the system lets this process have, if it is in a control group that has a limit.
pub fn allowed() -> Option<u64> {
    allowed_in(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").ok()?)
}

fn allowed_in(root: &Path, groups: &str) -> Option<u64> {
    let limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (root, names): (_, &[_]) = match controllers {
            "" => (root.to_owned(), &["memory.high", "memory.max"]),
            "memory" => (root.join("memory"), &["memory.limit_in_bytes"]),
            _ => return None,
        };
        let files = Path::new(group).ancestors().flat_map(|group| names.iter().map(move |name| group.join(name)));
        files.filter_map(|file| fs::read_to_string(root.join(file)).ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit).min()
}

/// Whether the process, but for so many bytes, is near a limit or near all that the machine has left for it. Only Linux says.
pub fn is_short(limit: u64, but_for: u64) -> bool {
    let bytes = |file, name| {
        let text = fs::read_to_string(file).ok()?;
        let kilobytes = text.lines().find_map(|line| line.strip_prefix(name))?.trim().strip_suffix(" kB")?;
        kilobytes.parse::<u64>().ok().map(|kilobytes| kilobytes << 10)
    };
    let Some(own) = bytes("/proc/self/status", "RssAnon:") else { return false };
    let most = bytes("/proc/meminfo", "MemAvailable:").map_or(limit, |left| limit.min(own + left));
    own.saturating_sub(but_for) as f64 > NEARLY * most as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_is_the_least_of_any_control_group_that_the_process_is_in() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("a/memory.max", "70"),
            ("a/b/memory.max", "max"),
            ("a/d/memory.high", "60"),
            ("memory/memory.limit_in_bytes", "50"),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), format!("{limit}\n")).unwrap();
        }
        let found =
            ["0::/a/b\n", "4:memory:/unseen\n3:cpu:/a\n0::/", "0::/c", "0::/a/d"].map(|it| allowed_in(root.path(), it));
        assert_eq!(found, [Some(70), Some(50), None, Some(60)]);
    }
}
