# mail-5: removing a server discarded the codes of every unfinished registration

**Found by.** A model-run test of registration and mail on cf182ff.

**How it showed.** After `change propose --remove 0`, five valid codes counted as none.

**Cause.** A code names its server's index, and later servers move down by one. Each code went to the wrong server, whose refusal deleted
it.

**Fix.** A server is offered the codes of every index that its identity key has had since the claim's time. A refused code is deleted only
if no other server has had that index.

**Other options and wrong guesses.** Offering all codes to all servers would let one liar's refusal say nothing, so false codes could never
be dropped.

**Cost.** Up to one more request to a server after such a change.

**Test.** `codes_work_after_their_servers_have_changed_indexes`.
