# A request that is repeated long afterwards can take effect twice (open)

## How it showed

A review of the stated limits listed it. In a test, a roll-back was repeated under its key after 5,000 other commands, and was applied again.

## Cause

The state remembers the last 4,096 commands, and those of the last minute. With `Paddock-Seen`, a request that is older than that memory is refused. Without it, nothing in a request shows its age.

## Why it stays open

A key is any text, and the state is bounded. So there are two histories that leave the same state, of which only one has used some key. A request with that key must be refused after the one, and carried out after the other.
A longer memory only moves the limit.

Refusing every key that comes without `Paddock-Seen` would cure it, and would break each program that follows the guide's example. The command line and the drivers all send that header.

3b85d870 tried the narrowest such refusal: an unknown key without that header, once the state has forgotten any command. On three real nodes, after 4,200 commands and a minute, it refused the late repeat.
It refused a new request too, as it must by the argument above. So a program that follows the guide would work for some weeks, and then fail for good. It was taken out again.

## Test

`a_late_repeat_that_does_not_name_its_first_position_is_not_applied_again` is expected to fail.
