//! The driver, installed by its Helm chart, under two real kubelets. `cargo xtask platforms` runs this.

mod kubernetes;
mod node_plugin;
mod sidecars;
#[path = "../support/mod.rs"]
mod support;

use std::process::Command;
use std::thread;

use kubernetes::Kubernetes;
use paddock_dev::Cluster;
use paddock_guest::{Guest, Image, succeed};
use serde_json::json;
use sidecars::Sidecars;
use support::proto::{Id, NewVolume, Source};
use support::{Controller, new_volume, until};

/// Appends 1, 2, 3 and so on to a file, and notes outside the volume which was the last to be synced.
const WRITER: &str = "n=1; while echo $n >>/data/log && sync /data/log; do echo $n >/next; mv /next /synced; \
                      n=$((n + 1)); sleep 0.2; done; touch /failed; sleep inf";

#[test]
fn kubernetes_keeps_a_pod_s_data_through_faults_and_fences_the_node_that_it_has_left() {
    let image = Image::build(&["containerd", "runc", "iptables", "python3-grpcio"], "");
    let (folder, cluster) = support::cluster(3);
    let kubernetes = &Kubernetes::start(
        &folder.path().join("kubernetes"),
        cluster.manifest().unwrap().first_gateway().address,
    );
    let mut nodes = ["a", "b"].map(|name| Guest::start(&image, &folder.path().join(name), name, 1536));
    let package = paddock_guest::package(&support::paddock(), folder.path());
    thread::scope(|scope| {
        for node in &mut nodes {
            scope.spawn(|| {
                node.await_boot();
                node.join(&cluster, &package);
                kubernetes.add_node(node);
            });
        }
    });
    let [a, b] = &nodes;
    let sidecars = &Sidecars { kubernetes, csi: install_chart(kubernetes, &cluster, b) };

    sidecars.provision(new_volume("data", 64), Some("ext4"));
    let writer = Pod::start(sidecars, a, "writer", &["data"], WRITER);
    writer.keeps_writing();
    cluster.power_off(&cluster.manifest().unwrap().zone("z1")).unwrap();
    writer.keeps_writing();
    a.run("systemctl kill --signal KILL paddock-gateway");
    writer.keeps_writing();
    cluster.start(&cluster.manifest().unwrap().zone("z1")).unwrap();
    kubernetes.run("kubectl delete pod --selector app.kubernetes.io/name=paddock-csi-node");
    writer.keeps_writing();

    sidecars.resize("data", 512);
    writer.until("[ $(($(stat -f -c \"%b * %S\" /data))) -gt 400000000 ]");
    writer.until(
        "wget -qO- 127.0.0.1:10255/metrics | grep \"^kubelet_volume_stats_capacity_bytes.* [45].*e+08\"",
    );

    // Kubernetes takes the node for dead, although its pod and its gateway go on.
    a.run("systemctl kill --signal STOP kubelet");
    kubernetes.run("kubectl taint node a node.kubernetes.io/out-of-service:NoExecute");
    let successor = Pod::start(sidecars, b, "successor", &["data"], "sleep inf");
    writer.until("test -e /failed");
    let synced = writer.run("cat /synced");
    successor.run(&format!(
        "seq {synced} >/expected; head -n {synced} /data/log | cmp - /expected; touch /data/new; sync"
    ));
    a.run("systemctl kill --signal CONT kubelet");
    kubernetes.run("kubectl taint node a node.kubernetes.io/out-of-service-");
    a.until("! ls /sys/class/nvme/*");

    raw_devices_and_larger_clones_work(sidecars, b);
}

fn raw_devices_and_larger_clones_work(sidecars: &Sidecars<'_>, node: &Guest) {
    let kinds = [("raw", None), ("xfs", Some("xfs"))];
    let sources = kinds.map(|(name, kind)| sidecars.provision(new_volume(name, 320), kind).id);
    let pod = Pod::start(sidecars, node, "sources", &["raw", "xfs"], "sleep inf");
    pod.run("echo one | dd of=/raw conv=fsync; echo two >/xfs/file; sync");
    let clone = |name: &str, id: &String| {
        let source = Some(Source { snapshot: None, volume: Some(Id { id: id.clone() }) });
        NewVolume { source, ..new_volume(name, 640) }
    };
    for ((name, kind), id) in kinds.into_iter().zip(&sources) {
        sidecars.provision(clone(&format!("{name}-clone"), id), kind);
    }
    let pod = Pod::start(sidecars, node, "clones", &["raw-clone", "xfs-clone"], "sleep inf");
    assert_eq!(
        pod.run("head -qc 4 /raw-clone /xfs-clone/file; blockdev --getsize64 /raw-clone"),
        "one\ntwo\n671088640"
    );
    pod.run("[ $(($(stat -f -c \"%b * %S\" /xfs-clone))) -gt 500000000 ]");

    // Data that is no file system is never formatted over.
    sidecars.provision(clone("mistaken", &sources[0]), Some("ext4"));
    Pod::create(sidecars, node, "mistaken", &["mistaken"], "sleep inf");
    until("the mount has failed", || {
        sidecars.follow_attachments();
        sidecars.kubernetes.run("kubectl events --for pod/mistaken").contains("wrong fs type")
    });
}

