# The names of the nightly job's objects

`the_guide_s_nightly_job_reaches_s3_and_its_restore_another_cluster` compared the names of the large objects with `night-01.full.zst` and two others.
Each name now has [a random part](../bugs/repeated-night-destroys-backups.md), which the test cuts out before the same comparison. It is as strict: a second upload of a night would add a line.
