// The fields of docs/openapi.yaml that the console reads.

/** Null stands for mixed sampling rates. */
export interface Quality {
  lost_packets?: number | null;
  unknown_losses?: number;
  unobserved_seconds?: number;
  sampling_rate?: number | null;
  skipped_by_reason?: Record<string, number> | null;
}

export interface FeedWindow extends Quality {
  feed: number;
  index?: number;
  valid_begin: number;
  valid_end: number;
  sequence_begin: number;
  sequence_end: number;
  time_begin: string | null;
  time_end: string | null;
}

/** Has either `level`, or `from` and `to`. */
export interface Cut extends Quality {
  state: "sealed" | "open";
  level?: number;
  from?: string;
  to?: string;
  windows: FeedWindow[];
  silent_feeds?: number[];
  missing_feeds?: number[];
  /** Only in a pin: the missing_feeds of a higher level, which may have a window at this one. */
  omitted_feeds?: number[];
}

export interface WindowList {
  feeds: { feed: number; index_begin: number; windows: FeedWindow[] }[];
}

export interface RankedAddress {
  address: string;
  value: number;
}

export interface QueryAnswer extends Cut {
  valid_packets: number | null;
  represented_packets?: number;
  /** With weight=bytes. The values of top_sources and top_destinations are then bytes. */
  valid_bytes?: number | null;
  unique_links: number;
  max_link_packets: number | null;
  top_sources: RankedAddress[];
  top_destinations: RankedAddress[];
  top_fan_out?: RankedAddress[];
  top_fan_in?: RankedAddress[];
  // With a `group` below 32, these replace the previous two.
  top_source_links?: RankedAddress[];
  top_destination_links?: RankedAddress[];
}

export interface History {
  points: ({ time: string } & (QueryAnswer | { error: string }))[];
}

interface TimeRange {
  from: string;
  to: string;
}

export type PeakName = "unique_links" | "max_fan_out" | "max_fan_in";

export interface PeakStep extends TimeRange {
  peak_cuts: number;
  skipped_peak_cuts: number;
  /** Null stands for 0. */
  peaks: Record<PeakName, ({ value: number } & TimeRange) | null>;
}

/** A history without a level. */
export interface PeakHistory {
  points: { step: PeakStep }[];
}

export interface HeatMap extends Cut {
  source: string;
  destination: string;
  packets: number[][];
  links: number[][];
}

interface Traffic {
  sent_packets: number;
  sent_links: number;
  received_packets: number;
  received_links: number;
}

/** A port is a number, the range of the high ports, or null. */
export interface Service {
  protocol: number;
  source_port: number | string | null;
  destination_port: number | string | null;
  packets: number;
  bytes: number;
}

export interface DrillDown extends Cut, Traffic {
  weight?: "bytes";
  sent_bytes?: number;
  received_bytes?: number;
  top_services?: { sent: Service[]; received: Service[] };
  fan_out: number;
  fan_in: number;
  top_destinations: RankedAddress[];
  top_sources: RankedAddress[];
  feeds: ({ feed: number } & Traffic)[];
}

export interface Mappings {
  mappings: [{ pseudonym: string; address: string }];
}

export interface NodeStatus {
  id: number;
  http_address: string;
  zone: string;
  state: string;
  version?: string;
  safe_to_stop: boolean;
  problem?: string | null;
  etcd_reachable?: boolean;
  disk_full?: boolean;
  rebuilding_tiles?: boolean;
  standby_current?: boolean;
  corrupt_segments?: number;
  resident_bytes?: number;
  disk_used_bytes?: number;
  disk_available_bytes?: number;
  tiles?: number;
  tile_memory_bytes?: number;
}

export interface FeedStatus extends Quality {
  feed: number;
  name?: string;
  former_names?: string[];
  state: string;
  leader: number | null;
  problem: string | null;
  replicas?: number[];
  valid_packets?: number;
  skipped_packets?: number;
  last_acknowledged?: string;
  lag_seconds?: number;
  stored_bytes?: number;
  degraded_segments?: number;
}

export interface EtcdStatus {
  etcd_address: string;
  problem: string | null;
  version?: string;
  database_bytes?: number;
}

export interface ClusterStatus {
  healthy: boolean;
  feature_version: number;
  max_feature_version: number;
  warnings: string[];
  unreported_logs: number;
  fault_tolerance: { nodes: number; zones: number; limits: string[] };
  etcd: EtcdStatus[];
  degraded_segments: number;
  repair_pending_bytes: number;
  publisher: { problem?: string | null };
  nodes: NodeStatus[];
  feeds: FeedStatus[];
}
