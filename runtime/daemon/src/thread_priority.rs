//! Puts every thread that serves no guest behind those that do. Going back needs `CAP_SYS_NICE` or `LimitNICE`.

#[expect(unsafe_code, reason = "rustix cannot set a scheduling policy")]
pub(crate) fn set(serves_guests: bool) {
    let (policy, niceness) = if serves_guests { (libc::SCHED_OTHER, 0) } else { (libc::SCHED_BATCH, 10) };
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads the parameters, which outlive it.
    unsafe { libc::sched_setscheduler(0, policy, &raw const parameters) };
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), niceness);
}
