//! Runs the slow tests in the folders `tests/platforms`, under real kernels and real platforms.

use std::error::Error;

use xshell::{Shell, cmd};

use crate::tools;

/// Each program that the other tests do not need, and the Debian package that has it.
const PROGRAMS: &[(&str, &str)] =
    &[("modprobe", "kmod"), ("mmdebstrap", "mmdebstrap"), ("openssl", "openssl"), ("ssh", "openssh-client")];

/// From conda-forge, since Debian has no kubelet.
const KUBERNETES: [&str; 5] =
    ["kubernetes-server=1.34", "kubernetes-node=1.34", "kubernetes-client=1.34", "etcd", "kubernetes-helm"];

/// What Cinder needs beside it, and the tests of Tempest's.
const OPENSTACK: [&str; 6] = [
    "keystone==30.0.0",
    "glance==33.0.0",
    "gunicorn",
    "pymysql",
    "tempest==47.0.0",
    "cinder-tempest-plugin==1.23.0",
];

#[derive(clap::Args)]
pub(crate) struct Platforms {
    /// Run only the tests with this in their names, such as `block_device::`
    #[arg(default_value = "", hide_default_value = true)]
    filter: String,
}

impl Platforms {
    pub(crate) fn run(&self, shell: &Shell) -> Result<(), Box<dyn Error>> {
        if !tools::is_root(shell)? {
            return Err("only root can build the guests of these tests".into());
        }
        tools::install_missing(shell)?;
        tools::install_openstack(shell, &OPENSTACK)?;
        for (folder, server) in
            [("target/rabbitmq", "rabbitmq-server=4.2"), ("target/mysql", "mysql-server=9.6")]
        {
            tools::install_from_conda_forge(shell, &shell.current_dir().join(folder), &[server])?;
        }
        tools::install_packages(shell, PROGRAMS)?;
        let home = std::env::home_dir().ok_or("there is no home folder")?;
        tools::install_from_conda_forge(shell, &home.join(".cache/paddock/kubernetes"), &KUBERNETES)?;
        let _path = shell.push_env("PATH", format!("{}:/usr/sbin", shell.var("PATH")?));
        let filter = &self.filter;
        Ok(cmd!(shell, "cargo test --locked --package paddock --package paddock-csi --no-fail-fast --test platforms -- --show-output --skip cleanup:: {filter}").run()?)
    }
}
