# One durable write for a commit

## The problem

A write was answered only once its commit was [sealed](bugs/bad-page-drops-answered-commits.md), so it waited for two durable writes of its drive in a row.
On a disk that flushes, a lone write made 7 flushes in the cluster, where Vitastor makes 5, and took 1.12 times as long as there.

The seal did two jobs. It held the second copy of the commit's records, and it told a start that a bad page of data was rot and not tearing. Redundancy in the same write can do both.

## The design

- **A frame has a page of parity,** inside the ring. Each page says where its frame begins, so a start can rebuild any one of them.
- **A large commit's frame holds a page of parity for its data,** in place of a sector. A start rebuilds one bad page of an unsealed commit. An idle log still seals such a commit at once, but nobody waits for that.
- **A frame carries up to four pages of data itself.** Such a commit is one request. Its data stays in memory, where reads find it, and goes to its own pages by ordinary writes, 32 pages at a time.
  A checkpoint waits for those writes before its sync, and a start repeats the ones that are missing. A store with data in its ring begins a checkpoint every second.
- **The last small commit gets no seal.** It takes two bad pages to hide it, as it did for a frame and its seal. If two or more commits are unsealed when the log falls idle, it seals them. So a start still reports the loss of any commit but the last.

Only encrypted stores have this, since they exist only from format 4 on. A plain store keeps its format and its wait.

## What is weaker

Two bad pages of data in a large commit drop it, if the store also crashes between the answer and the seal. That lasts for one write. The node's note or its verification then finds the loss, as it does for a frame and its seal.

Two pages of a sealed frame that cannot be read now refuse the start, since that frame may have the only copy of some data.

A lone block takes four pages instead of three. With the checkpoints, that is 16.6 KiB for each drive.

## Options

| Option | Why not |
| --- | --- |
| One page of parity over data and frame | Only the frame says where the data lies, so a rotten frame could not be rebuilt. `an_answered_commit_outlasts_a_loss_of_power_and_any_page_of_its_frame` plays that. |
| A drive that drops a commit comes back unverified | Every kill in the middle of a commit would then wait for an absent replica. `a_kill_in_the_middle_of_a_commit_drops_it_and_reports_no_loss` holds the store to that. |
| A second copy of the frame instead of parity | It is the same for a frame of one page, and takes four pages instead of three for one that carries a block. |
| Parity for plain stores too | Release 0.3.0 would skip the extra page and open the store. But after a crash and a downgrade it could not rebuild anything, and one bad page would cost an answered write. |
| Carried data is written only by checkpoints | It needs less code. But a checkpoint would put up to 1,600 scattered writes ahead of the guests. |
| Parity alone, without carrying | It was built and timed, and `carried_pages: 0` selects it. It saves the wait and no flush. |

## What each part gained

These are medians of three alternating runs of a second, on eight cores of a very busy machine, with the trial profile. Six nodes had files on one virtual disk that flushes:

    paddock-bench compare --nodes 6 --dir DIR --drive-size 384M --disk-size 16M --against ...

| First series | A lone write's median, µs | Its flushes | Its KiB written | Thousands a second, 70% reads |
| --- | --- | --- | --- | --- |
| waiting for the seal | 969 (902-1,029) | 7.1 | 48 | 16.5 (12.0-17.8) |
| parity alone | 808 (695-855) | 7.2 | 72 | 18.8 (17.8-20.5) |
| the same, with one sync for data and frame | 754 (654-1,293) | 5.7 | 77 | 20.2 (11.7-20.5) |
| carrying, and [long free runs](scattered-blocks-and-free-runs.md) | 658 (648-789) | 3.2 | 59 | 19.6 (16.2-21.4) |

| Second series, beside a full test run | A lone write's median, µs | Its flushes | Thousands a second, 70% reads | 1 MiB writes a second |
| --- | --- | --- | --- | --- |
| waiting for the seal | 705 (699-1,037) | 6.5 | 10.5 (8.3-15.6) | 205 (179-237) |
| carrying | 589 (573-694) | 3.3 | 14.9 (10.0-18.1) | 228 (225-239) |
| and a ring of 4 MiB instead of 1.5 | 615 (568-989) | 3.3 | 15.6 (14.5-15.7) | 214 (173-224) |
| and long free runs | 573 (482-669) | 3.2 | 16.7 (13.9-24.5) | 254 (237-333) |
| Vitastor | 668 (578-709) | 5.7 | 23.3 (15.5-23.5) | 247 (245-271) |

| 48 loop devices in memory | A lone write's median, µs | Its device writes | µs of CPU for a write at peak | Its device writes; KiB |
| --- | --- | --- | --- | --- |
| waiting for the seal | 677 (661-701) | 9.1 | 386 (379-438) | 2.4; 19 |
| carrying | 473 (420-529) | 3.2 | 318 (313-331) | 1.5; 27 |

So where commits stay small at peak, the drives get two fifths more bytes, in two fifths fewer requests.

Four more settings were timed with the mixed load, which made 24.5 (19.7-26.4) thousand a second. None was kept.

| Setting | Thousands a second | Remark |
| --- | --- | --- |
| one commit in flight instead of four | 23.3 (18.5-26.6) | |
| two | 29.8 (22.2-29.8) | It won each pair, by 12 to 22%. It deserves a quiet machine and a drive of its own, where fewer commits in flight may cost time. |
| one sync for any two durable writes | 18.8 (17.6-22.7) | |
| no seal for up to nine small commits | 22.5 (16.9-22.9) | It would also have been weaker. |

Three flushes are the floor, one for each replica. The rest are the checkpoints'. The larger ring showed no firm gain here. In an earlier series, one of 16 MiB cut a lone write's 93 KiB to 61.

**The goals against Vitastor were missed in these runs.** Paired, a lone write took 0.71 (0.69-1.25) and 0.94 (0.72-0.99) of its time, for a goal of 0.6. The mixed load had 1.02 and 1.05 of its rate, for a goal of 2, and 1 MiB writes 1.31 and 1.03, for a goal of 1.5.
Other programs flushed the same disk, and equal builds differed by up to a third, so only the counts are firm.

The store now makes the least that it can for a lone write: one request and one flush. It writes three copies of 1 MiB and 3% more, as Vitastor does, so a disk that all nodes share limits both alike.
