//! Volunteers move their nodes' files to other disks, and mount those late. A node that signed meanwhile would have that hidden.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use rustix::process::Signal;

use crate::books::{Books, await_full_strength};
use crate::handoffs::names_in;
use crate::harness::{Cooperative, PROGRAM, eventually};
use crate::trips::UNGUARDED;

/// One node's move. It is started as on a machine of its own, since `local start` takes `data` as it is.
struct Move<'a> {
    network: &'a Cooperative,
    index: usize,
    data: PathBuf,
    disk: PathBuf,
    log: PathBuf,
    process: Option<Child>,
}

impl<'a> Move<'a> {
    fn new(network: &'a Cooperative, index: usize) -> Self {
        let [disk, log] = ["disk", "log"].map(|name| network.dir().join(format!("{name}-{index}")));
        fs::create_dir(&disk).unwrap();
        network.kill(&[index]);
        Self { network, index, data: network.data(index), disk, log, process: None }
    }

    fn start(&mut self) {
        let (folder, log) = (self.data.parent().unwrap(), File::create(&self.log).unwrap());
        self.process = Some(Command::new(PROGRAM).args(["node", "run"]).arg(folder).stderr(log).spawn().unwrap());
    }

    fn stop(&mut self) {
        self.process.take().into_iter().for_each(|mut it| _ = it.kill().and_then(|()| it.wait()));
    }

