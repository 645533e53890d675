# https-2: a mistyped relay URL was reported as a failure of DNS

**Found by** a model that typed relay URLs into a network file as people do.

**Cause.** Only proposals validate a relay's address. From a network file, `http://news.example:80` was split at its last colon, and the resolver was asked for `http://news.example`.
A URL with a query or a trailing space got "expected an address of the form HOST:PORT".

**Fix.** A dial validates the address first, and its error gives both forms. Refusing the whole file was set aside: a file with one bad entry works through its other relays.

**Test.** `malformed_url_is_named_as_the_cause` in `qcf-relay` was seen failing.
