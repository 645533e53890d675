# client4-8: an abandoned renewal hid the expired keys in the page's Address section

**Found by** a model-run test of the clients, on 95351c0.

**How it showed.** A renewal got no codes. 60 days later, Address said "Paused", and nothing of the expired keys.

**Cause.** That section omits the banner because its form shows the key status, and a running or paused registration replaces the form.

**Fix.** Both of those views show the banner. The paused one also says that Continue starts a new registration after a day.
Hiding an old registration would also hide the button that erases its address.

**Cost.** None.

**Test.** `address_section_warns_of_expired_keys_beside_an_unfinished_renewal`, which failed without the fix.
