# Two nodes on one address

`the_first_node_gets_a_new_drive_and_is_rebuilt_by_as_much_as_the_preview_said` once found only two zones among its three nodes, before any fault. Its logs were not kept.
By the code, two of them must have drawn the same loopback address, and so have joined one zone. That hits about one such test in 20,000. A test now takes consecutive addresses. No check has changed.
