# core4-1: two transient read errors at a mix's start lost accepted sends

**Found by** a model-run test that failed the first read of both saved configurations with EIO.

**How it showed.** After a change of the slot length, the entry started under the founding's parameters and erased an open slot as expired. The accepted send ended `unknown`.

**Cause.** The start read the copies twice. The first read gave the network, without them. The second succeeded, so the mix did not fetch its configurations.

**Fix.** `MixConfig::load_state` derives both from one read. The same run then saved the send.

**Cost.** None.

**Test.** `mix_whose_first_read_of_each_configuration_fails_fetches_them` in `qcf`'s end-to-end tests. It was seen failing without the fix.
