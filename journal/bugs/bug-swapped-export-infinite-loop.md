# A `byte_order=swapped` export looped forever

Found by an independent tester (a model). A link from 255.255.255.255 to itself made a worker allocate until the node was killed.

- **Cause.** The export sorted `hwy::K64V64` pairs, which compare only their keys. The link with the key 2^64-1 could
  come back with the count of the sort's padding, and was then divided into 2^32 layers.
- **Fix.** It sorts `hwy::uint128_t` with the count in the low half, so only identical entries compare equal.
- **Elsewhere.** The other vectorized sort has plain keys. `merge_links` removes the link with its sentinel key first.
- **Test.** `MatrixExportTest.SwappedExtremeAddressesAreExactForEveryLinkCount`, which did not end before.
- **Cost.** Not measured; the entries have the same size.
