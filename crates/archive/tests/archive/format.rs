//! The bytes of ciphertext, objects and fragments are for ever. If a test of a fixture fails, somebody's archive no longer opens.

use std::fs;
use std::path::PathBuf;

use ledgerline_archive::cipher::{Nonce, clear};
use ledgerline_archive::{Fragment, Header, Name, Object, ObjectError};
use ledgerline_sharing::Fp;

use crate::*;

/// Either end of the originals, and of the rest.
const KEPT: [usize; 4] = [0, 255, 256, 1023];

fn fixture(file: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../fixtures/archive-1").join(file)
}

/// Two stripes, of which the second begins inside a listing.
fn recorded() -> Vec<Listing> {
    listings([1, 12, 1400, 3, 1320, 8, 2])
}

#[test]
fn the_recorded_object_is_built_again_with_its_name_and_its_fragments() {
    let name = Name::parse(fs::read_to_string(fixture("name")).unwrap().trim()).unwrap();
    let header = Header::decode(&name, &fs::read(fixture("header")).unwrap()).unwrap();
    let bytes = fs::read(fixture("listings")).unwrap();
    assert_eq!((header.stripes(), header.scope()), (2, &scope(&recorded())));
    for object in [Object::rebuild(&header, &bytes).unwrap(), object(&recorded())] {
        assert!(object.header().name() == name && object.bytes() == bytes);
        for index in KEPT {
            let bytes = fs::read(fixture(&format!("fragment-{index}"))).unwrap();
            assert!(Fragment::decode(&name, slot(index), &bytes).is_some());
            assert!(object.fragment(slot(index)).encode() == bytes);
        }
    }
}

/// The vector is from the tests of `p3-goldilocks` 0.8.0.
#[test]
fn the_permutation_gives_plonky3s_known_answer() {
    let known = [
        15595088881848875364,
        9564850329150784619,
        13607005230761744521,
        12117102595842533385,
        2814257411756993122,
        11640647689983397089,
        14363867760831937423,
        13323891071259596526,
        11219803511311150468,
        9221595262780869902,
        5898229059046891887,
        18181291031484020550,
    ];
    assert_eq!(clear::permute(std::array::from_fn(|lane| Fp::new(lane as u64))).map(Fp::value), known);
}

#[test]
fn the_sponge_is_as_documented_and_as_recorded() {
    let tag = b"Ledgerline archive cipher no. 1\0".as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    let keyed = clear::permute(Vec::from_iter((1..=8).chain(tag).map(Fp::new)).try_into().unwrap());
    let block = |number| {
        let absorbed = [9, 10, 11, 12, 13, number, 0, 0, 0, 0, 0, 0];
        clear::permute(std::array::from_fn(|lane| keyed[lane] + Fp::new(absorbed[lane])))
    };
    let [driver, object, nonce] = [[1, 2, 3, 4], [5, 6, 7, 8], [9, 10, 11, 12]].map(|it| it.map(Fp::new));
    let made = clear::encrypt(driver, object, Nonce(nonce), 13, &[Fp::new(0); 9]);
    assert_eq!((made.key_check, &made.elements[..8], made.elements[8]), (block(0)[0], &block(1)[..8], block(2)[0]));
    assert_eq!([made.key_check, made.elements[8]].map(Fp::value), [2584135870181062188, 12246227574872729344]);
}

#[test]
fn signers_build_one_object_in_whatever_order_they_list_its_uploads() {
    let listings = listings(1..40);
    let reversed = Vec::from_iter(listings.iter().rev().cloned());
    assert_eq!(object(&listings).header(), object(&reversed).header());
}

#[test]
fn an_object_is_refused_if_it_is_empty_too_long_or_has_a_stray_upload() {
    let some = listings([1, 2]);
    let refusal = |listings: &[Listing]| Object::new(scope(&some), listings.to_vec()).err();
    assert_eq!(refusal(&[]), Some(ObjectError::Empty));
    assert_eq!(refusal(&[some[0].clone(), some[1].clone(), some[0].clone()]), Some(ObjectError::StrayUpload));
    assert_eq!(refusal(&listings([1, 2, 3])), Some(ObjectError::StrayUpload));
    let moved = Listing { position: Position(99), ..some[0].clone() };
    assert_eq!(refusal(&[some[0].clone(), moved]), Some(ObjectError::StrayUpload));
    assert_eq!(refusal(&listings([3 << 20])), Some(ObjectError::TooLong));
}

#[test]
fn so_is_one_with_a_withdrawn_uploads_tags_or_with_lengths_that_do_not_fit() {
    let changes: [fn(&mut Listing); 5] = [
        |it| it.rows = None,
        |it| _ = it.tags.pop(),
        |it| _ = it.rows.as_mut().unwrap().ciphertext.elements.pop(),
        |it| it.rows.as_mut().unwrap().ciphertext.elements.clear(),
        |it| (it.upload.runs, it.tags) = Default::default(),
    ];
    for change in changes {
        let mut some = listings([4]);
        change(&mut some[0]);
        assert_eq!(Object::new(scope(&some), some).err(), Some(ObjectError::Misshapen));
    }
}

#[test]
fn no_changed_cut_or_misplaced_fragment_is_taken() {
    let object = object(&recorded());
    let (name, bytes) = (object.header().name(), object.fragment(slot(300)).encode());
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 0x81;
        assert!([&changed, &bytes[..at]].iter().all(|it| Fragment::decode(&name, slot(300), it).is_none()), "{at}");
    }
    assert!(Slot::all().all(|it| Fragment::decode(&name, it, &bytes).is_some() == (it == slot(300))));
}

/// A liar can name any header. One that is taken must make no reader panic, and no repairer spread its fragments.
#[test]
fn no_changed_header_passes_for_an_object_under_its_own_name() {
    let object = object(&recorded());
    let (bytes, mut taken) = (object.header().encode(), 0);
    // The first 22 bytes are the format and the scope, and another scope is another sound object.
    for (at, change) in (0..2).chain(22..bytes.len()).flat_map(|at| [(at, 1), (at, 0x80)]) {
        let mut changed = bytes.clone();
        changed[at] ^= change;
        let name = Name(Digest::of("archived object", &Raw(&changed)));
        if let Some(header) = Header::decode(&name, &changed) {
            assert_eq!(Object::rebuild(&header, &object.bytes()).err(), Some(ObjectError::Malformed), "{at}");
            taken += 1;
        }
    }
    assert!(taken > 3 * 64, "changed hashes decode");
}

pub struct Raw<'a>(pub &'a [u8]);

impl borsh::BorshSerialize for Raw<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(self.0)
    }
}
