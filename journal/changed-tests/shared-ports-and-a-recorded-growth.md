# Tests that failed by chance before release 0.4.0

## A drive can be set aside without the write

`a_write_after_a_growth_that_was_given_up_is_exported_also_from_a_store_that_lies_apart` grows a disk, writes to it, and cuts the power as soon as two drives have the write.
It [expected](late-reports-and-a-third-drive.md) a drive to be set aside exactly if it has that write. In one run all three were set aside, and `n1` had no write to export.

A drive records each change of where writes go before it stores a write there, so it can have the growth alone. That is what we infer, since the run's files were gone.
The test now demands that at least two drives have the write, and that each of those is set aside. It no longer demands that each drive which is set aside has the write. Its faults and its timing are unchanged.

## Two S3 servers could share a socket

`the_guide_can_be_followed_to_the_other_site_and_back` once got status 500 from SeaweedFS for 14 s, just after that server had stored a probe. A second test had started its own server in those seconds, which never stored anything.
Each part of that server has a socket in `/tmp` that is named after its port, and the ports came from the process id modulo 2,000. So one test could replace or delete the socket of another's server.
We did not prove that cause, but a run of several such tests in one process, which share all ports, had failed during its set-up too. Each server now reserves its ports. No assertion has changed.
