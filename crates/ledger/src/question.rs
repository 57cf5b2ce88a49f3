//! A fact that only a person knows, and without which a request cannot be recorded correctly.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// A question to the person who submits a request. Nothing is recorded until the request returns with an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, utoipa::ToSchema)]
#[error("{text}")]
pub struct Question {
    /// A stable identifier of the kind of question, such as `current_date`.
    pub code: String,
    /// The question in a clerk's words, with item names and units and without field names.
    pub text: String,
    /// The possible answers.
    pub answers: Vec<Answer>,
    /// The counts that `counted_goods` asks about, unless it also asks about something else. An answer that lists them in
    /// `counted_sequences` or `uncounted_sequences` stays true after a further count, which `is_counted` may not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub count_sequences: Vec<u64>,
}

/// One answer to a [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Answer {
    /// The answer in a clerk's words.
    pub label: String,
    /// The fields to merge into the request's body, which is then sent again under the same id.
    #[schema(value_type = Object)]
    pub fields: Map<String, Value>,
}

impl Question {
    /// Returns the question with `code`, `text` and `answers`.
    pub fn new(code: &str, text: impl Into<String>, answers: impl IntoIterator<Item = Answer>) -> Self {
        Self {
            code: code.into(),
            text: text.into(),
            answers: answers.into_iter().collect(),
            count_sequences: Vec::new(),
        }
    }
}

impl Answer {
    /// Returns the answer with `label` that sets `fields`.
    ///
    /// # Panics
    ///
    /// If `fields` is not a JSON object.
    pub fn new(label: impl Into<String>, fields: Value) -> Self {
        let Value::Object(fields) = fields else { panic!("fields must be a JSON object, but is {fields}") };
        Self { label: label.into(), fields }
    }
}
