//! The inputs of a transfer: sharings that together count each of a partition's first chunks exactly once.
//!
//! Some may be a [`Baton`], which stands for many chunks. The conductor picks among what the senders hold, and each sender
//! checks the pick against its own cut, so the receivers need to know nothing of the partition.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, Input, Program, one_of_each, transfer};
use ledgerline_engine::Summed;
use ledgerline_sharing::{Digest, Shares};

use super::slot::Slot;

/// What an input stands for. A plan lists them in this order.
#[derive(Clone, Copy)]
enum Term {
    /// No sharing, but a cut into so many chunks. Its name commits to their runs.
    Cut(usize),
    /// The sum of so many first chunks.
    Baton(usize),
    Chunk(usize),
    /// The total of one of the partitions that send to this one.
    Child(usize),
}

impl Term {
    fn slot(self) -> usize {
        match self {
            Self::Cut(chunks) => 4 * chunks,
            Self::Baton(reach) => 4 * reach + 1,
            Self::Chunk(index) => 4 * index + 2,
            Self::Child(index) => 4 * index + 3,
        }
    }

    fn of(slot: usize) -> Self {
        [Self::Cut, Self::Baton, Self::Chunk, Self::Child][slot % 4](slot / 4)
    }
}

/// The first `reach` of `chunks` chunks, of which the first `start` come as a baton, and some children's totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Cover {
    chunks: usize,
    start: usize,
    reach: usize,
    children: usize,
}

/// What a transfer is to bring.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// All the chunks, and the totals of so many children.
    Total(usize),
    /// As many chunks as there are.
    Baton,
}

impl Cover {
    fn slots(self) -> impl Iterator<Item = usize> {
        let baton = (self.start > 0).then_some(Term::Baton(self.start));
        let terms = [Term::Cut(self.chunks)].into_iter().chain(baton).chain((self.start..self.reach).map(Term::Chunk));
        terms.chain((0..self.children).map(Term::Child)).map(Term::slot)
    }

    /// What a plan's inputs cover, if they are a cover and the one that is wanted.
    fn read(inputs: &[Input], wanted: Wanted) -> Option<Self> {
        let mut terms = inputs.iter().map(|input| Term::of(input.slot));
        let Term::Cut(chunks) = terms.next()? else { return None };
        let start = if let Some(Term::Baton(start)) = terms.clone().next() { start } else { 0 };
        let reach = start + terms.filter(|term| matches!(term, Term::Chunk(_))).count();
        Self::new(chunks, start, reach, wanted).filter(|cover| cover.slots().eq(inputs.iter().map(|input| input.slot)))
    }

    fn new(chunks: usize, start: usize, reach: usize, wanted: Wanted) -> Option<Self> {
        match wanted {
            Wanted::Total(children) => (reach == chunks).then_some(Self { chunks, start, reach, children }),
            Wanted::Baton => (reach <= chunks).then_some(Self { chunks, start, reach, children: 0 }),
        }
    }

    /// The widest cover that `quorum` offers hold. Chunks go before a baton, so that one which too few honest members hold
    /// is passed over once its chunks have been summed again.
    fn choose(offers: &[&[Input]], quorum: usize, wanted: Wanted) -> Option<Vec<Input>> {
        let mut holders = BTreeMap::<usize, usize>::new();
        let slots = offers.iter().flat_map(|offer| BTreeSet::from_iter(offer.iter().map(|input| input.slot)));
        slots.for_each(|slot| *holders.entry(slot).or_default() += 1);
        holders.retain(|_, count| *count >= quorum);
        let held = || holders.keys().map(|&slot| Term::of(slot));
        let chunks = held().find_map(|term| if let Term::Cut(chunks) = term { Some(chunks) } else { None })?;
        let starts = held().filter_map(|term| if let Term::Baton(start) = term { Some(start) } else { None });
        let reach =
            |start| (start..chunks).find(|&at| !holders.contains_key(&Term::Chunk(at).slot())).unwrap_or(chunks);
        let mut covers =
            Vec::from_iter(starts.chain([0]).filter_map(|start| Self::new(chunks, start, reach(start), wanted)));
        covers.sort_by_key(|cover| (Reverse(cover.reach), cover.start));
        covers.into_iter().find_map(|cover| cover.name(offers, quorum))
    }

