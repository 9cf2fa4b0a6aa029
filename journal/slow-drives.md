# Slow drives and open disks in the benchmarks

The main job was tuned on drives in memory, with a few hundred disks open. [It fails](time-with-open-disks.md) on drives that take time, and with a VM on every disk.
`paddock-bench` could show neither.

## Drives that take time

The machines at hand have FUSE and loop devices, but no device-mapper, `null_blk`, ublk or NBD. So `--drive-latency` covers each store's file with a FUSE mount of itself.
