# smtp-1: AUTH LOGIN failed unless the relay's prompts had a certain text

**Found by** a model-run test with a mock relay that offers only LOGIN. No real relay with such prompts was tried.

**How it showed.** With the prompt `Username`, `User:` or an empty one, no mail left, and `server check` said that the relay had refused the username or password.

**Cause.** `mail-send` chooses its response by the prompt's text, of which it reads nine bytes.

**Fix.** qcf answers the first prompt with the username and the second with the password. PLAIN still comes first, through the library.

**Cost.** None.

**Test.** `login_succeeds_with_any_prompt` in `qcf-mail`.
