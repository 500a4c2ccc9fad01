import { useEffect, useState } from "react";
import { type ApiError, type Parameters, callApi, encodeParameters } from "./api";

const RETRY_INTERVAL_MS = 2000;
const LATE_RESPONSE_MS = 5000;
/** Repeating a request cannot change these HTTP statuses. */
const FINAL_STATUSES = [400, 401, 403, 410, 413];

export interface ResourceState<T> {
  /** The last answer to the current request. It is stale if `error` or `isLate` is set. */
  answer?: T;
  answerTimeMs?: number;
  error?: ApiError;
  isLate?: boolean;
}

export interface Resource<T> extends ResourceState<T> {
  reload: () => void;
}

/** Returns the interval between the arrival of `answer` and the next request. */
export type PollPolicy<T> = (answer: T) => number;

/**
 * Gets an endpoint, and polls it while the tab is visible unless `getIntervalMs` is null. A change
 * of `parameters` discards the previous answer; null sends no request. `getIntervalMs` must have a
 * stable identity.
 */
export function useResource<T>(
  path: string,
  parameters: Parameters | null,
  getIntervalMs: PollPolicy<T> | null,
): Resource<T> {
  const target = parameters && `${path}?${encodeParameters(parameters)}`;
  const [state, setState] = useState<ResourceState<T> & { target?: string }>({});
  const [reloadCount, setReloadCount] = useState(0);

  useEffect(() => {
    if (target === null) return;
    const controller = new AbortController();
    let timer: number | undefined;
    const updateState = (changes: ResourceState<T>) =>
      setState((previous) => ({ ...(previous.target === target && previous), ...changes, target }));
    const scheduleRequest = (delayMs: number) => {
      timer = setTimeout(
        () => (document.hidden ? scheduleRequest(250) : void sendRequest()),
        delayMs,
      );
    };
    const sendRequest = async () => {
      timer = setTimeout(() => updateState({ isLate: true }), LATE_RESPONSE_MS);
      const result = await callApi<T>(target, { signal: controller.signal });
      clearTimeout(timer);
      if (controller.signal.aborted) return;
      if ("answer" in result) {
        setState({ target, answer: result.answer, answerTimeMs: Date.now() });
        if (getIntervalMs) scheduleRequest(getIntervalMs(result.answer));
      } else {
        updateState({ error: result.error, isLate: false });
        if (!FINAL_STATUSES.includes(result.error.status)) scheduleRequest(RETRY_INTERVAL_MS);
      }
    };
    void sendRequest();
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [target, getIntervalMs, reloadCount]);

  return { ...(state.target === target && state), reload: () => setReloadCount(reloadCount + 1) };
}
