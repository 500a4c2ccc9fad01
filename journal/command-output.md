# What commands write

**The cut in CSV.** A partial answer looked complete. More columns would repeat up to 1,024 windows on
every row, and comment lines break spreadsheets. The cut therefore follows as rows of the same four columns,
so `grep top_fan_in | cut -d, -f3` still works. The rows come from every field that is no metric, and
`lost_packets` and time ranges appeared in them without a change. The cost: `value` is no longer all numbers.

**Prefixes.** Adding the length only in the command line would have left the same mistake to users of the
API and of Python, so the API changed.

**A real address sent to `reveal`.** No node can tell it from a pseudonym, and the audit must say what was
revealed. Applying Crypto-PAn once more was rejected: anyone who guesses a revealed pseudonym would learn a
pair of the cluster's map. Records now hold the list in AES-GCM under a derived key. That left the listing,
which showed the mistaken value to any operator. Hiding only values that occur in no matrix would need a scan of
all retained windows, and misjudges expired traffic and prefixes. A digest with a search parameter can be inverted
by trying all 2^32 values. So the values are listed only to a credential that also has the role `reveal`, which may see any
real address. The cost: an operator needs that second credential to see what was revealed, and not only by whom.

**Replacing files.** Comparing `-o` with the paths in `cluster.json` misses every key that an analyst's file
does not name, so the contents decide. No export is exactly 32 bytes long.

**Peak memory of the smallest nodes.** A test once saw 200 MiB against a limit of 192. The first guess was
`ru_maxrss`, which survives `exec`; but the launcher, `up`, peaks at 31 MiB, and `VmHWM` agreed within 3 MiB.
The node itself kept freed pages between two polls of the allocator monitor. The highest peak of three nodes,
in 40 runs of the test's steps on a loaded machine:

| | Median | Highest | Runs above 160 MiB |
|---|---|---|---|
| 0.1.0 | 145 MiB | 177 MiB | 7 |
| Freed pages returned at once below 384 MiB | 134 MiB | 156 MiB | 0 |

The two series ran one after the other, and neither reproduced 200 MiB. `peak_resident_bytes` now reads
`VmHWM`, because a larger launcher would have been counted.
