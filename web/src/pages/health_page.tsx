import { useState } from "react";
import type { ClusterStatus, EtcdStatus, FeedStatus, NodeStatus } from "../answers";
import { Badge, type Column, Panel, Statistic, Table } from "../components/layout";
import { ResourceView } from "../components/resource_view";
import { formatFeed } from "../feeds";
import {
  UNKNOWN_VALUE,
  formatBytes,
  formatInteger,
  formatLoss,
  formatSamplingRate,
  formatTime,
  formatUnobserved,
} from "../format";
import type { ResourceState } from "../resource";

function describeNodeProblems(node: NodeStatus): string {
  return [
    node.problem,
    node.disk_full && "disk full",
    node.etcd_reachable === false && "etcd unreachable",
    node.rebuilding_tiles && "rebuilding tiles",
    node.standby_current === false && "copying standby layers",
    node.corrupt_segments && `corrupt segments: ${node.corrupt_segments}`,
  ]
    .filter(Boolean)
    .join("; ");
}

function describeSkippedPackets(feed: FeedStatus): string {
  return Object.entries(feed.skipped_by_reason ?? {})
    .map(([reason, count]) => `${reason}: ${formatInteger(count)}`)
    .join("\n");
}

const NODE_COLUMNS: Column<NodeStatus>[] = [
  { title: "Node", isText: true, renderCell: (node) => node.id },
  { title: "State", isText: true, renderCell: (node) => <Badge state={node.state} /> },
  { title: "Address", isText: true, renderCell: (node) => node.http_address },
  { title: "Zone", isText: true, renderCell: (node) => node.zone },
  { title: "Version", isText: true, renderCell: (node) => node.version ?? UNKNOWN_VALUE },
  { title: "Safe to stop", isText: true, renderCell: (node) => (node.safe_to_stop ? "yes" : "no") },
  { title: "Resident memory", renderCell: (node) => formatBytes(node.resident_bytes) },
  { title: "Tiles", renderCell: (node) => formatInteger(node.tiles) },
  { title: "Tile memory", renderCell: (node) => formatBytes(node.tile_memory_bytes) },
  { title: "Disk used", renderCell: (node) => formatBytes(node.disk_used_bytes) },
  { title: "Disk available", renderCell: (node) => formatBytes(node.disk_available_bytes) },
  { title: "Problem", isText: true, renderCell: describeNodeProblems },
];

const FEED_COLUMNS: Column<FeedStatus & { packetRate?: number }>[] = [
  { title: "Feed", isText: true, renderCell: (feed) => formatFeed([feed], feed.feed) },
  { title: "State", isText: true, renderCell: (feed) => <Badge state={feed.state} /> },
  { title: "Packets/s", renderCell: (feed) => formatInteger(feed.packetRate) },
  { title: "Valid packets", renderCell: (feed) => formatInteger(feed.valid_packets) },
  {
    title: "Skipped",
    renderCell: (feed) => (
      <abbr title={describeSkippedPackets(feed)}>{formatInteger(feed.skipped_packets)}</abbr>
    ),
  },
  { title: "Lost", renderCell: formatLoss },
  { title: "Sampling", renderCell: (feed) => formatSamplingRate(feed.sampling_rate) },
  { title: "Unobserved", renderCell: formatUnobserved },
  { title: "Last batch (UTC)", renderCell: (feed) => formatTime(feed.last_acknowledged) },
  { title: "Lag (s)", renderCell: (feed) => feed.lag_seconds?.toFixed(1) ?? UNKNOWN_VALUE },
  { title: "Leader", renderCell: (feed) => feed.leader ?? UNKNOWN_VALUE },
  { title: "Replicas", renderCell: (feed) => feed.replicas?.join(", ") ?? UNKNOWN_VALUE },
  { title: "Stored", renderCell: (feed) => formatBytes(feed.stored_bytes) },
  { title: "Degraded segments", renderCell: (feed) => formatInteger(feed.degraded_segments) },
  { title: "Problem", isText: true, renderCell: (feed) => feed.problem },
];

