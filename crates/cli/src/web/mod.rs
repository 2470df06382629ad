//! `ledgerline web`: the cooperative's side of the web pages. See `docs/how-to/host-the-pages.md`.

mod cities;
mod desk;
mod register;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use axum::routing::{get, post};
use axum::{Json, Router};
use clap::{Args, Subcommand};
use ledgerline_client::Client;
use ledgerline_gateway::http;
use ledgerline_query::Format;
use ledgerline_trips::{Writer, synthesize};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tower_http::cors::CorsLayer;
use tower_http::services::ServeDir;

use self::desk::Desk;
use self::register::Register;
use crate::home::anonymous;
use crate::{Failure, Home, Options, local, status};

#[derive(Subcommand)]
pub enum Command {
    /// Make invitations. Each lets one driver join
    Invite {
        /// How many
        #[arg(long, default_value_t = 1)]
        count: usize,
        /// The driver's page, to print links and not bare codes
        #[arg(long, value_name = "URL")]
        page: Option<String>,
    },
    /// List the cities that drivers have asked for. `group add-cities` adds them
    Cities,
    /// Take invitations, and serve the pages too if asked
    Serve {
        /// Where to listen. Browsers need HTTPS for any address but this machine's, so put a proxy in front
        #[arg(long, default_value = "127.0.0.1:8080")]
        listen: SocketAddr,
        /// The built pages, such as web/dist
        // Off by default, since the pages are built apart and may be hosted elsewhere. Give it to do without a second
        // web server. That gain was not measured, and no journal entry covers it.
        #[arg(long, value_name = "DIR")]
        pages: Option<PathBuf>,
        #[command(flatten)]
        gateways: Gateways,
    },
    /// Print the charter.json that goes beside the pages, if they are hosted elsewhere
    Charter {
        /// Where `ledgerline web serve` takes invitations
        #[arg(long, value_name = "URL")]
        desk: String,
        #[command(flatten)]
        gateways: Gateways,
    },
}

#[derive(Args, Default)]
pub struct Gateways {
    /// A node that serves browsers; name several [default: those of a local network]
    #[arg(long = "gateway", value_name = "URL")]
    urls: Vec<String>,
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (home, output) = (options.home()?, options.output());
        match self {
            Self::Invite { count, page } => {
                for code in invite(&home, count)? {
                    output.record(&json!({"invitation": code}));
                    output.say(page.as_ref().map_or(code.clone(), |page| link(page, &code)));
                }
            }
            Self::Cities => {
                for (city, requests) in cities::asked_for(&home.path().join(cities::FILE))? {
                    output.record(&json!({"city": city, "requests": requests}));
                    output.say(format!("{requests:>6}  {city}"));
                }
            }
            Self::Serve { listen, pages, gateways } => {
                let routes = routes(&home, pages.as_deref(), &gateways, options).await?;
                let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot listen on {listen}"))?;
                let url = format!("http://{}/", listener.local_addr()?);
                output.record(&json!({"event": "serving", "url": url}));
                output.say(format!("Serving {url} until Ctrl-C."));
                match http::serve(listener, routes).await {}
            }
            Self::Charter { desk, gateways } => {
                crate::output::print(charter(&home, &desk, &gateways, options).await?())
            }
        }
        Ok(())
    }
}

/// Serves a demonstration's pages for ever, and says how to get into each.
pub async fn show(home: &Home, pages: &Path, options: &Options) -> anyhow::Result<()> {
    let output = options.output();
    if !pages.exists() {
        output.say(format!("\nThere are no web pages in {}. `make pages` builds them, with Node.js.", pages.display()));
        return std::future::pending().await;
    }
    let routes = routes(home, Some(pages), &Gateways::default(), options).await?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let (url, analyst) = (format!("http://{}/", listener.local_addr()?), hex::encode(home.secret("analyst")?.0));
    let driver = link(&url, &invite(home, 1)?[0]);
    let (researcher, status) = (format!("{url}research.html#key={analyst}"), format!("{url}status.html"));
    output.record(&json!({"event": "serving", "driver": driver, "researcher": researcher, "status": status}));
    output.say(format!("\nOr in a browser:\n  as a driver      {driver}\n  as a researcher  {researcher}"));
    output.say(format!("  the network      {status}\nA driver's export to try: {}", sample(home)?.display()));
    match http::serve(listener, routes).await {}
}

