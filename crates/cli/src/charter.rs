//! `ledgerline charter`: founding a network from public parts.
//!
//! Anybody may draft. Each founder completes the draft for itself, with the key that the founders make together, so a
//! drafter who hands out differing drafts gets differing charters, whose names the founders compare.

use std::collections::BTreeSet;
use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use clap::Subcommand;
use ledgerline_client::files;
use ledgerline_committee::PublicKey;
use ledgerline_council::GroupKey;
use ledgerline_ledger::archive::Archiving;
use ledgerline_ledger::{Charter, CouncilSeat, Councillor, Network, Parameters, group_cap};
use ledgerline_messages::wire;
use ledgerline_node::Folder;
use serde_json::json;

use crate::plan::safe_committee;
use crate::{Blueprint, Failure, Home, Output};

#[derive(Subcommand)]
pub enum Command {
    /// Put the groups' and the founders' public keys together. Each founder then runs `ledgerline node found`
    Draft {
        /// The file to write
        draft: PathBuf,
        /// A member group's public key, from `ledgerline key new`
        #[arg(long = "group", required = true, value_name = "KEY")]
        groups: Vec<PublicKey>,
        /// The public key under which drivers enrol
        #[arg(long, value_name = "KEY")]
        enrolment: PublicKey,
        /// A member of the first council, as `ledgerline node init` printed it
        #[arg(long = "founder", required = true, value_name = "CARD", conflicts_with = "council")]
        founders: Vec<Card>,
        #[command(flatten)]
        plan: Box<Blueprint>,
    },
    /// Print what a charter or a draft says
    Show { file: PathBuf },
    /// Make a folder for `--network`, with a copy of a charter and keys for an analyst and a driver. Keys that it has are kept
    Adopt { charter: PathBuf, dir: PathBuf },
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Draft { draft: path, groups, enrolment, founders, mut plan } => {
                plan.reserve.get_or_insert(true);
                if plan.committee.is_none() {
                    plan.committee = Some(default_committee(&plan, founders.len())?);
                }
                let draft = Draft::new(&plan, groups, enrolment, &founders)?;
                files::create(&path, &wire::encode(&draft)).map_err(Failure::bad_input)?;
                show(&draft.charter, None, output);
            }
            Self::Show { file } => match Draft::read(&file) {
                Ok(draft) => show(&draft.charter, None, output),
                Err(_) => {
                    let network = files::read_charter(&file).map_err(Failure::bad_input)?;
                    show(network.charter(), Some(network.id().to_string()), output);
                }
            },
            Self::Adopt { charter, dir } => {
                let home = Home::create(&dir, &files::read_charter(&charter).map_err(Failure::bad_input)?)?;
                let (network, analyst) = (home.network().id().to_string(), home.key("analyst")?.public().to_string());
                output.record(&json!({"network": network, "analyst": analyst}));
                output.say(format!("Network: {network}\nTo ask questions, have a member group vouch for: {analyst}"));
            }
        }
        Ok(())
    }
}

fn default_committee(plan: &Blueprint, founders: usize) -> Result<u32, Failure> {
    let advice = "see `ledgerline plan`, and choose with --committee";
    match safe_committee(plan.nodes) {
        Some(seats) if seats as usize <= founders && seats <= plan.nodes => Ok(seats),
        Some(seats) => {
            Err(format!("safe committees have {seats} seats, and need as many founders; for fewer, {advice}"))
        }
        None => Err(format!("no size of committee is known to be safe for so many nodes; {advice}")),
    }
    .map_err(Failure::BadInput)
}

fn show(charter: &Charter, network: Option<String>, output: Output) {
    let groups: Vec<_> = charter.groups.iter().map(ToString::to_string).collect();
    let founders: Vec<_> = charter.council.iter().map(|seat| format!("{}@{}", seat.id, seat.address)).collect();
    let (cities, platforms, parameters) = (charter.schema.cities(), charter.schema.platforms(), charter.parameters);
    output.record(&json!({
        "network": network, "groups": groups, "enrolment": charter.enrolment.to_string(), "founders": founders,
        "cities": cities, "spare_cities": charter.schema.spare(), "platforms": platforms, "committee": parameters.committee_size,
        "reserves_drivers": parameters.options.reserves,
        "archives": parameters.options.archiving.is_some(),
    }));
    output.say(format!("Network: {}", network.as_deref().unwrap_or("(a draft has no name yet)")));
    output.say(rules(parameters));
    let (seats, cap) =
        (parameters.committee_size as usize, group_cap(parameters.committee_size as usize, groups.len()));
    let warning =
        if cap > seats / 3 { " That is enough to read its drivers' trips: it takes five groups." } else { "" };
    output.say(format!("One group may get {cap} of a committee's seats.{warning}"));
    output.say(format!("Cities: {}\nPlatforms: {}", cities.join(" "), platforms.join(" ")));
    output.say(match charter.schema.spare() {
        0 => "No city can ever be added: `--spare-cities` keeps places for some.".into(),
        spare => format!("Places for cities that are added later: {spare}"),
    });
    output.say(format!("Enrolment: {}", charter.enrolment));
    groups.iter().for_each(|group| output.say(format!("Group: {group}")));
    founders.iter().for_each(|founder| output.say(format!("Founder: {founder}")));
}

