//! The difference between two byte strings of one length, as a number that is added at one offset.
//!
//! The facts of consecutive entries mostly differ by such a step: in the number of an offline tag, a date or a reference.

/// The low bits of a step, which hold the number of equal bytes at the end.
const OFFSET_BITS: u32 = 7;
const MAX_DIFFERENCE: i64 = 1 << 12;
/// The most bytes that a step changes, with its carries.
const MAX_SPAN_BYTES: usize = 4;

/// Returns the step from `previous` to `next`, which is at least `1 << OFFSET_BITS`, if they differ by one.
pub fn find_step(previous: &[u8], next: &[u8]) -> Option<u64> {
    let list_equalities = || previous.iter().zip(next).map(|(left, right)| left == right);
    let span =
        list_equalities().position(|is_equal| !is_equal)?..list_equalities().rposition(|is_equal| !is_equal)? + 1;
    let offset = next.len() - span.end;
    if previous.len() != next.len() || span.len() > MAX_SPAN_BYTES || offset >> OFFSET_BITS != 0 {
        return None;
    }
    let parse_number = |bytes: &[u8]| bytes[span.clone()].iter().fold(0, |number, &byte| number << 8 | i64::from(byte));
    let difference = Some(parse_number(next) - parse_number(previous)).filter(|it| it.abs() < MAX_DIFFERENCE)?;
    Some((2 * difference.unsigned_abs() - u64::from(difference > 0)) << OFFSET_BITS | offset as u64)
}

/// Reverses [`find_step`]. Any other `step` gives some bytes of the same length.
pub fn apply_step(bytes: &mut [u8], step: u64) {
    let (code, offset) = (step >> OFFSET_BITS, step as usize % (1 << OFFSET_BITS));
    let mut carry = code.div_ceil(2) as i64 * if code % 2 == 1 { 1 } else { -1 };
    for byte in bytes.iter_mut().rev().skip(offset) {
        carry += i64::from(*byte);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_is_the_same_across_carries_and_restores_the_bytes() {
        let to_bytes = |number: u32| [&[0xf6][..], &number.to_be_bytes(), &[7]].concat();
        for difference in [4, -4, 300] {
            let steps = [1000, 0xfffe, 0x1_0001].map(|number: u32| {
                let (mut bytes, expected) = (to_bytes(number), to_bytes(number.wrapping_add_signed(difference)));
                let step = find_step(&bytes, &expected).unwrap();
                apply_step(&mut bytes, step);
                assert_eq!(bytes, expected);
                step
            });
            assert_eq!(steps, [steps[0]; 3]);
        }
    }
}
