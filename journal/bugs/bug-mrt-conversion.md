# The manual's MRT command mislabelled routes

- **Found by** an independent tester (a model): `field/mrt_conversion_labels_path_id, field/mrt_conversion_keeps_default_route`.
- **Symptom:** ADD-PATH routes had their path id as the label, and one AS got every unrouted address.
- **Cause:** the command took field 7 and every prefix, and no test ran it.
- **Fix:** it takes field 8 of ADD-PATH lines, and omits the default route.
- **Test:** `test_mrt_conversion_of_the_manual_takes_the_origin` runs the command as printed.
- **Cost:** none.
