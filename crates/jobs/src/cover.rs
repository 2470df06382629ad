//! The inputs of a transfer: sharings that together count each of a partition's first chunks exactly once.
//!
//! Some may be a [`PartialSum`], which stands for many chunks. The coordinator picks among what the senders hold, and each sender
//! checks the pick against its own cut, so the receivers need to know nothing of the partition.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, Input, Program, one_of_each, transfer, transfer_memory};
use ledgerline_engine::Summed;
use ledgerline_sharing::{Digest, Shares};

use super::slot::Slot;
use ledgerline_tasks::spill::{SpillStore, Stowed};

/// What an input stands for. A plan lists them in this order.
#[derive(Clone, Copy)]
enum Term {
    /// No sharing, but a cut into so many chunks. Its name commits to their runs.
    Cut(usize),
    /// No sharing, but how many subtotals a partial sum has room for.
    Room(usize),
    /// The sum of so many first chunks.
    PartialSum(usize),
    Chunk(usize),
    /// The total of one of the partitions that send to this one.
    Child(usize),
}

impl Term {
    fn slot(self) -> usize {
        match self {
            Self::Cut(chunks) => 5 * chunks,
            Self::PartialSum(reach) => 5 * reach + 1,
            Self::Chunk(index) => 5 * index + 2,
            Self::Child(index) => 5 * index + 3,
            Self::Room(subtotals) => 5 * subtotals + 4,
        }
    }

    fn of(slot: usize) -> Self {
        [Self::Cut, Self::PartialSum, Self::Chunk, Self::Child, Self::Room][slot % 5](slot / 5)
    }

    fn room(self) -> Option<usize> {
        if let Self::Room(subtotals) = self { Some(subtotals) } else { None }
    }

    fn start(self) -> Option<usize> {
        if let Self::PartialSum(reach) = self { Some(reach) } else { None }
    }
}

/// The first `reach` of `chunks` chunks, of which the first `start` come as a partial sum, and some children's totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cover {
    chunks: usize,
    start: usize,
    reach: usize,
    children: usize,
    /// For subtotals, if it makes a partial sum.
    room: Option<usize>,
}

/// What a transfer is to bring.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// All the chunks, and the totals of so many children.
    Total(usize),
    /// As many chunks as there are.
    PartialSum,
}

impl Cover {
    fn slots(self) -> impl Iterator<Item = usize> {
        let partial_sum = (self.start > 0).then_some(Term::PartialSum(self.start));
        let shape = [Term::Cut(self.chunks)].into_iter().chain(self.room.map(Term::Room));
        let terms = shape.chain(partial_sum).chain((self.start..self.reach).map(Term::Chunk));
        terms.chain((0..self.children).map(Term::Child)).map(Term::slot)
    }

    /// What a plan's inputs cover, if they are a cover and the one that is wanted.
    fn read(inputs: &[Input], wanted: Wanted) -> Option<Self> {
        let mut terms = inputs.iter().map(|input| Term::of(input.slot));
        let Term::Cut(chunks) = terms.next()? else { return None };
        let (room, start) = (terms.clone().find_map(Term::room), terms.clone().find_map(Term::start).unwrap_or(0));
        let reach = start + terms.filter(|term| matches!(term, Term::Chunk(_))).count();
        Self::new(chunks, room, start, reach, wanted)
            .filter(|cover| cover.slots().eq(inputs.iter().map(|input| input.slot)))
    }

    fn new(chunks: usize, room: Option<usize>, start: usize, reach: usize, wanted: Wanted) -> Option<Self> {
        match wanted {
            Wanted::Total(children) => (reach == chunks).then_some(Self { chunks, start, reach, children, room: None }),
            Wanted::PartialSum => {
                (reach <= chunks).then_some(Self { chunks, start, reach, children: 0, room: Some(room?) })
            }
        }
    }

