//! What becomes of a job that is allowed to [read the archive](Reading).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Job, Jobs, Stage};
use crate::archive::Reading;
use crate::present::Present;
use crate::{Accounts, Rejection, Routine};

impl Job {
    /// How many archived rows it may read in each partition, if it has asked for any.
    pub fn archived_rows(&self) -> u64 {
        self.restoring.rows
    }
}

impl Jobs {
    /// Takes the word of some seat of a sitting committee with up to `t` liars.
    pub(crate) fn allow_reading(
        &mut self,
        word: Reading,
        (seat, t): (usize, usize),
        present: Present,
    ) -> Result<(), Rejection> {
        let mut all = self.open.iter_mut().chain(self.sums.running_mut());
        let job = all.find(|job| job.id == word.job && job.stopped().is_none()).ok_or(Rejection::NotRunning)?;
        let (Stage::Running { version, .. }, before) = (job.stage, job.archived_rows()) else {
            return Err(Rejection::NotRunning);
        };
        job.restoring.note(word, seat, t).ok_or(Rejection::Repeated)?;
        let Some(more) = job.archived_rows().checked_sub(before).filter(|&more| more > 0) else { return Ok(()) };
        let charge_ms = Accounts::charge_ms(Reading::WEIGHT, more, 1);
        job.charge_ms += charge_ms;
        if job.analyst != Routine::analyst() {
            self.accounts.overdraw(job.analyst, charge_ms, present.time_ms);
        }
        // One that has opened anything must get on to its end.
        if before == 0 && job.openings == 0 && !job.is_test {
            (job.stage, job.deadline_ms) = (Stage::Queued(version), None);
            job.unable.clear();
        } else {
            job.deadline_ms = job.deadline_ms.map(|deadline_ms| deadline_ms + 2 * charge_ms);
            self.accounts.allowance.book(&mut job.restoring, present.time_ms);
        }
        self.fill_places(present);
        Ok(())
    }

    pub(crate) fn write_readings(&self, writer: &mut impl Write) -> io::Result<()> {
        self.accounts.allowance.serialize(writer)?;
        self.open.iter().chain(self.sums.running()).try_for_each(|job| crate::sparse::write(&job.restoring, writer))
    }

    pub(crate) fn read_readings(&mut self, reader: &mut impl Read) -> io::Result<()> {
        self.accounts.allowance = BorshDeserialize::deserialize_reader(reader)?;
        for job in self.open.iter_mut().chain(self.sums.running_mut()) {
            job.restoring = crate::sparse::read(reader)?;
        }
        Ok(())
    }
}