/// Writes the trips of one more made-up driver.
fn sample(home: &Home) -> anyhow::Result<PathBuf> {
    let (path, mut drivers) =
        (home.path().join("my-trips.csv"), synthesize(&home.network().charter().schema, 10_000, 2));
    let driver =
        drivers.find(|driver| (40..=56).contains(&driver.trips.len())).context("no driver has a week's trips")?;
    let mut writer = Writer::create(&path)?;
    driver.trips.iter().try_for_each(|trip| writer.write(&driver.id, trip))?;
    writer.finish()?;
    Ok(path)
}

/// Only a folder with the enrolment key has a desk that will take them.
fn invite(home: &Home, count: usize) -> anyhow::Result<Vec<String>> {
    home.key("enrolment")?;
    Ok(Register::open(home.path())?.invite(count)?)
}

/// A browser sends no server what follows the `#`.
fn link(page: &str, invitation: &str) -> String {
    format!("{page}#invitation={invitation}")
}

async fn routes(home: &Home, pages: Option<&Path>, gateways: &Gateways, options: &Options) -> anyhow::Result<Router> {
    let desk = Arc::new(Desk::open(home)?);
    let routes = Router::new()
        .route("/v1/enrol", post(desk::enrol).with_state(desk))
        .route("/v1/cities", cities::route(home.path().join(cities::FILE)))
        .layer(CorsLayer::permissive());
    let Some(pages) = pages else { return Ok(routes) };
    if !pages.join("index.html").exists() {
        return Err(Failure::BadInput(format!("{} has no index.html; run `make pages`", pages.display())).into());
    }
    let charter = charter(home, ".", gateways, options).await?;
    let charter = move || std::future::ready(Json(charter()));
    Ok(routes.route("/charter.json", get(charter)).fallback_service(ServeDir::new(pages).precompressed_gzip()))
}

/// What gives all that a page takes on trust. The council's key is the log's at each call, since a decree may change it.
async fn charter(
    home: &Home,
    desk: &str,
    gateways: &Gateways,
    options: &Options,
) -> anyhow::Result<impl Fn() -> Value + Clone + use<>> {
    let (gateways, client, desk) = (gateways.of(home)?, home.client(&anonymous()), desk.to_owned());
    status::look(options, home, &client).await?;
    Ok(move || describe(&client, &desk, &gateways))
}

fn describe(client: &Client, desk: &str, gateways: &[String]) -> Value {
    let (network, current) = (client.network(), client.replica().current());
    let parameters = network.parameters();
    let schema = &network.charter().schema;
    json!({
        "network": network.id().to_string(),
        "council_key": hex::encode(current.state.council().key(network)),
        "enrolment_key": network.charter().enrolment.to_string(),
        "committee_size": parameters.committee_size,
        "epoch_ms": parameters.epoch_ms,
        "min_drivers": parameters.min_drivers,
        "version_gap": parameters.version_gap,
        "cities": schema.cities(),
        "places": schema.places(),
        "platforms": schema.platforms(),
        "row": Format::new(schema).row(),
        "gateways": gateways,
        "desk": desk.trim_end_matches('/'),
    })
}

impl Gateways {
    fn of(&self, home: &Home) -> anyhow::Result<Vec<String>> {
        if !self.urls.is_empty() {
            return Ok(self.urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect());
        }
        let addresses = local::folders(home.path())?.into_iter().filter_map(|folder| folder.config().ok()?.gateway);
        let urls: Vec<_> = addresses.map(|address| format!("http://{address}")).collect();
        let none = "name a gateway with --gateway URL, or start a local network with `local up --gateways 2`";
        if urls.is_empty() { Err(Failure::BadInput(none.into()).into()) } else { Ok(urls) }
    }
}