    /// The widest cover that `quorum` offers hold. Chunks go before a partial sum, so that one which too few honest members hold
    /// is passed over once its chunks have been summed again.
    fn choose(offers: &[&[Input]], quorum: usize, wanted: Wanted) -> Option<Vec<Input>> {
        let mut holders = BTreeMap::<usize, usize>::new();
        let slots = offers.iter().flat_map(|offer| BTreeSet::from_iter(offer.iter().map(|input| input.slot)));
        slots.for_each(|slot| *holders.entry(slot).or_default() += 1);
        holders.retain(|_, count| *count >= quorum);
        let held = || holders.keys().map(|&slot| Term::of(slot));
        let chunks = held().find_map(|term| if let Term::Cut(chunks) = term { Some(chunks) } else { None })?;
        let (room, starts) = (held().find_map(Term::room), held().filter_map(Term::start));
        let reach =
            |start| (start..chunks).find(|&at| !holders.contains_key(&Term::Chunk(at).slot())).unwrap_or(chunks);
        let mut covers =
            Vec::from_iter(starts.chain([0]).filter_map(|start| Self::new(chunks, room, start, reach(start), wanted)));
        if let Wanted::PartialSum = wanted {
            covers.iter_mut().for_each(|cover| cover.reach = cover.common_reach(offers, quorum));
        }
        covers.sort_by_key(|cover| (Reverse(cover.reach), cover.start));
        covers.into_iter().find_map(|cover| cover.name(offers, quorum))
    }

    /// How far one and the same quorum hold it. Each chunk may have left other members out.
    fn common_reach(self, offers: &[&[Input]], quorum: usize) -> usize {
        let is_held = |&reach: &usize| Self { reach, ..self }.name(offers, quorum).is_some();
        self.start + Vec::from_iter(self.start + 1..=self.reach).partition_point(is_held)
    }

    /// Picks a sharing for each of its terms.
    fn name(self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_these(self.slots(), offers, quorum)
    }
}

/// Picks a sharing for each of some slots.
pub(super) fn one_of_these(
    slots: impl IntoIterator<Item = usize>,
    offers: &[&[Input]],
    quorum: usize,
) -> Option<Vec<Input>> {
    let slots = Vec::from_iter(slots);
    let places = BTreeMap::from_iter(slots.iter().copied().zip(0..));
    let placed = |input: &Input| Some(Input { slot: *places.get(&input.slot)?, ..*input });
    let offers = Vec::from_iter(offers.iter().map(|offer| Vec::from_iter(offer.iter().filter_map(placed))));
    let chosen = one_of_each(slots.len(), &Vec::from_iter(offers.iter().map(Vec::as_slice)), quorum)?;
    Some(chosen.into_iter().map(|input| Input { slot: slots[input.slot], ..input }).collect())
}

/// One round's sums over the first chunks of a partition.
pub(super) struct PartialSum {
    /// The name of the cut that those were chunks of. Under any other it is of no use.
    cut: Digest,
    pub(crate) reach: usize,
    pub(crate) is_whole: bool,
    sums: Stowed<Shares>,
    /// If it ends inside a long driver, the total of what those of the driver's pieces that it reaches have left. Then zeros.
    pub(crate) subtotals: Stowed<Shares>,
}

/// What a member has summed, or been passed, of its partition in one round.
#[derive(Clone)]
pub(super) struct Sums {
    pub(crate) cut: Digest,
    pub(crate) chunks: Arc<[Arc<Slot<Stowed<Summed>>>]>,
    pub(crate) partial_sums: Arc<Slot<PartialSum>>,
    /// For each chunk, the first of its long driver's pieces, or else itself.
    pub(crate) firsts: Arc<[usize]>,
    /// The most subtotals that any of the pieces leaves.
    pub(crate) room: usize,
}

impl Sums {
    /// How many chunks its best partial sum stands for.
    pub(crate) fn carried(&self) -> usize {
        self.usable_partial_sums().map(|(_, partial_sum)| partial_sum.reach).max().unwrap_or(0)
    }

    /// The chunks that it lacks.
    pub(crate) fn gaps(&self) -> Vec<usize> {
        (self.carried()..self.chunks.len()).filter(|&index| self.chunks[index].is_empty()).collect()
    }