const ETCD_COLUMNS: Column<EtcdStatus>[] = [
  { title: "Address", isText: true, renderCell: (member) => member.etcd_address },
  { title: "Version", isText: true, renderCell: (member) => member.version ?? UNKNOWN_VALUE },
  { title: "Database", renderCell: (member) => formatBytes(member.database_bytes) },
  { title: "Problem", isText: true, renderCell: (member) => member.problem },
];

interface StatusSample {
  status: ClusterStatus;
  timeMs: number;
}

/** Adds each feed's rate of valid packets since the previous sample. */
function useFeedRates(sample: StatusSample) {
  const [[previous, current], setSamples] = useState([sample, sample]);
  if (current.status !== sample.status) setSamples([current, sample]);
  const elapsedSeconds = (current.timeMs - previous.timeMs) / 1000;
  const previousCounts = new Map(
    previous.status.feeds.map((feed) => [feed.feed, feed.valid_packets]),
  );
  return current.status.feeds.map((feed) => {
    const rate =
      ((feed.valid_packets ?? NaN) - (previousCounts.get(feed.feed) ?? NaN)) / elapsedSeconds;
    return { ...feed, packetRate: Number.isFinite(rate) ? rate : undefined };
  });
}

function formatStateCount(members: { state: string }[], state: string): string {
  return `${members.filter((member) => member.state === state).length} of ${members.length}`;
}

/** fault_tolerance is that of the healthy cluster. Otherwise only safe_to_stop is known. */
function formatFaultTolerance(status: ClusterStatus): string {
  const canLoseAnyNode = status.nodes.every((node) => node.state === "down" || node.safe_to_stop);
  const { nodes, zones } = status.healthy
    ? status.fault_tolerance
    : { nodes: Math.min(status.fault_tolerance.nodes, canLoseAnyNode ? 1 : 0), zones: 0 };
  return `${nodes} ${nodes === 1 ? "node" : "nodes"}${zones > 0 ? " or a zone" : ""}`;
}

function Health(sample: StatusSample) {
  const { status } = sample;
  const feeds = useFeedRates(sample);
  const note = status.unreported_logs > 0 ? "or more" : undefined;
  return (
    <>
      <section className="panel summary" aria-label="Cluster">
        <Statistic label="Nodes up" value={formatStateCount(status.nodes, "up")} />
        <Statistic
          label="Active feeds"
          value={formatStateCount(
            feeds.filter(({ state }) => state !== "retired"),
            "active",
          )}
        />
        <Statistic
          label="Degraded segments"
          value={formatInteger(status.degraded_segments)}
          note={note}
        />
        <Statistic
          label="Pending repair"
          value={formatBytes(status.repair_pending_bytes)}
          note={note}
        />
        <Statistic label="Can lose" value={formatFaultTolerance(status)} />
        <Statistic
          label="Feature version"
          value={String(status.feature_version)}
          note={
            status.max_feature_version > status.feature_version
              ? `can be raised to ${status.max_feature_version}`
              : undefined
          }
        />
      </section>
      {status.publisher.problem && <p className="notice">Publisher: {status.publisher.problem}</p>}
      {status.warnings.map((warning) => (
        <p key={warning} className="notice">
          Warning: {warning}
        </p>
      ))}
      <Panel title="Feeds">
        <Table columns={FEED_COLUMNS} rows={feeds} getKey={(feed) => feed.feed} />
      </Panel>
      <Panel title="Nodes">
        <Table columns={NODE_COLUMNS} rows={status.nodes} getKey={(node) => node.id} />
        {status.fault_tolerance.limits.map((limit) => (
          <p key={limit}>Limit: {limit}</p>
        ))}
      </Panel>
      <Panel title="etcd">
        <Table columns={ETCD_COLUMNS} rows={status.etcd} getKey={(member) => member.etcd_address} />
      </Panel>
    </>
  );
}

export function HealthPage({ status }: { status: ResourceState<ClusterStatus> }) {
  return (
    <ResourceView resource={status}>
      {(answer) => <Health status={answer} timeMs={status.answerTimeMs ?? NaN} />}
    </ResourceView>
  );
}
