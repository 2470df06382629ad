//! Takes the place of a few of the C library's functions, in this program alone, as Shadow and madsim do. On the simulator's
//! thread they are answered by [`system`]. On any other they go to the kernel, as usual.
#![expect(unsafe_code, reason = "it defines functions of the C library")]

use std::sync::OnceLock;

use ledgerline_lab::world::system;
use libc::{c_int, c_uint, c_void, clockid_t, cpu_set_t, epoll_event, pid_t, size_t, ssize_t, timespec};

/// The standard library seeds its hash tables with this, and Tokio its choices, so it settles those too.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: size_t, flags: c_uint) -> ssize_t {
    match system::random_bytes(length) {
        // SAFETY: the caller has room for `length` bytes.
        Some(bytes) => unsafe { buffer.cast::<u8>().copy_from(bytes.as_ptr(), length) },
        // SAFETY: it is the caller's own call.
        None => return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) as ssize_t },
    }
    length as ssize_t
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    type Function = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;
    static REAL: OnceLock<Function> = OnceLock::new();
    let Some(now) = system::clock(clock == libc::CLOCK_REALTIME) else {
        // SAFETY: the C library has this function, with this type. It needs no system call, which benchmarks would feel.
        let find = || unsafe {
            std::mem::transmute::<*mut c_void, Function>(libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr()))
        };
        // SAFETY: it is the caller's own call.
        return unsafe { REAL.get_or_init(find)(clock, time) };
    };
    // SAFETY: the caller has room for the time.
    unsafe { time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() }) };
    0
}

/// A runtime calls this when it has nothing to do, with the time until its next timer.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(epoll: c_int, events: *mut epoll_event, most: c_int, timeout_ms: c_int) -> c_int {
    // SAFETY: it is the caller's own call.
    if system::idle(timeout_ms) {
        0
    } else {
        unsafe { libc::epoll_pwait(epoll, events, most, timeout_ms, std::ptr::null()) }
    }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    sync(libc::SYS_fsync, file)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    sync(libc::SYS_fdatasync, file)
}

fn sync(call: libc::c_long, file: c_int) -> c_int {
    if system::lacks_room(file) {
        // SAFETY: every thread has one.
        unsafe { libc::__errno_location().write(libc::ENOSPC) };
        return -1;
    }
    // SAFETY: it takes an integer.
    if system::sync(file) { 0 } else { unsafe { libc::syscall(call, file) as c_int } }
}

/// A simulated machine has one core, so that a seed goes the same way on any real one.
#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(process: pid_t, size: size_t, cores: *mut cpu_set_t) -> c_int {
    // SAFETY: the caller has room for `size` bytes, and otherwise it is the caller's own call.
    unsafe {
        cores.cast::<u8>().write_bytes(0, size);
        if system::is_simulated() && size > 0 {
            cores.cast::<u8>().write(1);
            return 0;
        }
        libc::syscall(libc::SYS_sched_getaffinity, process, size, cores).min(0) as c_int
    }
}
