//! Numbers whose digits a circuit can read: the results of [`binary`](crate::binary) and [`clamp`](crate::clamp).

use crate::wire::Wire;

/// A number that is opened under a mask when a digit is first asked for.
#[derive(Clone)]
pub(crate) struct Binary {
    pub of: Wire,
    /// Its binary digits, without the sign.
    pub width: u32,
    pub is_signed: bool,
    /// How many digits it has in radix 4. They are those of its sum with `lift`, and the top one is 2 at most.
    pub digits: u32,
    /// One in the top digit if it is signed, so that the others are those of its two's complement. Otherwise zero.
    pub lift: i128,
}

impl Binary {
    pub fn lifted(&self) -> Wire {
        Wire::constant(self.lift) + &self.of
    }

    /// A function of its lifted value, if that is a constant.
    pub fn constant(&self, function: impl Fn(i128) -> i128) -> Option<Wire> {
        self.of.as_constant()?;
        Some(Wire::constant(function(self.lifted().as_constant()?.value().into())))
    }
}

#[derive(Clone)]
pub(crate) struct Clamped {
    /// Where the span starts. An estimate rounds down, and SQL towards zero, so that is 1 if the dividend can be negative.
    pub least: i128,
    /// The distance from there.
    pub number: Distance,
    pub under: Wire,
    pub inside: Wire,
    pub known: Wire,
    /// The buckets inside the span that its [ladder](crate::ladder) leads with, if those are stored too.
    pub buckets: Vec<Wire>,
}

#[derive(Clone)]
pub(crate) enum Distance {
    Opened(Binary),
    /// The one-hot of each digit, lowest first, from [derived columns](crate::derived).
    Stored(Vec<Vec<Wire>>),
}

impl Distance {
    /// Given whether each digit is 1, 2 and 3.
    pub fn stored(columns: &[Wire]) -> Self {
        let one_hot = |others: &[Wire]| [&[others.iter().sum::<Wire>().not()], others].concat();
        Self::Stored(columns.chunks(3).map(one_hot).collect())
    }
}
