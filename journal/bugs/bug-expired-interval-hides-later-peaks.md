# A history presented steps with traffic as empty and complete

**Found by** an independent tester (a model), with `expired_interval_hides_later_peaks`. 0.2.0 has it too.

**Symptom.** On saturated nodes with a short retention, up to 40% of the packets lay in steps with `peak_cuts=0` and `skipped_peak_cuts=0`.

**Cause.** `PeakRecorder` advances to the earliest next frame of any feed. A feed whose interval had expired reported no next frame, and so counted as idle.

**Fix.** After an expired interval, the recorder continues with the next one.

**Test.** `QueryServiceTest.IntervalsAfterAnExpiredOneAreEvaluatedOrSkipped`, which fails without the fix.

**Cost.** One lookup per expired interval. An expired interval counts as skipped even if it had no packet, which is then unknown.
