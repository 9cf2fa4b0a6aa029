# CI's stages, side by side

## The problem

`cargo xtask ci` took 2,076 s on 32 cores at 5d420f22, and the aim is 18 minutes. It installed, linted, built, tested and then tried the mutants, one after another.
The README's first command also waited 11 minutes, mostly for link-time optimisation on one core.

## What was measured

These figures come from a machine that other builds kept at a load of 30 to 50, so the CPU times count and the wall times are upper bounds.
A wrapper adopted each test's orphans, and added up the CPU time of all its descendants.

| Stage, at 40c78ff9 | Wall time | CPU time |
| --- | --- | --- |
| a build of all targets | 125 s | 3,090 s |
| the same without line tables | 112 s | 2,770 s |
| 817 tests of real clusters, without the benchmarks', eight at once | 704 s, or 5,552 s added up | 2,562 s |
| 490 mutants with their build, once they no longer called Cargo | 389 s | 2,121 s |

So a real cluster keeps 0.46 of a core busy, and had four reserved. Only 18 tests of over four seconds averaged more than 1.1 cores.
All of CI needs about 245 minutes of CPU, which is under eight minutes on 32 cores. That is the floor without cheaper tests.

## The changes

| Change | What it saves |
| --- | --- |
| A real cluster reserves two cores. Those that load themselves on purpose, or drive a browser, keep four. | Sixteen run at once, and not eight. |
| Lints, seeds, stories and mutants run beside the real clusters, under `nice -n19`. | They take the idle cores. None of them looks at a real clock, so starving them changes no result. |
| Tools are installed beside the build. | The shorter of the two. |
| The mutants' program calls the test programs itself, and no longer links the simulator. | 980 calls of Cargo, each of which waited for a lock, and one build of the simulator. |
| `paddock-bench` is built with the tests' features. | A second build of most of the workspace. |
| The README's command has the profile `trial`, without link-time optimisation. | It built in 102 s, beside other builds. |

The changes were not timed one by one, since no quiet machine was at hand for six runs. No test, seed or mutant was dropped.
One filter selects the simulated tests, and its negation the others, so no test can fall between the two.

## What was not done

- Trying only the mutants of changed crates would lose checks, and is not needed for the aim.
- Moving real clusters into the simulator would save little, since they mostly wait.
- Dropping line tables saves a tenth of the build, and costs every backtrace its lines.

## What we got wrong

- We expected the real clusters to be the longest stage. Beside other builds they took 628 s, and the seeds 1,244 s.
- In that run, at a load of 90, `hostile_clients_neither_exhaust_memory_nor_hold_up_another_disk` saw a stall of 2.2 s against its limit of 2 s. The limit stays. CI needs the machine to itself.

## The result

At 80e4c874, on the idle machine, CI took 552 s: 70 s for the build, and then side by side 458 s for real processes, 481 s for the simulated tests, 328 s for 531 mutants and 96 s for the lints.
That run had its tools and dependencies already, and built without line tables or incremental state, so a fresh clone takes some minutes more.
