//! An HTTP server that strangers may call: it bounds their connections, their rate, their bytes and their time.
//!
//! It speaks no TLS. On the open internet it stands behind a proxy on the same machine, which names each caller.

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::header::ACCESS_CONTROL_ALLOW_ORIGIN;
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use ledgerline_net::Doorway;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// Each has one request at a time, so with [`MAX_BODY`] this bounds the memory. A proxy on this machine has as many again.
const MAX_CONNECTIONS: usize = 256;
/// The longest request.
pub const MAX_BODY: usize = 1 << 20;
/// One caller's requests a second, and how many it may make at once. An upload makes one for each member.
const RATE: u32 = 50;
const BURST: NonZeroU32 = NonZeroU32::new(300).unwrap();
/// Beyond this many callers, those that have gone quiet are forgotten.
const CALLERS: usize = 1 << 14;
/// How long a connection may take to begin a request, and how long the request may then take.
const IDLE: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_secs(90);
/// A connection is cut after this long, or a caller that never reads would keep it for ever.
const LIFE: Duration = Duration::from_secs(600);

/// Why a request fails, in words for the caller.
pub struct Problem(pub StatusCode, pub String);

impl Problem {
    /// The request makes no sense.
    pub fn malformed(why: impl ToString) -> Self {
        Self(StatusCode::BAD_REQUEST, why.to_string())
    }

    /// It makes sense, and asking again will not help.
    pub fn refused(why: impl ToString) -> Self {
        Self(StatusCode::UNPROCESSABLE_ENTITY, why.to_string())
    }

    /// The caller has asked for too much at once.
    pub fn hurried() -> Self {
        Self(StatusCode::TOO_MANY_REQUESTS, "too many requests; wait a moment".into())
    }

    /// Asking again, or elsewhere, may help.
    pub fn unavailable(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.0, [(ACCESS_CONTROL_ALLOW_ORIGIN, "*")], Json(json!({"error": self.1}))).into_response()
    }
}

/// Reads a body as JSON whatever type it claims, since a page that claims none saves a round trip.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(Problem::malformed)
}

/// Who made a request, which each has among its extensions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller(IpAddr);

/// How often each caller may do something.
#[derive(Clone)]
pub struct Rates(Arc<DefaultKeyedRateLimiter<IpAddr>>);

impl Rates {
    /// Once in each period, and so many times at once.
    pub fn new(period: Duration, burst: NonZeroU32) -> Self {
        Self(RateLimiter::keyed(Quota::with_period(period).expect("a period has a length").allow_burst(burst)).into())
    }

    /// Counts one more time, if the caller has one left.
    pub fn admits(&self, Caller(address): Caller) -> bool {
        if self.0.len() > CALLERS {
            self.0.retain_recent();
        }
        self.0.check_key(&address).is_ok()
    }
}

/// Serves `routes` for ever.
pub async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let rates = Rates::new(Duration::from_secs(1) / RATE, BURST);
    let (routes, room) = (routes.layer(DefaultBodyLimit::max(MAX_BODY)), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    let doorway = Doorway::new(MAX_CONNECTIONS);
    loop {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        // A proxy's connections are many callers', so they wait. Anybody else's push out those of whoever has most.
        let is_proxy =
            matches!(peer.ip().to_canonical(), IpAddr::V4(Ipv4Addr::LOCALHOST) | IpAddr::V6(Ipv6Addr::LOCALHOST));
        let place = if is_proxy { Ok(room.clone().acquire_owned().await) } else { Err(doorway.enter(peer.ip())) };
        _ = stream.set_nodelay(true);
        let service = routes.clone().layer(from_fn_with_state((rates.clone(), peer.ip()), limit));
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE)
            .max_buf_size(64 << 10)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(service));
        tokio::spawn(async move {
            match place {
                Ok(_permit) => drop(timeout(LIFE, connection).await),
                Err(seat) => drop(seat.hold(timeout(LIFE, connection)).await),
            }
        });
    }
}

async fn limit(
    State((rates, peer)): State<(Rates, IpAddr)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let caller = Caller(caller(peer, request.headers()));
    if !rates.admits(caller) {
        return Err(Problem::hurried());
    }
    request.extensions_mut().insert(caller);
    timeout(PATIENCE, next.run(request)).await.map_err(|_| Problem::unavailable("it took too long"))
}

/// Only a proxy on this machine is believed, and only on the address that it added. One IPv6 network is one caller.
fn caller(peer: IpAddr, headers: &HeaderMap) -> IpAddr {
    let last = headers.get_all("x-forwarded-for").iter().next_back();
    let named = last.and_then(|list| list.to_str().ok()?.rsplit(',').next()?.trim().parse().ok());
    match named.filter(|_| peer.to_canonical().is_loopback()).unwrap_or(peer).to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Bytes;
    use axum::routing::post;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpSocket, TcpStream};

    use super::*;

    /// Starts a server, and returns what posts so many bytes to it in some caller's name and gives the status.
    async fn server() -> impl AsyncFn(&str, usize) -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", post(async |_: Bytes| ()))));
        async move |caller, length| {
            let head = format!("POST / HTTP/1.1\r\nx-forwarded-for: {caller}\r\ncontent-length: {length}\r\n\r\n");
            let (mut stream, mut status) = (TcpStream::connect(address).await.unwrap(), [0; 12]);
            stream.write_all(&[head.into_bytes(), vec![0; length]].concat()).await.unwrap();
            stream.read_exact(&mut status).await.unwrap();
            str::from_utf8(&status[9..]).unwrap().parse().unwrap()
        }
    }

    #[tokio::test]
    async fn a_body_that_is_too_long_is_refused() {
        let post = server().await;
        assert_eq!((post("192.0.2.1", MAX_BODY).await, post("192.0.2.1", MAX_BODY + 1).await), (200, 413));
    }

    #[tokio::test]
    async fn a_caller_that_floods_is_turned_away_and_others_are_not() {
        let post = server().await;
        for _ in 0..200 {
            if futures::future::join_all((0..100).map(|_| post("192.0.2.1", 0))).await.contains(&429) {
                return assert_eq!(post("192.0.2.2", 0).await, 200);
            }
        }
        panic!("the flood was served");
    }

    #[tokio::test]
    async fn a_caller_that_holds_every_connection_keeps_nobody_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(serve(listener, Router::new().route("/", post(async |_: Bytes| ()))));
        let post = async |host, length| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let mut stream = socket.connect(address).await.unwrap();
            stream.write_all(format!("POST / HTTP/1.1\r\ncontent-length: {length}\r\n\r\n").as_bytes()).await.unwrap();
            stream
        };
        let mut held = Vec::new();
        for _ in 0..MAX_CONNECTIONS {
            held.push(post(2, 1).await);
        }
        let mut status = [0; 12];
        timeout(PATIENCE / 2, post(3, 0).await.read_exact(&mut status)).await.expect("it is kept out").unwrap();
        assert_eq!(&status[9..], b"200");
    }

    #[test]
    fn only_a_local_proxy_may_name_the_caller() {
        let headers =
            HeaderMap::from_iter([("x-forwarded-for".parse().unwrap(), "10.0.0.1, 192.0.2.7".parse().unwrap())]);
        let from = |peer: &str| caller(peer.parse().unwrap(), &headers).to_string();
        assert_eq!(
            [from("127.0.0.1"), from("192.0.2.9"), from("2001:db8::5")],
            ["192.0.2.7", "192.0.2.9", "2001:db8::"]
        );
    }
}
