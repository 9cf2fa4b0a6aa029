//! Runs the Python tests of the Cinder driver against a test's cluster.

use std::path::Path;
use std::process::Command;

use crate::rig::{PADDOCK, Rig};

/// `cargo xtask` installs the environments that this uses.
pub(crate) fn cinder_tests(rig: &Rig, file: &str) -> Command {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let package = root.join("integrations/cinder");
    let mut pytest = Command::new(root.join("target/openstack/bin/pytest"));
    pytest.args(["-p", "no:cacheprovider", "--disable-warnings", "--tb=short", "--basetemp"]);
    pytest.arg(rig.dir().join("pytest")).arg(package.join("tests").join(file));
    pytest.env("PYTHONPATH", package).env("PADDOCK", PADDOCK).env("PADDOCK_DEV", rig.dir());
    pytest.env("RABBITMQ", root.join("target/rabbitmq")).env("MYSQL", root.join("target/mysql"));
    pytest
}
