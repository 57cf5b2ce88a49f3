//! Threads whose failure stops the node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, Scope, ScopedJoinHandle};

use crate::error::{FailureSender, NodeError};

/// Runs `task` on a thread called `name`. An error, a panic or a failure to start the thread stops the node.
pub(crate) fn spawn_thread<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &'static str,
    failures: &'scope FailureSender,
    task: impl FnOnce() -> Result<(), NodeError> + Send + 'scope,
) -> Option<ScopedJoinHandle<'scope, ()>> {
    let guarded_task = move || {
        if let Err(error) = catch_unwind(AssertUnwindSafe(task)).unwrap_or(Err(NodeError::Panic(name))) {
            failures.report_failure(error);
        }
    };
    let result = thread::Builder::new().name(name.into()).spawn_scoped(scope, guarded_task);
    result.map_err(|error| failures.report_failure(NodeError::System(error))).ok()
}
