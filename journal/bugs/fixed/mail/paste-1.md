# paste-1: an mbox with two byte order marks gave no codes beyond 4 MiB

**Found by** a model's reading, and repeated on real processes.

**How it showed.** `qcf register --codes` found no code at the end of such an mbox of 5 MB, in UTF-8 or UTF-16. With one mark it registered. A converter that keeps the mark of its input and adds its own writes such a file.

**Cause.** Only one mark was removed. The first line then did not begin with `From `, so the file counted as one message and was cut at 4 MiB. The second mark also hid a first line of base64.

**Fix.** All leading marks are removed.

**Cost.** None.

**Tests.** `mbox_with_two_byte_order_marks_is_read_beyond_the_size_limit_of_a_message` and `base64_text_after_two_byte_order_marks_is_read` in `qcf-mail`. Both were seen failing without the fix.
