# IPFIX records got another sampler's rate

- Found by: an independent tester (a model)
- Symptom: 4,000,000 represented packets instead of 2,500,000.
- Cause: Every options record set the domain's rate; only `selectorId` was matched.
- Fix: `IpfixRates` keeps each rate with its scope and picks the closest match. A selection sequence has the product
  of its selectors' rates. A record without an unambiguous match has [no rate](bug-ipfix-unknown-rate.md).
- Test: `IpfixTest.RateAppliesToItsScope`
- Cost: A record with an unannounced selector no longer takes the newest rate.
