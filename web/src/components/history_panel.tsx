import type { History, QueryAnswer } from "../answers";
import type { Parameters } from "../api";
import { getHistoryIntervalMs } from "../poll_policies";
import { useResource } from "../resource";
import { changeView, useView } from "../view";
import { Panel } from "./layout";
import { ResourceView } from "./resource_view";
import { type Series, TimeChart } from "./time_chart";
import { type Options, SelectField } from "./view_fields";

const RANGES: Options = [
  ["1m", "1 minute"],
  ["5m", "5 minutes"],
  ["1h", "1 hour"],
  ["6h", "6 hours"],
  ["1d", "1 day"],
  ["7d", "7 days"],
];

interface Metric extends Omit<Series, "values"> {
  getValue: (answer: QueryAnswer) => number;
}

const UNIQUE_LINKS = {
  label: "Unique links",
  color: "#2f7de1",
  getValue: (answer: QueryAnswer) => answer.unique_links,
};

export const VOLUME_METRICS = [
  UNIQUE_LINKS,
  { label: "Packets", color: "#1f9e89", getValue: (answer: QueryAnswer) => answer.valid_packets },
];

export const LINK_METRICS = [
  UNIQUE_LINKS,
  {
    label: "Largest fan-out",
    color: "#e0821f",
    getValue: (answer: QueryAnswer) => answer.top_fan_out?.[0]?.value ?? 0,
  },
  {
    label: "Largest fan-in",
    color: "#a45bd6",
    getValue: (answer: QueryAnswer) => answer.top_fan_in?.[0]?.value ?? 0,
  },
];

function HistoryChart({ points, metrics }: History & { metrics: Metric[] }) {
  if (points.length === 0)
    return <p className="placeholder">No sealed window in this time range</p>;
  const expiredCount = points.filter((point) => "error" in point).length;
  return (
    <>
      <TimeChart
        timesMs={points.map((point) => Date.parse(point.time))}
        series={metrics.map(({ label, color, getValue }) => ({
          label,
          color,
          values: points.map((point) => ("error" in point ? NaN : getValue(point))),
        }))}
        onSelect={(index) => changeView({ at: points[index]?.time ?? "", index: "", pin: "" })}
      />
      <small>
        Each point is one sealed cut; click to open it. Times are UTC.
        {expiredCount > 0 && ` Expired points: ${expiredCount}.`}
      </small>
    </>
  );
}

/** Charts the links that pass `filters`, for the view's level and feeds. */
export function HistoryPanel({
  title,
  filters,
  metrics,
}: {
  title: string;
  metrics: Metric[];
  filters: Parameters;
}) {
  const { level, feeds, range } = useView();
  const history = useResource<History>(
    "history",
    { level, feeds, from: `-${range}`, ...filters },
    getHistoryIntervalMs,
  );
  return (
    <Panel title={title} controls={<SelectField label="Last" name="range" options={RANGES} />}>
      <ResourceView resource={history}>
        {({ points }) => <HistoryChart points={points} metrics={metrics} />}
      </ResourceView>
    </Panel>
  );
}
