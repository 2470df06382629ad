//! Feeds one worker its messages and its clock, and passes on what it says.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_client::lock;
use ledgerline_committee::message::Envelope;
use ledgerline_committee::{Class, Event, Place, Program, PublicKey, Task, Worker, message};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::Tasks;
use crate::route::{Delivery, INBOX, forbearance};
use crate::running::{Aftermath, Pace, Report};
use crate::timing::{TELLING, Timing};
use crate::turns::Turns;

/// How long a worker that is no longer wanted goes on serving the attempts that it is in.
const LINGER: Duration = Duration::from_secs(4);
/// A member whose link has broken is missed after so long. No lag lengthens this, since one that has restarted has nothing on its way.
const DESERTION: Duration = Duration::from_secs(30);

pub(crate) struct Driver<P: Program> {
    pub tasks: Arc<Tasks>,
    pub task: Arc<Task>,
    pub worker: Worker<P>,
    /// What has arrived. Senders are heard by turns, so that one's flood keeps no other's note waiting.
    pub waiting: Turns<PublicKey, Delivery>,
    pub reporter: mpsc::Sender<Report<P::Output>>,
    pub chronicle: watch::Sender<Aftermath>,
    pub missing: watch::Sender<Vec<Place>>,
    pub roll: Arc<Mutex<Vec<Place>>>,
    pub stake: Arc<OnceLock<Instant>>,
    /// On a machine that is not busy.
    pub timeout: Duration,
    /// How much of that is for computing.
    pub computing: Duration,
    pub gives_way: bool,
    pub class: Class,
    /// Of how many coordinators an attempt was.
    pub too_long: usize,
    pub timing: Timing,
    pub origin: Instant,
}

impl<P: Program> Driver<P> {
    pub async fn run(
        mut self,
        mut deliveries: mpsc::UnboundedReceiver<Delivery>,
        mut orders: watch::Receiver<Pace>,
        news: &Notify,
    ) {
        let (mut due, mut let_go) = (self.origin, None);
        while let_go.is_none_or(|since| self.timing.is_running(since, LINGER)) {
            let due_or_end = let_go.map_or(due, |since| due.min(self.timing.deadline(since, LINGER)));
            let first = tokio::select! {
                biased;
                order = orders.changed(), if let_go.is_none() => {
                    match order {
                        _ if *orders.borrow() == Pace::Over => return,
                        Ok(()) if *orders.borrow() == Pace::Behind => self.worker.catch_up(),
                        Ok(()) => self.worker.again(),
                        Err(_unwanted) => {
                            self.worker.rest();
                            let_go = Some(Instant::now());
                        }
                    }
                    None
                }
                () = news.notified() => {
                    self.worker.refresh();
                    None
                }
                delivery = deliveries.recv() => delivery,
                () = sleep_until(due_or_end) => None,
            };
            let (tasks, gives_way) = (self.tasks.clone(), self.gives_way);
            let step = move || {
                let tasks = self.tasks.clone();
                let stretch = self.timing.stretch();
                self.worker.set_stretch(stretch);
                self.worker.set_timeout(tasks.strain.stretch(self.timeout, self.computing));
                if let Some(since) = self.stake.get() {
                    let gone = tasks.detector.silent(&self.task.committee);
                    self.worker.forbear(forbearance(since.elapsed()), gone.iter().collect());
                }
                let is_for_job = self.class == Class::Job;
                let work = || tasks.strain.measure(|| self.work(first, &mut deliveries));
                let due = if is_for_job { tasks.for_job(work) } else { work() };
                let due = if stretch > 1.0 { due.min(Instant::now() + TELLING) } else { due };
                let aftermath = self.worker.aftermath();
                self.chronicle.send_if_modified(|known| std::mem::replace(known, aftermath) != *known);
                let missed = self.worker.missed(DESERTION);
                self.missing.send_if_modified(|known| std::mem::replace(known, missed) != *known);
                (self, deliveries, due)
            };
            (self, deliveries, due) = tasks.threads.compute(gives_way, step).await;
        }
    }

    /// Feeds the worker what has arrived, before it looks at its clocks. Returns when to come back.
    fn work(&mut self, mut first: Option<Delivery>, deliveries: &mut mpsc::UnboundedReceiver<Delivery>) -> Instant {
        for _ in 0..INBOX {
            while let Some(delivery) = first.take().or_else(|| deliveries.try_recv().ok()) {
                self.waiting.push(delivery.sender(), delivery);
            }
            self.note_backlog();
            if let Some(delivery) = self.waiting.pop() {
                match delivery {
                    Delivery::Message { from, envelope, _held, .. } => {
                        self.worker.receive(self.elapsed(), &from, envelope)
                    }
                    Delivery::Loss(node, _room) => self.worker.lose(&node),
                }
                self.pass_on_events();
                self.tasks.worked.notify_one();
                continue;
            }
            let now = self.elapsed();
            let due = self.worker.tick(now);
            self.pass_on_events();
            if due > now {
                return self.origin + due;
            }
        }
        // A flood must not keep the clocks from being read.
        let due = self.worker.tick(self.elapsed());
        self.pass_on_events();
        if self.waiting.is_empty() { self.origin + due } else { self.origin }
    }

    /// Counts the time for which over t members have been ahead of this one. Fewer could be liars who only say much.
    fn note_backlog(&self) {
        let mut arrivals = Vec::from_iter(self.waiting.heads().filter_map(Delivery::arrival));
        arrivals.sort_unstable();
        if let Some(&since) = arrivals.get(self.task.committee.t()).filter(|_| self.class == Class::Job) {
            self.tasks.detector.timekeeper.note_backlog(since);
        }
    }

    fn elapsed(&self) -> Duration {
        self.origin.elapsed()
    }

    fn pass_on_events(&mut self) {
        let tasks = &self.tasks;
        while let Some(event) = self.worker.next_event() {
            if let Event::Send(_, Envelope { message: message::Message::Plan(plan), from, .. }) = &event
                && plan.coordinator == *from
            {
                *lock(&self.roll) = plan.everybody().collect();
            }
            match event {
                Event::Send(to, envelope) if to == tasks.node.id() => tasks.deliver(to, envelope, Bytes::new()),
                Event::Send(to, envelope) => tasks.send(&self.task, self.class, &to, envelope),
                Event::Replaced(attempt) => tasks.node.follower().endpoint().retract(&attempt.0),
                Event::TooLong(length) => {
                    tracing::error!(length, "an attempt is given up, since no link carries its messages");
                    self.too_long += 1;
                    if self.too_long > self.task.committee.t() {
                        _ = self.reporter.try_send(Report::TooLong);
                    }
                }
                Event::Verdict(verdict) => tasks.court.accuse(verdict.into()),
                Event::Done { name, coordinator, output } => {
                    _ = self.reporter.try_send(Report::Done { name, coordinator, output })
                }
                Event::Excused => _ = self.reporter.try_send(Report::Excused),
                Event::Lacking => _ = self.reporter.try_send(Report::Lacking),
                Event::Inconclusive => _ = self.reporter.try_send(Report::Inconclusive),
            }
        }
    }
}