    /// Picks a sharing for each of its terms.
    fn name(self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let (slots, places) = (Vec::from_iter(self.slots()), BTreeMap::from_iter(self.slots().zip(0..)));
        let placed = |input: &Input| Some(Input { slot: *places.get(&input.slot)?, ..*input });
        let offers = Vec::from_iter(offers.iter().map(|offer| Vec::from_iter(offer.iter().filter_map(placed))));
        let chosen = one_of_each(slots.len(), &Vec::from_iter(offers.iter().map(Vec::as_slice)), quorum)?;
        Some(chosen.into_iter().map(|input| Input { slot: slots[input.slot], ..input }).collect())
    }
}

/// One round's sums over the first chunks of a partition.
pub(super) struct Baton {
    /// The name of the cut that those were chunks of. Under any other it is of no use.
    cut: Digest,
    pub reach: usize,
    pub is_whole: bool,
    sums: Shares,
}

/// What a member has summed, or been passed, of its partition in one round.
#[derive(Clone)]
pub(super) struct Sums {
    pub cut: Digest,
    pub chunks: Arc<[Arc<Slot<Summed>>]>,
    pub batons: Arc<Slot<Baton>>,
}

impl Sums {
    /// How many chunks its best baton stands for.
    pub fn carried(&self) -> usize {
        self.usable_batons().map(|(_, baton)| baton.reach).max().unwrap_or(0)
    }

    /// The chunks that it lacks.
    pub fn gaps(&self) -> Vec<usize> {
        (self.carried()..self.chunks.len()).filter(|&index| self.chunks[index].is_empty()).collect()
    }

    /// Waits until it has a chunk, one way or the other.
    pub async fn covers(&self, index: usize) {
        tokio::select! {
            _ = self.chunks[index].first() => {}
            _ = self.batons.find(|baton| baton.cut == self.cut && baton.reach > index) => {}
        }
    }

    fn usable_batons(&self) -> impl Iterator<Item = (Digest, Arc<Baton>)> {
        self.batons.results().into_iter().filter(|(_, baton)| baton.cut == self.cut)
    }
}

/// A sender's side of a transfer.
#[derive(Clone)]
pub(super) struct SendSums {
    pub len: usize,
    pub sums: Sums,
    /// The totals to add, or `None` for a baton.
    pub children: Option<Vec<Arc<Slot<Shares>>>>,
    /// Asked at each attempt, since a task stays open for as long as the member hears nothing from the log.
    pub trusts_receivers: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl SendSums {
    /// What this member deals under a plan with these inputs, if anything.
    fn total(&self, inputs: &[Input]) -> Option<Shares> {
        let wanted = self.children.as_ref().map_or(Wanted::Baton, |children| Wanted::Total(children.len()));
        Cover::read(inputs, wanted).filter(|_| (self.trusts_receivers)())?;
        inputs.iter().try_fold(Shares::zeros(self.len), |total, input| self.add(total, input))
    }

    /// Adds this member's shares of one of a cover's inputs, if it has them.
    fn add(&self, total: Shares, input: &Input) -> Option<Shares> {
        let Sums { cut, chunks, .. } = &self.sums;
        match Term::of(input.slot) {
            Term::Cut(count) => ((count, input.name) == (chunks.len(), *cut)).then_some(total),
            Term::Baton(reach) => {
                let is_named = |(name, baton): &(Digest, Arc<Baton>)| (*name, baton.reach) == (input.name, reach);
                Some(total + &self.sums.usable_batons().find(is_named)?.1.sums)
            }
            Term::Chunk(index) => Some(total + &chunks.get(index)?.chosen(input.slot, input)?.sums),
            Term::Child(index) => Some(total + &*self.children.as_ref()?.get(index)?.chosen(input.slot, input)?),
        }
    }
}

impl Program for SendSums {
    type Output = ();

    fn holdings(&self) -> Vec<Input> {
        let Sums { cut, chunks, .. } = &self.sums;
        let mut held = vec![Input { slot: Term::Cut(chunks.len()).slot(), name: *cut }];
        held.extend(self.sums.usable_batons().map(|(name, it)| Input { slot: Term::Baton(it.reach).slot(), name }));
        held.extend(chunks.iter().enumerate().flat_map(|(at, chunk)| chunk.offers(Term::Chunk(at).slot())));
        held.extend(self.children.iter().flatten().enumerate().flat_map(|(at, it)| it.offers(Term::Child(at).slot())));
        held
    }

