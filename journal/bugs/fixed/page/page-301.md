# page-301: the entry of an abandoned note had no button to send it again

**Found by** a model-run test of the page. The entry said that the note can be sent again. So did an incomplete one, and one for which no receipt will come.

**Cause.** Only a refused entry has a draft, and only the command line called `Profile::begin_resend`.

**Fix.** Those entries have Edit and send again. It stores the draft of `begin_resend`, which all tabs and commands share, and its Send asks as for any note that may have arrived.

**Cost.** That draft outlasts the deletion of the entry, as the deletion's warning says.

**Test.** `page_sends_a_note_that_may_be_lost_again_once_and_after_a_confirmation`, with an entry for which no receipt will come.
