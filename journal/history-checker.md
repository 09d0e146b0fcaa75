# The history checker

## Problem

Decide whether a recorded history is linearizable, for 400 operations in a few milliseconds (the campaign has 0.2 CPU
seconds per seed) and for long histories of real processes. A rename or a listing touches several names, and a hard link
connects directories, so the usual split by key does not apply.

## Options

1. A depth-first search with memoization (Wing, Gong and Lowe) over the whole state. Its cost is the product of the
   ambiguities that are open at one time, even if they concern unrelated files. Not built.
2. The same after a static split into connected components. One shared reference file connects everything. Not built.
3. Chosen: follow the history once, and keep the set of possible states as a product of independent groups.

## Algorithm

The state is a set of cells: one for each name, one for each file, and one flag for each operation that says whether it
is linearized. A cell is either certain or belongs to one group, which lists the combinations of values that its cells
can have. When an operation returns:

1. Find the pending operations that conflict with it, transitively (`conflicts.cc`). All others commute with these, and
   can be linearized later.
2. Multiply the groups of the cells that those operations can access.
3. From each combination, try every order of the pending mutations that ends with the returning operation. A read, or a
   mutation that failed, changes nothing; it is linearized as soon as it matches, and never branches.
4. Cells on which all results agree become certain again. No result means that the history is not linearizable, and the
   operation and the states at hand are the counterexample.

So the split is dynamic, and nothing backtracks. An operation with an unknown outcome stays pending forever. Of two equal
states, the one that has used fewer of those operations is kept. A create with an unknown outcome tries each file id that
no acknowledged create returned and that was seen under a name which it can have reached.

`RandomHistoryTest` compares the verdict with a search over all orders, on random histories that it extends one operation
at a time. It shares the model with the checker, so `CheckerTest` tests the model with histories that must be rejected.

## What did not work

- A workload that wrote without reading: seed 339 reached 200,704 possible states of one file, because nothing told the
  orders of overlapping writes apart. The workload now reads every write back.
- Fifty concurrent renames onto one name all succeed in any order, and the client API does not return the replaced file.
  That scenario asserts its results directly.
- Each unknown outcome on a hot name can double the work. The simulated load stops after six of them.
