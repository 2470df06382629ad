//! The test that an upload is what it claims to be: rows of bits that obey the schema's rules.

use ledgerline_sharing::vector::ExtVec;
use ledgerline_sharing::{Field, Fp, Prg, Product, Runs, Shares};

use crate::{Context, Halt};

/// A weighted sum of some of a row's elements, as pairs of index and weight. Constants are multiples of `present`.
pub type Form = Vec<(usize, Fp)>;

/// What every row of one kind must obey.
#[derive(Clone, Debug, Default)]
pub struct Rules {
    /// The number of elements in a row.
    pub width: usize,
    /// The element that is one in a real row and zero in padding. Every other is zero or equal to it.
    pub present: usize,
    /// Forms that must be zero.
    pub zeros: Vec<Form>,
    /// Rank-one constraints: the first form times the second must be the third.
    pub products: Vec<[Form; 3]>,
}

/// Opens whether each upload is valid. An upload is some tables, each a whole number of rows laid end to end, with the
/// rules for those rows. The attempt's inputs must name the uploads, so that the challenge comes after them.
///
/// All of an upload's conditions are summed under random weights, which is one inner product. For a valid upload that is
/// zero; for any other it is zero with probability 1/p², and tells only of the cheat's own mistakes.
pub async fn validate(cx: &mut Context, uploads: &[Vec<(&Rules, &[Fp])>]) -> Result<Vec<bool>, Halt> {
    Ok(validate_beside(cx, uploads, None).await?.0)
}

/// The same, and makes another product in the same step and under the same proof. Its outputs come second.
pub async fn validate_beside(
    cx: &mut Context,
    uploads: &[Vec<(&Rules, &[Fp])>],
    other: Option<Product<'_>>,
) -> Result<(Vec<bool>, Shares), Halt> {
    let mut challenge = cx.challenge();
    let mut terms = Terms::default();
    let mut lengths = Vec::new();
    for upload in uploads {
        let before = terms.right.len();
        upload.iter().for_each(|(rules, table)| terms.add(rules, table, &mut challenge));
        lengths.push(terms.right.len() - before);
    }
    let product = Product::new(vec![&terms.left.re, &terms.left.im], vec![&terms.right], Runs::Ragged(&lengths));
    let mut outputs = cx.multiply(&Vec::from_iter([product].into_iter().chain(other))).await?;
    let sums = Shares::from(cx.open(&outputs.remove(0)).await?).pieces(2);
    let verdicts = sums[0].iter().zip(sums[1].iter()).map(|(&re, &im)| re == Fp::ZERO && im == Fp::ZERO);
    Ok((verdicts.collect(), outputs.pop().unwrap_or_default()))
}

/// Pairs whose products must add up to zero. The left one of each is multiplied by its condition's random weight.
#[derive(Default)]
struct Terms {
    left: ExtVec,
    right: Vec<Fp>,
}

impl Terms {
    fn add(&mut self, rules: &Rules, table: &[Fp], challenge: &mut Prg) {
        assert_eq!(table.len() % rules.width, 0);
        let value = |form: &Form, row: &[Fp]| form.iter().map(|&(index, weight)| row[index] * weight).sum::<Fp>();
        let mut left = Vec::new();
        for row in table.chunks(rules.width) {
            left.extend_from_slice(row);
            let bound = |index| if index == rules.present { Fp::ONE } else { row[rules.present] };
            self.right.extend(row.iter().enumerate().map(|(index, &bit)| bit - bound(index)));
            left.extend(rules.zeros.iter().map(|form| value(form, row)));
            self.right.extend(rules.zeros.iter().map(|_| Fp::ONE));
        }
        self.left.append(ExtVec::random(left.len(), challenge).times(&left));

        for forms in &rules.products {
            let [a, b, c] =
                forms.each_ref().map(|form| Vec::from_iter(table.chunks(rules.width).map(|row| value(form, row))));
            let weights = ExtVec::random(a.len(), challenge);
            self.left.append(weights.times(&a));
            self.right.extend(b);
            self.left.append(weights.times(&c));
            self.right.extend(c.iter().map(|_| -Fp::ONE));
        }
    }
}
