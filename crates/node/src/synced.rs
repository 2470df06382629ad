//! Lets a test see what its thread has synced. In a simulated power cut, one sync often covers for another.
#![expect(unsafe_code, reason = "it stands in for two functions of the C library")]

use std::cell::RefCell;
use std::ffi::{c_int, c_long};
use std::path::PathBuf;

thread_local! {
    static SYNCED: RefCell<Option<Vec<PathBuf>>> = const { RefCell::new(None) };
}

/// The files and folders that some work syncs.
pub fn by(work: impl FnOnce()) -> Vec<PathBuf> {
    SYNCED.set(Some(Vec::new()));
    work();
    SYNCED.take().unwrap_or_default()
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync(libc::SYS_fsync, file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync(libc::SYS_fdatasync, file)
}

fn sync(call: c_long, file: c_int) -> c_int {
    let path = || std::fs::read_link(format!("/proc/self/fd/{file}"));
    SYNCED.with_borrow_mut(|synced| synced.iter_mut().for_each(|synced| synced.extend(path())));
    // SAFETY: the call takes a descriptor, and touches no memory.
    unsafe { libc::syscall(call, file) as c_int }
}
