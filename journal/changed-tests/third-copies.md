# Tests that were changed after they failed: third copies

| Test | Why it failed | What is now as strict |
| --- | --- | --- |
| `a_late_page_of_a_resync_cannot_bring_back_what_a_former_replica_had` | The replicas now compare a disk once its gateway is gone. The incoming replica so fetched the orphan write before the handover, and the first read rightly returned it. | The pages to the incoming replica are held up too. The assertions are the same, and the mutant `resync_page_skips_epoch_check` is still caught. |
