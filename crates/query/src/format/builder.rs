//! Lays attributes out, one after another: their upload bits, the rules on those, and the elements stored of them.
//!
//! A number and its index are computed from the same bits, so no driver can make them disagree.

use ledgerline_sharing::{Field, Fp};

use super::advice::{Advice, Variables};
use super::spelling::{Bits, Place, Spelling};
use super::{Column, Digit, Index, LIMB_BITS, Limb};
use crate::{Attribute, Encoding, Form, PRESENT, Storage, Tier};

/// A number up to this is one limb. Products of two such limbs can be summed over 2^20 rows.
const MAX_LIMB: u64 = (1 << 21) - 1;

pub(super) struct Builder {
    encoding: Encoding,
    /// Each attribute so far, as it is read from an upload row.
    spelt: Vec<Form>,
}

/// `present`, in an upload row and in a stored one alike.
fn present() -> Form {
    Form::element(PRESENT)
}

impl Builder {
    pub fn new() -> Self {
        let stored = vec![(Fp::ZERO, present())];
        Self { encoding: Encoding { width: 1, zeros: Vec::new(), products: Vec::new(), stored }, spelt: Vec::new() }
    }

    /// Ends the row with its advice, and adds the rules between attributes.
    pub fn finish(mut self) -> (Encoding, Vec<(Advice, Spelling)>) {
        let mut row = Variables { attributes: std::mem::take(&mut self.spelt), advice: Vec::new(), months: Vec::new() };
        let spellings = Advice::ALL.map(|advice| {
            let (value, spelling) = if advice == Advice::MonthFromMarch {
                let (lead, tiers, index) = self.upload_index(&[Tier { buckets: 12, radices: Vec::new() }]);
                row.months = lead.bits();
                (index.value(0), Spelling::Indexed { lead, tiers, slack: None })
            } else {
                let bits = self.bits(advice.max());
                (bits.value(), Spelling::Plain { known: None, bits })
            };
            row.advice.push(value);
            (advice, spelling)
        });
        self.encoding.zeros.extend(row.zeros());
        self.encoding.products.push(row.product());
        (self.encoding, spellings.into())
    }

    pub fn column(&mut self, attribute: Attribute, storage: &Storage, platforms: usize) -> (Column, Spelling) {
        let span = attribute.span(platforms);
        match storage {
            Storage::Plain => self.plain(attribute, span),
            Storage::Indexed(tiers) => self.indexed(attribute, span, tiers),
        }
    }

    fn plain(&mut self, attribute: Attribute, span: u64) -> (Column, Spelling) {
        let (min, max) = attribute.range().into_inner();
        let known_at = attribute.is_nullable().then(|| self.take(1));
        // Powers of two spell a number in one way only, so its limbs do not depend on the driver's choice.
        let bits = self.bits(if Variables::bound(attribute) { span.next_power_of_two() } else { span } - 1);
        let (mut flag, mut known) = (present(), present());
        if let Some(at) = known_at {
            flag = Form::element(at);
            known = self.keep(flag.clone());
            self.encoding.products.push([bits.value(), present().plus(-1, &flag), Form::default()]);
        }
        let spelt = bits.value().plus(min as i64, &flag);
        let value = self.keep(spelt.clone());
        let limbs = self.limbs(&value, &spelt, max);
        self.spelt.push(spelt);
        (Column { attribute, value, limbs, known, index: None }, Spelling::Plain { known: known_at, bits })
    }

    fn indexed(&mut self, attribute: Attribute, span: u64, tiers: &[Tier]) -> (Column, Spelling) {
        let min = *attribute.range().start();
        let capacity: u64 = tiers.iter().map(Tier::capacity).sum();
        let (lead, places, uploaded) = self.upload_index(tiers);
        let spelt = uploaded.value(min);
        let slack = (capacity > span && !Variables::bound(attribute)).then(|| self.bits(span - 1));
        if let Some(slack) = slack {
            self.encoding.zeros.push(slack.value().plus(1, &spelt).plus(-((min + slack.max) as i64), &present()));
        }
        let is_cut = Attribute::CLOCK.contains(&attribute) || attribute == Attribute::Duration;
        let keep = if is_cut { Self::keep_thresholds } else { Self::keep_digit };
        let index = match &uploaded.tiers[..] {
            [(tier, digits)] => {
                let lead = keep(self, &uploaded.lead);
                Index { lead, tiers: vec![(tier.clone(), digits.iter().map(|digit| keep(self, digit)).collect())] }
            }
            _ => Index { lead: keep(self, &uploaded.lead), tiers: self.overlay(&places) },
        };
        let value = match tiers {
            [_] => index.value(min),
            _ => self.keep(spelt.clone()),
        };
        let limbs = self.limbs(&value, &spelt, min + span - 1);
        self.spelt.push(spelt);
        let column = Column { attribute, value, limbs, known: present(), index: Some(index) };
        (column, Spelling::Indexed { lead, tiers: places, slack })
    }

