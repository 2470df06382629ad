//! What keeps a slow or crowded member from running out of memory, and from having the others do everything twice.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{
    Class, Context, Event, Fallback, Halt, Honest, Host, Place, Plan, Program, Scheduler, SuspectList, Task, Ticket,
    Worker, budget,
};
use ledgerline_lab::sim::{Cast, Sim, TIMEOUT};
use ledgerline_sharing::{Digest, Fp, Seed};

const SEED: Seed = Seed([7; 32]);
const N: usize = 13;
const ME: Place = 0;

/// Each running attempt holds a clone of `bulk`.
#[derive(Clone, Default)]
struct Bulky {
    bulk: Arc<()>,
    excuses: bool,
    rank: u64,
    fallback: Option<Fallback>,
    /// If it is a part of this member's repair, it deals 2 MB.
    leader: Option<Place>,
}

impl Program for Bulky {
    type Output = ();

    fn is_chunk(&self) -> bool {
        true
    }

    /// There is room for four, and for a fifth beyond that.
    fn memory(&self) -> usize {
        budget::Use::Work(Class::Job).share().ceiling / 5
    }

    fn rank(&self) -> u64 {
        self.rank
    }

    fn excuses(&self, _: Place) -> bool {
        self.excuses
    }

    fn fallback(&self) -> Option<&Fallback> {
        self.fallback.as_ref()
    }

    /// That crew has seats 1 to 9.
    fn rotation(&self) -> Option<usize> {
        self.fallback.as_ref().map(|_| 3)
    }

    fn sole_coordinator(&self) -> Option<Place> {
        self.leader
    }

    async fn run(&self, cx: &mut Context) -> Result<(), Halt> {
        let _held = self.bulk.clone();
        if cx.is_idle() {
            return cx.await_result(1).await.map(drop);
        } else if cx.is_crew_only() {
            return cx.times(&[Fp::new(1)], &[Fp::new(1)]).await.map(drop);
        }
        cx.random(if self.leader.is_some() { (N / 3 + 1) << 18 } else { 1 }).await.map(drop)
    }
}

/// One node's workers in many tasks. Coordinators call and send plans, and then nobody says any more.
struct Crowded {
    cast: Cast,
    workers: Vec<(Arc<Task>, Worker<Bulky>)>,
    program: Bulky,
    suspect_list: SuspectList,
    scheduler: Scheduler,
    now: Duration,
}

impl Crowded {
    fn new(tasks: u8) -> Self {
        Self::with_links(tasks, usize::MAX)
    }

    fn with_links(tasks: u8, longest: usize) -> Self {
        Self::running_as(Bulky::default(), tasks, longest)
    }

    fn running_as(program: Bulky, tasks: u8, longest: usize) -> Self {
        let cast = Cast::new(N, &SEED);
        let (suspect_list, room, scheduler) = Default::default();
        let host = Host {
            keys: cast.keys[ME].clone(),
            suspect_list,
            room,
            scheduler,
            conduct: Arc::new(Honest),
            timeout: TIMEOUT,
            longest,
        };
        let worker = |index| {
            let task = Arc::new(Task { work: Digest([index; 32]), ..Task::clone(&cast.task) });
            let mut worker = Worker::new(
                task.clone(),
                ME,
                Bulky { rank: index.into(), ..program.clone() },
                host.clone(),
                &Seed([index; 32]),
            );
            worker.stand_by();
            while worker.next_event().is_some() {}
            (task, worker)
        };
        Self {
            workers: (0..tasks).map(worker).collect(),
            cast,
            program,
            suspect_list: host.suspect_list,
            scheduler: host.scheduler,
            now: Duration::ZERO,
        }
    }

    fn running(&self) -> usize {
        Arc::strong_count(&self.program.bulk) - 1 - self.workers.len()
    }

    fn say(&mut self, task: usize, from: Place, message: Message) {
        let (task, worker) = &mut self.workers[task];
        let envelope = Envelope { task: task.id(), from, to: ME, message };
        worker.receive(self.now, &self.cast.keys[from].signing.public(), envelope);
    }

    fn call(&mut self, task: usize, coordinator: Place) -> Option<Ticket> {
        self.say(task, coordinator, Message::Call { serial: 0 });
        self.answer(task)
    }

