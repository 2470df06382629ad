//! Fits glibc's allocator to a node, whose many short-lived threads pass large vectors to each other.
//!
//! Left alone it keeps a heap for each thread, so that a node stays at twice what it ever used at once, and it maps and
//! unmaps each large vector, which costs a page fault for every 4 kB. With other allocators this module does nothing.
#![cfg_attr(all(target_os = "linux", target_env = "gnu"), expect(unsafe_code, reason = "two calls into libc"))]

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
pub(crate) fn give_back() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes an integer, locks the allocator itself, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}
