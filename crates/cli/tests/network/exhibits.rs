//! No byte of an exhibit can be changed, whichever release wrote it.

use std::num::NonZero;

use ledgerline_client::Exhibit;
use ledgerline_council::GroupKey;
use ledgerline_ledger::Rules;

use crate::harness::Cooperative;
use crate::recorded::Recorded;
use crate::trips::UNGUARDED;

/// The places at which a file is still accepted with one bit changed. The bit moves along with the byte.
fn idle_bytes(network: &Cooperative, whole: &[u8]) -> Vec<usize> {
    let network = network.home().network().clone();
    let verify = |bytes: &[u8]| Exhibit::verify(&network, GroupKey(network.charter().council_key), bytes);
    assert!(verify(whole).is_ok() && verify(&[whole, &[0]].concat()).is_err());
    let is_idle = |&at: &usize| {
        let mut changed = whole.to_vec();
        changed[at] ^= 1 << (at % 8);
        verify(&changed).is_ok()
    };
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(4);
    std::thread::scope(|scope| {
        let search = |first| scope.spawn(move || Vec::from_iter((first..whole.len()).step_by(threads).filter(is_idle)));
        Vec::from_iter((0..threads).map(search)).into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn no_byte_of_a_new_exhibit_can_be_changed() {
    let network = Cooperative::up(&format!("--nodes 4 --committee 4 {UNGUARDED}"));
    network.load(&network.synthesize(20, 1)).ok();
    let done = network.run(&["query", "SELECT count(*) FROM trips"]).ok().pop().unwrap();
    let path = network.dir().join("exhibit");
    network.run(&["export", done["job"].as_str().unwrap(), "--out", path.to_str().unwrap()]).ok();
    let mut whole = std::fs::read(&path).unwrap();
    assert_eq!(idle_bytes(&network, &whole), [0; 0]);
    for digit in (b'0'..=b'9').filter(|digit| u16::from(digit - b'0') != Rules::current().0 + 2) {
        whole["ledgerline exhibit ".len()] = digit;
        std::fs::write(&path, &whole).unwrap();
        network.run(&["verify", path.to_str().unwrap()]).fails(3, "not an exhibit");
    }
}

#[test]
fn nor_can_any_of_an_earlier_releases_with_a_decree_or_without() {
    for (rules, name) in [(1, "handoff"), (2, "rotation"), (3, "decree")] {
        let old = Recorded::unpack_under(Rules(rules), name);
        let all = old.told.answers.iter().map(|it| std::fs::read(old.path(&it.exhibit)).unwrap());
        assert_eq!(idle_bytes(&old.network, &all.min_by_key(Vec::len).unwrap()), [0; 0], "{name}");
    }
}

mod open_bugs {
    use super::*;

    /// P42. The first three releases wrote their own formats, whatever the rules of the log.
    #[test]
    #[should_panic(expected = "a raised format is accepted")]
    fn the_format_of_a_first_releases_exhibit_cannot_be_raised() {
        let old = Recorded::unpack_under(Rules(1), "handoff");
        let network = old.network.home().network().clone();
        let mut bytes = std::fs::read(old.path(&old.told.answers[0].exhibit)).unwrap();
        bytes["ledgerline exhibit ".len()] = b'5';
        let verified = Exhibit::verify(&network, GroupKey(network.charter().council_key), &bytes);
        assert!(verified.is_err(), "a raised format is accepted");
    }
}
