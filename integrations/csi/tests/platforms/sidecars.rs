//! Plays Kubernetes's provisioner, attacher and resizer, which no package has.

use serde_json::json;

use crate::kubernetes::Kubernetes;
use crate::support::proto::access::Mode;
use crate::support::proto::{Growth, NewVolume, Volume};
use crate::support::{Controller, access, at_least};

pub(crate) struct Sidecars<'a> {
    pub(crate) kubernetes: &'a Kubernetes,
    pub(crate) csi: Controller,
}

impl Sidecars<'_> {
    /// Makes a volume, and a claim of the same name. It has a file system of this kind, or else is a raw device.
    pub(crate) fn provision(&self, wanted: NewVolume, kind: Option<&str>) -> Volume {
        let (name, volume) = (wanted.name.clone(), self.csi.create(wanted).unwrap());
        let (size, mode) =
            (json!({"storage": volume.bytes}), if kind.is_some() { "Filesystem" } else { "Block" });
        let mut claim =
            json!({"accessModes": ["ReadWriteOnce"], "storageClassName": "paddock", "volumeMode": mode});
        let mut spec = claim.clone();
        spec["capacity"] = size.clone();
        spec["csi"] = json!({"driver": "csi.paddock", "volumeHandle": volume.id, "fsType": kind});
        self.kubernetes.create("PersistentVolume", &name, &spec);
        (claim["resources"], claim["volumeName"]) = (json!({"requests": size}), json!(name));
        self.kubernetes.create("PersistentVolumeClaim", &name, &claim);
        volume
    }

    /// Attaches and detaches what Kubernetes has asked for so far.
    pub(crate) fn follow_attachments(&self) {
        for attachment in self.kubernetes.get("volumeattachments")["items"].as_array().unwrap() {
            let text = |path| attachment.pointer(path).unwrap().as_str().unwrap();
            let (name, node) =
                (format!("volumeattachment {}", text("/metadata/name")), text("/spec/nodeName"));
            let volume = || self.volume(text("/spec/source/persistentVolumeName"));
            if attachment["metadata"]["deletionTimestamp"].is_string() {
                self.csi.detach(&volume(), node);
                self.kubernetes.patch(&name, &json!({"metadata": {"finalizers": []}}));
            } else if attachment["status"]["attached"] != true {
                self.kubernetes.patch(&name, &json!({"metadata": {"finalizers": ["csi.paddock/test"]}}));
                let attached = self.csi.attach(&volume(), node, access(Mode::OneNode, None)).unwrap();
                let status = json!({"status": {"attached": true, "attachmentMetadata": attached.attachment}});
                self.kubernetes.patch(&format!("{name} --subresource status"), &status);
            }
        }
    }

    pub(crate) fn resize(&self, name: &str, mebibytes: i64) {
        let growth = Growth { volume: self.volume(name).id, size: at_least(mebibytes) };
        let size = json!({"storage": self.csi.call(async |it| it.controller_expand_volume(growth).await).unwrap().bytes});
        let status = json!({"allocatedResources": size, "allocatedResourceStatuses": {"storage": "NodeResizePending"}});
        self.kubernetes.patch(&format!("pvc {name}"), &json!({"spec": {"resources": {"requests": size}}}));
        self.kubernetes.patch(&format!("pvc {name} --subresource status"), &json!({"status": status}));
        self.kubernetes.patch(&format!("pv {name}"), &json!({"spec": {"capacity": size}}));
    }

    fn volume(&self, name: &str) -> Volume {
        let id = self.kubernetes.get(&format!("pv {name}"))["spec"]["csi"]["volumeHandle"]
            .as_str()
            .unwrap()
            .into();
        Volume { id, ..Volume::default() }
    }
}
