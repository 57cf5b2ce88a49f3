//! Scheduler hints that keep frames on time while every core is busy. `journal/cluster-runner.md` has the measurements.

/// How soon a thread must run after it wakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadClass {
    /// Drives a physical radio. It preempts every ordinary thread, if `RLIMIT_RTPRIO` permits that.
    RealTime,
    /// Passes frames. It gets the shortest time slice, with which Linux 6.12 and later let it preempt other threads.
    LatencySensitive,
    /// Computes for milliseconds at a time. It preempts no other thread when it wakes.
    Batch,
}

/// Sets the class of the calling thread. Only [`ThreadClass::RealTime`] needs a privilege, or changes the thread's CPU share.
///
/// It does nothing if the kernel refuses, or if the operator has selected a policy, as with `chrt`.
#[cfg(target_os = "linux")]
pub fn set_thread_class(class: ThreadClass) {
    const MIN_TIME_SLICE_NS: u64 = 100_000;
    /// Below the kernel's interrupt threads, which deliver the radio's edges.
    const REAL_TIME_PRIORITY: u32 = 40;

    // SAFETY: `sched_attr` contains only integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    // SAFETY: the kernel writes at most the given size to `attributes`.
    let result = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of_val(&attributes), 0) };
    if result != 0 || attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return;
    }
    (attributes.sched_policy, attributes.sched_runtime, attributes.sched_priority) = match class {
        ThreadClass::RealTime => (libc::SCHED_FIFO as u32, 0, REAL_TIME_PRIORITY),
        ThreadClass::LatencySensitive => (libc::SCHED_OTHER as u32, MIN_TIME_SLICE_NS, 0),
        ThreadClass::Batch => (libc::SCHED_BATCH as u32, 0, 0),
    };
    // SAFETY: the kernel reads `attributes.size` bytes, which `sched_getattr` has set to at most the struct's size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

/// Does nothing, because only Linux has these hints.
#[cfg(not(target_os = "linux"))]
pub fn set_thread_class(_class: ThreadClass) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn get_policy_and_nice_value() -> (i32, i32) {
        // SAFETY: neither call takes a pointer.
        unsafe { (libc::sched_getscheduler(0), libc::getpriority(libc::PRIO_PROCESS, 0)) }
    }

    #[test]
    fn class_keeps_the_nice_value_and_a_selected_policy() {
        let thread = std::thread::spawn(|| {
            // SAFETY: the call takes no pointer.
            assert_eq!(unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) }, 0);
            let (initial_policy, _) = get_policy_and_nice_value();
            let expected_policy = if initial_policy == libc::SCHED_OTHER { libc::SCHED_BATCH } else { initial_policy };
            for class in [ThreadClass::Batch, ThreadClass::LatencySensitive] {
                set_thread_class(class);
                assert_eq!(get_policy_and_nice_value(), (expected_policy, 19));
            }
        });
        thread.join().unwrap();
    }
}
