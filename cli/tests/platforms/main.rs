//! The slow tests, under real kernels and real platforms. `cargo xtask platforms` installs what they need, and runs them.

mod block_device;
mod cinder;
#[path = "../cluster/cleanup.rs"]
mod cleanup;
mod hosts;
mod node;
mod proxmox;
#[path = "../cluster/pytest.rs"]
mod pytest;
#[path = "../cluster/rig.rs"]
#[expect(dead_code, reason = "the tests in `cluster` use the rest")]
mod rig;
#[path = "../cluster/scratch.rs"]
mod scratch;
