//! The quick tests of the Cinder driver, which need none of OpenStack's services.

use paddock_dev::Options;

use crate::pytest::cinder_tests;
use crate::rig::{Rig, options, succeed};

#[test]
fn the_driver_keeps_cinder_s_volumes_with_a_project_s_credential() {
    let rig = Rig::with(&Options { nodes: 5, gateways: 2, ..options() });
    succeed(&mut cinder_tests(&rig, "test_driver.py"));
}
