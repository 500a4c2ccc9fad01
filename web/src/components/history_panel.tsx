import type { Cut, History } from "../answers";
import type { Parameters } from "../api";
import { type ChartRange, getChartRange } from "../chart_range";
import { getFeeds } from "../cut";
import { describeFeeds, useFeeds } from "../feeds";
import { formatUnobserved, isUnobserved } from "../format";
import { getHistoryIntervalMs } from "../poll_policies";
import { useResource } from "../resource";
import { changeView, getTimeChanges, useView } from "../view";
import type { Metric } from "./chart_metrics";
import { Panel } from "./layout";
import { ResourceView } from "./resource_view";
import { TimeChart } from "./time_chart";
import { type Options, SelectField } from "./view_fields";

const RANGES: Options = [
  ["1m", "1 minute"],
  ["5m", "5 minutes"],
  ["1h", "1 hour"],
  ["6h", "6 hours"],
  ["1d", "1 day"],
  ["7d", "7 days"],
];

/** Returns the interval from which the absence of points means an interruption of the traffic. */
function getMaxGapMs(timesMs: number[], stepMs: number): number {
  const intervalsMs = timesMs
    .slice(1)
    .map((timeMs, index) => timeMs - (timesMs[index] ?? timeMs))
    .sort((left, right) => left - right);
  const usualMs = intervalsMs.length > 1 ? intervalsMs[(intervalsMs.length - 1) >> 1] : 0;
  return 2.5 * Math.max(usualMs ?? 0, stepMs);
}

function HistoryChart({
  points,
  metrics,
  range,
}: History & { metrics: Metric[]; range: ChartRange }) {
  const view = useView();
  const feeds = useFeeds();
  if (points.length === 0)
    return <p className="placeholder">No sealed window in this time range</p>;
  const findCaveat = (cut: Cut) => {
    const silentFeeds = getFeeds(cut).filter((feed) => cut.silent_feeds?.includes(feed));
    if (silentFeeds.length > 0)
      return `Counts an old window of the silent ${describeFeeds(feeds, silentFeeds)}.`;
    if (cut.missing_feeds?.length)
      return `Omits ${describeFeeds(feeds, cut.missing_feeds)}, without a sealed window.`;
    if (cut.lost_packets || cut.unknown_losses) return "Packets were lost.";
    return isUnobserved(cut) ? `No input covered ${formatUnobserved(cut)}.` : undefined;
  };
  const chartPoints = points.map((point) => ({
    timeMs: Date.parse(point.time),
    caveat: "error" in point ? undefined : findCaveat(point),
  }));
  const expiredCount = points.filter((point) => "error" in point).length;
  return (
    <>
      <TimeChart
        {...range}
        points={chartPoints}
        maxGapMs={getMaxGapMs(
          chartPoints.map(({ timeMs }) => timeMs),
          range.stepMs,
        )}
        series={metrics.map(({ label, color, getValue }) => ({
          label,
          color,
          values: points.map((point) => ("error" in point ? NaN : getValue(point))),
        }))}
        onSelect={(index) => changeView(getTimeChanges(view, points[index]?.time ?? ""))}
      />
      <small>
        Each point is one sealed cut; click to open it. Windows between the points are not shown.
        Times are UTC.
        {chartPoints.some(({ caveat }) => caveat) &&
          " Hollow points lost packets, have unobserved time, or count an old window of a silent feed."}
        {expiredCount > 0 && ` Expired points: ${expiredCount}.`}
      </small>
    </>
  );
}

export function RangeField() {
  return <SelectField label="Span" name="range" options={RANGES} />;
}

interface HistoryPanelProps {
  title: string;
  /** The cut that the page shows. */
  cut?: Cut;
  metrics: Metric[];
  filters: Parameters;
}

/** Charts the links that pass `filters`, for the view's level and feeds. */
export function HistoryPanel({ title, cut, filters, metrics }: HistoryPanelProps) {
  const view = useView();
  const range = getChartRange(view, cut);
  const subject = { level: view.level, feeds: view.feeds, ...filters };
  const history = useResource<History>(
    "history",
    { ...subject, ...range.parameters },
    getHistoryIntervalMs,
    JSON.stringify([subject, view.range]),
  );
  return (
    <Panel title={title} subtitle={`level ${view.level}`} controls={<RangeField />}>
      <ResourceView resource={history}>
        {({ points }) => <HistoryChart points={points} metrics={metrics} range={range} />}
      </ResourceView>
    </Panel>
  );
}
