# https-101: the manual's nginx block logged the addresses of sources

**Found by** a model-run test with Debian's nginx. If the site had an `error_page`, one send while the relay was down wrote about 15 lines with the client's address to the site's access log. So did a 503 of `limit_req`.

**Cause.** The block inherited `error_page`, and nginx logs a request in the location where it ends, outside the block's `access_log off`. The test read the log only while the relay ran.

**Fix.** The block has an `error_page` of its own for an unused status, which ends the inheritance for every status. The changelog tells operators to add it and to delete such logs. The block stays in `docs/transport.md`, where operators have found it.

A model-run attempt to break that found a second path (upgrade-202): an `if` or `return` of the `server` block answers before nginx has chosen the location. A `break` at the top of the block now skips those rules. It was first a `rewrite`, which `rewrite_log on` logs with the address (roster-204). The script of upgrade-202 puts the block below the rule, and so still fails.

**Cost.** The site's maintenance rule no longer stops the relay. **Test.** `site_logs_no_request_that_fails_or_meets_a_rule_of_its_own`, which reads the block from the manual.
