//! Objects are put, counted, read and repaired, past owners who are gone or lie.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::FutureExt;
use futures::executor::block_on;
use ledgerline_archive::fake::InMemory;
use ledgerline_archive::wire::Request;
use ledgerline_archive::*;
use ledgerline_committee::PublicKey;
use ledgerline_sharing::{Digest, Prg};

use crate::*;

pub fn archive<T>(transport: T, slots: &Slots) -> Archive<T> {
    Archive { transport, slots: slots.clone(), seed: SEED }
}

pub fn stored(object: &Object, slots: &Slots) -> InMemory {
    let owners = InMemory::default();
    assert_eq!(block_on(archive(&owners, slots).put(object, &Slot::all().collect())).count(), SLOTS);
    owners
}

/// What a run must hold, worked out without the header.
pub fn expected(listings: &[Listing], drivers: &RangeInclusive<u64>) -> Vec<Listing> {
    let mut run =
        Vec::from_iter(listings.iter().filter(|it| drivers.contains(&sample_hash(&it.upload.driver))).cloned());
    run.sort_by_key(|it| (sample_hash(&it.upload.driver), it.position));
    run
}

fn alone(listing: &Listing) -> RangeInclusive<u64> {
    sample_hash(&listing.upload.driver)..=sample_hash(&listing.upload.driver)
}

#[test]
fn any_run_is_read_whole_though_uploads_straddle_stripes() {
    let listings = listings((0..60).map(|number| if number % 20 == 3 { 7000 } else { 1 + number * 7 }));
    let (object, slots) = (object(&listings), dealt(&roster(22, 22), 7));
    let (owners, mut coins) = (stored(&object, &slots), Prg::new(&SEED));
    let header = block_on(archive(&owners, &slots).header(&object.header().name())).unwrap();
    let random = Vec::from_iter((0..30).map(|_| coins.below(u64::MAX)..=coins.below(u64::MAX)));
    for drivers in listings.iter().step_by(2).map(alone).chain([EVERYBODY, 0..=0]).chain(random) {
        let read = block_on(archive(&owners, &slots).read(&header, drivers.clone()));
        assert!(read.unwrap() == expected(&listings, &drivers), "{drivers:?}");
    }
}

#[test]
fn one_drivers_uploads_cost_a_stripe_or_two() {
    let listings = listings([14; 3000]);
    let (object, slots) = (object(&listings), dealt(&roster(800, 40), 7));
    let owners = stored(&object, &slots);
    assert_eq!(object.header().stripes(), 18);
    let costs = Vec::from_iter(listings.iter().step_by(150).map(|listing| {
        owners.network().bytes = 0;
        assert_eq!(block_on(archive(&owners, &slots).read(object.header(), alone(listing))).unwrap().len(), 2);
        owners.network().bytes
    }));
    assert!(costs.iter().all(|&cost| cost < 5 * STRIPE / 2) && costs.iter().sum::<usize>() < 25 * STRIPE, "{costs:?}");
}

#[test]
fn any_256_fragments_give_the_object_and_255_do_not() {
    let listings = listings([100; 150]);
    let (object, slots) = (object(&listings), dealt(&roster(SLOTS, 40), 7));
    let mut shuffled = Vec::from_iter(0..SLOTS);
    shuffled.sort_by_key(|index| Digest::of("shuffle", index));
    let choices = [Vec::from_iter(0..256), Vec::from_iter(768..1024), Vec::from_iter(1..257), shuffled[..256].to_vec()];
    for kept in choices {
        let owners = InMemory::default();
        let archive = archive(&owners, &slots);
        block_on(archive.put(&object, &kept[1..].iter().copied().map(slot).collect()));
        assert_eq!(block_on(archive.read(object.header(), EVERYBODY)), Err(ReadError::TooFew { found: 255 }));
        assert!(block_on(archive.held(&[object.header().name()])).out_of_reach().eq([object.header().name()]));
        let (fragment, owner) = (object.fragment(slot(kept[0])), slots.owner(slot(kept[0])).unwrap());
        assert!(!block_on(archive.hand_on(&fragment, &owner)), "its own word must not let it delete its copy");
        assert!(block_on(archive.hand_on(&fragment, &key("leaver", 0))));
        assert!(block_on(archive.read(object.header(), EVERYBODY)).unwrap() == expected(&listings, &EVERYBODY));
    }
}

