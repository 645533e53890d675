# https-101: the manual's nginx block logged the addresses of sources

**Found by** a model-run test with Debian's nginx. If the site had an `error_page`, one send while the relay was down wrote about 15 lines with the client's address to the site's access log. So did a 503 of `limit_req`.

**Cause.** The block inherited `error_page`, and nginx logs a request in the location where it ends, outside the block's `access_log off`. The test read the log only while the relay ran.

**Fix.** The block has an `error_page` of its own for an unused status, which ends the inheritance for every status. The changelog tells operators to add it and to delete such logs. The block stays in `docs/transport.md`, where operators have found it.

**Cost.** None. **Test.** `site_logs_no_request_that_fails_while_its_relay_is_down`, which reads the block from the manual.
