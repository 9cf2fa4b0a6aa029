# `paddock top` failed during an upgrade

The new program sent `sort` with every request, and a node of 0.3.0 refuses a parameter that it does not know. So a plain `paddock top` failed with "unknown parameter" at every node that was not yet upgraded.

The program now sends `sort` only for another order than the default. `--sort` still needs an upgraded node. This was checked by hand against a cluster of 0.3.0, and has no test.
