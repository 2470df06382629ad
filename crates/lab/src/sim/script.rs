//! Programs written in place, for tests.

use std::pin::Pin;

use ledgerline_committee::{Committee, Context, Fallback, Halt, Input, Program, one_of_each};
use ledgerline_sharing::{Digest, Seed};

use super::{Cast, Sim, TIMEOUT};

/// A protocol over one member's state, written `|state, cx| Box::pin(async move { .. })`.
pub type Step<S, O> = for<'a> fn(&'a S, &'a mut Context) -> Pin<Box<dyn Future<Output = Result<O, Halt>> + Send + 'a>>;

/// A program with one named input.
pub struct Script<S, O> {
    /// What the member holds.
    pub state: S,
    /// What it runs.
    pub run: Step<S, O>,
    /// The name under which it holds the input, if it does.
    pub input: Option<Digest>,
    /// Whether t+1 holders will do.
    pub rescuing: bool,
    /// Whether no more senders are called on than will do.
    pub thrifty: bool,
    /// What it falls back by, if its attempts may be crew-only.
    pub fallback: Option<Fallback>,
}

impl<S, O> Script<S, O> {
    /// A script for a member that holds the same input as all the others.
    pub fn new(state: S, run: Step<S, O>) -> Self {
        Self { state, run, input: Some(Digest::default()), rescuing: false, thrifty: false, fallback: None }
    }
}

impl<S: Send + Sync + 'static, O: Send + 'static> Program for Script<S, O> {
    type Output = O;

    fn holdings(&self) -> Vec<Input> {
        Vec::from_iter(self.input.map(|name| Input { slot: 0, name }))
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    fn fewest_holders(&self, source: &Committee) -> usize {
        if self.rescuing { source.t() + 1 } else { source.quorum() }
    }

    fn fallback(&self) -> Option<&Fallback> {
        self.fallback.as_ref()
    }

    fn is_thrifty(&self) -> bool {
        self.thrifty
    }

    async fn run(&self, cx: &mut Context) -> Result<O, Halt> {
        let is_source = cx.task().computes(cx.place()) == cx.task().senders.is_none();
        if is_source && !cx.is_idle() && cx.inputs() != self.holdings() {
            return Err(Halt::Abstained);
        }
        (self.run)(&self.state, cx).await
    }
}

/// Runs a protocol among honest members on a calm network, each place with its own state. Returns the committee's outputs.
pub fn calmly<S: Clone + Send + Sync + 'static, O: Send + 'static>(
    cast: &Cast,
    states: Vec<S>,
    run: Step<S, O>,
) -> Vec<O> {
    let mut sim = Sim::new(cast.clone(), &Seed(cast.task.work.0), move |place| Script::new(states[place].clone(), run));
    assert!(sim.finish(&cast.members(), TIMEOUT * 1000), "honest members on a calm network finish");
    sim.record.results.into_iter().filter_map(|results| Some(results.into_iter().next()?.1)).collect()
}
