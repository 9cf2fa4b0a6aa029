# An executable model of the replication rules

## The problem

Each earlier fix of replication was argued for its own case, and broke the next. The simulator runs the real code, but makes a few dozen runs a second, and most of its steps are about other things.

## The design

The model has one block, five drives, a log that every process learns late, and any number of gateways. A step is one whole action, such as hearing one source. A run has 800 steps, and then must heal.
It asks the product's `Seat::after`, `ReplicaSet` and `pick`, so a change to those is checked at once. It does not run `State::apply`, whose events need members, disks and placement. So the two can drift apart.

A fill among changing layers is a separate small model, `layers.rs`. One block cannot show a write that moves behind a cursor.

## Results

With every rule kept, 2.4 million runs passed. Each of the 38 switches is caught, most within 3,000 runs and the rarest after 17,009. This is sampling, and no proof.

## What it took to catch the switches

- **Invariants, not only reads.** Most switches leave a write on one seat, or let a ruled-out version win, long before a read shows that.
- **Reads that wait.** With reads that restamp at once, a vacancy that was not recorded was never caught: the restamp had always outranked the orphan first.
- **Aims.** With each fault drawn by itself, three switches took 45,000 runs or more. Half of the runs now have only two to five kinds of fault.
- **One composite fault.** A reconciler that outlasts its epoch survived 200,000 runs, until one step hid a write, sealed the layer and paused the reconciler.

## Checks that were narrowed

Three runs failed with every rule kept. In each the check asked for more than is promised.

- After an accepted loss, it expected the data of a levelled drive that had itself gone back.
- It expected an old copy to be kept although a restamp had superseded its version, and all three holders then got a bad sector.
- The same, where a later write had superseded it.

## Checked by a second reader

These verdicts are model-labelled. They rest on the descriptions above. Each of the three narrowed checks asked for data beyond the fault model: after an operator's override with a second old drive, or a superseded version after rot on all three holders.
