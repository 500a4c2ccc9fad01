import type { QueryAnswer } from "../answers";
import { BASELINE_TOP_COUNT, type Baseline, useBaseline } from "../baseline";
import { LINK_METRICS } from "../components/chart_metrics";
import { CutSelector } from "../components/cut_selector";
import { CoverageBadges, CutSummary } from "../components/cut_summary";
import { HeatMapPanel } from "../components/heat_map_panel";
import { HistoryPanel } from "../components/history_panel";
import { Statistic } from "../components/layout";
import { Menu } from "../components/menu";
import { NotSealedNotice } from "../components/not_sealed_notice";
import { PeakPanel } from "../components/peak_panel";
import { RankingPanel, TopCountField, WeightField } from "../components/ranking_panel";
import { ResourceView } from "../components/resource_view";
import { type Options, SelectField, TextField } from "../components/view_fields";
import { formatTimeSpan } from "../cut";
import { formatChange, formatCompact, formatInteger } from "../format";
import { getQueryIntervalMs } from "../poll_policies";
import { findPrefixListError } from "../prefix";
import { useResource } from "../resource";
import {
  getCutParameters,
  getFilterParameters,
  getWeightParameters,
  isLive,
  useView,
} from "../view";

const GROUPS: Options = [
  ["32", "Address"],
  ["24", "/24"],
  ["16", "/16"],
  ["8", "/8"],
];
const BASELINES: Options = [
  ["", "None"],
  ["-1m", "1 minute earlier"],
  ["-15m", "15 minutes earlier"],
  ["-1h", "1 hour earlier"],
  ["-1d", "1 day earlier"],
];

const TOTALS = [
  ["unique_links", "Unique links"],
  ["valid_packets", "Valid packets"],
  ["max_link_packets", "Packets on the largest link"],
] as const;

const RANKINGS = [
  { name: "top_sources", title: "Top sources", subtitle: "send the most", unit: "Packets" },
  { name: "top_fan_out", title: "Fan-out", subtitle: "reach the most destinations", unit: "Links" },
  { name: "top_fan_in", title: "Fan-in", subtitle: "draw the most sources", unit: "Links" },
  {
    name: "top_source_links",
    title: "Source prefixes",
    subtitle: "have the most links",
    unit: "Links",
  },
  {
    name: "top_destination_links",
    title: "Destination prefixes",
    subtitle: "have the most links",
    unit: "Links",
  },
  {
    name: "top_destinations",
    title: "Top destinations",
    subtitle: "receive the most",
    unit: "Packets",
  },
] as const;

function FilterMenu() {
  const filterCount = Object.values(getFilterParameters(useView())).filter(Boolean).length;
  const fieldProps = { placeholder: "10.0.0.0/8,1.2.3.4", findError: findPrefixListError };
  return (
    <Menu label={`Filters: ${filterCount || "none"}`} isHighlighted={filterCount > 0}>
      <small>Lists of pseudonyms and their prefixes</small>
      <TextField label="Only sources" name="sources" {...fieldProps} />
      <TextField label="Only destinations" name="destinations" {...fieldProps} />
      <TextField label="Exclude sources" name="exclude_sources" {...fieldProps} />
      <TextField label="Exclude destinations" name="exclude_destinations" {...fieldProps} />
    </Menu>
  );
}

function BaselineSummary({ baseline }: { baseline: Baseline }) {
  return (
    <section className="toolbar" aria-label="Baseline">
      <strong>Baseline</strong>
      {baseline.obstacle ?? (
        <ResourceView resource={baseline} notSealed="No window had been sealed then.">
          {(cut) => (
            <div className="toolbar">
              {formatTimeSpan(cut)}. "new" marks an entry outside its top {BASELINE_TOP_COUNT}.
              <CoverageBadges cut={cut} />
            </div>
          )}
        </ResourceView>
      )}
    </section>
  );
}

function Metrics({ answer, baseline }: { answer: QueryAnswer; baseline?: QueryAnswer }) {
  const { valid_packets: packetCount, represented_packets: representedCount } = answer;
  const { valid_bytes: byteCount } = answer;
  const totals = { Packets: byteCount ?? packetCount, Links: answer.unique_links };
  return (
    <>
      <CutSummary cut={answer} baseline={baseline} exportFilters={[getFilterParameters(useView())]}>
        {TOTALS.map(([name, label]) => (
          <Statistic
            key={name}
            label={label}
            value={formatInteger(answer[name])}
            note={
              baseline && answer[name] !== null
                ? formatChange(answer[name], baseline[name] ?? 0)
                : undefined
            }
          />
        ))}
        {byteCount !== undefined && (
          <Statistic label="Valid bytes" value={formatInteger(byteCount)} />
        )}
        {representedCount !== undefined && (
          <Statistic label="Represented packets" value={formatCompact(representedCount)} />
        )}
      </CutSummary>
      {packetCount === null && (
        <p className="notice" role="status">
          Packet counts are withheld, because samples of different rates cannot be added. Select
          feeds with one sampling rate.
        </p>
      )}
      <div className="columns rankings">
        {RANKINGS.filter(({ name, unit }) => name in answer && totals[unit] !== null).map(
          ({ name, title, subtitle, unit }) => (
            <RankingPanel
              key={name}
              title={title}
              subtitle={subtitle}
              valueTitle={unit === "Packets" && byteCount !== undefined ? "Bytes" : unit}
              cut={answer}
              entries={answer[name] ?? []}
              total={totals[unit] ?? 0}
              baseline={baseline?.[name]}
            />
          ),
        )}
      </div>
    </>
  );
}

export function TrafficPage() {
  const view = useView();
  const filters = getFilterParameters(view);
  const options = { ...filters, group: view.group, ...getWeightParameters(view) };
  const query = useResource<QueryAnswer>(
    "query",
    { ...getCutParameters(view), ...options, top: view.top },
    isLive(view) ? getQueryIntervalMs : null,
  );
  const baseline = useBaseline(query.answer, options);
  const isComparable = !baseline.obstacle && !baseline.error;
  return (
    <>
      <div className="toolbar">
        <CutSelector cut={query.answer} />
        <FilterMenu />
        <SelectField label="Group by" name="group" options={GROUPS} />
        <WeightField />
        <TopCountField />
        <SelectField
          label="Compare with"
          name="compare"
          otherChanges={{ baseline: "" }}
          options={BASELINES}
        />
      </div>
      {view.compare && query.answer && <BaselineSummary baseline={baseline} />}
      <ResourceView resource={query} notSealed={<NotSealedNotice />}>
        {(answer) => (
          <Metrics answer={answer} baseline={isComparable ? baseline.answer : undefined} />
        )}
      </ResourceView>
      <div className="columns">
        <HistoryPanel
          title="Unique links over time"
          cut={query.answer}
          filters={filters}
          metrics={LINK_METRICS}
        />
        <HeatMapPanel />
      </div>
      <PeakPanel cut={query.answer} />
    </>
  );
}
