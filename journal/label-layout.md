# A label table has one reading, or is refused

## Problem

Nine reports showed ordinary tables that were misread without an error. The parser took its columns from the values of the first row, so an empty cell,
a second address or the order of the rows changed the meaning of the whole file.

## Options

| Option | Verdict |
|---|---|
| More rules on the first row | Each report would be one more case, and the order would still matter. |
| Options that name the columns | A new feature, and the default would still guess. |
| Require a header | pfx2as, pyasn and iptoasn have none. |
| Try every layout on all rows, and accept if exactly one passes | A typing error in the right column makes a wrong layout the only one that passes. Its error cannot name the bad line either. |
| **Names first; then one profile of all rows; then a strict second pass** | Chosen. The profile counts by majority, so one bad cell does not change the reading, and the second pass refuses that cell with its line. |

The profile also bounds the prefixes and the label bytes, so an upload reserves its memory before it allocates any. The cost is a second pass: `analyze --labels` with a pfx2as file of a million rows
took 1.02, 1.05 and 1.18 s of CPU time, against 0.73, 0.68 and 0.76 s for 0.4.0, alternating on a busy machine. Its peak memory fell from 135 to 116 MiB.
`variants` found no misread in 101 variants of two tables, and one refusal of an ordinary form: a length written with an exponent.

## Evidence that the profile uses

- A column can be a length only if it leaves no host bit in most addresses. `ip,vlan,customer` with real hosts is therefore read as hosts.
- If it can be a length, but the header names a label and not that column, both readings are possible, and the file is refused.
- Two unnamed address columns are a range only without any header. Under `ip,gateway` or `network,broadcast` they are not, and no list of names covers every language.

## What a tester found in the first version

Within 20 minutes, an independent tester (a model) had four misreads and three refusals of ordinary tables, most of them regressions. The misreads had one cause: *hosts* was the default when no
length was recognized. It is now a reading that needs evidence too: no other column may be a size, a mask or a last address. The refusals came from taking a title or a comment for the header,
and from refusing an upload by an upper bound instead of its true size.

## What cannot be decided

A first line with unknown words and no digit in the prefix column, such as `unknown,Acme`, is taken for a header. It has no address, so no label is lost.
An unquoted delimiter in a label is invisible if the header has a later column that the row leaves empty.
