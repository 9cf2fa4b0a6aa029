# A stray file damaged a chain, and a killed upload's files stayed

Outside testing of 0.4.0 found this. A `.DS_Store` made the runner mark a sound chain as damaged. The drafts of a killed upload outlasted every `forget`.

**Cause.** The runner counted all files of a point's folder. The library neither listed nor deleted its own drafts.

**Fix.** Only a stream's numbered objects are compared, and deletions see drafts.

**Test.** `a_stray_file_damages_no_chain_and_a_killed_writer_s_file_goes_with_it`.
