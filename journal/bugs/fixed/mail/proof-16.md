# proof-16: one host's idle connections could hold an intake

**Found by.** A model's reading of cf182ff, as a lead.

**How it showed.** By the limits, 256 connections that each sent a command every 300 s kept out all mail for 25 hours.

**Cause.** The limit on connections did not tell hosts apart.

**Fix.** A full intake replaces the oldest connection of the host that has most (`inbound/sessions.rs`).

**Cost.** A slow delivery from the busiest host can be cut off, and its sender retries.

**Test.** `idle_connections_of_one_host_do_not_keep_out_another`.