/// Returns the controller, which runs in a pod on `node`.
fn install_chart(kubernetes: &Kubernetes, cluster: &Cluster, node: &Guest) -> Controller {
    let nodes =
        Vec::from_iter(cluster.client().unwrap().nodes().unwrap().into_iter().map(|it| it.address)).join(",");
    succeed(
        kubernetes
            .command("kubectl create secret generic paddock-csi --from-file")
            .arg(support::project_admin(cluster).join("admin.pem")),
    );
    kubernetes.run(&format!(
        "helm install paddock-csi chart --set image=localhost/all:test,sidecars.repository=localhost,nodes={{{nodes}}} \
         --set sidecars.tags.provisioner=test,sidecars.tags.attacher=test,sidecars.tags.resizer=test \
         --set sidecars.tags.node-driver-registrar=test \
         --set controller.replicas=1,controller.hostNetwork=true,controller.nodeSelector.kubernetes\\.io/hostname={}",
        node.name()
    ));
    node.until("ln -sf /var/lib/kubelet/pods/*/volumes/*/csi/socket /run/csi && test -S /run/csi");
    let socket = cluster.dir().join("csi");
    let forward = format!("-L{}:/run/csi", socket.display());
    succeed(Command::new("ssh").arg("-F").arg(node.ssh_config()).args(["-O", "forward", &forward, "guest"]));
    Controller(socket)
}

struct Pod<'a> {
    node: &'a Guest,
    /// The id of its container's process, on the node.
    process: String,
}

impl<'a> Pod<'a> {
    /// Each claim appears at `/NAME`: as a device if its name starts with `raw`.
    fn create(sidecars: &Sidecars<'_>, node: &Guest, name: &str, claims: &[&str], script: &str) {
        let (raw, mounted): (Vec<&str>, Vec<&str>) =
            claims.iter().partition(|claim| claim.starts_with("raw"));
        let container = json!({
            "name": name, "image": "localhost/all:test", "command": ["sh", "-c", script],
            "volumeDevices": Vec::from_iter(raw.iter().map(|it| json!({"name": it, "devicePath": format!("/{it}")}))),
            "volumeMounts": Vec::from_iter(mounted.iter().map(|it| json!({"name": it, "mountPath": format!("/{it}")}))),
        });
        let spec = json!({
            "containers": [container], "hostNetwork": true, "terminationGracePeriodSeconds": 1,
            "nodeSelector": {"kubernetes.io/hostname": node.name()},
            "volumes": Vec::from_iter(claims.iter().map(|it| json!({"name": it, "persistentVolumeClaim": {"claimName": it}}))),
        });
        sidecars.kubernetes.create("Pod", name, &spec);
    }

    /// Returns once the pod runs.
    fn start(sidecars: &Sidecars<'_>, node: &'a Guest, name: &str, claims: &[&str], script: &str) -> Self {
        Self::create(sidecars, node, name, claims, script);
        let status = || sidecars.kubernetes.get(&format!("pod {name}"))["status"].take();
        until(&format!("the pod {name} runs"), || {
            sidecars.follow_attachments();
            status()["phase"] == "Running"
        });
        let id =
            status()["containerStatuses"][0]["containerID"].as_str().unwrap().replace("containerd://", "");
        Self { node, process: node.run(&format!("cat /run/containerd/*/k8s.io/{id}/init.pid")) }
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        self.node
            .run(&format!("nsenter --all --target {} /bin/env PATH=/bin sh -ec '{script}'", self.process))
    }

    #[track_caller]
    fn until(&self, script: &str) {
        self.run(&format!("until {script}; do sleep 1; done"));
    }

    #[track_caller]
    fn keeps_writing(&self) {
        self.until("test -e /synced");
        self.run("goal=$(($(cat /synced) + 10)); until [ $(cat /synced) -gt $goal ]; do test ! -e /failed; sleep 1; done");
    }
}
