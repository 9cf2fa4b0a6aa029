# The CSI driver

## The problem

Kubernetes could not use Paddock. A driver must survive its own restart under running pods, repeat every call safely, and keep a node that is taken for dead from writing.

## Decisions

- **No data path in a pod.** A gateway in the node plugin would spare the package on each node, but every upgrade or eviction of that pod would stall the node's volumes, and nothing would hold the port meanwhile.
- **The controller keeps no state.** A volume's id is `NAME:ID`, and an attachment is a token with the label `csi`. Detaching removes the token, which is the fence. A clone's label names its source, to tell a repeated call from a conflicting one.
- **The node plugin has no credential.** It gets the token from the controller. Unstaging is told no token, so staging leaves it in a file under the mount.
- **Publishing stages again.** A kubelet that was cut off may believe that a volume is still staged under a token that has gone.
- **A disk is formatted only if `blkid` finds nothing and its first block is zero.** `blkid` alone would format a raw volume's data after a mistaken `volumeMode`.
- **Read-only is a mount option, and no read-only token.** A file system whose journal needs replaying cannot be mounted from a read-only device.
- **The protocol's definition is our own subset,** with the standard's numbers. The one crate that we found with the definition is five years old.
- **A second node is a standby only in a class that asks for it,** since Kubernetes would otherwise let two pods share the volume, and one would lose it.

## Wrong guesses

- The node plugin first registered itself with the kubelet, to save a sidecar. Every call ended in `PROTOCOL_ERROR`. The kubelet is known to send the socket's path as the HTTP/2 authority there, and the `h2` crate refuses such a one. The chart now has the usual registrar.
- The test's stand-in for the registrar started before the plugin. The kubelet never retried that failed registration.

## Figures and checks

- On a busy machine, with an unoptimised build, creating and attaching 100 volumes of 50 GiB at once took 0.86 s. `cargo test -p paddock -p paddock-csi --test controller hundred -- --nocapture` prints it.
- One run with programs built from their sources: csi-sanity 5.4.0 passed 71 tests, failed none and skipped 21, in a guest. The provisioner 5.3.0, attacher 4.9.0, resizer 1.14.0, snapshotter 8.3.0 and registrar 2.14.0 created, attached, snapshotted, restored, cloned, grew and deleted claims.
