//! Asks the user a node's questions: as a prompt at a terminal, and otherwise as an error that lists the options.

use std::io::{self, BufRead, IsTerminal, Write};

use anyhow::{Context, bail, ensure};
use serde_json::{Map, Value};
use slotledger_client::ClientError;
use slotledger_ledger::{Answer, Question};

/// Returns the answer that the user selects. Without a terminal, fails with each answer's fields as options. An answer
/// without fields cancels the command, so selecting it is an error.
pub fn ask_question(question: &Question) -> anyhow::Result<&Answer> {
    if !io::stdin().is_terminal() || !io::stderr().is_terminal() {
        bail!(format_options(question));
    }
    prompt_for_answer(question, io::stdin().lock(), io::stderr())
}

/// Passes `body` to `send`, and merges the user's answer into it, until the result is no question. The outer error is a
/// question without an answer, after which the node has recorded nothing.
pub fn answer_questions<T>(
    body: &mut Map<String, Value>,
    mut send: impl FnMut(&Map<String, Value>) -> Result<T, ClientError>,
) -> anyhow::Result<Result<T, ClientError>> {
    loop {
        match send(body) {
            Err(ClientError::Question(question)) => body.extend(ask_question(&question)?.fields.clone()),
            result => return Ok(result),
        }
    }
}

fn prompt_for_answer(question: &Question, input: impl BufRead, mut output: impl Write) -> anyhow::Result<&Answer> {
    writeln!(output, "{}", question.text)?;
    for (index, answer) in question.answers.iter().enumerate() {
        writeln!(output, "  {}. {}", index + 1, answer.label)?;
    }
    let mut lines = input.lines();
    loop {
        write!(output, "Type the number of your answer, from 1 to {}: ", question.answers.len())?;
        output.flush()?;
        let line = lines.next().with_context(|| format_options(question))??;
        let index = line.trim().parse::<usize>().ok().and_then(|number| number.checked_sub(1));
        if let Some(answer) = index.and_then(|index| question.answers.get(index)) {
            ensure!(!answer.fields.is_empty(), "cancelled by the answer {:?}", answer.label);
            return Ok(answer);
        }
    }
}

fn format_options(question: &Question) -> String {
    let lines = question.answers.iter().filter(|answer| !answer.fields.is_empty()).map(|answer| {
        let options = Vec::from_iter(answer.fields.iter().map(|(name, value)| format_option(name, value)));
        format!("\n  {}: {}", answer.label, options.join(" "))
    });
    format!("{}\nRepeat the command with the options of the true answer.{}", question.text, String::from_iter(lines))
}

/// Returns the command-line option that sets the field `name` to `value`. Null stands for an option without a value.
fn format_option(name: &str, value: &Value) -> String {
    let format_scalar = |value: &Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let format_element = |value: &Value| match value.as_array() {
        Some(pair) => Vec::from_iter(pair.iter().map(format_scalar)).join("="),
        None => format_scalar(value),
    };
    let text = match value {
        Value::Null => return format!("--{}", name.replace('_', "-")),
        Value::Array(values) => Vec::from_iter(values.iter().map(format_element)).join(","),
        value => format_scalar(value),
    };
    format!("--{} {}", name.replace('_', "-"), shell_words::quote(&text))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn create_question() -> Question {
        let answers = [
            Answer::new("Yes", json!({"counted_sequences": [4, 7], "is_counted": true})),
            Answer::new("No", json!({"counted_sequences": [], "lot": "A 1"})),
        ];
        Question::new("is_counted", "Did these goods move before count 812?", answers)
    }

    #[test]
    fn prompt_repeats_until_the_input_is_the_number_of_an_answer() {
        let (question, mut output) = (create_question(), Vec::new());
        let answer = prompt_for_answer(&question, &b"\n0\n3\nyes\n 2 \n"[..], &mut output).unwrap();
        assert_eq!(answer.label, "No");
        let output = String::from_utf8(output).unwrap();
        assert!(output.starts_with("Did these goods move before count 812?\n  1. Yes\n  2. No\n"), "{output}");
        assert_eq!(output.matches("from 1 to 2").count(), 5);
    }

    #[test]
    fn an_answer_without_fields_cancels_the_command_and_is_no_option() {
        let mut question = create_question();
        question.answers.push(Answer::new("Stop", json!({})));
        let error = prompt_for_answer(&question, &b"3\n1\n"[..], io::sink()).unwrap_err();
        assert_eq!(error.to_string(), "cancelled by the answer \"Stop\"");
        assert_eq!(format_options(&question), format_options(&create_question()));
    }

    #[test]
    fn end_of_input_selects_no_answer_and_lists_the_options() {
        let message = prompt_for_answer(&create_question(), io::empty(), io::sink()).unwrap_err().to_string();
        assert!(message.contains("\n  Yes: --counted-sequences 4,7 --is-counted true\n"), "{message}");
        assert!(message.ends_with("\n  No: --counted-sequences '' --lot 'A 1'"), "{message}");
    }
}
