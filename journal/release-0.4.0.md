# Release checks of 0.4.0

These ran on the frozen source, `4268141d`, on three cores of a busy machine, unless stated otherwise.

## Upgrades of loaded clusters

`tests/compatibility/test_loaded_upgrade.py` runs a release's own binary as five nodes with TLS. It sends HTTP batches, a growing `.hdr` file, followed captures and a
spooled pipe, under checked queries and with one node killed. It also adds, names and retires feeds, revokes a credential and reveals addresses. 0.1.0 has no follower, spool or
names. The test then follows the changelog's steps 2 to 4, without a copy of the disks. It leaves an undelivered spool and an unread capture, reads the same answers, continues every input, and reads them again.

| From | Packets before, after | Exports with equal bytes | JSON answers with equal bytes, after the upgrade | After further ingest |
|---|---|---|---|---|
| 0.3.0 (`a80318c`) | 26.8, 40.1 million | 28 of 28 | 41 of 41 | 40 of 41 |
| 0.2.0 (`328751a`) | 26.8, 40.1 million | 28 of 28 | 41 of 41 | 40 of 41 |
| 0.1.0 (`5f0a155`) | 26.4, 39.7 million | 20 of 20 | 27 of 29 | 27 of 29 |

The other JSON answers are equal in every field that the release had, not counting `silent_feeds` and `peaks_to`, which describe the present. The only added field is `step`, for 0.1.0.
Its five answers with `group` are compared after appending `/16`, a change of 0.2.0. Afterwards each feed's whole matrix matched the reference, so no packet was lost or repeated.

No product bug was found. Two first versions of the test failed on documented behaviour: a time range is `open` until later frames arrive, and a history of 0.2.0 lacks the point
for a step in which only a retired feed has windows. The test now seals the range, and takes samples of named feeds.

With the three binaries present, `tests/compatibility`, `test_decoding_changes.py` and `test_repeated_inputs.py` gave 201 passed and 74 skipped. 58 skips are scenarios that a release lacks, and 16 need `build/trafmat-0.4.0`.
Building 0.1.0 needs `libpcap-dev`.

## Rolling upgrade

At `783ccf94`, eight nodes were killed and restarted in turn from the [feature versions](feature-version.md) [4, 4] to [4, 5], and the version was raised, in 18 s. Three feeds of a scan, a flood and backbone
traffic sent 3 million packets/s meanwhile. All 270 million packets were counted. The slowest of 846 queries took 0.41 s, and the answers of 78 windows were unchanged afterwards.
Both ranges were this source, so no difference of formats was exercised.

## Fixtures

`0.4.0.tar.xz` adds a feed with bytes and ports, a label table, rollups and a backup. It has no file catalog, which is a cache by inode. `0.4.0-inputs.tar.xz` has input ledgers, and `0.4.0-spools.tar.xz` encrypted records and frames.
With the product's clock 20 days ahead, 20 of the 21 tests passed on earlier copies of these fixtures. The other one asks for the test process's own time, which was not shifted.

## Installation

| Check | Result |
|---|---|
| `make demo` and `make package` in a fresh clone | Passed, with a compiler cache and with Debian's packages already installed. The package has 8.6 MB. |
| `apt-get install` of the package, into overlays of a private mount namespace | Passed. `systemd-analyze verify` accepts the node's and etcd's units. |
| The manual's deployment, with one TLS node and etcd as the user `trafmat` | `healthy`, and 6 million packets collected. The units' commands were run directly, not by systemd. |
| `pip install --no-index --no-build-isolation` from the directory, and from `git+file://…#subdirectory=python` | Both clients gave three exact answers, and read a window's 4,194,304 links. Debian's packages supplied the dependencies. |
| The README's `up`, `simulate` and "A working day", with the installed binary | Passed |

pip 23.0.1 rejects the form `trafmat[pandas] @ git+file:///…`. The README's other command, `make test`, was not run in that clone.
