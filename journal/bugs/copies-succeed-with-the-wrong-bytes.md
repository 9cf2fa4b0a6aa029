# Import and export reported success for the wrong bytes

## How it showed

`disk export vm@night - | gzip` exited 0. The pipe got the 33 bytes of the command's message, and a file named `-` appeared.
`disk import` copied VMDK, VHD, VHDX and VDI files as raw disks, and compressed files too, and exited 0. Only qcow2 was refused.

## Cause

Any path was taken for a raw image file. A raw image has no signature, so nothing can prove that a file is one.

## Fix

- The command line's definition refuses `-` for every argument that is a path, so a new command cannot forget it.
- `import` refuses the signatures of other image formats, compressed files, archives and Paddock's own diffs, and whatever is neither a file nor a block device.
  It fails if the file's length or time has changed by the end, as with a download that still runs.
- `export` refuses a name that ends like one of those formats.

Converting was rejected. `qemu-img` does that well, and a parser of guests' images follows their references to other files.

## Cost

A raw image that looks like another format needs `--raw`. That includes the backup of a disk whose guest has written such a signature. A format that is not in the list still passes.

## Test

`cli/tests/cluster/images.rs`, and `no_command_takes_a_dash_for_a_path`.
