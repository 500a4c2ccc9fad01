# Counting sampled feeds

## Problem

One agent at 1:100 sent 1,000 samples of A, and another at 1:16384 sent 100 of B. Release 0.1.0 ranked
A first with 91%, although B sent 16 times as much. The fix must cost unsampled feeds nothing and leave
the frame codec and the tiles alone.

## Within a feed

The options were compared on paper, except the last.

| Option | The example gives | Cost |
|---|---|---|
| A weight per link in frames and layers | Exact estimates | A window's counts no longer sum to its size, which the codec, validation and 32-bit layers rely on. |
| Repeat every sample by its rate | B 1,638,400, A 100,000 | The collector does the work of the whole link, a level-17 window holds 8 samples at 1:16384, and every sFlow count of 0.1.0 changes. |
| Thin to the highest rate | B 100, A about 6 | Discards 99% of A's samples, and with them its links. The highest rate is unknown when the first samples commit. |
| Refuse a second rate | An error | Fabrics sample by port speed, so mixed rates are normal. |
| **Convert to the lowest rate known at the start** | B 16,384 ± 4, A 1,000 | Nothing changes for a feed with one rate. |

A sample of rate r gives floor((r + u) / R) headers, with u uniform in [0, R). Error diffusion would
make the total exact, but locks onto periodic traffic: with two alternating flows thinned by 2, one
vanishes. The field input with 120 samples each at 1:512 and 1:16384 gives 3,960 headers at 1:512,
which are the expected 2,027,520 packets.

A lower rate that appears later is thinned, with a warning. Lowering the feed's rate at that point would
keep every sample, but makes one window of each level mixed, and a level-27 window of a sampled feed
lasts for days. The next start lowers it if such a sample is among the first, and never raises it.

## Across feeds

Weighting needs a factor per feed in every evaluation kernel. A threshold algorithm over one evaluation
per rate could rank sources, but not links, and fails on flat traffic. Refusing the cut would disable
the default view, with its scanner rankings, in any cluster that has one sFlow feed.

So a mixed cut answers the link metrics, which do not add packets, and withholds the packet metrics.
Drill-down, heat maps and exports consist of packet counts and are refused. An operator who wants merged
packet rankings gives the collectors one `--sampling-rate`, and chooses thereby between CPU and samples.
