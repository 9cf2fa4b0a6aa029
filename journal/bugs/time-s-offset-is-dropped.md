# A time's offset was dropped

Outside testing of 0.4.0 found this. With `21:23:04.165538+09:00`, `restore --at` took a later point, and `forget --before` deleted it.

**Cause.** The parser skipped whatever followed a fraction.

**Fix.** A strict parser of RFC 3339 honours the offset. No other input used the lenient one.

**Test.** `a_time_means_what_its_offset_says_or_is_refused`. Only the outside script was run against the old code.
