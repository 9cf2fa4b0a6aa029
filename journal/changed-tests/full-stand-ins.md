# Full stand-ins

| Test | What it assumed | What changed |
| --- | --- | --- |
| `a_stand_in_stops_short_of_filling_its_drive_and_no_write_fails` | That a stand-in stores every write up to 95%, which left it no room when it was needed. | It demands 90% while the two others are a quorum, and then the old limit for writes that need the stand-in. No write may fail in either part. |

## Review

By an independent reader, who ran nothing. It is as strict: both limits are bounded from both sides, and every write must succeed. The new story and its mutant cover the reason for the lower limit.
