# A request that is repeated long afterwards can take effect twice

## How it showed

A review of the stated limits listed it. In a test, a roll-back was repeated under its key after 5,000 other commands, and was applied again.

## Cause

The state remembers the last 4,096 commands, and those of the last minute. With `Paddock-Seen`, a request that is older than that memory is refused. Without it, nothing in a request shows its age.

## What was tried

A key is any text, and the state is bounded. So there are two histories that leave the same state, of which only one has used some key. A request with that key must be refused after the one, and carried out after the other.
A longer memory only moves the limit.

3b85d870 tried the narrowest such refusal: an unknown key without that header, once the state has forgotten any command. On three real nodes, after 4,200 commands and a minute, it refused the late repeat.
It refused a new request too, as it must by the argument above. So a program that follows the guide would work for some weeks, and then fail for good. It was taken out again.

## Fix

Every key that comes without `Paddock-Seen` is refused, from a cluster's first command on. That breaks each program that followed the guide's example, but at once, and with an error that says what to add.
The example had the bug itself: with it, a repeated roll-back erased an acknowledged write after 4,240 other commands. The command line and the drivers already sent both headers.

The example now makes its key and asks for the position in one place. A program that keeps a key and asks for a new position makes a new decision, which nothing can tell from a first one.

## Test

`a_key_without_a_position_is_refused_since_its_late_repeat_could_not_be_recognised` fails without the fix.
