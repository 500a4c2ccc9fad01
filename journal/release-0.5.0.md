# Release checks of 0.5.0

The source was frozen at `53556907`. The checks then found a regression that discarded packets in plain use, so it was frozen twice more: `22e71b0a` has five fixes, and `17bd9e8f` corrects one of them.
[The promises](promises-0.5.0.md), [sanitizers and fuzzers](checks-0.5.0.md), [speed](performance-0.5.0.md) and [separate machines](full-size-runs.md#release-050) have their own entries, which name their commits.

The random fault check found that regression in its first long run, although a whole pass of testers had tried the rule. Its short runs in CI had never drawn such a file. It should run at length after each change of the collectors, not only before a release.

## Upgrades

`test_rolling_upgrade_keeps_every_answer_and_continues_every_input` runs 0.4.0 as five nodes with TLS, under HTTP batches, a growing file, a follower and a spooled pipe. It replaces the nodes one at a time under checked queries, leaves an undelivered spool
and an unread capture of 0.4.0, raises the feature version, and compares every earlier answer and each feed's whole matrix. Other tests upgrade loaded clusters of the three earlier releases, open the data of all four, and restore a backup of 0.4.0. All are in CI.

An independent tester (a model) also followed the printed steps on `7cd3bfa7`, with 50 faults and 15 changes of the release. A cluster of 0.4.0 with a lost segment never becomes `safe_to_stop`; the changelog now says how to proceed.

The fixtures of 0.5.0 were written by `53556907`. The later commits change no format. They have no accepted loss, no step of the clock and no lost audit record, so only other tests cover those new fields.

## The scripts of the known bugs

On `22e71b0a`, 118 of the 120 scripts of this round's bugs hold.

| Script | Result |
|---|---|
| `linked_switches_count_twice` | Still shows its bug. The loss is stated; it is a known issue. |
| `second_damaged_file_not_stated` | Its set-up fails, so it gives no verdict. It requires that a file whose first block is zeros delivers nothing, but the fix for `copytruncate` now reads the rest: 4,892 of 5,000 packets arrived, and each of the two files was a stated loss. |

## Installation

An independent tester (a model) ran these on `22e71b0a`.

| Check | Result |
|---|---|
| `make demo` and `make package` in a fresh clone | Passed, with a compiler cache and with Debian's packages already installed. The package has 9.5 MB. |
| `apt install` of the package, into overlays of a private mount namespace | Passed. `systemd-analyze verify` accepts the three units. |
| The README's "Use it" and "A working day", with the installed binary | Passed, with 20 million headers |
| The manual's deployment with one TLS node, without systemd | `healthy`, and 9 million packets collected |
| The Python client, with `--no-index --no-build-isolation` and Debian's dependencies | Three windows equalled the tester's own count, with all their links. The manual's plain `pip install` was not verified, because that machine could not reach PyPI. |
| The manual's links | All 462 resolve in the repository. In the installed copy, 28 do not, most to `src/` and `journal/`; that is not fixed. |

The README's other command, `make test`, is a part of `.ci/run` on a clean clone.
