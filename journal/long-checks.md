# The long checks before format 2

## Mutants

All 450 mutants had never run together, since each needed an optimised build of the cores and the simulator, one after another. A mutant counts as caught only by its story, and one story runs in moments without optimisation.
So `cargo sim-mutants` now builds without it, in four copies side by side, and tries seeds only with `--seeds`. It first runs each story on the unbroken code.
