# Archives and unknown compression counted as headers

- Found by: an independent tester (a model)
- Symptom: Invented links from a damaged `.hdr.gz`, `lz4 -l` and a piped tar archive.
- Cause: Data without a supported signature was taken for headers.
- Fix: Undefined statuses are refused together with a compression suffix, a tar header or the signature of an
  unsupported format.
- Test: `StreamSourceTest.ArchiveOrUnsupportedCompressionIsNoHdrStream`
- Cost: None known.
