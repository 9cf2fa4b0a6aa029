# Queued replies were hashed again at every write

## How it showed

With 16 reads of 1 MiB in flight over TLS, a GiB cost the gateway nine times the processor time that it cost with one. The worker's other disks waited meanwhile.

## Cause

Replies that wait are covered by checksums, and a write first checked all that it offered the socket. It offered everything, but TLS takes 64 KiB, and a unix socket under Debian's usual cap about 400 KiB.

## Fix

A write offers about as much as the socket took last time, and twice that after it has taken all. A fixed 64 KiB would have cost a large socket many more system calls. The socket's buffer size says too little, since TCP's changes and TLS ignores it.

One run on a busy machine, with a build for tests. The figures are the gateway's processor seconds for each GiB.

| Socket | One read in flight | 16 |
| --- | --- | --- |
| TLS | 2.09 | 2.15 |
| unix, with Debian's cap | 1.24 | 1.74 |
| unix | 1.03 | 1.37 |

NVMe/TCP shares the code. The other covers were read: a write's payload is checked once, and requests that wait for admission are checked at each try, but are 256 KiB at most.

## Test

`a_deep_queue_is_checked_less_than_twice_and_sent_in_few_writes_whatever_the_socket_takes`
