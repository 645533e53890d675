# https-110: a site that added over 16 KiB of header fields was unusable

**Found by** a model-run test with six large cookies in nginx. Every command failed with "unspecific protocol error detected".

**Cause.** A client's limit for responses was the relay's limit for requests.

**Fix.** A client accepts 256 KiB, as Chromium does.

**Cost.** A hostile relay can make a client hold that much for each request in progress, which is less than the window of its body. **Test.** `site_may_add_large_cookies_to_each_response`.
