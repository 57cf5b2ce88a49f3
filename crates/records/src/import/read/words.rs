//! Comparison of names and keywords without regard to letter case, spaces or punctuation.

use std::borrow::Cow;

use heck::ToSnakeCase;
use slotledger_ledger::EntryKind;

pub(crate) const IMPORTABLE_KINDS: &[EntryKind] = {
    use EntryKind::*;
    &[Receive, Issue, Transfer, Confirm, WriteOff, Basket, Count, Reverse, ReplaceCard, LateIssue, Return]
};

pub(crate) fn has_waybill(kind: EntryKind) -> bool {
    matches!(kind, EntryKind::Transfer | EntryKind::Confirm | EntryKind::Return)
}

/// Returns the letters and digits of `text` in lower case.
pub(crate) fn normalize_key(text: &str) -> String {
    if text.is_ascii() {
        let mut key = text.to_ascii_lowercase();
        key.retain(|character| character.is_ascii_alphanumeric());
        return key;
    }
    text.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// As [`normalize_key`], unless `text` has a symbol, which may negate or doubt its words as in `✗ done` and `issue?`.
pub(crate) fn normalize_keyword(text: &str) -> Option<String> {
    let text = convert_fullwidth(text);
    let is_plain =
        |character: char| character.is_alphanumeric() || character.is_whitespace() || "-_.".contains(character);
    (text.starts_with(char::is_alphanumeric) && text.chars().all(is_plain)).then(|| normalize_key(&text))
}

/// Replaces the fullwidth forms that an East Asian input method types, such as `１２` and `（ｋｇ）`, by ASCII.
pub(crate) fn convert_fullwidth(text: &str) -> Cow<'_, str> {
    const FULLWIDTH_OFFSET: u32 = '！' as u32 - '!' as u32;
    let convert_character = |character| match character {
        '！'..='～' => char::from((character as u32 - FULLWIDTH_OFFSET) as u8),
        _ => character,
    };
    if text.is_ascii() { text.into() } else { text.chars().map(convert_character).collect() }
}

/// Returns the words of `text` in lower case. A change of case, as in `lotNumber`, separates words too.
pub(crate) fn split_words(text: &str) -> Vec<String> {
    text.to_snake_case().split_terminator('_').map(str::to_owned).collect()
}

/// Returns whether the space-separated `keywords` include `word`, in any letter case.
pub(crate) fn is_among(word: &str, keywords: &str) -> bool {
    keywords.as_bytes().split(|&byte| byte == b' ').any(|keyword| keyword.eq_ignore_ascii_case(word.as_bytes()))
}

/// Parses the name of a kind that a file may contain, such as `issue` or `Write-off`.
pub fn parse_kind(text: &str) -> Result<EntryKind, String> {
    parse_keyword(text, IMPORTABLE_KINDS)
}

pub(crate) fn parse_keyword<T: Copy + ToString>(text: &str, keywords: &[T]) -> Result<T, String> {
    let key = normalize_keyword(text).unwrap_or_default();
    keywords
        .iter()
        .copied()
        .find(|keyword| normalize_key(&keyword.to_string()) == key)
        .ok_or_else(|| format!("expected one of {}", keywords.iter().map(T::to_string).collect::<Vec<_>>().join(", ")))
}

pub(crate) fn hash_bytes(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..16].to_owned()
}
