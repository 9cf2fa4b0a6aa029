# The backups' key was logged, or used although exposed

Outside testing of 0.4.0 found this. A key that was pasted in place of its file's name went into the log. A key file that everyone could read was used without a word.

**Cause.** The error quoted the path, and the file was not read as other secrets are.

**Fix.** Such a path is refused without being quoted, as is a bucket's secret that looks like a number. The key, and a configuration with a bucket's keys, must be closed to others. A copy is not checked, since a stick's files have no modes.

**Test.** `a_secret_is_neither_used_from_a_file_that_others_can_read_nor_quoted`.
