# page-15: small wrong labels

**Found by** a model-run test of the local page in Chromium.

| How it showed | Cause | Now |
|---|---|---|
| A late receipt was called due | One text for every pending entry | Its page says that it is late |
| A restore in an outage did not name it | One text for a stale search | It names the possible causes. It still takes two timeouts, for the search and the fetch |
| Servers blamed the servers when the relays were down | A probe did not say whose fault it was | It says that this device cannot reach the network, and why |
| Four unknown devices gave three banners | A limit without a remark | A further banner counts them |
| Select all counted a notice that it skips | It showed the length of the list | It counts what it covers |
| "See your devices" led nowhere during a renewal | The running state had no list | It has |
| "Mail the missing codes again" in an old tab started a renewal | It was the form of a new registration | It needs an unfinished one |
| The banner of a long note outlasted the shortening | Only a post replaced it | An edit ends it |
| The counter of a named request counted to 256 | The page did not know the limit | It asks the profile |
| A changed passphrase or a wipe was called a failed disk or damage | One text for every error | Each is named; see also [app-2](../client/app-2.md) |
| A second Encrypt or Wipe failed | Both posts ran at once | They run in turn, and the second says what is true |
| Autosave failed silently for a draft that was sent elsewhere, and cut 4 MiB silently | The script ignored both | The text becomes a new draft, and both cases have a banner |
| Without JavaScript, an emptied form kept the old draft | An empty form was never saved | Only an unedited one is skipped |
| Large text cut off the navigation | It did not wrap | It wraps |

**Cost.** None.

**Tests.** `ui::repeated_and_outdated_forms_and_a_changed_profile_get_true_labels`, and
`check_text_outlasts_its_deleted_draft` in `tests/browser/tabs.py`. The late receipt, the fourth banner, the second Encrypt,
the banner for 4 MiB and the wrapping have no test of their own.
