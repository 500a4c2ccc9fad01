import type { DrillDown } from "../answers";
import { VOLUME_METRICS } from "../components/chart_metrics";
import { CutSelector } from "../components/cut_selector";
import { CutSummary } from "../components/cut_summary";
import { FeedLabel } from "../components/feed_label";
import { HistoryPanel } from "../components/history_panel";
import { type Column, Panel, Statistic, Table } from "../components/layout";
import { NotSealedNotice } from "../components/not_sealed_notice";
import { RankingPanel, TopCountField, WeightField } from "../components/ranking_panel";
import { ResourceView } from "../components/resource_view";
import { RevealButton } from "../components/reveal_button";
import { ServicePanel } from "../components/service_panel";
import { formatInteger } from "../format";
import { getScanIntervalMs } from "../poll_policies";
import { useResource } from "../resource";
import {
  NO_FILTERS,
  changeView,
  getCutParameters,
  getFilterParameters,
  getPin,
  getWeightParameters,
  isLive,
  useView,
} from "../view";

const NETWORK_RANKINGS = { ...NO_FILTERS, address: "", clicked: "", group: "16" };

const FEED_COLUMNS: Column<DrillDown["feeds"][number]>[] = [
  { title: "Feed", isText: true, renderCell: (row) => <FeedLabel feed={row.feed} /> },
  { title: "Sent packets", renderCell: (row) => formatInteger(row.sent_packets) },
  { title: "Sent links", renderCell: (row) => formatInteger(row.sent_links) },
  { title: "Received packets", renderCell: (row) => formatInteger(row.received_packets) },
  { title: "Received links", renderCell: (row) => formatInteger(row.received_links) },
];

/** Only the refusal of services=true names the feeds without ports. */
function MissingPortsNotice() {
  const view = useView();
  const { address } = view;
  const { error } = useResource<DrillDown>(
    "drill-down",
    address ? { ...getCutParameters(view), address, top: "1", services: "true" } : null,
    null,
  );
  return (
    <small>
      Ports are shown only if every packet of the selected feeds has them.
      {error?.status === 400 && ` ${error.message}.`}
    </small>
  );
}

function Peers({ answer }: { answer: DrillDown }) {
  const { address } = useView();
  const { weight = "packets", top_services: services } = answer;
  const valueTitle = weight === "bytes" ? "Bytes" : "Packets";
  const sentTotal = answer[`sent_${weight}`] ?? 0;
  const receivedTotal = answer[`received_${weight}`] ?? 0;
  return (
    <>
      <CutSummary cut={answer} exportFilters={[{ sources: address }, { destinations: address }]}>
        <Statistic label="Sent packets" value={formatInteger(answer.sent_packets)} />
        <Statistic label="Fan-out" value={formatInteger(answer.fan_out)} />
        <Statistic label="Received packets" value={formatInteger(answer.received_packets)} />
        <Statistic label="Fan-in" value={formatInteger(answer.fan_in)} />
        {answer.sent_bytes !== undefined && (
          <>
            <Statistic label="Sent bytes" value={formatInteger(answer.sent_bytes)} />
            <Statistic label="Received bytes" value={formatInteger(answer.received_bytes)} />
          </>
        )}
      </CutSummary>
      {!services && <MissingPortsNotice />}
      {services && (
        <div className="columns">
          <ServicePanel
            title="Sent services"
            services={services.sent}
            weight={weight}
            total={sentTotal}
          />
          <ServicePanel
            title="Received services"
            services={services.received}
            weight={weight}
            total={receivedTotal}
          />
        </div>
      )}
      <div className="columns peers">
        <RankingPanel
          title="Sends to"
          subtitle="top destinations"
          valueTitle={valueTitle}
          cut={answer}
          entries={answer.top_destinations}
          total={sentTotal}
        />
        <RankingPanel
          title="Receives from"
          subtitle="top sources"
          valueTitle={valueTitle}
          cut={answer}
          entries={answer.top_sources}
          total={receivedTotal}
        />
        <Panel title="By feed">
          <Table columns={FEED_COLUMNS} rows={answer.feeds} getKey={(row) => row.feed} />
        </Panel>
      </div>
    </>
  );
}

export function DrillDownPage() {
  const view = useView();
  const { address, top } = view;
  const drillDown = useResource<DrillDown>(
    "drill-down",
    address ? { ...getCutParameters(view), ...getWeightParameters(view), address, top } : null,
    isLive(view) ? getScanIntervalMs : null,
  );
  // A filtered history costs one evaluation per point, so it is loaded on request.
  const isHistoryShown = view.history !== "";
  const networkRankings = { ...NETWORK_RANKINGS, pin: getPin(view) };
  return (
    <>
      <div className="toolbar">
        <CutSelector cut={drillDown.answer} />
        <WeightField />
        <TopCountField />
      </div>
      <div className="toolbar">
        <h2 className="address-title">
          <small>Pseudonym</small> <code>{address}</code>
        </h2>
        <button onClick={() => changeView({ history: isHistoryShown ? "" : "shown" })}>
          {isHistoryShown ? "Hide history" : "Show history"}
        </button>
        <button onClick={() => changeView({ ...networkRankings, sources: address })}>
          Target networks
        </button>
        <button onClick={() => changeView({ ...networkRankings, destinations: address })}>
          Source networks
        </button>
        <RevealButton pseudonym={address} />
      </div>
      {Object.values(getFilterParameters(view)).some(Boolean) && (
        <p className="notice" role="status">
          This page ignores the filters of the Traffic page, and counts all traffic of the address.
        </p>
      )}
      <ResourceView resource={drillDown} notSealed={<NotSealedNotice />}>
        {(answer) => <Peers answer={answer} />}
      </ResourceView>
      {isHistoryShown && (
        <div className="columns">
          <HistoryPanel
            title="Sent over time"
            cut={drillDown.answer}
            metrics={VOLUME_METRICS}
            filters={{ sources: address }}
          />
          <HistoryPanel
            title="Received over time"
            cut={drillDown.answer}
            metrics={VOLUME_METRICS}
            filters={{ destinations: address }}
          />
        </div>
      )}
    </>
  );
}
