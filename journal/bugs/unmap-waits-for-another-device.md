# `disk unmap` waited for another project's device

## How it showed

An independent test of [the fix of `unmap`](map-and-unmap-mistake-their-device.md) unmapped a disk that was not mapped, with a project's credential, while the gateway was down. The command waited until the gateway was back.

## Cause

That fix reads each device whose token is not listed, to see whether the token has ended. Another project's token is not listed either.

## Fix

A device is read only while its controller is connected.

## What remains

The read still waits if the controller is connected and the device's first slot is stalled.

## Cost

An ended token's device stays until an `unmap` at which the gateway runs.

## Test

The repository has none. The case needs an emulated kernel.
