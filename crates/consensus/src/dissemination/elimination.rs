//! Gauss-Jordan elimination over GF(256), one row at a time.

use reed_solomon_erasure::galois_8::{div, mul, mul_slice_xor};

/// A system of linear equations in reduced form. Each row is the unknowns' coefficients, followed by a symbol.
pub struct Elimination {
    unknown_count: usize,
    /// The independent rows, each with the column of its leading one.
    pivots: Vec<(usize, Vec<u8>)>,
}

impl Elimination {
    pub fn new(unknown_count: usize) -> Self {
        Self { unknown_count, pivots: Vec::new() }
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
