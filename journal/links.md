# Links

## The problem

A committee moves hundreds of megabytes while short protocol messages, on which a researcher is waiting, share the same
pairs of nodes. Anybody may connect, and any of them may lie about a length, send slowly or never read. An idle node has
40 MB for everything.

## Decisions

- **A link has a direction.** Whoever dials sends messages and requests, and gets only replies. Two nodes that both talk
  hold two connections. That costs memory, and removes the race of both dialling at once, and the question of who may
  close an idle link: the dialler, who alone knows that nothing is on its way.
- **Three lanes, by length** (to 64 kB, to 1 MB, longer), which take turns by 64 kB chunks. With a stream for each frame,
  as in HTTP/2, a peer could keep many frames unfinished; with lanes it is three.
- **Memory follows bytes.** A header earns 4 kB, and the buffer doubles when full. The claim travels with the `Bytes`, so
  a host that falls behind slows the sender. A frame waits five seconds for memory and is then shed, since unfinished
  frames that waited for ever could deadlock on each other.
- **Separate limits for nodes, clients and strangers,** for each key and in all. When handshakes or links run out, the
  oldest goes, so that sitting still locks nobody out.
- **The version is in ALPN,** which costs no round trip. The price is that the error can name only our own version.
- **No backoff beyond 100 ms.** The protocols above set the pace of retries, and a restarted peer is found at once.

## Figures

`cargo run --release --example link_speed`: loopback, both ends on one thread, so a figure pays for sending and for
receiving. Three runs of each, on a shared Xeon.

| provider, read buffer | new link | idle link, both ends | short call | 64 kB frames | 1 MB frames | 64 MB frames |
| --- | --- | --- | --- | --- | --- | --- |
| ring, 64 kB | 2 to 3 ms | 139 kB | 12 to 13 µs | 1.4 GB/s | 1.0 to 1.6 | 0.6 to 0.7 |
| aws-lc, 64 kB | 0.6 to 0.7 ms | 139 kB | 12 to 14 µs | 1.5 GB/s | 1.0 to 1.7 | 0.7 |
| **aws-lc, 17 kB** | 0.6 ms | 81 kB | 12 to 13 µs | 1.5 GB/s | 1.0 to 1.6 | 0.4 to 0.6 |

The first version used ring. rustls has deprecated that provider for lacking post-quantum key exchange, and the council's
engine builds aws-lc anyway, so links now agree their keys with X25519MLKEM768. That matters here: recorded traffic holds
shares. Parcels under HPKE still rest on X25519 alone.

I guessed that an untouched read buffer would cost no memory. It does, and the smaller one saves 58 kB a link. It may cost
something on the longest frames, which are slower in any case, probably for faulting in fresh pages (not profiled). A short
call behind a stream of 64 MB frames took 5 to 13 ms, where one such frame takes about 100.

## Limits

- Nothing is limited by address, because a whole network may run on one. A flood from fresh keys can crowd out other
  strangers, and more than 256 new connections within one handshake's time can crowd out anybody's handshake.
- There is no limit on a peer's rate, only on what it holds at once.
- A paused process keeps its sockets alive, so calls need their callers' timeouts.
