//! Exponential backoff, for pauses between tries and for the time that each is given.

use std::time::Duration;

/// A length of time that doubles with each failure, up to a bound.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    current: Duration,
    longest: Duration,
}

impl Backoff {
    /// From the first length to the longest.
    pub const fn from_millis(first: u64, longest: u64) -> Self {
        Self { current: Duration::from_millis(first), longest: Duration::from_millis(longest) }
    }

    /// The length after so many more failures.
    pub fn after(self, failures: u32) -> Duration {
        self.current.saturating_mul(2u32.saturating_pow(failures)).min(self.longest)
    }

    /// The bound.
    pub const fn longest(self) -> Duration {
        self.longest
    }

    /// The present length. The next will be twice that.
    pub fn advance(&mut self) -> Duration {
        let next = self.after(1);
        std::mem::replace(&mut self.current, next)
    }

    /// Sleeps for that long.
    pub async fn wait(&mut self) {
        tokio::time::sleep(self.advance()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_up_to_its_bound_after_any_number_of_failures() {
        let mut backoff = Backoff::from_millis(300, 1000);
        assert_eq!(backoff.after(u32::MAX), backoff.longest());
        assert_eq!([(); 4].map(|()| backoff.advance().as_millis()), [300, 600, 1000, 1000]);
    }
}