    /// Whether it has a chunk, one way or the other.
    pub(crate) fn has(&self, index: usize) -> bool {
        !self.chunks[index].is_empty() || self.carried() > index
    }

    /// Waits for that.
    pub(crate) async fn covers(&self, index: usize) {
        tokio::select! {
            _ = self.chunks[index].first() => {}
            () = self.carries(index) => {}
        }
    }

    /// Waits for a partial sum that stands for a chunk.
    pub(crate) async fn carries(&self, index: usize) {
        self.partial_sums.find(|partial_sum| partial_sum.cut == self.cut && partial_sum.reach > index).await;
    }

    /// The first piece whose subtotals a partial sum of this reach has.
    fn first_open(&self, reach: usize) -> usize {
        self.firsts.get(reach).copied().unwrap_or(reach)
    }

    /// The partial sums that have the subtotals of the pieces from `first` on, the furthest first.
    pub(crate) fn partial_sums_among(&self, first: usize) -> Vec<(Digest, Arc<PartialSum>)> {
        let is_among =
            |partial_sum: &PartialSum| partial_sum.reach > first && self.first_open(partial_sum.reach) == first;
        let mut partial_sums =
            Vec::from_iter(self.usable_partial_sums().filter(|(_, partial_sum)| is_among(partial_sum)));
        partial_sums.sort_by_key(|(_, partial_sum)| partial_sum.reach);
        partial_sums.reverse();
        partial_sums
    }

    fn usable_partial_sums(&self) -> impl Iterator<Item = (Digest, Arc<PartialSum>)> {
        self.partial_sums.results().into_iter().filter(|(_, partial_sum)| partial_sum.cut == self.cut)
    }
}

/// A sender's side of a transfer.
#[derive(Clone)]
pub(super) struct SendSums {
    pub(crate) len: usize,
    pub(crate) sums: Sums,
    /// The totals to add, or `None` for a partial sum.
    pub(crate) children: Option<Vec<Arc<Slot<Stowed<Shares>>>>>,
    /// Asked at each attempt, since a task stays open for as long as the member hears nothing from the log.
    pub(crate) trusts_receivers: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl SendSums {
    /// What this member deals under a plan with these inputs, if anything.
    fn total(&self, inputs: &[Input]) -> Option<Shares> {
        let wanted = self.children.as_ref().map_or(Wanted::PartialSum, |children| Wanted::Total(children.len()));
        let cover = Cover::read(inputs, wanted).filter(|_| (self.trusts_receivers)())?;
        let Sums { cut, chunks, room, .. } = &self.sums;
        let (first, room) = (self.sums.first_open(cover.reach), if cover.room.is_some() { *room } else { 0 });
        let (mut sums, mut subtotals) = (Shares::zeros(self.len), Shares::zeros(room));
        for input in inputs {
            match Term::of(input.slot) {
                Term::Cut(count) => ((count, input.name) == (chunks.len(), *cut)).then_some(())?,
                Term::Room(asked) => (asked == room).then_some(())?,
                Term::PartialSum(reach) => {
                    let is_named = |(name, partial_sum): &(Digest, Arc<PartialSum>)| {
                        (*name, partial_sum.reach) == (input.name, reach)
                    };
                    let (_, partial_sum) = self.sums.usable_partial_sums().find(is_named)?;
                    sums = sums + &*partial_sum.sums.fetch()?;
                    if reach > first {
                        subtotals = subtotals + &Shares::clone(&*partial_sum.subtotals.fetch()?).resized(room);
                    }
                }
                Term::Chunk(index) => {
                    let chunk = chunks.get(index)?.fetch(input.slot, input)?;
                    sums = sums + &chunk.sums;
                    if index >= first {
                        subtotals = subtotals + &chunk.subtotals().clone().resized(room);
                    }
                }
                Term::Child(index) => sums = sums + &*self.children.as_ref()?.get(index)?.fetch(input.slot, input)?,
            }
        }
        Some(Shares::concat([sums, subtotals]))
    }
}

impl Program for SendSums {
    type Output = ();

