//! The parts of a repair session that a receiver has adopted, and the load that they make.

use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::spill::Stowed;

use super::payload::Payload;

/// The results that a receiver has adopted.
pub struct Parts {
    payload: Payload,
    /// By part, each with its name.
    results: Vec<Option<(Digest, Stowed<Shares>)>>,
}

impl Parts {
    pub(crate) fn new(payload: Payload) -> Self {
        Self { results: (0..payload.parts()).map(|_| None).collect(), payload }
    }

    pub(crate) fn elements(&self) -> usize {
        self.payload.elements()
    }

    pub(crate) fn lacks(&self, part: usize) -> bool {
        self.results.get(part).is_some_and(Option::is_none)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.results.iter().all(Option::is_none)
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.results.iter().all(Option::is_some)
    }

    pub(crate) fn add(&mut self, part: usize, name: Digest, shares: Stowed<Shares>) {
        self.results[part] = Some((name, shares));
    }

    pub(crate) fn names(&self) -> Vec<Digest> {
        self.results.iter().flatten().map(|result| result.0).collect()
    }

    /// The stored elements, and the parts' names. This blocks.
    ///
    /// They are put in place by their numbers, and not as they came. The parts of a rescue each have another sharing of a batch's
    /// key, and all members must be left with the same one.
    pub(crate) fn assemble(&self) -> Option<(Shares, Vec<Digest>)> {
        let mut elements = Shares::zeros(self.elements());
        for (part, result) in self.results.iter().enumerate() {
            self.payload.paste(part, &result.as_ref()?.1.fetch()?, &mut elements)?;
        }
        Some((elements, self.names()))
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::{Format, Schema};
    use ledgerline_seat::Shape;
    use ledgerline_sharing::{Fp, Prg, Seed};
    use ledgerline_tasks::spill::SpillStore;

    use super::*;

    #[test]
    fn members_who_adopt_a_rescues_parts_in_different_orders_keep_the_same_sharing_of_its_key() {
        let format = Format::new(&Schema::new(vec!["city".into()], vec!["app".into()]).unwrap());
        let new_payload = || Payload::new(vec![Shape::new(&format, [4000])], true).unwrap();
        let (payload, spill_store) = (new_payload(), SpillStore::of(3 << 20));
        let stored = Shares::zeros(payload.elements());
        let result = |part: usize| Prg::new(&Seed([part as u8; 32])).elements(payload.cut(part, &stored).len());
        let assemble = |order: Vec<usize>| -> (Vec<Fp>, Vec<Digest>) {
            let mut parts = Parts::new(new_payload());
            order
                .into_iter()
                .for_each(|part| parts.add(part, Digest([part as u8; 32]), spill_store.stow(result(part).into())));
            parts.assemble().map(|(elements, names)| (elements.into_vec(), names)).unwrap()
        };
        assert!(payload.parts() > 1);
        assert!(assemble((0..payload.parts()).collect()) == assemble((0..payload.parts()).rev().collect()));
    }
}
