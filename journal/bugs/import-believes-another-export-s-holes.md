# An import over NBD believed the holes of another export

`disk import` asks for an export's holes on a second connection. If the server gave that connection another image, as after a file was replaced, the import skipped the first image's data and succeeded.

It now reads everything if the two connections have different sizes. Nothing shows another image of the same size, except `--sha256`.

Test: `the_holes_of_an_export_that_has_been_replaced_meanwhile_are_not_believed`.
