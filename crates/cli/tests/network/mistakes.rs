//! Slips with files and disks get a clear error.

use std::fs::{self, File};

use ledgerline_cli::local::folders;
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Enrolment;
use ledgerline_sharing::Seed;

use crate::handoffs::names_in;
use crate::harness::Cooperative;

#[test]
fn a_key_that_does_not_fit_its_enrolment_is_refused() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let (home, file) = (network.home(), network.dir().join("driver.key"));
    let driver = SigningKey::new(&Seed([1; 32])).public();
    let enrolment = Enrolment::new(home.network(), &home.key("enrolment").unwrap(), driver);
    let withdraw = |secret: [u8; 32]| {
        fs::write(&file, format!("{}\n{}\n", hex::encode(secret), hex::encode(enrolment.signature.0))).unwrap();
        network.run(&["withdraw", "--key", file.to_str().unwrap(), "--timeout", "180s"])
    };
    withdraw([2; 32]).fails(2, "damaged");
    withdraw([1; 32]).ok();
}

#[test]
fn output_that_the_disk_refuses_is_a_failure() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    let full = File::options().write(true).open("/dev/full").unwrap();
    let ran = network.command().args(["web", "invite"]).stdout(full).output().unwrap();
    assert!(ran.status.code() == Some(1) && String::from_utf8_lossy(&ran.stderr).contains("cut short"), "{ran:?}");
}

#[cfg(target_os = "linux")]
#[test]
fn another_nodes_disk_is_refused_by_the_doctor_and_leaves_no_mark() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.kill(&[0]);
    let (folder, data) = (folders(network.dir()).unwrap().remove(0), network.data(0));
    let elsewhere = if data.starts_with("/dev/shm") { env!("CARGO_TARGET_TMPDIR") } else { "/dev/shm" };
    let disk = tempfile::tempdir_in(elsewhere).unwrap();
    let mark = names_in(&network.data(1)).into_iter().find(|name| name.starts_with("owner-")).unwrap();
    fs::write(disk.path().join(&mark), "").unwrap();
    fs::remove_dir_all(&data).and_then(|()| std::os::unix::fs::symlink(disk.path(), &data)).unwrap();

    let path = folder.path().to_str().unwrap();
    assert_ne!(network.run(&["node", "run", path]).code, Some(0));
    assert!(names_in(disk.path()) == [mark] && !folder.path().join("data-is-mounted").exists());
    let doctor = network.run(&["node", "doctor", path]);
    assert!(doctor.lines.iter().any(|line| line.to_string().contains("another node's")), "{doctor:?}");
}

#[test]
fn the_doctor_fails_just_the_data_at_which_a_node_would_wait() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.kill(&[0]);
    let data = network.data(0);
    let disk = || {
        let doctor = network.run(&["node", "doctor", data.parent().unwrap().to_str().unwrap()]);
        doctor.lines.into_iter().find(|line| line["check"] == "disk").unwrap()
    };
    let advises = |words: &str| {
        let disk = disk();
        assert!(disk["ok"] == false && disk["detail"].as_str().unwrap().contains(words), "{disk}");
    };
    fs::remove_dir_all(&data).unwrap();
    assert!(disk()["detail"].as_str().unwrap().ends_with("free") && !data.exists());
    fs::create_dir(&data).unwrap();
    advises("delete that folder");
    fs::create_dir(data.join("log")).unwrap();
    for note in ["data-was-emptied", "data-is-mounted"] {
        fs::write(data.with_file_name(note), "").unwrap();
        advises(note);
    }
}

#[test]
fn a_node_waits_at_a_disk_of_its_own_that_was_emptied_under_it_and_not_at_its_first_or_one_with_its_files() {
    let network = Cooperative::up("--nodes 4 --committee 4");
    network.kill(&[0]);
    let data = network.data(0);
    let waits = || {
        let doctor = network.run(&["node", "doctor", data.parent().unwrap().to_str().unwrap()]);
        doctor.lines.iter().any(|line| line["detail"].as_str().unwrap().contains("the node waits"))
    };
    let [moved, mounted, emptied] = ["moved", "data-is-mounted", "data-was-emptied"].map(|it| data.with_file_name(it));
    let look_mounted = || fs::write(data.join("data-is-mounted"), "").unwrap();
    fs::rename(&data, &moved).and_then(|()| fs::create_dir(&data)).and_then(|()| fs::write(emptied, "")).unwrap();
    look_mounted();
    assert!(!waits(), "its first disk");
    fs::write(mounted, "").unwrap();
    assert!(waits(), "the disk that was emptied");
    fs::remove_dir_all(&data).and_then(|()| fs::rename(moved, &data)).unwrap();
    look_mounted();
    assert!(!waits(), "the disk with its files");
}
