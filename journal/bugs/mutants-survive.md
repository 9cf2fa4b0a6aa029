# Fifteen mutants survived

## How it showed

CI checked only that the mutants' patches fit. When it began to run them, 15 of 464 survived.

## Cause

The floor rule hid nine: their stories read at the gateway that wrote, which now refuses older data by itself.

## Fix

`cargo xtask ci` runs every mutant. Those nine also take the floors out, and their unchanged stories catch them again.
The other six [were hidden by second guards too](../long-checks.md#six-mutants-that-had-come-to-survive).

## Cost

The run took seven minutes on a busy machine.
