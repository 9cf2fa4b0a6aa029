#!/bin/sh
# Makes a guest a node of Kubernetes, from the files in /root.
set -eu
mkdir -p /etc/cni/net.d
systemd-run --unit registrar sh -c 'until test -S /var/lib/kubelet/plugins/csi.paddock/socket; do sleep 1; done; exec python3 /root/registrar.py'
echo '{"cniVersion": "0.3.1", "name": "lo", "type": "loopback"}' >/etc/cni/net.d/lo.conf
cat >/etc/containerd/config.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/all:test"
disable_apparmor = true
END
systemctl restart containerd
ctr --namespace k8s.io images import /root/image.tar

cat >/root/kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
makeIPTablesUtilChains: false
readOnlyPort: 10255
syncFrequency: 10s
volumeStatsAggPeriod: 10s
END
systemd-run --unit kubelet /root/kubelet --kubeconfig /root/kubeconfig --config /root/kubelet.yaml --node-ip 10.0.2.15
