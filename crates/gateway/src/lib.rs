//! The HTTP API through which browsers reach a network. `openapi.json` describes it, and `docs/design/web.md` says why.
//!
//! Nobody trusts a gateway. It carries parcels that it cannot read, and brings back what the council or t+1 members of
//! a committee have signed. It speaks to members as its node, so it relays only the calls that anybody may make.

mod entries;
pub mod http;
mod lanes;
mod relay;
mod status;

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::{get, post};
use ledgerline_client::Follower;
use ledgerline_ledger::CertifiedSnapshot;
use tokio::net::TcpListener;
use tower_http::cors::CorsLayer;

pub use self::lanes::Lanes;

/// What a gateway needs of its node.
pub trait Host: Send + Sync {
    /// Its view of the log, and its links.
    fn follower(&self) -> &Follower;

    /// The last snapshot that it knows to be certified.
    fn certified(&self) -> Option<Arc<CertifiedSnapshot>>;
}

struct Gateway {
    host: Arc<dyn Host>,
    remembered: status::Remembered,
    queues: relay::Queues,
}

/// Serves the API to pages of any origin, for ever.
pub async fn serve(listener: TcpListener, host: Arc<dyn Host>) -> Infallible {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("../openapi.json"));
    let routes = Router::new()
        .route("/v1/openapi.json", get(description))
        .route("/v1/bulletin", get(status::bulletin))
        .route("/v1/marks", post(status::bulletin_after))
        .route("/v1/health", get(status::health))
        .route("/v1/members/{member}/offer", post(relay::offer))
        .route("/v1/members/{member}/inquire", post(relay::inquire))
        .route("/v1/members/{member}/recall", post(relay::recall))
        .route("/v1/testimony", post(relay::testimony))
        .route("/v1/jobs", post(entries::ask))
        .route("/v1/cancellations", post(entries::cancel))
        .route("/v1/receipts", post(entries::receipt))
        .route("/v1/withdrawals", post(entries::withdraw))
        .route("/v1/accounts", post(entries::account))
        .route("/v1/archived-withdrawals", post(entries::withdraw_archived))
        .layer(CorsLayer::permissive());
    let gateway = Gateway { host, remembered: Default::default(), queues: Default::default() };
    http::serve(listener, routes.with_state(Arc::new(gateway))).await
}
