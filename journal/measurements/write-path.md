# The write path at full size

## The questions that need separate machines

One machine of 32 cores cannot answer these. With 13 servers killed, 500 sends a second and no mixing at all, its load generator already started sends 0.4 s late.

1. On a weak quorum, where does a block's time go, and what does each envelope cost a server?
2. At what rate do registrations give way beside 13 liars?
3. How many sends a second are sustained with batches of the default size?
4. What does `storm`, with its uploads, take on a weak quorum?