#[test]
fn an_object_is_not_lost_while_owners_that_do_not_answer_could_make_up_256_fragments() {
    let (object, slots) = (object(&listings([100])), dealt(&roster(SLOTS, 40), 7));
    let lost = |held: usize, away: usize| {
        let owners = InMemory::default();
        let archive = archive(&owners, &slots);
        block_on(archive.put(&object, &(0..held + away).map(slot).collect()));
        owners.network().absent.extend((0..away).filter_map(|index| slots.owner(slot(index))));
        let census = block_on(archive.held(&[object.header().name()]));
        assert_eq!(census.out_of_reach().count(), 1);
        block_on(archive.losses(&[object.header().name()], |_| Some(0))).lost.len()
    };
    assert_eq!([lost(0, SLOTS), lost(200, 56), lost(200, 55), lost(255, 0)], [0, 0, 1, 1]);
}

/// Some owners, whose replies are changed on the way. Given `None`, they never answer.
pub struct Lying {
    pub owners: InMemory,
    pub liars: BTreeSet<PublicKey>,
    pub lie: Option<fn(&Request, &mut Vec<u8>)>,
}

impl Transport for &Lying {
    fn nodes(&self) -> Vec<PublicKey> {
        (&self.owners).nodes()
    }

    async fn call(&self, owner: PublicKey, request: Request) -> Option<Vec<u8>> {
        let mut reply = (&self.owners).call(owner, Request::decode(&request.encode())?).await?;
        match self.lie {
            _ if !self.liars.contains(&owner) => {}
            Some(lie) => lie(&request, &mut reply),
            None => std::future::pending().await,
        }
        Some(reply)
    }

    async fn pause(&self, _: usize) {
        std::future::pending().await
    }

    async fn compute<V>(&self, work: impl FnOnce() -> V) -> V {
        work()
    }

    fn suspect(&self, owner: PublicKey) {
        (&self.owners).suspect(owner);
    }

    fn is_suspect(&self, owner: PublicKey) -> bool {
        (&self.owners).is_suspect(owner)
    }
}

#[test]
fn a_reader_gets_past_three_quarters_of_the_slots_lying_and_suspects_only_liars() {
    let lies: [fn(&Request, &mut Vec<u8>); 4] = [
        |_, reply| reply[9] ^= 1,
        |request, reply| reply[9] ^= u8::from(matches!(request, Request::Shards(..))),
        |_, reply| _ = reply.pop(),
        |_, reply| reply.push(0),
    ];
    let (listings, roster) = (listings([50; 200]), roster(16, 16));
    let (object, slots) = (object(&listings), dealt(&roster, 5));
    for lie in lies {
        let liars = BTreeSet::from_iter(roster[4..].iter().map(|it| it.id));
        let lying = Lying { owners: stored(&object, &slots), liars, lie: Some(lie) };
        let (archive, drivers) = (archive(&lying, &slots), alone(&listings[0]));
        let header = block_on(archive.header(&object.header().name())).unwrap();
        assert_eq!(block_on(archive.read(&header, drivers.clone())).unwrap(), expected(&listings, &drivers));
        assert_eq!(lying.owners.network().suspects, lying.liars);

        lying.owners.network().bytes = 0;
        assert_eq!(block_on(archive.read(&header, drivers.clone())).unwrap(), expected(&listings, &drivers));
        assert!(lying.owners.network().bytes < 3 * STRIPE, "those who lied are not asked again");
    }
}

#[test]
fn a_wrong_shard_costs_a_reader_a_few_stripes_and_not_the_object() {
    let (listings, roster) = (listings([14; 6000]), roster(256, 40));
    let (object, slots) = (object(&listings), dealt(&roster, 7));
    let lie = |request: &Request, reply: &mut Vec<u8>| reply[9] ^= u8::from(matches!(request, Request::Shards(..)));
    let lying = Lying { owners: stored(&object, &slots), liars: [roster[0].id].into(), lie: Some(lie) };
    lying.owners.network().bytes = 0;
    let read = block_on(archive(&lying, &slots).read(object.header(), alone(&listings[0])));
    assert_eq!(read.unwrap(), expected(&listings, &alone(&listings[0])));
    let network = lying.owners.network();
    assert_eq!((object.header().stripes(), &network.suspects), (35, &lying.liars));
    assert!(network.bytes < 6 * STRIPE, "{}", network.bytes);
}

#[test]
fn a_few_owners_who_never_answer_hold_no_reader_up() {
    let (listings, roster) = (listings([9; 9]), roster(256, 40));
    let (object, slots) = (object(&listings), dealt(&roster, 7));
    let lying =
        Lying { owners: stored(&object, &slots), liars: roster[..8].iter().map(|it| it.id).collect(), lie: None };
    let archive = archive(&lying, &slots);
    let mut read = std::pin::pin!(archive.read(object.header(), EVERYBODY));
    let read = (0..100).find_map(|_| read.as_mut().now_or_never());
    assert_eq!(read.expect("it waits for them").unwrap(), expected(&listings, &EVERYBODY));
}