    fn answer(&mut self, task: usize) -> Option<Ticket> {
        std::iter::from_fn(|| self.workers[task].1.next_event()).find_map(|event| match event {
            Event::Send(_, Envelope { message: Message::Present { ticket, .. }, .. }) => Some(ticket),
            _ => None,
        })
    }

    /// A ticket for each of the first tasks. Their coordinators make no plans, and wait until no place is kept for them.
    fn save_up(&mut self, tasks: usize, coordinator: fn(usize) -> Place) -> Vec<Ticket> {
        let save = |task| {
            let ticket = self.call(task, coordinator(task)).unwrap();
            self.wait(1);
            ticket
        };
        (0..tasks).map(save).collect()
    }

    fn plan(&mut self, task: usize, coordinator: Place, ticket: Ticket) {
        let roll = (0..N).rev().map(|place| (place, ticket)).collect();
        self.say(task, coordinator, Message::Plan(Plan { coordinator, serial: 0, roll, inputs: Vec::new() }));
    }

    fn wait(&mut self, timeouts: u32) {
        for _ in 0..8 * timeouts {
            self.now += TIMEOUT / 8;
            self.workers.iter_mut().for_each(|(_, worker)| _ = worker.tick(self.now));
        }
    }
}

#[test]
fn what_the_parts_of_a_repair_leave_behind_is_bounded_however_fast_they_end() {
    const LEADER: Place = 1;
    let mut node = Crowded::running_as(Bulky { leader: Some(LEADER), ..Bulky::default() }, 100, usize::MAX);
    for task in 0..100 {
        let ticket = node.call(task, LEADER).unwrap();
        let roll = (0..N).map(|place| (place, ticket)).collect();
        let plan = Plan { coordinator: LEADER, serial: 0, roll, inputs: Vec::new() };
        let attempt = plan.attempt(&node.workers[task].0);
        node.say(task, LEADER, Message::Plan(plan));
        node.say(task, LEADER, Message::Abstention(attempt));
        node.workers[task].1.tick(node.now);
        while node.workers[task].1.next_event().is_some() {}
    }
    let (held, share) = (node.scheduler.held(budget::Use::Finished), budget::Use::Finished.share());
    assert!((share.room..=share.ceiling).contains(&held), "{held} bytes are kept");
}

#[test]
fn a_task_whose_messages_no_link_carries_is_not_tried_again() {
    for (longest, goes_on) in [(usize::MAX, true), (100, false)] {
        let mut node = Crowded::with_links(1, longest);
        let (ticket, coordinator) = (node.call(0, 1).unwrap(), 1);
        let roll = (0..N).map(|place| (place, ticket)).collect();
        node.say(0, coordinator, Message::Plan(Plan { coordinator, serial: 0, roll, inputs: Vec::new() }));
        node.workers[0].1.again();
        assert_eq!(node.call(0, coordinator).is_some(), goes_on);
        node.wait(8);
        assert!(node.call(0, 2).is_some(), "one coordinator's plan stops no other's");
    }
}

#[test]
fn what_is_unsent_of_an_attempt_is_called_back_when_its_coordinator_begins_another() {
    let mut node = Crowded::new(1);
    let replaces = [(); 2].map(|()| {
        let ticket = node.call(0, 1).unwrap();
        node.plan(0, 1, ticket);
        std::iter::from_fn(|| node.workers[0].1.next_event()).any(|event| matches!(event, Event::Replaced(_)))
    });
    assert_eq!(replaces, [false, true]);
}

#[test]
fn an_attempt_that_its_coordinator_has_given_up_is_let_go() {
    let mut node = Crowded::new(1);
    let ticket = node.call(0, 1).unwrap();
    node.plan(0, 1, ticket);
    node.wait(8);
    assert_eq!(node.running(), 1);
    node.wait(8);
    assert_eq!(node.running(), 0);
}

#[test]
fn a_member_that_ends_no_attempt_joins_few_and_yet_no_coordinator_is_shut_out_for_long() {
    let mut node = Crowded::new(12);
    for task in 0..12 {
        node.call(task, task + 1).into_iter().for_each(|ticket| node.plan(task, task + 1, ticket));
    }
    assert_eq!((node.running(), node.answer(11)), (4, None));
    node.wait(3);
    assert!(node.answer(11).is_some());
}

#[test]
fn a_coordinator_that_saves_up_consents_cannot_spend_them_all_at_once() {
    let mut node = Crowded::new(40);
    let tickets = node.save_up(40, |_| 1);
    tickets.into_iter().enumerate().for_each(|(task, ticket)| node.plan(task, 1, ticket));
    assert_eq!(node.running(), 1);
}

