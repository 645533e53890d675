# client4-5: a watch whose output was blocked for long omitted a tip, and kept it from `qcf fetch`

**Found by** a model-run test of the clients, on 95351c0.

**How it showed.** A terminal was paused for over 4,096 polls. A tip that arrived then was never printed, and no fetch listed it until the watch had ended.

**Cause.** The reports of polls filled the queue of the output, which then dropped every event. The watch had already claimed the dropped messages.

**Fix.** A full queue drops only the reports of polls.

**Cost.** Messages that wait for a blocked output stay in memory, up to as many as the inbox gains meanwhile. Waiting would make the schedule depend on them.

**Test.** `blocked_output_drops_reports_of_polls_and_no_messages`, which failed without the fix.
