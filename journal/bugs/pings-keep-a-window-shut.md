# Pings kept a replica's window shut for ever

## How it showed

Seed 73200500386 of `steady-load`, at 81fcd6f6, in an independent run of fresh seeds. Behind a slow link a read waited for 17 s and never ended. Its gateway sent two replicas nothing but pings, which they all answered.

## Cause

A gateway pings a replica for as long as operations wait for its window, and wakes them once that is half empty. Each ping counted for 512 bytes. That seed's window was 8 KiB, and more than eight pings were always on their way.
The default window of 32 MiB is out of their reach.

## Fix

A ping counts for one byte. It must count for something, since a replica is silent only while it has unanswered bytes. That costs nothing.

## Test

`the_pings_of_a_long_round_trip_do_not_keep_a_window_shut`. Its first form, with the seed's window, passed without the fix. The seed itself now takes another course.
