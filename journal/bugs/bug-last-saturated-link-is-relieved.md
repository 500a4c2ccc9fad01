# The last of several equally slow links is relieved

**Found by** the script `k10_slow_retry`, which failed once.

**Symptom.** On three links of 5 Mbit/s, an evaluation of 23 s was answered after 30 to over 123 s.

**Cause.** The exchange saturates all links, and they drain at different times. The last was then "congested", so its node was overloaded, which discarded 26 s of work and moved its tiles twice (109 s).

**Fix.** No link counts as congested within a minute of the saturation of over a quarter of them.

**Test.** `OverloadDetectorTest.LastOfSeveralSaturatedLinksIsOverloadedOnlyAfterAMinute`. Six runs of the script had no relief, and took 30, 31, 31, 46, 46 and 91 s.

**Left.** The sudden delay also starts a hedge of the coordinator, so two evaluations can share the links, and an attempt of over 60 s starts again. That is the probable cause of the 91 s.

**Cost.** A really slow link is relieved up to a minute later after a general saturation.
