# server-1: The vote journal held a descriptor for every view without a finalization

Found by a model's reading, and shown by a model-run test in which two of four clocks were 10 minutes behind.

**How it showed.** Views passed and none was finalized. Each server gained a descriptor with each, from 83 to 166 in 75 s, where 192 are reserved for all
its files. A start opened them all again. By reading, a server at its limit of open files would exit at every start.

**Cause.** The engine prunes its journal only at a finalization, and each of its files kept a descriptor.

**Fix.** The journal's thread keeps the 32 most recently used descriptors, and syncs one before it closes it, since a later descriptor may not report
a failed write. A file that is missing when it is opened again loses its view. The same run stays at 65 descriptors.

**Cost.** One more `open` for each view.

**Test.** `files_of_many_views_hold_few_descriptors` in `qcf-consensus`.
