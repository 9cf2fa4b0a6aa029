**Superseded in part by [one durable write for a commit](one-write-for-a-commit.md).** An encrypted store protects its last commits by parity, and waits for no seal.

# The page store's log

## The problem

The extent engine writes a lone 4 KiB block as 20 KiB: two frames, the data twice, and a marker. The page store should write the data once and one frame, keep several commits in flight, and still tell a torn commit from a rotten one.
The log is that part, for records whose meaning it does not know. Nothing here was timed. [Tuning](page-store-speed.md#the-seal) later turned the delay of seals on.

## The design

- A commit's data and its frame are durable writes, sent together. Commits count as durable in order.
- A frame names the last durable commit, which *seals* it. It repeats the records of every commit that no durable frame has sealed. So a sealed commit has two copies of its records, at no cost of a page.
- A start checks the data of unsealed commits, and drops the first that fails and all after it. One sector of parity for each page of a frame, and one for a commit's data, keep a bad sector from looking like tearing.
- A checkpoint packs the records into the journal, syncs, waits for its commits, and writes both roots.

With delayed seals, ten lone blocks take 20 pages, and one more when the log goes idle.

## Options

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| Where does the journal lie? | In any free pages, as chunks that link backwards. A link has the page's checksum. | A fixed circular area was the first design. It has to be allocated whole in a thin file, needs a list of extents once a device grows, and is a second ledger of space. |
| How are a chunk's pages found? | Its header lists them, through further pages of links if need be. | A link in every page makes a start read one page at a time. One level of links limits a record to 680 KiB. |
| What if a frame does not fit the ring? | The commit gets none, and the next checkpoint makes it durable. | Admission by the ring's free space needs a bound on records and repeats. A wrong bound is a deadlock, since a checkpoint waits for its commits. The tests run with a ring of one page. |
| Who checks the data? | The log's user, by its tags. | A checksum of the log's own would hash all data twice. |
| When does an idle log seal? | At once. If that is delayed, a timer looks twice in each period. | A deadline set at each commit needs the time of that commit, and a store is told the time only now and then. |
| What if the page after the last frame cannot be read? | One such page counts as torn. Two in a row refuse the start, since they could be a sealed commit and its seal. | Refusing for one lets a single bad sector keep a node down for good. |

## What is weaker than in the extent engine

A crash may come before a commit is sealed. That is one write after it is durable, [unless sealing is delayed](page-store.md#sealing-at-once). If a whole page of its frame is then rotten or unreadable, the commit looks torn and is dropped. The extent engine had that case for data pages only.
The node's note or its verification finds such a loss, as it finds a drive that lied about a flush.

## Evidence

The tests put a tiny store on the log, which reuses every page as early as the rules allow. They passed 20,000 seeds each: kills, power cuts, failed syncs and starts that are cut short, alone and with a bad sector, a bad page or failed reads.
Seventeen mutants each break one rule, and each is caught within 50 seeds.

Two of them at first survived: a start that leaves the older root alone, and one that does not flush first. Random crashes seldom fall between the two roots, and the harm needs a second crash and a rotten root too.
A test now stops exactly there. We had guessed that the checkpoint's own sync made the first flush needless. It does not: the start's journal pages may overwrite what the older root needs, before the newer one is durable.
