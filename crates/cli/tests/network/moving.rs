//! Volunteers move their nodes' files to other disks, and mount those late. A node that signed meanwhile would have that hidden.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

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
