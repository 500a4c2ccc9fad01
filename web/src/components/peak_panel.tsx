import type { Cut, PeakHistory, PeakStep } from "../answers";
import { type ChartRange, getChartRange } from "../chart_range";
import { getHistoryIntervalMs } from "../poll_policies";
import { useResource } from "../resource";
import { changeView, getPeakChanges, useView } from "../view";
import { LINK_METRICS } from "./chart_metrics";
import { RangeField } from "./history_panel";
import { Panel } from "./layout";
import { ResourceView } from "./resource_view";
import { TimeChart } from "./time_chart";

const PEAK_INTERVAL_MS = 5000;

function findCaveat({ peaks, skipped_peak_cuts: skippedCount }: PeakStep): string | undefined {
  const durationMs = Math.max(
    ...LINK_METRICS.map(({ peakName }) => {
      const peak = peaks[peakName];
      return peak ? Date.parse(peak.to) - Date.parse(peak.from) : 0;
    }),
  );
  const caveats = [
    skippedCount > 0 && `Intervals that are not covered: ${skippedCount}.`,
    durationMs > PEAK_INTERVAL_MS &&
      `This interval has delayed packets and spans ${Math.ceil(durationMs / 1000)} s, so its time range can count more.`,
  ];
  return caveats.filter(Boolean).join(" ") || undefined;
}

function PeakChart({ points, range }: PeakHistory & { range: ChartRange }) {
  const view = useView();
  const steps = points
    .map(({ step }) => step)
    .filter((step) => step.peak_cuts + step.skipped_peak_cuts > 0);
  if (steps.length === 0) return <p className="placeholder">No peaks in this time range</p>;
  const openPeak = (index: number, seriesIndex: number) => {
    const [step, metric] = [steps[index], LINK_METRICS[seriesIndex]];
    if (!step || !metric) return;
    const { from, to } = step.peaks[metric.peakName] ?? step;
    changeView(getPeakChanges(view, from, to));
    scrollTo(0, 0);
  };
  return (
    <>
      <TimeChart
        {...range}
        points={steps.map((step) => ({
          // A step has the intervals that begin in it.
          timeMs: PEAK_INTERVAL_MS * Math.ceil(Date.parse(step.to) / PEAK_INTERVAL_MS),
          caveat: findCaveat(step),
        }))}
        maxGapMs={1.9 * Math.max(range.stepMs, PEAK_INTERVAL_MS)}
        series={LINK_METRICS.map(({ label, color, peakName }) => ({
          label,
          color,
          values: steps.map(({ peaks }) => peaks[peakName]?.value ?? 0),
        }))}
        onSelect={openPeak}
      />
      <small>
        Each point is the highest {PEAK_INTERVAL_MS / 1000} s interval since the previous one, so no
        short scan or flood is missed; click to open it.
      </small>
    </>
  );
}

export function PeakPanel({ cut }: { cut?: Cut }) {
  const view = useView();
  const range = getChartRange(view, cut);
  const history = useResource<PeakHistory>(
    "history",
    range.parameters,
    getHistoryIntervalMs,
    view.range,
  );
  return (
    <Panel title="Peaks over time" subtitle="all feeds, without filters" controls={<RangeField />}>
      <ResourceView resource={history}>
        {({ points }) => <PeakChart points={points} range={range} />}
      </ResourceView>
    </Panel>
  );
}
