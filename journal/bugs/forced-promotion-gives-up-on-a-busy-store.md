# A forced promotion gave up the stored points after a second

Outside testing found it. The store's retries lasted a second, and `promote --force` took any failure for a lost store. Once promoted, the site can never apply those points. It also hung on a lost mount, and opened no group while one group's pool was down.

It now repeats each call for 27 s. If a call still fails, it gives the store 3 s to show its sign, and otherwise goes on without it for all groups. Each group is taken to its end by itself.
A failure at the standby's own site, such as a full cluster, still ends in the point that has arrived. The command prints that failure and the point's time. The command still waits for a group whose pool is down.

Test: `a_forced_promotion_gets_the_stored_points_although_the_store_fails_for_a_while`.
