# Where the time goes at full size

## The questions that need separate machines

1. `storm --scale 0.1` overloaded one machine once the servers mixed ([storm-1](bug-storm-1.md)). Is that the machine, or does mixing starve votes and reads on 40 servers with 4 cores each?
2. Which phase of a request takes how long at full size, and are the machines computing, sending or waiting meanwhile?
3. No batch of the default size has run. How long do its 14 hops take with 13 servers down?
4. Does the fix of storm-1 hold at full size, also against liars, and what limits `shutdown` there?
