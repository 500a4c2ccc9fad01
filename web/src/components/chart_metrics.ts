import type { PeakName, QueryAnswer } from "../answers";
import type { Series } from "./time_chart";

export interface Metric extends Omit<Series, "values"> {
  getValue: (answer: QueryAnswer) => number;
}

interface LinkMetric extends Metric {
  peakName: PeakName;
}

const UNIQUE_LINKS: LinkMetric = {
  label: "Unique links",
  color: "#2f7de1",
  peakName: "unique_links",
  getValue: (answer) => answer.unique_links,
};

export const VOLUME_METRICS: Metric[] = [
  UNIQUE_LINKS,
  { label: "Packets", color: "#1f9e89", getValue: (answer) => answer.valid_packets ?? NaN },
];

export const LINK_METRICS: LinkMetric[] = [
  UNIQUE_LINKS,
  {
    label: "Largest fan-out",
    color: "#e0821f",
    peakName: "max_fan_out",
    getValue: (answer) => answer.top_fan_out?.[0]?.value ?? 0,
  },
  {
    label: "Largest fan-in",
    color: "#a45bd6",
    peakName: "max_fan_in",
    getValue: (answer) => answer.top_fan_in?.[0]?.value ?? 0,
  },
];
