# signal-1: SIGHUP ended a server or a relay

**How it showed.** systemd counts that signal as a clean exit, so `Restart=on-failure` left the service stopped.

**Cause.** No handler was installed.

**Fix.** A server, a relay and a mix ignore it. They have nothing to reload.

**Not chosen.** `Restart=always` helps only under systemd, and still costs a restart.

**Cost.** A service that was started in a terminal outlives that terminal.

**Test.** `servers_and_relays_keep_running_after_sighup`, seen to fail without the fix.
