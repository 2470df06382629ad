//! The bytes on which this client and the web page must agree, which `web/test/vectors.test.ts` checks from its side.
//! After changing them on purpose: `UPDATE_SNAPSHOT=1 cargo test --workspace --lib vectors`, and then `make test-web`.

use std::sync::Arc;

use ledgerline_committee::{Committee, EpochSecret, Keys, SigningKey};
use ledgerline_ledger::{
    Bulletin, CertifiedBulletin, CertifiedSnapshot, Checkpoint, Enrolment, JobRequest, Position, Signed, Sitting, Span,
    Statement, Trail,
};
use ledgerline_messages::testimony::Account;
use ledgerline_messages::wire::encode;
use ledgerline_query::{Format, Layout, Origin, Question, Schema, StandardErrors, Traits, Trip, padded_rows};
use ledgerline_sharing::{Digest, Field, Fp, Seed};
use serde_json::{Value, json};

use super::Driver;
use super::draft::Draft;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/vectors.json");
const NETWORK: Digest = Digest([0x11; 32]);
const SECRET: Seed = Seed([0x22; 32]);
const COINS: Seed = Seed([0x33; 32]);

/// A usual trip, and the two ends of every range.
fn trips() -> Vec<Trip> {
    let trip = |started_at: &str, city: &str, platform: &str, service: &str, numbers: [u32; 7], rider_fare_cents| {
        let [duration_s, wait_s, distance_m, base_pay_cents, tip_cents, bonus_cents, surge_pct] = numbers;
        Trip {
            started_at: started_at.parse().unwrap(),
            city: city.into(),
            platform: platform.into(),
            service: service.parse().unwrap(),
            duration_s,
            wait_s,
            distance_m,
            base_pay_cents,
            tip_cents,
            bonus_cents,
            rider_fare_cents,
            surge_pct,
        }
    };
    let (most, cents) = ((1 << 16) - 1, (1 << 17) - 1);
    vec![
        trip("2024-02-29T17:30:09-05:00", "boston", "lyft", "ride", [1260, 95, 8047, 1133, 200, 0, 130], Some(2150)),
        trip("2010-01-01T00:00:00+00:00", "austin", "uber", "delivery", [most, 0, 0, 0, 0, 0, 100], None),
        trip(
            "2041-12-31T23:59:59.250+05:45",
            "boston",
            "doordash",
            "parcel",
            [1, most, (1 << 20) - 1, cents, cents, cents, 1023],
            Some(cents),
        ),
    ]
}

fn committee(n: u8) -> Committee {
    let keys = |seat| Keys { signing: SigningKey::new(&Seed([seat; 32])), epoch: EpochSecret::new(&Seed([seat; 32])) };
    Committee { members: (0..n).map(|seat| keys(seat).member()).collect() }
}

fn statement<T: Statement>(statement: &T) -> Digest {
    Digest::of(T::DOMAIN, &(NETWORK, statement))
}

fn upload(format: &Arc<Format>, driver: &Driver, (n, repeats): (u8, usize)) -> Value {
    let tagged: Vec<_> =
        trips().into_iter().map(|trip| (driver.tag(format.schema(), &trip, &Origin::Columns, 0), trip)).collect();
    let repeated = Vec::from_iter(&tagged).repeat(repeats);
    let draft = Draft::new(NETWORK, format.clone(), committee(n), driver, &repeated, &COINS).in_short_pieces();
    let offers = |(piece, elements)| {
        Vec::from_iter(draft.deal(piece, elements).iter().map(|offer| Digest::of("offer", offer).to_string()))
    };
    json!({
        "members": hex::encode(&encode(&draft.committee)[4..]),
        "manifest": hex::encode(encode(&draft.manifest)),
        "repeats": repeats,
        "offers": Vec::from_iter(draft.pieces().enumerate().map(offers)),
    })
}

fn bulletin(driver: &Driver) -> Value {
    let place = Span::locate(&driver.pseudonym());
    let sitting = |id, (first, last)| Sitting {
        id,
        range: Span { first, last },
        committee: committee(4),
        holds: vec![true, false, true, true],
        handoffs: 7,
        handing_over: true,
        uploads: 8,
        rows: 9,
    };
    let partitions = vec![sitting(0, (0, place - 1)), sitting(1, (place, place)), sitting(2, (place + 1, u64::MAX))];
    let verdicts = vec![(committee(4).members[1].id, "wrong-product".into(), 10)];
    let (marked, trails) = Trail::gather(&[1, 2, 3].map(|byte| Digest([byte; 32])));
    let bulletin = Bulletin {
        time_ms: 1,
        position: 2,
        epoch: 3,
        nodes: 4,
        absent: 5,
        open_jobs: 6,
        marked,
        partitions,
        verdicts,
        cities: vec!["tulsa".into()],
    };
    let (height, endorsement) = (11, [0x44; 48]);
    let snapshot = CertifiedSnapshot {
        height,
        bytes: vec![12],
        bulletin: bulletin.digest(),
        deeds: Digest::default(),
        endorsement: None,
        decreed: None,
    };
    json!({
        "certified": hex::encode(encode(&CertifiedBulletin { height, state: snapshot.state(), endorsement, bulletin })),
        "trail": hex::encode(encode(&trails[1])),
        "checkpoint": statement::<Checkpoint>(&snapshot.checkpoint()).to_string(),
    })
}

