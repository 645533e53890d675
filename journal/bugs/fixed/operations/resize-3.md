# resize-3: a replacement with a long host name failed only at `submit`

**Found by** a model-run test of the fix for [operator4-2](operator4-2.md). [third-1](third-1.md) has the same cause, and the fix and the test.
