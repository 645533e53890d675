# https-1: the error for an invalid proxy showed its password

**Found by** a model that typed proxy URLs as people do.

**Cause.** The argument parser quotes an invalid value, also one from a variable. So `QCF_PROXY=http://ada:secret@proxy`, which lacks a port, put the password on standard error and
in the JSON error, and so in the log of a timer. `--help` also showed the value of `QCF_SOCKS5`.

**Fix.** The three proxy arguments share a parser whose error names the argument and the expected form only. The help hides both variables.

**Test.** `error_for_an_invalid_proxy_omits_its_password` was seen failing.
