//! Machines, and the one queue of events that moves them all.
//!
//! Each machine has a Tokio runtime of its own, so a crash is that runtime's end. A machine runs only when something has
//! happened to it, and then until all its tasks wait.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_net::simulator::{self, Arrivals, Simulator, Socket};
use ledgerline_net::{BoxFuture, CallError, Peer};
use ledgerline_sharing::{Prg, Seed};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::ailment::Case;
use super::disk::Disk;
use super::failures::Failure;
use super::links::{self, Line, Meter, Port};
use super::system::{self, now};

/// A piece of work keeps the processor for up to this long, at random, and longer for each byte that has come in since the last.
/// Real times cannot be used, since no two runs would have the same.
const WORK: Duration = Duration::from_micros(400);
const WORK_A_BYTE: Duration = Duration::from_nanos(10);
/// The longest that the disk takes to sync a file.
const SYNC: Duration = Duration::from_millis(8);

thread_local! {
    static KERNEL: RefCell<Option<Kernel>> = const { RefCell::new(None) };
}

pub struct Kernel {
    pub machines: Vec<Machine>,
    /// The machine whose turn it is.
    pub running: Option<usize>,
    pub meter: Meter,
    pub coins: Prg,
    /// The names of folders in which no file of shares can be synced, for want of room.
    pub full: Vec<String>,
    /// By their times, and then in the order in which they were made.
    events: BTreeMap<(Duration, u64), Box<dyn FnOnce()>>,
    events_made: u64,
    ready: VecDeque<usize>,
}

#[derive(Default)]
pub struct Machine {
    pub line: Line,
    pub port: Option<Port>,
    pub disk: Option<Disk>,
    pub has_power: bool,
    /// How often it has been started.
    pub life: u32,
    /// Its process is frozen, while its operating system goes on.
    pub is_paused: bool,
    /// What slows it.
    pub(super) case: Option<Case>,
    /// How far its time of day is ahead.
    pub clock_lead: Duration,
    /// No file but a key's can be synced on its disk.
    pub is_full: bool,
    /// What its node takes to be free there, if not all that is.
    pub free_bytes: Option<u64>,
    pub(super) failures: Vec<Failure>,
    /// How many calls they have struck.
    pub failed_calls: usize,
    /// Its process has ended for that.
    pub has_exited: bool,
    /// Bytes that it has received, and not yet paid for in work.
    pub undigested: u32,
    /// How many others it shares its processor with.
    pub crowding: u32,
    runtime: Option<Rc<Runtime>>,
    alarm: Option<Duration>,
    busy_until: Duration,
    disk_wait: Duration,
}

/// Makes this thread and this process a simulation.
pub fn boot(seed: &Seed, meter: Meter) {
    system::take_over(&seed.derive(&"operating system"));
    simulator::install(&Seam);
    let (machines, running, full, events, events_made, ready) = Default::default();
    let coins = Prg::new(&seed.derive(&"kernel"));
    KERNEL.set(Some(Kernel { machines, running, meter, coins, full, events, events_made, ready }));
}

/// Nothing in `act` may run a task or drop one.
pub fn with<T>(act: impl FnOnce(&mut Kernel) -> T) -> T {
    KERNEL.with_borrow_mut(|kernel| act(kernel.as_mut().expect("this is the simulator's thread")))
}

/// Goes on until `is_done`, which is asked between events, or else until the deadline. Returns whether it is done.
pub fn run_until(deadline: Duration, mut is_done: impl FnMut() -> bool) -> bool {
    loop {
        while let Some(machine) = with(|kernel| kernel.ready.pop_front()) {
            take_turn(machine);
        }
        if is_done() {
            return true;
        }
        let next =
            with(|kernel| kernel.events.first_entry().filter(|it| it.key().0 <= deadline).map(|it| it.remove_entry()));
        let Some(((time, _), event)) = next else {
            system::advance(deadline);
            return false;
        };
        system::advance(time);
        event();
    }
}

fn take_turn(machine: usize) {
    let runtime =
        with(|kernel| kernel.machines[machine].runtime.clone().filter(|_| kernel.machines[machine].is_running()));
    let Some(runtime) = runtime else { return };
    with(|kernel| kernel.running = Some(machine));
    system::LEAD.set(with(|kernel| kernel.machines[machine].clock_lead));
    let timer = system::run_until_idle(&runtime).map(|wait| now() + wait);
    system::LEAD.take();
    with(|kernel| {
        kernel.running = None;
        // An alarm that is too early does no harm, and most would be cancelled.
        if let Some(due) = timer.filter(|&due| kernel.machines[machine].alarm.is_none_or(|alarm| due < alarm)) {
            kernel.machines[machine].alarm = Some(due);
            kernel.at(due, move || with(|kernel| kernel.ring(machine, due)));
        }
    });
}

