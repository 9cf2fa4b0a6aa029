# The guards for unseen clients hit sound ones

An independent test of 6dca3b69 and 80518a10 found four regressions from 0.4.0. The tests are in `nbd/late_writes.rs` and `nbd/unseen_writers.rs`.

## An orderly close dropped writes

libnbd sends its last writes and `NBD_CMD_DISC`, shuts its half of the socket, and reads the answers. After any snapshot or reader's read, the last 4 to 9 of 256 writes failed, since the gateway took the FIN for a hang-up.

A FIN arrives after all the data, so the gateway now looks at the end of the unread input. If that is a goodbye, no write was given up. With TLS it has to decrypt the rest, and holds up to one socket buffer outside its budget.
We only reasoned through a probe at the FIN. A proxy would acknowledge that for a client which has gone.

Test: `a_write_that_arrives_with_its_connection_s_end_after_a_snapshot_lands_only_before_a_goodbye`.

## A reader's read failed fio

One read of any block made the gateway hang up on all jobs but the newest, since a newer connection counts as a reconnection.

A reader now holds only its own bytes against a connection that has not ended, and nothing against a process that the gateway sees, whose close would have arrived.
What remains is several jobs with a name over TCP, beside a reader of the bytes that they write. Those send what a client does that reconnects through a proxy, so the hang-up stays.

Tests: `a_reader_keeps_a_name_s_older_connection_only_from_what_it_has_read` and `a_reader_costs_a_process_with_two_connections_neither`.

## A dead connection locked its own client out

After an outage of 29 s, a client was refused for another 24 s. Linux sends no keepalive while a reply is unacknowledged, so the reset came only with the next retransmission.
Our first guess was a missing `TCP_USER_TIMEOUT`. It was set already, to two minutes, and a shorter one would cut off every guest in a brief outage.

Now a new connection with the same token and address ends the old one, if TCP has tried that twice in vain. A paused client's host still answers, so it keeps its connection.
The cost: a second client at that address gets in while the first one's packets are being lost, as it would once the connection had ended.

Tests: `a_client_gets_in_again_unaided_although_its_dead_connection_has_an_unacknowledged_reply` and `a_client_that_leaves_its_replies_unread_keeps_its_token_to_itself`.

## fio blocked its token and later migrations

fio never sends `NBD_CMD_DISC`. After a run over TCP, its token was refused on the Unix socket until `disk admit`, and its removal held up migrations until `gateway readmit`. A migration's source that was killed did the same.

The gateway gets the same bytes from a proxy that ends under an idle guest, so no rule serves both. We undid both guards for this one case, since fio is plain use: the peer of an NBD token has closed its socket between requests, with no reset.
The attachment records that as `Origin::HasClosed`, so it outlasts a restart. It is no goodbye: the token stays attached and awaited, and an idle guest's disk does not move for it.
The guards still hold if the gateway hangs up or restarts, if the connection is reset or times out, and on NVMe and vhost-user-blk.

So a source whose gateway restarts before it ends still needs `gateway readmit`. To forget it would let a replaced VM migrate onto the disk again, which is worse.

Tests: `a_token_works_from_anywhere_once_its_client_has_closed_its_socket` and `a_client_that_has_closed_its_socket_holds_up_no_migration_whenever_its_token_is_removed`.
