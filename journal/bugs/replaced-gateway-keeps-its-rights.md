# A gateway's host kept its rights after another had replaced it

## How it showed

In outside testing, a new host joined under a gateway's name. The old host was switched on again, and read a private disk's snapshot.

## Cause

A node that starts with a later serial revokes its predecessors. A gateway's hello had no serial.

## Fix

From format 5 the hello names the credential's serial. If the log has enrolled that serial through a token for this name, all earlier ones are revoked.

| Option | Verdict |
| --- | --- |
| Revoke when the new host joins | An operator who prepares a host with `--no-start` would cut off the guests of the old one. |
| Have the voters check the serial against the link | Not needed. The log ignores a serial that it has not enrolled, and a gateway that names its successor's serial only revokes itself. |

## Cost

`credential revoked` lists each gateway that has joined with a named token, even the first of its name. A credential from `credential issue` still replaces no other.

## Test

`a_gateway_that_has_joined_under_a_used_name_shuts_its_predecessor_out_once_it_starts`
