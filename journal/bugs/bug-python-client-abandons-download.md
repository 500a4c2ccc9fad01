# The Python client abandoned a download at a short outage

- **Found by** an independent tester (a model), in unreleased code. The client of 0.4.0 continued.
- **Symptom.** `read_links` of 80 s raised `UnavailableError` after outages of 1 s and 3 s. On a link with a long queue, downloads began again without any outage.
- **Cause.** The probe that finds a paused node also ran within a body, where a stall of 0.75 s ended the response, however much had arrived.
- **Fix.** A stalled response is awaited for as long as it has been arriving, up to `response_timeout`. So waiting costs at most what starting again does, and no constant has to fit every link.
- **Test.** `test_stalled_response_is_awaited_for_as_long_as_it_has_been_arriving`, in virtual time. The tester's export took 86 s.
- **Regression.** A second tester found that this wait could use up `retry_timeout`, so the healthy nodes were never tried. The longest body of a request no longer counts toward it (`test_time_of_a_download_is_not_part_of_retry_timeout`).
  I first excluded every body, and a third tester showed that downloads which always stall would then be repeated for 50 minutes.
- **Cost.** A node that pauses 20 s into a download is left after 20 s more, instead of 1 s.
