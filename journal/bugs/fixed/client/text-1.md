# text-1: four small faults of text

**Found by** model-run tests.

| How it showed | Cause | Fix |
|---|---|---|
| A row of a note ended inside a flag, an emoji sequence or a syllable | Rows were cut between code points | They end between graphemes, by `unicode-segmentation`. One that is wider than a row is still cut, so that every row keeps its prefix |
| `ada＠news.example` "has no @ sign" | Only U+0040 counted | Typed input accepts U+FF20 and U+FE6B, which were valid nowhere in an address, so no identity changes. Mail headers and the canonical form still refuse them |
| `restore` refused the file of `qcf codename > FILE` | Every word of the file counted | `Codename::parse` takes the ten consecutive words that have a valid checksum, and refuses a text with two different codenames. If there is none, it reports on the line that looks like one |
| A notice was stored in "period 2147483660" | An archive's number is a flag plus a period | `describe_log` prints "notice archive up to period 12". JSON keeps the number |

**Not chosen.** Printing only the words from `qcf codename` when its output is a file would not help with the output of `send --temporary`, with JSON, or with a note that a person wrote around the words.

**Cost.** Each further run of ten list words in a text is valid by chance with a probability of 2^-20.

**Tests.** Seen failing without the fix: `rows_end_between_graphemes`, `words_are_found_in_the_saved_output_of_a_command`, `full_width_at_sign_is_accepted_only_from_a_person` and `device_list_says_what_it_lacks_and_what_an_unknown_device_can_read`, which also checks the archive's name.
