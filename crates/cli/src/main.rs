//! The `ledgerline` command.

use std::alloc::System;

use clap::Parser;
use ledgerline_node::Wiping;

#[global_allocator]
static HEAP: Wiping<System> = Wiping(System);

fn main() {
    ledgerline_cli::exit(ledgerline_cli::Cli::parse().run())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    #[test]
    fn the_program_wipes_what_it_frees() {
        let (memory, mut found) = (std::fs::File::open("/proc/self/mem").unwrap(), [0; 900]);
        let secret = std::hint::black_box(vec![7u8; found.len()]);
        let address = secret.as_ptr() as u64;
        let mut is_there = || memory.read_exact_at(&mut found, address).is_ok() && found[100..800].contains(&7);
        assert!(is_there());
        drop(secret);
        assert!(!is_there(), "freed memory still has what it held");
    }
}
