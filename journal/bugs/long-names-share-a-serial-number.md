# Disks with long names had the same serial number

## How it showed

Over vhost-user-blk, `customer-17-database-a` and `customer-17-database-b` both had the serial number `customer-17-database`. A guest that finds its disks under `/dev/disk/by-id` could use the wrong one.
A trial of clients suspected it from the code, and it was staged on real processes.

## Cause

A serial number has 20 bytes, and a name up to 128. The name was cut.

## Fix

A longer name gives its first nine bytes, a `+`, which no name has, and 40 bits of its hash. A name that fits is the serial number, as before.

## Cost

A disk whose name has over 20 bytes gets a new serial number once. A guest that mounts it by the old one must be told.

## Test

*cluster* `disks_whose_long_names_begin_alike_have_different_serial_numbers`.

## Attack

On real processes, a trial's own vhost-user-blk client read the serial numbers of disks with names of 19 to 56 bytes, and of two snapshots of one of them. All differed, and each disk had the same at another gateway and after a restart. No Linux guest was used.