fn job(question: Question, version: Option<u64>) -> Value {
    let request = JobRequest {
        question,
        version: version.map(Position),
        made_ms: 13,
        seen: Position(17),
        nonce: 14,
        weight: 16,
        declaration: Default::default(),
        without_lost: version.is_some(),
    };
    let key = SigningKey::new(&SECRET);
    let signed = Signed { signer: key.public(), signature: key.sign(&statement(&request)), statement: request };
    json!({"question": signed.statement.question, "version": version, "signed": hex::encode(encode(&signed))})
}

fn set_bits(format: &Format, trip: &Trip) -> Vec<usize> {
    let row = format.encode_trip(trip).unwrap();
    (0..row.len()).filter(|&at| row[at] == Fp::ONE).collect()
}

/// Trips on both sides of the places where hourly pay changes its tier.
fn in_each_tier(format: &Format) -> Value {
    let row = |base_pay_cents| {
        let trip = Trip { duration_s: 3600, base_pay_cents, tip_cents: 0, ..trips().remove(0) };
        json!({"bits": set_bits(format, &trip), "trip": trip})
    };
    json!({"row": format.row(), "rows": ([10_050, 10_051, 104_430, 104_431].map(row))})
}

#[test]
fn the_web_pages_vectors_are_this_clients() {
    let list = |names: [&str; 3]| names.map(String::from).to_vec();
    let (cities, platforms) = (list(["chicago", "boston", "austin"]), list(["uber", "lyft", "doordash"]));
    let standard = Format::new(&Schema::new(cities.clone(), platforms.clone()).unwrap());
    let schema = Schema::with_layout(cities, platforms, Layout::first(3)).unwrap();
    let format = Arc::new(Format::new(&schema.with_spare(2).unwrap()));
    let schema = format.schema();
    let driver =
        Driver::new(&SECRET, |driver| Enrolment { driver, signature: ledgerline_committee::Signature([0x55; 64]) });
    let row = |trip: Trip| {
        let tag = |origin| hex::encode(driver.tag(schema, &trip, &origin, 0));
        let exported =
            tag(Origin::Export { traits: vec![Some(Traits { span_s: trip.duration_s + 60, ..Traits::default() })] });
        json!({"tag": tag(Origin::Columns), "exported": exported, "bits": set_bits(&format, &trip), "trip": trip})
    };
    let (formula, filter) = ("tip_cents ~ distance_m".into(), Some("city = 'boston'".into()));
    let vectors = json!({
        "terms": {"network": NETWORK.to_string(), "cities": schema.cities(), "places": schema.places(), "platforms": schema.platforms(), "row": format.row()},
        "padded_rows": (1..=256).map(padded_rows).collect::<Vec<_>>(),
        "rows": trips().into_iter().map(row).collect::<Vec<_>>(),
        "standard": in_each_tier(&standard),
        "uploads": ([(4, 1), (13, 1), (4, 60)].map(|size| upload(&format, &driver, size))),
        "bulletin": bulletin(&driver),
        "testimony": statement(&Account("{}".into())).to_string(),
        "jobs": [
            job(Question::Sql("SELECT count(*) FROM trips".into()), None),
            job(Question::Regression { formula, filter, errors: StandardErrors::Hc1 }, Some(15)),
        ],
    });
    let lines = vectors.as_object().unwrap().iter().map(|(name, value)| format!("  {name:?}: {value}"));
    let now = format!("{{\n{}\n}}\n", lines.collect::<Vec<_>>().join(",\n"));
    // Off by default, since the test cannot fail with it. Set it after changing these bytes on purpose, to have the
    // file written for you. It has no gain to measure, and no journal entry covers it.
    if std::env::var_os("UPDATE_SNAPSHOT").is_some() {
        std::fs::write(FILE, &now).unwrap();
    }
    let kept = std::fs::read_to_string(FILE).unwrap();
    let changed: Vec<_> = now.lines().filter(|line| !kept.contains(line)).map(|line| line.split('"').nth(1)).collect();
    assert!(now == kept, "the web page expects other bytes for {changed:?}; see the top of this file");
}