#[test]
fn a_member_consents_to_no_more_at_once_than_it_has_room_for_and_idle_callers_soon_lose_their_places() {
    let (mut node, honest) = (Crowded::new(41), 40);
    let tickets = Vec::from_iter((0..40).map(|task| node.call(task, 1 + task % 4)));
    assert_eq!((tickets.iter().flatten().count(), node.call(honest, 5)), (4, None));
    node.wait(3);
    let ticket = node.answer(honest).unwrap();
    node.plan(honest, 5, ticket);
    assert_eq!(node.running(), 1);
}

/// Each further attempt has longer timeouts and is kept for longer, so theirs would stay for days.
#[test]
fn liars_who_park_attempts_do_not_keep_the_honest_out() {
    let (mut node, honest) = (Crowded::new(25), 24);
    let mut tickets = Vec::from_iter(node.save_up(24, |task| 1 + task % 4).into_iter().map(Some));
    // Everybody has wasted as much, so that the liars do not stand out.
    node.cast.keys.iter().for_each(|keys| node.suspect_list.mark_coordinator(keys.signing.public(), 64.0));
    for serial in 0..40 {
        for (task, ticket) in tickets.iter_mut().enumerate() {
            // They go on for as long as their rations last.
            let Some(consent) = *ticket else { continue };
            let (coordinator, roll) = (1 + task % 4, (0..N).map(|place| (place, consent)).collect());
            node.say(task, coordinator, Message::Plan(Plan { coordinator, serial, roll, inputs: Vec::new() }));
            *ticket = node.call(task, coordinator);
        }
    }
    assert_eq!((node.running(), node.call(honest, 5)), (4, None));
    node.wait(5);
    let (ticket, parked) = (node.answer(honest).unwrap(), node.running());
    node.plan(honest, 5, ticket);
    assert_eq!(node.running(), parked + 1);
    node.wait(10);
    let at_once = node.call(honest, 6);
    node.wait(1);
    assert!(at_once.or(node.answer(honest)).is_some(), "they still cost every attempt a long wait");
}

#[test]
fn it_takes_an_honest_member_to_excuse_one() {
    let mut node = Crowded::new(1);
    let mut excuse = |from| {
        node.say(0, from, Message::LeftOut { excused: true });
        matches!(node.workers[0].1.next_event(), Some(Event::Excused))
    };
    assert_eq!([1, 2, 3, 4, 4, 5, 6].map(&mut excuse), [false, false, false, false, false, true, false]);
}

#[test]
fn a_member_that_is_too_slow_for_the_roll_call_has_nothing_done_again_if_it_is_excused() {
    let results = |excuses, slow: Place| {
        let mut sim = Sim::new(Cast::new(N, &SEED), &SEED, move |_| Bulky { excuses, ..Bulky::default() });
        sim.set_delay(slow, TIMEOUT * 3 / 4);
        sim.run_for(TIMEOUT * 100);
        (sim.record.results[slow].len(), sim.record.results[(slow + 1) % N].len())
    };
    // One that is first in turn coordinates, and so is not left out.
    let left_out = Vec::from_iter((0..3).filter(|&slow| results(false, slow) == (1, 2)));
    assert!(left_out.len() >= 2 && left_out.into_iter().all(|slow| results(true, slow) == (0, 1)));
}

/// It is in the smallest committee that a rival is likeliest to have every answer before the call that it should give way to.
#[test]
fn members_who_all_want_another_result_at_once_make_exactly_one() {
    let runs = |n, count: u32| (0..count).map(move |run| (n, SEED.derive(&run)));
    for (run, (n, seed)) in [(N, SEED)].into_iter().chain(runs(N, 40)).chain(runs(4, 2000)).enumerate() {
        let mut sim = Sim::new(Cast::new(n, &seed), &seed, |_| Bulky::default());
        sim.run_for(TIMEOUT * 100);
        for place in 0..n {
            sim.worker_mut(place).unwrap().catch_up();
            // Any message has the worker look at its clock.
            let nudge = Envelope { task: sim.cast.task.id(), from: place, to: place, message: Message::YourTurn };
            sim.inject(sim.now(), place, place, nudge.encode());
        }
        sim.run_for(TIMEOUT * 100);
        assert_eq!(Vec::from_iter(sim.record.results.iter().map(Vec::len)), vec![2; n], "run {run}");
    }
}

