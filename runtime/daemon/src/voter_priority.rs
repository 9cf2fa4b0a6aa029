//! Lets a large cluster's voter or grantor have the processor first, for the threads that serve the other processes.
//!
//! Those need a good part of a core, and a busy host gives each thread only an equal share. If the voters fall behind,
//! every process loses its lease and dials them anew, which puts them further behind (lease rule).

use std::io;
use std::sync::Arc;

use paddock_membership::View;
use paddock_types::NodeId;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use tracing::debug;

use crate::shared::Shared;

/// With fewer, a voter needs little, and should not preempt the drives' threads.
const MIN_MEMBERS: usize = 50;
/// The package's `LimitNICE` allows this.
const NICENESS: i32 = -15;

/// Has the calling thread's priority follow whether the node is such a voter.
pub(crate) fn follow(runtime: &tokio::runtime::Handle, shared: &Shared) {
    let (views, me) = (Arc::clone(&shared.plane.views), NodeId::of(&shared.credential.identity().name));
    let thread = rustix::thread::gettid();
    let Ok(ordinary) = getpriority_process(Some(thread)) else { return };
    let serves_many = move |view: &View| view.is_listener(me) && view.members().len() >= MIN_MEMBERS;
    runtime.spawn(async move {
        for (is_voter, niceness) in [(true, NICENESS.min(ordinary)), (false, ordinary)].into_iter().cycle() {
            views.until(|view| serves_many(view) == is_voter).await;
            if let Err(error) = set_niceness(thread, niceness) {
                debug!(%error, "a voter's threads cannot have the processor first");
            }
        }
    });
}

/// The threads that it starts do not inherit a raised priority.
#[expect(unsafe_code, reason = "rustix cannot set a scheduling policy")]
fn set_niceness(thread: Pid, niceness: i32) -> io::Result<()> {
    let (id, parameters) = (thread.as_raw_pid(), libc::sched_param { sched_priority: 0 });
    // SAFETY: the calls only read the parameters, which outlive them.
    let outcome = unsafe {
        libc::sched_setscheduler(
            id,
            libc::sched_getscheduler(id) | libc::SCHED_RESET_ON_FORK,
            &raw const parameters,
        )
    };
    if outcome != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(setpriority_process(Some(thread), niceness)?)
}
