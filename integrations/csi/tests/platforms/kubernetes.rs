//! A real Kubernetes: its control plane runs on this machine, and its kubelets in emulated guests.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_guest::{Guest, succeed};
use serde_json::{Value, json};

use crate::support::{DRIVER, Service, until};

pub(crate) struct Kubernetes {
    folder: PathBuf,
    address: Ipv4Addr,
    services: Vec<Service>,
}

impl Kubernetes {
    /// `address` is a loopback address of the test's own.
    pub(crate) fn start(folder: &Path, address: Ipv4Addr) -> Self {
        fs::create_dir(folder).unwrap();
        succeed(
            Command::new("sh").args(["-c", include_str!("image.sh"), "image.sh", DRIVER]).current_dir(folder),
        );
        succeed(Command::new("openssl").args(["genrsa", "-out", "key"]).current_dir(folder));
        let token = succeed(Command::new("openssl").args(["rand", "-hex", "16"]));
        fs::write(folder.join("tokens"), format!("{token},admin,1,system:masters")).unwrap();
        let config = json!({
            "clusters": [{"name": "it", "cluster": {"server": format!("https://{address}:6443"), "insecure-skip-tls-verify": true}}],
            "users": [{"name": "it", "user": {"token": token}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        });
        fs::write(folder.join("kubeconfig"), config.to_string()).unwrap();

        let mut it = Self { folder: folder.into(), address, services: Vec::new() };
        let (etcd, peer) = (format!("http://{address}:2379"), format!("http://{address}:2380"));
        it.launch(&format!(
            "etcd --listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peer} \
             --initial-advertise-peer-urls={peer} --initial-cluster=default={peer}"
        ));
        it.launch(&format!(
            "kube-apiserver --etcd-servers={etcd} --bind-address={address} --advertise-address={address} --cert-dir=. \
             --endpoint-reconciler-type=none --service-cluster-ip-range=10.96.0.0/24 --allow-privileged --token-auth-file=tokens \
             --authorization-mode=RBAC --service-account-key-file=key --service-account-signing-key-file=key --service-account-issuer=test"
        ));
        until("the API server is ready", || {
            it.command("kubectl get --raw /readyz").output().unwrap().status.success()
        });
        for name in ["kube-controller-manager --flex-volume-plugin-dir=flex", "kube-scheduler"] {
            it.launch(&format!("{name} --kubeconfig=kubeconfig --leader-elect=false --secure-port=0"));
        }
        it
    }

    fn launch(&mut self, line: &str) {
        let (name, arguments) = line.split_once(' ').unwrap();
        let log = File::create(self.folder.join(format!("{name}.log"))).unwrap();
        self.services.push(Service::start(program(name), |it| {
            it.args(arguments.split(' ')).current_dir(&self.folder).stderr(log)
        }));
    }

    pub(crate) fn add_node(&self, guest: &Guest) {
        guest.route([self.address]);
        for file in [program("kubelet"), self.folder.join("kubeconfig"), self.folder.join("image.tar")] {
            guest.write(&format!("/root/{}", file.file_name().unwrap().display()), fs::read(&file).unwrap());
        }
        guest.write("/root/registrar.py", include_str!("registrar.py"));
        guest.run(include_str!("node.sh"));
    }

    /// A `kubectl` or `helm` command. `line` is split at spaces.
    pub(crate) fn command(&self, line: &str) -> Command {
        let (name, arguments) = line.split_once(' ').unwrap();
        let mut command = Command::new(program(name));
        command
            .args(arguments.split(' '))
            .env("KUBECONFIG", self.folder.join("kubeconfig"))
            .env("HOME", &self.folder);
        command
    }

    #[track_caller]
    pub(crate) fn run(&self, line: &str) -> String {
        succeed(&mut self.command(line))
    }

    pub(crate) fn get(&self, what: &str) -> Value {
        serde_json::from_str(&self.run(&format!("kubectl get {what} --output json"))).unwrap()
    }

    pub(crate) fn create(&self, kind: &str, name: &str, spec: &Value) {
        let file = self.folder.join("object.json");
        fs::write(
            &file,
            json!({"apiVersion": "v1", "kind": kind, "metadata": {"name": name}, "spec": spec}).to_string(),
        )
        .unwrap();
        succeed(self.command("kubectl create --filename").arg(file));
    }

    pub(crate) fn patch(&self, what: &str, change: &Value) {
        succeed(self.command(&format!("kubectl patch {what} --type merge --patch")).arg(change.to_string()));
    }
}

/// `cargo xtask platforms` installs these.
fn program(name: &str) -> PathBuf {
    std::env::home_dir().unwrap().join(".cache/paddock/kubernetes/bin").join(name)
}
