# Tests that changed with every disk's figures

No fault test changed. [The design](../disk-figures.md) deleted the heartbeats' list of busy disks.

| Was | Is |
| --- | --- |
| `a_chart_is_the_start_of_the_true_list_in_every_order_however_the_disks_are_spread` | `a_chart_is_the_start_of_the_true_list_however_the_disks_are_spread`. It checks one order, since a list is no longer cut by order before it is sent, and it now demands all 50 places. |
