# The lab recorded a kill at the exit of its process

**Symptom.** At a load of about 200 on 32 cores, `service_resumes_after_a_restart_of_all_while_two_peers_forge_certificates` failed once, because its
report listed no outage. Its trace kills all 7 servers and restarts them 300 ms later.

**Cause.** It is inferred from the code, since the test had deleted its history. A kill's `applied_us` was read after the process had exited. If the exit
takes longer than 300 ms, the restart follows at once, and each server counts as stopped for a few milliseconds. Those intervals need not overlap.

**Options.** A longer outage in the test would have left every history with dead servers that count as running. So `applied_us` of a kill is now the time
of the signal, after which the server runs no code. The test then passed, at a lower load. No test forces a slow exit.
