# A Cinder attachment in the mode `ro` can write if the volume's flag is `False`

## How it showed

Outside testing set and cleared a volume's read-only flag, and then asked for an attachment in the mode `ro`. Its host wrote the volume.

## Cause

`attachment_create` in Cinder 29's `volume/api.py` takes the text `False` for true. It then stores the mode `ro`, and discards the mode that its caller gave.
So a request for `ro` and one for `rw` leave the same record, and reach the driver with the same connector. Cinder tells both hosts that they may write.

## Fix

None: the driver cannot tell the two apart. Two ways were weighed by reading, and neither was built.

- Obeying the mode would give I/O errors to every instance whose volume was ever attached through the older API.
- Deleting the flag at an attachment comes too late for that attachment, and would make it read-only when it is next connected.

The cure is for Cinder to compare the flag with `True`.

## Cost

None.

## Test

`test_an_attachment_in_the_mode_ro_cannot_write_although_the_flag_was_cleared`, which is expected to fail.
