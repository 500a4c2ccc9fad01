// Everything that the user selects is stored in the URL fragment, so any view can be shared.

import { useMemo, useSyncExternalStore } from "react";
import type { Cut } from "./answers";
import { type Parameters, encodeParameters } from "./api";

/** Rankings of the API's maximum length would block the page for seconds at each refresh. */
const MAX_TOP_COUNT = 100;

const DEFAULT_VIEW = {
  page: "traffic",
  address: "",
  level: "20",
  feeds: "",
  index: "",
  at: "",
  /** FEED:INDEX pairs that override `feeds`, `index` and `at`. */
  pin: "",
  top: "10",
  group: "32",
  compare: "",
  sources: "",
  destinations: "",
  exclude_sources: "",
  exclude_destinations: "",
  range: "5m",
  map_source: "0.0.0.0/0",
  map_destination: "0.0.0.0/0",
  map_metric: "links",
};

export type View = typeof DEFAULT_VIEW;

function parseView(fragment: string): View {
  const parameters = new URLSearchParams(fragment.slice(1));
  const view = Object.fromEntries(
    Object.entries(DEFAULT_VIEW).map(([name, value]) => [name, parameters.get(name) ?? value]),
  ) as View;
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
  return `#${encodeParameters(Object.fromEntries(entries))}`;
}

export function changeView(changes: Partial<View>): void {
  location.hash = makeViewUrl(parseView(location.hash), changes);
}

/** Returns the `pin` that selects `cut` again. An open cut cannot be pinned. */
export function makePin(cut: Cut): string {
  return cut.state === "sealed"
    ? cut.windows.map(({ feed, index }) => `${feed}:${index}`).join()
    : "";
}

export function makeDrillDownUrl(view: View, address: string, cut: Cut): string {
  return makeViewUrl(view, { address, pin: makePin(cut) });
}

export function getCutParameters({ level, feeds, index, at, pin }: View): Parameters {
  if (!pin) return { level, feeds, index, at };
  return { level, feeds: pin.replace(/:\d+/g, ""), index: pin.replace(/\d+:/g, "") };
}

export function getFilterParameters(view: View): Parameters {
  const { sources, destinations, exclude_sources, exclude_destinations } = view;
  return { sources, destinations, exclude_sources, exclude_destinations };
}

/** Whether the selected cut advances with time. */
export function isLive({ pin, index, at }: View): boolean {
  return !/^\d/.test(pin || index || at);
}
