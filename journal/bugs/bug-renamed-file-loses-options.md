# A followed file that was renamed lost its decoding options

- **Found by** an independent tester (a model).
- **Symptom:** With `--input-format sflow`, a file that lost its name just after it was opened counted its 7 datagrams instead of its 70 samples.
- **Cause:** `DirectoryFollower` resolved the path again, and used default settings if that failed. A capture with the suffix of an archive got them too.
- **Fix:** the follower resolves an input without accessing the file system, and a capture with such a suffix keeps the settings.
- **Test:** `FileThatIsRenamedWhileItIsOpenedKeepsTheSettings`, `test_followed_file_keeps_the_input_format_if_its_name_is_unsupported`.
- **Cost:** none.
