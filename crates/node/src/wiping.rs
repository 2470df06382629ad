//! An allocator that leaves nothing in the memory that it takes back.
//!
//! Shares and keys wipe themselves. But they are copied into frames, parcels, pages of the store and vectors that grow, in this
//! code and in libraries, and whoever reads a node's memory or its swap after a Release must not find those.
#![expect(unsafe_code, reason = "an allocator deals in raw memory")]

use std::alloc::{GlobalAlloc, Layout};

static ZEROS: [u8; 4096] = [0; 4096];

/// Wraps another allocator. A block that grows is moved, and so wiped too.
pub struct Wiping<A>(pub A);

// SAFETY: the inner allocator gets every call as it came, and a block is written to only while it is still its caller's.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Wiping<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        for start in (0..layout.size()).step_by(ZEROS.len()) {
            let (page, len) = (unsafe { block.add(start) }, ZEROS.len().min(layout.size() - start));
            // Writing to a page that was never used would make the system find memory for it. The compiler must not know
            // what is read, nor that what is written is about to be freed.
            if len < ZEROS.len()
                || unsafe { libc::memcmp(std::hint::black_box(page).cast(), ZEROS.as_ptr().cast(), len) } != 0
            {
                unsafe { page.write_bytes(0, len) };
            }
        }
        unsafe { self.0.dealloc(std::hint::black_box(block), layout) }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::sync::Mutex;

    use super::*;

    /// Keeps a copy of all that it is given back.
    #[derive(Default)]
    struct Scavenger(Mutex<Vec<u8>>);

    unsafe impl GlobalAlloc for Scavenger {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            unsafe { System.alloc_zeroed(layout) }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            self.0.lock().unwrap().extend(unsafe { std::slice::from_raw_parts(block, layout.size()) });
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn nothing_is_left_in_a_block_that_is_freed_or_grows() {
        for size in [1, 4096, 10_000] {
            let (heap, [small, large]) = (Wiping(Scavenger::default()), [size, 2 * size].map(Layout::array::<u8>));
            unsafe {
                let block = heap.alloc(small.clone().unwrap());
                block.add(size / 2).write_bytes(7, size.div_ceil(2));
                let block = heap.realloc(block, small.unwrap(), 2 * size);
                assert_eq!(*block.add(size - 1), 7);
                heap.dealloc(block, large.unwrap());
            }
            assert!(*heap.0.0.lock().unwrap() == vec![0; 3 * size]);
        }
    }
}