    fn take(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::rename(self.data.join(name), self.disk.join(name)).unwrap());
    }

    fn count(&self, words: &str) -> usize {
        fs::read_to_string(&self.log).unwrap().matches(words).count()
    }

    /// Asserts that the node waits, when it has been started so many times.
    fn waits_after(&self, starts: usize) {
        let started = || self.count(r#""message":"started""#);
        eventually("it waits or starts", || self.count("waiting for a disk") > 0 || started() > starts);
        assert_eq!(started(), starts, "node {} has started without its disk", self.index);
    }

    /// Moves the rest, and puts the disk in the place of `data`.
    fn mount(&mut self) {
        self.stop();
        let rest = Vec::from_iter(names_in(&self.data).into_iter().filter(|name| !self.disk.join(name).exists()));
        self.take(&Vec::from_iter(rest.iter().map(String::as_str)));
        fs::rename(&self.data, self.disk.with_extension("hidden")).unwrap();
        fs::rename(&self.disk, &self.data).unwrap();
        self.start();
        eventually("it has started", || self.count(r#""message":"started""#) == 1);
    }
}

impl Drop for Move<'_> {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Two members move, one after the other, while trips are saved. Then a third is lost.
fn no_trip_is_hidden(begin: impl Fn(&mut Move)) {
    let (network, mut books) = (Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4")), Books::default());
    books.load(&network, 30);
    let moves = [0, 1].map(|index| {
        await_full_strength(&network);
        let mut member = Move::new(&network, index);
        begin(&mut member);
        books.load(member.network, 10);
        member.mount();
        member
    });
    await_full_strength(&network);
    network.kill(&[3]);
    books.load(&network, 10);
    books.check(&network);
    drop(moves);
}

fn move_while_running(first: &[&str], then: &[&str]) {
    no_trip_is_hidden(|member| {
        member.start();
        eventually("it has started", || member.count(r#""message":"started""#) == 1);
        member.take(first);
        member.waits_after(1);
        member.take(then);
    });
}

#[test]
fn stopped_members_that_have_only_their_marks_left_wait_for_their_disks() {
    no_trip_is_hidden(|member| {
        member.take(&["council", "log", "seats", "node.log"]);
        member.start();
        member.waits_after(0);
    });
}

#[test]
fn running_members_whose_logs_are_moved_before_their_seats_wait_for_their_disks() {
    move_while_running(&["council", "log"], &["seats"]);
}

#[test]
fn running_members_whose_seats_are_moved_before_their_logs_wait_for_their_disks() {
    move_while_running(&["seats"], &["council", "log"]);
}

/// Puts another folder in the place of some running nodes' `data`, in one step as they see it.
fn mount(network: &Cooperative, disks: &[(usize, PathBuf)]) {
    let indices = Vec::from_iter(disks.iter().map(|it| it.0));
    let all = Vec::from_iter(disks.iter().map(|(index, disk)| (network.data(*index), disk)));
    network.signal(Signal::STOP, &indices);
    for (data, disk) in &all {
        fs::rename(data, disk.with_extension("hidden")).and_then(|()| fs::rename(disk, data)).unwrap();
    }
    network.signal(Signal::CONT, &indices);
    for (_, disk) in all {
        let starts = || fs::read_to_string(disk.with_extension("hidden").join("node.log")).unwrap();
        let has_started =
            |log: String| log.rsplit_once("or mounted over").is_some_and(|it| it.1.contains(r#""started""#));
        eventually("it has started again", || has_started(starts()));
    }
}

fn copy(network: &Cooperative, index: usize, to: PathBuf) -> (usize, PathBuf) {
    assert!(Command::new("cp").arg("-aT").args([&network.data(index), &to]).status().unwrap().success());
    (index, to)
}

#[cfg(target_os = "linux")]
#[test]
fn no_trip_is_lost_though_every_node_has_a_stale_copy_mounted_over_its_data() {
    let (network, mut books) = (Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4")), Books::default());
    books.load(&network, 30);
    network.kill(&[0, 1, 2, 3]);
    let disks = [0, 1, 2, 3].map(|index| copy(&network, index, network.dir().join(format!("disk-{index}"))));
    network.restart();
    books.load(&network, 10);
    crate::bystanders::await_snapshots(&network, &[0, 1, 2, 3]);
    mount(&network, &disks);
    books.load(&network, 10);
    books.check(&network);
}

#[cfg(target_os = "linux")]
#[test]
fn members_that_began_afresh_keep_their_new_trips_when_the_data_that_they_had_moved_away_is_mounted() {
    let (network, mut books) = (Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4")), Books::default());
    books.load(&network, 30);
    let disks = [0, 1].map(|index| {
        await_full_strength(&network);
        let disk = network.dir().join(format!("disk-{index}"));
        network.kill(&[index]);
        fs::rename(network.data(index), &disk).unwrap();
        network.restart();
        let (seats, has_shares) = (network.data(index).join("seats"), |it: PathBuf| names_in(&it).len() > 2);
        eventually("it has shares", || names_in(&seats).iter().any(|it| has_shares(seats.join(it).join("shares"))));
        (index, disk)
    });
    await_full_strength(&network);
    network.kill(&[3]);
    books.load(&network, 10);
    mount(&network, &disks);
    books.check(&network);
}

#[test]
fn members_whose_data_is_empty_serve_beside_it_and_keep_that_when_the_disk_comes() {
    no_trip_is_hidden(|member| {
        member.take(&Vec::from_iter(names_in(&member.data).iter().map(String::as_str)));
        member.start();
        let seats = member.data.with_file_name("spare/data/seats");
        let has_shares = |seat: &String| names_in(&seats.join(seat).join("shares")).len() > 2;
        eventually("it has shares", || names_in(&seats).iter().any(has_shares));
        assert!(names_in(&member.data).is_empty());
    });
}

#[cfg(target_os = "linux")]
#[test]
fn local_start_gives_nothing_up_to_a_disk_that_is_stale_or_is_not_mounted() {
    let (network, mut books) = (Cooperative::up(&format!("{UNGUARDED} --nodes 4 --committee 4")), Books::default());
    let (data, hidden) = (network.data(0), network.dir().join("hidden"));
    let elsewhere = if data.starts_with("/dev/shm") { env!("CARGO_TARGET_TMPDIR") } else { "/dev/shm" };
    let disk = tempfile::tempdir_in(elsewhere).unwrap();
    let link = || fs::rename(&data, &hidden).and_then(|()| std::os::unix::fs::symlink(disk.path(), &data)).unwrap();
    let unlink = || fs::remove_file(&data).and_then(|()| fs::rename(&hidden, &data)).unwrap();
    network.kill(&[0]);
    copy(&network, 0, disk.path().into());
    network.restart();
    network.kill(&[3]);
    books.load(&network, 10);
    network.kill(&[0]);
    link();
    network.local("start", "").fails(3, "to be unmounted");
    assert_eq!(network.running(), [1, 2, 3]);

    unlink();
    copy(&network, 0, disk.path().into());
    link();
    network.restart();
    books.check(&network);
    network.kill(&[0]);
    unlink();
    network.local("start", "0").fails(3, "is not on the disk that it was on");
}