#[test]
fn a_census_tells_each_object_and_slot_apart_and_passes_over_absent_and_garbled_owners() {
    let roster = roster(7, 7);
    let (slots, objects) = (dealt(&roster, 2), [object(&listings([1])), object(&listings([2]))]);
    let liars = BTreeSet::from([roster[0].id]);
    let lying = Lying { owners: InMemory::default(), liars, lie: Some(|_, reply| reply.push(255)) };
    let sent = [2, 3].map(|step| SlotSet::from_iter(Slot::all().step_by(step)));
    objects.iter().zip(&sent).for_each(|(it, sent)| _ = block_on(archive(&lying.owners, &slots).put(it, sent)));
    lying.owners.network().absent.insert(roster[1].id);

    let mut names = Vec::from_iter((0..9000).map(|number| Name(Digest::of("unknown", &number))));
    (names[13], names[8999]) = (objects[0].header().name(), objects[1].header().name());
    let census = block_on(archive(&lying, &slots).held(&names));
    let mute = SlotSet::from_iter(roster[..2].iter().flat_map(|it| slots.by_owner()[&it.id].clone()));
    assert_eq!(census.answered, SlotSet::from_iter(Slot::all()).without(&mute));
    assert_eq!([census.held[&names[13]], census.held[&names[8999]]], sent.map(|sent| sent.without(&mute)));
    assert_eq!(census.held.values().filter(|held| held.count() > 0).count(), 2);
}

#[test]
fn an_object_outlives_a_roster_that_grows_from_4_nodes_to_100_and_is_wholly_replaced() {
    let (listings, mut roster) = (listings([20; 20]), roster(4, 4));
    let (object, mut slots) = (object(&listings), dealt(&roster, 1));
    let (owners, name, mut repairs) = (stored(&object, &slots), object.header().name(), 0);
    for hour in 1..=74 {
        roster.extend((0..4).map(|it| candidate(4 * hour + it, (4 * hour + it) % 40)));
        for gone in roster.drain(..roster.len().saturating_sub(100)) {
            owners.network().stores.remove(&gone.id);
        }
        deal(&mut slots, &roster, (1, 40), hour as u64 * HOUR);
        let archive = archive(&owners, &slots);
        for repair in repair::due(&block_on(archive.held(&[name])), &slots, |_| 0) {
            assert_eq!(block_on(archive.repair(&repair)), Ok(repair.missing));
            assert_eq!(block_on(archive.held(&[name])).held[&name].count(), SLOTS);
            repairs += 1;
        }
    }
    assert_eq!(
        block_on(archive(&owners, &slots).read(object.header(), EVERYBODY)),
        Ok(expected(&listings, &EVERYBODY))
    );
    assert!((10..37).contains(&repairs), "{repairs} repairs are not lazy");
}

#[test]
fn a_node_can_spawn_a_repair() {
    fn is_send(_: impl Future + Send) {}
    let (owners, slots) = (InMemory::default(), Slots::default());
    let repair = repair::Repair { name: Name(Digest::default()), missing: SlotSet::default(), held: 0, is_late: true };
    is_send(archive(&owners, &slots).repair(&repair));
    is_send(archive(&owners, &slots).census(&[]));
    assert_eq!(block_on(archive(&owners, &slots).repair(&repair)), Err(ReadError::TooFew { found: 0 }));
}

#[test]
fn the_drivers_beside_one_take_no_more_bytes_to_read_and_a_few_such_reads_serve_all() {
    let listings = listings((0..900).map(|at| if at % 300 == 7 { 3000 } else { 4 + at % 20 }));
    let (object, slots) = (object(&listings), dealt(&roster(5, 3), 1));
    let (header, owners) = (object.header(), stored(&object, &slots));
    let read = |drivers: RangeInclusive<u64>| {
        let before = owners.network().bytes;
        assert_eq!(block_on(archive(&owners, &slots).read(header, drivers.clone())), Ok(expected(&listings, &drivers)));
        owners.network().bytes - before
    };
    let mut ranges = Vec::<RangeInclusive<u64>>::new();
    for hash in listings.iter().map(|it| sample_hash(&it.upload.driver)) {
        if !ranges.iter().any(|range| range.contains(&hash)) {
            let beside = header.drivers_beside(hash);
            assert!(beside.contains(&hash) && read(beside.clone()) < read(hash..=hash) + STRIPE / 2);
            ranges.push(beside);
        }
    }
    assert!(header.stripes() > 4 && ranges.len() <= 2 * header.stripes(), "{} reads", ranges.len());
}
