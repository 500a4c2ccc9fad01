# IPFIX rates with an unlisted scope overwrote each other

Found by an independent tester (a model).

- **Symptom.** 2,000,000 represented packets for 1,010,000.
- **Cause.** The scope was a fixed list of eight elements, and the template's scope count was ignored.
- **Fix.** Every scope field of an options template is part of the scope. A held record that was read without such a field gets no rate by guessing.
- **Tests.** `IpfixTest.AnyElementCanBeTheScopeOfARate`.
- **Cost.** Snapshot version 3 for such exporters.
