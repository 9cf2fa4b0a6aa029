# A key that came before format 4 closed the way back

## How it showed

We rolled a loaded cluster from 0.3.0 with `hold_format = 3`, gave one node a credential from `credential issue` without an admin's configuration, and wiped its drive. The node encrypted the drive, and 0.3.0 then refused it.
A `credential renew` in between made it worse. The issuer gives no key in format 3, so the renewal dropped the key, and the new release refused the drive too.

## Cause

To have the key counted as the permission to encrypt. `credential issue` cannot learn the format while no node answers, and then gives the key.

## Options

| Option | Verdict |
| --- | --- |
| Give no key unless a node answers | No. After a blackout that is the only way to open the drives again. |
| Mark such a key as good only for opening | No. Clusters of format 4 would get plain drives whenever the authority is kept offline, for the sake of an upgrade that is soon over. |
| **A node that holds format 3 formats plain drives** | Chosen. The manual promises the way back only under that hold. |

## Fix

A node with the hold opens encrypted drives, but formats plain ones until it sees format 4. `credential renew` and `replace` keep a key that the issuer does not give again.

A node without the hold still encrypts with such a key. A node with a hold that was left over after the rise formats a blank drive as plain when it starts, and status names that drive.

## Test

`a_node_that_holds_format_3_formats_plain_drives_although_it_has_its_key`. The roll and the way back then passed under `paddock verify`, with the real 0.3.0.
