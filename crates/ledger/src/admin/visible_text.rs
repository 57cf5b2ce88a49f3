//! Makes text that officers read show all of its characters.

/// Returns `text` with U+FFFD for each character that is invisible, reorders a line, or pads it.
pub fn replace_hidden_characters(text: &str) -> String {
    let mut previous = '.';
    let replace_character = |character: char| {
        let is_hidden = match character {
            ' ' => previous == ' ',
            // Persian and Indic scripts spell words with these joiners.
            '\u{200c}' | '\u{200d}' => !matches!(previous, '\u{600}'..='\u{dff}') || is_invisible(previous),
            _ => character.is_control() || character.is_whitespace() || is_invisible(character),
        };
        previous = character;
        if is_hidden { char::REPLACEMENT_CHARACTER } else { character }
    };
    text.chars().map(replace_character).collect()
}

/// Matches Unicode's `Default_Ignorable_Code_Point`, which includes the bidirectional controls, and also the blank Braille
/// pattern and the annotation marks.
fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0xad | 0x34f
            | 0x61c
            | 0x115f..=0x1160
            | 0x17b4..=0x17b5
            | 0x180b..=0x180f
            | 0x200b..=0x200f
            | 0x202a..=0x202e
            | 0x2060..=0x206f
            | 0x2800
            | 0x3164
            | 0xfe00..=0xfe0f
            | 0xfeff
            | 0xffa0
            | 0xfff0..=0xfffb
            | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a
            | 0xe0000..=0xe0fff
    )
}

#[cfg(test)]
mod tests {
    use crate::{Catalog, Item, Labels, Operation, Proposal};

    fn describe_item(unit: &str) -> String {
        let item = Item { unit: unit.into(), ..Catalog::create_sample().items.remove(0) };
        Proposal { nonce: 0, effective_height: 0, operation: Operation::SetItem(item) }.describe(&Labels::default())
    }

    #[test]
    fn description_shows_each_character_that_could_hide_a_part_of_it() {
        for hidden_text in ["\u{202e}", "\u{2067}", "\u{200b}", "\u{200d}", "\u{2028}", "\u{3164}", "\u{e0041}", "  "] {
            let description = describe_item(&format!("a{hidden_text}b"));
            assert!(description.contains("\u{fffd}b") && !description.contains(hidden_text), "{description:?}");
        }
        for unit in ["Säcke", "كيس كبير", "कर्\u{200d}य"] {
            assert!(!describe_item(unit).contains('\u{fffd}'), "{unit}");
        }
    }
}
