// Everything that the user selects is stored in the URL fragment, so any view can be shared.

import { useMemo, useSyncExternalStore } from "react";
import type { Cut } from "./answers";
import { type Parameters, encodeParameters } from "./api";
import { getEndTimeMs, getSequenceEnds } from "./cut";
import { encodeTime } from "./time";

/** Rankings of the API's maximum length would block the page for seconds at each refresh. */
const MAX_TOP_COUNT = 100;

export const MIN_LEVEL = 17;

const DEFAULT_VIEW = {
  page: "traffic",
  address: "",
  level: "20",
  feeds: "",
  index: "",
  at: "",
  /** With `to`, a time range that overrides `level`, `index` and `at`. */
  from: "",
  to: "",
  /** FEED:INDEX pairs or FROM/TO[/FEED:SEQUENCE pairs], which override the selection above. See makePin. */
  pin: "",
  /** The same, for the cut in which `address` was clicked. It ends with the drill-down. */
  clicked: "",
  /** The same, for the baseline that was shown when `pin` was made. */
  baseline: "",
  /** While an earlier time is open: the changes that Back to live applies, as a query string. */
  resume: "",
  history: "",
  top: "10",
  group: "32",
  weight: "packets",
  compare: "",
  sources: "",
  destinations: "",
  exclude_sources: "",
  exclude_destinations: "",
  range: "5m",
  map_source: "0.0.0.0/0",
  map_destination: "0.0.0.0/0",
  map_metric: "links",
  /** The name of a label table; empty for the first. */
  labels: "",
  /** The version of that table that was shown when `pin` was made. */
  label_version: "",
  label_metric: "packets",
  /** The report page has its own period, because it can be far longer than a cut. */
  report_from: "-1d",
  report_to: "",
  report_step: "",
  report_group: "32",
  report_weight: "packets",
  report_compare: "",
};

export type View = typeof DEFAULT_VIEW;

export const UNPIN = { pin: "", clicked: "", baseline: "", label_version: "" };
export const NO_SELECTOR = { ...UNPIN, index: "", at: "", from: "", to: "", resume: "" };
export const NO_FILTERS = {
  sources: "",
  destinations: "",
  exclude_sources: "",
  exclude_destinations: "",
};

const PIN_MARKS = ["silent_feeds", "missing_feeds", "omitted_feeds"] as const;

function parseView(fragment: string): View {
  const parameters = new URLSearchParams(fragment.slice(1));
  const view = Object.fromEntries(
    Object.entries(DEFAULT_VIEW).map(([name, value]) => [name, parameters.get(name) ?? value]),
  ) as View;
  // As in the API, a group that is no prefix length names a label table.
  if (/^[a-z]/i.test(view.group))
    Object.assign(view, { page: "labels", labels: view.group, group: DEFAULT_VIEW.group });
  return Number(view.top) > MAX_TOP_COUNT ? { ...view, top: `${MAX_TOP_COUNT}` } : view;
}

function addListener(listener: () => void): () => void {
  addEventListener("hashchange", listener);
  return () => removeEventListener("hashchange", listener);
}

export function useView(): View {
  const fragment = useSyncExternalStore(addListener, () => location.hash);
  return useMemo(() => parseView(fragment), [fragment]);
}

/** An empty value in `changes` restores that field's default. */
export function makeViewUrl(view: View, changes: Partial<View>): string {
  const entries = Object.entries({ ...view, ...changes }).filter(
    ([name, value]) => value !== DEFAULT_VIEW[name as keyof View],
  );
  // A browser scrolls to the top for an empty fragment.
  return `#${encodeParameters(Object.fromEntries(entries)) || "page=traffic"}`;
}

export function changeView(changes: Partial<View>, url: { hash: string } = location): void {
  url.hash = makeViewUrl(parseView(url.hash), changes);
}

/**
 * Returns the `pin` that selects `cut` again. Open windows cannot be pinned. The answer to an index
 * has no PIN_MARKS, so they follow the pairs, as in 0:7,1:3~silent_feeds:1. An open time range
 * also has the end of each feed, because further packets can join it.
 */
export function makePin(cut: Cut): string {
  if (cut.from && cut.to)
    return `${cut.from}/${cut.to}${cut.state === "open" ? `/${getSequenceEnds(cut)}` : ""}`;
  if (cut.state !== "sealed") return "";
  const marks = PIN_MARKS.map((name) => (cut[name]?.length ? `~${name}:${cut[name].join()}` : ""));
  return cut.windows.map(({ feed, index }) => [feed, index].join(":")).join() + marks.join("");
}

export function getPinMarks(pin: string): Pick<Cut, (typeof PIN_MARKS)[number]> {
  const parseMark = (name: string) =>
    new RegExp(`~${name}:([\\d,]+)`).exec(pin)?.[1]?.split(",").map(Number);
  return Object.fromEntries(PIN_MARKS.map((name) => [name, parseMark(name)]));
}

export function getPin({ address, clicked, pin }: View): string {
  return (address && clicked) || pin;
}

export function makeDrillDownUrl(view: View, address: string, cut: Cut): string {
  return makeViewUrl(view, { address, clicked: makePin({ ...getPinMarks(getPin(view)), ...cut }) });
}

export function getCutParameters(view: View): Parameters {
  const { level, feeds, index, at } = view;
  const [pin] = getPin(view).split("~");
  if (pin && !pin.includes("/"))
    return { level, feeds: pin.replace(/:\d+/g, ""), index: pin.replace(/\d+:/g, "") };
  const [from = "", to = "", ends] = pin ? pin.split("/") : [view.from, view.to];
  if (ends) return { feeds: ends.replace(/:\d+/g, ""), from, to, sequence_end: ends };
  return from ? { feeds, from, to } : { level, feeds, index, at };
}

