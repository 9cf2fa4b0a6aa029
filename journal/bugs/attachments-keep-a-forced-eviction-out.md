# A project's attachments kept a forced eviction out

## How it showed

In outside testing, a project kept attaching its disk to a revoked gateway. About half of the operator's `gateway evict --force` were refused as out of date.

## Cause

Attaching or migrating a disk to a host admits that host, and so voids any eviction whose caller had not seen it. That held for a revoked host too, although a token for one was refused.

## Fix

From format 5, all three ways of giving a host a disk are refused once all its credentials are revoked. A refused command voids nothing.

Ignoring the admissions of limited callers would also cover a host that is not revoked. But the drivers have such credentials, so a late eviction would then cut off a VM that a platform had started since.

## Cost

A project can still delay the forced eviction of a host that is not revoked. Revoking that host first ends this.

## Test

`no_disk_is_given_to_a_revoked_host_so_nothing_voids_its_forced_eviction`
