//! Lets the nodes of one simulation share their models, and each model's results.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::Hash;
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashMap;
use slotledger_ledger::EncodedEntry;

use crate::{RowDecodeError, RowModel};

const MAX_SHARED_MODEL_COUNT: usize = 8;
/// A [`ResultCache`] is cleared when it has this many results.
const MAX_RESULT_COUNT: usize = 2048;

/// A model with the batches that trained it.
type SharedModel = (Vec<Vec<EncodedEntry>>, Arc<RowModel>);

thread_local! {
    /// The most recently trained models, newest first. `None` while sharing is off.
    static SHARED_MODELS: RefCell<Option<VecDeque<SharedModel>>> = const { RefCell::new(None) };
}

/// Sets whether [`RowModel::train`] on this thread returns the same model for equal batches, which then encodes and
/// decodes each batch once. Results do not change. It is off by default, because it only costs memory with one node per
/// process; turn it on in simulations, where it saves a third of the time. See `journal/simulator-speed.md`.
pub fn set_model_sharing(is_enabled: bool) {
    SHARED_MODELS.set(is_enabled.then(VecDeque::new));
}

/// Returns the shared model of `batches`, and calls `train_model` if there is none.
pub(crate) fn get_or_train_model(batches: &[&[EncodedEntry]], train_model: impl FnOnce() -> RowModel) -> Arc<RowModel> {
    SHARED_MODELS.with_borrow_mut(|models| {
        let Some(models) = models else { return Arc::new(train_model()) };
        if let Some((_, model)) = models.iter().find(|(known_batches, _)| known_batches == batches) {
            return model.clone();
        }
        let model = Arc::new(RowModel { results: Some(Arc::default()), ..train_model() });
        models.truncate(MAX_SHARED_MODEL_COUNT - 1);
        models.push_front((batches.iter().map(|batch| batch.to_vec()).collect(), model.clone()));
        model
    })
}

/// The recent results of one shared model.
#[derive(Debug, Default)]
pub(crate) struct SharedResults {
    pub encodings: ResultCache<EncodedEntry, Vec<u8>>,
    pub decodings: ResultCache<u8, Result<Vec<EncodedEntry>, RowDecodeError>>,
}

/// Memoizes a pure function of a slice.
#[derive(Debug)]
pub(crate) struct ResultCache<Element, Output>(Mutex<HashMap<Vec<Element>, Output>>);

impl<Element, Output> Default for ResultCache<Element, Output> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Element: Clone + Eq + Hash, Output: Clone> ResultCache<Element, Output> {
    pub fn get_or_compute(&self, input: &[Element], compute_output: impl FnOnce() -> Output) -> Output {
        let mut outputs = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(output) = outputs.get(input) {
            return output.clone();
        }
        if outputs.len() >= MAX_RESULT_COUNT {
            outputs.clear();
        }
        outputs.entry(input.to_vec()).or_insert_with(compute_output).clone()
    }
}
