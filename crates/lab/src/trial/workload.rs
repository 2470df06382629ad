//! The work that trials do, with its answers worked out in the clear.

use ledgerline_committee::gadget::{self, Masks};
use ledgerline_committee::{Context, Halt, rescue, rescue_through_kings, transfer, transfer_through_kings};
use ledgerline_sharing::{Field, Fp, Prg, Product, Runs, Shares};

/// What a task computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// Two layers of products, row by row, ragged and as a matrix; an opening; and a product of what was opened.
    Products {
        /// The length of each of the three input columns.
        rows: usize,
    },
    /// The same through kings, but for the second layer if the rows are odd, so that one proof covers both ways.
    Kings {
        /// The length of each of the three input columns.
        rows: usize,
    },
    /// Two layers of products whose attempts may be crew-only. The rows decide how each is made, and how followers get the result.
    CrewOnly {
        /// The length of each of the three input columns.
        rows: usize,
    },
    /// A comparison, which takes random bits, zero tests and a tree of products.
    Comparison,
    /// A transfer.
    Transfer {
        /// The number of elements.
        len: usize,
    },
    /// A transfer through kings, however short.
    KingTransfer {
        /// The number of elements.
        len: usize,
    },
    /// A rescue of a sealed table.
    Rescue {
        /// The number of rows.
        rows: usize,
    },
    /// The same from t+1 senders, through kings.
    KingRescue {
        /// The number of rows.
        rows: usize,
    },
}

/// A member's result.
#[derive(Clone)]
pub struct Outcome {
    /// What was opened.
    pub opened: Vec<Fp>,
    /// What stays shared.
    pub shared: Shares,
}

/// The width of a rescued table.
const WIDTH: usize = 3;
const COMPARED_BITS: u32 = 5;

impl Workload {
    /// A random input.
    pub fn input(self, coins: &mut Prg) -> Vec<Fp> {
        match self {
            Self::Products { rows } | Self::Kings { rows } | Self::CrewOnly { rows } => coins.elements(3 * rows),
            Self::Comparison => (0..2).map(|_| Fp::new(coins.below(1 << COMPARED_BITS))).collect(),
            Self::Transfer { len } | Self::KingTransfer { len } => coins.elements(len),
            Self::Rescue { rows } | Self::KingRescue { rows } => {
                let (key, random_row) = (coins.elements(WIDTH), coins.elements(WIDTH));
                // A column of zeros is where an error in the key could hide.
                let columns = [coins.elements(rows), vec![Fp::ZERO; rows], coins.elements(rows)];
                let seals = (0..rows).map(|row| (0..WIDTH).map(|c| key[c] * columns[c][row]).sum()).collect();
                let random_seal = vec![products(&key, &random_row).sum()];
                [key, random_row, random_seal, columns.concat(), seals].concat()
            }
        }
    }

    /// What must be opened, and what must stay shared.
    pub fn answer(self, input: &[Fp]) -> (Vec<Fp>, Vec<Fp>) {
        match self {
            Self::Products { rows } | Self::Kings { rows } => {
                let [x, y, z] = [0, 1, 2].map(|k| &input[k * rows..][..rows]);
                let xy: Vec<_> = products(x, y).collect();
                let xyz: Vec<_> = products(&xy, z).collect();
                let runs = [&xyz[..rows / 3], &[], &xyz[rows / 3..]].map(|run| run.iter().copied().sum());
                let cross = [(x, x), (x, &xy), (&xy, &xy)].map(|(a, b)| products(a, b).sum::<Fp>());
                (cross.to_vec(), runs.iter().map(|&sum: &Fp| sum * (sum + cross[0])).collect())
            }
            Self::CrewOnly { rows } => {
                (Vec::new(), (0..rows).map(|row| input[row] * input[rows + row] * input[2 * rows + row]).collect())
            }
            Self::Comparison => (vec![Fp::from(input[0].value() < input[1].value())], Vec::new()),
            Self::Transfer { .. } | Self::KingTransfer { .. } | Self::Rescue { .. } | Self::KingRescue { .. } => {
                (Vec::new(), input.to_vec())
            }
        }
    }

    /// One member's part.
    pub async fn run(self, cx: &mut Context, input: &Shares) -> Result<Outcome, Halt> {
        let (opened, shared) = match self {
            Self::Products { rows } | Self::Kings { rows } => {
                let [x, y, z] = [0, 1, 2].map(|k| &input[k * rows..][..rows]);
                let kings = matches!(self, Self::Kings { .. });
                let xy = multiply(cx, &[Product::each(x, y)], kings).await?.remove(0);
                let lengths = [rows / 3, 0, rows - rows / 3];
                let ragged = Product::new(vec![&xy], vec![z], Runs::Ragged(&lengths));
                let made =
                    multiply(cx, &[ragged, Product::cross(vec![x, &xy], Runs::Whole)], kings && rows % 2 == 0).await?;
                let opened = cx.open(&made[1]).await?;
                let shifted = Shares::constant(opened[0], 3) + &made[0];
                (opened, multiply(cx, &[Product::each(&made[0], &shifted)], kings).await?.remove(0))
            }
            Self::CrewOnly { rows } if cx.is_idle() => (Vec::new(), cx.await_result(rows).await?),
            Self::CrewOnly { rows } => {
                let [x, y, z] = [0, 1, 2].map(|k| &input[k * rows..][..rows]);
                let xy = multiply(cx, &[Product::each(x, y)], rows % 2 == 0).await?.remove(0);
                if rows % 5 == 0 {
                    cx.prove().await?;
                }
                let xyz = match rows % 3 {
                    0 => cx.times(&xy, z).await?,
                    _ => cx.multiply_into_result(&[Product::each(&xy, z)]).await?,
                };
                (Vec::new(), cx.share_result(xyz).await?)
            }
            Self::Comparison => {
                let mut masks = Masks::new(cx, 1).await?;
                let less = gadget::less_than(cx, &input[..1], &input[1..], COMPARED_BITS, &mut masks).await?;
                (cx.open(&less).await?, Shares::default())
            }
            Self::Transfer { len } => (Vec::new(), transfer(cx, len, Some(input)).await?),
            Self::KingTransfer { len } => (Vec::new(), transfer_through_kings(cx, len, Some(input)).await?),
            Self::Rescue { rows } => (Vec::new(), rescue(cx, &[(WIDTH, rows)], Some(input)).await?[0].flatten()),
            Self::KingRescue { rows } => {
                (Vec::new(), rescue_through_kings(cx, &[(WIDTH, rows)], Some(input)).await?[0].flatten())
            }
        };
        Ok(Outcome { opened, shared })
    }
}

async fn multiply(cx: &mut Context, products: &[Product<'_>], kings: bool) -> Result<Vec<Shares>, Halt> {
    if kings { cx.multiply_through_kings(products).await } else { cx.multiply_by_dealing(products).await }
}

fn products<'a>(a: &'a [Fp], b: &'a [Fp]) -> impl Iterator<Item = Fp> + 'a {
    a.iter().zip(b).map(|(&a, &b)| a * b)
}
