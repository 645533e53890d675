# phone-3: a removed MIME header hid a ticket number with an encoded space

Found by a model-run test with a mock robot. It has the cause, the fix, the cost and the tests of [echo-1](echo-1.md).
