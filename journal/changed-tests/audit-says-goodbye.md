# The audit's clients disconnect, and its migrations name their source

The audit's clients used to close their Unix sockets without `NBD_CMD_DISC`. A gateway now [holds the disk](../bugs/unseen-proxy-passes-for-its-guests.md) of an unlisted program that ends in that way.
So each scenario waited twice for the hold as it read its disks back, and two of the first 25 failed because their next client was refused. The clients now send that command, as the changelog tells scripts to.
A guest that has lost its connection still sends nothing.

Migrations now name their source, as the manual asks once a client has lost the disk. `stale_guests.py` goes on if a migration is refused, so without that it would have tested few migrations, and passed.

No fault, load, limit or check has changed.
