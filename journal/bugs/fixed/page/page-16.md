# page-16: three small faults of the page

**Found by** model-run tests.

| How it showed | Cause | Fix |
|---|---|---|
| Back after a bulk deletion asked to resubmit a form | The question was the response to a post | It has its own URL |
| Check now dropped the search | It always returned to the plain inbox | It keeps the view |
| `qcf ui` did not start where only 127.0.0.1 exists | It took its new origin from a random loopback address | It then listens on `localhost`, and takes the origin from a random name under `.localhost` |

**Not chosen.** Plain 127.0.0.1 with a random port is no new origin: another local program can have installed a service worker there.

**Tests.** `page_acts_on_the_rows_that_it_shows_as_selected_in_chromium` and `page_has_a_new_origin_where_loopback_has_one_address` in `qcf`'s end-to-end tests were seen failing without the fix.
