# A bucket with Object Lock took no backup

Outside testing of 0.4.0 found this. A server that demands a checksum for such a bucket refused every write.

**Cause.** No write had that header.

**Fix.** Each write has its SHA-256, which the signature needs anyway. Deletions had that header already. It was tried on SeaweedFS and on mocks, and not at Amazon.

**Test.** `a_bucket_with_a_lock_takes_backups`.
