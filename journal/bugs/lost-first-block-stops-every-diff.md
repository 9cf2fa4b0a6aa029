# No diff could be exported of a disk whose first block was lost

An independent test of the backups destroyed all copies of a disk's first block. The next diff failed with `EIO`, although it did not need that block.

A copy reads one byte to learn whether its connection still has the disk, and took that error for a no. It now also tries the last byte, and either answer is a yes. If both those blocks are lost, the diff still fails, loudly.

Test: `a_diff_is_stored_although_the_disk_s_first_block_has_no_good_copy`.
