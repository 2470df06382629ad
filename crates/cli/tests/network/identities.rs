//! A node that has the wrong key or charter would take its own files for another's, and delete them.

use std::fs;

use crate::decrees::{FOUNDERS, answer};
use crate::harness::{Cooperative, eventually};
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

fn swap([first, second]: &[std::path::PathBuf; 2]) {
    let between = first.with_extension("between");
    for (from, to) in [(first, &between), (second, first), (&between, second)] {
        fs::rename(from, to).unwrap();
    }
}

/// With the first and third shares swapped, three of four lie on one wrong line.
#[test]
fn members_that_have_each_others_data_or_seats_compute_with_neither() {
    let network = Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4"));
    let rows = network.synthesize(100, 1);
    network.load(&rows).ok();
    eventually("all hold the trips", || network.status()["partitions"][0]["holders"].as_array().unwrap().len() == 4);
    let [first, _, third, _] = network.members(0)[..] else { panic!("there are not four seats") };
    let data = [first, third].map(|index| network.data(index));
    let have_said =
        |words: &str| [first, third].iter().all(|&it| fs::read_to_string(network.log(it)).unwrap().contains(words));

    network.kill(&[first, third]);
    swap(&data);
    for folder in &data {
        network.run(&["node", "run", folder.parent().unwrap().to_str().unwrap()]).fails(1, "it is another node's");
    }
    swap(&data);

    let seats = data.map(|it| it.join("seats/partition-0-tenure-0"));
    swap(&seats);
    network.restart();
    eventually("they refuse those seats", || have_said("it is another node's"));
    let meanwhile = network.run(&["query", "SELECT count(*) FROM trips", "--timeout", "5s"]);
    assert!(meanwhile.code != Some(0) || meanwhile.ok().pop().unwrap()["rows"][0][0] == rows.len());
    network.kill(&[first, third]);
    seats.iter().filter(|it| it.exists()).for_each(|it| fs::remove_dir_all(it).unwrap());
    network.restart();
    assert_eq!(network.totals(), totals(&rows));
    assert!(network.run(&["verdicts"]).ok().is_empty());
}
