# A dead gateway's disk was not called unclean

`a_snapshot_after_a_gateway_died_waits_for_every_replica_and_says_so` failed in two full runs and passed in a third. We first blamed the probes of links, and then the survey of used bytes. Both were wrong.

By hand it showed in four runs of four. The node that is to attach the disk in the background is the first home of its first slot. If that node is in the zone that hangs,
nobody attaches until its lease ends. Only that attachment set `unclean`, so for a whole lease the API called the disk clean, and `disk snapshot` said that the dead gateway "has to finish the writes in flight".
The wait itself is right, since the check needs that zone anyway.

The API now calls a disk unclean as soon as its attachment is due to be replaced. The test pauses each zone in turn, so it meets that node in every run.
Where the node runs, the test still waits for its attachment.
