#!/bin/sh
# QEMU as libvirt runs it, but with one thread for all of the guest's processors. libvirt has no setting for that.
for argument; do
    shift
    [ "$argument" = tcg ] && argument=tcg,thread=single
    set -- "$@" "$argument"
done
exec qemu-system-x86_64 "$@"
