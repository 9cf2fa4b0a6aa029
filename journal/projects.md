# Limited credentials, projects and quotas

**The problem.** A backup script, a customer's script and each platform's driver all had to be full admins.

## Where the limit is kept

| Option | For | Against |
| --- | --- | --- |
| A table of rights in the state, by name | It can be changed without a new credential. | A name without an entry must mean a full admin, for the credentials that exist already. So a forced quorum that gives up the entry would make the credential a full admin. |
| **In the certificate** | It fails closed, needs no quorum, and `credential issue` can make one. | A change needs a new credential, and a revocation of the old. |

Only the second was built. The state notes each credential's limit too, but only for `credential list`.

## What a project is

A project is a value of the label `project`. Labels have an index and sums already, so a project needs no record but its quota, and no command to make or remove it.

## How it is enforced

A check in each handler would be forgotten in the next handler. So there are three general checks, and each refuses what it does not know.

1. A list of routes. A new route needs a full admin until it is listed.
2. Handlers get a view in which other disks are neither listed nor found by name. We first meant to build a state with only the project's disks. That costs time in proportion
   to the project at each request, and code that follows a clone to its origin would find a hole. A filter on the lookups by name costs nothing.
3. The state checks each command against its caller's limit, in the log's order. A command that names no disk and makes none is refused.

A command that breaks a quota is applied and undone, which is cheap since the state's collections are persistent. Checking beforehand would have needed code for creating, batches, imports,
clones, growth, diffs that grow a disk, restoring from the trash and relabelling.

A quota counts sizes, and not used bytes. Those are not in the state, and refusing a guest's write is far worse than refusing a command. An operator's snapshots do not count,
since seven nightly snapshots would take seven eighths of each customer's quota. The project's own, and its trash, [count since format 3](bugs/project-escapes-its-limits-and-quota.md).
