// The time range of the charts, which surrounds the shown cut.

import type { Cut } from "./answers";
import type { Parameters } from "./api";
import { getEndTimeMs } from "./cut";
import { encodeTime, parseDurationMs } from "./time";
import { type View, getCutParameters, getDelay, hasFixedEnd } from "./view";

/** The API's default. */
const STEP_COUNT = 60;

export interface ChartRange {
  /** The `from` and `to` of a history. */
  parameters: Parameters;
  spanMs: [begin: number, end: number];
  stepMs: number;
  selectedTimeMs?: number;
}

/** Returns when a fixed view ends, which is also known if its windows are absent. */
function getFixedTimeMs(view: View, cut?: Cut): number | undefined {
  const { at = "", to = "" } = getCutParameters(view);
  return Date.parse(at || to) || (cut && getEndTimeMs(cut));
}

export function getChartRange(view: View, cut?: Cut): ChartRange {
  const nowMs = Date.now();
  const rangeMs = parseDurationMs(view.range);
  const delayMs = parseDurationMs(getDelay(view));
  const delayedTimeMs = delayMs < nowMs ? nowMs - delayMs : undefined;
  const selectedTimeMs = hasFixedEnd(view) ? getFixedTimeMs(view, cut) : delayedTimeMs;
  const endMs = Math.min((selectedTimeMs ?? nowMs) + rangeMs / 2, nowMs);
  const spanMs: ChartRange["spanMs"] = [endMs - rangeMs, endMs];
  // A delayed view gets relative times, so that its requests stay the same.
  const encodeEnd = (timeMs: number) =>
    hasFixedEnd(view) ? encodeTime(timeMs) : `-${Math.round(nowMs - timeMs)}ms`;
  const parameters: Parameters =
    endMs < nowMs
      ? { from: encodeEnd(spanMs[0]), to: encodeEnd(endMs) }
      : { from: `-${view.range}` };
  return { parameters, spanMs, stepMs: rangeMs / STEP_COUNT, selectedTimeMs };
}