#[test]
fn an_attempt_is_let_go_at_once_if_its_own_coordinator_says_so() {
    let mut node = Crowded::new(1);
    let ticket = node.call(0, 1).unwrap();
    node.plan(0, 1, ticket);
    let roll = (0..N).rev().map(|place| (place, ticket)).collect();
    let attempt = Plan { coordinator: 1, serial: 0, roll, inputs: Vec::new() }.attempt(&node.workers[0].0);
    let mut after = |from| {
        node.say(0, from, Message::Abstention(attempt));
        node.running()
    };
    assert_eq!([after(2), after(1)], [1, 0]);
}

#[test]
fn a_member_that_was_left_out_and_is_not_excused_does_not_wait_for_its_turn() {
    let mut node = Crowded::new(8);
    for task in 0..8 {
        (1..=5).for_each(|from| node.say(task, from, Message::LeftOut { excused: false }));
        let worker = &mut node.workers[task].1;
        worker.again();
        worker.tick(Duration::ZERO);
        let is_call = |event| matches!(event, Event::Send(_, Envelope { message: Message::Call { .. }, .. }));
        assert!(std::iter::from_fn(|| worker.next_event()).any(is_call));
    }
}

/// Its result is its crew, the coordinator first.
struct InSeries(usize);

impl Program for InSeries {
    type Output = Vec<Place>;

    fn rotation(&self) -> Option<usize> {
        Some(self.0)
    }

    async fn run(&self, cx: &mut Context) -> Result<Vec<Place>, Halt> {
        Ok(cx.members()[..cx.task().committee.quorum()].to_vec())
    }
}

#[test]
fn at_any_point_in_a_series_of_chunks_no_member_has_been_in_two_more_crews_than_another() {
    let (mut crews, mut coordinated) = ([0; N], [0; N]);
    for number in 100..100 + N {
        let mut sim = Sim::new(Cast::new(N, &SEED), &SEED, move |_| InSeries(number));
        sim.run_for(TIMEOUT * 10);
        let crew = &sim.record.results[ME][0].1;
        crew.iter().for_each(|&member| crews[member] += 1);
        coordinated[crew[0]] += 1;
        assert!(crews.iter().max().unwrap() - crews.iter().min().unwrap() <= 1, "{crews:?}");
    }
    assert_eq!(coordinated, [1; N]);
}

#[test]
fn a_member_needs_no_room_to_follow_a_crew_only_attempt_and_still_does_if_it_is_put_in_the_crew() {
    let (as_follower, in_the_crew) = (Vec::from_iter((1..N).chain([ME])), Vec::from_iter(0..N));
    for (order, running) in [(as_follower, 12), (in_the_crew, 4)] {
        let program = Bulky { fallback: Some(Fallback::default()), ..Bulky::default() };
        let mut node = Crowded::running_as(program, 12, usize::MAX);
        for task in 0..12 {
            let ticket = node.call(task, 1).expect("the call is put off");
            let roll = order.iter().map(|&place| (place, ticket)).collect();
            let mut plan = Plan { coordinator: 1, serial: 0, roll, inputs: Vec::new() };
            plan.keep_to_crew();
            node.say(task, 1, Message::Plan(plan));
        }
        assert_eq!(node.running(), running);
    }
}

mod open_bugs {
    use super::*;

    /// N12. Every member then has the chunk, and so asks no more. After a few such chunks it takes partial sums to add them up.
    #[test]
    #[should_panic(expected = "no sharing is held by all")]
    fn a_chunk_that_is_summed_again_for_one_late_member_does_not_leave_another_out() {
        let mut sim = Sim::new(Cast::new(7, &SEED), &SEED, |_| Bulky::default());
        sim.set_delay(5, TIMEOUT);
        assert!(sim.finish(&[ME], TIMEOUT * 100));
        sim.set_delay(5, Duration::ZERO);
        sim.set_delay(6, TIMEOUT);
        assert!(sim.finish(&[5], TIMEOUT * 100));
        sim.run_for(TIMEOUT * 100);
        let results = &sim.record.results;
        let is_common = |result| results.iter().all(|held| held.contains(result));
        assert!(results[ME].iter().any(is_common), "no sharing is held by all");
    }
}
