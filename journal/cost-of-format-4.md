# What format 4's cures cost the data path

The window for the links, the signed watermarks and the split into crates all touch every request. So 5d420f22 and 16433508 ran this in turn, three times each, on an idle 32-core machine, built with thin link-time optimisation:

    paddock-bench compare --system paddock --runs 1 --duration 2s --disk-size 128M

| Median (range) | 5d420f22 | 16433508 |
| --- | --- | --- |
| a lone write, µs | 157 (153-204) | 169 (155-196) |
| a lone read, µs | 153 (153-157) | 148 (142-161) |
| 4 KiB writes on eight disks, thousands a second | 90 (90-96) | 95 (90-105) |
| 4 KiB reads | 265 (237-283) | 269 (267-275) |
| the skewed load | 99 (78-106) | 90 (87-91) |
| 4 KiB writes on one disk, 128 at a time | 51 (47-54) | **39 (35-49)** |
| 1 MiB writes on eight disks, a second | 1,377 (1,207-1,485) | 1,283 (1,217-1,405) |
| 1 MiB reads | 3,138 (3,122-3,677) | **3,051 (2,970-3,223)** |
| 1 MiB writes on one disk | 1,051 (967-1,199) | 1,115 (957-1,134) |
| 1 MiB reads | 1,814 (1,638-2,143) | 1,726 (1,681-1,738) |

The two medians in bold lie outside the earlier range. The reads are 3% lower, and the writes of one deep disk 24%.
We suspected the window, but by arithmetic it does not bind at that depth. The changes were not timed one by one, so the cause is not known.

**The loss of 24% did not come back.** In fifteen pairs of runs of 0.5 s, with both clusters running and taking turns on an idle machine, one deep disk's writes were 0.97 (0.79-1.14) of 5d420f22's.
The newer build had encrypted drives by then, and the store's single durable write. One cluster's runs alone ranged from 35,000 to 44,000 a second, and on a busy machine from 20,000 to 48,000, where fe872698 was not slower either.
So three runs probably showed noise. A loss that a later change has made up for is not ruled out.