    fn memory(&self) -> usize {
        transfer_memory(self.len + self.sums.room)
    }

    fn holdings(&self) -> Vec<Input> {
        let Sums { cut, chunks, room, .. } = &self.sums;
        let shape = [Term::Cut(chunks.len()), Term::Room(*room)];
        let mut held = Vec::from(shape.map(|term| Input { slot: term.slot(), name: *cut }));
        held.extend(
            self.sums.usable_partial_sums().map(|(name, it)| Input { slot: Term::PartialSum(it.reach).slot(), name }),
        );
        held.extend(chunks.iter().enumerate().flat_map(|(at, chunk)| chunk.offers(Term::Chunk(at).slot())));
        held.extend(self.children.iter().flatten().enumerate().flat_map(|(at, it)| it.offers(Term::Child(at).slot())));
        held
    }

    async fn run(&self, cx: &mut Context) -> Result<(), Halt> {
        let total = self.total(cx.inputs()).ok_or(Halt::Abstained)?;
        transfer(cx, total.len(), Some(&total)).await.map(drop)
    }
}

/// The receivers' side of the transfer of a total. The honest senders, without whom it cannot succeed, check its inputs.
pub(super) struct ReceiveTotal {
    pub(crate) len: usize,
    pub(crate) children: usize,
    pub(crate) spill_store: Arc<SpillStore>,
}

impl Program for ReceiveTotal {
    type Output = Stowed<Shares>;

    fn memory(&self) -> usize {
        transfer_memory(self.len)
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Cover::choose(offers, quorum, Wanted::Total(self.children))
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        Ok(self.spill_store.stow(transfer(cx, self.len, None).await?))
    }
}

/// The same for a partial sum.
pub(super) struct ReceivePartialSum {
    pub(crate) len: usize,
    /// The most subtotals that a driver could have.
    pub(crate) most_room: usize,
    pub(crate) spill_store: Arc<SpillStore>,
}

impl Program for ReceivePartialSum {
    type Output = PartialSum;

    fn memory(&self) -> usize {
        transfer_memory(self.len + self.most_room)
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Cover::choose(offers, quorum, Wanted::PartialSum)
    }

