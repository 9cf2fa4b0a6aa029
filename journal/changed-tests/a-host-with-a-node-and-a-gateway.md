# A benchmark's host with a node and a gateway

`the_steps_for_separate_hosts_make_a_cluster_whose_load_and_epochs_are_summed_up` failed in the first full run after 8cbd594c, for two reasons. That commit renamed a gateway's folder, so the test now waits for the socket under the new name. And the summary took every log of a load host for a gateway's, and now goes by the log's name. No assertion has changed.
