# The upgrade from 0.3, the runbook for a seized server, and the scripts of earlier bugs

A model ran these on one machine of 32 cores, at load averages from 50 to 2,000. They show that the steps work, and their times say little. The first two used release builds of c5475ac7, and of this release before the changes that are named here.

## The upgrade

`packaging/test-deb-upgrade` only switched between packages, and started no network. It now takes the package of 0.3 too, and `packaging/test-network-upgrade` then follows the five steps of the manual.
The run had 4 servers, 2 relays, 2 mixes and slots of 1 s. Signals stood in for `systemctl`, and dpkg had its own root with recording maintainer scripts.

| Sent | After the upgrade |
|---|---|
| Saved under 0.3 | Its receipt verifies |
| Accepted by a mix, with its receipt uncollected | `qcf outbox --search` finds it saved |
| Between steps 3 and 4 | It was refused with exit code 3, and its draft was saved after step 4 |

A profile that registered under 0.3 and one that registered afterwards both fetched all three, with the network file of the founding. No step differed from the manual.
Beside servers of 0.3, the new `qcf server check` passes, and warns that it cannot check the clock.

A change file with the result of a ceremony of 0.3.0 was submitted to upgraded servers. It is now a fixture. Under `strace`, the fixtures' tests opened all 54 files of `fixtures/`.

## The runbook

Seven servers ran, the seized one was paused, and one source sent without a break. The replacement came from the package `qcf-operator`, which `apt` installed on a discarded overlay of the root file system, with its real
maintainer scripts and `sudo`. A script stood in for `systemctl`, and ran the unit's command as its user. So the unit's sandbox was not tried.

`qcf change submit` took 13 s. All 5 sends were saved and fetched, and every running server held only the new roster version at once. Two earlier runs without the package then went on to `--remove` another server, which took 11 s
in the second. There the paused server erased its master share and its mixing shares once it was resumed.

| What differed | Change |
|---|---|
| In the first of those runs, `approval-*.toml` matched an approval of the earlier change, and `collect` refused it by name | The runbook starts in a new directory |
| Neither the runbook nor the proposal said that `--remove` lowers the fault limit | Both do |
| The runbook called the seized share worthless, and did not mention the mixing keys | It says for which sends the server still counts |

## The scripts of earlier bugs

These are the programs that reproduced the bugs of 0.2 and 0.3 from outside, each run with and without its control, on a debug build.

Many passed `--mixes` to `qcf cluster up`, which refused it. They ask for a cluster that mixes, and get one, so the option is accepted again, hidden and with a note. 0.3 refused a count of 0, and so does this release.

| Scripts | Result |
|---|---|
| 12 of the 13 for the bugs of 0.3.0 | Pass |
| The one for SIGHUP | The server and the relay pass. It then fails its setup, since it signals a mix too. |
| 64 for earlier bugs | Pass. Two of them got 0.3.0 in place of the older build that they name. One first timed out in its setup, at a load of 2,000. |
| 8 that start mixes in passing, or edit the vote journal of 0.3 | Pass in a copy without the mixes, or with the new journal's files |
| 3 that fill a mailbox with the mixes' cover | No result, since an idle slot now has none. Two were tried in copies that send meanwhile, at loads above 250. One timed out in its setup, and the other was ended after 10 minutes, during its restore. |
| 2 that need the ceremony of `qcf change join`, 3 that need a program built for an earlier commit, and those about the mixes themselves | No result |

One of the 64 first found a regression. After a rehearsal, operators who deleted `votes/` and kept the rest of their key directories could found a new network, which then never started: the new file `votes.sequence` marked
every server as restored. A founding now refuses a key directory with that file, as it does one with `votes/`. `key_directory_that_has_served_one_network_founds_no_other` failed without that.
