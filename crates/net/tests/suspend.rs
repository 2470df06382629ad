//! One thread stands for a machine that is suspended. This program has its own `clock_gettime`, so it holds no other test.
#![cfg(target_os = "linux")]

use std::cell::Cell;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::{Class, PublicKey, SigningKey};
use ledgerline_net::{BoxFuture, Config, Endpoint, Host, Peer, Standing};
use ledgerline_sharing::Seed;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{sleep, timeout};

const ASLEEP_S: u8 = 4;

thread_local!(static MISSED_S: Cell<u8> = const { Cell::new(0) });

#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: libc::clockid_t, time: &mut libc::timespec) -> libc::c_int {
    // SAFETY: the kernel writes one `timespec`.
    let failed = unsafe { libc::syscall(libc::SYS_clock_gettime, clock, &raw mut *time) };
    if clock == libc::CLOCK_MONOTONIC {
        time.tv_sec -= libc::time_t::from(MISSED_S.get());
    }
    failed as libc::c_int
}

struct Echo;

impl Host for Echo {
    fn standing(&self, _: &PublicKey) -> Standing {
        Standing::Node
    }

    fn message(&self, _: PublicKey, _: Bytes) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn request(self: Arc<Self>, _: PublicKey, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { request })
    }
}

#[test]
fn a_machine_that_has_slept_does_not_seem_to_lag() {
    let ([awake, sleeper], runtime) = ([1, 2].map(|byte| SigningKey::new(&Seed([byte; 32]))), Runtime::new().unwrap());
    let (server, peer) = runtime.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = Peer { key: awake.public(), address: listener.local_addr().unwrap() };
        let server = Endpoint::new(&awake, Config::default(), Arc::new(Echo));
        server.listen(listener);
        (server, peer)
    });
    Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let node = Endpoint::client(&sleeper);
        let talk = async || {
            for _ in 0..4 {
                node.call(peer, Bytes::new()).await.unwrap();
                sleep(Duration::from_millis(250)).await;
            }
        };
        talk().await;
        thread::sleep(Duration::from_secs(ASLEEP_S.into()));
        MISSED_S.set(ASLEEP_S);
        talk().await;
        let is_timely = async {
            while !server.lags(Class::Control).is_empty() {
                talk().await;
            }
        };
        // By itself, the receiver would forget the sleep after a minute or two.
        timeout(Duration::from_secs(90), is_timely).await.expect("it still seems to lag");
    });
}
