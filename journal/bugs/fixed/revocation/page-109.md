# page-109: "revoke them" led to a button that only renewed

**Found by** a model-run test in Chromium.

**Cause.** Revoking was a checkbox of the form that renews, which an unfinished registration hides. The page did not show a registration's success.

**Fix.** A registered profile has a button "Revoke all other devices", also during an ordinary registration. The page says "Every other device is revoked" for as long as the list of devices shows that, and names the profile's own earlier registration as such.

**Test.** The second half of `owner_whom_an_intruder_has_revoked_is_warned_of_him_in_chromium`.