export function getFilterParameters(view: View): Parameters {
  const { sources, destinations, exclude_sources, exclude_destinations } = view;
  return { sources, destinations, exclude_sources, exclude_destinations };
}

export function getWeightParameters({ weight }: View): Parameters {
  return weight === DEFAULT_VIEW.weight ? {} : { weight };
}

/** Returns what selects the end of the cut: an index, a time, or nothing for the present. */
function getEndSelector(view: View): string {
  const { index = "", at = "", to = "" } = getCutParameters(view);
  return index || at || to;
}

export function hasFixedEnd(view: View): boolean {
  return /^\d/.test(getEndSelector(view));
}

/** Whether either end of the selected cut advances with time. */
export function isLive(view: View): boolean {
  return !hasFixedEnd(view) || /^(-|now)/.test(getCutParameters(view).from ?? "");
}

export function followsPresent(view: View): boolean {
  return !hasFixedEnd(view) && !getDelay(view);
}

/** Returns how far a live view is behind the present, such as 1h, or nothing. */
export function getDelay(view: View): string {
  return /^-(.+)/.exec(getEndSelector(view))?.[1] ?? "";
}

/** Returns the changes that make the view follow the present, with the same kind of cut. */
export function getLiveChanges({ index, from, to, resume }: View): Partial<View> {
  const duration = from.startsWith("-") && (!to || to === "now") ? from : "-5m";
  return {
    ...UNPIN,
    at: "",
    to: "",
    index: /^\d/.test(index) ? "" : index,
    from: from && duration,
    resume: "",
    ...Object.fromEntries(new URLSearchParams(resume)),
  };
}

/** Returns `changes`, and what Back to live needs to undo them and any earlier ones. */
function makeResumable(view: View, changes: Partial<View>): Partial<View> {
  const live = { ...view, ...getLiveChanges(view) };
  const changed = { ...view, ...changes, at: "", resume: "" };
  const replaced = (Object.keys(view) as (keyof View)[]).filter(
    (name) => live[name] !== changed[name],
  );
  const resume = new URLSearchParams(replaced.map((name) => [name, live[name]])).toString();
  return { ...changes, resume };
}

/** Returns the changes that show a peak's interval as it was measured: all feeds, no filters. */
export function getPeakChanges(view: View, from: string, to: string): Partial<View> {
  const { group } = DEFAULT_VIEW;
  return makeResumable(view, { ...NO_SELECTOR, ...NO_FILTERS, feeds: "", group, from, to });
}

/** Returns the changes that open `address`, or else the traffic, in a period of the report. */
export function getReportChanges(
  view: View,
  from: string,
  to: string,
  address = "",
): Partial<View> {
  const { report_group: group, report_weight: weight } = view;
  const changes = makeResumable(view, { ...NO_SELECTOR, ...NO_FILTERS, group, weight, from, to });
  return { ...changes, page: "", address };
}

/** Returns the changes that select `level`. A pinned window becomes the one that contains it, or ends with it. */
export function getLevelChanges(view: View, level: string): Partial<View> {
  const ratio = 2 ** (Number(view.level) - Number(level));
  const convertPin = (pin: string) =>
    pin.includes("/")
      ? pin
      : (ratio > 1 ? pin.replace("~missing_feeds", "~omitted_feeds") : pin).replace(
          /^[^~]*/,
          (pairs) =>
            pairs.replace(/(?<=:)\d+/g, (index) => `${Math.ceil((Number(index) + 1) * ratio) - 1}`),
        );
  return {
    level,
    pin: convertPin(view.pin),
    clicked: convertPin(view.clicked),
    baseline: convertPin(view.baseline),
  };
}

/**
 * Returns the changes that extend the pinned `cut` to `feeds`. A feed that it lacks gets the last
 * window that was sealed at the end of `end`, a time range. Returns undefined if no feed has one.
 */
export function getRepinChanges(
  view: View,
  cut: Cut,
  end: Cut | undefined,
  feeds: number[],
): Partial<View> | undefined {
  const windows: Cut["windows"] = [];
  const missingFeeds: number[] = [];
  for (const feed of feeds) {
    const pinned = cut.windows.find((window) => window.feed === feed);
    const prefix = end?.windows.find((window) => window.feed === feed);
    const sealedCount = Math.floor((prefix?.valid_end ?? 0) / 2 ** Number(view.level));
    if (pinned) windows.push(pinned);
    else if (!end) return undefined;
    else if (prefix && sealedCount > 0) windows.push({ ...prefix, index: sealedCount - 1 });
    else missingFeeds.push(feed);
  }
  const pin = makePin({ ...cut, windows, missing_feeds: missingFeeds });
  return windows.length > 0 ? { pin, clicked: "", baseline: "" } : undefined;
}

/** Returns the changes that show the windows that were the newest at the time `at`. */
export function getTimeChanges(view: View, at: string): Partial<View> {
  return makeResumable(view, { ...NO_SELECTOR, at });
}

/** Returns the changes that replace a pin by the time of `cut`, which suits any feeds. */
export function getUnpinChanges(view: View, cut?: Cut): Partial<View> {
  const endMs = cut && getEndTimeMs(cut);
  if (!getPin(view) || !endMs) return UNPIN;
  return cut.from && cut.to
    ? makeResumable(view, { ...NO_SELECTOR, from: cut.from, to: cut.to })
    : getTimeChanges(view, encodeTime(endMs));
}
