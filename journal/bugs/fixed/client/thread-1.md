# thread-1: a follow-up appeared under a reply that it did not answer

**Found by** a model-run test.

**How it showed.** Two devices of one address replied to a tip. The source answered one of them with "Yes". The other device showed that under its own question.

**Cause.** A follow-up held only the thread's token and the note. A device cannot read another device's reply, so nothing told the two cases apart.

**Fix.** A follow-up carries the first 4 bytes of the answered reply's id at the start of its padding, which earlier releases ignore. On arrival, the profile compares them with its own replies in that thread, and stores the result in a row of its own. The command line, the page and the bindings show it.

| Option | Why not |
|---|---|
| A field in the body | The longest note would shrink from 240 to 236 bytes, which breaks stored drafts, and release 0.3 would show the bytes as text |
| A warning wherever the address has two devices | It does not say which reply is answered, and each renewal counts as a device |
| Each device reads the reply mailbox | Its downloads would depend on a decryption |
| A field in the stored message | It changes the encoding of every inbox segment |

**Cost.** A note of 237 to 240 bytes has no room, and is shown as not saying what it answers. A follow-up that was fetched before this change shows nothing. The row exists only in a thread that the profile has answered, so a stranger's flood adds none.

**Test.** `follow_up_says_which_device_has_sent_the_reply_that_it_answers` in `qcf`'s end-to-end tests was seen failing without the fix.
