# The image that you have built from the Containerfile.
image: ""
# Some of Paddock's nodes, such as 10.0.0.1:7400.
nodes: []
# The secret that has an admin's credential, as admin.pem.
secret: paddock-csi
kubeletDir: /var/lib/kubelet

# Each class's parameters. Leave the map empty to declare your own classes.
storageClasses:
  paddock:
    csi.storage.k8s.io/fstype: ext4

controller:
  # The second takes over when the first one's node dies, and can then fence that node.
  replicas: 2
  # Set this if Paddock's nodes cannot be reached from the pods' network.
  hostNetwork: false
  nodeSelector: {}
  tolerations: []

node:
  # Choose the nodes that have a gateway, if not all do.
  nodeSelector: {}
  tolerations:
    - operator: Exists

sidecars:
  # Where your cluster pulls the images of Kubernetes's SIG Storage from, without a final slash.
  repository: ""
  tags:
    provisioner: v5.3.0
    attacher: v4.9.0
    node-driver-registrar: v2.14.0
    resizer: v1.14.0
    snapshotter: v8.3.0