    async fn run(&self, cx: &mut Context) -> Result<PartialSum, Halt> {
        let Cover { chunks, reach, room, .. } = Cover::read(cx.inputs(), Wanted::PartialSum).ok_or(Halt::Abstained)?;
        let (cut, room) = (cx.inputs()[0].name, room.filter(|&room| room <= self.most_room).ok_or(Halt::Abstained)?);
        let all = transfer(cx, self.len + room, None).await?;
        let [sums, subtotals] = [&all[..self.len], &all[self.len..]].map(|part| self.spill_store.stow(part.into()));
        Ok(PartialSum { cut, reach, is_whole: reach == chunks, sums, subtotals })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_engine::Portion;
    use ledgerline_sharing::Fp;

    use super::super::chunks::firsts;
    use super::super::pieces::Pieces;
    use super::Term::{Child, Chunk, Cut, PartialSum, Room};
    use super::*;

    fn inputs(terms: &[Term]) -> Vec<Input> {
        terms.iter().map(|term| Input { slot: term.slot(), name: Digest::default() }).collect()
    }

    #[test]
    fn a_plan_that_drops_a_term_or_counts_one_twice_is_no_cover() {
        let is_total = |terms: &[Term]| Cover::read(&inputs(terms), Wanted::Total(1)).is_some();
        assert!(is_total(&[Cut(3), Chunk(0), Chunk(1), Chunk(2), Child(0)]));
        assert!(is_total(&[Cut(3), PartialSum(2), Chunk(2), Child(0)]));
        let wrong: [&[Term]; 8] = [
            &[Cut(3), Chunk(0), Chunk(1), Child(0)],
            &[Cut(3), Chunk(0), Chunk(1), Chunk(1), Child(0)],
            &[Cut(3), PartialSum(2), Chunk(1), Child(0)],
            &[Cut(3), PartialSum(2), Chunk(1), Chunk(2), Child(0)],
            &[Cut(3), PartialSum(3), PartialSum(3), Child(0)],
            &[Cut(3), PartialSum(3)],
            &[Cut(3), PartialSum(3), Child(0), Child(0)],
            &[PartialSum(3), Child(0)],
        ];
        assert!(!wrong.into_iter().any(is_total));
    }

    #[test]
    fn partial_sums_add_up_chunks_that_have_each_left_another_member_out() {
        let offer = |member: usize, partial_sums: &[Term]| {
            let chunks = (0..9).filter(|chunk| chunk / 2 % 4 != member).map(Chunk);
            inputs(&Vec::from_iter([Cut(9), Room(0)].into_iter().chain(chunks).chain(partial_sums.iter().copied())))
        };
        let choose = |partial_sums: &[Term], wanted| {
            let offers = [0, 1, 2, 3].map(|member| offer(member, partial_sums));
            Cover::read(&Cover::choose(&offers.each_ref().map(Vec::as_slice), 3, wanted)?, wanted)
        };
        let reach = |partial_sums: &[Term]| choose(partial_sums, Wanted::PartialSum).map(|cover| cover.reach);
        assert_eq!([reach(&[]), reach(&[PartialSum(2)]), reach(&[PartialSum(2), PartialSum(6)])], [2, 4, 8].map(Some));
        assert_eq!([6, 8].map(|reach| choose(&[PartialSum(reach)], Wanted::Total(0)).is_some()), [false, true]);
    }

    /// Two long drivers, of whom the first is closed in two parts and has fewer subtotals, and then whole drivers.
    const PORTIONS: [Portion; 10] = {
        const fn closing(pieces: usize, part: usize) -> Portion {
            Portion::Closing { pieces, part, slots: 1 }
        }
        let piece = Portion::Piece { first: 0, of: 1 };
        [piece, piece, piece, piece, closing(4, 0), closing(4, 1), piece, piece, closing(2, 0), Portion::Whole]
    };

    /// What some of the pieces leave. Each has a digit of its own, so that one which is counted twice shows.
    fn left_by(pieces: std::ops::Range<usize>) -> Shares {
        let digits = Fp::new(pieces.clone().map(|at| 10u64.pow(at as u32)).sum());
        Shares::constant(digits, if pieces.start < 6 { 2 } else { 3 })
    }

    /// A member that has summed some chunks, and has been handed a partial sum by each of some others.
    fn member(own: std::ops::Range<usize>, givers: &[&Sums]) -> Sums {
        let (chunks, firsts) = (PORTIONS.map(|_| Slot::new()).into(), firsts(PORTIONS.into_iter()));
        let sums = Sums { cut: Digest::default(), chunks, partial_sums: Slot::new(), firsts, room: 3 };
        let spill_store = SpillStore::of(0);
        for at in own {
            let left = matches!(PORTIONS[at], Portion::Piece { .. }).then(|| left_by(at..at + 1));
            sums.chunks[at].keep(
                Digest::of("chunk", &at),
                0,
                spill_store.stow(Summed::piece(1, left.unwrap_or_default())),
            );
        }
        for (place, &giver) in givers.iter().enumerate() {
            let sender = SendSums { len: 1, sums: giver.clone(), children: None, trusts_receivers: Arc::new(|| true) };
            let inputs = Cover::choose(&[&sender.holdings()], 1, Wanted::PartialSum).unwrap();
            let (reach, all) =
                (Cover::read(&inputs, Wanted::PartialSum).unwrap().reach, sender.total(&inputs).unwrap());
            let (cut, subtotals) = (giver.cut, spill_store.stow(all[1..].into()));
            let partial_sum =
                super::PartialSum { cut, reach, is_whole: false, sums: spill_store.stow(all[..1].into()), subtotals };
            sums.partial_sums.keep(Digest::of("partial sum", &place), place, partial_sum);
        }
        sums
    }

    /// Closes each driver that a member has yet to, in every way that a coordinator could choose.
    fn close(sums: &Sums) {
        for at in [4, 5, 8].into_iter().filter(|&at| at >= sums.carried()) {
            let pieces = Pieces { sums: sums.clone(), range: PORTIONS[at].pieces(at) };
            let (offers, expected) = (pieces.offers(), left_by(pieces.range.clone()));
            let mut plans = vec![Vec::new()];
            for slot in 1..=pieces.range.len() {
                let names = offers.iter().filter(|input| input.slot == slot);
                plans = names.flat_map(|&it| plans.iter().map(move |plan| [&plan[..], &[it]].concat())).collect();
            }
            assert!(!plans.is_empty(), "a piece must be summed again");
            for plan in plans {
                assert_eq!(pieces.chosen(&plan, expected.len()).flatten().unwrap()[..], expected[..]);
                assert!(pieces.chosen(&plan[1..], expected.len()).is_none());
            }
        }
    }

    #[test]
    fn a_handoff_undoes_only_a_few_chunks_however_long_a_driver_is() {
        let end = PORTIONS.len();
        for (first, second) in (0..=end).flat_map(|first| (first..=end).map(move |second| (first, second))) {
            let founder = member(0..first, &[]);
            let heir = member(first..second, &[&founder]);
            close(&member(second..end, &[&heir]));
            // It may also have an earlier partial sum, and have summed some pieces before the last one came.
            (0..=second).for_each(|from| close(&member(from..end, &[&founder, &heir])));
        }
    }

    #[test]
    fn a_partial_sum_stands_for_no_piece_beyond_its_reach_nor_for_another_drivers() {
        let sums = member(0..10, &[&member(0..2, &[])]);
        let name = sums.partial_sums.results()[0].0;
        for range in [0..4, 6..8] {
            let plan = Vec::from_iter((1..=range.len()).map(|slot| Input { slot, name }));
            assert!(Pieces { sums: sums.clone(), range }.chosen(&plan, 2).is_none());
        }
    }

    #[test]
    fn a_member_deals_nothing_to_receivers_that_it_no_longer_trusts() {
        for trusted in [true, false] {
            let sums = Sums {
                cut: Digest::default(),
                chunks: [].into(),
                partial_sums: Slot::new(),
                firsts: [].into(),
                room: 0,
            };
            let sender = SendSums { len: 1, sums, children: None, trusts_receivers: Arc::new(move || trusted) };
            assert_eq!(sender.total(&inputs(&[Cut(0), Room(0)])).is_some(), trusted);
        }
    }

    #[test]
    fn a_coordinator_takes_the_widest_cover_that_a_quorum_holds_and_chunks_before_a_partial_sum() {
        let ahead = inputs(&[Cut(4), Room(1), PartialSum(2), Chunk(2), Chunk(3)]);
        let behind = inputs(&[Cut(4), Room(1), PartialSum(2), Chunk(2)]);
        let offers = [&ahead[..], &behind, &ahead, &[]];
        assert_eq!(Cover::choose(&offers, 3, Wanted::PartialSum), Some(behind.clone()));
        assert_eq!(Cover::choose(&offers, 3, Wanted::Total(0)), None);
        assert_eq!(
            Cover::choose(&offers, 2, Wanted::Total(0)),
            Some(inputs(&[Cut(4), PartialSum(2), Chunk(2), Chunk(3)]))
        );

        let both = inputs(&[Cut(2), PartialSum(2), Chunk(0), Chunk(1)]);
        assert_eq!(Cover::choose(&[&both[..]; 3], 3, Wanted::Total(0)), Some(inputs(&[Cut(2), Chunk(0), Chunk(1)])));
    }

    mod open_bugs {
        use super::*;

        /// K20. The next round resumes from what this one has made of a chunk.
        #[test]
        #[should_panic(expected = "the next round begins from nothing")]
        fn an_heir_has_what_the_carried_chunks_left_for_the_next_round() {
            let heir = member(6..10, &[&member(0..6, &[])]);
            assert!(heir.chunks.iter().all(|chunk| !chunk.is_empty()), "the next round begins from nothing");
        }
    }
}
