import type { FeedStatus, QueryAnswer } from "../answers";
import { CutSelector } from "../components/cut_selector";
import { CutSummary, formatTimeSpan } from "../components/cut_summary";
import { HeatMapPanel } from "../components/heat_map_panel";
import { HistoryPanel, LINK_METRICS } from "../components/history_panel";
import { Statistic } from "../components/layout";
import { Menu } from "../components/menu";
import { RankingPanel, TopCountField } from "../components/ranking_panel";
import { ResourceView } from "../components/resource_view";
import { type Options, SelectField, TextField } from "../components/view_fields";
import { formatChange, formatIdList, formatInteger } from "../format";
import { getBackgroundIntervalMs, getLiveIntervalMs } from "../poll_policies";
import { useResource } from "../resource";
import { getCutParameters, getFilterParameters, isLive, useView } from "../view";

const GROUPS: Options = [
  ["32", "Address"],
  ["24", "/24"],
  ["16", "/16"],
  ["8", "/8"],
];
const BASELINES: Options = [
  ["", "None"],
  ["-1m", "1 minute ago"],
  ["-15m", "15 minutes ago"],
  ["-1h", "1 hour ago"],
  ["-1d", "1 day ago"],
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
  const placeholder = "10.0.0.0/8,1.2.3.4";
  return (
    <Menu label={`Filters: ${filterCount || "none"}`} isHighlighted={filterCount > 0}>
      <small>Lists of pseudonyms and their prefixes</small>
      <TextField label="Only sources" name="sources" placeholder={placeholder} />
      <TextField label="Only destinations" name="destinations" placeholder={placeholder} />
      <TextField label="Exclude sources" name="exclude_sources" placeholder={placeholder} />
      <TextField
        label="Exclude destinations"
        name="exclude_destinations"
        placeholder={placeholder}
      />
    </Menu>
  );
}

function Metrics({ answer, baseline }: { answer: QueryAnswer; baseline?: QueryAnswer }) {
  return (
    <>
      <CutSummary cut={answer}>
        {TOTALS.map(([name, label]) => (
          <Statistic
            key={name}
            label={label}
            value={formatInteger(answer[name])}
            note={baseline && formatChange(answer[name], baseline[name])}
          />
        ))}
      </CutSummary>
      <div className="columns rankings">
        {RANKINGS.filter(({ name }) => name in answer).map(({ name, title, subtitle, unit }) => (
          <RankingPanel
            key={name}
            title={title}
            subtitle={subtitle}
            valueTitle={unit}
            cut={answer}
            entries={answer[name] ?? []}
            total={unit === "Packets" ? answer.valid_packets : answer.unique_links}
            baseline={baseline?.[name]}
          />
        ))}
      </div>
    </>
  );
}

export function TrafficPage({ feeds }: { feeds: FeedStatus[] }) {
  const view = useView();
  const filters = getFilterParameters(view);
  const parameters = { ...getCutParameters(view), ...filters, group: view.group, top: view.top };
  const query = useResource<QueryAnswer>(
    "query",
    parameters,
    isLive(view) ? getLiveIntervalMs : null,
  );
  const baseline = useResource<QueryAnswer>(
    "query",
    view.compare ? { ...parameters, index: "", at: view.compare, top: "100" } : null,
    getBackgroundIntervalMs,
  );
  return (
    <>
      <div className="toolbar">
        <CutSelector feeds={feeds} />
        <FilterMenu />
        <SelectField label="Group by" name="group" options={GROUPS} />
        <TopCountField />
        <SelectField label="Compare with" name="compare" options={BASELINES} />
      </div>
      {view.compare && (
        <section className="toolbar" aria-label="Baseline">
          <strong>Baseline</strong>
          <ResourceView resource={baseline}>
            {(cut) =>
              `${formatTimeSpan(cut)}, feeds ${formatIdList(cut.windows.map(({ feed }) => feed))}. "new" marks an entry outside its top 100.`
            }
          </ResourceView>
        </section>
      )}
      <ResourceView resource={query}>
        {(answer) => <Metrics answer={answer} baseline={baseline.answer} />}
      </ResourceView>
      <div className="columns">
        <HistoryPanel title="Unique links over time" filters={filters} metrics={LINK_METRICS} />
        <HeatMapPanel />
      </div>
    </>
  );
}
