//! Gauss-Jordan elimination over GF(256).

use reed_solomon_erasure::galois_8::{div, mul, mul_slice_xor};

/// A system of linear equations in reduced form. Each row is the unknowns' coefficients, followed by a symbol.
pub struct Elimination {
    unknown_count: usize,
    /// The independent rows, each with the column of its leading one.
    pivots: Vec<(usize, Vec<u8>)>,
}

/// The products of one row and every low and high nibble. Adding a multiple of the row then takes only XOR, which the
/// compiler vectorizes.
struct Multiples {
    row_bytes: usize,
    products: Vec<u8>,
}

impl Multiples {
    fn new(row: &[u8]) -> Self {
        let mut products = Vec::with_capacity(32 * row.len());
        for shift in [0, 4] {
            let start = products.len();
            products.resize(start + row.len(), 0);
            for bit in 0..4 {
                let (end, mut product) = (products.len(), vec![0; row.len()]);
                mul_slice_xor(1 << (shift + bit), row, &mut product);
                products.extend_from_within(start..end);
                for sum in products[end..].chunks_mut(row.len()) {
                    sum.iter_mut().zip(&product).for_each(|(sum, term)| *sum ^= term);
                }
            }
        }
        Self { row_bytes: row.len(), products }
    }

    fn add_multiple(&self, factor: u8, sum: &mut [u8]) {
        let get_product = |index: u8| &self.products[usize::from(index) * self.row_bytes..][..self.row_bytes];
        let terms = get_product(factor & 15).iter().zip(get_product(16 + (factor >> 4)));
        sum.iter_mut().zip(terms).for_each(|(sum, (low, high))| *sum ^= low ^ high);
    }
}

impl Elimination {
    /// Reduces all `rows` at once, and also returns whether they are consistent. With hundreds of unknowns, that is
    /// several times as fast as [`Self::add_row`].
    pub fn from_rows(mut rows: Vec<Vec<u8>>, unknown_count: usize) -> (Self, bool) {
        let mut columns = Vec::new();
        for column in 0..unknown_count {
            let rank = columns.len();
            let Some(index) = (rank..rows.len()).find(|&index| rows[index][column] != 0) else { continue };
            rows.swap(rank, index);
            let inverse = div(1, rows[rank][column]);
            let pivot = Vec::from_iter(rows[rank][column..].iter().map(|&value| mul(value, inverse)));
            let multiples = Multiples::new(&pivot);
            rows.iter_mut().for_each(|row| multiples.add_multiple(row[column], &mut row[column..]));
            rows[rank][column..].copy_from_slice(&pivot);
            columns.push(column);
        }
        let is_consistent = rows[columns.len()..].iter().flatten().all(|&value| value == 0);
        (Self { unknown_count, pivots: columns.into_iter().zip(rows).collect() }, is_consistent)
    }

    pub fn new(unknown_count: usize) -> Self {
        Self { unknown_count, pivots: Vec::new() }
    }

    /// Returns how many more independent rows would determine every unknown.
    pub fn count_missing_rows(&self) -> usize {
        self.unknown_count - self.pivots.len()
    }

    /// Returns whether the rows determine every unknown.
    pub fn is_complete(&self) -> bool {
        self.pivots.len() == self.unknown_count
    }

    /// Adds `row`, if it is independent of the earlier ones.
    pub fn add_row(&mut self, mut row: Vec<u8>) {
        if self.is_complete() {
            return;
        }
        for (column, pivot) in &self.pivots {
            if row[*column] != 0 {
                mul_slice_xor(row[*column], pivot, &mut row);
            }
        }
        let Some(column) = row[..self.unknown_count].iter().position(|&coefficient| coefficient != 0) else { return };
        if row[column] != 1 {
            let inverse = div(1, row[column]);
            row.iter_mut().for_each(|value| *value = mul(*value, inverse));
        }
        for (_, pivot) in self.pivots.iter_mut().filter(|(_, pivot)| pivot[column] != 0) {
            mul_slice_xor(pivot[column], &row, pivot);
        }
        self.pivots.push((column, row));
    }

    /// Returns the unknown in `column`, if the rows determine it.
    pub fn find_solution(&self, column: usize) -> Option<&[u8]> {
        let (_, row) = self.pivots.iter().find(|(pivot_column, _)| *pivot_column == column)?;
        let (coefficients, symbol) = row.split_at(self.unknown_count);
        let is_alone = || coefficients.iter().filter(|&&coefficient| coefficient != 0).count() == 1;
        (self.is_complete() || is_alone()).then_some(symbol)
    }
}

pub(super) fn derive_coefficients(index: u16, source_count: usize) -> Vec<u8> {
    let mut coefficients = vec![0; source_count];
    match coefficients.get_mut(usize::from(index)) {
        Some(coefficient) => *coefficient = 1,
        None => {
            blake3::Hasher::new().update(&index.to_le_bytes()).finalize_xof().fill(&mut coefficients);
            coefficients.iter_mut().for_each(|coefficient| *coefficient = (*coefficient).max(1));
        }
    }
    coefficients
}

/// Solves the first independent `rows`. Returns the concatenated sources, if the rank suffices.
pub(super) fn solve_equations(mut rows: impl Iterator<Item = Vec<u8>>, source_count: usize) -> Option<Vec<u8>> {
    let mut elimination = Elimination::new(source_count);
    while !elimination.is_complete() {
        elimination.add_row(rows.next()?);
    }
    Some((0..source_count).map(|column| elimination.find_solution(column)).collect::<Option<Vec<_>>>()?.concat())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
            #[test]
            fn both_eliminations_find_the_same_solutions(
                unknowns in vec(any::<u8>(), 6),
                coefficients in vec(vec(prop_oneof![Just(0), any::<u8>()], 6), 0..9),
            ) {
                let create_row = |row: &Vec<u8>| {
                    let sum = row.iter().zip(&unknowns).fold(0, |sum, (&coefficient, &unknown)| sum ^ mul(coefficient, unknown));
                    [&row[..], &[sum]].concat()
                };
                let (rows, mut expected) = (Vec::from_iter(coefficients.iter().map(create_row)), Elimination::new(6));
                rows.iter().for_each(|row| expected.add_row(row.clone()));
                let (elimination, is_consistent) = Elimination::from_rows(rows, 6);
    prop_assert!(is_consistent);
                for (column, &unknown) in unknowns.iter().enumerate() {
                    prop_assert_eq!(elimination.find_solution(column), expected.find_solution(column));
                    prop_assert!(elimination.find_solution(column).is_none_or(|solution| solution == [unknown]));
                }
            }
        }
}
