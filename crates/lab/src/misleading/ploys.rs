//! What a lying leader can do with its calls.

use ledgerline_client::errands::Errand;
use ledgerline_ledger::{Load, Seats};

use super::{Misleader, load};

impl Misleader {
    /// Has part `repeated` carried twice, and offers the second result as the next part, under either number. If that is
    /// refused it goes on as it should, so it ends with a load either way. Returns that, and how many parts it has.
    pub async fn stutter(&mut self, errand: &Errand, repeated: u32) -> Option<(Load, usize)> {
        let mut names = Vec::new();
        while let Some(mut part) = self.join(errand, names.len() as u32, Seats::default()).await {
            let (number, name) = (names.len() as u32, self.conduct(&mut part).await?);
            self.adopt(&part, part.receivers, number, name).await;
            names.push(name);
            if number == repeated {
                let again = self.conduct(&mut part).await?;
                for number in [number + 1, number] {
                    if !self.adopt(&part, part.receivers, number, again).await.is_empty() {
                        names.push(again);
                        break;
                    }
                }
            }
        }
        (!names.is_empty()).then(|| (load(errand, &names), names.len()))
    }
}
