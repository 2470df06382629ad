//! Fragments that stay with their last owners, because the next do not take them or there are none.

use futures::executor::block_on;
use ledgerline_archive::wire::Request;
use ledgerline_archive::*;

use crate::access::{Lying, archive, expected, stored};
use crate::*;

/// The slots after all nodes but some have given theirs up.
fn left_to(staying: &[Candidate], mut slots: Slots, t: usize, groups: usize) -> Slots {
    deal(&mut slots, staying, (t, groups), 1);
    slots
}

#[test]
fn an_object_is_read_counted_and_repaired_from_nodes_that_own_no_slot() {
    for (nodes, groups, t, staying) in [(5, 3, 1, 1), (5, 3, 1, 0), (13, 13, 4, 1), (800, 40, 7, 20)] {
        let (listings, roster) = (listings([20; 20]), roster(nodes, groups));
        let (object, before) = (object(&listings), dealt(&roster, t));
        let (owners, slots) = (stored(&object, &before), left_to(&roster[..staying], before, t, groups));
        let (archive, name) = (archive(&owners, &slots), object.header().name());
        assert!(block_on(archive.held(&[name])).held[&name].count() < NEEDED);

        let header = block_on(archive.header(&name)).unwrap();
        assert_eq!(block_on(archive.read(&header, EVERYBODY)), Ok(expected(&listings, &EVERYBODY)));
        assert_eq!(block_on(archive.losses(&[name], |_| Some(0))), Losses::default());
        let census = block_on(archive.census(&[name]));
        assert_eq!(census.out_of_reach().count(), 0);
        repair::due(&census, &slots, |_| 0).iter().for_each(|it| _ = block_on(archive.repair(it)).unwrap());
        assert_eq!(block_on(archive.held(&[name])).held[&name], census.answered);
    }
}

#[test]
fn a_liar_that_claims_every_slot_keeps_no_reader_from_the_last_owners_and_alone_is_suspected() {
    let (listings, roster) = (listings([20; 20]), roster(5, 3));
    let (object, before) = (object(&listings), dealt(&roster, 1));
    let lie = |request: &Request, reply: &mut Vec<u8>| match request {
        Request::Slots => *reply = borsh::to_vec(&Vec::from_iter(Slot::all())).unwrap(),
        _ => *reply = vec![7; STRIPE / NEEDED],
    };
    let lying = Lying { owners: stored(&object, &before), liars: [roster[4].id].into(), lie: Some(lie) };
    let read = block_on(archive(&lying, &left_to(&[], before, 1, 3)).read(object.header(), EVERYBODY));
    assert_eq!(read, Ok(expected(&listings, &EVERYBODY)));
    assert_eq!(lying.owners.network().suspects, lying.liars);
}

#[test]
fn a_silent_last_owner_is_waited_for_until_it_is_disowned_and_one_that_answers_counts_even_then() {
    let (object, roster) = (object(&listings([100])), roster(5, 3));
    let before = dealt(&roster, 1);
    let (owners, slots) = (stored(&object, &before), left_to(&roster[..1], before, 1, 3));
    let name = object.header().name();
    let losses = |passed: Option<usize>| {
        let passed = |node: &PublicKey| if *node == roster[0].id { Some(0) } else { passed };
        block_on(archive(&owners, &slots).losses(&[name], passed))
    };
    assert_eq!([losses(None), losses(Some(0))], [Losses::default(), Losses::default()]);
    let away = BTreeSet::from_iter(roster[1..].iter().map(|it| it.id));
    owners.network().absent = away.clone();
    assert_eq!(losses(Some(205)), Losses { lost: [].into(), awaited: away });
    let lost = Losses { lost: [name].into(), awaited: [].into() };
    assert_eq!([losses(Some(0)), losses(None)], [lost.clone(), lost]);
}

#[test]
fn a_liar_that_claims_a_lost_object_or_a_failing_disk_is_believed_only_for_the_slots_that_have_passed_from_it() {
    let (name, roster) = (object(&listings([100])).header().name(), roster(5, 3));
    fn claim(request: &Request, reply: &mut Vec<u8>) {
        match request {
            Request::Slots | Request::FailingSlots => *reply = borsh::to_vec(&Vec::from_iter(Slot::all())).unwrap(),
            _ => reply.fill(1),
        }
    }
    let lies: [fn(&Request, &mut Vec<u8>); 3] = [
        claim,
        |request, reply| _ = (!matches!(request, Request::FailingSlots)).then(|| claim(request, reply)),
        |request, reply| _ = matches!(request, Request::FailingSlots).then(|| claim(request, reply)),
    ];
    for lie in lies {
        let lying = Lying { owners: Default::default(), liars: [roster[4].id].into(), lie: Some(lie) };
        lying.owners.network().stores.entry(roster[4].id).or_default();
        let slots = dealt(&roster[..4], 1);
        let lost = |word| {
            let passed = |node: &PublicKey| if lying.liars.contains(node) { word } else { Some(0) };
            block_on(archive(&lying, &slots).losses(&[name], passed)).lost.len()
        };
        assert_eq!([Some(NEEDED), Some(NEEDED - 1), Some(0), None].map(lost), [0, 1, 1, 1]);
    }
}
