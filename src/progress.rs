//! Progress on standard error: a bar on a terminal, and otherwise a line every few seconds.

use std::io::{self, IsTerminal};
use std::thread;
use std::time::Duration;

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle, WeakProgressBar};

use crate::output::print_diagnostic;

const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Returns a bar from 0 to `length` that disappears when it is dropped.
pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {human_pos}/{human_len} {eta} left {msg}");
    let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
    if !io::stderr().is_terminal() {
        let weak_bar = bar.downgrade();
        thread::spawn(move || log_progress(&weak_bar, LOG_INTERVAL, print_diagnostic));
    }
    bar.with_prefix(label).with_finish(ProgressFinish::AndClear)
}

/// Calls `write_line` after each `interval` until the bar is finished or dropped.
fn log_progress(weak_bar: &WeakProgressBar, interval: Duration, mut write_line: impl FnMut(String)) {
    loop {
        thread::sleep(interval);
        let Some(bar) = weak_bar.upgrade().filter(|bar| !bar.is_finished()) else { return };
        let (position, length) = (bar.position(), bar.length().unwrap_or_default());
        let estimate = if position > 0 { format!(", about {} left", HumanDuration(bar.eta())) } else { String::new() };
        write_line(format!("{}: {position} of {length}{estimate} {}", bar.prefix(), bar.message()).trim_end().into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_gets_lines_until_the_bar_finishes() {
        let bar = ProgressBar::hidden().with_prefix("exporting");
        bar.set_length(10);
        let mut lines = Vec::new();
        log_progress(&bar.downgrade(), Duration::ZERO, |line| {
            lines.push(line);
            if lines.len() == 1 { bar.inc(4) } else { bar.finish() }
        });
        assert_eq!((lines.len(), lines[0].as_str()), (2, "exporting: 0 of 10"));
        assert!(lines[1].starts_with("exporting: 4 of 10, about "), "{lines:?}");
    }
}
