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

    let (path, mounts) = (folder.path().to_str().unwrap(), || fs::read(folder.path().join("mounts")).unwrap());
    let before = mounts();
    assert_ne!(network.run(&["node", "run", path]).code, Some(0));
    network.run(&["node", "accept-data", path]).fails(2, "another node's");
    assert!(names_in(disk.path()) == [mark] && mounts() == before);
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
    assert!(disk()["detail"].as_str().unwrap().ends_with("free"), "it would run beside an empty one");
    fs::create_dir(data.join("log")).unwrap();
    advises("node accept-data");
    advises("manifest is missing");
    network.run(&["node", "accept-data", data.parent().unwrap().to_str().unwrap()]).ok();
    assert!(disk()["detail"].as_str().unwrap().ends_with("free"));
    fs::remove_dir_all(data.join("log")).unwrap();
    advises("log is missing");
}
