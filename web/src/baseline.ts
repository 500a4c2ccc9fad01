// The earlier cut with which the Traffic page compares the one that it shows.

import type { Cut, FeedWindow, QueryAnswer } from "./answers";
import type { Parameters } from "./api";
import { type BaselinePlan, loadBaseline } from "./baseline_request";
import { getEndTimeMs, getExplicitParameters } from "./cut";
import { type Resource, useResource } from "./resource";
import { encodeTime, parseDurationMs } from "./time";
import { getCutParameters, getPinMarks, isLive, useView } from "./view";

export const BASELINE_TOP_COUNT = 100;

/** A live baseline advances in steps of this share of its offset, to bound its requests. */
const LIVE_STEP_SHARE = 1 / 12;
const MAX_LIVE_STEP_MS = 30_000;

export interface Baseline extends Resource<QueryAnswer> {
  /** Why no change can be shown. */
  obstacle?: string;
}

function shiftCut(
  cut: Cut,
  offsetMs: number,
  stepMs: number,
  isIndexed: boolean,
): Parameters | null {
  const selector = getExplicitParameters(cut);
  const endMs = getEndTimeMs(cut);
  if (!selector || endMs === undefined || !(offsetMs < endMs)) return null;
  const shiftTime = (timeMs: number) => stepMs * Math.floor((timeMs - offsetMs) / stepMs);
  const shiftedEndMs = shiftTime(endMs);
  if (cut.from) {
    const from = encodeTime(shiftedEndMs - (endMs - Date.parse(cut.from)));
    return { ...selector, from, to: encodeTime(shiftedEndMs) };
  }
  const shifted = { ...selector, index: "", at: encodeTime(shiftedEndMs) };
  if (!isIndexed || cut.windows.length === 1) return shifted;
  const plan: BaselinePlan = {
    endTime: encodeTime(endMs),
    shifts: cut.windows.map(({ feed, index = 0, time_end: timeEnd }) => ({
      feed,
      index,
      at: encodeTime(shiftTime(timeEnd ? Date.parse(timeEnd) : endMs)),
    })),
  };
  return { ...shifted, plan: JSON.stringify(plan) };
}

function findObstacle(cut: Cut, baseline?: Cut): string | undefined {
  if (!getExplicitParameters(cut))
    return "Open windows are partial, so no earlier window is comparable. Select sealed windows or a time range.";
  if (!baseline) return;
  if (baseline.missing_feeds?.length) return "Some of these feeds had no sealed window then.";
  if (baseline.omitted_feeds?.length) return "The pinned baseline omits some of these feeds.";
  const getRate = ({ sampling_rate: rate = 1 }: Cut) => rate;
  const hasRateChanged = ({ feed, sampling_rate: rate }: FeedWindow) =>
    baseline.windows.some((earlier) => earlier.feed === feed && earlier.sampling_rate !== rate);
  const isMixed = getRate(cut) === null;
  if (getRate(cut) !== getRate(baseline) || (isMixed && cut.windows.some(hasRateChanged)))
    return "The sampling rate has changed.";
}

/** `options` are the parameters of the view's query, without its cut. */
export function useBaseline(cut: Cut | undefined, options: Parameters): Baseline {
  const view = useView();
  const offsetMs = parseDurationMs(view.compare);
  const stepMs = isLive(view)
    ? Math.min(Math.ceil(offsetMs * LIVE_STEP_SHARE + 1), MAX_LIVE_STEP_MS)
    : 1;
  const selector = view.baseline
    ? getCutParameters({ ...view, pin: view.baseline })
    : cut && shiftCut(cut, offsetMs, stepMs, Boolean(getCutParameters(view).index));
  const parameters = { feeds: view.feeds, ...selector, ...options, top: `${BASELINE_TOP_COUNT}` };
  const subject = JSON.stringify([
    getCutParameters(view),
    parameters.feeds,
    view.compare,
    view.baseline,
    options,
  ]);
  const resource = useResource<QueryAnswer>(
    "query",
    selector ? parameters : null,
    null,
    subject,
    loadBaseline,
  );
  if (Number.isNaN(offsetMs)) return { ...resource, obstacle: "The offset must be such as -1h." };
  if (offsetMs >= ((cut && getEndTimeMs(cut)) ?? Infinity))
    return { ...resource, obstacle: "The offset reaches back before 1970." };
  const answer = resource.answer && { ...getPinMarks(view.baseline), ...resource.answer };
  return { ...resource, answer, obstacle: cut && findObstacle(cut, answer) };
}