/// Switches a machine on, and gives it a process.
pub fn start(machine: usize, process: impl Future<Output = ()> + Send + 'static) {
    let runtime = Builder::new_current_thread().enable_all().build().expect("there are descriptors to spare");
    runtime.spawn(process);
    with(|kernel| {
        let it = &mut kernel.machines[machine];
        assert!(it.runtime.replace(Rc::new(runtime)).is_none(), "a machine has one process");
        (it.life, it.has_power, it.is_paused) = (it.life + 1, true, false);
        it.has_exited = false;
        kernel.wake(machine);
    });
}

/// Adds a task to a machine's process.
pub fn spawn(machine: usize, task: impl Future<Output = ()> + Send + 'static) {
    with(|kernel| {
        kernel.machines[machine].runtime.as_ref().expect("the machine is running").spawn(task);
        kernel.wake(machine);
    });
}

/// Ends a machine's process. Its connections are closed if it has power, and otherwise fall silent.
pub fn kill(machine: usize) {
    let process = with(|kernel| (kernel.machines[machine].port.take(), kernel.machines[machine].runtime.take()));
    drop(process);
}

/// Has the running machine's task wait, to the microsecond.
pub fn sleep_until(time: Duration) -> BoxFuture<'static, ()> {
    let (ring, rung) = oneshot::channel();
    with(|kernel| {
        let machine = kernel.me();
        kernel.at(time, move || _ = ring.send(()).map(|()| with(|kernel| kernel.wake(machine))));
    });
    Box::pin(async { _ = rung.await })
}

impl Kernel {
    /// Adds a machine, which is off.
    pub fn add(&mut self, line: Line) -> usize {
        self.machines.push(Machine { line, ..Machine::default() });
        self.machines.len() - 1
    }

    /// The running machine.
    pub fn me(&self) -> usize {
        self.running.expect("only a machine's tasks do this")
    }

    pub fn at(&mut self, time: Duration, event: impl FnOnce() + 'static) {
        self.events_made += 1;
        self.events.insert((time, self.events_made), Box::new(event));
    }

    /// Gives a machine a turn before time goes on. Whoever wakes one of its tasks from outside must call this.
    pub fn wake(&mut self, machine: usize) {
        self.ready.push_back(machine);
    }

    fn ring(&mut self, machine: usize, alarm: Duration) {
        if self.machines[machine].alarm.take_if(|set| *set == alarm).is_some() {
            self.wake(machine);
        }
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(1 + self.coins.below(most.as_micros() as u64))
    }

    /// The running machine syncs a file. If its power was to fail at this, the rest of its turn has no effect on anything.
    pub fn sync(&mut self, file: RawFd) {
        let Some(machine) = self.running else { return };
        let (wait, machine) = (self.up_to(SYNC), &mut self.machines[machine]);
        machine.disk_wait += wait;
        if let Some(disk) = &mut machine.disk {
            disk.sync(file, &mut self.coins);
            machine.has_power &= !disk.has_failed();
        }
    }
}

impl Machine {
    /// Whether its process gets turns.
    pub fn is_running(&self) -> bool {
        self.runtime.is_some() && self.has_power && !self.is_paused && !self.has_exited
    }
}

struct Seam;

impl Simulator for Seam {
    fn connect(&self, from: PublicKey, to: Peer) -> BoxFuture<'static, Result<Box<dyn Socket>, CallError>> {
        Box::pin(links::connect(from, to.address))
    }

    fn bind(&self, _: SocketAddr) -> Arrivals {
        links::bind()
    }

    fn before_work(&self) -> BoxFuture<'static, ()> {
        sleep_until(with(|kernel| {
            let (cost, me) = (kernel.up_to(WORK), kernel.me());
            let machine = &mut kernel.machines[me];
            let cost = cost + WORK_A_BYTE * std::mem::take(&mut machine.undigested);
            machine.busy_until = machine.busy_until.max(now()) + cost * (1 + machine.crowding);
            machine.busy_until
        }))
    }

    fn after_work(&self) -> BoxFuture<'static, ()> {
        let wait = with(|kernel| {
            let me = kernel.me();
            std::mem::take(&mut kernel.machines[me].disk_wait)
        });
        if wait.is_zero() { Box::pin(async {}) } else { sleep_until(now() + wait) }
    }
}
