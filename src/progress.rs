//! Progress bars on standard error. They are hidden unless it is a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Returns a bar from 0 to `length` that disappears when it is dropped.
pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {human_pos}/{human_len} {eta} left {msg}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    bar.with_prefix(label).with_finish(ProgressFinish::AndClear)
}