/// The parameters, for a founder to read before agreeing to them.
fn rules(parameters: Parameters) -> String {
    let Parameters {
        committee_size,
        epoch_ms,
        grace_ms,
        min_drivers,
        version_gap,
        edition_ms,
        reviewers,
        founding_nodes,
        partition_rows,
        options,
    } = parameters;
    let [epoch, grace, edition] =
        [epoch_ms, grace_ms, edition_ms].map(|ms| humantime::format_duration(Duration::from_millis(ms)));
    let t = committee_size / 3;
    let editions = match parameters.has_editions() {
        true => format!(
            "Jobs run on editions, in which only new drivers count. Standard ones get one every {edition} at most."
        ),
        false => "There are no editions, so answers can be subtracted from one another down to single trips.".into(),
    };
    let reserve = match options.reserves {
        true => {
            "A quarter of the drivers are reserved for samples. Only those and the standard rates count them as new."
        }
        false => "No drivers are reserved for samples, so each approved job uses up all uploads before it.",
    };
    let archive = options.archiving.map_or_else(|| "Old rows are not archived.".into(), describe_archiving);
    format!(
        "Committees have {committee_size} seats, of which {t} may lie. The first are drawn when {founding_nodes} nodes have joined.\n\
         They are drawn again every {epoch}. A node may be away for {grace} before it counts as absent.\n\
         A partition takes uploads until it has {partition_rows} rows. {archive}\n\
         A published figure needs {min_drivers} drivers, and {version_gap} must contribute between two versions.\n\
         Member groups that must approve a question that is not standard: {reviewers}.\n{editions}\n{reserve}"
    )
}

/// What founders or member groups agree to with some terms.
pub(crate) fn describe_archiving(Archiving { indexed_rows, after_ms }: Archiving) -> String {
    let after = humantime::format_duration(Duration::from_millis(after_ms));
    let in_all = indexed_rows.map(|rows| format!("{rows} in all, or beyond ")).unwrap_or_default();
    format!(
        "Rows beyond {in_all}two thirds of a partition's bound are archived once they are {after} old, for good. They are then \
         published as ciphertext, so their privacy rests on a cipher that nobody outside has reviewed."
    )
}

/// All that a drafter needs to know of a founder: `ID@ADDRESS/PORT`, the last being its first council port.
#[derive(Clone, Copy)]
pub struct Card {
    seat: CouncilSeat,
    council_port: u16,
}

impl Card {
    /// The card of a node that stands for the council.
    pub fn of(folder: &Folder) -> anyhow::Result<Option<Self>> {
        let (id, config) = (folder.id()?, folder.config()?);
        let seat = CouncilSeat { id, address: config.address.resolve()? };
        Ok(config.council_address()?.map(|address| Self { seat, council_port: address.port() }))
    }

    pub fn councillor(&self) -> Councillor {
        Councillor { id: self.seat.id, address: SocketAddr::new(self.seat.address.ip(), self.council_port) }
    }
}

impl fmt::Display for Card {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}/{}", self.seat.id, self.seat.address, self.council_port)
    }
}

impl FromStr for Card {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('/').and_then(|(peer, port)| Some((files::parse_peer(peer)?, port.parse().ok()?)));
        let (peer, council_port) = parts.ok_or("expected ID@ADDRESS/PORT, as `ledgerline node init` prints it")?;
        Ok(Self { seat: CouncilSeat { id: peer.key, address: peer.address }, council_port })
    }
}

/// A charter that lacks the council's key, with where the founders meet to make it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Draft {
    charter: Charter,
    pub founders: Vec<Councillor>,
}

impl Draft {
    pub fn new(
        plan: &Blueprint,
        groups: Vec<PublicKey>,
        enrolment: PublicKey,
        founders: &[Card],
    ) -> Result<Self, Failure> {
        if BTreeSet::from_iter(&groups).len() < groups.len() {
            return Err(Failure::BadInput("a member group's key is given twice".into()));
        }
        let charter = Charter {
            schema: plan.lists.schema()?,
            parameters: plan.parameters(),
            groups,
            enrolment,
            council: founders.iter().map(|card| card.seat).collect(),
            council_key: [0; 96],
        };
        Network::new(charter.clone()).map_err(Failure::bad_input)?;
        Ok(Self { charter, founders: founders.iter().map(Card::councillor).collect() })
    }

    pub fn read(path: &Path) -> Result<Self, Failure> {
        let draft: Self = files::read(path).map_err(Failure::bad_input)?;
        let alike = draft.founders.iter().map(|it| it.id).eq(draft.charter.council.iter().map(|it| it.id));
        alike.then_some(draft).ok_or_else(|| Failure::BadInput("the draft's two lists of founders differ".into()))
    }

    pub fn complete(self, council_key: GroupKey) -> Result<Network, Failure> {
        Network::new(Charter { council_key: council_key.0, ..self.charter }).map_err(Failure::bad_input)
    }
}
