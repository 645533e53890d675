# server-6: An upgrade in a period's first hour reported a damaged replay index

Found by a model-run test of an upgrade from cf182ff.

**How it showed.** Every healthy server logged "the replay index is damaged or incomplete; check the disk", and counted a rebuild.

**Cause.** Release 0.2 computed the index's checksum without the records that the new expiry cutoff keeps for that hour.

**Fix.** An index that has the checksum by the old rule is built again as before, and is not reported as damage. There is no cost.

**Test.** `an_index_of_release_0_2_after_the_cutoff_is_neither_used_nor_damage` in `index_log.rs`.
