# A receipt named a printed card only by index

Found by a model acting as tester: the receipt of an issue to `SV-0412-00731`, registered after the genesis, proved `index#0`.

## Cause

An entry has only the card's register index, and a verifier has only the genesis register.

## Fix

Under rule version 3, `entries_hash` also covers a salted tree with the text of each such card in the block. A receipt adds the
path of its own card. The tree's root is stored with the salt, so databases and archives rebuild a header without the register.

| Rejected | Why |
|---|---|
| A proof from the state | A leaf of the trie has up to 64 records, so it discloses other cards |
| The officers' operation | It discloses the whole register |
| The text in the entry's own leaf | Every reader of an archive would need the register to check a hash |

The hashes of blocks of rule versions 1 and 2 are fixed, so their receipts still show the index.

## Cost

32 bytes on disk and in the archive for each block that names such a card, and no airtime. Once a card was registered after the
genesis, execution decodes each entry once more; the time was not measured.

## Test

`a_receipt_names_a_card_that_was_registered_after_the_genesis_and_no_other` in `crates/records/tests/receipts.rs`

A tester found that `examples/verify_commit.py` took the longer salt for the secret, and so rejected such blocks. It now splits the salt, which
`tests/verify_card_tree.py` checks.
