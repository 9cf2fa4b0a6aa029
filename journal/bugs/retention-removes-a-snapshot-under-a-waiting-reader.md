# A retention removed a snapshot under a reader that waited for its gateway

## How it showed

A tester ran the nightly `--keep` while the gateway of a reading QEMU was restarting, or paused. The snapshot went, and the next read gave `EIO`.

## Cause

A reader without a token counted only while a running gateway had it connected.

## Fix

From format 5, `--keep` and the runners also spare a snapshot whose reader was last reported as connected or awaited. Commands that an operator gives for one disk are unchanged.
A reader whose connection the network has ended is not spared. No hold runs for readers, so it would keep its snapshot for ever.

## Cost

A host that dies keeps the snapshots that it was reading until it returns, or an operator removes them. The first guess was that an eviction ends such readers, but that ends only those with a token or a private disk.

## Test

`neither_a_retention_nor_a_runner_removes_a_snapshot_whose_reader_waits_for_its_gateway`

## Attack

A tester's named reader over TCP ended while its gateway restarted, and `--keep` then spared its snapshot for good. The first guess was that it stayed awaited, but it stayed connected to the gateway's former process.
A named reader now counts only until its gateway starts again. A process counts until the gateway sees it end. Test: `a_named_reader_keeps_its_snapshot_only_until_its_gateway_starts_again`.
A second tester found that this also gave up a named QEMU whose process the gateway sees. Sparing every key for which `Key::process` answers was tried on real processes, and did not cure that; why is not known. So named readers are a known issue.
