# No snapshot could be exported through a gateway in a container

An independent test of the backups gave a gateway a PID namespace of its own. `disk export` of a snapshot and `disk apply` were refused, with the advice to add a client's name. With such a name, the export succeeded, but its backup restored no snapshot.

The commands opened disks under their copy's id, and snapshots under the plain name, for which a gateway must see the process. They now use the id for both, and an export refuses a snapshot that the admin API does not list. That costs nothing.

`the_scripts_work_at_a_gateway_that_cannot_see_their_processes` failed without either part.
