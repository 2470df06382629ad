//! A node that has the wrong key or charter would take its own files for another's, and delete them.

use std::fs;

use crate::decrees::{FOUNDERS, answer};
use crate::harness::Cooperative;
use crate::trips::{UNGUARDED, totals};
use crate::volunteering::contents;

#[test]
fn a_node_with_one_wrong_bit_in_its_key_or_its_charter_does_not_start_and_changes_nothing() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let rows = network.synthesize(20, 1);
    network.load(&rows).ok();
    network.kill(&FOUNDERS[..1]);
    let (folder, before) = (network.dir().join("nodes/0"), contents(&network.data(0)));
    let digit: fn(&[u8]) -> Option<usize> = |bytes| bytes.iter().position(u8::is_ascii_digit);
    let city: fn(&[u8]) -> Option<usize> = |bytes| bytes.windows(7).position(|name| name == b"chicago");
    for (name, place) in [("identity.key", digit), ("charter", city)] {
        let sound = fs::read(folder.join(name)).unwrap();
        let mut rotten = sound.clone();
        rotten[place(&sound).unwrap()] ^= 1;
        fs::write(folder.join(name), rotten).unwrap();
        network.run(&["node", "run", folder.to_str().unwrap(), "--timeout", "60s"]).fails(1, name);
        assert!(contents(&network.data(0)) == before, "its data has changed");
        fs::write(folder.join(name), sound).unwrap();
    }
    network.restart();
    assert_eq!(answer(&network)["rows"], totals(&rows));
}
