# page-108: Sent and the thread showed different times for one note

**Found by** a model-run test in Chromium, which stopped the page at Accepted and started it later.

**Cause.** Sent showed the time of the receipt's checkpoint, which is that of its collection.

**Fix.** Both use `SendStatus::find_send_time_ms`, so an entry also has a time before its receipt.

**Cost.** None. **Test.** `page_tells_the_queue_from_sent_notes_and_says_why_a_button_has_done_nothing`, for an accepted entry. For a saved one, the two times differ only after a wait of a minute.
