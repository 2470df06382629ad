use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// How long a member waits, up to an hour, while some `leaders` always object. Each second they bring so many elements, and it gains so many.
fn wait(floor: &mut Floor, leaders: &[Place], brought: usize, gained: usize) -> Duration {
    let mut waits = || {
        for &leader in leaders {
            floor.note_answer(leader, Instant::now(), false);
            floor.credit(leader, brought);
        }
        let rivals = floor.claimants(|_| true);
        floor.charge(rivals, SECOND, gained);
        !rivals.is_empty()
    };
    SECOND * (0..3600).take_while(|_| waits()).count() as u32
}

#[test]
fn liars_who_hold_the_floor_are_waited_for_once() {
    for (brought, first) in [(0, COURTESY), (PART, ABANDONED)] {
        let mut floor = Floor::new(7);
        assert_eq!(wait(&mut floor, &[1, 2], brought, 0), first);
        assert_eq!(wait(&mut floor, &[1, 2], brought, PART), Duration::ZERO);
    }
}

#[test]
fn a_leader_is_waited_for_through_many_repair_pipelines_only_if_they_bring_enough() {
    assert!(wait(&mut Floor::new(7), &[1], PART / 1000, PART / 1000) < 40 * SECOND);
    assert_eq!(wait(&mut Floor::new(7), &[1], PART / 10, PART / 10), 3600 * SECOND);
}

#[test]
fn leaders_are_still_waited_for_when_more_than_t_are_slow() {
    assert_eq!(wait(&mut Floor::new(7), &[1, 2, 3], 0, 0), 3600 * SECOND);
}

#[test]
fn a_liar_who_consents_and_claims_whenever_a_member_asks_is_soon_heeded_no_more() {
    let mut floor = Floor::new(7);
    let gives_way = |_: &u32| {
        let asked = Instant::now() - SECOND;
        assert!(floor.consents(1, true, Position(0)));
        floor.note_answer(1, asked, true);
        let rivals = floor.claimants(|_| true);
        floor.charge(rivals, 10 * SECOND, 0);
        rivals.contains(1)
    };
    assert_eq!((0..100).take_while(gives_way).count(), 4);
}

#[test]
fn a_repair_pipeline_has_ended_only_for_a_member_that_has_seen_its_last_entry() {
    let mut floor = Floor { ended: Position(9), ..Floor::new(7) };
    assert_eq!([7, 9].map(|seen| floor.consents(1, true, Position(seen))), [false, true]);
}

/// Each of two members begins to ask, has its claim answered, and takes the answer.
#[test]
fn of_two_who_claim_the_floor_exactly_one_gets_it_however_their_steps_interleave() {
    for order in (0u32..64).filter(|order| order.count_ones() == 3) {
        let mut floors = [(); 2].map(|()| Floor::new(4));
        let (mut steps, mut claims, mut answers) = ([0, 0], [None, None], [false; 2]);
        for me in (0..6).map(|bit| (order >> bit & 1) as usize) {
            std::thread::sleep(Duration::from_micros(1));
            steps[me] += 1;
            match steps[me] {
                1 => claims[me] = Some((Instant::now(), floors[me].asking.clone())),
                2 => answers[me] = floors[1 - me].consents(me, me == 0, Position(0)),
                _ => {
                    floors[me].note_answer(1 - me, claims[me].take().unwrap().0, answers[me]);
                    floors[me].repair_pipelines = floors[me].claimants(|_| true).is_empty().into();
                }
            }
        }
        assert_eq!(floors[0].repair_pipelines + floors[1].repair_pipelines, 1, "{order:06b}");
    }
}

#[test]
fn a_top_up_advances_between_its_repair_pipelines_whoever_leads_them() {
    let mut floor = Floor::new(7);
    floor.hear(1);
    assert!(floor.arrival.is_none());
    floor.credit(2, PART);
    floor.note_answer(2, Instant::now(), true);
    floor.forgive();
    assert!(floor.arrival.is_some());
}

/// How long t liars hold the floor, if each carries parts and logs none, and claims it when the one before has defaulted.
fn by_turns(t: usize) -> Duration {
    let mut floor = Floor::new(3 * t + 1);
    (1..=t).map(|liar| wait(&mut floor, &[liar], PART, 0)).sum()
}

#[test]
fn liars_who_take_turns_get_one_long_credit_between_them() {
    assert_eq!(by_turns(7), ABANDONED + 6 * COURTESY);
}

#[test]
fn after_the_long_credit_a_member_waits_only_for_liars_who_outrank_it() {
    let mut floor = Floor { juniors: (3..22).collect(), ..Floor::new(22) };
    let waits = [9, 8, 7, 1, 6].map(|liar| wait(&mut floor, &[liar], PART, 0));
    assert_eq!(waits, [ABANDONED, Duration::ZERO, Duration::ZERO, COURTESY, Duration::ZERO]);
}

#[test]
fn a_leader_whose_loads_reach_the_log_has_the_long_credit_again_after_a_liar() {
    let mut floor = Floor::new(7);
    wait(&mut floor, &[1], PART, 0);
    floor.charge(Seats::default().with(2), 10 * SECOND, 6 * PART);
    assert_eq!(wait(&mut floor, &[2], PART, 0), ABANDONED);
}

mod open_bugs {
    use super::*;

    /// N15. These liars all outrank the member.
    #[test]
    #[should_panic(expected = "liars hold the floor")]
    fn liars_who_take_turns_hold_a_repair_up_no_longer_than_one_can() {
        assert!(by_turns(7) <= by_turns(1), "liars hold the floor for {:?}", by_turns(7));
    }
}