    async fn run(&self, cx: &mut Context) -> Result<(), Halt> {
        let total = self.total(cx.inputs()).ok_or(Halt::Abstained)?;
        transfer(cx, self.len, Some(&total)).await.map(drop)
    }
}

/// The receivers' side of the transfer of a total. The honest senders, without whom it cannot succeed, check its inputs.
pub(super) struct ReceiveTotal {
    pub len: usize,
    pub children: usize,
}

impl Program for ReceiveTotal {
    type Output = Shares;

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Cover::choose(offers, quorum, Wanted::Total(self.children))
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        transfer(cx, self.len, None).await
    }
}

/// The same for a baton of so many sums.
pub(super) struct ReceiveBaton(pub usize);

impl Program for ReceiveBaton {
    type Output = Baton;

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        Cover::choose(offers, quorum, Wanted::Baton)
    }

    async fn run(&self, cx: &mut Context) -> Result<Baton, Halt> {
        let Cover { chunks, reach, .. } = Cover::read(cx.inputs(), Wanted::Baton).ok_or(Halt::Abstained)?;
        let cut = cx.inputs()[0].name;
        Ok(Baton { cut, reach, is_whole: reach == chunks, sums: transfer(cx, self.0, None).await? })
    }
}

#[cfg(test)]
mod tests {
    use super::Term::{Baton, Child, Chunk, Cut};
    use super::*;

    fn inputs(terms: &[Term]) -> Vec<Input> {
        terms.iter().map(|term| Input { slot: term.slot(), name: Digest::default() }).collect()
    }

    #[test]
    fn a_plan_that_drops_a_term_or_counts_one_twice_is_no_cover() {
        let is_total = |terms: &[Term]| Cover::read(&inputs(terms), Wanted::Total(1)).is_some();
        assert!(is_total(&[Cut(3), Chunk(0), Chunk(1), Chunk(2), Child(0)]));
        assert!(is_total(&[Cut(3), Baton(2), Chunk(2), Child(0)]));
        let wrong: [&[Term]; 8] = [
            &[Cut(3), Chunk(0), Chunk(1), Child(0)],
            &[Cut(3), Chunk(0), Chunk(1), Chunk(1), Child(0)],
            &[Cut(3), Baton(2), Chunk(1), Child(0)],
            &[Cut(3), Baton(2), Chunk(1), Chunk(2), Child(0)],
            &[Cut(3), Baton(3), Baton(3), Child(0)],
            &[Cut(3), Baton(3)],
            &[Cut(3), Baton(3), Child(0), Child(0)],
            &[Baton(3), Child(0)],
        ];
        assert!(!wrong.into_iter().any(is_total));
    }

    #[test]
    fn a_member_deals_nothing_to_receivers_that_it_no_longer_trusts() {
        for trusted in [true, false] {
            let sums = Sums { cut: Digest::default(), chunks: [].into(), batons: Slot::new() };
            let sender = SendSums { len: 1, sums, children: None, trusts_receivers: Arc::new(move || trusted) };
            assert_eq!(sender.total(&inputs(&[Cut(0)])).is_some(), trusted);
        }
    }

    #[test]
    fn a_conductor_takes_the_widest_cover_that_a_quorum_holds_and_chunks_before_a_baton() {
        let (ahead, behind) = (inputs(&[Cut(4), Baton(2), Chunk(2), Chunk(3)]), inputs(&[Cut(4), Baton(2), Chunk(2)]));
        let offers = [&ahead[..], &behind, &ahead, &[]];
        assert_eq!(Cover::choose(&offers, 3, Wanted::Baton), Some(behind.clone()));
        assert_eq!(Cover::choose(&offers, 3, Wanted::Total(0)), None);
        assert_eq!(Cover::choose(&offers, 2, Wanted::Total(0)), Some(ahead));

        let both = inputs(&[Cut(2), Baton(2), Chunk(0), Chunk(1)]);
        assert_eq!(Cover::choose(&[&both[..]; 3], 3, Wanted::Total(0)), Some(inputs(&[Cut(2), Chunk(0), Chunk(1)])));
    }
}
