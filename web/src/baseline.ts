// The earlier cut with which the Traffic page compares the one that it shows.

import type { Cut, QueryAnswer } from "./answers";
import type { Parameters } from "./api";
import { getEndTimeMs, getExplicitParameters } from "./cut";
import { type Resource, useResource } from "./resource";
import { encodeTime, parseDurationMs } from "./time";
import { getCutParameters, isLive, useView } from "./view";

export const BASELINE_TOP_COUNT = 100;

/** A live baseline advances in steps of this share of its offset, to bound its requests. */
const LIVE_STEP_SHARE = 1 / 12;
const MAX_LIVE_STEP_MS = 30_000;

export interface Baseline extends Resource<QueryAnswer> {
  /** Why no change can be shown. */
  obstacle?: string;
}

function shiftCut(cut: Cut, offsetMs: number, stepMs: number): Parameters | null {
  const selector = getExplicitParameters(cut);
  const endMs = getEndTimeMs(cut);
  if (!selector || endMs === undefined || !(offsetMs < endMs)) return null;
  const shiftedEndMs = stepMs * Math.floor((endMs - offsetMs) / stepMs);
  if (!cut.from) return { ...selector, index: "", at: encodeTime(shiftedEndMs) };
  const from = encodeTime(shiftedEndMs - (endMs - Date.parse(cut.from)));
  return { from, to: encodeTime(shiftedEndMs) };
}

function findObstacle(cut: Cut, baseline?: Cut): string | undefined {
  if (!getExplicitParameters(cut))
    return "Open windows are partial, so no earlier window is comparable. Select sealed windows or a time range.";
  if (!baseline) return;
  if (baseline.missing_feeds?.length) return "Some of these feeds had no sealed window then.";
  const getRate = ({ sampling_rate: rate = 1 }: Cut) => rate;
  return getRate(cut) === getRate(baseline) ? undefined : "The sampling rate has changed.";
}

/** `options` are the parameters of the view's query, without its cut. */
export function useBaseline(cut: Cut | undefined, options: Parameters): Baseline {
  const view = useView();
  const offsetMs = parseDurationMs(view.compare);
  const stepMs = isLive(view)
    ? Math.min(Math.ceil(offsetMs * LIVE_STEP_SHARE + 1), MAX_LIVE_STEP_MS)
    : 1;
  const selector = cut && shiftCut(cut, offsetMs, stepMs);
  const parameters = { feeds: view.feeds, ...selector, ...options, top: `${BASELINE_TOP_COUNT}` };
  const subject = JSON.stringify([getCutParameters(view), parameters.feeds, view.compare, options]);
  const resource = useResource<QueryAnswer>("query", selector ? parameters : null, null, subject);
  if (Number.isNaN(offsetMs)) return { ...resource, obstacle: "The offset must be such as -1h." };
  return { ...resource, obstacle: cut && findObstacle(cut, resource.answer) };
}
