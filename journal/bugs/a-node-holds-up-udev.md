# A node held up udev

The package's udev rule had never run, since containers have no udev. The first test under a real kernel found two faults with one cause.

- A node locked each device with `flock`, as it does a file. udev takes such a lock to mean that the device is being partitioned, and puts off its events for three minutes.
  So `udevadm settle` hung for the whole host.
- udev holds a shared lock while it looks at a device. A node that opened the device just then called it "in use by another process", and `drive add` failed.

A device is opened with `O_EXCL` anyway, so only files are locked now. `inspect` opens devices with `O_EXCL` too, in order to notice a running node.
The test is `a_packaged_node_keeps_its_drives_through_udev_a_pull_and_a_new_path_and_gets_no_others`.
