# Attacks on mirrors through S3, and on imports over NBD

A tester who had written none of it drove two clusters of real processes, with SeaweedFS as their store, and compared every disk byte for byte.

A random run of moves found that [a new group with an ended group's name was split for good](bugs/mirror-misjudges-a-group-without-disks.md). A misbehaving NBD server showed that [an import believed the holes of another export](bugs/import-believes-another-export-s-holes.md).
