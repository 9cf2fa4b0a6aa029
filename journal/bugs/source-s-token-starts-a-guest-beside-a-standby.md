# A source's token started a new guest beside a standby

## How it showed

In seed 700000201, a migration's destination had opened the disk with a name of its own. The source's process ended, and a new VM started with the source's token. The destination then read that VM's write.
Had the guest moved, it would have run on a disk that had changed under it, and its first write would have taken the disk from the new VM.
A platform does this if it starts a VM again at its source after a migration whose outcome it has missed.

## Cause

If source and standby have separate keys, the source's token keeps the disk after its client has ended. Any client could then claim that token. Only a *new* writer's key was refused beside a standby, or ended the migration.
The model missed it, since its migration ended with the source's process.

## Fix

A writer's token whose client has gone admits no other while a standby has a client. The operator removes the token to move the disk, or cancels the migration to keep it.
To revoke the standby instead would have stopped a guest that had moved and was running well.

The model now keeps the standby, as the product does, and has the flaw `SourceStartsAgain`.

## Cost

A VM whose source has crashed during such a migration starts there again only once the destination's client has ended, or the migration is cancelled. The rule holds from format 4 on.

## Test

`a_source_s_token_starts_no_new_guest_beside_a_standby_that_has_another_key`, with a mutant.
