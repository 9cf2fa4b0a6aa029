# The CSI tests list their own program

`snapshots_and_clones_have_their_source_s_data_and_outlive_it` writes over NBD in a pod's place. Since only listed programs count as no proxy, its gateway hung up on it after the first snapshot.
The tests' clusters now have the test's program in `[nbd] direct_clients`. No step and no assertion has changed. A pod's own writes come over NVMe/TCP.