    /// In the upload form each tier has bits of its own, which are zero unless the leading digit points to it.
    fn upload_index(&mut self, tiers: &[Tier]) -> (Place, Vec<(Tier, Vec<Place>)>, Index) {
        let lead = self.place(tiers.iter().map(|tier| tier.buckets).sum(), &present());
        let mut index = Index { lead: lead.one_hot(&present()), tiers: Vec::new() };
        let mut buckets = index.lead.iter();
        let mut all_places = Vec::new();
        for tier in tiers {
            let in_use = Form::sum(buckets.by_ref().take(tier.buckets as usize));
            let places: Vec<_> = tier.radices.iter().map(|&radix| self.place(radix, &in_use)).collect();
            let lone_bits: Vec<_> = places.iter().filter(|place| place.radix == 2).flat_map(|p| p.bits()).collect();
            if tiers.len() > 1 && !lone_bits.is_empty() {
                self.encoding.products.push([Form::sum(&lone_bits), present().plus(-1, &in_use), Form::default()]);
            }
            index.tiers.push((tier.clone(), places.iter().map(|place| place.one_hot(&in_use)).collect()));
            all_places.push((tier.clone(), places));
        }
        (lead, all_places, index)
    }

    /// Stores the sum of all tiers' bits, of which one tier's at most are set. No one-hot entry is left implied here:
    /// on another tier's trip it would not be a bit.
    fn overlay(&mut self, tiers: &[(Tier, Vec<Place>)]) -> Vec<(Tier, Vec<Digit>)> {
        let start = self.encoding.stored.len();
        let mut keep_tier = |places: &[Place]| {
            let mut next = start;
            let keep_place = |place: &Place| {
                let kept = Place { start: next, radix: place.radix };
                for bit in place.bits() {
                    match self.encoding.stored.get_mut(next) {
                        Some((_, shared)) => *shared = bit.plus(1, shared),
                        None => self.encoding.stored.push((Fp::ZERO, bit)),
                    }
                    next += 1;
                }
                kept.one_hot(&present())
            };
            places.iter().map(keep_place).collect()
        };
        tiers.iter().map(|(tier, places)| (tier.clone(), keep_tier(places))).collect()
    }

    /// Stores all of a one-hot digit but its first entry, which the others imply.
    fn keep_digit(&mut self, uploaded: &Digit) -> Digit {
        let mut digit: Vec<_> = uploaded[1..].iter().map(|form| self.keep(form.clone())).collect();
        digit.insert(0, present().plus(-1, &Form::sum(&digit)));
        digit
    }

    /// Stores instead whether the digit reaches each value but the first. A range of values then reads two elements, however
    /// long it is, and so does a single value.
    fn keep_thresholds(&mut self, uploaded: &Digit) -> Digit {
        let reaches = (1..uploaded.len()).map(|value| self.keep(Form::sum(&uploaded[value..])));
        let reaches = Vec::from_iter([present()].into_iter().chain(reaches).chain([Form::default()]));
        reaches.windows(2).map(|pair| pair[0].clone().plus(-1, &pair[1])).collect()
    }

    /// A wide number also keeps its high limb, made of the high parts of its bits' weights.
    fn limbs(&mut self, value: &Form, spelt: &Form, max: u64) -> Vec<Limb> {
        if max <= MAX_LIMB {
            return vec![Limb { form: value.clone(), max }];
        }
        let high = self.keep(spelt.map_weights(|weight| weight >> LIMB_BITS));
        let low_max = spelt.map_weights(|weight| weight & ((1 << LIMB_BITS) - 1)).terms().map(|(_, w)| w.value()).sum();
        let low = value.clone().plus(-(1 << LIMB_BITS), &high);
        vec![Limb { form: low, max: low_max }, Limb { form: high, max: max >> LIMB_BITS }]
    }

    fn place(&mut self, radix: u32, in_use: &Form) -> Place {
        let place = Place { start: self.take(Place::count(radix)), radix };
        if radix != 2 {
            self.encoding.zeros.push(Form::sum(&place.bits()).plus(-1, in_use));
        }
        place
    }

    fn bits(&mut self, max: u64) -> Bits {
        let bits = Bits { start: self.encoding.width, max };
        self.take(bits.count());
        bits
    }

    /// Adds bits to the upload form, and returns where they start.
    fn take(&mut self, count: usize) -> usize {
        self.encoding.width += count;
        self.encoding.width - count
    }

    /// Adds an element to the stored form, and returns the form that reads it.
    fn keep(&mut self, uploaded: Form) -> Form {
        self.encoding.stored.push((Fp::ZERO, uploaded));
        Form::element(self.encoding.stored.len() - 1)
    }
}

impl Index {
    /// The number that the digits spell, provided that those of a tier not in use are zero.
    fn value(&self, min: u64) -> Form {
        let weigh = |sum: Form, forms: &[Form], first: u64, step: u64| {
            forms.iter().zip(0..).fold(sum, |sum, (form, i)| sum.plus((first + i * step) as i64, form))
        };
        let (mut value, mut first, mut buckets) = (Form::default(), 0, &self.lead[..]);
        for (tier, digits) in &self.tiers {
            let mut step = tier.bucket_width();
            let (own, later) = buckets.split_at(tier.buckets as usize);
            value = weigh(value, own, first, step);
            for digit in digits {
                step /= digit.len() as u64;
                value = weigh(value, digit, 0, step);
            }
            (first, buckets) = (first + tier.capacity(), later);
        }
        value.plus(min as i64, &present())
    }
}
