# A label table's layout was guessed from its first row

- **Found by** an independent tester (a model): `answers/label_table_*, field/label_*, field/iptoasn_integer_ranges_refused`.
- **Symptom:** peering addresses became the prefixes, netmasks the ends of ranges, and a status the label. Bad first rows were skipped. All without an error.
- **Cause:** the columns came from the values of one row, and the header named only the label.
- **Fix:** the header's names decide, and what they leave open must have one reading over all rows. See [label-layout](../label-layout.md).
- **Test:** `LabelFileTest.HeaderOrAllRowsDecideTheColumns` and `AmbiguousTableIsRefusedInEveryOrder`, each in every order of the rows.
- **Cost:** a second pass over the file. Ranges under a header with unknown names, and ranges with several other columns, are now refused.
