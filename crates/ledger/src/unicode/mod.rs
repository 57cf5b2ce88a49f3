//! The character properties of Unicode 17.0, on which the validity of blocks depends.
//!
//! Those of the standard library change with the compiler, so that two builds would disagree on a new letter. Rust 1.95,
//! which built the earlier releases, has the same as `tables.json`. [`char::is_control`] is stable by Unicode's policy.

use std::{collections::BTreeMap, sync::LazyLock};

use serde::{Deserialize, Serialize};

/// Ascending ranges, each as its first and last character.
type Ranges = Vec<(u32, u32)>;

#[derive(Deserialize, PartialEq, Serialize)]
struct Tables {
    alphanumeric: Ranges,
    whitespace: Ranges,
    /// The characters that are cased and not case-ignorable.
    cased: Ranges,
    case_ignorable: Ranges,
    uppercase: BTreeMap<char, String>,
    lowercase: BTreeMap<char, String>,
}

static TABLES: LazyLock<Tables> =
    LazyLock::new(|| serde_json::from_str(include_str!("tables.json")).expect("tables.json is well-formed"));

fn contains_character(ranges: &Ranges, character: char) -> bool {
    let code = u32::from(character);
    ranges.get(ranges.partition_point(|&(_, last)| last < code)).is_some_and(|&(first, _)| first <= code)
}

fn append_mapping(mappings: &BTreeMap<char, String>, character: char, output: &mut String) {
    match mappings.get(&character) {
        Some(text) => output.push_str(text),
        None => output.push(character),
    }
}

/// As [`char::is_alphanumeric`].
pub(crate) fn is_alphanumeric(character: char) -> bool {
    character.is_ascii_alphanumeric() || !character.is_ascii() && contains_character(&TABLES.alphanumeric, character)
}

/// As [`char::is_whitespace`].
pub(crate) fn is_whitespace(character: char) -> bool {
    if character.is_ascii() { character.is_whitespace() } else { contains_character(&TABLES.whitespace, character) }
}

/// As [`str::to_uppercase`].
pub(crate) fn to_uppercase(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_uppercase();
    }
    let mut output = String::new();
    text.chars().for_each(|character| append_mapping(&TABLES.uppercase, character, &mut output));
    output
}

/// As [`str::to_lowercase`], which gives a sigma at the end of a word its final form.
pub(crate) fn to_lowercase(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut output = String::new();
    for (index, character) in text.char_indices() {
        let (before, after) = (&text[..index], &text[index + character.len_utf8()..]);
        if character == 'Σ' && starts_with_cased(before.chars().rev()) && !starts_with_cased(after.chars()) {
            output.push('ς');
        } else {
            append_mapping(&TABLES.lowercase, character, &mut output);
        }
    }
    output
}

/// As [`char::to_lowercase`].
pub(crate) fn iter_lowercase(character: char) -> impl Iterator<Item = char> {
    let mapping = if character.is_ascii() { None } else { TABLES.lowercase.get(&character) };
    mapping.into_iter().flat_map(|text| text.chars()).chain(mapping.is_none().then(|| character.to_ascii_lowercase()))
}

fn starts_with_cased(mut characters: impl Iterator<Item = char>) -> bool {
    let first = characters.find(|&character| !contains_character(&TABLES.case_ignorable, character));
    first.is_some_and(|character| contains_character(&TABLES.cased, character))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Card;

    /// Only a compiler with Unicode 17.0 can check every character. The hash holds for any.
    #[test]
    fn tables_are_those_of_unicode_17() {
        assert_eq!(blake3::hash(&serde_json::to_vec(&*TABLES).unwrap()).to_hex()[..16], *"2b08e90de61f9086");
        for character in ('\0'..=char::MAX).filter(|_| char::UNICODE_VERSION == (17, 0, 0)) {
            assert_eq!(is_alphanumeric(character), character.is_alphanumeric(), "{character:?}");
            assert_eq!(is_whitespace(character), character.is_whitespace(), "{character:?}");
            assert!(iter_lowercase(character).eq(character.to_lowercase()), "{character:?}");
            let text = format!("{character}Σ AΣ{character} A{character}Σ");
            assert_eq!((to_uppercase(&text), to_lowercase(&text)), (text.to_uppercase(), text.to_lowercase()));
        }
    }

    #[test]
    fn card_has_the_letters_of_unicode_17_and_no_later_ones() {
        assert_eq!(Card::parse_stored("a\u{a7cf}").unwrap().to_string(), "A\u{a7ce}");
        assert!(Card::parse_stored("a\u{3d000}").is_err());
    }
}
