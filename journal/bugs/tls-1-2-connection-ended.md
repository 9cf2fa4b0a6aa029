# An NBD connection over TLS 1.2 ended after 16 million records

## How it showed

The gateway hung up on a client that had read for 800 s. `nbd-client` speaks only TLS 1.2 by default, and its device then gives I/O errors.

## Cause

TLS 1.2 cannot change its keys, so rustls ends a connection once AES-GCM has protected 2^24 records. The gateway offered no other cipher for 1.2.

## Fix

It offers ChaCha20-Poly1305 too, which has no such limit, and chooses it whenever the client has it. Removing AES-GCM would have locked out clients that may use nothing else.
That cipher costs more processor time, which was not measured. TLS 1.3 keeps AES-GCM.

## Test

`nbd_takes_tls_1_2_and_the_cluster_s_port_does_not` checks the choice of the cipher. No test sends 16 million records.
