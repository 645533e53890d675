# privacy-4: `qcf fetch` printed a follow-up as an anonymous request

**Found by** a model-run test of privacy.

**How it showed.** One fetch found a request and its follow-up, and printed both as anonymous requests. `qcf inbox` had the right label.

**Cause.** The listener gets messages before they are committed, and their labels were decided from the inbox alone.

**Fix.** The preview remembers the threads that it has shown. The order of arrival is fixed with [client-6](client-6.md).

**Cost.** None.

**Tests.** `tests::thread_order::listener_and_inbox_get_a_request_before_its_follow_up_of_the_next_period` in `qcf-client`.
