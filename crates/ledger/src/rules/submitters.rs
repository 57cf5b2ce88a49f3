//! The names of a depot's submitters.

use super::Executor;
use crate::{Rejection, fields::Submitter, state::SubmitterName};

impl Executor<'_> {
    /// Checks an index, or gives a new name the depot's next index while it has fewer than 256 names.
    pub fn record_submitter(&mut self, submitter: Submitter) -> Result<String, Rejection> {
        match submitter {
            Submitter::Index(index) => self
                .transaction
                .get((self.depot, index))
                .map(|SubmitterName(name)| name)
                .ok_or(Rejection::UnknownSubmitter(index)),
            Submitter::Name(name) => {
                let names =
                    Vec::from_iter(self.transaction.scan::<SubmitterName>((self.depot, 0)..=(self.depot, u8::MAX)));
                if let Ok(index) = u8::try_from(names.len())
                    && names.iter().all(|(_, other)| other.0 != name)
                {
                    self.transaction.put((self.depot, index), &SubmitterName(name.to_owned()));
                }
                Ok(name.to_owned())
            }
        }
    }
}
