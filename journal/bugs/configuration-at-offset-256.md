# A hypervisor that counts from offset 256 saw an empty disk

## How it showed

Cloud Hypervisor before version 51 asks for a vhost-user device's configuration at offset 256, where QEMU asks at 0. The gateway answered with zeroes, so the disk's size was 0.

## Cause

The gateway fills whatever lies beyond the fields that it knows with zeroes, for the sake of newer hypervisors.

## Fix

An offset of 256 or more counts from there. virtio-blk's configuration is far shorter than 256 bytes, so no field is hidden.

## Test

*cluster* `a_hypervisor_that_counts_the_configuration_from_offset_256_sees_the_disk_s_size` failed before. It sends the message by itself: Cloud Hypervisor has never been run against Paddock.
